//! The 30 s promise on stores and links that are too slow for relays, and in a large roster.

use std::time::Duration;

use cranny_engine::StoreErrorKind::Unreachable;
use cranny_format::enrolment::Role::Writer;
use cranny_sim::{
    Action, StoreProfile, Verb,
    envelope::{Conditions, Weather, longest_wait},
};

use crate::script::*;

#[test]
fn with_no_fault_news_leaves_ten_seconds_of_the_promise() {
    let profile = StoreProfile { staleness: STALENESS, ..StoreProfile::default() };
    for devices in [5, 20] {
        let wait = longest_wait(0, Conditions { devices, profile, weather: Weather::Quiet });
        assert!(wait.is_some_and(|wait| wait <= secs(20)), "{wait:?} among {devices}");
    }
}

#[test]
fn devices_read_the_logs_themselves_where_relays_would_be_late() {
    for (latency_ms, staleness) in [(60, 20), (1500, 8)] {
        let (latency, staleness) = (Duration::from_millis(latency_ms), secs(staleness));
        let profile = StoreProfile {
            latency,
            latency_tail: 5 * latency,
            staleness,
            ..StoreProfile::default()
        };
        let wait = longest_wait(0, Conditions { devices: 20, profile, weather: Weather::Busy });
        assert!(wait.is_some_and(|wait| wait <= secs(30)), "{wait:?} at {latency:?}");
    }
}

#[test]
fn devices_do_not_wait_for_a_takeover_that_would_be_late() {
    for (latency_ms, staleness, weather) in [(60, 7, Weather::Quiet), (500, 3, Weather::RelaysDie)]
    {
        let (latency, staleness) = (Duration::from_millis(latency_ms), secs(staleness));
        let profile = StoreProfile {
            latency,
            latency_tail: 5 * latency,
            staleness,
            ..StoreProfile::default()
        };
        for seed in 0..2 {
            let wait = longest_wait(seed, Conditions { devices: 30, profile, weather });
            assert!(wait.is_some_and(|wait| wait <= secs(30)), "{wait:?} when {weather:?}");
        }
    }
}

/// A device that had claimed a lane once read nothing for S, even if its own sweep was due.
#[test]
fn a_claim_to_a_lane_does_not_put_off_a_sweep() {
    let latency = Duration::from_millis(60);
    let profile = StoreProfile {
        latency,
        latency_tail: 5 * latency,
        staleness: secs(7),
        ..Default::default()
    };
    for seed in 0..4 {
        let wait =
            longest_wait(seed, Conditions { devices: 30, profile, weather: Weather::RelaysDie });
        assert!(wait.is_some_and(|wait| wait <= secs(28)), "{wait:?} with seed {seed}");
    }
}

/// Each rotation once made the relays sweep every open epoch again. With 10,000 devices and a few
/// rotations in a row, one sweep took longer than the promise.
#[test]
fn relays_leave_a_drained_epoch_alone_through_later_rotations() {
    play(setup(), async |cluster| {
        let (admin, [writer, silent, first, second, ..]) = team(cluster, [Writer; 20]).await;
        let keep_busy = async || {
            for _ in 0..30 {
                writer.write("news", cluster.world().now().as_millis().to_string()).await.unwrap();
                cluster.world().sleep(secs(2)).await;
            }
        };
        let (oldest, old_log) = (epoch(&admin), log_of(&silent));
        // With no archive there is no closing, so every epoch stays open.
        let archives = on(cluster, Action::Fail(Unreachable), (&admin, Verb::Put), is_content);
        admin.revoke(&first).await.unwrap();
        keep_busy().await;

        let (is_old, closer) = (named(old_log), admin.machine().id());
        let sweeps = cluster.world().rule(Action::Watch, move |it| it.from != closer && is_old(it));
        let middle = epoch(&admin);
        admin.revoke(&second).await.unwrap();
        keep_busy().await;
        assert!(oldest < middle && middle < epoch(&writer) && !archives.caught().is_empty());
        assert_eq!(sweeps.caught().len(), 0);
        archives.release();
    });
}

#[test]
fn files_are_in_time_among_thirty_busy_devices_whose_requests_take_a_second() {
    let profile = StoreProfile {
        latency: secs(1),
        latency_tail: secs(8),
        has_heavy_tail: true,
        staleness: STALENESS,
        ..StoreProfile::default()
    };
    for seed in seeds(3) {
        let wait = longest_wait(seed, Conditions { devices: 30, profile, weather: Weather::Busy });
        assert!(wait.expect("every file arrives") <= secs(30), "a file is late: {wait:?}");
    }
}
