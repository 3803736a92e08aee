//! Holes that drawn runs found. A seed draws another run whenever the engine changes, so each is
//! kept as a script that forces the order.

use cranny_crack::Vandalism;
use cranny_engine::{Error, InviteTerms, Stage, StoreErrorKind::Unreachable};
use cranny_format::{
    Name,
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, NOW, Node, Rule, Setup, Verb};

use crate::script::*;

#[test]
fn the_kit_works_again_after_its_admin_has_rotated() {
    play(setup(), async |cluster| {
        let mut admin = cluster.node(0);
        admin.write("plan", "secret").await.unwrap();
        for _ in 0..2 {
            let recovered = cluster.recover();
            recovered.opened().await.unwrap();
            revoke(&recovered, &admin).await;
            admin = recovered;
        }
        assert_eq!(admin.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn a_device_can_join_after_a_thief_destroyed_the_archive() {
    play(setup(), async |cluster| {
        let (admin, [first, second]) = team(cluster, [Writer, Writer]).await;
        admin.write("title", "").await.unwrap();
        revoke(&admin, &first).await;
        second.vandalise(Vandalism { seed: 0, share: 1.0, blobs: true, pickups: false }).await;
        revoke(&admin, &second).await;
        assert!(took(cluster, "a damaged archive was replaced"));
        assert!(cluster.join(&admin, ReadOnly).await.entry("title").is_some());
    });
}

#[test]
fn a_write_that_was_queued_before_a_demotion_is_published_once() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let lost =
            on(cluster, Action::Fail(Unreachable), (&writer, Verb::Put), named(log_of(&writer)));
        writer.write("queued", "").await.unwrap_err();
        admin.space().set_role(writer.id(), ReadOnly).unwrap();
        sees(cluster, &admin, "queued").await;
        lost.release();
    });
}

#[test]
fn a_joiner_finds_a_closing_by_an_admin_that_is_being_revoked() {
    play(setup(), async |cluster| {
        let (founder, [laptop]) = team(cluster, [Writer]).await;
        founder.write("plan", "").await.unwrap();
        let closer = cluster.join(&founder, Admin).await;
        let heir = cluster.join(&founder, Admin).await;
        cluster.world().sleep(secs(60)).await;
        revoke(&closer, &laptop).await;
        // With a store out, no later closing can be written.
        cluster.store(2).stop();
        heir.revoke(&closer).await.unwrap();
        heir.reach(&closer, Stage::CutOff).await;
        assert!(cluster.join(&heir, ReadOnly).await.entry("plan").is_some());
    });
}

#[test]
fn a_joiner_asks_the_store_that_lacks_its_share() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        cluster.store(0).stop();
        admin.write("plan", "").await.unwrap();
        let entry = log_of(&admin)[0];
        cluster.store(0).start();
        cluster.store(2).poke(entry, None);
        // The joiner gets no share on B, the only store that still has the first entry.
        let admin_id = admin.machine().id();
        let outage = cluster.world().rule(Action::Fail(Unreachable), move |request| {
            (request.store, request.verb) == (1, Verb::Put) && request.from != admin_id
        });
        let joiner = cluster.begin_join(&admin, ReadOnly, false).await.unwrap();
        sees(cluster, &joiner, "plan").await;
        outage.release();
    });
}

#[test]
fn an_interrupted_rotation_is_not_committed_after_its_recipients_done() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        let begin = || ben.space().set_role(laptop.id(), ReadOnly);
        let (grant, new) = hold_rotation(cluster, &ben, &ana, begin).await;
        ben.machine().pause();
        grant.release();
        revoke(&ana, &laptop).await;
        let puts = on(cluster, Action::Watch, (&ben, Verb::Put), named([new.commit().name]));
        ben.machine().resume();
        agree(cluster, &ben, &ana).await;
        assert!(!is_stored(cluster, new.commit().name));
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert_eq!(puts.caught(), []);
    });
}

/// Has `ben` rotate with a commit that lands only when the returned rule is released.
async fn delay_commit(cluster: &Cluster, ben: &Node, ana: &Node, laptop: &Node) -> (Rule, Name) {
    let begin = || ben.space().set_role(laptop.id(), ReadOnly);
    let (grant, new) = hold_rotation(cluster, ben, ana, begin).await;
    let commit = on(cluster, Action::Late, (ben, Verb::Put), named([new.commit().name]));
    grant.release();
    caught(cluster, &commit, 3).await;
    ben.machine().pause();
    (commit, new.commit().name)
}

#[test]
fn the_late_commit_of_an_abandoned_rotation_is_gone_at_done() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        let (commit, name) = delay_commit(cluster, &ben, &ana, &laptop).await;
        let (old, no_move) =
            (epoch(&ana), on(cluster, Action::Hold, (&ana, Verb::Delete), is_move));
        ana.revoke(&laptop).await.unwrap();
        until(cluster, "ana rotates", || epoch(&ana) != old).await;
        cluster.world().sleep(2 * STALENESS).await;
        ben.start();
        agree(cluster, &ben, &ana).await;
        commit.release();
        until(cluster, "the commit lands", || is_stored(cluster, name)).await;
        no_move.release();
        ana.reach(&laptop, Stage::Done).await;
        assert!(!is_stored(cluster, name));
    });
}

#[test]
fn a_commit_that_lands_after_done_withdraws_it_until_the_revoker_has_deleted_it() {
    for delay in [0, 100, 2 * 3600] {
        play(setup(), async |cluster| {
            let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
            let (commit, name) = delay_commit(cluster, &ben, &ana, &laptop).await;
            ben.go_away();
            revoke(&ana, &laptop).await;
            cluster.world().sleep(secs(delay)).await;
            commit.release();
            until(cluster, "the commit lands", || is_stored(cluster, name)).await;
            let is_withdrawn = || ana.stage(&laptop) < Some(Stage::Done);
            assert!(cluster.world().until(secs(delay + 30), is_withdrawn).await);
            until(cluster, "it is deleted", || !is_stored(cluster, name)).await;
            ana.reach(&laptop, Stage::Done).await;
        });
    }
}

#[test]
fn a_commit_that_lands_after_done_is_deleted_by_its_issuer_while_the_revoker_is_off() {
    for restarts in [false, true] {
        play(setup(), async |cluster| {
            let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
            let (commit, name) = delay_commit(cluster, &ben, &ana, &laptop).await;
            revoke(&ana, &laptop).await;
            ana.crash();
            commit.release();
            until(cluster, "the commit lands", || is_stored(cluster, name)).await;
            if restarts {
                ben.start()
            } else {
                ben.machine().resume()
            }
            until(cluster, "it is deleted", || !is_stored(cluster, name)).await;
        });
    }
}

#[test]
fn a_device_that_sets_out_as_the_run_ends_is_waited_for() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        let leaves = async {
            cluster.world().sleep(secs(1)).await;
            laptop.travel().await.unwrap();
        };
        let (members, ()) = tokio::join!(biased; cluster.settle(), leaves);
        assert_eq!(members.len(), 1);
    });
}

#[test]
fn healing_ends_the_pause_of_a_device_that_is_halfway_out() {
    play(setup(), async |cluster| {
        let (_, [laptop]) = team(cluster, [Writer]).await;
        let deletion = on(cluster, Action::Watch, (&laptop, Verb::Delete), named(shares(&laptop)));
        let ends = async {
            caught(cluster, &deletion, 1).await;
            laptop.machine().pause();
            cluster.settle().await
        };
        tokio::join!(biased; laptop.travel(), ends).0.unwrap();
    });
}

#[test]
fn a_writer_paused_after_its_ring_puts_nothing_under_the_old_key() {
    play(setup(), async |cluster| {
        let (admin, [laptop, writer]) = team(cluster, [Writer, Writer]).await;
        let bell = named([epoch_key(&writer).bell().name]);
        let ring = on(cluster, Action::Watch, (&writer, Verb::Put), bell);
        let old_log = on(cluster, Action::Watch, (&writer, Verb::Put), named(log_of(&writer)));
        let meanwhile = async {
            caught(cluster, &ring, 3).await;
            writer.machine().pause();
            revoke(&admin, &laptop).await;
            writer.machine().resume();
        };
        tokio::join!(biased; writer.write("title", ""), meanwhile).0.unwrap();
        assert_eq!(old_log.caught(), []);
    });
}

#[test]
fn done_returns_when_a_store_is_destroyed_during_its_sweep() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let backup = cluster.store(2).backup();
        revoke(&admin, &laptop).await;
        cluster.store(2).restore(backup);
        let sweep = async {
            until(cluster, "a sweep", || took(cluster, "a restored store was swept")).await;
            cluster.store(2).destroy();
        };
        // The check's own outcome does not matter: its store dies under it.
        drop(tokio::join!(biased; admin.call(async |space| space.check(true).await), sweep));
        let spec = StoreSpec { state: StoreState::Destroyed, ..cluster.store(2).spec() };
        admin.space().set_store(spec).unwrap();
        admin.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn a_sharer_puts_no_copy_while_the_record_of_its_link_is_queued() {
    play(setup(), async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        sharer.write("plan", "secret").await.unwrap();
        on(cluster, Action::Fail(Unreachable), (&sharer, Verb::Put), named(log_of(&sharer)));
        sharer.share("plan").await.unwrap_err();
        cluster.world().sleep(secs(20)).await;
        let again = sharer.share("plan").await;
        sharer.go_away();
        revoke(&admin, &sharer).await;
        again.unwrap_err();
    });
}

#[test]
fn a_keeper_puts_no_copy_of_a_link_whose_record_a_closing_may_miss() {
    play(setup(), async |cluster| {
        let (admin, [sharer, other]) = team(cluster, [Writer, Writer]).await;
        let keeper = cluster.join_mine(&sharer, Writer).await;
        sharer.write("plan", "secret").await.unwrap();
        cluster.settle().await;
        let log = log_of(&sharer);
        let record = on(cluster, Action::Late, (&sharer, Verb::Put), named(log.clone()));
        sharer.share("plan").await.unwrap_err();
        sharer.go_away();

        // The record lands after the drain has read that log, and only the keeper sees it.
        let archive = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        caught(cluster, &archive, 1).await;
        admin.machine().pause();
        other.go_away();
        record.release();
        keeper.sync().await.unwrap();
        assert_eq!(keeper.space().links().len(), 1);
        cluster.world().sleep(secs(60)).await;
        keeper.go_away();
        let blind = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), named(log));
        admin.machine().resume();
        cluster.world().sleep(secs(60)).await;
        blind.release();
        revoke(&admin, &sharer).await;
    });
}

#[test]
fn a_missed_device_hears_a_new_admin_whose_appointing_commit_a_thief_erased() {
    play(setup(), async |cluster| {
        let (founder, [deputy, sponsor, laptop, sleeper]) = team(cluster, [Writer; 4]).await;
        sleeper.machine().set_online(false);
        deputy.machine().set_online(false);
        let joiner = join_unnoticed(cluster, &founder, &sponsor, &deputy).await;
        joiner.machine().set_online(false);
        // The deputy reads its appointment, and can put nothing until the commit is gone.
        let mute = on(cluster, Action::Fail(Unreachable), (&deputy, Verb::Put), |_| true);
        deputy.machine().set_online(true);
        until(cluster, "it is named", || epoch(&deputy) != epoch(&sleeper)).await;
        until(cluster, "the thief has the key", || epoch(&laptop) == epoch(&deputy)).await;
        laptop.tamper(epoch_key(&laptop).commit().name, None).await;
        cluster.world().sleep(2 * STALENESS).await;
        mute.release();
        revoke(&deputy, &laptop).await;
        assert_rejoins(cluster, &joiner, &deputy).await;
        assert_rejoins(cluster, &sleeper, &deputy).await;
    });
}

#[test]
fn a_missed_device_hears_an_admin_that_never_read_the_first_of_two_appointments() {
    play(setup(), async |cluster| {
        let (founder, [deputy, heir, sponsor, laptop, sleeper]) = team(cluster, [Writer; 5]).await;
        sleeper.machine().set_online(false);
        heir.machine().set_online(false);
        on(cluster, Action::Fail(Unreachable), (&deputy, Verb::Get), named(log_of(&sponsor)));
        let mute = on(cluster, Action::Fail(Unreachable), (&deputy, Verb::Put), |_| true);
        let joiner = join_unnoticed(cluster, &founder, &sponsor, &deputy).await;
        joiner.machine().set_online(false);
        until(cluster, "it is named", || epoch(&deputy) != epoch(&sleeper)).await;
        until(cluster, "the thief has the key", || epoch(&laptop) == epoch(&deputy)).await;
        let (first, commit) = (epoch(&deputy), epoch_key(&laptop).commit().name);
        mute.release();
        deputy.space().set_role(heir.id(), Admin).unwrap();
        until(cluster, "the deputy commits", || epoch(&deputy) != first).await;
        deputy.go_away();
        laptop.tamper(commit, None).await;
        cluster.world().sleep(2 * STALENESS).await;
        heir.machine().set_online(true);
        until(cluster, "the heir is named", || heir.space().status().role == Admin).await;
        revoke(&heir, &laptop).await;
        assert_rejoins(cluster, &joiner, &heir).await;
        assert_rejoins(cluster, &sleeper, &heir).await;
    });
}

/// Demands that a device that was offline ends up saving where an admin reads.
async fn assert_rejoins(cluster: &Cluster, device: &Node, admin: &Node) {
    device.machine().set_online(true);
    cluster.world().sleep(PAST_THE_PROMISE).await;
    assert_eq!(epoch(device), epoch(admin));
    device.write("news", "").await.unwrap();
    sees(cluster, admin, "news").await;
}

#[test]
fn a_cut_off_finds_a_moved_pickup_in_the_closing_of_an_admin_that_it_revokes_too() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop, other]) = team(cluster, [Admin, Writer, Writer]).await;
        ana.machine().set_online(false);
        let first = anchor(&laptop).ticket;
        cluster.store(0).poke(shares(&laptop)[0], None);
        until(cluster, "the pickup moves", || anchor(&laptop).ticket != first).await;
        // Ben's closing is now the only record of that move.
        revoke(&ben, &other).await;
        let unread = on(cluster, Action::Fail(Unreachable), (&ana, Verb::Get), named(log_of(&ben)));
        ben.go_away();
        cluster.world().sleep(2 * STALENESS).await;
        ana.revoke_all(&[ben, laptop.clone()], NOW).await.unwrap();
        ana.machine().set_online(true);
        cluster.world().sleep(secs(60)).await;
        assert_eq!(ana.stage(&laptop), Some(Stage::Pending));
        unread.release();
        ana.reach(&laptop, Stage::Done).await;
    });
}

#[test]
fn a_rewritten_archive_says_what_each_device_held() {
    play(setup(), async |cluster| {
        let (admin, [laptop, other]) = team(cluster, [Writer, Writer]).await;
        let held = vec![Some("sources".parse().unwrap())];
        laptop.space().note_holding(held.clone()).unwrap();
        laptop.sync().await.unwrap();
        revoke(&admin, &other).await;
        laptop.vandalise(Vandalism { seed: 0, share: 1.0, blobs: true, pickups: false }).await;
        revoke(&admin, &laptop).await;
        assert!(took(cluster, "the archive was rewritten"));
        assert_eq!(cluster.join(&admin, Admin).await.space().held_by(laptop.id()).unwrap(), held);
    });
}

#[test]
fn a_request_to_join_that_lands_after_it_failed_admits_the_device_that_made_it() {
    play(setup(), async |cluster| {
        let admin = cluster.node(0);
        let terms = InviteTerms { role: Writer, mine: true, valid_for: secs(3600) };
        let invite = admin.space().invite(terms).unwrap();
        let is_request = named([invite.request().name]);
        let late =
            cluster.world().rule(Action::Late, move |it| it.verb == Verb::Put && is_request(it));
        let joiner = cluster.accept(invite);
        caught(cluster, &late, 3).await;
        joiner.machine().set_online(false);
        late.release();
        until(cluster, "an enrolment", || admin.space().devices().len() == 2).await;
        cluster.world().sleep(2 * STALENESS).await;
        joiner.machine().set_online(true);
        joiner.opened().await.unwrap();
    });
}

#[test]
fn a_missed_device_waits_for_content_that_has_moved_out_of_its_reach() {
    play(setup(), async |cluster| {
        let (admin, [deputy, sponsor, laptop]) = team(cluster, [Writer; 3]).await;
        let plan = admin.write("plan", "secret").await.unwrap();
        deputy.crash();
        let stalled = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Get), is_move);
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a move", || admin.space().status().moving.is_some()).await;
        let joiner = join_unnoticed(cluster, &admin, &sponsor, &deputy).await;
        admin.start();
        joiner.opened().await.unwrap();
        sees(cluster, &joiner, "plan").await;
        let grant = named(grants(&admin, &joiner));
        let ungranted = on(cluster, Action::Fail(Unreachable), (&joiner, Verb::Get), grant);
        stalled.release();
        revoke(&admin, &sponsor).await;
        let early = joiner.call(async |space| space.read(plan).await).await;
        assert!(early.as_ref().is_err_and(Error::is_transient), "{early:?}");
        ungranted.release();
        assert_eq!(joiner.read("plan").await.unwrap(), b"secret");
    });
}

#[test]
fn a_run_is_not_judged_while_an_admin_has_a_late_commit_to_delete() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        let (commit, name) = delay_commit(cluster, &ben, &ana, &laptop).await;
        revoke(&ana, &laptop).await;
        cluster.world().sleep(secs(300)).await;
        commit.release();
        cluster.settle().await;
        assert!(!is_stored(cluster, name));
    });
}

#[test]
fn a_link_is_mended_after_a_failed_deletion_lands_on_a_later_edition() {
    play(Setup { stores: 1, ..setup() }, async |cluster| {
        let sharer = cluster.node(0);
        sharer.write("plan", "first draft").await.unwrap();
        let link = sharer.share_following("plan").await.unwrap();
        // The sets of parts alternate, so the third edition uses the first one's names.
        let part = link.key.part(1, 0).name;
        let (is_part, mut is_first) = (named([part]), true);
        let late = on(cluster, Action::Late, (&sharer, Verb::Delete), move |request| {
            is_part(request) && std::mem::take(&mut is_first)
        });
        for text in ["second draft", "third draft"] {
            sharer.write("plan", text).await.unwrap();
            cluster.world().sleep(secs(15)).await;
            assert_eq!(cluster.open_link(&link).await.unwrap(), text.as_bytes());
        }
        late.release();
        until(cluster, "the deletion lands", || !is_stored(cluster, part)).await;
        cluster.world().sleep(secs(120)).await;
        assert_eq!(cluster.open_link(&link).await.unwrap(), b"third draft");
    });
}
