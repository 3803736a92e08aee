//! Writing this device's log.
//!
//! A manifest is first committed to the local database, so its sequence number is never used for
//! anything else. It stays in the outbox until a quorum has acknowledged it in time.

use cranny_format::{
    Format, Signed,
    checkpoint::Closing,
    document::UploadId,
    encoded_size,
    enrolment::Role,
    limits::{MANIFEST_BYTES_MAX, MANIFEST_FACTS_MAX, WRITTEN_BYTES_MAX},
    manifest::{Fact, LogEntry, Manifest},
};

use super::{abandoned::ABANDONED, audit::Unaudited, resave::only_saves_again, unheard::is_claim};
use crate::{
    Error, Result, Safeguard, Space, Urgency,
    leased::litter::{Litter, When},
    logs::is_loud,
    reach::Need,
    state::{
        State, Update, bundles::doubt_bundles, catalogue, chains::Verified, standing::FORKED,
        vaults::doubt_vaulting,
    },
    tables::{self, Table},
};

/// What a new manifest is to say.
#[derive(Default)]
pub(crate) struct Draft {
    pub facts: Vec<Fact>,
    pub closing: Option<Box<Closing>>,
    pub carried: Vec<Signed<Manifest>>,
    /// Whether it only [saves a file again](super::resave).
    pub is_resave: bool,
}

impl Draft {
    /// Whether it says nothing that a later manifest would not say again.
    fn is_expendable(&self) -> bool {
        self.closing.is_none()
            && self.carried.is_empty()
            && self.facts.iter().all(|fact| matches!(fact, Fact::View { .. }))
    }
}

impl From<Vec<Fact>> for Draft {
    fn from(facts: Vec<Fact>) -> Self {
        Self { facts, ..Self::default() }
    }
}

/// Fails unless every reader would take a manifest. One that they refuse would hide all of its author's later ones.
fn check_limits(manifest: &Manifest) -> Result<()> {
    if encoded_size(manifest) > MANIFEST_BYTES_MAX || manifest.facts.len() > MANIFEST_FACTS_MAX {
        Err(Error::Invalid("too many changes for one save; save fewer at a time".into()))
    } else if !manifest.is_valid() {
        Err(Error::Invalid(
            "a record is beyond what other devices can read, so it was not saved; please report this"
                .into(),
        ))
    } else {
        Ok(())
    }
}

/// Leaves a queued manifest to the duties if its writer fails, or stops waiting.
struct Handover<'a>(Option<&'a Space>);

impl Drop for Handover<'_> {
    fn drop(&mut self) {
        self.0.inspect(|space| space.reach.announce_change());
    }
}

impl Space {
    /// Writes a manifest, and returns once it is saved.
    pub(crate) async fn publish(&self, draft: impl Into<Draft>) -> Result<()> {
        let draft = draft.into();
        self.publish_with(|_| Ok(draft), |_, _| Ok(())).await
    }

    /// Like [`Self::publish`]. `draft` and `then` run atomically with the manifest's entry into the
    /// chain, before and after it.
    pub(crate) async fn publish_with(
        &self,
        draft: impl FnOnce(&State) -> Result<Draft>,
        then: impl FnOnce(&mut State, &mut Update) -> Result<()>,
    ) -> Result<()> {
        self.settle_to_write().await?;
        self.append(draft, then).await
    }

    /// [`Self::publish_with`], for a caller that has settled.
    pub(super) async fn append(
        &self,
        draft: impl FnOnce(&State) -> Result<Draft>,
        then: impl FnOnce(&mut State, &mut Update) -> Result<()>,
    ) -> Result<()> {
        // In an outage the caller keeps its work, instead of piling manifests up. One may be
        // composed while another is on its way, or a bulk save would idle for every round trip.
        let unsaved = |state: &State| {
            state.chains.get(self.me).head.sequence.saturating_sub(state.chains.saved)
        };
        // A hold is soon over, and must not keep an earlier revocation's admin from ending its move.
        let is_queued = self.writer.putting.try_lock().is_ok() || self.with(unsaved) > 1;
        if is_queued && !self.leases.is_held() {
            self.flush().await?;
        }
        self.enqueue(draft, then).await?;
        let mut handover = Handover(Some(self));
        self.flush().await?;
        handover.0 = None;
        Ok(())
    }

    /// Commits a manifest to this device's chain and outbox, and puts nothing. The caller has settled.
    pub(crate) async fn enqueue(
        &self,
        draft: impl FnOnce(&State) -> Result<Draft>,
        then: impl FnOnce(&mut State, &mut Update) -> Result<()>,
    ) -> Result<()> {
        self.leases.hold_epoch().await?;
        let first = self.update(|state, update| {
            let (draft, next) = (draft(state)?, state.chains.get(self.me).head.sequence + 1);

            let is_last_word = self.writer.yielding.try_lock().is_err() && only_saves_again(&draft);
            if state.local.cloned && !draft.facts.is_empty() && !is_last_word {
                return Err(Error::Cloned);
            }
            // The disk may be a restored backup, and a put that it has forgotten may still land at the
            // next position. So that gets a manifest whose loss costs nothing.
            if update.first_sequence.is_none() && !state.local.cloned {
                if !self.unheard_homes(state).is_empty() && !is_claim(&draft.facts) {
                    self.compose(state, update, self.draft_claim()?)?;
                } else if !draft.is_expendable() {
                    self.compose(state, update, Draft::default())?;
                }
            }
            self.compose(state, update, draft)?;
            then(state, update).map(|()| next)
        })?;
        self.writer.first_sequence.lock().get_or_insert(first);
        Ok(())
    }

    /// Reads this device's own log to its end, once per run, before anything is added to it. The
    /// disk may be a restored backup that has forgotten manifests, the last of them still stale.
    #[boxed]
    pub(crate) async fn settle(&self) -> Result<()> {
        if self.writer.knows_own_log() {
            return Ok(());
        }
        let has_moved_on = Box::pin(self.follow_own_grant()).await?;
        // Catching up reads this device's log too, so one that began late enough will do, unless
        // another task has found a later epoch since.
        let has_read = self.reader.has_read_all_from(self.writer.quiet_at())
            && self.reader.has_read_all_of(self.top().id());
        if has_moved_on || !has_read {
            self.reach.hold_lease().await?;
            self.clock().sleep_until(self.writer.quiet_at()).await;
            self.leases.recheck_epoch().await?;
            self.look_for_closings().await?;
            let (epoch, sent) = (self.top().id(), self.now());
            let rest = self.scan_all(|state| state.logs_of([self.me]), Need::Quorum);
            let (rest, saved) = tokio::join!(biased; rest, self.read_own_back());
            rest.and(saved)?;
            self.note_scan(epoch, sent);
        }
        // This disk is known to have forgotten entries. If one home has lost the last of them too,
        // another has the only copy, which the next entry would replace.
        if self.with(|state| state.doubts.is_restored) {
            self.scan_all(|state| state.logs_of([self.me]), Need::All).await?;
            self.forget_grants_put()?;
            self.update(|state, update| {
                state.doubts.edit(update, |doubts| doubts.is_restored = false);
                Ok(())
            })?;
        }
        let has_gap = |state: &State| state.beyond_own_gap().next().is_some();
        if self.with(has_gap) {
            self.catch_up().await?;
        }
        if self.with(has_gap) {
            Box::pin(self.bridge_own_gap()).await?;
            return Box::pin(self.settle()).await;
        }
        let settled = (self.wall(), self.with(|it| it.epochs.strata.keys().copied().collect()));
        self.state.lock().chains.settled.get_or_insert(settled);
        *self.writer.knows_own_log.lock() = true;
        Ok(())
    }

    /// Settles, and makes sure that no other copy of this disk writes too.
    #[boxed]
    pub(crate) async fn settle_to_write(&self) -> Result<()> {
        self.settle().await?;
        Box::pin(self.take_seat()).await
    }

    /// Whether some manifest of this device's is not saved yet.
    pub(crate) fn has_unsaved(&self) -> bool {
        self.with(|state| state.chains.saved < state.chains.get(self.me).head.sequence)
    }

    /// Puts every manifest that is in the outbox now.
    #[boxed]
    pub async fn flush(&self) -> Result<()> {
        if !self.has_unsaved() {
            return Ok(());
        }
        self.settle().await?;
        self.put_outbox().await
    }

    /// [`Self::flush`], for a caller that knows where its log ends.
    #[boxed]
    pub(super) async fn put_outbox(&self) -> Result<()> {
        // Saves queue behind this, so its looks must not wait for the turns of a move or of upkeep.
        Urgency::current().min(Urgency::News).over(self.put_each_queued()).await
    }

    async fn put_each_queued(&self) -> Result<()> {
        let goal = self.with(|state| state.chains.get(self.me).head.sequence);
        let _alone = self.writer.putting.lock().await;
        while self.with(|state| state.chains.saved) < goal {
            let lease = self.leases.hold_epoch().await?;
            if self.with(|state| state.authority.is_forked) {
                return Err(FORKED);
            }
            // A vandal can empty the newest epoch too, and the request to revoke it must get out.
            if self.with(|state| state.is_abandoned() && !state.has_a_request_to_make()) {
                return Err(ABANDONED);
            }
            let next =
                tables::values::<LogEntry>(&self.db, Table::Outbox.key(())).next().transpose()?;
            // Only a clone's manifests can be in this device's chain and not in its outbox.
            // They were read from the stores, and must not keep it from carrying its own side.
            let Some(entry) = next else {
                return self.update(|state, update| {
                    state.chains.set_saved(&mut update.tx, goal);
                    Ok(())
                });
            };
            let manifest = entry.manifest.unverified()?;
            assert_eq!(manifest.author, self.me, "a device puts only its own manifests in its log");
            if manifest.epoch != lease.epoch.id() {
                if manifest.epoch != self.top().id() {
                    self.update(|state, update| self.compose(state, update, Draft::default()))?;
                }
                continue;
            }
            if manifest.facts.iter().any(|it| matches!(it, Fact::Version(_))) && self.owes_asking()
            {
                self.ask_members().await?;
                continue;
            }
            if !self.report_epoch(&lease).await? {
                continue;
            }
            if !entry.carried.is_empty() {
                self.glance_behind(manifest.epoch).await?;
            }
            tokio::join!(biased; self.look_for_twin(&entry, &manifest), self.look_at_seat()).0?;
            if !self.hold_seat().await? {
                continue;
            }
            let stratum = &lease.epoch.stratum;
            let place = stratum.key.log(self.me, manifest.position);
            self.note_if_put_in_vain(stratum, place.name)?;
            let bytes = place.seal(&entry, &mut self.rng());
            let put = async {
                self.leases.look_beside_put();
                self.put_own_entry(&lease, manifest.position, bytes).await
            };
            let first_sent = self.first_try(manifest.sequence);
            match self.announced(&lease, &manifest, put).await {
                Err(_) if self.top().id() != stratum.id => continue,
                result => result?,
            }
            if self.leases.landed_in_time(&lease).await? && self.has_kept_seat().await? {
                Box::pin(self.mend_log_before(&manifest)).await?;
                Box::pin(self.doubt_uploads_if_held_up(&manifest)).await?;
                for carried in entry.carried.iter().filter_map(|it| it.unverified().ok()) {
                    self.question_if_late(&carried)?;
                }
                self.question_if_late(&manifest)?;
                if is_loud(&manifest) {
                    self.rings.lock().entry_sent = first_sent;
                }
                self.note_saved(&Verified { entry, manifest })?;
            }
        }
        Ok(())
    }

    fn note_saved(&self, saved: &Verified) -> Result<()> {
        let audit_is_idle = self.next_read_back()?.is_none();
        let is_counted = self.update(|state, update| {
            state.chains.set_saved(&mut update.tx, saved.manifest.sequence);
            for carried in saved.entry.carried.iter().filter_map(|it| it.unverified().ok()) {
                catalogue::note_saved(update, &carried)?;
            }
            catalogue::note_saved(update, &saved.manifest)?;
            Unaudited::record(update, saved, self.clock().wall());
            state.tally(update, &saved.manifest)
        })?;
        if is_counted {
            self.tend_tally();
        }
        self.note_news([saved]);
        if audit_is_idle && self.is_resident() {
            self.reach.wake_duties();
        }
        Ok(())
    }

    /// Adds a manifest to this device's chain and outbox. It carries any unsaved manifests of
    /// earlier epochs, and releases the reservations that nothing in this run is using.
    fn compose(&self, state: &mut State, update: &mut Update, mut draft: Draft) -> Result<()> {
        let epoch = state.standing.top.id();
        let head = state.chains.get(self.me).head;
        let sequence = head.sequence + 1;
        let only_carries_the_outbox =
            draft.facts.is_empty() && draft.closing.is_none() && draft.carried.is_empty();
        let mut queued_bytes = encoded_size(&draft.carried);
        state.wrap_remarks(&mut draft.facts, sequence, update.wall)?;
        if draft.facts.iter().any(|fact| matches!(fact, Fact::Remark(_))) {
            state.require_format(Format::Three, "this")?;
        }
        for entry in tables::values::<LogEntry>(&self.db, Table::Outbox.key(())) {
            let entry = entry?;
            queued_bytes += encoded_size(&entry);
            let old = entry.manifest.unverified()?;
            if old.epoch != epoch {
                update.rare.push("an unsaved manifest was carried into a new epoch");
                let stratum = &state.epochs.strata[&old.epoch];
                let (name, stores) =
                    (stratum.key.log(self.me, old.position).name, stratum.homes.clone());
                Litter { name, stores, when: When::Saved(sequence) }.record(update);
                update.tx.remove(Table::Outbox.key(old.sequence));
                draft.carried.extend(entry.carried.into_iter().chain([entry.manifest]));
            }
        }
        if state.has_vault() && self.keeps(Safeguard::VaultedOnce) {
            draft.facts.extend(doubt_vaulting(&draft.carried, epoch));
        }
        draft.facts.extend(doubt_bundles(&draft.carried, epoch));
        // A twin may be about to complete them.
        if state.role(self.me) >= Role::Writer && !state.local.cloned {
            self.age_inherited(update)?;
            draft.facts.extend(self.abandoned_reservations()?.into_iter().map(Fact::Release));
        }
        // A manifest with no facts is one that even a clone or a device out of standing may write.
        if !draft.facts.is_empty() {
            draft.facts.extend(self.state_holdings(update, sequence, state.format())?);
        }
        draft.facts.extend(state.tell_of_losses(update)?);
        let manifest = Manifest {
            author: self.me,
            sequence,
            previous: head.hash,
            epoch,
            position: state.chains.cursor(epoch, self.me),
            time: update.wall,
            carried: draft.carried.iter().map(Signed::hash).collect(),
            facts: draft.facts,
            closing: draft.closing,
        };
        check_limits(&manifest)?;
        let signed = Signed::new(&manifest, self.space, &self.keys);
        // After a change of keys, one entry has to carry the whole outbox.
        if queued_bytes + signed.size() > WRITTEN_BYTES_MAX && !only_carries_the_outbox {
            return Err(Error::Waiting("earlier changes have to be saved first"));
        }
        let verified =
            Verified { entry: LogEntry { manifest: signed, carried: draft.carried }, manifest };
        if !state.roster.devices.contains_key(&self.me) {
            return Err(Error::Waiting("this device has not read its own enrolment yet"));
        }
        if !state.accept(update, &verified, true)? {
            return Err(Error::Forbidden("this device's role does not allow that"));
        }
        update.tx.put(Table::Outbox.key(sequence), &verified.entry);
        Ok(())
    }

    /// This device's open reservations that nothing will complete.
    pub(crate) fn abandoned_reservations(&self) -> Result<Vec<UploadId>> {
        let mut open =
            tables::values(&self.db, Table::Reservation.key(())).collect::<Result<Vec<_>>>()?;
        open.retain(|upload| !self.claims.holds(*upload) && !self.may_resume(*upload));
        Ok(open)
    }
}
