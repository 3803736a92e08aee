//! A relayed space comes back by itself from a time when its requests could not all be served.

use cranny_sim::overload::{Shortage, endure};

use crate::script::secs;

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
