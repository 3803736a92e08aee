//! The look for rival chains that precedes a closing.
//!
//! The closer has put its grants and letters on every home store, and waited out the drain. A rival
//! admin or a device on a rival chain has therefore either seen them, or left a trace by now.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, StoreId,
    enrolment::Role,
    envelope::unwrap,
    epoch::{EpochId, Offer, Report},
};

use super::mail::Peer;
use crate::{
    Error, Result, Space, Traffic,
    reach::Need,
    state::{State, authority::Branch},
    tasks::try_concurrently,
    waits::Wait,
};

const REPORTS_AT_ONCE: usize = 256;

const UNKNOWN_KEYS: Error = Error::Waiting(
    "a device saves under keys that this admin was never given; bring it online, or revoke it too",
);

const ROTATING_AGAIN: Error = Error::Waiting("the keys are being changed again");

/// Which reports an admin takes up.
#[derive(Clone, Copy, PartialEq)]
enum Heed {
    All,
    /// Those of an epoch whose marker the stores lack, or that this admin's disk has forgotten. Grants lead to any other.
    Forgotten,
}

impl State {
    /// The admins of the open epochs, less those that were removed and have been read for the last time.
    pub(super) fn open_peers(&self) -> BTreeSet<Peer> {
        let mut peers = self.peers();
        for epoch in self.open_records() {
            let admins = epoch.admins.iter().chain([&epoch.settings.kit.0]);
            let heard = admins.filter(|it| !self.authority.notes.last_read.contains(&it.id()));
            peers
                .extend(heard.map(|it| Peer { identity: *it, homes: epoch.stratum.homes.clone() }));
        }
        peers
    }

    /// Whether to wait for a device to put back the commit of the epoch that it reports. The kit cannot.
    fn awaits_commit_from(&self, device: DeviceId, epoch: EpochId) -> bool {
        !(self.standing.revoked.contains(&device)
            || self.is_kit()
            || self.standing.shunned.contains(&epoch))
    }

    /// Whether one has gone since the last closing that could have signed an epoch of its own, or has
    /// announced a pickup where this admin could not read it.
    fn may_miss_an_epoch(&self) -> bool {
        let is_leaving = |id: &DeviceId| {
            !self.is_gone(*id)
                && (self.ever_was(*id, Role::Admin) || self.doubts.uncut.contains(id))
        };
        self.authority.roster().revoked().any(|id| is_leaving(&id))
    }
}

impl Space {
    /// Puts this admin's decisions on every home store. A drain starts only after that.
    #[boxed]
    pub(crate) async fn spread_decisions(&self) -> Result<()> {
        if self.with(|state| state.local.rotate_from == Some(state.standing.top.id())) {
            return Err(ROTATING_AGAIN);
        }
        let (mut outboxes, peers) =
            (self.admin.outboxes.lock().await, self.with(State::open_peers));
        self.spread_mail_after_ballot(&mut outboxes, peers).await
    }

    /// Hears of every chain beside `epoch` that an admin has published, or a device has saved under.
    #[boxed]
    pub(crate) async fn look_for_rivals(&self, epoch: EpochId) -> Result<()> {
        self.look_for_earlier_recovery().await?;
        let is_kit = self.with(State::is_kit);
        let need = if is_kit { Need::Wary } else { Need::All };
        let reports = async {
            let is_due = is_kit || self.with(State::may_miss_an_epoch);
            if is_due && !self.read_reports(need, Heed::All).await? {
                Err(UNKNOWN_KEYS)
            } else {
                Ok(())
            }
        };
        let last_words = self.read_last_words(epoch, need);
        tokio::try_join!(biased; last_words, reports, self.look_for_twins_grants(epoch)).map(drop)
    }

    /// Returns once no twin's grants can hide the newest epoch unseen, if that is this admin's own and has
    /// not drained. Until then a copy there may be one that no other device can name.
    #[boxed]
    pub(crate) async fn confirm_own_epoch(&self) -> Result<()> {
        let top = self.top();
        if top.issuer != self.me || self.with(|state| state.standing.open.len() == 1) {
            return Ok(());
        }
        // The commit shows within S, a twin's last grant is put a lease later, and shows after S more.
        let wait = 2 * self.staleness() + self.with(State::longest_put_lease);
        self.clock().sleep(self.wait_left(wait, Wait::Twin, top.id()).unwrap_or_default()).await;
        let mut confirmed = self.admin.confirmed.lock().await;
        if *confirmed < Some(top.id()) {
            self.look_for_twins_grants(top.id()).await?;
            *confirmed = Some(top.id());
        }
        Ok(())
    }

    /// Has this admin rotate again if its grants are overwritten, since then nothing has drained.
    async fn look_for_twins_grants(&self, epoch: EpochId) -> Result<()> {
        if self.with(State::is_kit) || !self.were_grants_replaced(epoch).await? {
            return Ok(());
        }
        self.reach.rare("a clone had overwritten an admin's grants");
        let top = self.top().id();
        self.edit_local(|local| local.rotate_from = Some(top))?;
        self.waits.reset_all(Wait::Drain);
        Err(ROTATING_AGAIN)
    }

    async fn read_last_words(&self, epoch: EpochId, need: Need) -> Result<()> {
        let _alone = self.admin.outboxes.lock().await;
        let peers = self.with(State::open_peers);
        let mut gone = Vec::from_iter(peers.iter().map(|peer| peer.identity.id()));
        gone.retain(|id| self.with(|state| state.is_silenced(*id)));
        self.read_all_mail(&peers, need).await?;
        for peer in &peers {
            self.follow_up_votes(peer, epoch, need).await?;
        }
        // A thief could fork again after each reset. What it shows to devices, they report.
        self.update(|state, update| {
            state.authority.note(update, |notes| notes.last_read.extend(gone));
            Ok(())
        })
    }

    /// Hears of the epochs that devices save in and that the stores have forgotten.
    #[boxed]
    pub(crate) async fn read_reports_of_forgotten_epochs(&self) -> Result<()> {
        self.read_reports(Need::Quorum, Heed::Forgotten).await.map(drop)
    }

    /// Hears of the chains that devices have reported. Says whether each of those could be read.
    async fn read_reports(&self, need: Need, heed: Heed) -> Result<bool> {
        let (devices, homes) = self.with(|state| {
            let devices =
                state.roster.devices.keys().filter(|id| **id != self.me && !state.is_gone(**id));
            let homes = state.standing.open.iter().map(|id| state.epochs.strata[id].homes.clone());
            let heard = devices.filter(|id| !state.authority.notes.last_read.contains(id));
            (Vec::from_iter(heard.copied()), BTreeSet::from_iter(homes))
        });
        let places =
            devices.iter().flat_map(|device| homes.iter().map(move |homes| (*device, homes)));
        let reads = places.map(|(device, homes)| self.read_report(device, homes, need, heed));
        Ok(!try_concurrently(REPORTS_AT_ONCE, reads).await?.contains(&false))
    }

    async fn read_report(
        &self,
        device: DeviceId,
        homes: &[StoreId],
        need: Need,
        heed: Heed,
    ) -> Result<bool> {
        let Some(identity) = self.with(|state| state.identity(device)) else { return Ok(true) };
        let place = self.keys.pair(&identity).report(device, self.me);
        let open = |bytes| place.open::<Report>(bytes).ok();
        let is_known = |epoch: EpochId| {
            self.with(|state| {
                state.authority.sides().iter().any(|it| it.roster().epochs().any(|id| id == epoch))
            })
        };
        for report in self.reach.find(homes, place.name, need, Traffic::Control, open).await?.values
        {
            if is_known(report.epoch) {
                continue;
            }
            if heed == Heed::Forgotten && self.hear_of_demotion(&identity, homes).await? {
                continue;
            }
            let offer =
                report.offer.and_then(|it| unwrap::<Offer>(&self.keys, place.name, &it).ok());
            let known = self.with(|state| state.authority.own.chain.clone());
            let commit = match &offer {
                Some(offer) => self.grants.read_commit(Some(&known), offer, Need::Quorum).await?,
                None => None,
            };
            if heed == Heed::Forgotten
                && let Some(offer) = &offer
                && self.shows(homes, offer.key.marker().name, need).await?
            {
                // Another admin of that epoch may have put the marker back, and cannot make this one's grants.
                // Nor does any grant follow on a void fork, whose marker may have landed after a restore.
                let gets_no_grant = |state: &State, branch: &Branch| {
                    state.forgot_part_of(branch)
                        || branch.is_void_beside(&state.authority.own.chain)
                };
                if !commit
                    .as_ref()
                    .is_some_and(|(it, _)| self.with(|state| gets_no_grant(state, it)))
                {
                    continue;
                }
            }
            if heed == Heed::Forgotten {
                // Its grants, and its marker, may only be slow to show.
                self.clock().sleep(self.staleness()).await;
                self.leases.recheck_epoch().await?;
                if is_known(report.epoch) {
                    continue;
                }
            }
            match commit {
                Some((branch, _)) => {
                    self.reach.rare("a report showed an epoch that had been hidden");
                    let lost = self.with(|state| {
                        let counts =
                            heed == Heed::Forgotten && state.authority.roster().is_in(device);
                        if counts { state.revoked_only_on(&branch) } else { Vec::new() }
                    });
                    // The fork may be a thief's, so only this admin's user can cost another its place.
                    let is_admin =
                        |id: &DeviceId| self.with(|it| it.authority.roster().may_sign(*id));
                    let (admins, lost): (Vec<_>, Vec<_>) = lost.into_iter().partition(is_admin);
                    if !lost.is_empty() {
                        self.reach
                            .rare("a report showed a revocation that the stores had forgotten");
                        self.revoke(&lost, None)?;
                    }
                    self.update(|state, update| {
                        // If it was emptied, the device has put its commit back.
                        state.epochs.set_swept(&mut update.tx, report.epoch, false);
                        update.standing_changed = true;
                        state.note_void(update, &branch);
                        state.question(update, admins, device);
                        match heed {
                            Heed::All => state.hear_of(update, branch),
                            Heed::Forgotten => state.recall_epoch(update, branch),
                        }
                    })?;
                }
                None if self.with(|state| state.awaits_commit_from(device, report.epoch)) => {
                    return Ok(false);
                }
                None => self.update(|state, update| {
                    if let Some(offer) = offer.filter(|_| heed == Heed::All) {
                        state.note_hidden(update, report.epoch, &offer);
                    }
                    Ok(())
                })?,
            }
        }
        Ok(true)
    }
}
