use cranny_format::{
    Signed, SpaceId,
    chain::{History, Past, Record, Start},
    former::Endorsement,
    keys::{DeviceKeys, Secret},
};

use super::*;
use crate::{chain::Choice, proven::Proven, roster::Refusal};

/// The kit, the founder and a stranger.
fn cast() -> [DeviceKeys; 3] {
    [1, 2, 3].map(|byte| DeviceKeys::new(Secret::from_bytes([byte; 32])))
}

fn space() -> SpaceId {
    cast()[0].identity().space()
}

fn start(founding: Start, signer: &DeviceKeys) -> Result<Proven, Refusal> {
    let history = History { founding, records: Vec::new(), signers: [signer.identity()].into() };
    Proven::new(space(), history, None)
}

fn founding(number: u8, signer: &DeviceKeys) -> Start {
    let [kit, founder, _] = cast();
    let admit = vec![admission(founder.id(), Role::Admin, &[])];
    let rotation = Rotation { admit, ..rotation(number, &[]) };
    let founding = Founding { kit: kit.id(), settings: Hash::default(), rotation };
    Start::Founded(Signed::new(&founding, space(), signer))
}

fn signed(chain: &Proven, keys: &DeviceKeys, change: Change) -> Result<Proven, Refusal> {
    let record = Record { previous: chain.chain().head(), signer: keys.id(), change };
    chain.clone().extend(&Signed::new(&record, space(), keys), [&keys.identity()])
}

/// An upgrade that calls the founder a root, with this device's word for it.
fn upgrade(number: u8, endorser: &DeviceKeys) -> Change {
    let [kit, founder, _] = cast();
    let root = admission(founder.id(), Role::Admin, &[kit.id()]);
    let roots = vec![Signed::new(&Endorsement(root.papers), space(), endorser)];
    let past = Past { epochs: vec![epoch(1)], roots, ..Past::default() };
    Change::Upgrade(past, Rotation { admit: vec![root], ..rotation(number, &[]) })
}

#[test]
fn only_the_spaces_own_kit_founds_it_and_only_once() {
    let [kit, _, stranger] = cast();
    assert_eq!(start(founding(0, &stranger), &stranger).err(), Some(Refusal::Forged));
    assert_eq!(start(founding(0, &stranger), &kit).err(), Some(Refusal::Forged));
    let [known, other] = [0, 1].map(|number| start(founding(number, &kit), &kit).unwrap());
    let second = Proven::new(space(), other.history().clone(), Some(&known));
    assert_eq!(second.err(), Some(Refusal::Forged));
}

#[test]
fn a_history_proves_itself_whatever_the_reader_knew() {
    let [kit, founder, _] = cast();
    let first = start(founding(0, &kit), &kit).unwrap();
    let [ours, rival] = [1, 2].map(|number| signed(&first, &founder, rotate(number, &[])).unwrap());
    let longer = signed(&ours, &founder, close(&[0])).unwrap();
    for known in [None, Some(&first), Some(&rival), Some(&longer)] {
        let read = Proven::new(space(), ours.history().clone(), known).unwrap();
        assert_eq!((read.history(), read.roster()), (ours.history(), ours.roster()));
    }
    assert_eq!(longer.up_to(ours.chain().head()).unwrap().history(), ours.history());
    assert_eq!(longer.rotation(epoch(0)).unwrap().0, founder.id());
    assert_eq!(longer.rotation(epoch(2)), None);
}

#[test]
fn a_record_needs_its_signers_signature_for_this_space() {
    let [kit, founder, stranger] = cast();
    let chain = start(founding(0, &kit), &kit).unwrap();
    let record =
        Record { previous: chain.chain().head(), signer: founder.id(), change: rotate(1, &[]) };
    let (genuine, both) = (Signed::new(&record, space(), &founder), [&founder, &stranger]);
    let refusal = |signed: &Signed<Record>, signers: &[&DeviceKeys]| {
        let signers = signers.iter().map(|keys| keys.identity()).chain([kit.identity()]).collect();
        let history = History { records: vec![signed.clone()], signers, ..chain.history().clone() };
        Proven::new(space(), history, Some(&chain)).err()
    };
    assert_eq!(refusal(&genuine, &both), None);
    assert_eq!(refusal(&genuine, &[]), Some(Refusal::Forged));
    assert_eq!(refusal(&Signed::new(&record, space(), &stranger), &both), Some(Refusal::Forged));
    let elsewhere = Signed::new(&record, stranger.identity().space(), &founder);
    assert_eq!(refusal(&elsewhere, &both), Some(Refusal::Forged));
    assert_eq!(signed(&chain, &stranger, rotate(1, &[])).err(), Some(Refusal::NotAnAdmin));
}

#[test]
fn an_upgrade_needs_the_kits_word_for_each_root_and_is_never_replaced() {
    let [kit, founder, stranger] = cast();
    let settings = Signed::new(&Endorsement(Hash::default()), space(), &kit);
    let empty = start(Start::Upgraded(settings), &kit).unwrap();
    assert_eq!(signed(&empty, &founder, upgrade(2, &founder)).err(), Some(Refusal::Forged));

    let [first, second] = [2, 3].map(|it| signed(&empty, &founder, upgrade(it, &kit)).unwrap());
    let read = |known| Proven::new(space(), second.history().clone(), Some(known)).err();
    assert_eq!(read(&empty), None);
    // One of the first's admins may have been restored, so its second is a fork that a reset ends.
    assert_eq!(read(&first), None);
    let (first_chain, second_chain) = (first.chain(), second.chain());
    assert_eq!(first_chain.choose(&[second_chain]), Choice::Fork);
    let ended = second_chain.reset(founder.id(), &[first_chain], rotation(4, &[])).unwrap();
    assert_eq!(first_chain.choose(&[&ended]), Choice::Follow(0));

    let Change::Upgrade(past, mut listed) = upgrade(5, &kit) else { unreachable!() };
    listed.admit.push(admission(stranger.id(), Role::Admin, &[founder.id()]));
    let forged = signed(&empty, &stranger, Change::Upgrade(past, listed)).unwrap();
    let read = Proven::new(space(), forged.history().clone(), Some(&first));
    assert_eq!(read.err(), Some(Refusal::Forged));
}

#[test]
fn a_second_upgrade_is_void_once_its_signer_is_removed_and_closed() {
    let [kit, founder, heir] = cast();
    let settings = Signed::new(&Endorsement(Hash::default()), space(), &kit);
    let empty = start(Start::Upgraded(settings), &kit).unwrap();
    let [first, second] = [2, 3].map(|number| {
        let Change::Upgrade(past, mut listed) = upgrade(number, &kit) else { unreachable!() };
        listed.admit.push(admission(heir.id(), Role::Admin, &[founder.id()]));
        signed(&empty, &founder, Change::Upgrade(past, listed)).unwrap()
    });
    let revoke = [(founder.id(), [heir.id()].into())].into();
    let removal = Change::Rotate(Rotation { revoke, ..rotation(4, &[]) });
    let removed = signed(&first, &heir, removal).unwrap();
    assert_eq!(removed.chain().choose(&[second.chain()]), Choice::Fork);
    let closed = signed(&removed, &heir, Change::Close([epoch(1), epoch(2)].into())).unwrap();
    assert_eq!(closed.chain().choose(&[second.chain()]), Choice::Stay);
}
