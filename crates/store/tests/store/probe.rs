//! What the probe makes of each kind of store.

use std::time::Duration;

use cranny_store::{
    Connector,
    probe::{ProbeError, Report, lease_for, policy, prepare, probe},
    server::Faults,
};
use futures::future::join_all;

use crate::support::StandIn;

const SECOND: Duration = Duration::from_secs(1);

async fn probed(faults: Faults, declared: Option<Duration>) -> Report {
    let store = StandIn::start(faults).await;
    probe(&Connector::direct(), store.spec(), declared).await.unwrap()
}

#[tokio::test]
async fn a_faithful_store_keeps_its_declaration_and_is_left_clean() {
    let store = StandIn::start(Faults::default()).await;
    let report = probe(&Connector::direct(), store.spec(), Some(Duration::ZERO)).await.unwrap();
    assert_eq!(report.spec.staleness, Duration::ZERO);
    assert!(!report.needs_attention(), "{report}");
    assert_eq!(store.folder().read_dir().unwrap().count(), 0);
    assert!(probed(Faults::default(), None).await.spec.staleness > Duration::ZERO);
}

#[tokio::test]
async fn a_declaration_is_raised_only_if_the_store_exceeds_it() {
    let faults = Faults { stale: 4 * SECOND, stale_chance: 1.0, ..Faults::default() };
    let declared = [Duration::ZERO, faults.stale].map(|time| probed(faults.clone(), Some(time)));
    let reports = join_all(declared).await;
    assert!(reports[0].spec.staleness > Duration::ZERO && reports[0].needs_attention());
    assert_eq!(reports[1].spec.staleness, faults.stale);
}

#[tokio::test]
async fn throttling_is_reported() {
    let report =
        probed(Faults { throttle_chance: 0.2, seed: Some(1), ..Faults::default() }, None).await;
    assert!(report.throttled && report.to_string().contains("limits requests"), "{report}");
}

#[tokio::test]
async fn ignored_deletes_turn_on_repeated_ones() {
    let store =
        StandIn::start(Faults { ignore_deletes_within: Duration::MAX, ..Faults::default() }).await;
    let connector = Connector::direct();
    // The first four deletes are ignored however slow this machine is, and none after them.
    let relent = async {
        let deletes =
            || store.log().iter().filter(|l| l.op == cranny_store::server::Op::Delete).count();
        crate::support::until(async || deletes() >= 4).await;
        store.server.set_faults(Faults::default());
    };
    let (report, ()) = tokio::join!(probe(&connector, store.spec(), None), relent);
    assert!(report.unwrap().spec.url.ends_with("?settle=2s"));
}

#[tokio::test]
async fn plain_stores_become_the_homes() {
    let powers = [(false, true), (true, false), (false, false), (true, false), (false, false)];
    let start =
        |(listing, undelete)| StandIn::start(Faults { listing, undelete, ..Faults::default() });
    let stores = join_all(powers.map(start)).await;
    let specs: Vec<_> = stores.iter().map(StandIn::spec).collect();
    let reports = prepare(&Connector::direct(), specs, None).await.unwrap();
    let found: Vec<_> = reports.iter().map(|r| (r.spec.can_list, r.spec.can_undelete)).collect();
    assert_eq!(found, [2, 4, 1, 0, 3].map(|index| powers[index]));
    assert!(reports[3].to_string().contains("`cut off` waits"), "{}", reports[3]);
}

#[tokio::test]
async fn a_slow_link_gets_a_longer_lease() {
    let mut report = probed(Faults::default(), None).await;
    let mut lease_at = |round_trip| {
        report.round_trip = round_trip;
        lease_for(std::slice::from_ref(&report))
    };
    assert_eq!(lease_at(SECOND / 25), 2 * SECOND);
    assert_eq!(lease_at(SECOND * 3 / 2), 12 * SECOND);
}

#[tokio::test]
async fn unusable_stores_are_refused() {
    let (store, connector) = (StandIn::start(Faults::default()).await, Connector::direct());
    let twice = prepare(&connector, vec![store.spec(), store.spec()], None).await;
    assert!(matches!(twice, Err(ProbeError::Unfit { .. })));
    store.server.set_tokens(Vec::new());
    assert!(!probe(&connector, store.spec(), None).await.unwrap_err().is_transient());
    store.server.set_faults(Faults { down: true, ..Faults::default() });
    assert!(probe(&connector, store.spec(), None).await.unwrap_err().is_transient());
}

#[test]
fn the_s3_policy_covers_only_the_prefix() {
    let policy = policy("s3://desk/cranny").unwrap();
    assert!(policy.contains(r#""arn:aws:s3:::desk/cranny/*""#) && !policy.contains("List"));
}
