//! A quick fixed set of drawn runs. `cranny-lab sim` runs any number.

use std::sync::Arc;

use cranny_engine::Safeguard;
use cranny_sim::{Options, Threat, Trick, run_seed, sweep};

const THREADS: usize = 4;

#[test]
fn the_first_seeds_keep_every_promise() {
    for (threat, totals) in sweep(0..64, THREADS, &Options::default(), |_, _| {}) {
        assert_eq!(totals.failed, [].into(), "against {threat}");
        assert!(totals.saved > 0 && totals.done > 0, "the runs did nothing: {totals:?}");
        let tricks = Trick::ALL.iter().filter(|trick| totals.rare.contains_key(trick.told()));
        assert_eq!(tricks.count(), if threat == Threat::Thief { Trick::ALL.len() } else { 0 });
    }
}

#[test]
fn a_seed_replays_exactly() {
    let runs = || (64..70).map(|seed| run_seed(seed, &Options::default())).collect::<Vec<_>>();
    // Another thread has other hash keys, addresses and thread-local generators.
    let (first, second) = (runs(), std::thread::spawn(runs).join().unwrap());
    assert_eq!(first, second);
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
}

#[test]
fn drawn_runs_notice_a_missing_safeguard() {
    let adapt =
        Arc::new(|env: &mut cranny_engine::Env| env.sabotage = Some(Safeguard::StalenessWait));
    let options = Options { adapt: Some(adapt), ..Options::default() };
    let totals = sweep(0..16, THREADS, &options, |_, _| {});
    let mut failures = totals.values().flat_map(|totals| totals.failed.values());
    assert!(failures.any(|why| why.starts_with("Revocation is broken")));
}
