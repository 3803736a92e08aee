use cranny_format::chain::{Past, Record, Reset};

use super::*;
use crate::roster::Refusal::{self, *};

fn refusal(chain: &Chain, signer: DeviceId, change: Change) -> Option<Refusal> {
    chain.with(signer, change).err()
}

/// A space of format 1 with epochs 1 and 2, whose writer went before the second.
fn upgrade() -> Change {
    let past =
        Past { epochs: vec![epoch(1), epoch(2)], held: [(WRITER, 1)].into(), roots: Vec::new() };
    let admit = vec![admission(ANA, Role::Admin, &[KIT]), admission(WRITER, Role::Writer, &[ANA])];
    Change::Upgrade(past, Rotation { admit, ..rotation(3, &[WRITER]) })
}

#[test]
fn a_record_must_name_the_one_before_it() {
    let record = Record { previous: founded().head(), signer: ANA, change: rotate(2, &[]) };
    let longer = after(&founded(), [(ANA, rotate(1, &[]))]);
    assert_eq!(longer.extend(record.clone()).err(), Some(OutOfPlace));
    assert!(founded().extend(record).is_ok());
}

#[test]
fn only_the_kit_and_those_who_are_admins_now_may_sign() {
    let chain = after(&founded(), [(ANA, rotate(1, &[BEN])), (ANA, set_role(2, CY, Role::Writer))]);
    for signer in [BEN, CY, WRITER, JOINER] {
        assert_eq!(refusal(&chain, signer, rotate(3, &[])), Some(NotAnAdmin), "{signer:?}");
    }
    assert_eq!(Vec::from_iter(chain.roster().signers()), [ANA, KIT]);
    assert_eq!(refusal(&chain, KIT, rotate(3, &[])), None);
}

#[test]
fn a_record_names_only_devices_that_are_in() {
    let chain = after(&founded(), [(ANA, rotate(1, &[WRITER]))]);
    assert_eq!(refusal(&chain, ANA, admit(JOINER, &[WRITER])), Some(NotIn(WRITER)));
    assert_eq!(refusal(&chain, ANA, rotate(2, &[JOINER])), Some(NotIn(JOINER)));
    assert_eq!(refusal(&chain, ANA, set_role(2, JOINER, Role::Admin)), Some(NotIn(JOINER)));
    assert_eq!(refusal(&chain, ANA, rotate(2, &[KIT])), Some(NotIn(KIT)));
}

#[test]
fn nothing_lets_a_revoked_device_back_in() {
    let chain = after(&founded(), [(ANA, rotate(1, &[WRITER]))]);
    for id in [WRITER, BEN, KIT] {
        assert_eq!(refusal(&chain, ANA, admit(id, &[])), Some(AdmittedBefore(id)));
    }
    let promoted = after(&chain, [(ANA, set_role(2, WRITER, Role::Admin))]);
    assert!(!promoted.roster().is_in(WRITER) && !promoted.roster().may_sign(WRITER));
}

#[test]
fn only_a_rotation_makes_an_admin() {
    let admit = vec![admission(JOINER, Role::Admin, &[])];
    assert_eq!(refusal(&founded(), ANA, Change::Admit(admit.clone())), Some(AdmitsAnAdmin));
    let chain = after(&founded(), [(ANA, Change::Rotate(Rotation { admit, ..rotation(1, &[]) }))]);
    assert!(chain.roster().may_sign(JOINER));
}

#[test]
fn a_signer_does_not_revoke_itself_even_through_its_sponsor() {
    assert_eq!(refusal(&founded(), ANA, rotate(1, &[ANA])), Some(RevokesItsSigner));
    let chain =
        after(&founded(), [(ANA, admit(JOINER, &[])), (ANA, set_role(1, JOINER, Role::Admin))]);
    assert_eq!(refusal(&chain, JOINER, rotate(2, &[ANA])), Some(RevokesItsSigner));
}

#[test]
fn an_admin_other_than_the_kit_remains() {
    assert_eq!(refusal(&founded(), KIT, rotate(1, &[ANA, BEN, CY])), Some(LeavesNoAdmin));
    let alone = after(&founded(), [(ANA, rotate(1, &[BEN, CY]))]);
    assert_eq!(refusal(&alone, ANA, set_role(2, ANA, Role::Writer)), Some(LeavesNoAdmin));
}

#[test]
fn no_epoch_begins_twice() {
    let chain = after(&founded(), [(ANA, rotate(1, &[]))]);
    assert_eq!(refusal(&chain, ANA, rotate(0, &[])), Some(ReusesAnEpoch));
    let reset = Reset { epochs: epochs(&[1]), ..Reset::default() };
    assert_eq!(refusal(&chain, ANA, Change::Reset(reset, rotation(2, &[]))), Some(ReusesAnEpoch));
}

#[test]
fn a_reset_counts_no_more_rotations_than_there_are_epochs() {
    let counting = |count| {
        let reset = Reset { rotations: [(BEN, count)].into(), ..Reset::default() };
        refusal(&founded(), ANA, Change::Reset(reset, rotation(1, &[])))
    };
    assert_eq!(counting(1), None);
    assert_eq!(counting(u32::MAX), Some(OverstatesRotations));
}

#[test]
fn an_epoch_is_closed_only_once_it_is_followed() {
    let chain = after(&founded(), [(ANA, rotate(1, &[]))]);
    for early in [close(&[1]), close(&[9])] {
        assert_eq!(refusal(&chain, ANA, early), Some(EndsAnEpochEarly));
    }
    assert_eq!(after(&chain, [(ANA, close(&[0]))]).roster().open_epochs(), epochs(&[1]));
}

#[test]
fn a_revoked_admins_word_that_an_epoch_has_ended_counts_for_nothing() {
    let chain = after(&founded(), [(BEN, rotate(1, &[WRITER])), (BEN, close(&[0]))]);
    assert_eq!(chain.roster().open_epochs(), epochs(&[1]));
    let chain = after(&chain, [(ANA, rotate(2, &[BEN]))]);
    assert_eq!(chain.roster().open_epochs(), epochs(&[0, 1, 2]));
}

#[test]
fn a_device_goes_with_its_sponsor_or_its_admitter_unless_it_is_spared() {
    let guest = device(6);
    let chain =
        after(&founded(), [(BEN, admit(JOINER, &[WRITER])), (ANA, admit(guest, &[JOINER]))]);
    assert_eq!(revoked(&after(&chain, [(ANA, rotate(1, &[WRITER]))])), [WRITER, JOINER, guest]);
    assert_eq!(revoked(&after(&chain, [(ANA, rotate(1, &[BEN]))])), [BEN, JOINER, guest]);

    let sparing = |number| {
        let revoke = [(WRITER, [JOINER].into())].into();
        (ANA, Change::Rotate(Rotation { revoke, ..rotation(number, &[]) }))
    };
    assert_eq!(revoked(&after(&chain, [sparing(1)])), [WRITER]);
    let later = after(&chain, [sparing(1), (ANA, rotate(2, &[WRITER])), sparing(3)]);
    assert_eq!(revoked(&later), [WRITER, JOINER, guest], "a later record only spares fewer");
}

#[test]
fn an_upgrade_is_the_first_record_of_an_empty_founding_and_no_other() {
    let empty = found(Rotation::default());
    assert_eq!(refusal(&empty, KIT, rotate(1, &[])), Some(OutOfPlace));
    assert_eq!(refusal(&founded(), ANA, upgrade()), Some(OutOfPlace));
    assert_eq!(refusal(&after(&empty, [(ANA, upgrade())]), ANA, upgrade()), Some(OutOfPlace));
    for outsider in [WRITER, JOINER] {
        assert_eq!(refusal(&empty, outsider, upgrade()), Some(RevokesItsSigner));
    }
}

#[test]
fn an_upgrade_keeps_the_epochs_and_how_many_a_revoked_device_held() {
    let chain = after(&found(Rotation::default()), [(ANA, upgrade())]);
    let roster = chain.roster();
    assert_eq!((roster.epoch(), roster.open_epochs()), (epoch(3), epochs(&[1, 2, 3])));
    assert_eq!(revoked(&chain), [WRITER]);
    assert_eq!(Vec::from_iter(roster.epochs_held_by(WRITER)), [epoch(1)]);
    assert_eq!(roster.devices()[&ANA].signer, KIT);
}

#[test]
fn an_upgrade_replaces_what_was_presumed() {
    let Change::Upgrade(past, mut rotation) = upgrade() else { unreachable!() };
    rotation.admit.push(admission(JOINER, Role::Admin, &[ANA]));
    let empty = found(Rotation::default());
    let presumed = empty.presuming(&past, &rotation);
    assert!(presumed.roster().is_in(JOINER));
    let [from_presumed, from_empty] = [presumed, empty].map(|it| after(&it, [(ANA, upgrade())]));
    assert_eq!(from_presumed.roster(), from_empty.roster());
}
