//! What a device knows of a space, and how manifests change it. Nothing here touches a store.
//!
//! Small parts are held in memory and mirrored in the database. Documents and uploads live only in
//! the database, so memory does not grow with their number.

pub(crate) mod archive;
pub(crate) mod authority;
pub mod bounds;
pub(crate) mod bundles;
pub(crate) mod calendar;
pub(crate) mod catalogue;
pub(crate) mod chains;
mod deeds;
mod disputes;
pub(crate) mod doubts;
pub(crate) mod drops;
pub(crate) mod epochs;
pub(crate) mod facts;
pub(crate) mod forks;
pub(crate) mod handouts;
pub(crate) mod histories;
pub(crate) mod invites;
pub(crate) mod jobs;
pub mod lease_lengths;
pub(crate) mod links;
pub mod local;
pub(crate) mod member_keys;
pub(crate) mod missing;
pub(crate) mod ownerless;
pub(crate) mod places;
pub(crate) mod pleas;
mod queue;
pub(crate) mod remarks;
pub(crate) mod repacks;
mod rivals;
pub(crate) mod roll;
pub(crate) mod roster;
pub(crate) mod shelves;
pub(crate) mod snapshot;
pub(crate) mod standing;
mod statements;
pub(crate) mod store_notes;
pub(crate) mod store_terms;
mod strays;
pub(crate) mod succession;
pub(crate) mod tree;
pub(crate) mod unbundled;
pub(crate) mod unsigned;
pub(crate) mod uploads;
pub(crate) mod vaults;
mod wardens;
mod wishes;
mod wrapped;
mod write_offs;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{DeviceId, DocPath, SpaceId, epoch::EpochId, manifest::Vector};

use self::{
    archive::Archive, authority::Authority, calendar::Calendar, chains::Chains, doubts::Doubts,
    epochs::Epochs, jobs::Jobs, links::Links, local::Local, pleas::Pleas, remarks::Remarks,
    roll::UnstatedMarks, roster::Roster, standing::Standing, statements::Statements,
    store_notes::StoreNotes, uploads::Totals, vaults::Vaults, wishes::Bases,
};
use crate::{
    Db, DiskError, Result, VersionRef,
    restores::Restores,
    tables::{self, Table, Tx},
};

/// One device's knowledge of one space.
pub(crate) struct State {
    pub space: SpaceId,
    pub me: DeviceId,
    pub local: Local,
    bases: Bases,
    statements: Statements,
    unstated_marks: UnstatedMarks,
    /// How many records the chain had when this device's user asked for an upgrade.
    pub upgrade_asked_at: Option<usize>,
    pub authority: Authority,
    pub epochs: Epochs,
    pub roster: Roster,
    pub chains: Chains,
    pub archive: Archive,
    pub jobs: Jobs,
    pub doubts: Doubts,
    pub restores: Restores,
    pub store_notes: StoreNotes,
    pub remarks: Remarks,
    pub pleas: Pleas,
    pub places: places::Places,
    pub links: Links,
    pub totals: Totals,
    pub vaults: Vaults,
    pub calendar: Calendar,
    /// Derived from the rest whenever [`Update::standing_changed`] is set.
    pub standing: Standing,
}

/// One atomic change to a [`State`], and what it should tell the rest of the device.
pub(crate) struct Update {
    pub tx: Tx,
    pub me: DeviceId,
    /// Monotonic time.
    pub now: Duration,
    /// Wall time in seconds.
    pub wall: u64,
    /// In a space with a vault, what was superseded by this time is past the history period.
    pub vault_cutoff: Option<u64>,
    /// Whether this device has read its own log to the end in this run. From then on, a manifest
    /// of its own that it did not write is a clone's.
    pub settled: bool,
    /// Whether it has read every log to its end in this run.
    pub is_caught_up: bool,
    /// That of this run's first manifest. A put that a restored disk has forgotten may land there.
    pub first_sequence: Option<u64>,
    /// False only in a test of the checkers.
    pub keeps_high_water: bool,
    /// The same.
    pub judges_bundles_again: bool,
    pub heads: BTreeMap<DeviceId, u64>,
    /// What [`Self::record_log_lengths`] has yet to add to [`Table::ClosedLogs`].
    pub log_lengths: BTreeMap<EpochId, Vector>,
    pub versions: Vec<VersionRef>,
    pub paths: BTreeSet<DocPath>,
    pub standing_changed: bool,
    pub rare: Vec<&'static str>,
}

impl State {
    /// Reads the state back from the database.
    pub fn load(db: &Arc<dyn Db>, space: SpaceId, me: DeviceId) -> Result<Self> {
        let local = tables::get(&**db, &Table::Local.key(()))?;
        let local = local.ok_or_else(|| DiskError("the local database is empty".into()))?;
        missing::index(db)?;
        let mut authority = Authority::load(&**db, space)?;
        let epochs = Epochs::load(db)?;
        let roster = Roster::load(db)?;
        let archive = Archive::load(db)?;
        let jobs = Jobs::load(db)?;
        let remarks = Remarks::load(db)?;
        authority.presume(&epochs, &roster);
        let mut state = Self {
            space,
            me,
            standing: Standing::of(&authority, &epochs, &roster, &archive, &jobs, &local, None),
            local,
            bases: Bases::load(&**db)?,
            statements: Statements::load(&**db)?,
            unstated_marks: UnstatedMarks::load(&**db)?,
            upgrade_asked_at: tables::get(&**db, &Table::Upgrade.key(()))?,
            chains: Chains::load(db)?,
            store_notes: StoreNotes::load(db, &roster, &remarks)?,
            remarks,
            pleas: Pleas::load(&**db)?,
            places: places::Places::load(&**db)?,
            links: Links::load(db)?,
            vaults: Vaults::load(db, &epochs)?,
            doubts: Doubts::load(&**db)?,
            restores: Restores::load(&**db)?,
            calendar: Calendar::load(&**db)?,
            totals: tables::get(&**db, &Table::Totals.key(()))?.unwrap_or_default(),
            authority,
            epochs,
            roster,
            archive,
            jobs,
        };
        state.load_wrapped(db)?;
        state.base_new_wishes();
        Ok(state)
    }

    /// Recomputes [`Self::standing`], and forgets what closed epochs no longer need.
    pub fn reconsider(&mut self, update: &mut Update) {
        self.credit_wrapped();
        self.authority.presume(&self.epochs, &self.roster);
        let Self { authority, epochs, roster, archive, jobs, local, .. } = &*self;
        let standing =
            Standing::of(authority, epochs, roster, archive, jobs, local, Some(&self.standing));
        // No closing will hold what was read in a branch that is shunned, and one from the other side of
        // a fork counts only after the reset.
        self.chains.unchecked |=
            standing.shunned != self.standing.shunned || standing.closed != self.standing.closed;
        self.note_shunned(update, &standing.shunned - &self.standing.shunned);

        let before = std::mem::replace(&mut self.standing, standing).top;
        if before.id() != self.standing.top.id() {
            self.note_eased(update, &before, &self.standing.top.clone());
            self.renew_requests(update, &before.stratum);
        }
        if self.review_wishes(update) {
            self.reconsider(update);
        }
        self.restore_eased_stores(update);
        if self.restore_lowered_bound(update) {
            self.reconsider(update);
        }
        self.epochs.forget_records(&mut update.tx, &self.standing);
        self.vaults.reconsider(&self.epochs);
        if self.review_deeds(update) {
            self.reconsider(update);
        }
        self.chains.forget_cursors(&mut update.tx, &self.standing.open);
        update.standing_changed = true;
    }

    /// What was superseded by this time is past the history period.
    pub fn history_cutoff(&self, now: calendar::Reading) -> u64 {
        self.calendar.cutoff(now, self.standing.top.settings.history)
    }

    /// Changes what only this device knows.
    pub fn edit_local<T>(&mut self, update: &mut Update, edit: impl FnOnce(&mut Local) -> T) -> T {
        let result = edit(&mut self.local);
        update.tx.put(Table::Local.key(()), &self.local);
        update.standing_changed = true;
        result
    }
}
