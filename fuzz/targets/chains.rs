//! Commits as a store could alter them, and chains as stolen devices could sign them.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/format/tests/format/samples/mod.rs"]
mod samples;

use std::sync::LazyLock;

use cranny_format::{
    Signed, SpaceId,
    chain::{Change, Commit, Record, Rotation},
    decode,
    epoch::{Epoch, EpochId},
    keys::DeviceKeys,
};
use cranny_protocol::{
    chain::{Chain, Choice},
    proven::Proven,
};
use samples::{admin, chain, kit, laptop, space};

/// Changes, each with its signer's index in [`SIGNERS`].
type Steps = Vec<(u8, Change)>;

/// Forks with more sides take cubic time, and show nothing new.
const SIDES_MAX: usize = 4;

static SPACE: LazyLock<SpaceId> = LazyLock::new(space);
static SIGNERS: LazyLock<[DeviceKeys; 3]> = LazyLock::new(|| [admin(), laptop(), kit()]);
/// A founded chain and an upgraded one. They hold all that a fuzzer cannot sign.
static GENUINE: LazyLock<[Proven; 2]> = LazyLock::new(|| {
    [chain::commit().history, chain::upgraded()].map(|it| Proven::new(*SPACE, it, None).unwrap())
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    match input.split_first() {
        Some((0, bytes)) => decode(bytes).into_iter().for_each(check_commit),
        Some((1, bytes)) => decode(bytes).into_iter().for_each(check_fork),
        _ => {}
    }
});

/// Without a key, nothing is proven but the beginning of a genuine chain.
fn check_commit(Commit { epoch, history }: Commit) {
    for known in [None, Some(&GENUINE[0]), Some(&GENUINE[1])] {
        let Ok(proven) = Proven::new(*SPACE, history.clone(), known) else { continue };
        assert!(GENUINE.iter().any(|genuine| genuine.up_to(proven.chain().head()).is_some()));
        if proven.vouches_for(&epoch) {
            assert_eq!(epoch.settings, chain::second_terms().settings);
        }
    }
}

/// Whatever admins sign, no device gives up a revocation, and a reset ends the fork for every side.
fn check_fork((terms, is_upgraded, shared, sides): (Epoch, bool, Steps, Vec<Steps>)) {
    let base = grow(GENUINE[usize::from(is_upgraded)].first(0), shared);
    let sides = sides.into_iter().take(SIDES_MAX).map(|steps| grow(base.clone(), steps));
    let sides = Vec::from_iter(sides.filter(|side| side.len() > 0));
    // A device compares only the chains that it has been able to prove from its own.
    let is_comparable = |side: &Proven| Proven::new(*SPACE, side.history().clone(), sides.first());
    let chains = sides.iter().filter(|side| is_comparable(side).is_ok()).map(Proven::chain);
    let chains = Vec::from_iter(chains);
    for side in &sides {
        let again = Proven::new(*SPACE, side.history().clone(), None).unwrap();
        assert_eq!(again.roster(), side.roster());
        side.vouches_for(&terms);
    }
    for own in &chains {
        match own.choose(&chains) {
            Choice::Stay => {}
            Choice::Follow(index) => assert!(keeps_revocations(chains[index], own)),
            Choice::Fork => check_resets(own, &chains),
        }
    }
}

fn check_resets(own: &Chain, sides: &[&Chain]) {
    let wish = Rotation { epoch: EpochId { depth: 9, tag: *b"the next" }, ..Rotation::default() };
    for ended in SIGNERS.iter().filter_map(|it| own.reset(it.id(), sides, wish.clone())) {
        assert!(keeps_revocations(&ended, own));
        assert_eq!(ended.choose(sides), Choice::Stay);
    }
}

/// Signs each change in turn, and leaves out those that are refused.
fn grow(start: Proven, steps: Steps) -> Proven {
    steps.into_iter().fold(start, |before, (signer, change)| {
        let signer = &SIGNERS[usize::from(signer) % SIGNERS.len()];
        let record = Record { previous: before.chain().head(), signer: signer.id(), change };
        let signed = Signed::new(&record, *SPACE, signer);
        let Ok(after) = before.clone().extend(&signed, [&signer.identity()]) else { return before };
        let is_upgrade = matches!(record.change, Change::Upgrade(..));
        assert!(is_upgrade && before.len() == 0 || before.roster().may_sign(signer.id()));
        assert!(keeps_revocations(after.chain(), before.chain()));
        assert!(after.roster().signers().count() > 1, "only the kit can sign");
        after
    })
}

fn keeps_revocations(later: &Chain, earlier: &Chain) -> bool {
    earlier.roster().revoked().all(|device| !later.roster().is_in(device))
}
