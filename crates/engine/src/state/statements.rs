//! Whether other devices can know of the revocations that this one's user asked for.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::DeviceId;
use cranny_revocation::verdict::Word;
use serde::{Deserialize, Serialize};

use super::{State, Update};
use crate::{
    Db, Result,
    tables::{self, Table},
};

/// How far the requests have come on their way into this device's log.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Statements {
    /// For each device that nothing had put out before, the manifest of this one's that does.
    sequences: BTreeMap<DeviceId, u64>,
    /// The lost devices whose request the stores have failed to take.
    refused: BTreeSet<DeviceId>,
}

impl Statements {
    pub fn load(db: &dyn Db) -> Result<Self> {
        Ok(tables::get(db, &Table::Wishes.key(1u64))?.unwrap_or_default())
    }

    fn edit(&mut self, update: &mut Update, edit: impl FnOnce(&mut Self)) {
        edit(self);
        update.tx.put(Table::Wishes.key(1u64), self);
        update.standing_changed = true;
    }
}

impl State {
    /// Whether the stores have the news that `lost` goes, and these devices with it.
    pub fn word_of(&self, lost: DeviceId, devices: &[DeviceId]) -> Word {
        let Some(intent) = self.local.intents.get(&lost) else { return Word::Out };
        let is_told = |id: &DeviceId| {
            self.standing.top.stratum.excluded.contains(id)
                || match self.statements.sequences.get(id) {
                    Some(sequence) => *sequence <= self.chains.saved,
                    None => intent.stated || self.standing.revoked.contains(id),
                }
        };
        match devices.iter().all(is_told) {
            true => Word::Out,
            false if self.statements.refused.contains(&lost) => Word::Refused,
            false => Word::OnItsWay,
        }
    }

    /// The lost devices whose request is on its way, and has not failed.
    pub fn untold(&self) -> Vec<DeviceId> {
        let open = self.local.intents.keys();
        let open = open.filter(|id| !self.standing.top.stratum.excluded.contains(id));
        let is_untold =
            |id: &DeviceId| self.word_of(*id, &self.revoked_with(*id)) == Word::OnItsWay;
        open.copied().filter(is_untold).collect()
    }

    /// Notes that this device's latest manifest is the first to put these devices out.
    pub fn note_statement(&mut self, update: &mut Update, devices: &BTreeSet<DeviceId>) {
        let sequence = self.chains.get(self.me).head.sequence;
        self.statements.edit(update, |statements| {
            devices.iter().for_each(|id| _ = statements.sequences.entry(*id).or_insert(sequence));
        });
    }

    /// Notes that the cut-off of these devices is to wait no longer for the log.
    pub fn note_refused_statement(&mut self, update: &mut Update, lost: &[DeviceId]) {
        if lost.iter().any(|id| !self.statements.refused.contains(id)) {
            self.statements.edit(update, |statements| statements.refused.extend(lost));
        }
    }
}
