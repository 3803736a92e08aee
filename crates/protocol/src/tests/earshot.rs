use super::*;
use crate::earshot::{Earshot, appointed_since};

/// Ana is the only admin of epoch 0, and has let in Ben, the writer and Cy, in that order.
fn sole() -> Chain {
    let admit_ana = vec![admission(ANA, Role::Admin, &[])];
    let founded = found(Rotation { admit: admit_ana, ..rotation(0, &[]) });
    after(&founded, [BEN, WRITER, CY].map(|id| (ANA, admit(id, &[]))))
}

/// Revokes Ana alone.
fn revoke_ana(number: u8) -> Change {
    let revoke = [(ANA, [BEN, WRITER, CY, JOINER].into())].into();
    Change::Rotate(Rotation { revoke, ..rotation(number, &[]) })
}

/// The epoch that the writer finds from this one, without Ana's grants.
fn found_from(chain: &Chain, known: u8, also: &[DeviceId]) -> EpochId {
    let also = also.iter().copied().collect();
    Earshot::of(chain).reach(WRITER, &epochs(&[known]), &also, |id| id != ANA).epoch
}

#[test]
fn a_device_follows_only_the_admins_that_it_knows_or_asks() {
    let chain = after(&sole(), [(ANA, set_role(1, BEN, Role::Admin)), (BEN, revoke_ana(2))]);
    assert_eq!(found_from(&chain, 0, &[]), epoch(0));
    assert_eq!(found_from(&chain, 1, &[]), epoch(2));
    assert_eq!(found_from(&chain, 0, &[BEN]), epoch(2));
    assert_eq!(appointed_since(&chain, WRITER), [BEN].into());
}

#[test]
fn every_device_hears_the_kit_and_whom_it_appoints() {
    let chain = after(&sole(), [(KIT, set_role(1, BEN, Role::Admin)), (BEN, revoke_ana(2))]);
    assert_eq!(found_from(&chain, 0, &[]), epoch(2));
    assert_eq!(appointed_since(&chain, WRITER), [].into());
}

#[test]
fn a_known_admin_leads_on_only_by_a_rotation_of_its_own() {
    let appointments = [(1, BEN), (2, CY)].map(|(at, id)| (ANA, set_role(at, id, Role::Admin)));
    let chain = after(&after(&sole(), appointments), [(CY, revoke_ana(3))]);
    assert_eq!(found_from(&chain, 1, &[]), epoch(1));
    assert_eq!(found_from(&after(&chain, [(BEN, rotate(4, &[]))]), 1, &[]), epoch(4));
}

#[test]
fn a_sole_admin_cannot_stop_a_device_from_asking_a_member() {
    let fork = after(&sole(), [(ANA, set_role(1, CY, Role::Admin)), (ANA, rotate(2, &[BEN]))]);
    assert_eq!(Earshot::of(&fork).asked_by(WRITER, &epochs(&[0])), [BEN, CY].into());
    assert_eq!(Earshot::of(&fork).asked_by(WRITER, &epochs(&[2])), [BEN].into());
    let shared = after(&founded(), [(ANA, admit(JOINER, &[]))]);
    assert_eq!(Earshot::of(&shared).asked_by(WRITER, &epochs(&[0])), [].into());
}

#[test]
fn only_the_first_devices_of_a_crowd_ask_or_are_asked() {
    let earshot = Earshot::of(&after(&sole(), (10..100).map(|id| (ANA, admit(device(id), &[])))));
    assert_eq!(earshot.asked_by(WRITER, &epochs(&[0])).len(), 14);
    assert_eq!(earshot.asked_by(device(99), &epochs(&[0])), [].into());
}
