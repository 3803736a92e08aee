//! `replay` through its command line.

use std::{fs, process::Command};

use cranny_lab::{
    check::Report,
    record::{self, Fact},
};
use tempfile::TempDir;

use crate::newsroom::{CRANNY, LAB};

/// Runs the lab, and gives whether it succeeded and its report.
fn lab(dir: &TempDir, args: &[&str]) -> (bool, Report) {
    let output = Command::new(LAB).args(args).current_dir(dir).output().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let last = output.stdout.trim_ascii().rsplit(|byte| *byte == b'\n').next().unwrap();
    (output.status.success(), serde_json::from_slice(last).unwrap())
}

#[test]
fn every_operation_replays_and_the_doctored_record_fails() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("trace"), include_str!("every-operation.jsonl")).unwrap();
    let (held, report) = lab(&dir, &["replay", "trace", "--record", "record.zst"]);
    assert!(held, "{report:?}");
    assert!(report.saved >= 10 && report.sightings > 0 && report.audited > 0, "{report:?}");
    assert_eq!((report.cracks, report.pending, report.errors), (4, 0, 0));
    assert!(report.visits >= 2 && report.compactions == 1, "{report:?}");
    assert!(report.misses > 0 && report.bytes_moved > 0 && report.requests_per_device_s > 0.0);

    let mut entries = record::read(&[dir.path().join("record.zst")]).unwrap();
    entries.retain(|entry| !matches!(entry.fact, Fact::Deleted { .. }));
    record::write(&dir.path().join("doctored"), &entries).unwrap();
    let (held, report) = lab(&dir, &["check", "doctored"]);
    assert!(!held && report.false_done > 0, "{report:?}");
}

#[test]
fn an_admin_is_revoked_during_a_compaction_and_a_blob_that_stays_is_noticed() {
    let dir = TempDir::new().unwrap();
    let trace = include_str!("admin-revoked-during-compaction.jsonl");
    fs::write(dir.path().join("trace"), trace).unwrap();
    let (held, report) = lab(&dir, &["replay", "trace", "--record", "record"]);
    assert!(held && report.pending == 0, "{report:?}");

    let mut entries = record::read(&[dir.path().join("record")]).unwrap();
    crate::census::assert_is_whole(&cranny_lab::check::check(&entries).unwrap().census);
    let table = cranny_lab::phases::Table::of(&entries).to_string();
    for row in ["adopting keys", "reading closing", "control get"] {
        assert!(table.lines().any(|line| line.starts_with(row)), "{row} is not in {table}");
    }
    let end = entries.iter().position(|entry| matches!(entry.fact, Fact::Ended)).unwrap();
    assert!(!entries[end..].iter().any(|entry| matches!(entry.fact, Fact::Authored { .. })));

    let blob = entries.iter().find_map(|entry| match entry.fact {
        Fact::Stored { by: Some(0), name, content: true, .. } => Some(name),
        _ => None,
    });
    entries.retain(|entry| !matches!(entry.fact, Fact::Deleted { name, .. } if Some(name) == blob));
    record::write(&dir.path().join("doctored"), &entries).unwrap();
    let (held, report) = lab(&dir, &["check", "doctored"]);
    assert!(!held && report.false_done > 0, "{report:?}");
}

#[test]
fn the_user_of_a_restored_disk_confirms_her_own_deletion() {
    for program in [&[][..], &["--program", CRANNY.to_str().unwrap()]] {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("trace"), include_str!("deletion-after-restore.jsonl")).unwrap();
        let (held, report) = lab(&dir, &[&["replay", "trace"], program].concat());
        assert!(held && (report.saved, report.queued) == (3, 0), "{report:?}");
    }
}

#[test]
fn bystanders_see_every_save_and_keep_no_file() {
    let dir = TempDir::new().unwrap();
    let args =
        "trace calm --devices 2 --bystanders 3 --stale 0 --rate 1 --seconds 4 --documents 20";
    let trace = Command::new(LAB).args(args.split(' ')).output().unwrap();
    fs::write(dir.path().join("trace"), trace.stdout).unwrap();
    let (held, report) = lab(&dir, &["replay", "trace", "--record", "record"]);
    assert!(held && report.devices == 5 && report.sightings >= 4, "{report:?}");
    let entries = record::read(&[dir.path().join("record")]).unwrap();
    let is_bare = |fact: &Fact| matches!(fact, Fact::Held { files, .. } if files.is_empty());
    assert_eq!(entries.iter().filter(|entry| is_bare(&entry.fact)).count(), 3);
}

#[test]
fn a_space_with_a_lender_replays_and_fails_if_its_loans_are_not_recalled() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("trace"), include_str!("lenders.jsonl")).unwrap();
    let (held, report) = lab(&dir, &["replay", "trace", "--record", "record"]);
    assert!(held, "{report:?}");
    assert_eq!((report.misses, report.pending, report.audited), (0, 0, 3));
    assert!(report.opened_s.max > 0.0 && report.moved_s.max >= report.done_s.max, "{report:?}");

    let mut entries = record::read(&[dir.path().join("record")]).unwrap();
    let started = entries.iter().find(|it| matches!(it.fact, Fact::Started(_))).unwrap().t;
    let vaulted = entries.iter().filter_map(|entry| match entry.fact {
        Fact::Stored { name, by: Some(0), content: true, .. } if entry.t < started => Some(name),
        _ => None,
    });
    let vaulted = Vec::from_iter(vaulted);
    entries.retain(|it| !matches!(it.fact, Fact::Deleted { name, .. } if vaulted.contains(&name)));
    record::write(&dir.path().join("doctored"), &entries).unwrap();
    let (held, report) = lab(&dir, &["check", "doctored"]);
    assert!(!held && report.false_done > 0, "{report:?}");
}

#[test]
fn every_operation_replays_on_the_real_program_and_the_doctored_record_fails() {
    let dir = TempDir::new().unwrap();
    // Where every device follows everything, the folders show when all have settled.
    let trace = include_str!("every-operation.jsonl").replace(r#""1": ["desk/"], "2": []"#, "");
    fs::write(dir.path().join("trace"), trace).unwrap();
    let args = ["replay", "trace", "--record", "record", "--program", CRANNY.to_str().unwrap()];
    let (held, report) = lab(&dir, &args);
    assert!(held, "{report:?}");
    assert!(report.saved >= 10 && report.arrivals > 0 && report.statuses > 0, "{report:?}");
    assert_eq!((report.cracks, report.pending), (4, 0));
    assert!(report.audited > 0 && report.visits >= 2 && report.compactions == 1, "{report:?}");

    let mut entries = record::read(&[dir.path().join("record")]).unwrap();
    entries.retain(|entry| !matches!(entry.fact, Fact::Landed { .. }));
    record::write(&dir.path().join("doctored"), &entries).unwrap();
    let (held, report) = lab(&dir, &["check", "doctored"]);
    assert!(!held && report.false_safe > 0, "{report:?}");
}
