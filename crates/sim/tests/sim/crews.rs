//! Moves that overlap or replace one another, and crews whose helpers are late.

use std::{collections::BTreeMap, sync::Arc};

use cranny_engine::Stage;
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Node, Request, Setup, Verb};
use parking_lot::Mutex;

use crate::{
    races::lending::{NEVER, library},
    script::*,
};

/// As [`setup`], where even a few blobs get a crew.
fn with_crews() -> Setup {
    Setup { adapt: Arc::new(|env| env.shared_blobs_min = 4), ..setup() }
}

/// Has one device save notes, and the helpers be awake for what follows.
async fn prepare(cluster: &Cluster, author: &Node, notes: usize, helpers: &[Node]) {
    for note in 0..notes {
        author.write(&note.to_string(), note.to_string()).await.unwrap();
    }
    cluster.world().sleep(secs(30)).await;
    for helper in helpers {
        helper.write(&helper.to_string(), "awake").await.unwrap();
    }
}

#[test]
fn a_later_revocation_does_not_wait_for_the_end_of_an_earlier_ones_job() {
    play(with_crews(), async |cluster| {
        let (admin, [deputy, first, second, helpers @ ..]) =
            team(cluster, [Admin, ReadOnly, ReadOnly, Writer, Writer, Writer]).await;
        // In a small space the first admin would overtake the deputy's ballot.
        team(cluster, [ReadOnly; 11]).await;
        prepare(cluster, &admin, 40, &helpers).await;
        let marker = named([epoch_key(&admin).marker().name]);
        let look = on(cluster, Action::Defer, (&admin, Verb::Delete), marker);
        admin.revoke(&first).await.unwrap();
        caught(cluster, &look, 1).await;
        let asked = cluster.world().now();
        deputy.revoke(&second).await.unwrap();
        until(cluster, "the second is done", || deputy.stage(&second) == Some(Stage::Done)).await;
        assert!(cluster.world().now() - asked < secs(30), "{:?}", cluster.world().now() - asked);
        look.release();
        admin.reach(&first, Stage::Done).await;
    });
}

#[test]
fn a_revoker_repeats_anothers_look_while_a_later_job_of_its_own_goes_on() {
    play(with_crews(), async |cluster| {
        let (admin, [deputy, first, second, helpers @ ..]) =
            team(cluster, [Admin, ReadOnly, ReadOnly, Writer, Writer, Writer]).await;
        team(cluster, [ReadOnly; 11]).await;
        prepare(cluster, &admin, 40, &helpers).await;
        let marker = [epoch_key(&admin).marker().name];
        let [earlier, later] = [&admin, &deputy]
            .map(|it| on(cluster, Action::Defer, (it, Verb::Delete), named(marker)));
        admin.revoke(&first).await.unwrap();
        caught(cluster, &earlier, 1).await;
        deputy.revoke(&first).await.unwrap();
        deputy.revoke(&second).await.unwrap();
        caught(cluster, &later, 1).await;
        earlier.release();
        let is_done = || deputy.stage(&first) == Some(Stage::Done);
        assert!(cluster.world().until(secs(15), is_done).await);
        assert_eq!(deputy.stage(&second), Some(Stage::CutOff));
        later.release();
        deputy.reach(&second, Stage::Done).await;
    });
}

#[test]
fn the_late_end_of_an_earlier_job_does_not_stand_for_a_look_at_later_epochs() {
    play(with_crews(), async |cluster| {
        let (admin, [deputy, first, second, helpers @ ..]) =
            team(cluster, [Admin, ReadOnly, ReadOnly, Writer, Writer, Writer]).await;
        team(cluster, [ReadOnly; 11]).await;
        prepare(cluster, &admin, 40, &helpers).await;
        let marker = named([epoch_key(&admin).marker().name]);
        let earlier = on(cluster, Action::Defer, (&admin, Verb::Delete), marker);
        admin.revoke(&first).await.unwrap();
        caught(cluster, &earlier, 1).await;
        let (between, entry) = (epoch(&admin), log_of(&admin)[0]);
        let copy = cluster.store(0).peek(entry).unwrap();
        deputy.revoke(&second).await.unwrap();
        until(cluster, "the deputy rotates", || epoch(&admin) != between).await;
        admin.revoke(&second).await.unwrap();
        until(cluster, "the deputy looks", || !is_stored(cluster, entry)).await;
        // Only the admin's own look can find what is left once the deputy's is over.
        let own_look = on(cluster, Action::Defer, (&admin, Verb::Get), named([entry]));
        until(cluster, "the deputy ends", || deputy.stage(&second) == Some(Stage::Done)).await;
        cluster.store(0).poke(entry, Some(copy));
        caught(cluster, &own_look, 1).await;
        earlier.release();
        until(cluster, "the first is done", || admin.stage(&first) == Some(Stage::Done)).await;
        assert_eq!(admin.stage(&second), Some(Stage::CutOff));
        own_look.release();
        admin.reach(&second, Stage::Done).await;
        assert!(!is_stored(cluster, entry));
    });
}

#[test]
fn a_later_job_waits_until_every_piece_of_an_earlier_one_is_deleted() {
    play(with_crews(), async |cluster| {
        let (admin, [deputy, first, second, helpers @ ..]) =
            team(cluster, [Admin, ReadOnly, ReadOnly, Writer, Writer, Writer]).await;
        prepare(cluster, &admin, 40, &helpers).await;
        let (old, marker) = (epoch(&admin), epoch_key(&admin).marker().name);
        let stuck =
            cluster.world().rule(Action::Defer, move |it| it.verb == Verb::Delete && is_move(it));
        admin.revoke(&first).await.unwrap();
        caught(cluster, &stuck, 1).await;
        assert_ne!(epoch(&admin), old);
        let later_logs = named(log_of(&admin));
        deputy.revoke(&second).await.unwrap();
        cluster.world().sleep(secs(40)).await;
        assert!(!stuck.caught().iter().any(later_logs) && is_stored(cluster, marker));
        stuck.release();
        admin.reach(&first, Stage::Done).await;
        deputy.reach(&second, Stage::Done).await;
    });
}

#[test]
fn a_revocations_job_replaces_a_routine_move() {
    play(setup(), async |cluster| {
        let (lender, [admin, lost]) = library(cluster, [Admin, ReadOnly]).await;
        team(cluster, [ReadOnly; 14]).await;
        let puts = on(cluster, Action::Watch, (&lender, Verb::Put), is_content);
        // The lender asks for a move once half of its blobs have common names.
        for note in 0..8 {
            lender.write(&note.to_string(), noise(100_000 + note)).await.unwrap();
        }
        puts.release();
        let common = named(puts.caught().into_iter().map(|it| it.name));
        let routine = on(cluster, Action::Defer, (&lender, Verb::Delete), common);
        lender.lend(secs(0)).await.unwrap();
        caught(cluster, &routine, 1).await;
        admin.revoke(&lost).await.unwrap();
        until(cluster, "it is done", || admin.stage(&lost) == Some(Stage::Done)).await;
        routine.release();
        lender.lend(NEVER).await.unwrap();
    });
}

#[test]
fn heirs_do_the_pieces_of_several_late_helpers() {
    let mut setup = setup();
    (setup.profile.staleness, setup.profile.stale_chance) = (secs(10), 0.0);
    cranny_sim::simulate(9, async |world| {
        let cluster = &Cluster::create(&world, setup).await;
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 12]).await;
        // A quarter of them are more than the admin does again.
        prepare(cluster, &admin, 2400, &helpers).await;
        let late =
            [1, 5, 9].map(|it| on(cluster, Action::Defer, (&helpers[it], Verb::Get), is_move));
        admin.revoke(&lost).await.unwrap();
        until(cluster, "they begin", || late.iter().all(|it| !it.caught().is_empty())).await;
        let began = world.now();
        admin.reach(&lost, Stage::Done).await;
        assert!(world.now() - began < secs(20), "{:?}", world.now() - began);
    });
}

/// How many of a move's requests with one verb a device has sent.
fn sent(cluster: &Cluster, node: &Node, verb: Verb) -> usize {
    let is_its = |it: &Request| (it.from, it.verb) == (node.machine().id(), verb) && is_move(it);
    cluster.world().with_log(|log| log.iter().filter(|it| is_its(&it.request)).count())
}

#[test]
fn a_helper_leaves_a_slow_crew_its_pieces_even_when_its_own_news_is_late() {
    play(with_crews(), async |cluster| {
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 12]).await;
        prepare(cluster, &admin, 240, &helpers).await;
        let (quick, world) = (&helpers[0], cluster.world());
        let machine = quick.machine().id();
        let slow = world.rule(Action::Defer, move |it| {
            it.from != machine && it.verb == Verb::Delete && is_move(it)
        });
        admin.revoke(&lost).await.unwrap();
        until(cluster, "it begins", || sent(cluster, quick, Verb::Delete) > 0).await;
        world.sleep(secs(10)).await;
        let own = sent(cluster, quick, Verb::Delete);
        world.sleep(secs(20)).await;
        assert_eq!(sent(cluster, quick, Verb::Delete), own);
        // It wakes with news that is older than the patience with a helper.
        quick.machine().pause();
        world.sleep(secs(25)).await;
        quick.machine().resume();
        world.sleep(secs(10)).await;
        assert_eq!(sent(cluster, quick, Verb::Delete), own);
        slow.release();
        admin.reach(&lost, Stage::Done).await;
    });
}

#[test]
fn the_heirs_of_a_helper_that_died_after_its_deletions_delete_nothing_again() {
    let mut setup = with_crews();
    setup.profile.staleness = secs(10);
    play(setup, async |cluster| {
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 4]).await;
        prepare(cluster, &admin, 120, &helpers).await;
        // The admin deletes it again with the markers.
        let bell = epoch_key(&admin).bell().name;
        let deletions = on(cluster, Action::Watch, (&helpers[0], Verb::Delete), is_move);
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &deletions, 1).await;
        cluster.world().sleep(secs(7)).await;
        helpers[0].crash();
        let deleted = named(Vec::from_iter(deletions.caught().iter().map(|it| it.name)));
        let again = cluster.world().rule(Action::Watch, move |it| {
            it.verb == Verb::Delete && deleted(it) && it.name != bell
        });
        admin.reach(&lost, Stage::Done).await;
        assert!(took(cluster, "a mover found a blob moved"));
        assert_eq!(again.caught().len(), 0);
    });
}

#[test]
fn a_large_crew_leaves_its_deletions_to_the_look_which_finds_what_a_store_has_kept() {
    play(with_crews(), async |cluster| {
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 12]).await;
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        prepare(cluster, &admin, 240, &helpers).await;
        puts.release();
        let (blobs, world) = (puts.caught(), cluster.world());
        let kept = Vec::from_iter(
            blobs
                .iter()
                .filter(|it| it.store == 0)
                .take(8)
                .map(|it| (it.name, cluster.store(0).peek(it.name))),
        );
        let marker = named([epoch_key(&admin).marker().name]);
        let markers = on(cluster, Action::Defer, (&admin, Verb::Delete), marker);
        let (is_old, machine) =
            (named(Vec::from_iter(blobs.iter().map(|it| it.name))), admin.machine().id());
        let reads = world.rule(Action::Watch, move |it| {
            it.verb == Verb::Get && it.from != machine && is_old(it)
        });
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &markers, 1).await;
        world.sleep(2 * STALENESS).await;
        // One get fetches each blob, and three more would read it back.
        assert!(reads.caught().len() < 2 * 240, "{} gets", reads.caught().len());
        kept.iter().for_each(|(name, bytes)| cluster.store(0).poke(*name, bytes.clone()));
        markers.release();
        admin.reach(&lost, Stage::Done).await;
        assert!(kept.iter().all(|(name, _)| !is_stored(cluster, *name)));
    });
}

#[test]
fn an_admin_that_is_no_helper_does_not_repeat_the_last_shares_for_being_last() {
    play(with_crews(), async |cluster| {
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 26]).await;
        prepare(cluster, &admin, 240, &helpers).await;
        let (world, last) = (cluster.world(), helpers[0].machine().id());
        let is_copy = |it: &Request| it.verb == Verb::Put && is_move(it);
        let marker = epoch_key(&admin).marker().name;
        let machine = admin.machine().id();
        let most =
            world.rule(Action::Defer, move |it| is_copy(it) && ![last, machine].contains(&it.from));
        let one = world.rule(Action::Defer, move |it| is_copy(it) && it.from == last);
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &one, 1).await;
        world.sleep(secs(7)).await;
        most.release();
        world.sleep(secs(5)).await;
        one.release();
        until(cluster, "the look begins", || !is_stored(cluster, marker)).await;
        assert!(!took(cluster, "a job's admin did its helpers' pieces"));
    });
}

#[test]
fn done_does_not_wait_for_a_large_crew_that_has_deleted_all_its_pieces() {
    play(with_crews(), async |cluster| {
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 12]).await;
        prepare(cluster, &admin, 240, &helpers).await;
        let (world, marker) = (cluster.world(), named([epoch_key(&admin).marker().name]));
        let markers = on(cluster, Action::Watch, (&admin, Verb::Delete), marker);
        // No helper can release its escrow, or read anything back.
        let deleters = Arc::new(Mutex::new(BTreeMap::new()));
        let machine = admin.machine().id();
        let late = world.rule(Action::Defer, move |it| {
            let mut deleters = deleters.lock();
            if it.verb == Verb::Delete && is_move(it) {
                deleters.insert(it.from, it.sent_at);
            }
            let is_late = deleters.get(&it.from).is_some_and(|at| it.sent_at >= *at + STALENESS);
            it.from != machine && is_move(it) && is_late
        });
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &markers, 1).await;
        let is_done = || admin.stage(&lost) == Some(Stage::Done);
        assert!(world.until(secs(10), is_done).await, "{:?}", admin.space().revocation(lost.id()));
        assert!(!late.caught().is_empty());
        late.release();
    });
}

#[test]
fn a_helper_puts_back_from_its_escrow_what_the_stores_lost_although_its_job_is_over() {
    let mut setup = with_crews();
    setup.profile.stale_chance = 0.0;
    play(setup, async |cluster| {
        let (admin, [lost, helpers @ ..]) = team(cluster, [Writer; 26]).await;
        prepare(cluster, &admin, 240, &helpers).await;
        let (helper, world) = (&helpers[0], cluster.world());
        let copies = on(cluster, Action::Watch, (helper, Verb::Put), is_move);
        let deletions = on(cluster, Action::Defer, (helper, Verb::Delete), is_move);
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &copies, 1).await;
        world.sleep(secs(1) * 3 / 4).await;
        let reads = on(cluster, Action::Defer, (helper, Verb::Get), is_move);
        copies.caught().iter().for_each(|it| cluster.store(it.store).poke(it.name, None));
        deletions.release();
        until(cluster, "it is done", || admin.stage(&lost) == Some(Stage::Done)).await;
        assert!(!took(cluster, "a blob was put again from its mover's disk"));
        reads.release();
        world.sleep(secs(30)).await;
        assert!(took(cluster, "a blob was put again from its mover's disk"));
        for note in (0..240).map(|it| it.to_string()) {
            assert_eq!(helpers[1].read(&note).await.unwrap(), note.as_bytes());
        }
    });
}
