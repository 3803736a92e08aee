//! A relayed space comes back by itself from a time when its requests could not all be served.

use cranny_engine::StoreErrorKind::Full;
use cranny_format::enrolment::Role::Writer;
use cranny_sim::{
    Action, Verb,
    overload::{Shortage, endure},
};

use crate::script::*;

/// Late boards once drew in new relays, whose sweeps kept the boards late long after the shortage.
#[test]
fn a_space_recovers_from_a_minute_of_overload() {
    let shortage = Shortage { devices: 40, usual: 16.0, scarce: 2.0, length: secs(60) };
    for seed in 1..=2 {
        let outcome = endure(seed, shortage);
        assert!(outcome.longest_wait.is_some_and(|wait| wait < shortage.length), "{outcome:?}");
        assert_eq!(outcome.failed_saves, 0);
        assert!(outcome.most_relays <= shortage.devices / 4, "{outcome:?}");
    }
}

#[test]
fn a_write_is_seen_although_the_stores_are_too_full_for_any_relay() {
    play(setup(), async |cluster| {
        let (writer, readers) = team(cluster, [Writer; 20]).await;
        cluster.world().sleep(secs(400)).await;
        writer.write("last to fit", "news").await.unwrap();
        let full = cluster.world().rule(Action::Fail(Full), |request| request.verb == Verb::Put);
        let all_see = || readers.iter().all(|reader| reader.entry("last to fit").is_some());
        assert!(cluster.world().until(secs(30), all_see).await);
        full.release();
    });
}
