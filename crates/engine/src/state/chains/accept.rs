//! Taking log entries in: which are allowed, in what order they apply, and which show a fork.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Hash, Signed,
    checkpoint::{Closing, Head},
    enrolment::{Enrolment, Role},
    epoch::EpochId,
    manifest::{Fact, Manifest, Vector},
};

use super::{Chain, ManifestId, ManifestRow, Verified};
use crate::{
    Result,
    logs::Seat,
    state::{State, Update, archive::keep_proof, facts::Origin, unsigned},
    tables::Table,
};

impl State {
    /// Takes in an entry from a log, and returns whether it was the next one there.
    ///
    /// `mine` says that this device is writing the entry now.
    pub fn accept(&mut self, update: &mut Update, verified: &Verified, mine: bool) -> Result<bool> {
        let Verified { entry, manifest } = verified;
        let (epoch, author) = (manifest.epoch, manifest.author);
        let cursor = self.chains.cursor(epoch, author);
        if !self.standing.open.contains(&epoch) || manifest.position > cursor {
            return Ok(false);
        }
        let known = self.roster.devices.contains_key(&author);
        if known && !self.is_allowed(manifest, epoch) {
            update.rare.push("refused a manifest beyond its author's role");
            return Ok(false);
        }
        let next = manifest.position == cursor;
        if next {
            self.chains.cursors.entry(epoch).or_default().insert(author, cursor + 1);
            update.tx.put(Table::Cursor.key((epoch, author)), &(epoch, author, cursor + 1));
            self.chains.heard.insert(author, update.now);
        }
        self.note_if_hidden(manifest, mine);
        for signed in &entry.carried {
            let Some(carried) = signed.unverified().ok().filter(Manifest::is_valid) else {
                continue;
            };
            if mine || self.may_carry(update, manifest, (&carried, signed.hash()))? {
                if self.reduced_role(&carried, epoch).is_none() {
                    self.note_closing(update, signed, &carried)?;
                }
                self.note_carried_log(update, &carried);
                self.admit(
                    update,
                    signed,
                    &carried,
                    epoch,
                    Trust::Carried(Some((author, manifest.sequence))),
                )?;
            }
        }
        self.note_closing(update, &entry.manifest, manifest)?;
        if !self.may_be_archived(update, verified)? || !update.keeps_high_water {
            let trust = if mine { Trust::Mine } else { Trust::Verified };
            self.admit(update, &entry.manifest, manifest, epoch, trust)?;
        }
        Ok(next)
    }

    /// Whether a closing may hold an entry. It holds a twin's under that number, if it did not read so far.
    fn may_be_archived(&self, update: &mut Update, it: &Verified) -> Result<bool> {
        let Manifest { author, sequence, epoch, position, .. } = it.manifest;
        let chain = self.chains.get(author);
        if sequence > chain.archived {
            return Ok(false);
        }
        update.record_log_lengths()?;
        let read: Vector = update.tx.get(&Table::ClosedLogs.key(epoch))?.unwrap_or_default();
        let hash = it.entry.manifest.hash();
        Ok(read.get(&author) > Some(&position)
            || chain.head.hash == hash
            || self.chains.carried.contains(&(epoch, hash)))
    }

    /// Whether a closer has read further than this device in a later log of a manifest's author, who may
    /// have carried it there. The carrier then vouches for it. If none does, it is published again.
    fn may_have_unread_carrier(&self, update: &Update, manifest: &Manifest) -> Result<bool> {
        for epoch in self.standing.open.iter().filter(|epoch| **epoch > manifest.epoch) {
            let read: Vector = update.tx.get(&Table::ClosedLogs.key(*epoch))?.unwrap_or_default();
            if read.get(&manifest.author) > Some(&self.chains.cursor(*epoch, manifest.author)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a manifest's number is taken only by the pages of a closing that is still being read. They
    /// raise a head at once, and leave no row to know the manifest by.
    fn may_be_on_applied_page(
        &self,
        update: &Update,
        (manifest, hash): (&Manifest, Hash),
        trust: Trust,
    ) -> Result<bool> {
        let Manifest { author, sequence, epoch, position, .. } = *manifest;
        let Chain { head, archived, .. } = self.chains.get(author);
        let has_read = |closing: &Arc<Closing>| {
            let length = closing.logs.get(&epoch).and_then(|logs| logs.get(&author));
            closing.heads.get(&author).is_some_and(|it| it.sequence >= sequence)
                && (trust != Trust::Verified || length > Some(&position))
        };
        Ok(sequence > archived
            && (sequence < head.sequence && self.archive.unread.values().any(has_read)
                || Head { sequence, hash } == head)
            && update.tx.values::<ManifestRow>(Table::Manifest.key((author, sequence)))?.len() == 1)
    }

    /// Notes what an entry shows of this device's chain, if it was written before this run in an epoch that
    /// the run did not find at its start. Found then, it would have shown no running copy either.
    fn note_if_hidden(&mut self, manifest: &Manifest, mine: bool) {
        let was_hidden = |(wall, known): &(u64, BTreeSet<_>)| {
            manifest.time < *wall && !known.contains(&manifest.epoch)
        };
        if !mine && self.chains.settled.as_ref().is_some_and(was_hidden) {
            let closed = manifest.closing.as_ref().and_then(|it| it.heads.get(&self.me));
            let own = (manifest.author == self.me).then_some(manifest.sequence);
            let shown = own.or(closed.map(|head| head.sequence)).unwrap_or(0);
            self.chains.hidden_up_to = self.chains.hidden_up_to.max(shown);
        }
    }

    /// Takes in an entry that lies beyond its log's closing, as if it had been carried.
    pub fn accept_missed(&mut self, update: &mut Update, verified: &Verified) -> Result<()> {
        let Verified { entry, manifest } = verified;
        for signed in entry.carried.iter().chain([&entry.manifest]) {
            if let Some(it) = signed.unverified().ok().filter(Manifest::is_valid)
                && self.is_allowed(manifest, manifest.epoch)
                && self.may_carry(update, manifest, (&it, signed.hash()))?
            {
                // A hidden epoch is read many times, and a closing that was given up must stay so.
                let key = Table::Manifest.key((it.author, it.sequence, signed.hash()));
                // Only its own archive may hold the manifests that it waits for, so nobody would carry it.
                let is_stuck = it.epoch == manifest.epoch
                    && it.sequence > self.chains.get(it.author).head.sequence + 1
                    && !self.is_gone(it.author);
                if self.standing.shunned.contains(&manifest.epoch)
                    && (self.is_of_open_log(&it) || is_stuck)
                    && update.tx.get::<ManifestRow>(&key)?.is_none()
                {
                    self.note_closing(update, signed, &it)?;
                }
                self.admit(update, signed, &it, manifest.epoch, Trust::Carried(None))?;
            }
        }
        (self.chains.unchecked, update.standing_changed) = (true, true);
        Ok(())
    }

    /// Whether a manifest's author could still put it in a log that every device reads. To take its
    /// closing from elsewhere then gives a thief nothing.
    fn is_of_open_log(&self, manifest: &Manifest) -> bool {
        self.is_read_by_all(manifest.epoch)
            && !self.epochs.strata[&manifest.epoch].excluded.contains(&manifest.author)
    }

    /// The length of every open log, without this device's entries that are not saved yet.
    pub fn saved_log_lengths(&self) -> BTreeMap<EpochId, Vector> {
        let mut logs = self.chains.cursors.clone();
        let unsaved = self.chains.get(self.me).head.sequence.saturating_sub(self.chains.saved);
        if let Some(mine) =
            logs.get_mut(&self.standing.top.id()).and_then(|top| top.get_mut(&self.me))
        {
            *mine = mine.saturating_sub(unsaved);
        }
        logs
    }

    /// Applies the waiting manifests whose turn has come.
    pub fn release_waiting(&mut self, update: &mut Update) -> Result<()> {
        loop {
            let mut released = false;
            for id in self.chains.waiting.clone() {
                if !self.is_due(id.0, id.1, Trust::Carried(None)) {
                    continue;
                }
                self.release(update, id)?;
                released = true;
            }
            if !released {
                return Ok(());
            }
        }
    }

    /// Applies a waiting manifest, whether or not its turn has come.
    pub(super) fn release(&mut self, update: &mut Update, id: ManifestId) -> Result<()> {
        self.chains.waiting.remove(&id);
        let is_signed = self.chains.signed_waiting.remove(&id);
        update.tx.remove(Table::Waiting.key(id));
        if let Some(row) = update.tx.get::<ManifestRow>(&Table::Manifest.key(id))? {
            let trust = if is_signed { Trust::Signed } else { Trust::Carried(None) };
            self.link(update, (&row, id.2), &row.signed.unverified()?, trust)?;
        }
        Ok(())
    }

    /// Records a manifest, and applies it if its turn has come.
    fn admit(
        &mut self,
        update: &mut Update,
        signed: &Signed<Manifest>,
        manifest: &Manifest,
        epoch: EpochId,
        trust: Trust,
    ) -> Result<()> {
        let id = (manifest.author, manifest.sequence, signed.hash());
        let key = Table::Manifest.key(id);
        let head = self.chains.get(id.0).head;
        let carrier = if let Trust::Carried(carrier) = trust { carrier } else { None };
        if (id.1 <= head.sequence || self.chains.waiting.contains(&id))
            && let Some(mut row) = update.tx.get::<ManifestRow>(&key)?
        {
            row.epoch = if self.is_read_by_all(row.epoch) { row.epoch.max(epoch) } else { epoch };
            row.carrier = carrier.or(row.carrier);
            update.tx.put(key, &row);
            if !update.keeps_high_water {
                self.chains.raise(update, id.0, Head { sequence: id.1, hash: id.2 }, row.seen_at);
            }
            return self.judge_again(update, &row, manifest);
        }
        let late = self.standing.revoked.contains(&id.0);
        let row =
            ManifestRow { signed: signed.clone(), epoch, seen_at: update.wall, late, carrier };
        update.tx.put(key, &row);
        // The id does not cover the signature.
        self.chains.signed_waiting.remove(&id);
        if self.is_due(id.0, id.1, trust) {
            return self.link(update, (&row, id.2), manifest, trust);
        }
        self.chains.waiting.insert(id);
        self.chains.signed_waiting.extend((trust == Trust::Verified).then_some(id));
        update.tx.put(Table::Waiting.key(id), &id);
        Ok(())
    }

    fn is_due(&self, author: DeviceId, sequence: u64, trust: Trust) -> bool {
        let head = self.chains.get(author).head.sequence;
        // It would take the place of a queued one, whose position in the log would then stay empty.
        let overtakes_bridge = author == self.me
            && trust != Trust::Mine
            && (head + 1..=self.chains.bridged).contains(&sequence)
            && self.chains.saved < head;
        self.roster.devices.contains_key(&author) && sequence <= head + 1 && !overtakes_bridge
    }

    /// Adds a manifest to its author's chain and applies its facts.
    fn link(
        &mut self,
        update: &mut Update,
        (row, hash): (&ManifestRow, Hash),
        manifest: &Manifest,
        trust: Trust,
    ) -> Result<()> {
        let Manifest { author, sequence, .. } = *manifest;
        let head = Head { sequence, hash };
        let is_second_hand = matches!(trust, Trust::Signed | Trust::Carried(_));
        if is_second_hand {
            let identity = &self.roster.devices[&author].identity;
            let is_signed =
                trust == Trust::Signed || row.signed.verify(self.space, identity).is_ok();
            if !is_signed || !self.is_allowed(manifest, manifest.epoch) {
                update.tx.remove(Table::Manifest.key((author, sequence, head.hash)));
                return Ok(());
            }
        }
        let chain = self.chains.get(author);
        let is_on_page = self.may_be_on_applied_page(update, (manifest, hash), trust)?;
        if sequence > chain.head.sequence && manifest.previous != chain.head.hash {
            update.rare.push("a chain forked");
            self.chains.note_fork(update, author, sequence);
            let before = manifest.position.checked_sub(1);
            self.chains.reread.extend(before.map(|position| (manifest.epoch, author, position)));
        } else if sequence <= chain.head.sequence
            && !is_on_page
            && (sequence > chain.archived
                || trust == Trust::Verified && !self.may_have_unread_carrier(update, manifest)?)
        {
            update.rare.push("two manifests had one sequence number");
            self.chains.note_fork(update, author, chain.head.sequence);
        }
        if author == self.me && trust != Trust::Mine && sequence > chain.archived && !is_on_page {
            self.note_foreign_self(update, sequence, Some(manifest.epoch));
        }
        if author != self.me && !row.late {
            self.calendar.witness(manifest.time);
        }
        self.chains.raise(update, author, head, row.seen_at);
        if self.chains.get(author).head == head {
            update.tx.put(Table::HeadDate.key(author), &(sequence, manifest.time));
        }
        let origin = Origin { author, sequence, time: manifest.time, seen_at: row.seen_at };
        let withheld = self.withhold(update, row, manifest, is_second_hand)?;
        if is_second_hand && sequence > chain.archived {
            if self.standing.open.contains(&manifest.epoch)
                && manifest.position >= self.chains.cursor(manifest.epoch, author)
            {
                self.chains.note_carried(&mut update.tx, (manifest.epoch, hash));
            }
            self.note_carried_log(update, manifest);
            self.note_missed(update, manifest)?;
        }
        self.note_reader(update, manifest);
        let has_membership = |facts: &[Fact]| facts.iter().any(Fact::is_membership);
        if has_membership(&manifest.facts) && !has_membership(&withheld) {
            keep_proof(update, origin, self.roster.devices[&author].identity, &row.signed);
        }
        let heard = |fact: &&Fact| !(row.late && is_report(fact) || withheld.contains(fact));
        let known = self.extent(update);
        // A thief can date a carried manifest back, so what counts is the log that it was found in.
        let is_weak = !self.awaits_upgrade() && !self.is_former_epoch(row.epoch);
        for fact in manifest.facts.iter().filter(heard) {
            self.weigh_claim(update, (author, fact), is_weak)?;
            self.apply_signed(update, (origin, manifest.epoch), fact)?;
        }
        // An archive that had this manifest would have brought the same.
        if (sequence <= chain.archived || is_on_page) && self.extent(update) != known {
            self.chains.note_fork(update, author, sequence);
        }
        Ok(())
    }

    /// Deals with a manifest that this device's keys signed, and this disk does not remember.
    pub(in crate::state) fn note_foreign_self(
        &mut self,
        update: &mut Update,
        sequence: u64,
        written: Option<EpochId>,
    ) {
        if update.settled
            && !self.chains.is_taking_over
            && update.first_sequence != Some(sequence)
            && sequence > self.chains.bridged.max(self.chains.hidden_up_to)
            && !self.may_be_recalled(update, written)
        {
            self.strand_edits(update);
            return self.edit_local(update, |local| local.cloned = true);
        }
        if !self.local.cloned {
            update.tx.put(Table::Seat.key(()), &Seat::Contested);
        }
        if sequence > self.chains.get(self.me).head.sequence {
            update.rare.push("a restored disk read its own later manifests");
            if let Ok(None) = update.tx.get::<u64>(&Table::Forgotten.key(())) {
                update.tx.put(Table::Forgotten.key(()), &self.chains.get(self.me).head.sequence);
            }
            self.strand_queue(update);
            self.chains.set_saved(&mut update.tx, sequence);
            self.doubts.edit(update, |doubts| doubts.is_restored = true);
        }
    }

    /// Whether the author's role in `epoch` allows all that a manifest says.
    pub(super) fn is_allowed(&self, manifest: &Manifest, epoch: EpochId) -> bool {
        let role = self.role_in(manifest, epoch);
        let may_state = |fact: &Fact| match fact {
            Fact::Enrol(joiner) => {
                joiner.consent.admits(self.space, &joiner.identity, manifest.author)
                    && self.may_enrol((manifest.author, role), joiner)
            }
            _ => true,
        };
        manifest.role_needed() <= role && manifest.facts.iter().all(may_state)
    }

    /// The role of a manifest's author in an epoch.
    pub(super) fn role_in(&self, manifest: &Manifest, epoch: EpochId) -> Role {
        let first = self.roster.devices.get(&manifest.author).map(|author| author.first_role);
        let changed = self.epochs.strata.get(&epoch).and_then(|it| it.roles.get(&manifest.author));
        changed.copied().or(first).unwrap_or(Role::ReadOnly)
    }

    /// An admin may enrol anyone, and any device its owner's with at most its own role.
    pub(super) fn may_enrol(&self, (sponsor, role): (DeviceId, Role), joiner: &Enrolment) -> bool {
        role == Role::Admin
            || joiner.member == self.roster.devices[&sponsor].member && joiner.role <= role
    }

    /// Queues a manifest's closing to be read. A device that has slept needs the closing to learn
    /// the very chain and roster that lead up to it, so this does not wait for either.
    fn note_closing(
        &mut self,
        update: &mut Update,
        signed: &Signed<Manifest>,
        manifest: &Manifest,
    ) -> Result<()> {
        let Some(closing) = &manifest.closing else { return Ok(()) };
        // An author that is not in the roster is known only as the admin of some epoch.
        let enrolled = self.roster.devices.contains_key(&manifest.author);
        let verified = self
            .identity(manifest.author)
            .is_some_and(|keys| signed.verify(self.space, &keys).is_ok())
            && (!enrolled || self.is_allowed(manifest, manifest.epoch));
        // An admin can close only what lies below the epoch that it writes in.
        let reaches = closing.below == manifest.epoch
            || self.epochs.ancestors(manifest.epoch).contains(&closing.below);
        if verified && reaches {
            unsigned::note_closer(update, signed.hash(), manifest.author);
            self.archive.note(update, signed.hash(), closing)?;
        }
        Ok(())
    }
}

/// Whether a fact reports work that others cannot check. A revoked device's reports do not count.
pub(crate) fn is_report(fact: &Fact) -> bool {
    matches!(
        fact,
        Fact::Progress { .. }
            | Fact::Swept(..)
            | Fact::Cleared { .. }
            | Fact::Clear(_)
            | Fact::Unshare { finished: true, .. }
    )
}

/// What has been checked of a manifest.
#[derive(Clone, Copy, PartialEq)]
enum Trust {
    /// This device is writing it.
    Mine,
    /// Its signature and role.
    Verified,
    /// Its signature, before it began to wait.
    Signed,
    /// Nothing yet. It comes in this author's manifest of this sequence, or has been waiting.
    Carried(Option<(DeviceId, u64)>),
}
