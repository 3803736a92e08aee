//! Replays that are split as they would be over several machines.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::Path,
    process::{Child, Command, Stdio},
};

use cranny_lab::{
    check,
    record::{self, Fact, Fault},
    store::StoreProcess,
};
use cranny_store::server::Faults;
use serde_json::Value;
use tempfile::TempDir;

use crate::newsroom::LAB;

/// Device 1 fetches a blob that has three copies, and is revoked.
const TRACE: &str = r#"{"setup": {"stores": 3, "devices": 4, "admins": [0]}}
{"t": -1, "op": "write", "device": 0, "path": "a", "size": 5000, "seed": 1}
{"t": 0, "op": "write", "device": 2, "path": "b", "size": 5000, "seed": 2}
{"t": 1, "op": "revoke", "by": 0, "device": 1}
{"t": 15, "op": "wait"}
"#;

fn store(dir: &TempDir, name: &str, address: SocketAddr) -> StoreProcess {
    let (objects, log) = (dir.path().join(name), dir.path().join(format!("{name}.log")));
    StoreProcess::start(Path::new(LAB), address, &objects, Some(&log), &Faults::default()).unwrap()
}

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

/// Starts share `index` of `count` of a command.
fn share(dir: &TempDir, meeting: &StoreProcess, [index, count]: [usize; 2], line: &str) -> Child {
    let mut command = Command::new(LAB);
    command.args(line.split(' ')).args(["--meet", meeting.url(), "--share"]);
    command.arg(format!("{index}/{count}")).current_dir(dir);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Waits for a share to succeed, and gives its output.
fn finish(share: Child) -> String {
    let output = share.wait_with_output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{said}{}", String::from_utf8_lossy(&output.stderr));
    said
}

#[test]
fn an_outside_outage_is_recorded_and_copies_are_traced_across_machines() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("trace"), TRACE).unwrap();
    let meeting = store(&dir, "meeting", any_port());
    let mut stores = Vec::from_iter(["0", "1", "2"].map(|name| store(&dir, name, any_port())));
    let urls: Vec<_> = stores.iter().map(|store| store.url().to_owned()).collect();
    let replay = format!("replay trace --watch-stores --store {}", urls.join(","));
    let [mut first, second] =
        [0, 1].map(|no| share(&dir, &meeting, [no, 2], &format!("{replay} --record share-{no}")));

    let mut progress = BufReader::new(first.stderr.take().unwrap()).lines();
    let mut wait_for = |text| assert!(progress.any(|line| line.unwrap().contains(text)), "{text}");
    wait_for("The clock starts");
    stores.truncate(1);
    wait_for("these stores are out: {1, 2}");
    for no in [1, 2] {
        stores.push(store(&dir, &no.to_string(), urls[no]["http://".len()..].parse().unwrap()));
    }
    let _outputs = [first, second].map(finish);
    let served = |no| format!("served trace {no}.log --record store-{no}");
    let _outputs = [0, 1, 2].map(|no| share(&dir, &meeting, [no, 3], &served(no))).map(finish);

    let parts = ["share-0", "share-1", "store-0", "store-1", "store-2"];
    let entries = record::read(&parts.map(|part| dir.path().join(part))).unwrap();
    let report = check::check(&entries).unwrap();
    assert!(report.breaches().is_empty() && report.pending == 0, "{report:?}");
    for on in [true, false] {
        let fact = Fact::Fault { fault: Fault::Partitioned(0), on };
        assert!(entries.iter().any(|entry| entry.fact == fact), "{fact:?}");
    }
    // Device 1 fetched its blobs from one store each, yet every store accounts for its copy.
    let deleters = |store| {
        entries
            .iter()
            .any(|entry| matches!(entry.fact, Fact::Deleted { store: at, .. } if at == store))
    };
    assert!((0..3).all(deleters));
}

#[test]
fn a_replay_resumes_from_an_interrupted_load_and_only_once() {
    let dir = TempDir::new().unwrap();
    let write = |name, setup, event| {
        let setup = format!(r#"{{"setup": {{"stores": 1, "devices": 2, {setup}}}}}"#);
        fs::write(dir.path().join(name), format!("{setup}\n{event}\n")).unwrap();
    };
    let early = r#"{"t": -1, "op": "write", "device": 1, "path": "a", "size": 50, "seed": 1}"#;
    write("load", r#""rest_s": 1000000"#, early);
    write("timed", r#""rest_s": 0"#, r#"{"t": 0, "op": "read", "device": 0, "path": "a"}"#);
    let objects = store(&dir, "0", any_port());
    let replay = |meeting: &StoreProcess, line: &str| {
        share(&dir, meeting, [0, 1], &format!("replay --store {} {line}", objects.url()))
    };

    let meeting = store(&dir, "first meeting", any_port());
    let mut load = replay(&meeting, "load --keep --dir .");
    let mut progress = BufReader::new(load.stderr.take().unwrap()).lines().map(Result::unwrap);
    let kept = progress.find_map(|line| Some(line.strip_prefix("Keeping ")?.to_owned())).unwrap();
    assert!(progress.any(|line| line.contains("Resting")));
    assert!(Command::new("kill").arg(load.id().to_string()).status().unwrap().success());
    load.wait().unwrap();

    let (meeting, line) =
        (store(&dir, "second meeting", any_port()), format!("timed --resume {kept}"));
    let report: Value = serde_json::from_str(&finish(replay(&meeting, &line))).unwrap();
    assert_eq!((&report["audited"], &report["misses"]), (&1.into(), &0.into()), "{report}");
    let again = replay(&meeting, &line).wait_with_output().unwrap();
    assert!(String::from_utf8(again.stderr).unwrap().contains("the clock has already run"));
}

#[test]
fn a_cooperative_checks_every_space_against_every_machines_stores() {
    let dir = TempDir::new().unwrap();
    let meeting = store(&dir, "meeting", any_port());
    let line = "cooperative --devices 20 --stores 2 --ramp 1s --rest 0s --together 30s --seed 5 --revoking 1";
    let [first, _] = [0, 1].map(|no| share(&dir, &meeting, [no, 2], line)).map(finish);
    let summary: Value = serde_json::from_str(first.lines().last().unwrap()).unwrap();
    assert_eq!((&summary["devices"], &summary["stores"]), (&20.into(), &4.into()), "{summary}");
    for measure in ["cracks", "done_max_s", "gets_per_device_s"] {
        assert!(summary[measure].as_f64().unwrap() > 0.0, "{summary}");
    }
}
