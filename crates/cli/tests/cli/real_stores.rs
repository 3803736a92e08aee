//! Whole spaces on servers that we did not write, and over a slow proxy.

use std::{path::Path, process::Command, time::Duration};

use cranny_store::server::Faults;
use cranny_testkit::{has, link::Link, minio::Minio, proxy::Proxy, servers::Server};

use crate::harness::{Device, World, field};

fn git(device: &Device, line: &str) -> String {
    let mut git = Command::new("git");
    git.args(["-c", "user.name=Ana", "-c", "user.email=ana@example.org"]).args(line.split(' '));
    git.current_dir(device.dir.join("code")).env("GIT_CONFIG_GLOBAL", "/dev/null");
    let output = git.env_remove("GIT_DIR").env_remove("GIT_INDEX_FILE").output().unwrap();
    assert!(output.status.success(), "git {line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn commit(device: &Device, message: &str) {
    device.write(&format!("code/{message}.txt"), message);
    git(device, "add --all");
    git(device, &format!("commit --quiet --message {message}"));
}

/// Brings in a new device, which must get the whole repository from the stores.
fn fetch_afresh(world: &World, desk: &Device, name: &str) -> Device {
    let device = world.device(&format!("ben/{name}"));
    desk.admit(&device, "code", "", "");
    device.ok("sync");
    git(&device, "fsck --full --strict");
    assert_eq!(git(&device, "rev-parse HEAD"), git(desk, "rev-parse HEAD"), "{name}");
    assert_eq!(git(&device, "--no-optional-locks status --porcelain"), "", "{name}");
    device
}

#[test]
fn a_repository_on_mixed_stores_outlasts_any_one_and_a_revocation() {
    if !has(&["minio", "curl", "nginx", "git"]) {
        return;
    }
    let (world, servers) = (World::new(), tempfile::tempdir().unwrap());
    let mut minio = Minio::start(&servers.path().join("minio")).unwrap();
    let mut nginx = Server::nginx(&servers.path().join("nginx")).unwrap();
    let stale = Faults { stale: Duration::from_millis(500), ..Faults::default() };
    let stand_ins = ["a", "b"].map(|dir| world.store(dir, stale.clone()).0);
    let (s3, webdav) = (minio.narrow_access().unwrap(), nginx.access.clone());
    let urls = [s3.url, webdav.url, stand_ins[0].url(), stand_ins[1].url()].join(" --store ");
    let mut desk = world.device("ana/desk");
    desk.env
        .extend(s3.vars.into_iter().chain(webdav.vars).map(|(name, value)| (name, &*value.leak())));
    desk.ok(&format!("create code --staleness 500ms --store {urls}"));

    // This project's own sources, with both packed and loose objects.
    let sources = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    assert!(
        Command::new("cp")
            .arg("-R")
            .arg(sources)
            .arg(desk.dir.join("code"))
            .status()
            .unwrap()
            .success()
    );
    git(&desk, "init --quiet");
    commit(&desk, "packed");
    git(&desk, "gc --quiet");
    commit(&desk, "loose");
    desk.ok("sync");
    let laptop = fetch_afresh(&world, &desk, "laptop");

    let without = |store: &str| {
        commit(&desk, store);
        desk.ok("sync");
        fetch_afresh(&world, &desk, store);
    };
    minio.kill();
    without("no-s3");
    minio.restart().unwrap();
    nginx.kill();
    without("no-webdav");
    nginx.restart().unwrap();
    for (store, name) in stand_ins.iter().zip(["no-home", "no-spare"]) {
        store.set_faults(Faults { down: true, ..stale.clone() });
        without(name);
        store.set_faults(stale.clone());
    }

    assert_eq!(field(&desk.json("revoke laptop"), "state"), ["pending", "cut-off", "done"]);
    laptop.exits(77, "sync");
    fetch_afresh(&world, &desk, "after");
}

#[test]
fn sync_works_through_socks_with_a_round_trip_of_one_and_a_half_seconds() {
    let (world, proxy) = (World::new(), Proxy::start().unwrap());
    let link = Link::open(proxy.address(), Duration::from_millis(1500)).unwrap();
    // The space has a lease of one second, which this link can never hold.
    let (desk, mut laptop) = (world.founder(), world.device("ben/laptop"));
    laptop.env.push(("all_proxy", format!("socks5://{}", link.address()).leak()));
    let _desk_daemon = desk.daemon();
    let invite = &desk.json("invite news")[0]["invite"];
    laptop.ok(&format!("join {} news", invite.as_str().unwrap()));
    laptop.write("news/report.txt", "from far away");
    laptop.ok("sync");
    assert_eq!(laptop.read("news/draft.txt").unwrap(), "first words");
    desk.sees("news/report.txt", "from far away");
    assert!(link.bytes_sent() > Some(0) && !proxy.targets().is_empty());
}

#[test]
fn a_temporary_key_is_named_on_every_device_until_it_is_replaced() {
    if !has(&["minio", "curl"]) {
        return;
    }
    let (world, servers) = (World::new(), tempfile::tempdir().unwrap());
    let minio = Minio::start(&servers.path().join("minio")).unwrap();
    let env = |access: cranny_testkit::Access| {
        Vec::from_iter(access.vars.into_iter().map(|(name, value)| (name, &*value.leak())))
    };
    let [mut desk, tablet] = ["ana/desk", "cy/tablet"].map(|name| world.device(name));
    let url = minio.root_access().url;
    desk.env = env(minio.narrow_access().unwrap());
    let created = desk.exits(0, &format!("create news --staleness 0s --store {url}"));
    assert!(created.err.contains("will expire"), "{created:?}");
    desk.admit(&tablet, "news", "", "");
    let warns = |device: &Device| device.ok("status").contains("temporary");
    assert!(warns(&desk) && warns(&tablet));

    desk.env = env(minio.root_access());
    desk.ok(&format!("store credential news {url}"));
    tablet.ok("sync");
    assert!(!warns(&desk) && !warns(&tablet));
}
