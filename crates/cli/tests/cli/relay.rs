//! Commands beside a daemon, and beside each other.

use std::thread;

use crate::harness::{World, field, holds_text, lines, until};

#[test]
fn daemons_sync_and_serve_other_commands_under_a_long_home_path() {
    let world = World::new();
    let (desk, laptop) = (world.unnamed(&"long".repeat(40)), world.device("ben/laptop"));
    desk.ok("init desk");
    let (desk_daemon, laptop_daemon) = (desk.daemon(), laptop.daemon());
    assert!(desk.exits(1, "run").err.contains("already running"));
    world.create(&desk, "news");
    let invite = &desk.json("invite news")[0]["invite"];
    laptop.ok(&format!("join {} news", invite.as_str().unwrap()));
    desk.write("news/whistleblower.txt", "meet at noon");
    laptop.sees("news/whistleblower.txt", "meet at noon");
    assert_eq!(laptop.json("sync")[0]["state"], "in-sync");
    for daemon in [desk_daemon, laptop_daemon] {
        daemon.terminate();
        let log = daemon.finish(0);
        assert!(
            log.contains("opened") && !log.contains("whistleblower") && !log.contains("news"),
            "{log}"
        );
    }
    assert!(!holds_text(&laptop.home(), "whistleblower"));
}

#[test]
fn many_commands_at_once_all_finish() {
    let world = World::new();
    let desk = world.founder();
    thread::scope(|scope| {
        for line in ["sync", "status", "ls news", "devices", "invite news"].repeat(3) {
            let desk = &desk;
            scope.spawn(move || assert_eq!(desk.json(line).len(), 1, "{line}"));
        }
    });
}

#[test]
fn a_revocation_outlives_the_process_that_was_running_it() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let daemon = desk.daemon();
    desk.ok("sync");
    world.set_outage(true);
    let revoke = desk.start("--json revoke laptop --timeout 5m");
    revoke.wait_for("state");
    drop(daemon);
    // This may be served by the `revoke` process, or serve it for a moment.
    until("status to show the request", || desk.ok("status").contains("pending"));
    world.set_outage(false);
    assert_eq!(field(&lines(&revoke.finish(0)), "state"), ["pending", "cut-off", "done"]);
}

#[test]
fn times_are_in_the_users_zone_and_not_the_daemons() {
    let world = World::new();
    let mut desk = world.founder();
    desk.env = vec![("TZ", "HST10")];
    let _daemon = desk.daemon();
    desk.env = vec![("TZ", "JST-9")];
    let since = |when| desk.ok(&format!("exposure desk --since {when}"));
    assert!(since("2020-01-01T00:00:00Z").contains("since 2020-01-01 09:00:00"));
    assert!(since("2020-01-01T14:30").contains("since 2020-01-01 14:30:00"));
}

#[test]
fn a_suspended_daemon_is_named_and_does_not_hold_up_a_revocation() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    let daemon = desk.daemon();
    daemon.signal(rustix::process::Signal::STOP);
    assert!(desk.exits(75, "status --timeout 3s").err.contains("suspended"));
    desk.ok("revoke laptop --until cut-off");
    laptop.exits(77, "sync");
}

#[test]
fn a_daemon_answers_after_its_socket_is_removed_and_makes_it_again() {
    let world = World::new();
    let desk = world.founder();
    let _daemon = desk.daemon();
    let socket = desk.home().join("socket");
    std::fs::remove_file(&socket).unwrap();
    desk.ok("devices");
    until("the socket to be back", || socket.exists());
}

#[test]
fn a_daemon_that_is_stopped_answers_for_as_long_as_a_pairing_keeps_it() {
    let world = World::new();
    let desk = world.founder();
    let mut daemon = desk.daemon();
    let pair = desk.start("--json pair");
    pair.wait_for("code");
    daemon.terminate();
    until("`run` to end", || desk.ok("status").contains("is not running"));
    assert!(!daemon.has_ended());
    drop(pair);
    daemon.finish(0);
}
