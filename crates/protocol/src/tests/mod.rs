//! One rule per test, on a small cast. `cranny-model` checks the same code under every schedule.

mod agreement;
mod chain;
mod earshot;
mod letter;
mod lineage;
mod mailbox;
mod proven;
mod roster;
mod terms;
mod thief;
mod vault;

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Hash,
    chain::{Admission, Change, Founding, Rotation},
    enrolment::Role,
    epoch::EpochId,
};

use crate::chain::Chain;

const KIT: DeviceId = device(0);
const ANA: DeviceId = device(1);
const BEN: DeviceId = device(2);
const CY: DeviceId = device(3);
const WRITER: DeviceId = device(4);
/// It is not in at first.
const JOINER: DeviceId = device(5);

const fn device(number: u8) -> DeviceId {
    DeviceId([number; size_of::<DeviceId>()])
}

fn epoch(number: u8) -> EpochId {
    EpochId { depth: number.into(), tag: [number; 8] }
}

fn epochs(numbers: &[u8]) -> BTreeSet<EpochId> {
    numbers.iter().copied().map(epoch).collect()
}

fn admission(device: DeviceId, role: Role, sponsors: &[DeviceId]) -> Admission {
    let sponsors = sponsors.iter().copied().collect();
    Admission { device, member: Default::default(), role, sponsors, papers: Hash::default() }
}

/// A rotation to this epoch that revokes these devices, and spares none that they let in.
fn rotation(number: u8, revoked: &[DeviceId]) -> Rotation {
    let revoke = revoked.iter().map(|id| (*id, BTreeSet::new())).collect();
    Rotation { epoch: epoch(number), revoke, ..Rotation::default() }
}

fn rotate(number: u8, revoked: &[DeviceId]) -> Change {
    Change::Rotate(rotation(number, revoked))
}

fn set_role(number: u8, device: DeviceId, role: Role) -> Change {
    Change::Rotate(Rotation { roles: [(device, role)].into(), ..rotation(number, &[]) })
}

fn admit(device: DeviceId, sponsors: &[DeviceId]) -> Change {
    Change::Admit(vec![admission(device, Role::Writer, sponsors)])
}

fn close(numbers: &[u8]) -> Change {
    Change::Close(epochs(numbers))
}

fn found(rotation: Rotation) -> Chain {
    Chain::found(Founding { kit: KIT, settings: Hash::default(), rotation }).unwrap()
}

/// Epoch 0, with three admins and a writer.
fn founded() -> Chain {
    let admins = [ANA, BEN, CY].map(|id| admission(id, Role::Admin, &[]));
    let admit = admins.into_iter().chain([admission(WRITER, Role::Writer, &[])]).collect();
    found(Rotation { admit, ..rotation(0, &[]) })
}

#[track_caller]
fn after(chain: &Chain, records: impl IntoIterator<Item = (DeviceId, Change)>) -> Chain {
    let extend = |chain: Chain, (signer, change)| chain.with(signer, change);
    records.into_iter().try_fold(chain.clone(), extend).unwrap()
}

fn revoked(chain: &Chain) -> Vec<DeviceId> {
    chain.roster().revoked().collect()
}
