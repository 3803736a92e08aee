//! One suite, run against every back end.

use std::{env, process::Command, time::Duration};

use bytes::Bytes;
use cranny_env::{
    Connector as _, Store, StoreErrorKind,
    Traffic::{self, *},
};
use cranny_format::{Name, epoch::StoreSpec, limits::BLOB_SHIFT_MAX};
use cranny_store::{
    Connector,
    probe::{self, Flaw, Report},
    server::Faults,
    spec, spec_from_env, spec_from_vars,
};
use cranny_testkit::{
    Access, has,
    minio::Minio,
    proxy::Proxy,
    servers::{GARAGE_DOMAIN, Server, ask_garage},
};
use futures::future::join_all;
use tempfile::tempdir;

use crate::support::{NAME, StandIn};

const LIMIT: usize = 1 << BLOB_SHIFT_MAX;

/// Whether a credential can list, and whether it can undelete.
type Powers = (bool, bool);

const NARROW: Powers = (false, false);
const LISTS: Powers = (true, false);

/// A busy server may answer 503. The client leaves a put that may have landed to its caller to repeat.
async fn put_when_taken(store: &dyn Store, name: Name, bytes: &Bytes, traffic: Traffic) {
    for _ in 0..2 {
        match store.put(name, bytes.clone(), traffic).await {
            Err(error) if error.kind == StoreErrorKind::Throttled => {
                tokio::time::sleep(Duration::from_secs(1)).await
            }
            outcome => return outcome.unwrap(),
        }
    }
    store.put(name, bytes.clone(), traffic).await.unwrap()
}

async fn conforms(spec: StoreSpec, powers: Powers) {
    conforms_through(Connector::direct, spec, powers).await;
}

async fn conforms_through(connector: impl Fn() -> Connector, spec: StoreSpec, powers: Powers) {
    let report = probe::probe(&connector(), spec.clone(), None).await.unwrap();
    assert_eq!((report.spec.can_list, report.spec.can_undelete), powers, "{report}");
    assert_eq!(report.staleness_seen, Duration::ZERO, "{report}");

    // Two devices, so that nothing passes by being remembered in a client.
    let (writer, reader) = (connector().connect(&spec), connector().connect(&spec));
    assert_eq!(reader.get(NAME, LIMIT, Control).await, Ok(None));
    assert_eq!(writer.delete(NAME, Move).await, Ok(()), "deleting nothing succeeds");
    for size in [1, 0, 70_000, LIMIT, 5] {
        let bytes: Bytes = (0..size).map(|index| (index % 251 + size % 3) as u8).collect();
        put_when_taken(&*writer, NAME, &bytes, Content).await;
        let read = reader.get(NAME, size, Content).await.unwrap();
        assert!(read == Some(bytes), "{size} bytes did not come back");
        if size > 0 {
            let refused = reader.get(NAME, size - 1, Content).await.unwrap_err();
            assert_eq!(refused.kind, StoreErrorKind::TooLarge);
        }
    }

    let (writer, reader) = (&writer, &reader);
    let life_of = |index: u8| async move {
        let (name, bytes) = (Name([index; 20]), Bytes::from(vec![index; 999]));
        put_when_taken(&**writer, name, &bytes, Control).await;
        assert_eq!(reader.get(name, LIMIT, Control).await, Ok(Some(bytes)));
        writer.delete(name, Move).await.unwrap();
        assert_eq!(reader.get(name, 1, Control).await, Ok(None));
    };
    join_all((0..100).map(life_of)).await;

    if !spec.credential.is_empty() {
        let mut wrong = spec.clone();
        wrong.credential.insert(0, 'x');
        let stranger = connector().connect(&wrong);
        let errors = [
            stranger.get(NAME, LIMIT, Control).await.unwrap_err(),
            stranger.get(Name::default(), LIMIT, Control).await.unwrap_err(),
            stranger.put(NAME, Bytes::new(), Control).await.unwrap_err(),
            stranger.delete(NAME, Control).await.unwrap_err(),
        ];
        for error in errors {
            assert_eq!(error.kind, StoreErrorKind::Refused, "{error}");
            let secrets = [wrong.credential.clone(), NAME.to_string()];
            assert!(!secrets.iter().any(|secret| error.message.contains(secret)), "{error}");
        }
    }
    assert_eq!(reader.get(NAME, LIMIT, Control).await.unwrap().unwrap().len(), 5);
    writer.delete(NAME, Move).await.unwrap();
}

async fn probed(spec: StoreSpec) -> Report {
    probe::probe(&Connector::direct(), spec, None).await.unwrap()
}

fn spec_of(access: &Access) -> StoreSpec {
    spec_from_vars(&access.url, |name| access.var(name)).unwrap()
}

/// Runs [`the_store_that_the_environment_names`] in a process with more variables.
fn conforms_in_child(access: &Access, powers: Powers, vars: &[(&str, &str)]) {
    let mut test = Command::new(env::current_exe().unwrap());
    test.args(["--ignored", "--exact", "conformance::the_store_that_the_environment_names"]);
    test.envs(access.vars.clone()).envs(vars.iter().copied()).env("no_proxy", "*");
    test.env("CRANNY_TEST_STORE", &access.url).env("CRANNY_TEST_POWERS", format!("{powers:?}"));
    let output = String::from_utf8(test.output().unwrap().stdout).unwrap();
    assert!(output.contains("ok. 1 passed"), "{output}");
}

#[tokio::test]
#[ignore = "set CRANNY_TEST_STORE to a store's URL, with its credential in the environment"]
async fn the_store_that_the_environment_names() {
    let spec = spec_from_env(&env::var("CRANNY_TEST_STORE").unwrap()).unwrap();
    let found = probe::probe(&Connector::new(), spec, None).await.unwrap().spec;
    let powers = (found.can_list, found.can_undelete);
    if let Ok(expected) = env::var("CRANNY_TEST_POWERS") {
        assert_eq!(format!("{powers:?}"), expected);
    }
    conforms_through(Connector::new, found, powers).await;
}

#[tokio::test]
async fn plain() {
    let store = StandIn::start(Faults::default()).await;
    conforms(store.spec(), NARROW).await;
}

#[tokio::test]
async fn plain_that_forbids_absent_names() {
    let store = StandIn::start(Faults { forbid_absent: true, ..Faults::default() }).await;
    conforms(store.spec(), NARROW).await;
}

#[tokio::test]
async fn plain_through_socks_and_http_proxies() {
    let store = StandIn::start(Faults::default()).await;
    // Only the proxy can resolve this name.
    let target = format!("store.invalid:{}", store.server.address().port());
    let spec = StoreSpec { url: format!("http://{target}/desk"), ..store.spec() };
    for scheme in ["socks5", "http"] {
        let proxy = Proxy::start().unwrap();
        let url = format!("{scheme}://{}", proxy.address());
        conforms_through(|| Connector::through(&url), spec.clone(), NARROW).await;
        assert_eq!(proxy.targets()[0], target);
    }
}

#[tokio::test]
async fn directory() {
    let dir = tempdir().unwrap();
    conforms(spec(&format!("file://{}/a b/c", dir.path().display()), "").unwrap(), LISTS).await;
}

#[tokio::test]
async fn minio() {
    if has(&["minio", "curl"]) {
        let dir = tempdir().unwrap();
        let minio = Minio::start(&dir.path().join("minio")).unwrap();
        let narrow = spec_of(&minio.narrow_access().unwrap());
        conforms(narrow.clone(), NARROW).await;
        conforms(spec_of(&minio.root_access()), LISTS).await;
        minio.keep_versions().unwrap();
        conforms(narrow.clone(), (false, true)).await;
        // The versions that it has by now stay.
        minio.suspend_versions().unwrap();
        let report = probed(narrow).await;
        assert!(report.spec.can_undelete && report.to_string().contains("will expire"), "{report}");
    }
}

#[tokio::test]
async fn seaweedfs() {
    if has(&["weed"]) {
        let dir = tempdir().unwrap();
        let server = Server::seaweed(dir.path()).unwrap();
        conforms(spec_of(&server.access), NARROW).await;
    }
}

#[tokio::test]
async fn garage() {
    if has(&["garage"]) {
        let (dir, proxy) = (tempdir().unwrap(), Proxy::start().unwrap());
        let server = Server::garage(dir.path()).unwrap();
        let spec = spec_of(&server.access);
        conforms(spec.clone(), LISTS).await;
        assert_eq!(probed(spec.clone()).await.flaws, []);

        let url = spec.url.replace("127.0.0.1", GARAGE_DOMAIN) + "&style=host";
        let through = || Connector::through(&format!("http://{}", proxy.address()));
        conforms_through(through, StoreSpec { url, ..spec.clone() }, LISTS).await;
        assert!(proxy.targets().iter().all(|host| host.starts_with("bench.")));

        ask_garage(dir.path(), "bucket set-quotas bench --max-size 1").unwrap();
        let refusal = Connector::direct().connect(&spec).put(NAME, "xx".into(), Content).await;
        assert_eq!(refusal.unwrap_err().kind, StoreErrorKind::Full);
    }
}

#[tokio::test]
async fn nginx_webdav() {
    if has(&["nginx"]) {
        let dir = tempdir().unwrap();
        let server = Server::nginx(dir.path()).unwrap();
        conforms(spec_of(&server.access), NARROW).await;
        assert_eq!(probed(spec_of(&server.access)).await.flaws, [Flaw::AcknowledgesEarly]);
    }
}

#[tokio::test]
async fn nginx_over_tls_only_with_a_trusted_certificate() {
    if has(&["nginx", "openssl"]) {
        let (dir, proxy) = (tempdir().unwrap(), Proxy::start().unwrap());
        let server = Server::nginx_tls(dir.path()).unwrap();
        for proxy in [String::new(), format!("http://{}", proxy.address())] {
            let store = Connector::through(&proxy).connect(&spec_of(&server.access));
            let error = store.get(NAME, 1, Control).await.unwrap_err();
            assert!(error.message.contains("certificate"), "{error}");
        }
        let authority = dir.path().join("ca.pem");
        conforms_in_child(
            &server.access,
            NARROW,
            &[("SSL_CERT_FILE", authority.to_str().unwrap())],
        );
    }
}

#[tokio::test]
async fn rclone_serving_webdav_and_s3() {
    if has(&["rclone"]) {
        for start in [Server::rclone_webdav, Server::rclone_s3] {
            let dir = tempdir().unwrap();
            let server = start(dir.path()).unwrap();
            conforms(spec_of(&server.access), LISTS).await;
            assert_eq!(probed(spec_of(&server.access)).await.flaws, [Flaw::WritesInPlace]);
        }
    }
}

#[test]
fn rclone_remote() {
    if has(&["rclone"]) {
        let dir = tempdir().unwrap();
        let url = format!("rclone:drive:{}/space", dir.path().display());
        let remote = [("RCLONE_CONFIG", "/dev/null"), ("RCLONE_CONFIG_DRIVE_TYPE", "local")];
        conforms_in_child(&Access { url, vars: Vec::new() }, (true, true), &remote);
    }
}

#[tokio::test]
async fn nginx_with_its_own_limit_on_size_is_refused() {
    if has(&["nginx"]) {
        let dir = tempdir().unwrap();
        let server = Server::nginx_limited(dir.path()).unwrap();
        let error = probe::probe(&Connector::direct(), spec_of(&server.access), None).await;
        assert!(error.unwrap_err().to_string().contains("client_max_body_size"));
    }
}
