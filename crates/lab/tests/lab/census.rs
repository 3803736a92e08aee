//! `census` through its command line.

use std::process::Command;

use cranny_lab::census::{Census, Role, Verb};
use serde_json::Value;

use crate::newsroom::LAB;

/// Asserts that saves, reads and a move were told apart, and a revocation followed from end to end.
pub fn assert_is_whole(census: &Census) {
    let classes = &census.revoking.counts.classes;
    // Only the random names that try a store have no class, and nothing is stored under those.
    let mut unknown =
        classes.get("other").into_iter().flatten().flat_map(|(_, roles)| roles.values());
    assert!(unknown.all(|count| count.objects == 0), "{census}");
    assert!(classes["share"][&Verb::Get][&Role::Admin].bytes > 0, "{census}");
    assert!(classes["blob"][&Verb::Delete][&Role::Mover].requests > 0, "{census}");
    let steps = &census.revocations[0].steps;
    let first = |what| steps.iter().find(|step| step.what == what).expect(what).first;
    assert!(["requested", "committed", "drained", "closed"].map(first).is_sorted(), "{census}");
}

fn report_of(args: &str) -> Value {
    let output = Command::new(LAB).args(args.split_whitespace()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn a_lender_vaults_and_the_stores_limits_slow_saves() {
    let small = "census --devices 4 --admins 1 --stores 3 --warm-up 5s --revocations 0";
    let run = |more: &str| report_of(&format!("{small} {more}"));
    let save_time = |report: Value| report["saved_s"]["p99"].as_f64().unwrap();
    let plain = run("--calm 30s");
    assert_eq!(plain["vaulted_bytes"], 0);
    assert!(run("--calm 200s --lenders 1 --vault-after 20s")["vaulted_bytes"].as_u64() > Some(0));
    let plain = save_time(plain);
    for limit in ["--byte-limit 8000", "--connection-limit 1"] {
        assert!(save_time(run(&format!("--calm 30s {limit}"))) > 1.5 * plain, "{limit}");
    }
}

#[test]
fn a_simulated_space_is_counted_by_class_and_role() {
    let args = "census --devices 5 --admins 2 --warm-up 5s --calm 10s --revocations 1 --stale 1s";
    let report = report_of(args);
    let census: Census = serde_json::from_value(report["census"].clone()).unwrap();
    assert_is_whole(&census);
    let puts = &census.calm.counts.classes["blob"][&Verb::Put];
    assert_eq!(Vec::from_iter(puts.keys()), [&Role::Writer]);
    assert!(report["late"] == 0 && report["seen_background_s"]["max"].as_f64() > Some(0.0));
}
