//! Gaps in a chain that its log can still fill.
//!
//! A reader passes each position once. If a thief or a twin was there first, and the author's entry
//! then took its place, all that the author goes on to write waits for a manifest that nobody looks for.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, epoch::EpochId};

use crate::{
    Result, Space,
    reach::Need,
    state::chains::ManifestRow,
    tables::{self, Table},
};

impl Space {
    /// Reads again the entries before each gap and each fork, so that a closing leaves out nothing
    /// that the stores hold.
    #[boxed]
    pub(crate) async fn fill_gaps(&self) -> Result<()> {
        let mut read = BTreeSet::new();
        loop {
            let unread = &self.entries_before_gaps()? - &read;
            if unread.is_empty() {
                return Ok(());
            }
            self.reach.rare("a closing read the entry before a gap again");
            for &(epoch, device, position) in &unread {
                self.accept(self.read_entry((epoch, device), position, Need::All).await?).await?;
            }
            read.extend(unread);
        }
    }

    fn entries_before_gaps(&self) -> Result<BTreeSet<(EpochId, DeviceId, u64)>> {
        let (waiting, mut entries) =
            self.with(|state| (state.chains.waiting.clone(), state.chains.reread.clone()));
        for &(author, sequence, hash) in &waiting {
            let key = Table::Manifest.key((author, sequence, hash));
            let Some(row) = tables::get::<ManifestRow>(&*self.db, &key)? else { continue };
            let manifest = row.signed.unverified()?;
            if !waiting.contains(&(author, sequence.saturating_sub(1), manifest.previous)) {
                let before = manifest.position.checked_sub(1);
                entries.extend(before.map(|position| (manifest.epoch, author, position)));
            }
        }
        Ok(entries)
    }
}
