//! Telling the admins which epoch this device puts in.
//!
//! A stolen admin can show a device an epoch that no other admin knows. The report is acknowledged
//! within a lease that saw no grant of theirs, so it is there by the end of any drain that they begin.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    StoreId,
    envelope::wrap,
    epoch::{Epoch, Report},
    keys::{Identity, WrapKey},
};

use crate::{
    Result, Safeguard, Space, leases::EpochLease, reach::Cover, state::State,
    tasks::try_concurrently,
};

const REPORTS_AT_ONCE: usize = 32;

impl State {
    /// Whether a report is still to be left on former home stores, which may soon be switched off.
    pub fn owes_former_homes_a_report(&self) -> bool {
        let top = &self.standing.top;
        self.authority.notes.reported != Some(top.id())
            && self.former_homes(top).is_some()
            && self.is_committed()
            && !self.authority.is_forked
    }

    /// The admins that the kit has let in on another side of a fork. A report holds its epoch's key, and
    /// any other stranger there may be a thief's.
    pub(super) fn recovered_admins(&self) -> BTreeMap<Identity, WrapKey> {
        let (kit, mut admins) = (self.standing.top.settings.kit.0.id(), BTreeMap::new());
        for side in self.authority.sides().iter().skip(1) {
            let kits = side.chain.chain().records().filter(|record| record.signer == kit);
            let admitted = kits.filter_map(|it| it.change.rotation()).flat_map(|it| &it.admit);
            let papers = BTreeSet::from_iter(admitted.map(|it| it.papers));
            let roots = side.epoch.iter().flat_map(|epoch| &epoch.roots);
            let roots = roots.filter(|it| {
                papers.contains(&it.hash()) && side.roster().may_sign(it.identity.id())
            });
            admins.extend(roots.map(|root| (root.identity, root.wrap_key.clone())));
        }
        admins
    }

    /// Where else an admin that `epoch` was hidden from would look. It cannot know of a device that
    /// joined there, and so looks for no report of that one's.
    fn former_homes<'a>(&self, epoch: &'a Epoch) -> Option<&'a Vec<StoreId>> {
        let is_native = self.roster.devices.get(&self.me).is_some_and(|me| me.epoch == epoch.id());
        let homes = &epoch.ancestors.last()?.homes;
        (!is_native && *homes != epoch.stratum.homes).then_some(homes)
    }
}

impl Space {
    /// Reports the newest epoch if it follows a reset, an admin's removal or a change of home stores,
    /// so as to stop depending on those.
    #[boxed]
    pub(crate) async fn part_from_removed_admins(&self) -> Result<()> {
        let is_due = self.with(|state| {
            let authority = &state.authority;
            (!authority.notes.heard_out.is_empty() || authority.counts_in_doubt().is_some())
                && state.is_committed()
                && !state.authority.is_forked
                || state.owes_former_homes_a_report()
        });
        if is_due {
            self.report_epoch(&self.leases.hold_epoch().await?).await.map(drop)
        } else {
            Ok(())
        }
    }

    /// Reports this device's side of a fork. It saves nothing there any more, and the other side's admins
    /// may have no other way to hear of that epoch before they close.
    #[boxed]
    pub(super) async fn report_side_of_fork(&self) -> Result<()> {
        let top = self.top();
        let id = top.id();
        let is_due = |state: &State| {
            let told = [state.authority.notes.reported, state.doubts.side_reported];
            state.is_contested() && !state.is_acting_admin() && !told.contains(&Some(id))
        };
        if self.with(is_due) {
            let cover = self.cover_while(move |state| state.standing.top.id() == id).await?;
            let admins = top.admins.iter().chain([&top.settings.kit.0]).copied();
            self.put_reports(&cover, &top, admins.collect(), &[]).await?;
            self.state.lock().doubts.side_reported = Some(id);
        }
        Ok(())
    }

    /// Reports the leased epoch unless that is done, and returns whether it was.
    #[boxed]
    pub(crate) async fn report_epoch(&self, lease: &EpochLease) -> Result<bool> {
        let epoch = &lease.epoch;
        let due = self.with(|state| {
            let notes = &state.authority.notes;
            let is_due = notes.reported != Some(epoch.id());
            is_due.then(|| notes.heard_out.clone())
        });
        let Some(removed) = due else { return Ok(true) };
        let admins = epoch.admins.iter().chain([&epoch.settings.kit.0]).chain(&removed);
        let admins = admins.filter(|it| it.id() != epoch.issuer);
        self.put_reports(
            &self.leases.cover_unreported(lease),
            epoch,
            admins.copied().collect(),
            &[],
        )
        .await?;
        if self.leases.landed_in_time(lease).await? {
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

    /// Reports on the epoch's present and former homes, and on each set of homes `elsewhere`.
    #[boxed]
    pub(super) async fn put_reports(
        &self,
        cover: &Cover,
        epoch: &Epoch,
        admins: BTreeSet<Identity>,
        elsewhere: &[Vec<StoreId>],
    ) -> Result<()> {
        let homes =
            self.with(|state| state.former_homes(epoch)).into_iter().chain([&epoch.stratum.homes]);
        let homes = homes.chain(elsewhere);
        let homes = &BTreeSet::from_iter(homes.filter(|it| !self.reach.existing(it).is_empty()));
        // A thief can lead a sleeper over several sets of homes. These may be full, or partly off for good.
        let slept_on =
            &self.reach.anchor().map(|it| it.ticket.homes).filter(|it| !homes.contains(it));
        let offer = &self.with(|state| state.offer(epoch));
        let recovered = &self.with(State::recovered_admins);
        let report = |admin: Identity| async move {
            let (place, mut rng) =
                (self.reach.pair(&self.keys, &admin).report(self.me, admin.id()), self.rng());
            // One that is revoked there learns only that, in case it is the victim and not the thief.
            let is_in = !epoch.stratum.excluded.contains(&admin.id());
            let key = self.wrap_key_of(admin.id())?.or_else(|| recovered.get(&admin).cloned());
            let key = key.filter(|_| is_in);
            let offer = key.and_then(|key| wrap(&key, place.name, offer, &mut rng).ok());
            let sealed = place.seal(
                &Report { epoch: if is_in { epoch.id() } else { Default::default() }, offer },
                &mut rng,
            );
            if let Some(homes) = slept_on {
                let put = self.reach.put_quorum(cover, homes, place.name, sealed.clone());
                self.clock().timeout(self.reach.lease_length() / 2, put).await;
            }
            for homes in homes {
                // One that was sent after the next epoch's would replace it.
                self.reach.put_quorum(cover, homes, place.name, sealed.clone()).await?;
            }
            Ok(())
        };
        let reports = admins
            .into_iter()
            .filter(|it| it.id() != self.me && self.keeps(Safeguard::Report))
            .map(report);
        try_concurrently(REPORTS_AT_ONCE, reports).await.map(drop)
    }
}
