//! What the probe makes of each kind of store.

use std::time::Duration;

use cranny_store::{
    Connector,
    probe::{Flaw, ProbeError, Report, examine, lease_for, policy, prepare, probe},
    server::Faults,
};
use futures::future::join_all;

use crate::support::{S3, Say, Scripted, StandIn, WEBDAV, reply};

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
}

#[tokio::test]
async fn a_store_that_was_never_seen_stale_is_trusted_only_if_it_vouches_for_itself() {
    assert_eq!(probed(Faults::default(), None).await.spec.staleness, Duration::ZERO);
    let seldom =
        probed(Faults { stale: SECOND, stale_chance: 0.0, ..Faults::default() }, None).await;
    assert_eq!((seldom.staleness_seen, seldom.spec.staleness), (Duration::ZERO, 5 * SECOND));
    assert_eq!(probed(Faults::default(), Some(SECOND)).await.spec.staleness, SECOND);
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
    let reports = prepare(&Connector::direct(), specs, &[], None).await.unwrap();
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
    let twice = prepare(&connector, vec![store.spec(), store.spec()], &[], None).await;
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

async fn scripted(
    url: &str,
    script: impl Fn(&str) -> Option<Say> + Send + Sync + 'static,
) -> Result<Report, ProbeError> {
    probe(&Connector::direct(), Scripted::keeping(script).await.spec(url), None).await
}

#[tokio::test]
async fn an_s3_listing_is_found_however_it_is_allowed() {
    let policies: [fn(&str) -> bool; 5] = [
        |head| head.contains("Signature") && head.contains("delimiter=%2F"),
        |head| head.contains("Signature") && !head.contains("prefix="),
        |head| head.contains("Signature") && head.contains("versions"),
        |head| !head.contains("Signature"),
        |_| false,
    ];
    let reports = policies.map(async |allows| {
        let script = move |head: &str| {
            (head.starts_with("GET /bucket/?") && allows(head))
                .then(|| reply(200, "", "<ListBucketResult/>"))
        };
        let report = scripted("s3://bucket/desk?endpoint=http://HOST", script).await.unwrap();
        (report.spec.can_list, report.lists_openly)
    });
    let (signed, open) = ((true, false), (true, true));
    assert_eq!(join_all(reports).await, [signed, signed, signed, open, (false, false)]);
}

#[tokio::test]
async fn only_a_plain_refusal_shows_that_webdav_cannot_list() {
    let answers = [(207, 3 << 20), (503, 9), (423, 0), (302, 0), (405, 0), (403, 3 << 20)];
    let reports = answers.map(async |(status, size)| {
        let script = move |head: &str| {
            head.starts_with("PROPFIND").then(|| reply(status, "", &"x".repeat(size)))
        };
        scripted(WEBDAV, script).await.unwrap().spec.can_list
    });
    assert_eq!(join_all(reports).await, [true, true, true, true, false, false]);
}

#[tokio::test]
async fn a_server_that_would_refuse_blobs_for_their_size_is_unfit() {
    for url in [WEBDAV, S3] {
        let script = |head: &str| {
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "))?;
            (length.parse::<usize>().unwrap() > 8 << 20).then(|| reply(413, "", ""))
        };
        let error = scripted(url, script).await.unwrap_err();
        assert!(error.to_string().contains("client_max_body_size"), "{error}");
    }
}

#[tokio::test]
async fn a_bucket_that_names_a_day_of_deletion_is_unfit_for_a_new_space() {
    const DATED: &str = "expiry-date=\"Tue, 09 Feb 2027 00:00:00 GMT\", rule-id=\"tidy\"";
    for (header, expires) in [(DATED, true), ("NotImplemented", false)] {
        // The rule covers only large objects.
        let server = Scripted::keeping(move |head| {
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "))?;
            let headers = format!("etag: \"1\"\r\nx-amz-expiration: {header}\r\n");
            (length.parse::<usize>().unwrap() > 8 << 20).then(|| reply(200, &headers, ""))
        });
        let spec = server.await.spec(S3);
        for in_use in [vec![], vec![spec.clone()]] {
            let reports = prepare(&Connector::direct(), vec![spec.clone()], &in_use, None).await;
            assert_eq!(reports.is_err_and(|it| it.to_string().contains("lifecycle")), expires);
        }
        let report = examine(&Connector::direct(), spec, None, false).await.unwrap();
        assert_eq!(report.flaws.contains(&Flaw::ExpiresObjects), expires);
    }
}

#[tokio::test]
async fn a_mistyped_password_costs_one_failed_login() {
    let server = Scripted::start(|_, _| reply(401, "", "")).await;
    let spec = server.spec("webdav+http://HOST/a/b/c");
    assert!(!probe(&Connector::direct(), spec, None).await.unwrap_err().is_transient());
    assert_eq!(server.requests().len(), 1);
}
