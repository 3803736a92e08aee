//! A quick fixed set of drawn runs. `cranny-lab sim` runs any number.

use std::sync::Arc;

use cranny_engine::Safeguard;
use cranny_format::enrolment::Role;
use cranny_sim::{Options, Setup, Threat, Trick, run_seed, sweep};

use crate::script::{play, setup, team};

const THREADS: usize = 4;

#[test]
fn the_first_seeds_keep_every_promise() {
    for (threat, totals) in sweep(0..64, THREADS, &Options::default(), |_, _| {}) {
        assert_eq!(totals.failed, [].into(), "against {threat}");
        assert!(totals.saved > 0 && totals.done > 0, "the runs did nothing: {totals:?}");
        let forged = Trick::ALL.iter().any(|trick| totals.rare.contains_key(trick.told()));
        assert_eq!(forged, threat == Threat::Thief);
    }
}

/// Which tricks a few seeds draw is luck, and changes with every request that the engine makes.
#[test]
fn a_stolen_admin_plays_every_trick_and_every_promise_is_kept() {
    for trick in Trick::ALL {
        play(Setup { threat: Some(Threat::Thief), ..setup() }, async |cluster| {
            let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
            admin.write("plan", "a source").await.unwrap();
            stolen.mark_stolen();
            stolen.steal_keys();
            stolen.go_away();
            assert!(stolen.forge(trick).await.is_some(), "{trick:?} does not apply");
            admin.revoke_all(&[stolen], Some(0)).await.unwrap();
        });
    }
}

#[test]
fn the_first_seeds_keep_every_promise_with_lenders() {
    const FORGED: &str = "a thief forged a receipt";
    let options = Options { lenders: true, ..Options::default() };
    for (threat, totals) in sweep(0..24, THREADS, &options, |_, _| {}) {
        assert_eq!(totals.failed, [].into(), "against {threat}");
        assert!(totals.saved > 0 && totals.done > 0, "the runs did nothing: {totals:?}");
        assert!(threat == Threat::Thief || !totals.rare.contains_key(FORGED));
    }
    // Which seeds get that far changes with the engine.
    let options = Options { threat: Some(Threat::Thief), ..options };
    assert!((24..124).any(|seed| run_seed(seed, &options).rare.contains_key(FORGED)));
}

#[test]
fn the_first_seeds_keep_every_promise_through_keepers_routine_moves() {
    let options = Options { keepers: true, ..Options::default() };
    for (threat, totals) in sweep(0..18, THREADS, &options, |_, _| {}) {
        assert_eq!(totals.failed, [].into(), "against {threat}");
        for path in ["a bundle was vaulted", "a lender asked for a routine move"] {
            assert!(totals.rare.contains_key(path), "against {threat}, never: {path}");
        }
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
