//! `cranny demo`, which checks its own claims.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::Stdio,
};

use crate::harness::World;

/// Runs the demo, and checks that it leaves no file and no process behind.
fn demo(interrupt_at: Option<&str>) -> (Option<i32>, String) {
    let (world, temporary) = (World::new(), tempfile::tempdir().unwrap());
    let mut command = world.unnamed("visitor").command("demo");
    let command = command.env("TMPDIR", temporary.path()).stdout(Stdio::piped());
    let mut demo = command.spawn().unwrap();
    let mut output = String::new();
    for line in BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap) {
        if interrupt_at.is_some_and(|text| line.contains(text)) {
            let pid = rustix::process::Pid::from_child(&demo);
            rustix::process::kill_process(pid, rustix::process::Signal::INT).unwrap();
        }
        output += &line;
    }
    let status = demo.wait().unwrap().code();
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
    assert!(!is_in_a_command_line(temporary.path()));
    (status, output)
}

fn is_in_a_command_line(path: &Path) -> bool {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let mut lines = processes.filter_map(|it| fs::read_to_string(it.path().join("cmdline")).ok());
    lines.any(|line| line.contains(path.to_str().unwrap()))
}

#[test]
fn the_demo_passes_its_checks_and_cleans_up() {
    let (status, output) = demo(None);
    assert_eq!(status, Some(0), "{output}");
    assert!(output.contains("CUT OFF") && output.contains("DONE"), "{output}");
    assert!(output.contains("by the card"), "{output}");
}

#[test]
fn an_interrupted_demo_cleans_up() {
    assert_eq!(demo(Some("joined")).0, Some(1));
}
