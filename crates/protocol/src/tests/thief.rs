//! Whatever records a stolen admin signs, nothing panics and no revocation is undone.

use cranny_format::chain::{Past, Reset};
use proptest::{
    collection::{btree_map, btree_set, vec},
    prelude::*,
    sample::select,
};

use super::*;
use crate::chain::Choice;

fn any_device() -> impl Strategy<Value = DeviceId> {
    (0..8u8).prop_map(device)
}

fn any_epoch() -> impl Strategy<Value = EpochId> {
    (0..12u8).prop_map(epoch)
}

fn any_role() -> impl Strategy<Value = Role> {
    select(vec![Role::ReadOnly, Role::Writer, Role::Admin])
}

fn any_admissions() -> impl Strategy<Value = Vec<Admission>> {
    let parts = (any_device(), any_role(), vec(any_device(), 0..2));
    vec(parts.prop_map(|(id, role, sponsors)| admission(id, role, &sponsors)), 0..2)
}

fn any_rotation() -> impl Strategy<Value = Rotation> {
    let revoke = btree_map(any_device(), btree_set(any_device(), 0..2), 0..2);
    (any_epoch(), revoke, btree_map(any_device(), any_role(), 0..2), any_admissions()).prop_map(
        |(epoch, revoke, roles, admit)| Rotation {
            epoch,
            revoke,
            roles,
            admit,
            ..rotation(0, &[])
        },
    )
}

fn any_change() -> impl Strategy<Value = Change> {
    let counts = btree_map(any_device(), prop_oneof![0..3u32, Just(u32::MAX)], 0..2);
    let reset = (btree_set(any_epoch(), 0..2), counts).prop_map(|(epochs, rotations)| Reset {
        epochs,
        rotations,
        ..Reset::default()
    });
    let past = (vec(any_epoch(), 0..2), btree_map(any_device(), any::<usize>(), 0..2))
        .prop_map(|(epochs, held)| Past { epochs, held, roots: Vec::new() });
    prop_oneof![
        any_admissions().prop_map(Change::Admit),
        any_rotation().prop_map(Change::Rotate),
        btree_set(any_epoch(), 0..2).prop_map(Change::Close),
        (reset, any_rotation()).prop_map(|(reset, it)| Change::Reset(reset, it)),
        (past, any_rotation()).prop_map(|(past, it)| Change::Upgrade(past, it)),
    ]
}

fn keeps_revocations(later: &Chain, earlier: &Chain) -> bool {
    earlier.roster().revoked().all(|id| !later.roster().is_in(id))
}

/// The chain with those of these records that are not refused.
fn grow(mut chain: Chain, records: Vec<(DeviceId, Change)>) -> Chain {
    for (signer, change) in records {
        let Ok(next) = chain.with(signer, change) else { continue };
        assert!(chain.roster().may_sign(signer) && keeps_revocations(&next, &chain));
        assert!(next.roster().open_epochs().contains(&next.roster().epoch()));
        assert!(next.roster().signers().any(|id| id != KIT));
        assert!(next.covers(&chain));
        chain = next;
    }
    chain
}

proptest! {
    #[test]
    fn no_record_choice_or_reset_undoes_a_revocation(
        [common, ours, theirs] in prop::array::uniform3(vec((any_device(), any_change()), 0..40)),
    ) {
        let base = grow(founded(), common);
        let (ours, theirs) = (grow(base.clone(), ours), grow(base, theirs));
        if ours.choose(&[&theirs]) == Choice::Follow(0) {
            prop_assert!(keeps_revocations(&theirs, &ours));
        }
        for signer in ours.roster().signers() {
            let Some(reset) = ours.reset(signer, &[&theirs], rotation(99, &[])) else { continue };
            prop_assert!(keeps_revocations(&reset, &ours));
            prop_assert!(ours.covers(&theirs) || keeps_revocations(&reset, &theirs));
        }
    }
}
