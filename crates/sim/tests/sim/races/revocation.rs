//! Races that would make `cut off` or `done` false.

use cranny_crack::{Loot, Vandalism};
use cranny_engine::{Error, Safeguard, Stage, StoreErrorKind::*};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Node, Promise, Request, Setup, Verb};

use crate::script::*;

#[test]
fn r01_a_deleted_pickup_is_still_served() {
    play_needing(Safeguard::StalenessWait, Promise::Revocation, setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let (disk, shares) = (Loot::new(anchor(&laptop)), shares(&laptop));
        all_stale(cluster);
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "the shares go", || !shares.iter().any(|it| is_stored(cluster, *it))).await;
        assert!(haul(cluster, disk.clone()).await.pickup_opened);
        assert_eq!(admin.stage(&laptop), Some(Stage::Pending));
        admin.reach(&laptop, Stage::CutOff).await;
        assert!(!haul(cluster, disk).await.pickup_opened);
    });
}

#[test]
fn r02_two_admins_each_revoke_a_device_that_the_other_would_include() {
    play(setup(), async |cluster| {
        let (ana, [ben, first, second]) = team(cluster, [Admin, Writer, Writer]).await;
        ana.write("plan", "secret").await.unwrap();
        let old = epoch(&ana);
        all_stale(cluster);
        ana.revoke(&first).await.unwrap();
        ben.revoke(&second).await.unwrap();
        until(cluster, "both rotate", || epoch(&ana) != old && epoch(&ben) != old).await;
        let thieves = [&first, &second].map(|node| node.steal_keys().unwrap());
        ana.reach(&first, Stage::Done).await;
        ben.reach(&second, Stage::Done).await;
        agree(cluster, &ana, &ben).await;
        assert!(epoch(&ana).depth <= old.depth + 2);
        for loot in thieves {
            assert_eq!(haul(cluster, loot).await.gains().next(), None);
        }
    });
}

/// Makes a device mend its pickup, by losing the share on A.
fn lose_share(cluster: &Cluster, node: &Node) {
    let mut objects = cluster.store(0).backup();
    objects.remove(&shares(node)[0]);
    cluster.store(0).restore(objects);
}

#[test]
fn r03_a_new_pickup_lands_after_the_read_back() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let puts = on(cluster, Action::Hold, (&laptop, Verb::Put), |_| true);
        lose_share(cluster, &laptop);
        caught(cluster, &puts, 3).await;
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        puts.release();
        until(cluster, "the laptop stops", || laptop.fate() == Some(Error::Revoked)).await;
        assert!(!took(cluster, "a pickup was moved"));
    });
}

#[test]
fn r03_a_new_pickup_is_announced_as_the_cut_off_begins() {
    for are_shares_put in [false, true] {
        play(setup(), async |cluster| {
            let (admin, [laptop]) = team(cluster, [Writer]).await;
            let announcement =
                on(cluster, Action::Watch, (&laptop, Verb::Put), named(log_of(&laptop)));
            all_stale(cluster);
            lose_share(cluster, &laptop);
            caught(cluster, &announcement, 3).await;
            let (old, loot) = (anchor(&laptop).ticket, laptop.steal_keys().unwrap());
            let new = loot.tickets().iter().find(|it| it.seed != old.seed).unwrap().clone();
            let stored = || (0..3).filter(|at| is_stored(cluster, new.share_name(*at))).count();
            until(cluster, "the new shares", || !are_shares_put || stored() == 3).await;
            revoke(&admin, &laptop).await;
            assert_eq!(stored(), 0);
        });
    }
}

#[test]
fn r03_a_new_pickup_is_announced_in_an_epoch_that_the_revoker_has_not_seen() {
    play(setup(), async |cluster| {
        let (admin, [laptop, other]) = team(cluster, [Writer, Writer]).await;
        let phone = cluster.join_mine(&laptop, Writer).await;
        phone.crash();
        revoke(&admin, &other).await;
        let old = anchor(&laptop).ticket;
        lose_share(cluster, &laptop);
        until(cluster, "the pickup moves", || anchor(&laptop).ticket != old).await;
        let disk = Loot::new(anchor(&laptop));
        admin.crash();
        phone.start();
        phone.opened().await.unwrap();
        phone.revoke(&laptop).await.unwrap();
        phone.reach(&laptop, Stage::CutOff).await;
        assert!(!haul(cluster, disk).await.pickup_opened);
    });
}

#[test]
fn r04_the_target_is_paused_just_after_renewing_its_lease() {
    play_needing(Safeguard::ReadLease, Promise::Revocation, setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        sees(cluster, &laptop, "plan").await;
        laptop.start_idle();
        // Opening has just renewed the lease.
        laptop.opened().await.unwrap();
        laptop.machine().pause();
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        laptop.machine().resume();
        let read = laptop.read("plan").await;
        cluster.settle().await;
        assert_eq!(read, Err(Error::Revoked));
    });
}

#[test]
fn r05_c_returns_with_its_share_and_a_is_restored() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let (disk, backup) = (Loot::new(anchor(&laptop)), cluster.store(0).backup());
        cluster.store(2).stop();
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        assert_eq!(admin.stage(&laptop), Some(Stage::CutOff), "done waits for C");
        cluster.store(2).start();
        admin.reach(&laptop, Stage::Done).await;
        cluster.store(0).restore(backup);
        assert!(!haul(cluster, disk).await.pickup_opened, "C's share went when it returned");
    });
}

#[test]
fn r05_limit_a_restore_before_the_revoker_is_back_reopens_the_disk_until_a_sweep() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let (disk, backup) = (Loot::new(anchor(&laptop)), cluster.store(0).backup());
        cluster.store(2).stop();
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        admin.crash();
        cluster.store(2).start();
        cluster.store(0).restore(backup);
        assert!(haul(cluster, disk.clone()).await.pickup_opened);
        admin.start();
        admin.reach(&laptop, Stage::Done).await;
        assert!(!haul(cluster, disk).await.pickup_opened);
    });
}

#[test]
fn r06_forbidden_is_neither_deleted_nor_absent() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let version = admin.write("plan", "secret").await.unwrap();
        let blobs = on(cluster, Action::Fail(Refused), (&admin, Verb::Get), is_content);
        let read = admin.call(async |space| space.read(version).await).await;
        assert!(matches!(read, Err(Error::Unavailable { .. })), "{read:?}");
        blobs.release();

        let refuse =
            |verb| on(cluster, Action::Fail(Refused), (&admin, verb), named(shares(&laptop)));
        let (deletions, read_backs) = (refuse(Verb::Delete), refuse(Verb::Get));
        admin.revoke(&laptop).await.unwrap();
        for rule in [deletions, read_backs] {
            cluster.world().sleep(secs(60)).await;
            assert!(!rule.caught().is_empty());
            assert_eq!(admin.stage(&laptop), Some(Stage::Pending));
            rule.release();
        }
        admin.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn r07_the_thief_spoils_every_name_to_keep_others_in_the_old_epoch() {
    play(setup(), async |cluster| {
        let (admin, [laptop, writer]) = team(cluster, [Admin, Writer]).await;
        let old = epoch(&writer);
        laptop.crash();
        admin.revoke(&laptop).await.unwrap();
        for seed in 0..100 {
            laptop.vandalise(Vandalism { seed, share: 1.0, blobs: false, pickups: false }).await;
            if admin.stage(&laptop) == Some(Stage::Done) {
                break;
            }
            cluster.world().sleep(secs(2)).await;
        }
        assert_eq!(admin.stage(&laptop), Some(Stage::Done));
        writer.write("after", "news").await.unwrap();
        assert!(epoch(&writer) > old);
        cluster.world().sleep(PAST_THE_PROMISE).await;
    });
}

#[test]
fn r08_a_repair_that_slept_through_done_puts_nothing_back() {
    play(setup(), async |cluster| {
        let (admin, [laptop, sleeper]) = team(cluster, [Writer, Writer]).await;
        let upload = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        admin.write("plan", "secret").await.unwrap();
        sees(cluster, &sleeper, "plan").await;
        let blob = upload.caught()[0].name;
        cluster.store(0).poke(blob, None);
        cluster.world().sleep(STALENESS).await;
        // It falls asleep with a good copy in hand, and a store to put it on.
        let (machine, mut copies) = (sleeper.machine().clone(), 0);
        let reads = on(cluster, Action::Watch, (&sleeper, Verb::Get), move |request| {
            copies += usize::from(request.name == blob);
            let last = request.name == blob && copies == 3;
            last.then(|| machine.pause()).is_some()
        });
        let repair = sleeper.call(async |space| space.check(true).await);
        let meanwhile = async {
            caught(cluster, &reads, 1).await;
            revoke(&admin, &laptop).await;
            sleeper.machine().resume();
        };
        let puts = on(cluster, Action::Watch, (&sleeper, Verb::Put), named([blob]));
        tokio::join!(biased; repair, meanwhile).0.unwrap();
        assert_eq!(puts.caught(), []);
        assert_eq!(sleeper.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn r09_the_thief_enrols_a_device_before_the_cut_off() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let tablet = cluster.join_mine(&laptop, Writer).await;
        cluster.world().sleep(secs(60)).await;
        let stolen_at = admin.space().runtime().wall().as_secs();
        laptop.mark_stolen();
        let accomplice = cluster.join_mine(&laptop, Writer).await;
        accomplice.steal_keys();
        cluster.world().sleep(PAST_THE_PROMISE).await;

        let targets = [laptop.clone()];
        admin.revoke_all(&targets, None).await.unwrap();
        cluster.world().sleep(secs(120)).await;
        let report = admin.space().revocation(laptop.id()).unwrap();
        assert_eq!((report.stage, report.undecided.len()), (Stage::CutOff, 2));
        admin.revoke_all(&targets, Some(stolen_at)).await.unwrap();
        admin.reach(&laptop, Stage::Done).await;
        until(cluster, "the accomplice stops", || accomplice.fate() == Some(Error::Revoked)).await;
        tablet.write("still in", "yes").await.unwrap();
    });
}

#[test]
fn r10_a_blob_went_further_down_the_order_in_an_outage() {
    let setup = Setup { stores: 5, ..setup() };
    play_needing(Safeguard::DeleteSpares, Promise::Revocation, setup, async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let mut first = None;
        let outage = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), move |request| {
            is_content(request) && *first.get_or_insert(request.store) == request.store
        });
        let others = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        admin.write("plan", "secret").await.unwrap();
        caught(cluster, &others, 3).await;
        outage.release();
        revoke(&admin, &laptop).await;
    });
}

#[test]
fn r11_a_crashed_upload_an_old_version_and_a_link_leave_their_old_names() {
    play(setup(), async |cluster| {
        let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        let blobs =
            cluster.world().rule(Action::Watch, |it| it.verb == Verb::Put && is_content(it));
        let old = admin.write("plan", "first draft").await.unwrap();
        admin.write("plan", "second draft").await.unwrap();
        admin.share("plan").await.unwrap();
        let count = blobs.caught().len();
        let crash = async {
            caught(cluster, &blobs, count + 3).await;
            writer.crash();
        };
        let (written, ()) = tokio::join!(biased; writer.write("half", noise(100_000)), crash);
        assert_eq!(written, Err(Error::Closed));
        cluster.world().sleep(PAST_THE_PROMISE).await;
        blobs.disarm();
        let loot = laptop.steal_keys().unwrap();
        assert!(haul(cluster, loot.clone()).await.documents.len() >= 2);

        revoke(&admin, &laptop).await;
        assert_eq!(haul(cluster, loot).await.gains().count(), 0);
        assert!(!is_stored(cluster, blobs.caught()[count].name), "the crashed upload moved");
        assert_eq!(admin.read_version(old).await.unwrap(), b"first draft");
    });
}

#[test]
fn r12_a_second_target_holds_the_key_that_data_is_moving_to() {
    play(setup(), async |cluster| {
        let (admin, [first, second]) = team(cluster, [Writer, Writer]).await;
        admin.write("plan", "secret").await.unwrap();
        let deletions = on(cluster, Action::Hold, (&admin, Verb::Delete), is_move);
        let copies = on(cluster, Action::Watch, (&admin, Verb::Put), is_move);
        admin.revoke(&first).await.unwrap();
        // Three markers, and then the blob's three new copies.
        caught(cluster, &copies, 6).await;
        cluster.world().sleep(secs(1)).await;
        admin.revoke(&second).await.unwrap();
        deletions.release();
        admin.reach(&first, Stage::Done).await;
        admin.reach(&second, Stage::CutOff).await;
        assert_eq!(admin.stage(&second), Some(Stage::CutOff));
        assert_eq!(haul(cluster, second.steal_keys().unwrap()).await.documents.len(), 1);
        admin.reach(&second, Stage::Done).await;
        assert_eq!(haul(cluster, second.steal_keys().unwrap()).await.documents, []);
    });
}

#[test]
fn a_third_copy_that_lands_after_the_move_is_deleted_by_its_writer() {
    play(setup(), async |cluster| {
        let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        writer.write("first", "").await.unwrap();
        cluster.settle().await;
        let (name, store) = (log_of(&writer)[log_end(cluster, &writer)], 2);
        let is_third = move |it: &Request| (it.name, it.store) == (name, store);
        let third = on(cluster, Action::Hold, (&writer, Verb::Put), is_third);
        writer.write("second", "").await.unwrap();
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(15)).await;
        writer.crash();
        admin.reach(&laptop, Stage::Done).await;
        third.release();
        until(cluster, "the copy lands", || is_stored(cluster, name)).await;
        writer.start();
        until(cluster, "the copy is deleted", || !is_stored(cluster, name)).await;
    });
}

#[test]
fn a_revocation_stands_when_the_admin_that_asked_for_it_first_is_revoked() {
    play(setup(), async |cluster| {
        let (admin, [first, laptop]) = team(cluster, [Admin, Writer]).await;
        // Neither admin can rotate yet, so the first one's request is only in its log.
        let is_ballot = named([letters(cluster, &admin), letters(cluster, &first)].concat());
        let stuck = cluster
            .world()
            .rule(Action::Fail(Unreachable), move |it| it.verb == Verb::Put && is_ballot(it));
        let request = on(cluster, Action::Hold, (&first, Verb::Put), named(log_of(&first)));
        first.revoke(&laptop).await.unwrap();
        caught(cluster, &request, 3).await;
        first.go_away();
        // The rotation that voids the request is begun before the request lands.
        admin.revoke(&first).await.unwrap();
        cluster.world().sleep(secs(10)).await;
        request.release();
        cluster.world().sleep(STALENESS + secs(1)).await;
        admin.sync().await.ok();
        assert!(admin.stage(&laptop).is_some(), "the request is read");
        admin.revoke(&laptop).await.unwrap();
        cluster.world().sleep(secs(5)).await;
        stuck.release();
        until(cluster, "both are done", || {
            [&laptop, &first].iter().all(|it| admin.stage(it) == Some(Stage::Done))
        })
        .await;
    });
}

async fn revoke_and_find_nothing(cluster: &Cluster) {
    let (admin, [laptop, writer]) = team(cluster, [Writer; 2]).await;
    for number in 0..5 {
        writer.write(&format!("plan {number}"), "secret").await.unwrap();
    }
    cluster.settle().await;
    let loot = laptop.steal_keys().unwrap();
    revoke(&admin, &laptop).await;
    assert!(haul(cluster, loot).await.gains().count() == 0, "Revocation is broken: old keys gain");
}

#[test]
fn a_mover_and_a_sweeper_that_skip_their_deletions_give_no_false_done() {
    for lazy in [Safeguard::MoverDeletes, Safeguard::SweeperDeletes] {
        let adapt =
            std::sync::Arc::new(move |env: &mut cranny_engine::Env| env.sabotage = Some(lazy));
        play(Setup { adapt, ..setup() }, async |cluster| {
            revoke_and_find_nothing(cluster).await;
            assert!(took(cluster, "a store was restored during a move"));
        });
    }
}

#[test]
fn only_the_look_stands_between_such_a_mover_and_a_false_done() {
    play_needing(Safeguard::FullLook, Promise::Revocation, setup(), revoke_and_find_nothing);
}

#[test]
fn a_store_that_is_restored_before_the_markers_go_is_swept_before_done() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        for number in 0..5 {
            admin.write(&format!("plan {number}"), "secret").await.unwrap();
        }
        cluster.settle().await;
        let (loot, backup) = (laptop.steal_keys().unwrap(), cluster.store(0).backup());
        let marker = named([epoch_key(&admin).marker().name]);
        let last_step = on(cluster, Action::Hold, (&admin, Verb::Delete), marker);
        admin.revoke(&laptop).await.unwrap();
        caught(cluster, &last_step, 3).await;
        cluster.store(0).restore(backup);
        assert_eq!(haul(cluster, loot.clone()).await.documents.len(), 5);
        last_step.release();
        admin.reach(&laptop, Stage::Done).await;
        assert_eq!(haul(cluster, loot).await.gains().count(), 0);
    });
}

#[test]
fn an_admin_that_joins_late_deletes_what_lies_beyond_an_erased_entry() {
    play(setup(), async |cluster| {
        let (founder, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        let first = epoch(&writer);
        founder.space().set_role(laptop.id(), ReadOnly).unwrap();
        until(cluster, "the keys change", || epoch(&writer) != first).await;
        // These lie in the new epoch, and the closing of the old one archives them.
        for path in ["one", "two", "three"] {
            writer.write(path, "").await.unwrap();
        }
        let log = log_of(&writer);
        cluster.world().sleep(secs(60)).await;
        writer.crash();
        founder.crash();
        laptop.tamper(log[0], None).await;
        assert!(is_stored(cluster, log[2]));

        let admin = cluster.recover();
        admin.opened().await.unwrap();
        revoke(&admin, &laptop).await;
        assert!(!is_stored(cluster, log[2]));
    });
}

#[test]
fn a_revoked_admins_unfinished_ballot_to_demote_its_revoker_needs_no_kit() {
    play(setup(), async |cluster| {
        let (admin, [other]) = team(cluster, [Admin]).await;
        cluster.settle().await;
        let vote = on(cluster, Action::Watch, (&admin, Verb::Put), named(letters(cluster, &admin)));
        let id = other.id();
        admin.call(async move |space| space.set_role(id, Writer)).await.unwrap();
        caught(cluster, &vote, 3).await;
        admin.crash();
        cluster.world().sleep(STALENESS / 2).await;
        other.revoke(&admin).await.unwrap();
        other.reach(&admin, Stage::Done).await;
        assert!(!took(cluster, "the chain of admins forked"));
    });
}

#[test]
fn a_rotation_that_is_tried_again_puts_back_no_grant_that_a_cut_off_withdrew() {
    play(setup(), async |cluster| {
        let (admin, [first, second, other]) = team(cluster, [Writer, Writer, Writer]).await;
        let fails = Action::Fail(Unreachable);
        let stuck = on(cluster, fails, (&admin, Verb::Put), named(grants(&admin, &other)));
        admin.revoke(&first).await.unwrap();
        cluster.world().sleep(secs(10)).await;
        admin.revoke(&second).await.unwrap();
        cluster.world().sleep(secs(30)).await;
        stuck.release();
        admin.reach(&second, Stage::Done).await;
        assert!(!grants(&admin, &second).into_iter().any(|name| is_stored(cluster, name)));
    });
}
