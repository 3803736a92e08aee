//! Requests and waits, on virtual time.

use cranny_sim::simulate;

use super::*;

/// A space of eight, with one admin.
#[test]
fn an_idle_fleet_makes_at_most_three_percent_more_requests() {
    simulate(1, async |world| {
        let org = Org::found(&world, &["ana", "dan"]).await;
        let mut all = vec![org.enrol("ana", "desk").await];
        let (news, _) = org.attached(&all[0], "news").await;
        for _ in 0..7 {
            all.push(org.enrol("dan", "laptop").await);
            org.admit(&news, all.last().unwrap(), "news", Role::Writer).await;
        }
        org.operator.machine.pause();
        world.sleep(5 * MINUTE).await;
        world.take_log();
        world.sleep(240 * MINUTE).await;
        let log = world.take_log();
        let added = log.iter().filter(|it| OFFICE_STORES.contains(&it.request.store)).count();
        println!("{added} requests on top of {}", log.len() - added);
        assert!(added > 0 && 100 * added <= 3 * (log.len() - added));
    });
}

#[test]
fn a_space_that_is_not_attached_asks_the_organisation_nothing() {
    simulate(2, async |world| {
        let org = Org::found(&world, &["ana"]).await;
        let (ana, guest) =
            (org.enrol("ana", "desk").await, Computer::new(&world, "laptop", "Guest").await);
        let (own, _) =
            ana.device().create(&ana.path("own"), new_space(&world, 0..3)).await.unwrap();
        org.operator.machine.pause();
        world.sleep(3 * MINUTE).await;
        world.take_log();
        org.admit(&own, &guest, "own", Role::Writer).await;
        world.sleep(5 * MINUTE).await;
        assert!(world.take_log().iter().all(|it| !OFFICE_STORES.contains(&it.request.store)));
    });
}
