//! Rotations that overlap each other, or a join. Every device must end in one epoch.

use std::sync::Arc;

use cranny_engine::{Safeguard, Stage, StoreErrorKind::Unreachable};
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
    keys::DeviceKeys,
};
use cranny_sim::{Action, Cluster, NOW, Node, Promise, Request, Setup, Verb};

use crate::script::*;

#[test]
fn an_admin_that_wakes_in_its_rotation_follows_one_that_retired_its_home_store() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (ana, [ben]) = team(cluster, [Admin]).await;
        let add = |admin: &Node| {
            admin.space().set_store(cluster.world().add_store(cluster.setup().profile).spec())
        };
        // Ben's rotation ends only when Ana has left the first store behind.
        let (grant, _) = hold_rotation(cluster, &ben, &ana, || add(&ben)).await;
        let first = epoch(&ana);
        ben.machine().pause();
        add(&ana).unwrap();
        ana.space()
            .set_store(StoreSpec { state: StoreState::Retired, ..cluster.store(0).spec() })
            .unwrap();
        until(cluster, "a rotation", || epoch(&ana) != first).await;
        grant.release();
        ben.machine().resume();
        agree(cluster, &ben, &ana).await;
        ben.write("plan", "").await.unwrap();
        sees(cluster, &ana, "plan").await;
    });
}

#[test]
fn a_device_that_asked_to_join_during_a_rotation_reads_on_with_no_admin_online() {
    play(setup(), async |cluster| {
        let (admin, [writer, other]) = team(cluster, [Writer, Writer]).await;
        let begin = || admin.space().set_role(other.id(), ReadOnly);
        let (grant, _) = hold_rotation(cluster, &admin, &other, begin).await;
        let joiner = apply(cluster, &writer).await;
        grant.release();
        joiner.opened().await.unwrap();
        admin.crash();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        writer.write("plan", "").await.unwrap();
        sees(cluster, &joiner, "plan").await;
    });
}

#[test]
fn a_grant_that_an_abandoned_rotation_left_on_one_store_is_completed() {
    for store in [0, 1] {
        play(Setup { stores: 2, ..setup() }, async |cluster| {
            let (ana, [ben, laptop, sleeper]) = team(cluster, [Admin, Writer, Writer]).await;
            sleeper.crash();
            let grant = named(grants(&ben, &sleeper));
            let half = on(cluster, Action::Fail(Unreachable), (&ben, Verb::Put), move |it| {
                it.store == store && grant(it)
            });
            ben.space().set_role(laptop.id(), ReadOnly).unwrap();
            caught(cluster, &half, 1).await;
            cluster.world().sleep(secs(1)).await;
            ben.crash();
            half.release();
            revoke(&ana, &laptop).await;
            ben.start();
            agree(cluster, &ben, &ana).await;
            let before = epoch(&ben);
            ben.space().set_role(sleeper.id(), ReadOnly).unwrap();
            until(cluster, "Ben's next rotation", || epoch(&ben) != before).await;
            cluster.world().sleep(secs(5)).await;
            let first = grants(&ben, &sleeper)[0];
            assert!(cluster.world().stores().iter().all(|store| store.peek(first).is_some()));
        });
    }
}

#[test]
fn an_admin_that_lacks_two_grants_leaves_nobody_behind_though_a_ring_was_overwritten() {
    play(setup(), async |cluster| {
        let (ana, [ben, deputy, other]) = team(cluster, [Admin, Writer, Writer]).await;
        let lost = grants(&ana, &ben);
        [&ben, &deputy, &other].into_iter().for_each(Node::crash);
        // Ben gets no grant of Ana's two rotations.
        for (device, role) in [(&deputy, Admin), (&other, ReadOnly)] {
            let before = epoch(&ana);
            ana.space().set_role(device.id(), role).unwrap();
            until(cluster, "a rotation", || epoch(&ana) != before).await;
        }
        cluster.world().sleep(secs(1)).await;
        ana.go_away();
        for store in cluster.world().stores() {
            lost[1..].iter().for_each(|name| store.poke(*name, None));
        }
        cluster.world().sleep(STALENESS).await;
        ben.start();
        ben.opened().await.unwrap();
        let heir = cluster.join(&ben, Admin).await;
        cluster.world().sleep(secs(90)).await;
        ben.go_away();

        let key = epoch_key(&heir);
        let late = on(cluster, Action::Late, (&heir, Verb::Put), named([key.bell().name]));
        heir.write("queued", "").await.unwrap_err();
        heir.machine().pause();
        deputy.start();
        deputy.opened().await.unwrap();
        deputy.write("plan", "").await.unwrap();
        deputy.machine().pause();
        late.release();
        cluster.world().sleep(2 * STALENESS).await;
        heir.machine().resume();
        sees(cluster, &heir, "plan").await;
    });
}

#[test]
fn a_rotation_beside_one_that_added_a_home_store_is_found_on_the_old_one() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (ana, [ben, reader]) = team(cluster, [Admin, Writer]).await;
        reader.crash();
        let first = epoch(&ana);
        // Ben commits and saves within a lease from before Ana's rotation, and is then lost.
        all_stale(cluster);
        ben.sync().await.unwrap();
        let added = cluster.world().add_store(cluster.setup().profile);
        ana.space().set_store(added.spec()).unwrap();
        until(cluster, "Ana rotates", || epoch(&ana) != first).await;
        ana.machine().pause();
        ben.space().set_role(reader.id(), ReadOnly).unwrap();
        until(cluster, "Ben rotates", || epoch(&ben) != first).await;
        ben.write("plan", "").await.unwrap();
        let grant = named(grants(&ben, &ana));
        ben.go_away();
        cluster.world().sleep(STALENESS).await;
        // With two homes a read takes either one's word.
        let slow = on(cluster, Action::Fail(Unreachable), (&ana, Verb::Get), move |request| {
            request.store == 0 && grant(request)
        });
        ana.machine().resume();
        ana.revoke(&ben).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        slow.release();
        ana.reach(&ben, Stage::Done).await;
        assert!(ana.entry("plan").is_some());
    });
}

#[test]
fn a_restored_admin_does_not_reuse_the_number_of_a_commit_that_a_thief_erased() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        // It must have the new keys before Ben writes under them.
        stay_attentive(cluster.world(), std::slice::from_ref(&laptop));
        let (backup, first) = (ben.snapshot(), epoch(&ben));
        ben.space().set_role(laptop.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&ana) != first && epoch(&laptop) != first).await;
        ana.write("plan", "").await.unwrap();
        ben.restore(backup);
        ana.machine().pause();
        laptop.tamper(epoch_key(&laptop).commit().name, None).await;
        laptop.crash();
        cluster.world().sleep(STALENESS).await;
        ben.start();
        agree(cluster, &ben, &ana).await;
        let restored = epoch(&ben);
        ben.space().set_role(laptop.id(), Writer).unwrap();
        until(cluster, "Ben rotates", || epoch(&ben) != restored).await;
        // Ana looks only for the next number.
        assert_eq!(ben.space().signpost().unwrap().number, 2);
        ana.machine().resume();
        sees(cluster, &ben, "plan").await;
        revoke(&ana, &laptop).await;
    });
}

/// Only the second of two homes remembers her revocation, and it is slow or out as she starts.
#[test]
fn an_admin_that_is_restored_with_one_home_waits_for_the_other() {
    for action in [Action::Defer, Action::Fail(Unreachable)] {
        play(Setup { stores: 2, ..setup() }, async |cluster| {
            let (ana, [cai, eve]) = team(cluster, [Writer; 2]).await;
            let (disk, home) = (ana.snapshot(), cluster.store(0).backup());
            revoke(&ana, &eve).await;
            cluster.settle().await;
            let latest = epoch(&ana);
            cai.crash();
            ana.restore(disk);
            cluster.store(0).restore(home);
            cluster.world().sleep(STALENESS).await;
            let slow = on(cluster, action, (&ana, Verb::Get), |it| it.store == 1);
            ana.start();
            ana.opened().await.unwrap();
            let relent = async {
                cluster.world().sleep(secs(15)).await;
                slow.release();
            };
            drop(tokio::join!(biased; ana.write("early", ""), relent));
            until(cluster, "she catches up", || ana.fate().is_some() || epoch(&ana) >= latest)
                .await;
            cluster.world().sleep(secs(60)).await;
            ana.write("notes", "").await.unwrap();
            cai.start();
            sees(cluster, &cai, "notes").await;
        });
    }
}

/// It takes up that epoch from its own letters, after it has settled where its log ends.
#[test]
fn a_restored_admin_does_not_take_itself_for_a_copy_in_an_epoch_whose_commit_a_thief_erased() {
    cranny_sim::simulate(0, async |world| {
        let cluster = &Cluster::create(&world, setup()).await;
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        let (backup, first) = (ben.snapshot(), epoch(&ben));
        ben.space().set_role(laptop.id(), ReadOnly).unwrap();
        until(cluster, "a rotation", || epoch(&ana) != first && epoch(&laptop) != first).await;
        ben.write("plan", "").await.unwrap();
        ben.restore(backup);
        ana.machine().pause();
        laptop.tamper(epoch_key(&laptop).commit().name, None).await;
        laptop.crash();
        world.sleep(STALENESS).await;
        ben.start();
        world.sleep(secs(60)).await;
        ben.write("notes", "").await.unwrap();
        ana.machine().resume();
        for path in ["plan", "notes"] {
            sees(cluster, &ana, path).await;
        }
        assert_eq!(ben.fate(), None);
    });
}

#[test]
fn a_reader_finds_a_branch_on_the_former_home_with_no_admin_online() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let (ana, [ben, reader]) = team(cluster, [Admin, Writer]).await;
        let (first, unheard) = (epoch(&ana), grants(&ana, &ben));
        ben.crash();
        ana.space().set_store(cluster.world().add_store(cluster.setup().profile).spec()).unwrap();
        until(cluster, "Ana rotates", || epoch(&ana) != first).await;
        cluster.world().sleep(secs(1)).await;
        ana.go_away();
        reader.sync().await.unwrap();
        reader.machine().pause();
        cluster.store(0).poke(unheard[2], None);
        cluster.world().sleep(STALENESS).await;
        ben.start();
        ben.opened().await.unwrap();
        ben.space().set_role(reader.id(), ReadOnly).unwrap();
        until(cluster, "Ben rotates", || epoch(&ben) != first).await;
        ben.write("plan", "").await.unwrap();
        ben.go_away();
        cluster.world().sleep(STALENESS).await;
        // Of two homes, a read asks the one that has not failed lately.
        let bell = named([epoch_key(&reader).bell().name]);
        let flaky = move |it: &Request| it.store == 0 && bell(it);
        on(cluster, Action::Fail(Unreachable), (&reader, Verb::Get), flaky);
        reader.machine().resume();
        sees(cluster, &reader, "plan").await;
    });
}

#[test]
fn a_resumed_rotation_reaches_a_device_that_asked_to_join_since_it_was_decided() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let first = epoch(&admin);
        let grant = named(grants(&admin, &writer));
        let outage = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), grant);
        admin.space().set_role(writer.id(), ReadOnly).unwrap();
        caught(cluster, &outage, 1).await;
        writer.go_away();
        let joiner = cluster.begin_join(&admin, ReadOnly, false).await.unwrap();
        cluster.world().sleep(2 * STALENESS).await;
        outage.release();
        joiner.opened().await.unwrap();
        assert_eq!(epoch(&admin).depth, first.depth + 1, "no rotation makes up for this one");
        admin.write("plan", "").await.unwrap();
        admin.crash();
        sees(cluster, &joiner, "plan").await;
    });
}

#[test]
fn an_admin_that_is_demoted_during_its_rotation_leaves_no_commit() {
    for is_on_its_way in [false, true] {
        play(setup(), async |cluster| {
            let (ana, [ben, other]) = team(cluster, [Admin, Writer]).await;
            let begin = || ben.space().set_role(other.id(), ReadOnly);
            let (grant, rival) = hold_rotation(cluster, &ben, &other, begin).await;
            let commit = on(cluster, Action::Hold, (&ben, Verb::Put), named([rival.commit().name]));
            if is_on_its_way {
                grant.release();
                caught(cluster, &commit, 3).await;
            }
            ben.machine().pause();
            grant.release();
            ana.space().set_role(ben.id(), Writer).unwrap();
            cluster.world().sleep(secs(60)).await;
            commit.disarm();
            let puts = on(cluster, Action::Watch, (&ben, Verb::Put), named([rival.commit().name]));
            commit.release();
            ben.machine().resume();
            cluster.world().sleep(secs(60)).await;
            assert!(is_on_its_way || puts.caught().is_empty());
            let joiner = cluster.join_mine(&ben, Writer).await;
            assert_eq!(epoch(&joiner), epoch(&ana));
            // Its epoch is part of the chain, so the next move takes a commit that did land.
            revoke(&ana, &other).await;
            assert!(!is_stored(cluster, rival.commit().name));
        });
    }
}

/// An admin is paused with its commit on its way. It wakes after an admin that it does
/// not know has revoked the laptop. Returns the founder, a joiner that is read-only, and the
/// grants that the laptop has been sent since.
async fn wake_beside_an_unknown_admin(cluster: &Cluster) -> (Node, Node, Vec<Request>) {
    let (ana, [sleeper, other, laptop]) = team(cluster, [Admin, Writer, Writer]).await;
    let begin = || sleeper.space().set_role(other.id(), ReadOnly);
    let (grant, rival) = hold_rotation(cluster, &sleeper, &other, begin).await;
    let commit = on(cluster, Action::Hold, (&sleeper, Verb::Put), named([rival.commit().name]));
    grant.release();
    caught(cluster, &commit, 3).await;
    sleeper.machine().pause();
    let granted =
        on(cluster, Action::Watch, (&sleeper, Verb::Put), named(grants(&sleeper, &laptop)));
    let newcomer = cluster.join(&ana, Admin).await;
    cluster.world().sleep(secs(60)).await;
    let joiner = cluster.join(&ana, Writer).await;
    ana.space().set_role(joiner.id(), ReadOnly).unwrap();
    cluster.world().sleep(secs(60)).await;
    revoke(&newcomer, &laptop).await;
    commit.release();
    cluster.world().sleep(2 * STALENESS).await;
    sleeper.machine().resume();
    cluster.world().sleep(secs(120)).await;
    (ana, joiner, granted.caught())
}

#[test]
fn a_late_commit_keeps_the_revocations_and_demotions_of_an_admin_that_it_does_not_know() {
    play(setup(), async |cluster| {
        let (_, joiner, granted) = wake_beside_an_unknown_admin(cluster).await;
        assert_eq!((joiner.space().status().role, granted.len()), (ReadOnly, 0));
    });
}

#[test]
fn a_late_joiner_hears_an_admin_whose_rotations_a_late_commit_did_not_count() {
    play(setup(), async |cluster| {
        let (ana, joiner, _) = wake_beside_an_unknown_admin(cluster).await;
        let before = epoch(&ana);
        ana.space().set_role(joiner.id(), Admin).unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert!(epoch(&ana) != before && epoch(&joiner) == epoch(&ana));
    });
}

#[test]
fn an_unfinished_upload_is_deleted_though_an_earlier_commit_landed_after_its_reservation() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, laptop, other]) =
            team(cluster, [Admin, Writer, Writer, Writer]).await;
        on(cluster, Action::Fail(Unreachable), (&ben, Verb::Put), named(log_of(&ben)));
        let begin = || ben.space().revoke(&[laptop.id()], NOW);
        let (grant, shallow) = hold_rotation(cluster, &ben, &writer, begin).await;
        let commit = on(cluster, Action::Hold, (&ben, Verb::Put), named([shallow.commit().name]));
        grant.release();
        caught(cluster, &commit, 3).await;
        [&ben, &laptop].into_iter().for_each(Node::crash);
        for role in [ReadOnly, Writer] {
            let before = epoch(&ana);
            ana.space().set_role(other.id(), role).unwrap();
            until(cluster, "Ana rotates", || epoch(&ana) != before).await;
        }
        let deep = epoch(&ana);
        ana.crash();
        writer.sync().await.unwrap();
        // This reserves the next upload too.
        writer.write("first", "saved").await.unwrap();
        commit.release();
        writer.sync().await.unwrap();
        assert_eq!(epoch(&writer), deep);

        let blob = on(cluster, Action::Watch, (&writer, Verb::Put), is_content);
        on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), named(log_of(&writer)));
        writer.write("second", "never saved").await.unwrap_err();
        writer.go_away();
        ana.start();
        ana.opened().await.unwrap();
        ana.revoke(&laptop).await.unwrap();
        revoke(&ana, &writer).await;
        assert!(!is_stored(cluster, blob.caught()[0].name));
    });
}

#[test]
fn an_epoch_is_emptied_though_it_missed_the_admin_that_revokes_all_its_holders() {
    play(setup(), async |cluster| {
        let (ana, [ben]) = team(cluster, [Admin]).await;
        let add_store = |admin: &Node| {
            admin.space().set_store(cluster.world().add_store(cluster.setup().profile).spec())
        };
        let (grant, missed) = hold_rotation(cluster, &ana, &ben, || add_store(&ana)).await;
        let commit = on(cluster, Action::Hold, (&ana, Verb::Put), named([missed.commit().name]));
        grant.release();
        caught(cluster, &commit, 3).await;
        ana.machine().pause();
        let unread = log_of(&ben);
        let (old, joiner) = (epoch(&ben), cluster.join(&ben, Admin).await);
        add_store(&ben).unwrap();
        until(cluster, "it is named", || epoch(&ben) != old).await;
        on(cluster, Action::Fail(Unreachable), (&ana, Verb::Get), named(unread));
        ben.go_away();
        commit.release();
        ana.machine().resume();
        until(cluster, "the commit lands", || is_stored(cluster, missed.commit().name)).await;
        ana.go_away();
        joiner.revoke_all(&[ana.clone(), ben], NOW).await.unwrap();
        joiner.reach(&ana, Stage::Done).await;
        assert!(!is_stored(cluster, missed.commit().name));
    });
}

#[test]
fn done_covers_an_epoch_of_which_its_admin_has_no_grant() {
    play(setup(), async |cluster| {
        let (ana, [ben, writer, laptop]) = team(cluster, [Admin, Writer, Writer]).await;
        let (first, lost) = (epoch(&ana), grants(&ben, &ana));
        ana.crash();
        ben.space().set_role(laptop.id(), ReadOnly).unwrap();
        until(cluster, "the laptop and the writer follow", || {
            epoch(&writer) != first && epoch(&laptop) != first
        })
        .await;
        ben.go_away();
        writer.write("plan", "").await.unwrap();
        let entry = log_of(&writer)[0];
        [&writer, &laptop].into_iter().for_each(Node::crash);
        // As if a copy of Ben's device had put its own grants over them.
        for name in lost {
            cluster.world().stores().iter().for_each(|store| store.poke(name, None));
        }
        cluster.world().sleep(STALENESS).await;
        ana.start();
        ana.opened().await.unwrap().revoke(&[ben.id()], NOW).unwrap();
        let is_done = || ana.space().revocation(ben.id()).unwrap().stage == Stage::Done;
        until(cluster, "done", is_done).await;
        assert!(!is_stored(cluster, entry));
        assert!(ana.entry("plan").is_some());
    });
}

#[test]
fn only_a_report_shows_an_epoch_whose_grants_and_letters_are_gone() {
    play_needing(Safeguard::Report, Promise::Revocation, setup(), async |cluster| {
        let (ana, [ben, writer, reader]) = team(cluster, [Admin, Writer, Writer]).await;
        let (first, lost) = (epoch(&ana), [grants(&ben, &ana), letters(cluster, &ben)].concat());
        let lost = unwritten(cluster, lost);
        ana.crash();
        ben.space().set_role(reader.id(), ReadOnly).unwrap();
        until(cluster, "the writer follows", || epoch(&writer) != first).await;
        ben.go_away();
        writer.write("plan", "").await.unwrap();
        [&writer, &reader].into_iter().for_each(Node::crash);
        lose(cluster, &lost).await;
        ana.start();
        ana.opened().await.unwrap();
        revoke(&ana, &ben).await;
        assert!(ana.entry("plan").is_some());
    });
}

#[test]
fn only_the_wait_after_a_ballot_keeps_two_admins_on_one_chain() {
    for sabotage in [None, Some(Safeguard::BallotWait)] {
        let adapt = Arc::new(move |env: &mut cranny_engine::Env| env.sabotage = sabotage);
        play(Setup { adapt, ..setup() }, async |cluster| {
            let (ana, [ben, one, other]) = team(cluster, [Admin, Writer, Writer]).await;
            let stale = all_stale(cluster);
            ana.space().set_role(one.id(), ReadOnly).unwrap();
            ben.space().set_role(other.id(), ReadOnly).unwrap();
            let are_demoted =
                || [&one, &other].iter().all(|it| it.space().status().role == ReadOnly);
            until(cluster, "both changes hold", are_demoted).await;
            stale.release();
            assert_eq!(took(cluster, "the chain of admins forked"), sabotage.is_some());
        });
    }
}

#[test]
fn a_device_joins_while_both_sides_of_a_reset_are_open() {
    let adapt = Arc::new(|env: &mut cranny_engine::Env| env.sabotage = Some(Safeguard::BallotWait));
    play(Setup { adapt, ..setup() }, async |cluster| {
        let (ana, [ben, one, other]) = team(cluster, [Admin, Writer, Writer]).await;
        let unclosed =
            [&ana, &ben].map(|admin| on(cluster, Action::Hold, (admin, Verb::Put), is_content));
        let stale = all_stale(cluster);
        ana.space().set_role(one.id(), ReadOnly).unwrap();
        ben.space().set_role(other.id(), ReadOnly).unwrap();
        let are_demoted = || [&one, &other].iter().all(|it| it.space().status().role == ReadOnly);
        until(cluster, "both changes hold", are_demoted).await;
        stale.release();
        assert!(took(cluster, "the chain of admins forked"));
        for sponsor in [&ana, &ben] {
            cluster.join(sponsor, Writer).await;
        }
        for rule in unclosed {
            rule.release();
        }
    });
}

#[test]
fn done_covers_an_epoch_of_which_only_a_lost_writers_report_is_left() {
    for needs_kit in [false, true] {
        play(setup(), async |cluster| {
            let (ana, [ben, writer, reader]) = team(cluster, [Admin, Writer, Writer]).await;
            let kit = DeviceKeys::new(cluster.kit().secret);
            let to_kit = keys(&ben).pair(&kit.identity()).grant(ben.id(), kit.id(), 1);
            let lost = [grants(&ben, &ana), letters(cluster, &ben), vec![to_kit]].concat();
            let (first, mut lost) = (epoch(&ana), unwritten(cluster, lost));
            [&ana, &reader].into_iter().for_each(Node::crash);
            ben.space().set_role(reader.id(), ReadOnly).unwrap();
            until(cluster, "the writer follows", || epoch(&writer) != first).await;
            ben.go_away();
            let blobs = on(cluster, Action::Watch, (&writer, Verb::Put), is_content);
            writer.write("plan", "a source").await.unwrap();
            let key = epoch_key(&writer);
            let left = [log_of(&writer)[0], blobs.caught()[0].name, key.bell().name];
            [&writer, &reader].into_iter().for_each(Node::go_away);
            lost.push(key.commit().name);
            lose(cluster, &lost).await;

            let admin = if needs_kit { cluster.recover() } else { ana.clone() };
            if needs_kit {
                ana.go_away()
            } else {
                ana.start()
            }
            admin.opened().await.unwrap();
            admin.revoke_all(&[ben.clone(), writer, reader], NOW).await.unwrap();
            admin.reach(&ben, Stage::Done).await;
            assert_eq!(left.map(|name| is_stored(cluster, name)), [false; 3]);
            assert_eq!(admin.read("plan").await.unwrap(), b"a source");
            let joiner = cluster.join(&admin, ReadOnly).await;
            assert_eq!(joiner.read("plan").await.unwrap(), b"a source");
        });
    }
}

#[test]
fn an_admin_leaves_no_gap_where_the_stores_have_lost_its_letters() {
    play(setup(), async |cluster| {
        let (ana, [ben, one, other]) = team(cluster, [Admin, Writer, Writer]).await;
        ben.crash();
        let names = mailbox(cluster, &keys(&ana), &keys(&ben));
        let unread = unwritten(cluster, names.clone());
        revoke(&ana, &one).await;
        ana.crash();
        lose(cluster, &unread).await;
        ana.start();
        ana.opened().await.unwrap();
        revoke(&ana, &other).await;
        let stored = Vec::from_iter(names.iter().map(|name| is_stored(cluster, *name)));
        assert!(is_stored(cluster, unread[0]) && stored.is_sorted_by(|a, b| a >= b), "{stored:?}");
        ben.start();
    });
}
