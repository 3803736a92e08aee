//! Who keeps each vault, and how far it is beyond a revoked device's reach.
//!
//! 1. Only the kit makes a lender, and a device that was ever one counts as having the vault's key.
//! 2. A vault is open until a lender closes it or such a device is revoked. Then it is emptied.
//! 3. A lender's word counts for a revoked device only if that lender stayed in for longer.
//! 4. Stores can forget a loan, so each lender that could have made one answers for its own.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Signed, SpaceId, VaultId,
    document::BlobId,
    epoch::EpochId,
    keys::Identity,
    vault::{Act, Deed, Recall},
};

use crate::roster::Roster;

/// One vault, by its deeds and its lenders' words.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vault {
    /// The last epoch that is sure to be older than the vault.
    since: Option<EpochId>,
    /// The lender that it began with.
    founder: Option<DeviceId>,
    /// Every device that was ever appointed, with the epoch of its latest appointment.
    appointed: BTreeMap<DeviceId, (Identity, EpochId)>,
    resigned: BTreeMap<DeviceId, EpochId>,
    is_closed: bool,
    words: BTreeSet<Word>,
}

/// A lender's statement that it has recalled the loans made below an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Word {
    /// The epoch.
    pub below: EpochId,
    /// How much it has recalled.
    pub recall: Recall,
    /// The lender.
    pub lender: DeviceId,
}

/// What a revoked device may still be able to fetch of a vault, most first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exposure {
    /// All of it, or what only its emptying will take back.
    Whole,
    /// What it borrowed, fetched or not.
    Loans,
    /// What it has fetched already.
    Fetched,
    /// Nothing.
    Nothing,
}

/// The vaults that these deeds make. A deed with a false signature counts for nothing.
pub fn vaults<'a>(
    deeds: impl IntoIterator<Item = &'a Signed<Deed>>,
    kit: &Identity,
) -> BTreeMap<VaultId, Vault> {
    let space: SpaceId = kit.space();
    let parsed = deeds.into_iter().filter_map(|signed| Some((signed.unverified().ok()?, signed)));
    let mut parsed = Vec::from_iter(parsed);
    parsed.sort_by_key(|(deed, _)| (!matches!(deed.act, Act::Appoint(_)), deed.epoch));
    let mut vaults = BTreeMap::<VaultId, Vault>::new();
    for (Deed { vault, epoch, act }, signed) in parsed {
        let is_by = |signer: &Identity| signed.verify(space, signer).is_ok();
        match (act, vaults.get_mut(&vault)) {
            (Act::Appoint(lender), _) if is_by(kit) => {
                let vault = vaults.entry(vault).or_default();
                vault.since.get_or_insert(epoch);
                vault.founder.get_or_insert(lender.id());
                vault.appointed.insert(lender.id(), (lender, epoch));
            }
            (Act::Resign(lender), Some(vault))
                if vault.appointed.get(&lender).is_some_and(|(it, _)| is_by(it)) =>
            {
                vault.resigned.insert(lender, epoch);
            }
            (Act::Close, Some(vault)) => {
                vault.is_closed |= vault.appointed.values().any(|(it, _)| is_by(it));
            }
            _ => {}
        }
    }
    vaults
}

impl Vault {
    /// Every device that may have its key.
    pub fn appointed(&self) -> impl Iterator<Item = DeviceId> {
        self.appointed.keys().copied()
    }

    /// Whether a device may have its key.
    pub fn was_appointed(&self, device: DeviceId) -> bool {
        self.appointed.contains_key(&device)
    }

    /// The admins that lend from it now.
    pub fn lenders(&self, roster: &Roster) -> impl Iterator<Item = DeviceId> {
        let stands = |(id, (_, since)): &(&DeviceId, &(Identity, EpochId))| {
            roster.may_sign(**id) && self.resigned.get(id).is_none_or(|left| left < since)
        };
        self.appointed.iter().filter(stands).map(|(id, _)| *id)
    }

    /// Whether a lender is known to have got the key for its latest appointment. The first has it
    /// before that. A later one has it only once the others know of it, and then soon speaks.
    pub fn has_key(&self, lender: DeviceId) -> bool {
        let Some((_, appointed)) = self.appointed.get(&lender) else { return false };
        (self.founder, self.since) == (Some(lender), Some(*appointed))
            || self.words().any(|it| it.lender == lender && it.below > *appointed)
    }

    /// The last epoch that is sure to be older than it.
    pub fn since(&self) -> Option<EpochId> {
        self.since
    }

    /// The vault as it stands if a store has undone all that was said up to an epoch.
    pub fn as_heard_after(&self, epoch: EpochId) -> Self {
        Self { words: self.words().filter(|it| it.below > epoch).collect(), ..self.clone() }
    }

    /// Whether it was there in an epoch.
    pub fn predates(&self, epoch: EpochId) -> bool {
        self.since < Some(epoch)
    }

    /// Whether it takes content, and keeps that from every revoked device.
    pub fn is_open(&self, roster: &Roster) -> bool {
        !self.is_closed && self.appointed().all(|id| roster.is_in(id) || !is_known(id, roster))
    }

    /// Whether it holds nothing, by the word of a lender that has outlasted every lost one.
    pub fn is_emptied(&self, roster: &Roster) -> bool {
        let lost = self.appointed().filter(|id| !roster.is_in(*id));
        let last = lost.map(|id| tenure(id, roster)).max().unwrap_or(0);
        !self.is_open(roster) && self.was_emptied_after(last, roster)
    }

    /// Takes in a word, unless its giver was never a lender here.
    pub fn hear(&mut self, word: Word) -> bool {
        self.was_appointed(word.lender) && self.words.insert(word)
    }

    /// The words that have been heard, latest first.
    pub fn words(&self) -> impl Iterator<Item = Word> {
        self.words.iter().rev().copied()
    }

    /// What a device may still be able to fetch.
    pub fn exposure(&self, device: DeviceId, roster: &Roster) -> Exposure {
        let held = tenure(device, roster);
        let is_later = |epoch| roster.epochs().skip(held).any(|it| it == epoch);
        let is_emptied = !self.is_open(roster) && self.was_emptied_after(held, roster);
        if is_emptied || !self.was_appointed(device) && self.since.is_some_and(is_later) {
            return Exposure::Nothing;
        }
        let is_given = |recall| {
            self.words().any(|it| {
                it.recall == recall && is_later(it.below) && tenure(it.lender, roster) > held
            })
        };
        match () {
            () if self.was_appointed(device) => Exposure::Whole,
            () if is_given(Recall::Moved) => Exposure::Nothing,
            () if is_given(Recall::Done) => Exposure::Fetched,
            () if self.is_open(roster) => Exposure::Loans,
            () => Exposure::Whole,
        }
    }

    /// The lenders that could have lent to a device, and have not said that they have recalled this much.
    pub fn unheard(&self, device: DeviceId, recall: Recall, roster: &Roster) -> Vec<DeviceId> {
        let held = tenure(device, roster);
        if !self.is_open(roster) && self.was_emptied_after(held, roster) {
            return Vec::new();
        }
        let is_later = |epoch| roster.epochs().skip(held).any(|it| it == epoch);
        let is_unheard = |lender: &DeviceId| {
            let mut words = self.words().filter(|it| it.lender == *lender && is_later(it.below));
            !is_later(self.appointed[lender].1)
                && !words.any(|it| [recall, Recall::Moved].contains(&it.recall))
        };
        self.lenders(roster).filter(is_unheard).collect()
    }

    fn was_emptied_after(&self, held: usize, roster: &Roster) -> bool {
        self.words().any(|it| it.recall == Recall::Emptied && tenure(it.lender, roster) > held)
    }
}

fn is_known(device: DeviceId, roster: &Roster) -> bool {
    roster.devices().contains_key(&device)
}

/// For how many epochs, from the oldest, a device was in. It has no end while the device is.
fn tenure(device: DeviceId, roster: &Roster) -> usize {
    if roster.is_in(device) { usize::MAX } else { roster.epochs_held_by(device).count() }
}

/// The most that `done` has to move for one member and lender. To borrow more, a thief must first
/// fetch what it has.
pub const WINDOW_BYTES: u64 = 256 << 20;
/// The same in blobs, since small ones cost requests and not bytes.
pub const WINDOW_BLOBS: usize = 4096;

/// What one member has on loan without having given a receipt.
#[derive(Clone, Debug)]
pub struct Window {
    blobs: BTreeSet<BlobId>,
    room: u64,
}

impl Window {
    /// A window of this many bytes that holds these loans, each with its size.
    pub fn new(bytes: u64, loans: impl IntoIterator<Item = (BlobId, u64)>) -> Self {
        let loans = BTreeMap::from_iter(loans);
        Self {
            room: bytes.saturating_sub(loans.values().sum()),
            blobs: loans.into_keys().collect(),
        }
    }

    /// Adds a loan if there is room. A blob that is on loan already takes none, and the first always fits.
    pub fn admit(&mut self, blob: BlobId, size: u64) -> bool {
        if self.blobs.contains(&blob) {
            return true;
        }
        let fits = self.blobs.is_empty() || self.blobs.len() < WINDOW_BLOBS && size <= self.room;
        if fits {
            self.room = self.room.saturating_sub(size);
            self.blobs.insert(blob);
        }
        fits
    }
}
