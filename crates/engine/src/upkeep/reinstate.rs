//! Giving the space back what a lender has kept against an admin's word.
//!
//! That waits for an admin's revocation, or for the user. What is saved again is common content, which a
//! thief that is still in could read and delete.

use std::collections::BTreeSet;

use crate::{
    Result, Space,
    state::{State, catalogue, drops},
    tasks::Next,
};

impl Space {
    /// Puts back what a revoked admin may have dropped, freed or left out of the archive.
    #[boxed]
    pub(super) async fn mend_after_admins(&self) -> Result<Next> {
        if self.is_caught_up() && self.with(|state| !state.doubted_closers().is_empty()) {
            match self.reinstate().await {
                // It stays in the vault until a repair.
                Err(error) if error.is_full() => {}
                reinstated => reinstated?,
            }
        }
        self.mend_omissions().await
    }

    /// Lists again each version that was dropped within the history period and is still stored, and saves
    /// again the present files that other devices take for gone. Only a lender does anything.
    #[boxed]
    pub(super) async fn reinstate(&self) -> Result<()> {
        if self.with(State::kept_vaults).is_empty() {
            return Ok(());
        }
        self.release_old_drops()?;
        self.rule_on_vaulted(None).await?;
        let mut aside = drops::set_aside(&self.db).collect::<Result<Vec<_>>>()?;
        // Of a document's versions that were live, the latest is live again.
        aside.sort_by_key(|(_, _, row)| row.body.as_ref().map(|it| it.generation));
        let (mut wanted, _) = self.spared_blobs()?;
        for (version, _, row) in aside.into_iter().rev() {
            let blobs = BTreeSet::from_iter(self.blobs_of(&row)?);
            let mut is_whole = true;
            for blob in &blobs {
                is_whole = is_whole
                    && self.upload_row(blob.upload)?.is_kept(blob.index)
                    && self.may_be_stored(*blob).await?;
            }
            if is_whole {
                let now = self.version_row(version)?;
                let is_live = self.update(|_, update| {
                    update.rare.push("a dropped version was listed again");
                    let is_live = match now.dropped {
                        true => catalogue::reinstate(update, version, row)?,
                        false => now.is_live(),
                    };
                    // Other devices lack a live one until it is saved again.
                    if !is_live {
                        drops::release(update, version);
                    }
                    Ok(is_live)
                })?;
                wanted.extend(blobs.into_iter().filter(|_| is_live));
            }
        }
        while self.repack_all_of(&wanted).await? > 0 {}
        Ok(())
    }

    /// Lets go of the dropped versions whose history period has ended here too.
    pub(super) fn release_old_drops(&self) -> Result<()> {
        let (cutoff, mut old) = (self.history_cutoff(), Vec::new());
        for row in drops::set_aside(&self.db) {
            let (version, ended_at, _) = row?;
            old.extend((ended_at <= cutoff).then_some(version));
        }
        if old.is_empty() {
            return Ok(());
        }
        self.update(|_, update| {
            old.into_iter().for_each(|version| drops::release(update, version));
            Ok(())
        })
    }
}
