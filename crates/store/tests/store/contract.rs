//! What the engine relies on: which answers count, and what is never sent.

use std::{io::ErrorKind, time::Duration};

use cranny_engine::{
    Connector as _,
    StoreErrorKind::*,
    Traffic::{Content, Control, Move},
};
use cranny_store::{Connector, server::Faults, spec};
use futures::{FutureExt, poll};
use tokio::{io::AsyncReadExt, net::TcpListener};

use crate::support::{NAME, Say, Scripted, StandIn, reply, until};

const PLAIN: &str = "http://HOST";
const S3: &str = "s3://bucket?endpoint=http://HOST";
const WEBDAV: &str = "webdav+http://HOST";

fn s3_error(status: u16, code: &str, message: &str) -> Say {
    reply(status, "", &format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>"))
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
async fn access_denied_means_absent_only_while_the_key_works() {
    let known = "\x01Cranny reads this to recognise its store.\n";
    let amazon = Scripted::start(move |number, head| match head.contains("/cranny-store?") {
        true if number < 2 => reply(200, "", known),
        _ => s3_error(403, "AccessDenied", "Access Denied"),
    });
    let store = amazon.await.client(S3);
    assert_eq!(store.get(NAME, 99, Control).await, Ok(None));
    assert_eq!(store.get(NAME, 99, Control).await.unwrap_err().kind, Refused);
}

#[tokio::test]
async fn a_known_object_that_someone_has_bloated_is_put_back() {
    let known = "\x01Cranny reads this to recognise its store.\n";
    let amazon = Scripted::start(move |number, _| match number {
        0 => s3_error(403, "AccessDenied", "Access Denied"),
        1 => reply(200, "", &"x".repeat(5000)),
        2 => reply(200, "etag: \"1\"\r\n", ""),
        _ => reply(200, "", known),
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
        (403, "QuotaExceeded", "", Full),
    ] {
        let server = Scripted::start(move |_, _| s3_error(status, code, message)).await;
        assert_eq!(server.client(S3).get(NAME, 1, Control).await.unwrap_err().kind, kind, "{code}");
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
    let script = |number, _: &str| if number == 1 { Say::HangUp } else { reply(404, "", "") };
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
    let server = Scripted::start(|_, _| reply(404, "", "")).await;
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
async fn a_stuck_get_is_hedged() {
    let script = |number, _: &str| if number == 1 { Say::Nothing } else { reply(200, "", "x") };
    let store = Scripted::start(script).await.client(PLAIN);
    for _ in 0..2 {
        assert_eq!(store.get(NAME, 1, Control).await, Ok(Some("x".into())));
    }
}

#[tokio::test]
async fn control_passes_stuck_content_and_stuck_content_times_out() {
    let script =
        |_, head: &str| if head.starts_with("PUT") { Say::Nothing } else { reply(404, "", "") };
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
