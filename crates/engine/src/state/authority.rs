//! The chain that this device follows, and the others that it has heard of.
//!
//! A rotation reaches a device in a commit, or an admin in a letter. Other records come in the logs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Format, Hash, Signed, SpaceId,
    chain::{History, Record},
    encode,
    epoch::{Epoch, EpochId},
    keys::Identity,
};
use cranny_protocol::{chain::Choice, proven::Proven, roster::Roster};
use serde::{Deserialize, Serialize};

use super::{State, Update};
use crate::{
    Db, DiskError, Result,
    admin::Misgivings,
    tables::{self, Table, Tx},
    upgrade::Former,
};

/// A chain, and the terms of its newest epoch unless those were kept from this device.
#[derive(Clone)]
pub(crate) struct Branch {
    pub chain: Arc<Proven>,
    pub epoch: Option<Arc<Epoch>>,
}

/// Who is in, by all that this device has heard.
pub(crate) struct Authority {
    pub own: Branch,
    /// The chains that grants led to at the latest look.
    granted: Vec<Branch>,
    /// The rivals that grants, letters, reports and logs have shown, until this device's chain covers them.
    told: Vec<Branch>,
    /// Whether no chain stands in for all the others.
    pub is_forked: bool,
    pub notes: Notes,
    pub misgivings: Misgivings,
    /// The devices whose sponsors' word this run has looked for.
    pub sought: BTreeSet<DeviceId>,
    /// The admins that this run has listened to after cutting them off.
    pub heard: BTreeSet<DeviceId>,
    /// Set in a space of format 1, for as long as [`Self::own`] has no record.
    pub former: Option<Former>,
    /// The format of the epochs that this device begins, as in [`Env`](crate::Env::newest_format).
    pub newest_format: Format,
}

/// What is stored beside the chain.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// How many of its records every device can find, in a commit or a log.
    pub published: usize,
    /// Records from the logs that wait for the one before, by the hash of that.
    early: BTreeMap<Hash, Signed<Record>>,
    /// The latest epoch that this device has reported to the admins.
    pub reported: Option<EpochId>,
    /// The admins that have been removed since. Their grants are still looked for.
    pub heard_out: BTreeSet<Identity>,
    /// The counts of rotations before the last reset. See [`Authority::counts_in_doubt`].
    counted: BTreeMap<DeviceId, u32>,
    /// The removed admins whose mailboxes this one has read for the last time.
    pub last_read: BTreeSet<DeviceId>,
    /// During a fork, the committed epochs of the other sides. They are read, and nothing more.
    pub contested: BTreeSet<EpochId>,
    /// Up to which of this admin's numbers every home store has a grant for every device.
    pub granted: u32,
    /// The last number that this admin gave a grant in format 1. Its stop signs have the next.
    pub former_grants: u32,
}

impl Branch {
    pub fn head(&self) -> Hash {
        self.chain.chain().head()
    }

    pub fn roster(&self) -> &Roster {
        self.chain.roster()
    }

    /// Whether another chain parts from this one, and stands in for it.
    pub fn is_void_beside(&self, other: &Proven) -> bool {
        other.chain().length_at(self.head()).is_none() && other.chain().covers(self.chain.chain())
    }

    /// The admins and the kit, as far as their keys are known.
    pub fn signers(&self) -> impl Iterator<Item = Identity> {
        let named = self.epoch.iter().flat_map(|it| it.admins.iter().chain([&it.settings.kit.0]));
        named.copied()
    }
}

impl Authority {
    /// Whether an epoch of this chain began in `format`, from 3 up, or in a later one. It has then always
    /// been closed to programs that know only earlier formats.
    pub fn began_in(&self, epoch: EpochId, format: Format) -> bool {
        let (chain, mark) = (self.own.chain.chain(), Epoch::mark_of(format));
        let later = chain.records().rev().filter_map(|record| record.change.rotation());
        let newest_first = later.chain([&chain.founding().rotation]);
        newest_first.skip_while(|it| it.epoch != epoch).any(|it| it.lasting.contains(&mark))
    }

    /// The first epoch of this chain that did.
    pub fn first_in(&self, format: Format) -> Option<EpochId> {
        let (chain, mark) = (self.own.chain.chain(), Epoch::mark_of(format));
        let later = chain.records().filter_map(|record| record.change.rotation());
        let mut oldest_first = [&chain.founding().rotation].into_iter().chain(later);
        oldest_first.find(|it| it.lasting.contains(&mark)).map(|it| it.epoch)
    }

    pub fn new(own: Branch, notes: Notes) -> Self {
        let (granted, told, misgivings, sought, heard) = Default::default();
        Self {
            own,
            granted,
            told,
            is_forked: false,
            notes,
            misgivings,
            sought,
            heard,
            former: None,
            newest_format: Format::LATEST,
        }
    }

    pub fn load(db: &dyn Db, space: SpaceId) -> Result<Self> {
        let damaged = || DiskError("the local database has no sound chain of admins".into());
        let row: Option<(History, _)> = tables::get(db, &Table::Authority.key(()))?;
        let (history, epoch) = row.ok_or_else(damaged)?;
        let chain = Proven::new(space, history, None).map_err(|_| damaged())?.into();
        let notes = tables::get(db, &Table::Authority.key(true))?.unwrap_or_default();
        let former = tables::get(db, &Table::Former.key(()))?;
        let mut authority = Self { former, ..Self::new(Branch { chain, epoch }, notes) };
        let rivals: Option<Vec<(History, _)>> = tables::get(db, &Table::Authority.key(false))?;
        for (history, epoch) in rivals.into_iter().flatten() {
            let chain = Proven::new(space, history, Some(&authority.own.chain));
            authority.told.push(Branch { chain: chain.map_err(|_| damaged())?.into(), epoch });
        }
        authority.misgivings = tables::get(db, &Table::Misgivings.key(()))?.unwrap_or_default();
        authority.is_forked = !authority.told.is_empty();
        Ok(authority)
    }

    /// Keeps the rivals. What showed them may not be read again.
    fn store_told(&self, tx: &mut Tx) {
        let told = Vec::from_iter(self.told.iter().map(|it| (it.chain.history(), &it.epoch)));
        tx.put(Table::Authority.key(false), &told);
    }

    pub fn store(&self, tx: &mut Tx) {
        tx.put(Table::Authority.key(()), &(self.own.chain.history(), &self.own.epoch));
        tx.put(Table::Authority.key(true), &self.notes);
    }

    pub fn note<T>(&mut self, update: &mut Update, edit: impl FnOnce(&mut Notes) -> T) -> T {
        let before = cranny_format::encode(&self.notes);
        let result = edit(&mut self.notes);
        // A duty that waits is woken by any change, also by one of its own.
        if cranny_format::encode(&self.notes) != before {
            update.tx.put(Table::Authority.key(true), &self.notes);
            update.standing_changed = true;
        }
        result
    }

    pub fn roster(&self) -> &Roster {
        self.own.roster()
    }

    /// The counts of rotations before a reset that this device has not reported yet. A thief's reset
    /// can overstate them, to hide another admin's grants.
    pub fn counts_in_doubt(&self) -> Option<&BTreeMap<DeviceId, u32>> {
        let is_reported = self.notes.reported == Some(self.roster().epoch());
        Some(&self.notes.counted).filter(|counts| !counts.is_empty() && !is_reported)
    }

    /// This chain and its rivals, less those that another of them covers. Every admin that has heard
    /// of the same gets the same. This chain's side comes first.
    pub fn sides(&self) -> Vec<Branch> {
        let mut sides: Vec<Branch> = Vec::new();
        let heard = self.granted.iter().chain(&self.told).filter(|_| self.is_forked);
        for branch in [&self.own].into_iter().chain(heard) {
            let extends = |long: &Branch, short: &Branch| {
                long.chain.chain().length_at(short.head()).is_some()
            };
            if !sides.iter().any(|side| extends(side, branch)) {
                sides.retain(|side| !extends(branch, side));
                sides.push(branch.clone());
            }
        }
        sides.sort_by_key(|side| side.chain.chain().length_at(self.own.head()).is_none());
        sides
    }

    /// Whether a fork has a side that no commit shows, so that this admin may be alone in knowing it.
    pub fn has_hidden_side(&self) -> bool {
        let is_shown = |it: &Branch| {
            self.granted.iter().any(|commit| commit.chain.chain().length_at(it.head()).is_some())
        };
        self.is_forked && (self.notes.contested.is_empty() || !self.told.iter().all(is_shown))
    }

    /// The committed rivals to which no grant led at the latest look.
    pub fn lost_rivals(&self) -> impl Iterator<Item = &Branch> {
        self.told.iter().filter(|rival| {
            let epoch = rival.roster().epoch();
            self.notes.contested.contains(&epoch)
                && self.granted.iter().all(|it| it.roster().epoch() != epoch)
        })
    }

    /// Keeps each rival that a grant has led to. The stores may lose that grant, and the fork stays (I7).
    fn keep_granted_rivals(&mut self, tx: &mut Tx) {
        let is_new = |it: &&Branch| {
            self.told.iter().all(|known| known.head() != it.head())
                && !self.own.chain.chain().covers(it.chain.chain())
        };
        let new = Vec::from_iter(self.granted.iter().filter(is_new).cloned());
        if !new.is_empty() {
            self.told.extend(new);
            self.store_told(tx);
        }
    }

    /// Names the place in the chain that the next ballot is about.
    pub fn place(&self) -> Hash {
        Hash::of(&encode(&BTreeSet::from_iter(self.sides().iter().map(Branch::head))))
    }
}

impl State {
    /// Takes in the commits that a look for grants has found.
    pub fn hear_commits(&mut self, update: &mut Update, commits: Vec<Branch>) -> Result<()> {
        let Authority { granted, notes, is_forked, .. } = &self.authority;
        if commits.is_empty() && granted.is_empty() && notes.contested.is_empty() && !is_forked {
            return Ok(());
        }
        let is_heard = |it: &&Branch| {
            let mut known = granted.iter().chain(&self.authority.told);
            known.any(|known| known.chain.chain().length_at(it.head()).is_some())
                || !self.is_a_thiefs(it)
        };
        self.authority.granted = commits.iter().filter(is_heard).cloned().collect();
        self.weigh(update)?;
        self.authority.keep_granted_rivals(&mut update.tx);
        commits.iter().try_for_each(|commit| self.adopt(update, commit.clone()))?;
        commits.iter().for_each(|commit| self.note_void(update, commit));
        self.read_other_sides(update);
        Ok(())
    }

    /// Whether a chain goes on from this admin's only by keys that it has cut off. Each such record
    /// would begin its ballot again, so it hears of them only at the last look.
    pub fn is_a_thiefs(&self, branch: &Branch) -> bool {
        let own = self.authority.own.chain.chain();
        let new = branch.chain.chain().records().rev();
        let new = new.take_while(|record| own.length_at(record.hash()).is_none());
        let signers = Vec::from_iter(new.map(|record| record.signer));
        let is_cut_off = |id: &DeviceId| self.cut_reaches(*id, |cut| cut.quorum);
        self.is_acting_admin()
            && signers.iter().any(is_cut_off)
            && signers.first().is_some_and(|last| is_cut_off(last) || !own.roster().may_sign(*last))
    }

    /// Opens the epochs in which the other sides of a fork have saved. Its reset will take them in,
    /// but may have to wait for a user.
    fn read_other_sides(&mut self, update: &mut Update) {
        let Authority { own, granted, is_forked, notes, .. } = &self.authority;
        let is_rival = |it: &&Branch| *is_forked && !own.chain.chain().covers(it.chain.chain());
        let committed = granted.iter().chain(self.authority.lost_rivals());
        let epochs = Vec::from_iter(committed.filter(is_rival).filter_map(|it| it.epoch.clone()));
        let contested = BTreeSet::from_iter(epochs.iter().map(|it| it.id()));
        if contested != notes.contested {
            for epoch in epochs {
                self.epochs.adopt(&mut update.tx, (*epoch).clone());
            }
            self.authority.note(update, |notes| notes.contested = contested);
            self.reconsider(update);
        }
    }

    /// Takes in a chain that this admin was told of.
    pub fn hear_of(&mut self, update: &mut Update, branch: Branch) -> Result<()> {
        let Authority { own, told, .. } = &mut self.authority;
        let is_known = told.iter().any(|known| known.head() == branch.head());
        if is_known || own.chain.chain().covers(branch.chain.chain()) {
            self.note_void(update, &branch);
            return Ok(());
        }
        told.push(branch.clone());
        self.authority.store_told(&mut update.tx);
        self.weigh(update)?;
        if self.authority.is_forked {
            // Its commit may have saves that are to be read, however long the reset takes.
            let own = self.authority.own.clone();
            let removed = branch.signers().filter(|it| !own.roster().may_sign(it.id()));
            self.authority.note(update, |notes| notes.heard_out.extend(removed));
        }
        Ok(())
    }

    /// Takes in records from a log. They can lengthen this device's chain, and begin no epoch.
    pub(super) fn hear_records(
        &mut self,
        update: &mut Update,
        records: &[Signed<Record>],
    ) -> Result<()> {
        for signed in records {
            let Some(record) = signed.unverified().ok().filter(|it| it.change.rotation().is_none())
            else {
                continue;
            };
            self.authority.notes.early.insert(record.previous, signed.clone());
            self.take_early_records(update)?;
        }
        self.authority.note(update, |_| ());
        Ok(())
    }

    /// Follows a chain, which the caller has chosen or decided.
    pub fn follow(&mut self, update: &mut Update, branch: Branch) -> Result<()> {
        if self.authority.is_forked {
            // A device that joined another side looks for this admin's grants from that side's count on.
            for side in self.authority.sides() {
                let count = side.roster().rotations().get(&self.me).copied().unwrap_or(0);
                self.authority.notes.granted = self.authority.notes.granted.min(count);
            }
        }
        let Authority { own, notes, .. } = &mut self.authority;
        notes.heard_out.extend(own.signers());
        notes.heard_out.retain(|admin| !branch.roster().may_sign(admin.id()));
        let (before, after) = (own.chain.chain(), branch.chain.chain());
        if notes.reported == Some(before.roster().epoch()) {
            notes.counted.clear();
        }
        if notes.counted.is_empty() && after.resets_since(before) {
            notes.counted = before.roster().rotations().clone();
        }
        if after.length_at(own.head()).is_none() {
            notes.published = 0;
        }
        let left = std::mem::replace(own, branch);
        if self.authority.former.take().is_some() {
            update.tx.remove(Table::Former.key(()));
        }
        self.authority.store(&mut update.tx);
        self.seat_admitted(update)?;
        self.reconsider(update);
        self.note_void(update, &left);
        Ok(())
    }

    /// Chooses among all the chains that are known.
    pub fn weigh(&mut self, update: &mut Update) -> Result<()> {
        let Authority { own, granted, told, .. } = &self.authority;
        let heard = Vec::from_iter(granted.iter().chain(told));
        let choice =
            own.chain.chain().choose(&Vec::from_iter(heard.iter().map(|it| it.chain.chain())));
        if let Choice::Follow(index) = choice {
            self.follow(update, heard[index].clone())?;
        }
        let Authority { own, told, .. } = &mut self.authority;
        let is_covered = |it: &mut Branch| own.chain.chain().covers(it.chain.chain());
        let covered = Vec::from_iter(told.extract_if(.., is_covered));
        if !covered.is_empty() {
            self.authority.store_told(&mut update.tx);
        }
        let is_forked = &mut self.authority.is_forked;
        if std::mem::replace(is_forked, choice == Choice::Fork) != *is_forked {
            update.rare.extend(is_forked.then_some("the chain of admins forked"));
            self.reconsider(update);
            self.read_other_sides(update);
            // Nothing else of this update may need writing, and the duties must hear of it.
            self.authority.note(update, |_| ());
        }
        covered.iter().for_each(|branch| self.note_void(update, branch));
        Ok(())
    }

    /// Starts using a committed epoch, if the chain that this device follows has it.
    pub fn adopt(&mut self, update: &mut Update, commit: Branch) -> Result<()> {
        let own = &self.authority.own;
        let Some(epoch) = commit.epoch.clone().filter(|it| own.chain.began(it)) else {
            return Ok(());
        };
        if let Some(length) = own.chain.chain().length_at(commit.head()) {
            self.note_published(update, length);
        }
        for root in &epoch.roots {
            self.note_papers(update, root, None, update.wall)?;
        }
        if self.epochs.adopt(&mut update.tx, (*epoch).clone()) {
            let flagged = epoch.ancestors.iter().filter(|it| it.emptied).map(|it| it.id);
            if let Some(first) = flagged.filter(|id| !self.standing.emptied.contains(id)).min() {
                self.jobs.note_say(update, epoch.issuer, first.depth.saturating_add(1));
            }
            self.epochs.restate_exclusions(&mut update.tx, self.authority.roster());
            self.reconsider(update);
            self.take_early_records(update)?;
        }
        Ok(())
    }

    fn note_published(&mut self, update: &mut Update, length: usize) {
        if length > self.authority.notes.published {
            self.authority.note(update, |notes| notes.published = length);
        }
    }

    fn take_early_records(&mut self, update: &mut Update) -> Result<()> {
        loop {
            let Authority { own, notes, .. } = &mut self.authority;
            let is_placed = |after: &Hash, _: &mut _| own.chain.chain().length_at(*after).is_some();
            let Some((after, signed)) = notes.early.extract_if(.., is_placed).next() else {
                return Ok(());
            };
            if let Some(length) = own.chain.chain().length_at(signed.hash()) {
                self.note_published(update, length);
                continue;
            }
            let (own, signers) = (own.clone(), Vec::from_iter(own.signers()));
            let base = own.chain.up_to(after).expect("it is placed");
            let Ok(chain) = base.extend(&signed, &signers) else { continue };
            let epoch = self.terms_of(chain.roster().epoch());
            let branch = Branch { chain: chain.into(), epoch };
            if self.is_a_thiefs(&branch) {
                continue;
            }
            if after == own.head() {
                let length = branch.chain.len();
                self.follow(update, branch)?;
                self.note_published(update, length);
            } else if self.is_acting_admin()
                && self.hears_rivals_by(&signed)
                && branch.epoch.is_some()
            {
                // Some devices may have taken it, and would wait for a reset.
                self.hear_of(update, branch)?;
            }
        }
    }

    /// A revoked admin could otherwise fork again after each reset.
    fn hears_rivals_by(&self, signed: &Signed<Record>) -> bool {
        signed.unverified().is_ok_and(|it| !self.authority.notes.last_read.contains(&it.signer))
    }

    /// The terms of an epoch, whether or not it is committed.
    pub fn terms_of(&self, epoch: EpochId) -> Option<Arc<Epoch>> {
        let own = self.authority.own.epoch.as_ref().filter(|it| it.id() == epoch);
        own.or(self.epochs.records.get(&epoch)).cloned()
    }

    /// Whether the newest epoch of the chain is the one that is in use.
    pub fn is_committed(&self) -> bool {
        self.authority.roster().epoch() == self.standing.top.id()
    }

    /// Whether the papers of every device that is in have been read.
    pub fn knows_everyone(&self) -> bool {
        let admitted = self.authority.roster().devices().iter();
        let mut granted = self.authority.former.iter().flat_map(Former::recipients);
        // Both are in order, and every poll asks.
        let mut known = self.roster.devices.keys();
        admitted.filter(|(_, it)| it.revoked.is_none()).all(|(id, _)| known.any(|it| it == id))
            && granted.all(|id| self.roster.devices.contains_key(&id))
    }
}
