//! The plain store protocol, and the stand-in's faults.

use std::{fs, net::SocketAddr, time::Duration};

use cranny_env::{
    Connector as _,
    StoreErrorKind::*,
    Traffic::{Content, Control},
};
use cranny_store::{
    Connector,
    server::{Faults, Limits, Manner, Op, Options, Server, Trouble},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::support::{NAME, StandIn, TOKEN, until};

const HOUR: Duration = Duration::from_secs(3600);

/// Sends a request as written, and gives the whole reply.
async fn exchange(store: &StandIn, line: &str, headers: &str) -> String {
    let mut stream = TcpStream::connect(store.server.address()).await.unwrap();
    let token = format!("authorization: Bearer {TOKEN}\r\n");
    let request = format!("{line} HTTP/1.1\r\nconnection: close\r\n{headers}{token}\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

/// The same, but it gives the status and the body.
async fn ask(store: &StandIn, line: &str, headers: &str) -> (u16, String) {
    let reply = exchange(store, line, headers).await;
    (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.to_owned())
}

#[tokio::test]
async fn it_offers_three_verbs_and_nothing_more() {
    let store = StandIn::start(Faults::default()).await;
    for (line, headers, status) in [
        ("GET /p/a", "", 404),
        ("DELETE /p/a", "", 204),
        ("PUT /p/a", "", 204),
        ("GET /p/a", "", 200),
        ("GET /p", "", 404),
        ("GET /p/a", "authorization: Bearer wrong\r\n", 401),
        ("GET /p/a", "range: bytes=0-1\r\n", 400),
        ("PUT /p/a", "if-none-match: *\r\n", 400),
        ("PUT /p/b", "cranny-digest: 00\r\n", 422),
        ("GET /p/b", "", 404),
        ("PUT /p/a", "content-length: 999999999999\r\n", 413),
        ("GET /p/", "", 400),
        ("GET /p/a?list", "", 400),
        ("GET /../log", "", 400),
        ("PUT /.cranny-tmp/a", "", 400),
        ("HEAD /p/a", "", 405),
        ("PROPFIND /p/", "", 405),
        ("POST /p/a?undelete", "", 405),
    ] {
        assert_eq!(ask(&store, line, headers).await, (status, String::new()), "{line} {headers}");
    }
}

#[tokio::test]
async fn a_trouble_strikes_only_the_clients_that_it_names() {
    let store = StandIn::start(Faults::default()).await;
    let (struck, spared) = ("cranny-lab: a content\r\n", "cranny-lab: b control\r\n");
    for (manner, reply) in [
        (Manner::Busy(7), Some(&["503", "retry-after: 7"][..])),
        (Manner::BusyForUploads(8), Some(&["503", "retry-after: 8"])),
        (Manner::Rationed(0), Some(&["429"])),
        (Manner::Full, Some(&["507"])),
        (Manner::HangUp, Some(&[])),
        (Manner::Silent, None),
    ] {
        let troubles = vec![Trouble { manner, who: ["a".to_owned()].into() }];
        store.server.set_faults(Faults { troubles, ..Faults::default() });
        let patience = if reply.is_some() { HOUR } else { Duration::from_millis(300) };
        let got = tokio::time::timeout(patience, exchange(&store, "PUT /p/a", struck)).await.ok();
        assert_eq!(got.as_ref().map(String::is_empty), reply.map(<[_]>::is_empty), "{manner:?}");
        let says = |word: &&str| got.as_ref().is_some_and(|got| got.contains(word));
        assert!(reply.unwrap_or_default().iter().all(says), "{got:?}");
        assert_eq!(ask(&store, "GET /p/a", spared).await.0, 404, "{manner:?}");
    }
}

/// A port that the system gives to nobody else while the socket lives. A server can still listen there.
fn reserved_port() -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// A child has a copy of each descriptor until its own program runs.
#[tokio::test]
async fn stopping_frees_the_port_while_children_start() {
    let (dir, (_reserved, listen)) = (tempfile::tempdir().unwrap(), reserved_port());
    let options = Options { listen, ..Options::local(dir.path()) };
    let children = std::thread::spawn(|| {
        (0..200).all(|_| std::process::Command::new("true").status().unwrap().success())
    });
    while !children.is_finished() {
        Server::start(options.clone(), Faults::default()).await.unwrap().stop().await;
    }
    assert!(children.join().unwrap());
}

#[tokio::test]
async fn objects_outlive_the_server() {
    let (_reserved, listen) = reserved_port();
    let store = StandIn::start_at(listen, Faults::default()).await;
    let client = store.client();
    client.put(NAME, "kept".into(), Content).await.unwrap();
    store.server.stop().await;
    let _again = Server::start(store.options, Faults::default()).await.unwrap();
    assert_eq!(client.get(NAME, 9, Content).await, Ok(Some("kept".into())));
}

#[tokio::test]
async fn stale_reads_come_in_three_kinds() {
    let store = StandIn::start(Faults::default()).await;
    let client = store.client();
    let [new, replaced, deleted] = [1, 2, 3].map(|byte| cranny_format::Name([byte; 20]));
    let large = bytes::Bytes::from(vec![1; 1 << 20]);
    client.put(replaced, "old".into(), Content).await.unwrap();
    client.put(deleted, large.clone(), Content).await.unwrap();
    store.server.set_faults(Faults { stale: HOUR, stale_chance: 1.0, ..Faults::default() });
    client.put(new, "new".into(), Content).await.unwrap();
    client.put(replaced, "new".into(), Content).await.unwrap();
    client.delete(deleted, Content).await.unwrap();
    assert_eq!(client.get(new, 9, Content).await, Ok(None));
    assert_eq!(client.get(replaced, 9, Content).await, Ok(Some("old".into())));
    assert!(client.get(deleted, 1 << 20, Content).await == Ok(Some(large)));
    assert!(store.log().iter().all(|line| line.stale == (line.op == Op::Get)));
}

#[tokio::test]
async fn a_late_put_undoes_a_delete() {
    let late_put_delay = Duration::from_secs(600);
    let store =
        StandIn::start(Faults { late_put_chance: 1.0, late_put_delay, ..Faults::default() }).await;
    let client = store.client();
    assert_eq!(client.put(NAME, "late".into(), Control).await.unwrap_err().kind, Unreachable);
    client.delete(NAME, Control).await.unwrap();
    tokio::time::pause();
    tokio::time::advance(late_put_delay).await;
    tokio::time::resume();
    until(async || store.log().len() == 3).await;
    let log: Vec<_> = store.log().iter().map(|line| (line.op, line.status)).collect();
    assert_eq!(log, [(Op::Put, 0), (Op::Delete, 204), (Op::LatePut, 204)]);
    assert_eq!(store.client().get(NAME, 9, Control).await, Ok(Some("late".into())));
}

#[tokio::test]
async fn outages_limits_and_a_full_disk_are_told_apart() {
    let calm = Faults::default;
    for (faults, kind) in [
        (Faults { down: true, ..calm() }, Unreachable),
        (Faults { rate_limit: Some(0), ..calm() }, Throttled),
        (Faults { throttle_chance: 1.0, ..calm() }, Throttled),
        (Faults { capacity: Some(1), ..calm() }, Full),
    ] {
        let store = StandIn::start(faults).await;
        assert_eq!(store.client().put(NAME, "xy".into(), Control).await.unwrap_err().kind, kind);
        assert!(!store.folder().join(NAME.to_string()).exists());
    }
}

#[tokio::test]
async fn gets_and_writes_have_limits_of_their_own() {
    let none = Limits::default();
    for (limits, statuses) in [
        (Limits { get_limit: Some(0), ..none }, [503, 204, 204]),
        (Limits { write_limit: Some(0), ..none }, [404, 503, 503]),
    ] {
        let store = StandIn::start(Faults { limits, ..Faults::default() }).await;
        for (line, status) in ["GET /p/a", "PUT /p/a", "DELETE /p/a"].into_iter().zip(statuses) {
            assert_eq!(ask(&store, line, "").await.0, status, "{line}");
        }
    }
}

#[tokio::test]
async fn an_idle_connection_counts_against_the_limit() {
    let limits = Limits { connection_limit: Some(1), ..Limits::default() };
    let store = StandIn::start(Faults { limits, ..Faults::default() }).await;
    let mut idle = TcpStream::connect(store.server.address()).await.unwrap();
    let mut refused = TcpStream::connect(store.server.address()).await.unwrap();
    // The store may have hung up already.
    let _ = refused.write_all(b"GET /p/a HTTP/1.1\r\n\r\n").await;
    assert_eq!(refused.read(&mut [0]).await.unwrap_or(0), 0);
    idle.write_all(b"GET /p/a HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(idle.read(&mut [0]).await.unwrap(), 1);
}

#[tokio::test]
async fn one_name_can_be_limited_in_writes_and_deletes() {
    let store = StandIn::start(Faults {
        write_gap: HOUR,
        ignore_deletes_within: HOUR,
        ..Faults::default()
    })
    .await;
    for (line, status) in
        [("PUT /a", 204), ("PUT /a", 429), ("PUT /b", 204), ("DELETE /a", 204), ("GET /a", 200)]
    {
        assert_eq!(ask(&store, line, "").await.0, status, "{line}");
    }
}

#[tokio::test]
async fn listing_and_undelete_can_be_offered() {
    let store = StandIn::start(Faults { listing: true, undelete: true, ..Faults::default() }).await;
    for (line, listed) in [("PUT /p/a", "a\n"), ("DELETE /p/a", ""), ("POST /p/a?undelete", "a\n")]
    {
        assert_eq!(ask(&store, line, "").await.0, 204);
        assert_eq!(ask(&store, "GET /p/", "").await, (200, listed.to_owned()));
    }
}

#[tokio::test]
async fn only_a_labelled_client_is_named_in_the_log() {
    let store = StandIn::start(Faults::default()).await;
    store.client().put(NAME, "abc".into(), Control).await.unwrap();
    Connector::direct().labelled("d 7").connect(&store.spec()).get(NAME, 9, Content).await.unwrap();
    let log = store.log();
    let seen: Vec<_> =
        log.iter().map(|l| (&*l.who, &*l.traffic, l.op, l.status, l.bytes)).collect();
    assert_eq!(seen, [("", "", Op::Put, 204, 3), ("d 7", "content", Op::Get, 200, 3)]);
    assert_eq!(log[1].name, format!("desk/space/{NAME}"));
}

#[tokio::test]
async fn removing_a_token_from_the_file_cancels_it() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("tokens");
    fs::write(&file, "# devices\nfirst  laptop\n").unwrap();
    let options =
        Options { token_file: Some(file.clone()), ..Options::local(dir.path().join("s")) };
    let server = Server::start(options, Faults::default()).await.unwrap();
    let client = Connector::direct().connect(&cranny_store::spec(&server.url(), "first").unwrap());
    assert_eq!(client.get(NAME, 1, Control).await, Ok(None));
    fs::write(&file, "").unwrap();
    until(async || client.get(NAME, 1, Control).await.is_err_and(|e| e.kind == Refused)).await;
}

#[tokio::test]
async fn a_token_file_may_be_saved_as_on_windows() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("tokens");
    fs::write(&file, "\u{feff}first\r\n").unwrap();
    let options = Options { token_file: Some(file), ..Options::local(dir.path().join("s")) };
    let server = Server::start(options, Faults::default()).await.unwrap();
    let client = Connector::direct().connect(&cranny_store::spec(&server.url(), "first").unwrap());
    assert_eq!(client.get(NAME, 1, Control).await, Ok(None));
}
