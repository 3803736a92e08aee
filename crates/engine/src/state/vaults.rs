//! What every device knows of vaults: who lends, and which uploads they hold.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use cranny_format::{
    DeviceId, Signed, StoreId, VaultId,
    document::{BlobId, UploadId},
    enrolment::Role,
    epoch::{EpochId, Stratum},
    manifest::{Fact, Manifest},
    remark::{Keep, Kind, Remark},
    vault::{Lending, Statement},
};
use cranny_protocol::vault::{self, Exposure, Vault, Word};
use serde::{Deserialize, Deserializer, Serialize};

use super::{
    State, Update,
    epochs::{self, Epochs},
    uploads::UploadRow,
};
use crate::{
    Db, Result, tables,
    vault::{Asks, Custody, Part},
};

/// The vaults of a space. Most spaces have none.
#[derive(Default)]
pub(crate) struct Vaults {
    pub all: BTreeMap<VaultId, Vault>,
    /// What the open epochs' terms say, of which `all` was made.
    pub lending: Lending,
    /// The depth of the latest epoch that ended a fork.
    reset_depth: u32,
    words: Vec<(VaultId, Word)>,
    /// The bytes that no move has to carry.
    pub bytes: u64,
    /// What this device keeps as a lender.
    pub custody: Custody,
    /// The stores that this device has found restored, each with the newest epoch at the time. What
    /// lenders had said of a vault by then may be undone.
    pub restores: BTreeMap<(VaultId, StoreId), EpochId>,
    pub asks: Asks,
}

/// A device that is no admin has swept a restored store while this epoch was the newest. It goes only
/// by lenders' words of a later one, which it asks the admins to begin.
#[derive(Serialize, Deserialize)]
pub(crate) struct AwaitsWords(pub EpochId);

impl Remark for AwaitsWords {
    const KIND: Kind = Kind::new(356, Role::ReadOnly, Keep::Latest);
    type Subject = ();

    fn subject(&self) {}
}

/// What lenders have said of one upload.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vaulting {
    /// The latest epoch in which a vault was said to hold all of it.
    pub mark: Option<(EpochId, VaultId)>,
    /// The blobs that may lie at each epoch's places, in ranges that do not touch.
    pub shelves: BTreeMap<(VaultId, EpochId), Vec<Range<u32>>>,
}

impl Vaulting {
    pub(crate) fn is_blank(&self) -> bool {
        self.mark.is_none() && self.shelves.is_empty()
    }

    /// Reads the end of a row, which has none in a space with no vault.
    pub(crate) fn or_blank<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(from).unwrap_or_default())
    }

    /// The epochs in which a vault may have a blob, newest first.
    pub fn places(&self, vault: VaultId, index: u32) -> Vec<EpochId> {
        let has = |spans: &[Range<u32>]| {
            let next = spans.partition_point(|span| span.end <= index);
            spans.get(next).is_some_and(|span| span.contains(&index))
        };
        let here = self.shelves.iter().rev().filter(|((it, _), spans)| *it == vault && has(spans));
        here.map(|((_, epoch), _)| *epoch).collect()
    }

    fn shelve(&mut self, shelf: (VaultId, EpochId), mut new: Range<u32>) {
        if new.is_empty() {
            return;
        }
        let spans = self.shelves.entry(shelf).or_default();
        let first = spans.partition_point(|span| span.end < new.start);
        let end = spans.partition_point(|span| span.start <= new.end);
        for old in spans.drain(first..end) {
            new = new.start.min(old.start)..new.end.max(old.end);
        }
        spans.insert(first, new);
    }
}

impl UploadRow {
    /// The vault that holds it, and since which epoch, unless a common copy was made later.
    pub fn vaulted(&self) -> Option<(EpochId, VaultId)> {
        self.vaulting.mark.filter(|(since, _)| self.epochs.last().is_none_or(|last| last <= since))
    }
}

impl Vaults {
    pub fn load(db: &Arc<dyn Db>, epochs: &Epochs) -> Result<Self> {
        let words = tables::values(db, Part::Word.key(())).map(|row| {
            row.map(|(vault, below, recall, lender)| (vault, Word { below, recall, lender }))
        });
        let mut vaults = Self {
            words: words.collect::<Result<_>>()?,
            bytes: tables::get(&**db, &Part::Bytes.key(()))?.unwrap_or(0),
            custody: Custody::load(&**db)?,
            asks: Asks::load(&**db)?,
            restores: tables::get(&**db, &Part::Restores.key(()))?.unwrap_or_default(),
            ..Self::default()
        };
        vaults.reconsider(epochs);
        Ok(vaults)
    }

    /// Takes in the terms of the epochs. Those of a rival chain count too, since the kit or a lender
    /// has signed whatever they add.
    pub fn reconsider(&mut self, epochs: &Epochs) {
        let lending = Lending::merge(epochs.records.values().map(|epoch| &epoch.lending));
        if lending.deeds != self.lending.deeds {
            let kit = epochs.records.values().next().map(|epoch| &epoch.settings.kit.0);
            self.all = kit.map(|kit| vault::vaults(&lending.deeds, kit)).unwrap_or_default();
            for (id, word) in &self.words {
                self.all.get_mut(id).map(|vault| vault.hear(*word));
            }
        }
        self.lending = lending;
        if !self.all.is_empty() {
            let reset = epochs.strata.values().rfind(|stratum| stratum.parents.len() > 1);
            self.reset_depth = reset.map_or(0, |stratum| stratum.id.depth);
        }
    }

    /// Counts a change to the bytes of one upload that a vault holds.
    pub fn recount(&mut self, update: &mut Update, before: u64, after: u64) {
        if before != after {
            self.bytes = (self.bytes + after).saturating_sub(before);
            update.tx.put(Part::Bytes.key(()), &self.bytes);
        }
    }
}

/// [`epochs::must_move`], or a lender has asked for `old` to be emptied.
pub(crate) fn must_empty(old: &Stratum, new: &Stratum, lending: &Lending) -> bool {
    epochs::must_move(old, new) || lending.sweep_below.is_some_and(|it| old.id < it && it <= new.id)
}

/// What must go with manifests that are carried into `epoch`. A job that never heard of their vaulting
/// may have moved those uploads there.
pub(crate) fn doubt_vaulting(carried: &[Signed<Manifest>], epoch: EpochId) -> Vec<Fact> {
    let facts = carried.iter().filter_map(|it| it.unverified().ok()).flat_map(|it| it.facts);
    let uploads = facts.flat_map(|fact| match fact {
        Fact::Vault(_, Statement::Vaulted(uploads)) => uploads,
        _ => Vec::new(),
    });
    let uploads = BTreeSet::from_iter(uploads.map(|(upload, _)| upload));
    uploads.into_iter().map(|upload| Fact::Copied { upload, epoch }).collect()
}

impl State {
    /// Whether the space has ever had a lender.
    pub fn has_vault(&self) -> bool {
        !self.vaults.all.is_empty()
    }

    /// Whether a device that is still in has [asked](AwaitsWords) for the epoch after the newest.
    pub fn are_words_awaited(&self) -> bool {
        let mut asks = self.remarks.all::<AwaitsWords>().filter(|_| self.has_vault());
        asks.any(|it| {
            it.value.0 == self.standing.top.id() && !self.standing.revoked.contains(&it.author)
        })
    }

    /// Whether a vault takes content.
    pub fn is_vault_open(&self, vault: VaultId) -> bool {
        self.vaults.all.get(&vault).is_some_and(|it| it.is_open(self.authority.roster()))
    }

    /// Whether any does.
    pub fn has_open_vault(&self) -> bool {
        self.vaults.all.keys().any(|id| self.is_vault_open(*id))
    }

    /// The vaults that may hold something.
    pub fn live_vaults(&self) -> impl Iterator<Item = (VaultId, &Vault)> {
        let all = self.vaults.all.iter().map(|(id, vault)| (*id, vault));
        all.filter(|(_, vault)| !vault.is_emptied(self.authority.roster()))
    }

    /// The devices that lend from a vault, and that nobody has asked to revoke.
    pub fn lenders(&self, vault: VaultId) -> Vec<DeviceId> {
        let all = self.vaults.all.get(&vault).into_iter();
        let lenders = all.flat_map(|it| it.lenders(self.authority.roster()));
        lenders.filter(|id| !self.standing.revoked.contains(id)).collect()
    }

    /// Those of them that are known to have the key.
    pub fn serving_lenders(&self, vault: VaultId) -> Vec<DeviceId> {
        let mut lenders = self.lenders(vault);
        lenders.retain(|id| match *id == self.me {
            true => self.vaults.custody.held.contains_key(&vault),
            false => self.vaults.all[&vault].has_key(*id),
        });
        lenders
    }

    /// The vault in which to look for a blob.
    pub fn vault_of(&self, row: &UploadRow, blob: BlobId) -> Option<VaultId> {
        let marked = row.vaulting.mark.map(|(_, vault)| vault);
        let has = |id: &VaultId| !row.vaulting.places(*id, blob.index).is_empty();
        self.live_vaults().map(|(id, _)| id).filter(has).max_by_key(|id| Some(*id) == marked)
    }

    /// What a device may still be able to fetch of any vault.
    pub fn vault_exposure(&self, device: DeviceId) -> Exposure {
        let all = self.vaults.all.values().map(|it| it.exposure(device, self.authority.roster()));
        all.min().unwrap_or(Exposure::Nothing)
    }

    /// The epoch after which none holds a common copy of an upload.
    ///
    /// A lender's word counts only in an epoch that receives no moves, since its terms show all finished. That
    /// proves nothing of the moves on another side of a fork, and nothing once the lender is lost.
    pub fn common_until(&self, row: &UploadRow) -> Option<EpochId> {
        let (since, vault) = row.vaulted()?;
        let is_on_one_line = since.depth >= self.vaults.reset_depth && !self.is_astray(since);
        let ends_names = is_on_one_line && !self.epochs.strata[&since].receives_moves;
        (ends_names && self.is_vault_open(vault)).then_some(since)
    }

    /// Changes what is known of an upload's places. An emptying may have passed it already.
    fn edit_vaulting(
        &mut self,
        update: &mut Update,
        (vault, upload): (VaultId, UploadId),
        edit: impl FnOnce(&mut Vaulting),
    ) -> Result<()> {
        let mut is_news = false;
        self.edit_upload(update, upload, |row| {
            let before = row.vaulting.clone();
            edit(&mut row.vaulting);
            is_news = row.vaulting != before;
        })?;
        if is_news && self.vaults.custody.held.contains_key(&vault) && !self.is_vault_open(vault) {
            update.tx.put(Part::Late.key((vault, upload)), &upload);
            update.standing_changed = true;
        }
        Ok(())
    }

    /// Applies a statement that `author` signed in `epoch`.
    pub(super) fn apply_to_vault(
        &mut self,
        update: &mut Update,
        (author, epoch): (DeviceId, EpochId),
        id: VaultId,
        statement: &Statement,
    ) -> Result<()> {
        // An archive shows who signed a manifest, and not that it was ever in that epoch's log.
        let was_in =
            self.epochs.strata.get(&epoch).is_some_and(|it| !it.excluded.contains(&author));
        let vault = self.vaults.all.get_mut(&id).filter(|it| was_in && it.was_appointed(author));
        let Some(vault) = vault else {
            return Ok(());
        };
        match statement {
            Statement::Shelving(spans) => spans.iter().try_for_each(|(upload, blobs)| {
                self.edit_vaulting(update, (id, *upload), |it| {
                    it.shelve((id, epoch), blobs.clone())
                })
            }),
            Statement::Vaulted(uploads) => uploads.iter().try_for_each(|(upload, checks)| {
                update.tx.put(Part::Checks.key((id, *upload)), checks);
                self.edit_vaulting(update, (id, *upload), |it| {
                    it.mark = it.mark.max(Some((epoch, id)))
                })
            }),
            &Statement::Recalled(below, recall) => {
                let word = Word { below, recall, lender: author };
                // Nobody can speak of an epoch before it has begun.
                if below <= epoch && vault.hear(word) {
                    self.vaults.words.push((id, word));
                    let key = Part::Word.key(((id, below), author, recall as u64));
                    update.tx.put(key, &(id, below, recall, author));
                }
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use cranny_format::{decode, document::UploadId, encode};

    use super::*;

    const VAULT: VaultId = VaultId([1; 8]);

    fn epoch(depth: u32) -> EpochId {
        EpochId { depth, tag: [0; 8] }
    }

    fn row() -> UploadRow {
        UploadRow::new(UploadId { nonce: [0; 12], shift: 20 })
    }

    #[test]
    fn shelves_join_in_any_order() {
        let mut vaulting = Vaulting::default();
        for span in [7..9, 0..2, 4..5, 2..3, 8..10, 6..6] {
            vaulting.shelve((VAULT, epoch(1)), span);
        }
        assert_eq!(vaulting.shelves[&(VAULT, epoch(1))], [0..3, 4..5, 7..10]);
        vaulting.shelve((VAULT, epoch(2)), 2..4);
        let places = [1, 2, 3, 5].map(|index| vaulting.places(VAULT, index));
        assert_eq!(places, [vec![epoch(1)], vec![epoch(2), epoch(1)], vec![epoch(2)], vec![]]);
    }

    #[test]
    fn a_later_common_copy_undoes_the_vaulting() {
        let mut row = row();
        row.vaulting.mark = Some((epoch(3), VAULT));
        row.epochs.insert(epoch(3));
        assert!(row.vaulted().is_some() && !row.is_wanted(0));
        row.epochs.insert(epoch(4));
        assert!(row.vaulted().is_none() && row.is_wanted(0));
    }

    #[test]
    fn a_row_is_read_back_with_and_without_a_vault() {
        let mut row = row();
        assert!(decode::<UploadRow>(&encode(&row)).unwrap().vaulting.is_blank());
        row.vaulting.mark = Some((epoch(3), VAULT));
        assert_eq!(decode::<UploadRow>(&encode(&row)).unwrap().vaulted(), row.vaulted());
    }
}
