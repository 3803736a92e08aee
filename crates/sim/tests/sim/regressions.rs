//! Holes that drawn runs found. A seed draws another run whenever the engine changes, so each is
//! kept as a script that forces the order.

use cranny_crack::Vandalism;
use cranny_engine::{Stage, StoreErrorKind::Unreachable};
use cranny_format::{
    enrolment::Role::*,
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Verb};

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
        ben.machine().resume();
        until(cluster, "it starts anew", || took(cluster, "an overtaken rotation was abandoned"))
            .await;
        assert!(!is_stored(cluster, new.commit().name));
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
