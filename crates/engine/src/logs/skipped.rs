//! Places in this device's log that it left unsaved when it turned to another epoch.
//!
//! Among concurrent epochs, the one to write in changes with each revocation, and can change back.
//! Readers stop at a gap, so such a place is filled before anything is put after it. Its entry is
//! deleted only once no device can return to that epoch.

use cranny_format::{epoch::EpochId, manifest::LogEntry};

use super::EpochLease;
use crate::{
    Result, Space,
    state::{State, Update},
    tables::{self, Table},
    upkeep::litter::{Litter, When},
};

/// An entry, and the sequence of the manifest that carries it in another epoch.
type Row = (LogEntry, u64);

impl State {
    /// Sets aside an unsaved entry, which the manifest of sequence `carrier` now carries.
    pub(super) fn skip(&self, update: &mut Update, entry: &LogEntry, carrier: u64) -> Result<()> {
        let manifest = entry.manifest.unverified()?;
        let key = Table::Skipped.key((manifest.epoch, manifest.position));
        if self.may_return_to(manifest.epoch) {
            update.tx.put(key, &(entry, carrier));
            return Ok(());
        }
        let stratum = &self.epochs.strata[&manifest.epoch];
        let name = stratum.key.log(self.me, manifest.position).name;
        Litter { name, stores: stratum.homes.clone(), when: When::Saved(carrier) }.record(update);
        update.tx.remove(key);
        Ok(())
    }

    fn may_return_to(&self, epoch: EpochId) -> bool {
        self.standing.tips.iter().any(|tip| tip.id() == epoch)
    }
}

impl Space {
    /// Whether this device's log in an epoch ends in places that are not filled.
    pub(super) fn has_skipped(&self, epoch: EpochId) -> Result<bool> {
        tables::any(&*self.db, &Table::Skipped.key(epoch))
    }

    /// Puts the first skipped entry of the leased epoch, and returns whether there was one.
    pub(super) async fn fill_skipped(&self, lease: &EpochLease) -> Result<bool> {
        let stratum = &lease.epoch.stratum;
        let first = tables::values::<Row>(&self.db, Table::Skipped.key(stratum.id)).next();
        let Some((entry, _)) = first.transpose()? else { return Ok(false) };
        self.reach.rare("a writer came back to an epoch that it had left");
        let manifest = entry.manifest.unverified()?;
        let place = stratum.key.log(self.me, manifest.position);
        let put = self.put_leased(lease, place.name, place.seal(&entry, &mut self.rng()));
        self.announced(lease, &manifest, put).await?;
        self.update(|_, update| {
            update.tx.remove(Table::Skipped.key((stratum.id, manifest.position)));
            Ok(true)
        })
    }

    /// Turns the skipped entries of epochs that have been followed into litter.
    pub(crate) fn discard_skipped(&self) -> Result<()> {
        self.update(|state, update| {
            for row in tables::values::<Row>(&self.db, Table::Skipped.key(())) {
                let (entry, carrier) = row?;
                if !state.may_return_to(entry.manifest.unverified()?.epoch) {
                    state.skip(update, &entry, carrier)?;
                }
            }
            Ok(())
        })
    }
}
