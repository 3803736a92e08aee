//! Deeds, words and windows. Here devices have real keys, since deeds are signed.

use cranny_format::{
    Signed, VaultId,
    document::UploadId,
    keys::{DeviceKeys, Secret},
    vault::{Act, Deed, Recall},
};

use super::*;
use crate::vault::{Exposure::*, Vault, WINDOW_BLOBS, Window, Word, vaults};

const VAULT: VaultId = VaultId([1; 8]);

fn keys(number: u8) -> DeviceKeys {
    DeviceKeys::new(Secret::from_bytes([number; 32]))
}

fn lender(number: u8) -> DeviceId {
    keys(number).id()
}

fn deed(signer: u8, at: u8, act: Act) -> Signed<Deed> {
    let deed = Deed { vault: VAULT, epoch: epoch(at), act };
    Signed::new(&deed, keys(0).identity().space(), &keys(signer))
}

fn appoint(number: u8, at: u8) -> Signed<Deed> {
    deed(0, at, Act::Appoint(keys(number).identity()))
}

fn vault(deeds: &[Signed<Deed>], words: &[(u8, u8, Recall)]) -> Vault {
    let mut vault = vaults(deeds, &keys(0).identity()).remove(&VAULT).unwrap_or_default();
    for &(by, below, recall) in words {
        vault.hear(Word { below: epoch(below), recall, lender: lender(by) });
    }
    vault
}

/// A chain whose epochs 1, 2 and so on revoke these devices. Keys 1 to 3 are admins'.
fn revoking(epochs: &[&[DeviceId]]) -> Chain {
    let admins = [ANA, lender(1), lender(2), lender(3)].map(|id| admission(id, Role::Admin, &[]));
    let admit = admins.into_iter().chain([admission(WRITER, Role::Writer, &[])]).collect();
    let first = found(Rotation { admit, ..rotation(0, &[]) });
    after(&first, (1..).zip(epochs).map(|(number, gone)| (ANA, rotate(number, gone))))
}

#[test]
fn only_the_kit_appoints_and_only_a_lender_resigns_or_closes() {
    let chain = revoking(&[]);
    let forged = [
        appoint(1, 0),
        deed(1, 0, Act::Appoint(keys(2).identity())),
        deed(2, 1, Act::Resign(lender(1))),
        deed(2, 1, Act::Close),
    ];
    let it = vault(&forged, &[]);
    assert!(it.is_open(chain.roster()) && it.lenders(chain.roster()).eq([lender(1)]));
    assert!(!vault(&[deed(1, 1, Act::Close), appoint(1, 0)], &[]).is_open(chain.roster()));
}

#[test]
fn a_lender_that_resigns_can_be_appointed_again_and_always_counts_as_having_the_key() {
    let deeds = [appoint(1, 0), appoint(2, 0), deed(1, 1, Act::Resign(lender(1))), appoint(1, 2)];
    let chain = revoking(&[]);
    assert!(vault(&deeds[..3], &[]).lenders(chain.roster()).eq([lender(2)]));
    assert_eq!(vault(&deeds, &[]).lenders(chain.roster()).count(), 2);
    let chain = revoking(&[&[], &[lender(1)]]);
    let it = vault(&deeds[..3], &[(2, 2, Recall::Moved)]);
    assert!(!it.is_open(chain.roster()));
    assert_eq!(it.exposure(lender(1), chain.roster()), Whole);
}

#[test]
fn a_recall_counts_only_from_a_lender_and_for_an_epoch_without_the_device() {
    let chain = revoking(&[&[], &[WRITER]]);
    let exposure = |words: &[_]| vault(&[appoint(1, 0)], words).exposure(WRITER, chain.roster());
    assert_eq!(exposure(&[]), Loans);
    assert_eq!(exposure(&[(1, 1, Recall::Moved), (2, 2, Recall::Moved)]), Loans);
    assert_eq!(exposure(&[(1, 9, Recall::Moved), (1, 2, Recall::Emptied)]), Loans);
    assert_eq!(exposure(&[(1, 2, Recall::Done)]), Fetched);
    assert_eq!(exposure(&[(1, 2, Recall::Done), (1, 2, Recall::Moved)]), Nothing);
}

#[test]
fn each_lender_that_was_one_in_a_devices_time_owes_a_word() {
    let chain = revoking(&[&[], &[WRITER]]);
    let deeds = [appoint(1, 0), appoint(2, 0), appoint(3, 2)];
    let it =
        vault(&deeds, &[(1, 2, Recall::Moved), (2, 1, Recall::Moved), (2, 2, Recall::Waiting)]);
    assert_eq!(it.unheard(WRITER, Recall::Done, chain.roster()), [lender(2)]);
    let it = vault(&deeds, &[(1, 2, Recall::Moved), (2, 2, Recall::Done)]);
    assert_eq!(it.unheard(WRITER, Recall::Done, chain.roster()), []);
    assert_eq!(it.unheard(WRITER, Recall::Moved, chain.roster()), [lender(2)]);
}

#[test]
fn a_vault_that_is_younger_than_a_revocation_does_not_reopen_it() {
    let chain = revoking(&[&[WRITER], &[]]);
    assert_eq!(vault(&[appoint(1, 1)], &[]).exposure(WRITER, chain.roster()), Nothing);
    assert_eq!(vault(&[appoint(1, 0)], &[]).exposure(WRITER, chain.roster()), Loans);
}

#[test]
fn a_lost_lenders_word_counts_only_for_those_that_went_before_it() {
    let chain = revoking(&[&[], &[WRITER], &[lender(1), lender(2)], &[]]);
    let deeds = [appoint(1, 0), appoint(2, 0), appoint(3, 3)];
    let mut words = vec![(1, 2, Recall::Moved), (1, 2, Recall::Emptied), (2, 2, Recall::Emptied)];
    let it = vault(&deeds, &words);
    assert_eq!([WRITER, lender(1)].map(|id| it.exposure(id, chain.roster())), [Nothing, Whole]);
    assert!(!it.is_emptied(chain.roster()));
    words.push((3, 4, Recall::Emptied));
    let it = vault(&deeds, &words);
    assert!(it.is_emptied(chain.roster()) && it.exposure(lender(1), chain.roster()) == Nothing);
}

#[test]
fn a_window_is_bounded_in_bytes_and_in_blobs() {
    let blob = |index| UploadId { nonce: [0; 12], shift: 20 }.blob(index);
    let mut window = Window::new(100, [(blob(0), 60)]);
    let fits = [(1, 41), (0, 60), (2, 40), (3, 1)].map(|(at, size)| window.admit(blob(at), size));
    assert_eq!(fits, [false, true, true, false]);
    assert!(Window::new(100, []).admit(blob(0), 200));
    let mut window = Window::new(u64::MAX, []);
    assert_eq!((0..10_000).filter(|at| window.admit(blob(*at), 1)).count(), WINDOW_BLOBS);
}
