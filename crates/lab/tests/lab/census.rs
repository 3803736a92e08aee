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

#[test]
fn a_simulated_space_is_counted_by_class_and_role() {
    let args = "census --devices 5 --admins 2 --warm-up 5s --calm 10s --revocations 1 --stale 1s";
    let output = Command::new(LAB).args(args.split(' ')).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let census: Census = serde_json::from_value(report["census"].clone()).unwrap();
    assert_is_whole(&census);
    let puts = &census.calm.counts.classes["blob"][&Verb::Put];
    assert_eq!(Vec::from_iter(puts.keys()), [&Role::Writer]);
    assert!(report["late"] == 0 && report["seen_background_s"]["max"].as_f64() > Some(0.0));
}
