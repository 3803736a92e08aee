//! Noticing that the home stores have all lost the end of this device's log.
//!
//! Readers stop at the first gap, so whatever the device saved after it would never be seen.

use std::collections::BTreeMap;

use cranny_format::{
    Signed,
    epoch::EpochId,
    manifest::{LogEntry, Manifest},
};

use crate::{
    Result, Space,
    reach::Need,
    state::{
        State,
        chains::{ManifestRow, Verified},
    },
    tables::{self, Table},
};

impl Space {
    /// This device's log in the newest epoch, and how many of its entries are saved.
    pub(super) fn own_log(&self) -> (EpochId, u64) {
        self.with(|state| {
            let (top, logs) = (state.standing.top.id(), state.saved_log_lengths());
            (top, logs.get(&top).and_then(|logs| logs.get(&self.me)).copied().unwrap_or(0))
        })
    }

    /// Puts back the entries that are gone from the end of the first `length` of this device's log.
    /// The caller has waited out staleness since they were saved.
    pub(super) async fn mend_own_log(&self, (epoch, length): (EpochId, u64)) -> Result<()> {
        let mut first_gone = length;
        while first_gone > 0
            && self.top().id() == epoch
            && self.read_entry((epoch, self.me), first_gone - 1, Need::Quorum).await?.is_empty()
        {
            first_gone -= 1;
        }
        // In an epoch that has been followed, the entries may have been deleted on purpose.
        if first_gone == length || self.recheck_epoch().await?.epoch.id() != epoch {
            return Ok(());
        }
        self.reach.rare("the stores had lost the end of a log");
        self.with_session(|session| session.stores_went_back = true);
        let mut entries = self.own_entries(epoch)?;
        let mut whole = true;
        for position in first_gone..length {
            match entries.remove(&position) {
                Some(entry) => self.put_own_entry_again(&entry).await?,
                None => whole = false,
            }
        }
        // What is archived cannot be put back as it was. A closing written anew stands in for it.
        if !whole && self.with(State::is_acting_admin) {
            self.edit_local(|local| (local.rotate_from, local.trim) = (Some(epoch), true))?;
        }
        Ok(())
    }

    /// This device's entries in an epoch's log, by position, as far as it still has their parts.
    fn own_entries(&self, epoch: EpochId) -> Result<BTreeMap<u64, Verified>> {
        let mut kept = BTreeMap::new();
        for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(())) {
            let signed = row?.signed;
            kept.insert(signed.hash(), signed);
        }
        let rebuild = |signed: &Signed<Manifest>| {
            let manifest = signed.unverified().ok()?;
            let mine = manifest.author == self.me && manifest.epoch == epoch;
            let carried = manifest.carried.iter().map(|hash| kept.get(hash).cloned());
            let entry =
                LogEntry { manifest: signed.clone(), carried: carried.collect::<Option<_>>()? };
            mine.then_some((manifest.position, Verified { entry, manifest }))
        };
        Ok(kept.values().filter_map(rebuild).collect())
    }
}
