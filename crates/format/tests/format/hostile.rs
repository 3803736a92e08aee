//! Objects that are authentic, or nearly, and must still be refused.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DocPath, FormatError, Hash, Signed, SpaceId, StoreId,
    chain::{Change, Commit, Founding, History, Record, Start},
    code::Invite,
    decode, encode,
    enrolment::Enrolment,
    envelope::{sealed_size, unwrap, wrap},
    epoch::Epoch,
    former::Endorsement,
    limits::{CODE_BYTES_MAX, LEASE_MAX},
    manifest::{Fact, LogEntry, Manifest},
    names::EpochKey,
    pickup::{SealedTicket, Ticket, WardenKey},
};
use cranny_protocol::{proven::Proven, roster::Refusal};

use crate::samples::*;

#[test]
fn an_object_opens_at_no_other_place() {
    let (key, device) = (epoch_key(), admin().id());
    let sealed = key.log(device, 0).seal_bytes(TEXT, &mut rng());
    let other_epoch = EpochKey(secret("other"));
    for place in [key.log(device, 1), key.log(laptop().id(), 0), other_epoch.log(device, 0)] {
        assert_eq!(place.open_bytes(sealed.clone()), Err(FormatError::Forged));
    }
    // The blobs of one upload share a read key, so only the name tells them apart.
    let first = key.blob(UPLOAD.blob(0)).seal_bytes(TEXT, &mut rng());
    assert_eq!(key.blob(UPLOAD.blob(1)).open_bytes(first), Err(FormatError::Forged));
}

#[test]
fn a_wrap_opens_for_no_other_device_or_name() {
    let (name, other) = (epoch_key().commit().name, epoch_key().bell().name);
    let wrapped = wrap(&laptop().wrap_key(), name, &7u8, &mut rng()).unwrap();
    assert_eq!(unwrap(&laptop(), name, &wrapped), Ok(7u8));
    assert_eq!(unwrap::<u8>(&laptop(), other, &wrapped), Err(FormatError::Forged));
    assert_eq!(unwrap::<u8>(&admin(), name, &wrapped), Err(FormatError::Forged));
}

#[test]
fn a_signature_holds_for_no_other_signer_space_or_kind() {
    let (signed, signer) = (Signed::new(&manifest(), space(), &admin()), admin().identity());
    assert_eq!(signed.verify(space(), &signer), Ok(()));
    assert_eq!(signed.verify(space(), &laptop().identity()), Err(FormatError::Forged));
    assert_eq!(signed.verify(SpaceId([9; 16]), &signer), Err(FormatError::Forged));
    let recast: Signed<Record> = decode(&encode(&signed)).unwrap();
    assert_eq!(recast.verify(space(), &signer), Err(FormatError::Forged));
}

#[test]
fn a_weak_key_that_would_pass_any_message_signs_nothing() {
    let neutral: [u8; 32] = std::array::from_fn(|index| u8::from(index == 0));
    let mut signer = admin().identity();
    signer.signing = neutral;
    let forged = encode(&(encode(&manifest()), [neutral, [0; 32]].concat()));
    let signed: Signed<Manifest> = decode(&forged).unwrap();
    assert_eq!(signed.verify(space(), &signer), Err(FormatError::Forged));
    assert!(!Signed::verify_all([(&signed, &signer)], space(), &mut rng()));
}

#[test]
fn one_forgery_fails_a_whole_batch() {
    let signers = [admin(), laptop()];
    let keys = signers.each_ref().map(|signer| signer.identity());
    let signed = signers.each_ref().map(|signer| Signed::new(&manifest(), space(), signer));
    let genuine = || (0..40).map(|index| (&signed[index % 2], &keys[index % 2]));
    assert!(Signed::verify_all(genuine(), space(), &mut rng()));
    let with_forgery = genuine().chain([(&signed[0], &keys[1])]).chain(genuine());
    assert!(!Signed::verify_all(with_forgery, space(), &mut rng()));
}

#[test]
fn sealing_twice_shares_no_key_stream() {
    let (place, mut rng) = (epoch_key().bell(), rng());
    let (first, second) = (place.seal_bytes(TEXT, &mut rng), place.seal_bytes(TEXT, &mut rng));
    let same = first.iter().zip(&second[..]).filter(|(a, b)| a == b).count();
    assert!(same < first.len() / 20, "{same} equal bytes");
}

#[test]
fn padding_leaves_eight_sizes_to_a_doubling() {
    let sizes: BTreeSet<_> = (65537..=131072).map(sealed_size).collect();
    assert_eq!(sizes.len(), 8);
    assert_eq!(sealed_size(0), sealed_size(256));
}

#[test]
fn a_path_cannot_leave_the_folder() {
    for path in ["../x", "/etc/passwd", "a/../../x", "a//b", "", "a\0", ".CRANNY/state", "a/."] {
        assert_eq!(decode::<DocPath>(&encode(path)), Err(FormatError::Malformed), "{path:?}");
    }
}

#[test]
fn a_thief_cannot_declare_a_wait_without_end() {
    let lease = LEASE_MAX + Duration::from_secs(1);
    assert!(!Fact::Pickup { ticket: sealed_ticket(), lease }.is_valid());
    let mut epoch = epoch();
    epoch.stratum.staleness = Duration::MAX;
    assert!(!epoch.is_valid());

    let (device, warden) = (laptop().id(), secret("warden"));
    let with_homes = |count| Ticket { homes: vec![STORE; count], ..ticket() };
    for ticket in [Ticket { lease, ..ticket() }, with_homes(0), with_homes(4)] {
        let key = WardenKey::of(&warden);
        let sealed = SealedTicket::new(&ticket, device, &key, &member_key(), &mut rng()).unwrap();
        assert_eq!(sealed.open_as_admin(device, &warden), Err(FormatError::Malformed));
        assert_eq!(sealed.open_as_owner(device, &member_key()), Err(FormatError::Malformed));
    }
}

#[test]
fn trailing_bytes_are_refused() {
    let bytes = [encode(&log_entry()), vec![0]].concat();
    assert_eq!(decode::<LogEntry>(&bytes), Err(FormatError::Malformed));
}

#[test]
fn an_overlong_code_is_refused_unread() {
    let text = "cranny-invite-".repeat(CODE_BYTES_MAX);
    assert_eq!(text.parse::<Invite>(), Err(FormatError::TooLarge));
}

/// What an admin might do to an epoch's terms, and only the kit may.
const USURPATIONS: [fn(&mut Epoch); 4] = [
    |epoch| epoch.settings.history = Duration::ZERO,
    |epoch| epoch.settings.kit = (admin().identity(), admin().wrap_key()),
    |epoch| epoch.roots[0].wrap_key = kit().wrap_key(),
    |epoch| epoch.roots.push(Enrolment { lease: LEASE_MAX, ..enrolment() }),
];

fn is_believed(Commit { epoch, history }: Commit) -> bool {
    Proven::new(space(), history, None).is_ok_and(|chain| chain.vouches_for(&epoch))
}

#[test]
fn only_the_kit_can_change_the_settings_or_add_a_root() {
    assert!(is_believed(chain::commit()));
    for (index, change) in USURPATIONS.into_iter().enumerate() {
        let mut terms = chain::second_terms();
        change(&mut terms);
        assert!(!is_believed(chain::commit_of(terms)), "change {index}");
    }
}

#[test]
fn nor_could_an_admin_in_format_1() {
    let is_believed = |terms: &Epoch, endorsements| {
        former::epoch_of(terms, endorsements).endorsed_settings(space()).is_some()
    };
    let genuine = || former::endorsements(&epoch(), &kit());
    assert!(is_believed(&epoch(), genuine()));
    assert!(!is_believed(&epoch(), Vec::new()));
    for (index, change) in USURPATIONS.into_iter().enumerate() {
        let mut terms = epoch();
        change(&mut terms);
        assert!(!is_believed(&terms, genuine()), "change {index}");
        assert!(!is_believed(&terms, former::endorsements(&terms, &admin())), "change {index}");
    }
}

#[test]
fn terms_that_no_record_names_are_refused() {
    let mut commit = chain::commit();
    commit.epoch.stores[0].credential = "another".into();
    assert!(!is_believed(commit));
}

#[test]
fn only_the_kit_starts_a_chain() {
    let founding = Founding { kit: admin().id(), ..chain::founding() };
    let settings = Endorsement(Hash::of(&encode(&epoch().settings)));
    for founding in [
        Start::Founded(Signed::new(&founding, space(), &admin())),
        Start::Founded(Signed::new(&founding, space(), &kit())),
        Start::Founded(Signed::new(&chain::founding(), space(), &admin())),
        Start::Upgraded(Signed::new(&settings, space(), &admin())),
    ] {
        let history = History { founding, records: Vec::new(), ..chain::commit().history };
        assert_eq!(Proven::new(space(), history, None).err(), Some(Refusal::Forged));
    }
}

#[test]
fn a_record_counts_only_in_its_place_and_from_an_admin() {
    let refusal = |edit: &dyn Fn(&mut Vec<Signed<Record>>)| {
        let mut history = chain::commit().history;
        history.signers.insert(laptop().identity());
        edit(&mut history.records);
        Proven::new(space(), history, None).err()
    };
    let append = |signer, keys| {
        refusal(&|records| {
            let previous = records.last().unwrap().hash();
            let record = Record { previous, signer, change: Change::Close([].into()) };
            records.push(Signed::new(&record, space(), &keys));
        })
    };
    assert_eq!(append(admin().id(), admin()), None);
    assert_eq!(append(admin().id(), laptop()), Some(Refusal::Forged));
    assert_eq!(append(laptop().id(), laptop()), Some(Refusal::NotAnAdmin));
    assert_eq!(refusal(&|records| drop(records.remove(0))), Some(Refusal::OutOfPlace));
    assert_eq!(refusal(&|records| records.swap(0, 1)), Some(Refusal::OutOfPlace));
    assert_eq!(refusal(&|records| records.push(records[0].clone())), Some(Refusal::OutOfPlace));
}

#[test]
fn each_direction_of_a_pair_has_its_own_names() {
    let (a, b, pair) = (admin().id(), laptop().id(), admin().pair(&laptop().identity()));
    let names = [
        pair.grant(a, b, 1),
        pair.grant(b, a, 1),
        pair.grant(a, kit().id(), 1),
        pair.grant(a, b, 2),
        pair.former_grant(space(), a, 1),
        pair.letter(a, b, &[STORE], 1).name,
        pair.letter(b, a, &[STORE], 1).name,
        pair.letter(a, b, &[STORE], 2).name,
        pair.letter(a, b, &[STORE, StoreId([3; 4])], 1).name,
        pair.report(a, b).name,
        pair.report(b, a).name,
    ];
    assert_eq!(BTreeSet::from(names).len(), names.len());
}
