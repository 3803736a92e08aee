//! What goes wrong around rclone: its ways past a proxy, and its mount's cache.

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Child, Command},
    sync::Arc,
    time::{Duration, Instant},
};

use cranny_env::{Connector as _, Store, Traffic::Control};
use cranny_format::Name;
use cranny_store::{Connector, is_withheld_from_rclone, probe::probe, spec};
use cranny_testkit::{has, proxy::Proxy, servers::Server};
use tempfile::tempdir;

use crate::support::{NAME, until};

fn named_store() -> Arc<dyn Store> {
    let url = env::var("CRANNY_TEST_REMOTE").unwrap_or("rclone:none:".into());
    Connector::new().connect(&spec(&url, "").unwrap())
}

#[tokio::test]
#[ignore = "another test runs it, with the variables that it needs"]
async fn a_put_to_the_store_that_the_environment_names() {
    println!("{:?}", named_store().put(NAME, "x".into(), Control).await);
}

fn put(url: &str, vars: &[(&str, &str)]) -> String {
    run("a_put_to", url, vars)
}

/// What one of the ignored tests prints in a process with no variables but these.
fn run(name: &str, url: &str, vars: &[(&str, &str)]) -> String {
    let mut test = Command::new(env::current_exe().unwrap());
    test.args(["--ignored", "--nocapture", &format!("rclone::{name}")]).env_clear();
    test.env("PATH", env::var_os("PATH").unwrap()).env("CRANNY_TEST_REMOTE", url);
    String::from_utf8(test.envs(vars.iter().copied()).output().unwrap().stdout).unwrap()
}

#[test]
fn sftp_goes_through_the_proxy() {
    if has(&["rclone"]) {
        let dir = tempdir().unwrap();
        let server = Server::rclone_sftp(dir.path()).unwrap();
        let config = server.access.var("RCLONE_CONFIG").unwrap();
        for scheme in ["socks5h", "http"] {
            let proxy = Proxy::start().unwrap();
            let url = format!("{scheme}://{}", proxy.address());
            let outcome =
                put(&server.access.url, &[("RCLONE_CONFIG", &config), ("all_proxy", &url)]);
            assert!(outcome.contains("Ok(())") && !proxy.targets().is_empty(), "{outcome}");
        }
    }
}

#[test]
fn an_empty_variable_is_no_way_around_the_proxy_and_nor_is_a_wrapped_remote() {
    if has(&["rclone"]) {
        let (dir, proxy) = (tempdir().unwrap(), Proxy::start().unwrap());
        let server = Server::rclone_webdav(&dir.path().join("data")).unwrap();
        let origin = server.access.url.replace("webdav+", "").replace("/desk/space", "");
        let login = ["CRANNY_WEBDAV_USER", "CRANNY_WEBDAV_PASSWORD"];
        let login = login.map(|name| server.access.var(name).unwrap()).join(":");
        let origin = origin.replace("://", &format!("://{login}@"));
        let config = dir.path().join("config");
        let remotes =
            format!("[dav]\ntype = webdav\nurl = {origin}\n[other]\ntype = alias\nremote = dav:\n");
        fs::write(&config, remotes).unwrap();
        let url = format!("socks5://{}", proxy.address());
        let vars = [
            ("RCLONE_CONFIG", config.to_str().unwrap()),
            ("all_proxy", &url),
            ("http_proxy", ""),
            ("HTTPS_PROXY", ""),
        ];
        assert!(put("rclone:other:space", &vars).contains("might go around the proxy"));
        let outcome = put("rclone:dav:space", &vars);
        assert!(outcome.contains("Ok(())") && !proxy.targets().is_empty(), "{outcome}");
    }
}

/// A running `rclone mount`.
struct Mounted<'a>(Child, &'a Path);

impl Drop for Mounted<'_> {
    fn drop(&mut self) {
        let _ = Command::new("fusermount3").arg("-uz").arg(self.1).status();
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[tokio::test]
async fn a_directory_on_a_caching_mount_is_refused_even_if_it_was_not_on_one_at_first() {
    let may_mount = fs::File::options().write(true).open("/dev/fuse").is_ok()
        && Command::new("fusermount3").arg("-V").output().is_ok();
    if may_mount && has(&["rclone"]) {
        let (drive, point) = (tempdir().unwrap(), tempdir().unwrap());
        let spec = spec(&format!("file://{}", point.path().display()), "").unwrap();
        let store = Connector::direct().connect(&spec);
        assert_eq!(store.get(NAME, 1, Control).await, Ok(None));

        let device = || point.path().metadata().unwrap().dev();
        let (before, mut rclone) = (device(), Command::new("rclone"));
        rclone.args(["mount", "--config="]).args([drive.path(), point.path()]);
        let _mounted = Mounted(rclone.spawn().unwrap(), point.path());
        until(async || device() != before).await;
        assert!(store.get(NAME, 1, Control).await.is_err());
        assert!(store.put(NAME, "x".into(), Control).await.is_err());
        assert!(store.delete(NAME, Control).await.is_err());
        let error = probe(&Connector::direct(), spec, None).await.unwrap_err();
        assert!(error.to_string().contains("rclone:REMOTE:FOLDER") && !error.is_transient());
    }
}

#[tokio::test]
#[ignore = "another test runs it, with the variables that it needs"]
async fn a_delete_from_the_store_that_the_environment_names() {
    println!("{:?}", named_store().delete(NAME, Control).await);
}

#[test]
fn a_delete_leaves_no_object_of_the_same_name() {
    if has(&["rclone"]) {
        // This remote deletes only the first copy that it finds, as Google Drive does.
        let copies = [tempdir().unwrap(), tempdir().unwrap()];
        let files = copies.each_ref().map(|dir| dir.path().join(NAME.to_string()));
        files.iter().for_each(|file| fs::write(file, "x").unwrap());
        let upstreams = copies.each_ref().map(|dir| dir.path().to_str().unwrap()).join(" ");
        let remote = [
            ("RCLONE_CONFIG", "/dev/null"),
            ("RCLONE_CONFIG_BOTH_TYPE", "union"),
            ("RCLONE_CONFIG_BOTH_ACTION_POLICY", "epff"),
            ("RCLONE_CONFIG_BOTH_UPSTREAMS", &upstreams),
        ];
        let outcome = run("a_delete_from", "rclone:both:", &remote);
        assert!(outcome.contains("Ok(())") && !files.iter().any(|it| it.exists()), "{outcome}");
    }
}

#[tokio::test]
#[ignore = "another test runs it, with the variables that it needs"]
async fn a_failure_of_the_store_that_the_environment_names() {
    let store = named_store();
    let _ = store.get(Name::default(), 1, Control).await;
    let start = Instant::now();
    let failed = store.put(NAME, "x".into(), Control).await.is_err();
    let _ = store.delete(Name::default(), Control).await;
    println!("slowed: {}", failed && start.elapsed() >= Duration::from_millis(500));
}

#[test]
fn the_request_after_one_that_rclone_has_failed_waits() {
    if has(&["rclone"]) {
        let dir = tempdir().unwrap();
        fs::create_dir_all(dir.path().join(NAME.to_string()).join("in the way")).unwrap();
        let remote = [("RCLONE_CONFIG", "/dev/null"), ("RCLONE_CONFIG_DRIVE_TYPE", "local")];
        let url = format!("rclone:drive:{}", dir.path().display());
        assert!(run("a_failure_of", &url, &remote).contains("slowed: true"));
    }
}

#[test]
fn no_option_of_rclones_servers_reaches_it_by_a_variable() {
    if has(&["rclone"]) {
        let options = |words: &str| {
            let help = Command::new("rclone").args(words.split(' ')).output().unwrap().stdout;
            let help = String::from_utf8(help).unwrap();
            let names =
                help.lines().filter_map(|line| line.strip_prefix("      --")?.split(' ').next());
            Vec::from_iter(
                names.map(|it| format!("RCLONE_{}", it.replace('-', "_").to_uppercase())),
            )
        };
        let (own, mut ports) = (options("serve restic --help"), options("help flags"));
        ports.retain(|name| name.ends_with("_ADDR") || name == "RCLONE_RC");
        assert!(own.len() > 10 && ports.len() > 1);
        for name in own.iter().chain(&ports) {
            assert!(is_withheld_from_rclone(name), "{name}");
        }
        assert!(!["RCLONE_CONFIG_PASS", "RCLONE_CA_CERT"].into_iter().any(is_withheld_from_rclone));
    }
}
