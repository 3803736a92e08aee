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
    fn lacks_history(&self) -> bool {
        !self.chains.waiting.is_empty()
            || !self.chains.covers(&self.local.floor)
            || !self.knows_recipients(&self.standing.tips)
    }
}

impl Space {
    /// Puts the spare of a closing's entry, unless its epoch has been followed meanwhile.
    pub(super) async fn put_spare_closing(&self, entry: &LogEntry) -> Result<()> {
        let lease = self.hold_epoch().await?;
        if lease.epoch.id() != entry.manifest.unverified()?.epoch {
            return Ok(());
        }
        let place = lease.epoch.stratum.key.spare_closing();
        self.put_leased(&lease, place.name, place.seal(entry, &mut self.rng())).await
    }

    /// Takes in the open epochs' spares, if the logs have left some history unaccounted for.
    pub(crate) async fn read_spare_closings(&self) -> Result<()> {
        let wanted = |state: &State| state.standing.open.len() > 1 && state.lacks_history();
        let epochs = self.with(|state| Vec::from_iter(state.open_records().cloned()));
        for epoch in epochs.into_iter().rev().take_while(|_| self.with(wanted)) {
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
