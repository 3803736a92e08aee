//! A spare copy of an epoch's latest closing.
//!
//! The closing's log entry is the only way to the archive, and the logs that it stands for are
//! deleted. A clone of its author can overwrite that entry without ever having seen it. Only another
//! closing overwrites the spare.

use cranny_format::{epoch::EpochId, keys::Identity, manifest::LogEntry};

use crate::{
    Result, Space, Traffic,
    reach::Need,
    state::{State, chains::Verified},
};

impl State {
    /// Whether something that has been read refers to manifests that have not.
    pub fn lacks_history(&self) -> bool {
        !self.chains.waiting.is_empty()
            || !self.chains.covers(&self.local.floor)
            || !self.knows_everyone()
    }

    /// Whether `epoch` follows an open one, so that a closing in it would be news.
    pub(super) fn awaits_closing(&self, epoch: EpochId) -> bool {
        !self.epochs.ancestors(epoch).is_disjoint(&self.standing.open)
    }
}

impl Space {
    /// Puts the spare of a closing's entry, unless its epoch has been followed meanwhile.
    #[boxed]
    pub(super) async fn put_spare_closing(&self, entry: &LogEntry) -> Result<()> {
        let lease = self.leases.hold_epoch().await?;
        if lease.epoch.id() != entry.manifest.unverified()?.epoch {
            return Ok(());
        }
        let place = lease.epoch.stratum.key.spare_closing();
        self.put_leased(&lease, place.name, place.seal(entry, &mut self.rng())).await
    }

    /// Takes in the spares of the closings that the logs have not shown. Nothing need hint at one: a
    /// closed log looks just like one that has not grown.
    #[boxed]
    pub(crate) async fn read_spare_closings(&self) -> Result<()> {
        let epochs = self.with(|state| Vec::from_iter(state.open_records().cloned()));
        for epoch in epochs.into_iter().rev().filter(|it| self.with(|s| s.awaits_closing(it.id())))
        {
            let (place, homes) = (epoch.stratum.key.spare_closing(), &epoch.stratum.homes);
            let open = |bytes| self.open_spare(place.open(bytes).ok()?, epoch.id(), &epoch.admins);
            let found =
                self.reach.find(homes, place.name, Need::Quorum, Traffic::Control, open).await?;
            self.accept(found.values).await?;
        }
        Ok(())
    }

    fn open_spare(&self, entry: LogEntry, epoch: EpochId, admins: &[Identity]) -> Option<Verified> {
        let manifest = entry.manifest.unverified().ok().filter(|it| it.epoch == epoch)?;
        let author = admins.iter().find(|admin| admin.id() == manifest.author)?;
        Verified::new(entry, self.space, author)
    }
}
