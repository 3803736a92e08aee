//! Slips at the command line, which must not end in a wrong answer or a leak.

use std::{
    fs::File,
    io,
    os::unix::net::UnixListener,
    process::{Command, Stdio},
};

use crate::harness::{Device, World};

/// A pipe whose reader has gone, as after `| head`.
fn unread() -> Stdio {
    io::pipe().unwrap().1.into()
}

fn full_disk() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

fn status_printing_to(output: Stdio, device: &Device, line: &str) -> Option<i32> {
    device.command(line).stdout(output).output().unwrap().status.code()
}

#[test]
fn a_revocation_that_nobody_reads_exits_with_0_only_when_done() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    world.set_outage(true);
    assert_eq!(status_printing_to(unread(), &desk, "revoke laptop --timeout 5s"), Some(75));
    world.set_outage(false);
    assert_eq!(status_printing_to(unread(), &desk, "revoke laptop"), Some(0));
    assert_eq!(desk.state_of("news", "laptop"), ["revoked"]);
}

#[test]
fn a_log_on_a_full_disk_does_not_stop_the_syncing() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let mut daemon = laptop.command("run --timeout 2m").stdout(full_disk()).spawn().unwrap();
    laptop.sees("news/draft.txt", "first words");
    daemon.kill().and_then(|()| daemon.wait()).unwrap();
}

#[test]
fn no_space_is_created_if_its_kit_cannot_be_printed() {
    let world = World::new();
    let desk = world.device("ana/desk");
    let create = format!("create news --staleness 0s --store {}", world.urls()[0]);
    for output in [unread(), full_disk()] {
        assert_eq!(status_printing_to(output, &desk, &create), Some(1));
        assert!(desk.json("status").is_empty());
    }
    desk.ok(&create);
}

#[test]
fn naming_a_subfolder_never_acts_on_the_whole_space() {
    let world = World::new();
    let desk = world.founder();
    desk.write("news/public/notice.txt", "for outsiders");
    for command in ["invite", "forget --force", "travel --force", "deletions --confirm"] {
        assert!(desk.exits(2, &format!("{command} news/public")).err.contains("only part"));
    }
    desk.ok("invite news/public/..");
    assert!(desk.exits(0, "ls news/pubic").err.contains("nothing at pubic"));
}

#[test]
fn a_new_store_is_never_reached_around_the_users_proxy() {
    let world = World::new();
    let mut desk = world.device("ana/desk");
    let _daemon = desk.daemon();
    // The daemon has no proxy, and the command is refused before anything is dialled.
    desk.env = vec![("ALL_PROXY", "socks5://127.0.0.1:9050")];
    let create = format!("create news --store {}", world.urls()[0]);
    assert!(desk.exits(1, &create).err.contains("not through your proxy"));
    assert!(desk.ok("service").contains("\nEnvironment=\"all_proxy=socks5://127.0.0.1:9050\"\n"));
}

#[test]
fn a_service_is_told_where_certificates_and_rclones_settings_are_and_no_password() {
    let world = World::new();
    let mut desk = world.device("ana/desk");
    let kept =
        [("PATH", "/bin"), ("SSL_CERT_DIR", "/a:/b"), ("RCLONE_PASSWORD_COMMAND", "pass rclone")];
    desk.env =
        [&kept[..], &[("RCLONE_CONFIG", "my.conf"), ("RCLONE_CONFIG_PASS", "hush")]].concat();
    let said = desk.exits(0, "service");
    for (name, value) in kept {
        assert!(said.out.contains(&format!("\nEnvironment=\"{name}={value}\"\n")), "{}", said.out);
    }
    assert!(said.out.contains("\"RCLONE_CONFIG=/"));
    assert!(said.err.contains("RCLONE_CONFIG_PASS") && !(said.out + &said.err).contains("hush"));
}

#[test]
fn a_file_with_the_kits_of_two_spaces_recovers_neither() {
    let world = World::new();
    let (desk, spare) = (world.device("ana/desk"), world.device("ana/spare"));
    let (news, sources) = (world.create(&desk, "news"), world.create(&desk, "sources"));
    spare.write("kits.txt", &format!("News: {news}\r\nSources: {sources}\r\n"));
    assert!(spare.exits(1, "recover sources --kit-file kits.txt").err.contains("several"));
    spare.write("kits.txt", &format!("My Cranny kit: {sources}\r\nAgain: {sources}\r\n"));
    spare.ok("recover sources --kit-file kits.txt");
}

#[test]
fn opening_a_link_replaces_only_a_regular_file() {
    let world = World::new();
    let desk = world.founder();
    let link = &desk.json("share news/draft.txt")[0]["link"];
    let _socket = UnixListener::bind(desk.dir.join("out")).unwrap();
    desk.exits(2, &format!("open {} out", link.as_str().unwrap()));
}

#[test]
fn a_sync_that_could_not_write_a_file_is_not_finished() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    laptop.ok("sync");
    desk.write("news/film", &"frame".repeat(4 << 20));
    desk.ok("sync");
    // No file may grow past 8 MiB or less, whatever the shell's block size.
    let mut limited = Command::new("/bin/sh");
    limited.args(["-c", "trap '' XFSZ; ulimit -f 8192; exec \"$0\" sync"]);
    limited.arg(env!("CARGO_BIN_EXE_cranny")).env_clear().env("HOME", &laptop.dir);
    assert_eq!(limited.output().unwrap().status.code(), Some(75));
    laptop.ok("sync");
    assert_eq!(laptop.read("news/film"), desk.read("news/film"));
}

#[test]
fn evict_says_what_it_did_not_remove() {
    let world = World::new();
    let desk = world.founder();
    desk.write("news/sources/names.txt", "saved");
    desk.write("news/sources/names.txt~", "an editor's backup");
    assert!(desk.exits(0, "evict news/suorces").err.contains("nothing at suorces"));
    assert!(desk.exits(0, "evict news/sources").err.contains("STILL HERE"));
    assert_eq!(desk.exits(0, "evict news/draft.txt").err, "");
}
