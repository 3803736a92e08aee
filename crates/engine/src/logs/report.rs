//! Telling the admins which epoch this device saves in.
//!
//! A stolen admin can show a device an epoch that no other admin knows. The report is acknowledged
//! within a lease that saw no grant of theirs, so it is there by the end of any drain that they begin.

use std::collections::BTreeSet;

use cranny_format::{envelope::wrap, epoch::Report, keys::Identity};

use super::EpochLease;
use crate::{Result, Safeguard, Space, tasks::try_concurrently};

const REPORTS_AT_ONCE: usize = 32;

impl Space {
    /// Reports the newest epoch if it follows a reset or an admin's removal, so as to stop looking for
    /// grants where it used to.
    pub(crate) async fn part_from_removed_admins(&self) -> Result<()> {
        let is_due = self.with(|state| {
            let authority = &state.authority;
            (!authority.notes.heard_out.is_empty() || authority.counts_in_doubt().is_some())
                && state.is_committed()
                && !state.authority.is_forked
        });
        if is_due { self.report_epoch(&self.hold_epoch().await?).await.map(drop) } else { Ok(()) }
    }

    /// Reports the leased epoch unless that is done, and returns whether it was.
    pub(super) async fn report_epoch(&self, lease: &EpochLease) -> Result<bool> {
        let epoch = &lease.epoch;
        let due = self.with(|state| {
            let notes = &state.authority.notes;
            let is_due = notes.reported != Some(epoch.id());
            is_due.then(|| (notes.heard_out.clone(), state.offer(epoch)))
        });
        let Some((removed, offer)) = due else { return Ok(true) };
        let admins = epoch.admins.iter().chain([&epoch.settings.kit.0]).chain(&removed);
        let admins = admins.filter(|it| ![self.me, epoch.issuer].contains(&it.id()));
        // An admin that the epoch was hidden from still looks on the homes of an earlier one.
        let earlier = epoch.ancestors.iter().rev().take(1).chain([&epoch.stratum]);
        let homes = &BTreeSet::from_iter(
            earlier.map(|it| &it.homes).filter(|it| !self.reach.existing(it).is_empty()),
        );
        let offer = &offer;
        let report = |admin: Identity| async move {
            let (place, mut rng) =
                (self.reach.pair(&self.keys, &admin).report(self.me, admin.id()), self.rng());
            let key = self
                .wrap_key_of(admin.id())?
                .filter(|_| !epoch.stratum.excluded.contains(&admin.id()));
            let offer = key.and_then(|key| wrap(&key, place.name, offer, &mut rng).ok());
            let sealed = place.seal(&Report { epoch: epoch.id(), offer }, &mut rng);
            for homes in homes {
                // One that was sent after the next epoch's would replace it.
                self.reach
                    .put_quorum(&self.cover(lease), homes, place.name, sealed.clone())
                    .await?;
            }
            Ok(())
        };
        let reports = admins.copied().filter(|_| self.keeps(Safeguard::Report)).map(report);
        try_concurrently(REPORTS_AT_ONCE, reports).await?;
        if self.landed_in_time(lease).await? {
            self.update(|state, update| {
                if !state.authority.is_forked {
                    state.authority.note(update, |notes| {
                        notes.reported = Some(epoch.id());
                        notes
                            .heard_out
                            .retain(|it| !removed.contains(it) || epoch.admins.contains(it));
                    });
                }
                Ok(())
            })?;
        }
        Ok(false)
    }
}
