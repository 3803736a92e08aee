//! Steps that need all of many requests, on stores that fail a few by chance.

use std::{collections::BTreeSet, time::Duration};

use cranny_engine::{
    Stage,
    StoreErrorKind::{Throttled, Unreachable},
};
use cranny_format::{
    enrolment::Role::{Admin, Writer},
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{
    Action, Setup, StoreProfile, Verb, World,
    envelope::{ask_to_join, found, join},
    simulate,
};
use futures::future::join_all;

use crate::script::*;

/// Has the stores fail this share of all requests. Half of such puts and deletions land later.
fn drop_requests(world: &World, chance: f64) {
    for store in world.stores() {
        store.tune(|it| (it.failure_chance, it.lateness) = (chance, secs(2)));
    }
}

/// How long `done` takes in a roster of 300, if it comes.
fn time_to_done(seed: u64, stores: usize, chance: f64) -> Option<Duration> {
    simulate(seed, async |world| {
        let profile = StoreProfile { staleness: STALENESS, ..StoreProfile::default() };
        let (_process, admin) = found(&world, stores, profile).await;
        let running = join_all((1..4).map(|no| join(&world, &admin, no, Writer))).await;
        join_all((4..300).map(|no| ask_to_join(&world, &admin, no, Writer))).await;
        assert!(world.until(secs(600), || admin.devices().len() == 300).await);
        world.sleep(secs(60)).await;

        drop_requests(&world, chance);
        let (lost, asked) = (running[0].1.device(), world.now());
        admin.revoke(&[lost], Some(u64::MAX)).unwrap();
        let is_done = || admin.revocation(lost).is_some_and(|it| it.stage >= Stage::Done);
        world.until(secs(300), is_done).await.then(|| world.now() - asked)
    })
}

#[test]
fn done_comes_about_as_soon_in_a_large_roster_when_one_request_in_fifty_fails() {
    for (seed, stores) in seeds(1).flat_map(|seed| [(seed, 1), (seed, 5)]) {
        let [calm, troubled] = [0.0, 0.02].map(|chance| time_to_done(seed, stores, chance));
        let limit = calm.expect("`done` comes on sound stores") * 3 / 2;
        assert!(troubled.is_some_and(|it| it < limit), "{troubled:?}, not {calm:?}, on {stores}");
    }
}

#[test]
fn every_pickup_leaves_a_removed_home_when_one_request_in_twenty_fails() {
    play(Setup { stores: 4, ..setup() }, async |cluster| {
        let (admin, _) = team(cluster, [Admin, Admin, Admin, Writer, Writer]).await;
        let old = cluster.store(0).spec();
        drop_requests(cluster.world(), 0.05);
        let new = StoreSpec { state: StoreState::Retired, ..old.clone() };
        admin.space().change_store(&old, new).unwrap();
        let have_left =
            || cluster.nodes().iter().all(|it| !anchor(it).ticket.homes.contains(&old.id));
        until(cluster, "every pickup has moved", have_left).await;
        drop_requests(cluster.world(), 0.0);
    });
}

/// A store that turns a put away has been waited for already, so the try ends there.
#[test]
fn a_rotation_that_is_tried_again_puts_only_the_grants_that_are_missing() {
    play(setup(), async |cluster| {
        let (admin, [lost, unlucky, other]) = team(cluster, [Writer; 3]).await;
        let puts = (&admin, Verb::Put);
        let is_refused = named(grants(&admin, &unlucky));
        let refused =
            on(cluster, Action::Fail(Throttled), puts, move |it| it.store == 2 && is_refused(it));
        let others = on(cluster, Action::Watch, puts, named(grants(&admin, &other)));
        admin.revoke(&lost).await.unwrap();
        caught(cluster, &refused, 5).await;
        refused.release();
        admin.reach(&lost, Stage::Done).await;
        assert_eq!(others.caught().len(), 3);
    });
}

#[test]
fn a_bid_that_fails_is_made_anew_on_every_home() {
    play(setup(), async |cluster| {
        let (_, [writer]) = team(cluster, [Writer]).await;
        let (bid, puts) =
            (keys(&writer).bid(&anchor(&writer).ticket, 0).name, (&writer, Verb::Put));
        let mut is_first = true;
        on(cluster, Action::Fail(Unreachable), puts, move |it| {
            (it.store, it.name) == (0, bid) && std::mem::take(&mut is_first)
        });
        let elsewhere = on(cluster, Action::Watch, puts, move |it| (it.store, it.name) == (1, bid));
        writer.call(async |space| space.renew_pickup().await).await.unwrap();
        assert_eq!(elsewhere.caught().len(), 2);
    });
}

#[test]
fn of_all_that_a_pickups_move_puts_only_a_share_is_never_put_again() {
    play(setup(), async |cluster| {
        let (_, [writer]) = team(cluster, [Writer]).await;
        let (own, from, puts) = (keys(&writer), anchor(&writer).ticket, (&writer, Verb::Put));
        // The first put of each other name to one store fails, so whatever is repeated gets through.
        let mut seen = BTreeSet::from_iter((0..20).map(|turn| own.bid(&from, turn).name));
        let failed = on(cluster, Action::Fail(Unreachable), puts, move |it| {
            it.store == 0 && seen.insert(it.name)
        });
        let served = on(cluster, Action::Watch, puts, |it| it.store == 0);
        writer.call(async |space| space.renew_pickup().await).await.unwrap_err();

        let is_served = |name| served.caught().iter().any(|it| it.name == name);
        let (again, once): (Vec<_>, Vec<_>) =
            failed.caught().into_iter().partition(|it| is_served(it.name));
        assert!(again.len() > 10 && once.len() == 3, "each of three tries loses a share: {once:?}");
        assert_eq!(anchor(&writer).ticket, from);
        failed.release();
    });
}
