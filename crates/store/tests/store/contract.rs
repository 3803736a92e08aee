//! What the engine relies on: which answers count, and what is never sent.

use std::{
    io::ErrorKind,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use cranny_env::{
    Connector as _, Lease, Power, StoreError,
    StoreErrorKind::*,
    Traffic::{Content, Control, Move},
};
use cranny_store::{Connector, server::Faults, spec};
use futures::{FutureExt, poll};
use tokio::{io::AsyncReadExt, net::TcpListener};

use crate::support::{NAME, PLAIN, S3, Say, Scripted, StandIn, WEBDAV, reply, s3_error, until};

/// As `cranny serve` says it. Whatever gives a bare 404 to every request is a gateway with no route.
fn not_found() -> Say {
    reply(404, "cache-control: no-store\r\n", "")
}

#[tokio::test]
async fn a_login_page_stores_finds_and_deletes_nothing() {
    for status in [200, 302, 403, 404, 511] {
        let headers = "content-type: text/html\r\nlocation: /login\r\n";
        let portal = Scripted::start(move |_, _| reply(status, headers, "<html>Sign in")).await;
        for url in [PLAIN, S3, WEBDAV] {
            let store = portal.client(url);
            assert!(store.get(NAME, 4096, Control).await.is_err(), "{url} {status}");
            assert!(store.put(NAME, "x".into(), Control).await.is_err(), "{url} {status}");
            assert!(store.delete(NAME, Control).await.is_err(), "{url} {status}");
        }
        assert!(!portal.requests().iter().any(|(_, head)| head.contains("/login")));
    }
}

#[tokio::test]
async fn a_gateway_with_nothing_behind_it_proves_no_absence() {
    let gateway = Scripted::start(|_, _| reply(404, "", "404 page not found")).await;
    for url in [PLAIN, S3, WEBDAV] {
        assert_eq!(gateway.client(url).get(NAME, 99, Control).await.unwrap_err().kind, Unreachable);
        assert_eq!(gateway.client(url).delete(NAME, Control).await.unwrap_err().kind, Unreachable);
    }
}

#[tokio::test]
async fn a_put_that_is_answered_created_with_a_notice_counts_only_if_it_is_there() {
    for is_kept in [false, true] {
        let gateway = Scripted::start(move |_, head| match head {
            _ if head.starts_with("PUT") => reply(201, "content-type: application/json\r\n", "{}"),
            _ if head.contains("/cranny-store ") => reply(200, "", KNOWN),
            _ if is_kept => reply(200, "", "x"),
            _ => reply(404, "", ""),
        });
        let put = gateway.await.client(WEBDAV).put(NAME, "x".into(), Control).await;
        assert_eq!(put.is_ok(), is_kept);
    }
}

#[tokio::test]
async fn access_denied_means_absent_only_while_the_key_works() {
    let amazon = Scripted::start(move |number, head| match head.contains("/cranny-store?") {
        true if number < 2 => reply(200, "", KNOWN),
        _ => s3_error(403, "AccessDenied", "Access Denied"),
    });
    let store = amazon.await.client(S3);
    assert_eq!(store.get(NAME, 99, Control).await, Ok(None));
    assert_eq!(store.get(NAME, 99, Control).await.unwrap_err().kind, Refused);
}

#[tokio::test]
async fn a_known_object_that_someone_has_bloated_is_put_back() {
    let amazon = Scripted::start(move |number, _| match number {
        0 => s3_error(403, "AccessDenied", "Access Denied"),
        1 => reply(200, "", &"x".repeat(5000)),
        2 => reply(200, "etag: \"1\"\r\n", ""),
        _ => reply(200, "", KNOWN),
    });
    assert_eq!(amazon.await.client(S3).get(NAME, 99, Control).await, Ok(None));
}

#[tokio::test]
async fn s3_errors_keep_their_meaning() {
    for (status, code, message, kind) in [
        (404, "NoSuchBucket", "", Unreachable),
        (403, "AccessDenied", "Request has expired", Unreachable),
        (403, "InvalidAccessKeyId", "", Refused),
        (400, "ExpiredToken", "", Refused),
        (403, "SignatureDoesNotMatch", "", Refused),
        (401, "Unauthorized", "", Refused),
        (403, "QuotaExceeded", "", Full),
        (403, "AccessDenied", "Forbidden: Object quota is reached, maximum objects: 1", Full),
        (403, "InvalidObjectState", "", Rejected),
        (403, "AllAccessDisabled", "", Rejected),
        (403, "PathStyleDomainForbidden", "", Rejected),
        (400, "KMS.DisabledException", "", Rejected),
        (400, "KMS.InvalidGrantTokenException", "", Rejected),
        (500, "InternalError", "", Unreachable),
    ] {
        let server = Scripted::start(move |_, _| s3_error(status, code, message)).await;
        assert_eq!(server.client(S3).get(NAME, 1, Control).await.unwrap_err().kind, kind, "{code}");
    }
}

#[tokio::test]
async fn a_stores_reason_is_shown_without_names_secrets_or_escapes() {
    let message =
        format!("The bucket&apos;s key for {NAME} is off \x1b[2J ({}).", "aB+/".repeat(9));
    let server = Scripted::start(move |_, _| s3_error(400, "KMS.Disabled", &message)).await;
    let error = server.client(S3).put(NAME, "x".into(), Control).await.unwrap_err();
    assert_eq!(error.message, "it says KMS.Disabled (The bucket's key for ... is off ... ...)");
}

#[tokio::test]
async fn only_a_refusal_of_the_login_that_was_sent_blames_the_credential() {
    for (status, headers, kind) in [
        (401, "www-authenticate: Digest realm=\"a\", qop=auth\r\n", Rejected),
        (401, "www-authenticate: Negotiate\r\nwww-authenticate: NTLM\r\n", Rejected),
        (401, "www-authenticate: Digest realm=\"a\", Basic realm=\"a\"\r\n", Refused),
        (403, "proxy-status: office; error=http_request_denied\r\n", Unreachable),
        (403, "proxy-status: office\r\n", Refused),
    ] {
        let server = Scripted::start(move |_, _| reply(status, headers, "no")).await;
        for url in [PLAIN, WEBDAV] {
            let error = server.client(url).get(NAME, 1, Control).await.unwrap_err();
            assert_eq!(error.kind, kind, "{headers}");
        }
    }
}

#[tokio::test]
async fn a_put_that_the_store_found_spoiled_is_sent_again() {
    let s3 = |number| match number {
        0 => s3_error(400, "BadDigest", ""),
        1 => s3_error(400, "InvalidDigest", ""),
        _ => reply(200, "etag: \"1\"\r\n", ""),
    };
    let plain = |number| reply([422, 422, 204][number], "", "");
    type Script = fn(usize) -> Say;
    let scripts: [(_, Script, _); 2] = [
        (S3, s3, "content-md5: ndTkYSaMgDT1yFZOFVxnpg==\r\n"),
        (PLAIN, plain, "cranny-digest: 3ae7d805f6789a64"),
    ];
    for (url, script, checksum) in scripts {
        let server = Scripted::start(move |number, _| script(number)).await;
        assert_eq!(server.client(url).put(NAME, "x".into(), Content).await, Ok(()));
        let sent = server.requests();
        assert!(
            sent.len() == 3 && sent.iter().all(|(_, head)| head.contains(checksum)),
            "{sent:?}"
        );
    }
}

#[tokio::test]
async fn a_record_on_webdav_fails_if_it_is_served_spoiled_or_cannot_be_asked_for() {
    let (sent, spoiled, other) = ("a".repeat(99), "a".repeat(98) + "b", "b".repeat(99));
    for (status, served, is_saved) in [
        (200, sent.clone(), true),
        (200, spoiled, false),
        (200, sent[..40].into(), false),
        (200, "".into(), false),
        (502, "".into(), false),
        (200, other, true),
        (404, "".into(), true),
    ] {
        let server = Scripted::start(move |_, head| match head.starts_with("PUT") {
            true => reply(201, "", ""),
            false => reply(status, "", &served),
        });
        let put = server.await.client(WEBDAV).put(NAME, sent.clone().into(), Control).await;
        assert_eq!(put.is_ok(), is_saved);
    }
}

#[tokio::test]
async fn a_refusal_to_list_counts_only_from_the_server_that_answers_gets() {
    const PAGE: &str = "content-type: text/html\r\n";
    for (refusal, usual, expected) in [
        ("server: nginx\r\n", (404, "server: nginx\r\n"), Some(false)),
        ("server: Caddy\r\n", (404, "server: Caddy\r\nserver: rclone\r\n"), Some(false)),
        ("", (404, "server: rclone\r\n"), Some(false)),
        (PAGE, (404, PAGE), Some(false)),
        ("server: squid\r\n", (404, "server: rclone\r\n"), None),
        ("server: squid\r\n", (404, ""), None),
        (PAGE, (404, "server: rclone\r\n"), None),
        (PAGE, (403, PAGE), None),
        ("proxy-status: office; error=http_request_denied\r\n", (404, ""), None),
    ] {
        let server = Scripted::start(move |_, head| {
            let path = head.split([' ', '?']).nth(1).unwrap();
            match path.ends_with('/') || head.starts_with("POST") {
                true => reply(405, refusal, ""),
                false => reply(usual.0, usual.1, ""),
            }
        });
        let server = server.await;
        let trials = [PLAIN, S3, WEBDAV].map(|url| [(url, Power::List), (url, Power::ListOpenly)]);
        for (url, power) in trials.into_iter().flatten().chain([(PLAIN, Power::Undelete)]) {
            let answer = server.client(url).grants(power, Control).await;
            assert_eq!(answer.ok(), expected, "{url} {power:?} {refusal} {usual:?}");
        }
    }
}

#[tokio::test]
async fn a_listing_is_tried_wherever_the_bucket_may_begin() {
    const URL: &str = "s3://a/space?endpoint=http://HOST/real";
    let missing = || s3_error(404, "NoSuchKey", "");
    let denied = || s3_error(403, "AccessDenied", "");
    let stray = || reply(200, "last-modified: Sun, 09 Sep 2001 01:10:00 GMT\r\n", "probe");
    let (listed, broken) = (|| reply(200, "", "<ListBucketResult/>"), || reply(502, "", ""));
    type Answer = fn() -> Say;
    let servers: [(_, Answer, Answer, _); 8] = [
        (URL, missing, listed, Some(true)),
        (URL, denied, listed, Some(true)),
        (URL, missing, denied, Some(false)),
        (URL, stray, denied, Some(false)),
        (URL, missing, broken, None),
        // That path is the server's own.
        (URL, denied, broken, Some(false)),
        (URL, denied, || Say::HangUp, Some(false)),
        ("s3://real?endpoint=http://HOST", denied, missing, None),
    ];
    for (number, (url, inner, outer, expected)) in servers.into_iter().enumerate() {
        let script = move |_, head: &str| if head.contains(" /real/?") { outer() } else { inner() };
        let server = Scripted::start(script).await;
        assert_eq!(
            server.client(url).grants(Power::List, Control).await.ok(),
            expected,
            "{number}"
        );
        let stores_an_object = |(_, head): &(_, String)| head.starts_with("PUT /real/a/?");
        assert!(matches!(number, 1 | 5 | 6) || !server.requests().iter().any(stores_an_object));
    }
}

#[tokio::test]
async fn a_trial_does_without_its_put_only_after_a_deletion_that_a_bucket_would_mark() {
    for (deletion, expected) in [
        ("", Some(false)),
        ("x-amz-delete-marker: true\r\n", None),
        ("x-guploader-uploadid: 1\r\n", None),
    ] {
        let server = Scripted::start(move |_, head| match head.starts_with("PUT") {
            true => s3_error(403, "AccessDenied", ""),
            // Only the deletion of an object that is there is marked.
            false if deletion.contains("marker") && !head.contains(&NAME.to_string()) => {
                reply(204, "", "")
            }
            false => reply(204, deletion, ""),
        });
        let (server, connector) = (server.await, Connector::direct());
        let trial = async || {
            connector.connect_afresh(&server.spec(S3)).grants(Power::Undelete, Control).await
        };
        assert!(trial().await.is_err());
        connector.connect(&server.spec(S3)).delete(NAME, Control).await.unwrap();
        assert_eq!(trial().await.ok(), expected, "{deletion}");
    }
}

#[tokio::test]
async fn an_unmounted_directory_proves_no_absence() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}/drive", dir.path().display());
    let store = Connector::direct().connect(&spec(&url, "").unwrap());
    assert_eq!(store.get(NAME, 1, Control).await.unwrap_err().kind, Unreachable);
    assert_eq!(store.delete(NAME, Control).await.unwrap_err().kind, Unreachable);
    assert_eq!(store.put(NAME, "x".into(), Control).await.unwrap_err().kind, Unreachable);
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_cut_or_endless_body_is_no_object() {
    let cut = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\nbroken";
    let long = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nffffff\r\n0123456789";
    let huge = "HTTP/1.1 200 OK\r\ncontent-length: 99999999999999\r\n\r\n";
    for (text, kind) in [(cut, Unreachable), (long, TooLarge), (huge, TooLarge)] {
        let server = Scripted::start(|_, _| Say::Reply(text.into())).await;
        assert_eq!(server.client(PLAIN).get(NAME, 5, Control).await.unwrap_err().kind, kind);
    }
}

#[tokio::test]
async fn a_reply_that_ends_its_connection_counts() {
    let server = Scripted::start(|_, _| reply(200, "connection: close\r\n", "x")).await;
    let store = server.client(PLAIN);
    for _ in 0..3 {
        assert_eq!(store.get(NAME, 1, Control).await, Ok(Some("x".into())));
    }
    assert_eq!(server.requests().len(), 3);
}

#[tokio::test]
async fn a_put_that_may_have_landed_is_not_sent_again() {
    for failure in [|| Say::HangUp, || reply(500, "", ""), || reply(503, "", "<html>gateway")] {
        let script =
            move |number, _: &str| if number == 1 { failure() } else { reply(204, "", "") };
        let server = Scripted::start(script).await;
        let store = server.client(PLAIN);
        store.delete(NAME, Control).await.unwrap();
        assert!(store.put(NAME, "x".into(), Control).await.is_err());
        assert_eq!(server.requests().len(), 2);
    }
}

#[tokio::test]
async fn a_get_survives_a_connection_that_closes_under_it() {
    let script = |number, _: &str| if number == 1 { Say::HangUp } else { not_found() };
    let store = Scripted::start(script).await.client(PLAIN);
    for _ in 0..2 {
        assert_eq!(store.get(NAME, 1, Control).await, Ok(None));
    }
}

#[tokio::test]
async fn a_throttled_put_is_sent_again() {
    let script = |number, _: &str| reply([429, 503, 204][number], "", "");
    let store = Scripted::start(script).await.client(PLAIN);
    assert_eq!(store.put(NAME, "x".into(), Content).await, Ok(()));
}

#[tokio::test]
async fn nothing_is_sent_during_a_requested_pause() {
    let server = Scripted::start(|_, _| reply(429, "retry-after: 500\r\n", "")).await;
    let store = server.client(PLAIN);
    for traffic in [Content, Control, Move] {
        assert_eq!(store.get(NAME, 1, traffic).await.unwrap_err().kind, Throttled);
    }
    assert_eq!(server.requests().len(), 1);
}

#[tokio::test]
async fn a_get_that_is_not_polled_sends_nothing() {
    let server = Scripted::start(|_, _| reply(204, "", "")).await;
    let store = server.client(PLAIN);
    let mut get = store.get(NAME, 1, Control);
    assert!(poll!(&mut get).is_pending(), "it has begun to connect");
    for _ in 0..20 {
        store.delete(NAME, Control).await.unwrap();
    }
    drop(get);
    store.delete(NAME, Control).await.unwrap();
    assert!(server.requests().iter().all(|(_, head)| head.starts_with("DELETE")));
}

#[tokio::test]
async fn an_abandoned_get_keeps_its_connection() {
    let server = Scripted::start(|_, _| not_found()).await;
    let store = server.client(PLAIN);
    store.get(NAME, 1, Control).await.unwrap();
    assert!(store.get(NAME, 1, Control).now_or_never().is_none());
    until(async || server.requests().len() == 2).await;
    for _ in 0..20 {
        futures::future::join_all((0..4).map(|_| store.get(NAME, 1, Control))).await;
    }
    assert!(server.requests()[2..].iter().any(|(connection, _)| *connection == 0));
}

#[tokio::test]
async fn a_device_keeps_few_idle_connections_however_many_stores_it_has_asked() {
    let (server, connector) = (Scripted::start(|_, _| not_found()).await, Connector::direct());
    for number in 0..100 {
        let store = connector.connect(&server.spec(&format!("{PLAIN}/{number}")));
        store.get(NAME, 1, Content).await.unwrap();
    }
    // On a busy machine a connection is slow to open, and is rightly kept longer.
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(45)).await;
    tokio::time::resume();
    let closed = until(async || server.connections() <= 12);
    tokio::time::timeout(Duration::from_secs(4), closed).await.expect("they are still kept");
}

#[tokio::test]
async fn a_device_that_polls_seldom_keeps_one_connection_to_a_store() {
    let server = Scripted::start(|_, _| not_found()).await;
    let store = server.client(PLAIN);
    for _ in 0..2 {
        futures::future::join_all((0..4).map(|_| store.get(NAME, 1, Control))).await;
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(40)).await;
        tokio::time::resume();
    }
    let closed = until(async || server.connections() == 1);
    tokio::time::timeout(Duration::from_secs(4), closed).await.expect("one is kept");
}

#[tokio::test]
async fn a_stuck_get_is_hedged() {
    let script = |number, _: &str| if number == 1 { Say::Nothing } else { reply(200, "", "x") };
    let store = Scripted::start(script).await.client(PLAIN);
    for _ in 0..2 {
        assert_eq!(store.get(NAME, 1, Control).await, Ok(Some("x".into())));
    }
}

#[tokio::test]
async fn an_unhedged_get_waits_for_its_only_request() {
    let script = |number, _: &str| if number == 1 { Say::Nothing } else { reply(200, "", "x") };
    let server = Scripted::start(script).await;
    let store = Connector::direct().unhedged().connect(&server.spec(PLAIN));
    assert_eq!(store.get(NAME, 1, Control).await, Ok(Some("x".into())));
    let stuck = tokio::time::timeout(Duration::from_secs(1), store.get(NAME, 1, Control));
    assert!(stuck.await.is_err());
    assert!(server.requests().len() <= 2);
}

#[tokio::test]
async fn control_passes_stuck_content_and_stuck_content_times_out() {
    let script = |_, head: &str| if head.starts_with("PUT") { Say::Nothing } else { not_found() };
    let server = Scripted::start(script).await;
    let store = server.client(PLAIN);
    let puts = (0..300).map(|index| {
        let store = store.clone();
        tokio::spawn(async move { store.put(NAME, "x".into(), [Content, Move][index % 2]).await })
    });
    let puts: Vec<_> = puts.collect();
    until(async || server.requests().len() >= 128).await;
    assert_eq!(store.get(NAME, 1, Control).await, Ok(None));
    assert!(!puts.iter().any(|put| put.is_finished()));
    tokio::time::pause();
    for put in puts {
        assert_eq!(put.await.unwrap().unwrap_err().kind, Unreachable);
    }
}

#[tokio::test]
async fn a_bad_proxy_is_never_gone_around() {
    let store = StandIn::start(Faults::default()).await;
    let broken = Scripted::start(|_, _| Say::HangUp).await.address;
    for proxy in [format!("http://{broken}"), format!("socks4://{broken}"), "gopher://".into()] {
        let client = Connector::through(&proxy).connect(&store.spec());
        assert_eq!(client.get(NAME, 1, Control).await.unwrap_err().kind, Unreachable);
    }
    assert_eq!(store.log(), []);
}

#[tokio::test]
async fn deletes_are_repeated_where_early_ones_are_ignored() {
    let faults = Faults { ignore_deletes_within: Duration::from_secs(1), ..Faults::default() };
    let store = StandIn::start(faults).await;
    let url = format!("{}?settle=1s", store.spec().url);
    let client = Connector::direct().connect(&spec(&url, &store.spec().credential).unwrap());
    store.client().put(NAME, "x".into(), Control).await.unwrap();
    client.delete(NAME, Control).await.unwrap();
    assert_eq!(client.get(NAME, 1, Control).await, Ok(None));
}

#[tokio::test]
async fn a_put_that_is_given_up_is_taken_back_from_the_kernel() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let store = Connector::direct().connect(&spec(&url, "").unwrap());
    let mut stream = tokio::select! {
        outcome = store.put(NAME, "x".into(), Control) => panic!("nobody answered: {outcome:?}"),
        stream = async {
            let (stream, _) = listener.accept().await.unwrap();
            stream.readable().await.map(|()| stream).unwrap()
        } => stream,
    };
    // An orderly close would first deliver all that was written, however long that took.
    let ending = stream.read_to_end(&mut Vec::new()).await.unwrap_err();
    assert_eq!(ending.kind(), ErrorKind::ConnectionReset);
}

/// A lease that runs out when its clock is set to 1.
fn lease() -> (Lease, Arc<AtomicU64>) {
    let clock = Arc::<AtomicU64>::default();
    let now = clock.clone();
    (Lease::new(Duration::from_secs(1), move || Duration::from_secs(now.load(SeqCst))), clock)
}

/// Drives a put until it waits for its lease.
async fn stalls(put: impl Future<Output = Result<(), StoreError>>, lease: &Lease) {
    tokio::select! {
        outcome = put => panic!("it went with no lease: {outcome:?}"),
        () = lease.awaited() => {}
    }
}

#[tokio::test]
async fn a_put_that_was_turned_away_goes_again_only_under_its_lease() {
    for (url, refusal, success) in [(PLAIN, 503, 204), (WEBDAV, 429, 201)] {
        let (lease, clock) = lease();
        let server = Scripted::start(move |_, _| match clock.swap(1, SeqCst) {
            0 => reply(refusal, "", ""),
            _ => reply(success, "", ""),
        });
        let server = server.await;
        let store = server.client(url);
        let mut put = store.put_under(&lease, NAME, "x".into(), Content);
        stalls(&mut put, &lease).await;
        store.delete(NAME, Control).await.ok();
        let puts = || server.requests().iter().filter(|(_, head)| head.starts_with("PUT")).count();
        assert_eq!(puts(), 1);
        lease.extend(Duration::MAX);
        assert_eq!((put.await, puts()), (Ok(()), 2));
    }
}

#[tokio::test]
async fn a_put_whose_lease_ends_while_it_connects_or_sends_goes_no_further() {
    const SIZE: usize = 60 << 20;
    for has_begun in [false, true] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (store, (lease, clock)) =
            (Connector::direct().connect(&spec(&url, "").unwrap()), lease());
        let mut put = store.put_under(&lease, NAME, vec![0; SIZE].into(), Content);
        assert!(poll!(&mut put).is_pending());
        clock.store(u64::from(!has_begun), SeqCst);
        let received = tokio::spawn(async move {
            let (mut stream, mut all) = (listener.accept().await.unwrap().0, 0);
            while let Ok(count @ 1..) = stream.read(&mut [0; 1 << 16]).await {
                clock.store(1, SeqCst);
                all += count;
            }
            all
        });
        stalls(put, &lease).await;
        let received = received.await.unwrap();
        assert!(received < if has_begun { SIZE } else { 1 }, "{received} bytes arrived");
    }
}

#[tokio::test]
async fn puts_that_wait_for_their_leases_leave_room_for_the_renewal() {
    let server = Scripted::start(|_, _| not_found()).await;
    let (store, (lease, clock)) = (server.client(PLAIN), lease());
    clock.store(1, SeqCst);
    let puts = (0..300).map(|_| store.put_under(&lease, NAME, "x".into(), Control));
    let mut puts = futures::future::join_all(puts);
    assert!(poll!(tokio::task::unconstrained(&mut puts)).is_pending());
    tokio::select! {
        _ = puts => panic!("they went with no lease"),
        answer = store.get(NAME, 1, Control) => assert_eq!(answer, Ok(None)),
    }
    assert_eq!(server.requests().len(), 1);
}

#[tokio::test]
async fn a_directory_names_no_object_whose_lease_ended_while_it_was_written() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let (store, (lease, clock)) = (Connector::direct().connect(&spec(&url, "").unwrap()), lease());
    let mut put = store.put_under(&lease, NAME, vec![0; 8 << 20].into(), Content);
    assert!(poll!(&mut put).is_pending());
    clock.store(1, SeqCst);
    stalls(put, &lease).await;
    assert_eq!(store.get(NAME, 1, Control).await, Ok(None));
}

const KNOWN: &str = "\x01Cranny reads this to recognise its store.\n";

#[tokio::test]
async fn a_delete_that_is_answered_not_found_counts_only_if_the_object_is_gone() {
    for (status, is_gone) in [(200, false), (500, false), (404, true)] {
        let server = Scripted::start(move |_, head| match head {
            _ if head.starts_with("DELETE") => reply(404, "", ""),
            _ if head.contains("/cranny-store ") => reply(200, "", KNOWN),
            _ => reply(status, "", "x"),
        });
        assert_eq!(server.await.client(WEBDAV).delete(NAME, Control).await.is_ok(), is_gone);
    }
}

#[tokio::test]
async fn an_object_that_may_not_be_read_is_not_absent() {
    let denial =
        |action| format!("User: ana is not authorized to perform: {action} on resource: x");
    for (for_object, missing_status, expected) in [
        ("Access Denied".to_owned(), 404, Err(Refused)),
        (denial("kms:Decrypt"), 403, Err(Refused)),
        (denial("s3:ListBucket"), 403, Ok(None)),
    ] {
        let server = Scripted::start(move |_, head| match missing_status {
            _ if head.contains("/cranny-store?") => reply(200, "", KNOWN),
            _ if head.contains(&NAME.to_string()) => s3_error(403, "AccessDenied", &for_object),
            404 => s3_error(404, "NoSuchKey", ""),
            _ => s3_error(403, "AccessDenied", ""),
        });
        let answer = server.await.client(S3).get(NAME, 99, Control).await;
        assert_eq!(answer.map_err(|error| error.kind), expected);
    }
}

#[tokio::test]
async fn s3_is_asked_in_its_own_time_when_the_clocks_differ() {
    let server = Scripted::start(|_, head| match head.contains("X-Amz-Date=20010909T01") {
        true => reply(200, "etag: \"1\"\r\n", if head.starts_with("PUT") { "" } else { "x" }),
        false => {
            let refusal = "<Error><Code>AccessDenied</Code><Message>Not now</Message></Error>";
            reply(403, "date: Sun, 09 Sep 2001 01:10:00 GMT\r\n", refusal)
        }
    });
    let server = server.await;
    let store = server.client(S3);
    assert_eq!(store.put(NAME, "x".into(), Control).await, Ok(()));
    assert_eq!(store.get(NAME, 1, Control).await, Ok(Some("x".into())));
    assert_eq!(server.requests().len(), 3);
}

#[tokio::test]
async fn a_refused_password_is_not_tried_over_and_over() {
    let server = Scripted::start(|_, _| reply(401, "", "")).await;
    let store = server.client(WEBDAV);
    for _ in 0..100 {
        assert_eq!(store.get(NAME, 1, Control).await.unwrap_err().kind, Refused);
    }
    assert!(server.requests().len() < 5);
}

#[tokio::test]
async fn every_request_names_the_program() {
    let server = Scripted::start(|_, _| reply(204, "", "")).await;
    for url in [PLAIN, S3, WEBDAV] {
        server.client(url).delete(NAME, Control).await.unwrap();
    }
    assert!(server.requests().iter().all(|(_, head)| head.contains("user-agent: cranny\r\n")));
}

#[tokio::test]
async fn an_s3_gateway_whose_lookups_fail_has_lost_and_deleted_nothing() {
    let ids = "x-amz-request-id: AB\r\nx-amz-id-2: QUJBQkFCQUI=\r\n";
    let server = Scripted::start(move |_, head| match head.starts_with("DELETE") {
        true => reply(204, ids, ""),
        false => reply(404, ids, "<Error><Code>NoSuchKey</Code></Error>"),
    });
    let store = server.await.client(S3);
    assert!(store.get(NAME, 99, Control).await.is_err());
    assert!(store.delete(NAME, Control).await.is_err());
}

#[tokio::test]
async fn an_s3_deletion_that_finds_nothing_is_read_back() {
    let server = Scripted::start(|_, head| match head.starts_with("DELETE") {
        true => s3_error(404, "NoSuchKey", ""),
        false => reply(200, "", "still here"),
    });
    assert!(server.await.client(S3).delete(NAME, Control).await.is_err());
}

#[tokio::test]
async fn an_empty_answer_is_an_object_only_if_it_comes_as_the_stores_objects_do() {
    const TAG: &str = "etag: \"1\"\r\n";
    for (usual, empty, is_object) in [(TAG, "", false), (TAG, TAG, true), ("", "", true)] {
        let server = Scripted::start(move |_, head| match head.contains("/cranny-store") {
            true => reply(200, usual, KNOWN),
            false => reply(200, empty, ""),
        });
        let server = server.await;
        for url in [PLAIN, S3, WEBDAV] {
            let answer = server.client(url).get(NAME, 99, Control).await;
            let expected = if is_object { Ok(Some("".into())) } else { Err(Unreachable) };
            assert_eq!(answer.map_err(|error| error.kind), expected, "{url} {usual} {empty}");
        }
    }
}

#[tokio::test]
async fn an_object_that_minio_cannot_read_pauses_no_other_request() {
    for code in ["SlowDownRead", "SlowDown"] {
        let words = "Resource requested is unreadable, please reduce your request rate";
        let body = format!("<Error><Code>{code}</Code><Message>{words}</Message></Error>");
        let server = Scripted::start(move |_, head| match head.contains(&NAME.to_string()) {
            true => reply(503, "retry-after: 60\r\n", &body),
            false => reply(200, "", "x"),
        });
        let store = server.await.client(S3);
        assert_eq!(store.get(NAME, 9, Control).await.unwrap_err().kind, Unreachable);
        assert_eq!(store.get(Default::default(), 9, Control).await, Ok(Some("x".into())));
    }
}
