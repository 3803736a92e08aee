//! The diagnostic log.

use crate::harness::{Ended, World};

const STEPS: [&str; 9] = [
    "requested",
    "cut off",
    "decided",
    "committed",
    "drained",
    "closed",
    "job started",
    "pieces reported",
    "emptied",
];

#[test]
fn the_log_tells_each_step_of_a_revocation_and_names_nothing() {
    let world = World::new();
    let (desk, laptop) = (world.founder(), world.device("ben/laptop"));
    desk.admit(&laptop, "news", "", "");
    desk.write("news/whistleblower/interview.txt", "off the record");
    desk.ok("sync");
    assert_eq!(desk.exits(0, "--json role news laptop read-only").err, "", "it is off");

    let mut revoke = desk.command("--json revoke laptop");
    revoke.env("CRANNY_LOG", "1");
    let Ended { status, err: log, .. } = Ended::of(revoke);
    assert_eq!(status, Some(0), "{log}");
    for step in STEPS {
        assert!(log.contains(&format!("INFO {step} me=")), "no {step}: {log}");
    }
    assert!(log.contains("stage=Done"), "{log}");

    let words = Vec::from_iter(log.split(|c: char| !c.is_ascii_alphanumeric()));
    for name in ["news", "draft", "whistleblower", "interview", "txt", "ben", "laptop", "http"] {
        assert!(!words.contains(&name), "{name}: {log}");
    }
    // A key is a long word in any text encoding, and a list of numbers otherwise.
    assert_eq!(words.iter().find(|word| word.len() > 16), None, "{log}");
    assert!(!log.contains(['[', '/']), "{log}");
}
