//! Applies facts. Each may be applied twice, and different authors' facts in any order.

use cranny_format::{
    DeviceId, Hash,
    epoch::EpochId,
    manifest::{Fact, Vector},
};
use serde::{Deserialize, Serialize};

use super::{State, Update, catalogue, store_notes::Note};
use crate::{Result, holdings, tables::Table};

/// The manifest that a fact comes from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// Who signed it.
    pub author: DeviceId,
    /// Its sequence number.
    pub sequence: u64,
    /// The author's wall time in seconds.
    pub time: u64,
    /// When it was first seen, in seconds.
    pub seen_at: u64,
}

/// What a device last said that it had seen.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ViewRow {
    pub sequence: u64,
    pub base: Option<Hash>,
    pub beyond: Vector,
}

/// Its row has the epoch in which a device announced its latest pickup, unless that came with its enrolment.
pub(crate) fn pickup_epoch_key(device: DeviceId) -> crate::tables::Key {
    Table::Precautions.key(("pickup epoch", device))
}

impl State {
    /// Applies a fact that its author signed in `epoch`.
    pub(super) fn apply_signed(
        &mut self,
        update: &mut Update,
        (origin, epoch): (Origin, EpochId),
        fact: &Fact,
    ) -> Result<()> {
        if let Fact::Revoke(revocations) = fact {
            self.roster.requests.add(&mut update.tx, origin.author, epoch, revocations);
        }
        if let Fact::Vault(vault, statement) = fact {
            self.apply_to_vault(update, (origin.author, epoch), *vault, statement)?;
        }
        // One with no lease only retires a pickup.
        if !matches!(fact, Fact::Pickup { lease, .. } if !lease.is_zero()) {
            return self.apply(update, origin, fact);
        }
        let pickups = |state: &Self| state.roster.devices.get(&origin.author).map(|it| it.pickups);
        let before = pickups(self);
        self.apply(update, origin, fact)?;
        let key = pickup_epoch_key(origin.author);
        if pickups(self) > before && update.tx.get(&key)? < Some(epoch) {
            update.tx.put(key, &epoch);
        }
        Ok(())
    }

    /// Applies a fact, apart from what depends on the epoch that it was stated in.
    pub(super) fn apply(&mut self, update: &mut Update, origin: Origin, fact: &Fact) -> Result<()> {
        let Origin { author, sequence, .. } = origin;
        match fact {
            Fact::Version(version) if self.roster.is_anothers(version.id, author) => {
                update.rare.push("ignored a version under another device's id");
                return Ok(());
            }
            Fact::Version(version) => {
                if !version.parents.is_empty() && sequence > self.chains.get(author).wrote {
                    self.chains.edit(&mut update.tx, author, |chain| chain.wrote = sequence);
                }
                update.standing_changed |= self.links.docs.contains(&version.doc);
                return catalogue::insert(update, origin, version);
            }
            Fact::Drop { versions, seen } => {
                return self.apply_drop(update, author, versions, seen);
            }
            Fact::View { base, beyond } => {
                let key = Table::View.key(author);
                if update.tx.get::<ViewRow>(&key)?.is_none_or(|old| old.sequence < sequence) {
                    update.tx.put(key, &ViewRow { sequence, base: *base, beyond: beyond.clone() });
                }
                return Ok(());
            }
            Fact::Reserve { .. }
            | Fact::Upload(_)
            | Fact::Release(_)
            | Fact::Copied { .. }
            | Fact::Freed { .. } => return self.apply_to_upload(update, author, fact),
            Fact::Bundle(bundle) => return self.apply_bundle(update, bundle),
            Fact::Enrol(enrolment) => {
                self.roster.note_date(&mut update.tx, enrolment.identity.id(), origin.time);
                self.note_papers(update, enrolment, Some(author), origin.seen_at)?;
                if self.doubts.loose_papers.contains_key(&enrolment.identity.id()) {
                    self.doubts.edit(update, |it| it.loose_papers.remove(&enrolment.identity.id()));
                }
                if author == self.me {
                    self.note_own_request(update, enrolment.hash(), sequence);
                }
            }
            // In format 1, papers alone let a device in.
            Fact::Papers(_) if self.awaits_upgrade() => {}
            Fact::Papers(papers) => self.note_loose_papers(update, papers, true)?,
            Fact::Pickup { ticket, lease } => {
                self.roster.add_pickup(&mut update.tx, author, ticket, *lease)?;
            }
            Fact::Revoke(_) | Fact::Vault(..) => {}
            Fact::Decided(records) => self.hear_records(update, records)?,
            Fact::Holds(paths) => {
                holdings::apply(update, author, paths);
                paths.iter().for_each(|it| self.store_notes.apply(update, author, Note::at(it)));
                return self.apply_wrapped(update, author, paths);
            }
            Fact::Remark(remark) => {
                self.remarks.apply(update, origin, remark);
                self.store_notes.apply(update, author, remark.open());
                return Ok(());
            }
            Fact::Volunteer(epoch) => {
                self.jobs.volunteers.entry(*epoch).or_default().insert(author);
                return Ok(());
            }
            Fact::Swept(below, pieces) => {
                self.jobs.note_swept(*below, author, pieces);
                return Ok(());
            }
            Fact::AtWork(chore) => {
                self.jobs.signs.note(author, *chore, update.now);
                return Ok(());
            }
            Fact::Share(shared) => self.links.add(update, author, shared),
            Fact::Unshare { link, finished } => self.links.end(update, author, *link, *finished),
            Fact::Clear(job) => self.jobs.start(update, author, &self.completed(job)),
            Fact::Progress { below, moves, pieces } => {
                self.jobs.edit(update, (*below, *moves), |job| job.note_finished(author, pieces));
            }
            Fact::Vouched(epochs, vouchers) => self.note_vouchers(update, epochs, vouchers),
            Fact::Cleared { below, moves } => {
                if *moves {
                    self.jobs.note_say(update, author, below.depth);
                }
                self.jobs.edit(update, (*below, *moves), |job| job.cleared = true);
            }
        }
        update.standing_changed = true;
        Ok(())
    }
}

/// Raises each entry of `vector` to at least that of `other`.
pub(crate) fn raise(vector: &mut Vector, other: &Vector) {
    for (device, sequence) in other {
        let entry = vector.entry(*device).or_insert(0);
        *entry = (*sequence).max(*entry);
    }
}
