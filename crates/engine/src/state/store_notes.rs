//! What devices have said in their logs about logins and stores.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Hash, StoreId, encode,
    enrolment::Role,
    epoch::{StoreSpec, StoreState, StrongCredential},
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use super::{State, Update, remarks::Remarks, roster::Roster};
use crate::{
    Db, Power, Result,
    tables::{self, Table},
    upgrade::NOTE_PREFIX,
};

/// One statement about one store. Nothing takes it back, but for a trial that was left open and a
/// spare login that is shown to be a shared one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Note(pub StoreId, pub Word);

/// What a note says. Variants are stored by position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Word {
    /// The author has a login of its own.
    HasLogin,
    /// That login can list.
    LoginLists,
    /// That login can undelete.
    LoginUndeletes,
    /// A device that the author has sponsored came with a login of its own, which has this power.
    /// An admin says it too, of a login that had the power by a shared credential that it replaces.
    JoinersLogin(DeviceId, Option<Power>),
    /// The device, which is the author or was sponsored by it, has a login that may have this power.
    Untried(DeviceId, Hash, Power),
    /// The author has said all that there is to say of that login.
    Tried(Hash),
    /// The device, which is the author, has a spare login with this power. It is named by its [`seal`].
    Spare(DeviceId, Hash, Option<Power>),
    /// The salt of such a seal, now that the space shares the login.
    Salt(DeviceId, Hash),
    /// An admin has seen that the device's revocation waits for the sealed login as a shared one.
    Shared(DeviceId, Hash),
    /// An admin's user says that this revoked device's own login is cancelled.
    Cancelled(DeviceId),
    /// An admin's user says that the store can undelete, whatever a probe finds.
    Undeletes,
    /// An admin has seen that this removed store holds nothing that a revocation would delete.
    Vacated,
}

/// Hides a login from whoever lacks the salt. Not even a thief can make it stand for another.
pub(crate) fn seal(salt: Hash, credential: &str) -> Hash {
    Hash::of(&encode(&(salt, credential)))
}

impl Remark for Note {
    const KIND: Kind = Kind::new(1, Role::ReadOnly, Keep::All);
    type Subject = StoreId;

    fn subject(&self) -> StoreId {
        self.0
    }
}

/// Each note with its authors.
#[derive(Default)]
pub(crate) struct StoreNotes(BTreeMap<Note, BTreeSet<DeviceId>>);

impl StoreNotes {
    pub fn load(db: &Arc<dyn Db>, roster: &Roster, remarks: &Remarks) -> Result<Self> {
        let mut notes = Self::default();
        for device in roster.devices.keys() {
            for path in tables::values(db, Table::Holding.key((*device, NOTE_PREFIX))) {
                notes.add(*device, Note::at(&path?));
            }
        }
        remarks.all().for_each(|said| _ = notes.add(said.author, Some(said.value)));
        Ok(notes)
    }

    /// Takes in what a remark or a holding has turned out to be.
    pub fn apply(&mut self, update: &mut Update, author: DeviceId, note: Option<Note>) {
        update.standing_changed |= self.add(author, note);
    }

    pub fn has(&self, author: DeviceId, note: Note) -> bool {
        self.0.get(&note).is_some_and(|authors| authors.contains(&author))
    }

    fn add(&mut self, author: DeviceId, note: Option<Note>) -> bool {
        note.is_some_and(|note| self.0.entry(note).or_default().insert(author))
    }
}

impl State {
    /// Whether an admin has declared that a store can undelete.
    pub fn is_declared_to_undelete(&self, store: StoreId) -> bool {
        self.admins_that_noted(Note(store, Word::Undeletes)).next().is_some()
    }

    /// Whether a device, its sponsor or an admin has said that it has a login of its own, with this power if any.
    pub fn has_login(&self, device: DeviceId, store: StoreId, power: Option<Power>) -> bool {
        self.has_other_login(device, store, power)
            || self.spares(device, store).any(|(_, it)| it == power)
    }

    /// Whether all of a device's logins are spare ones, each known to have this power by itself.
    pub fn has_only_spares_with(&self, device: DeviceId, store: StoreId, power: Power) -> bool {
        let spares = BTreeSet::from_iter(self.spares(device, store));
        !self.has_other_login(device, store, None)
            && spares.iter().all(|(seal, _)| spares.contains(&(*seal, Some(power))))
    }

    /// The seals of a device's spare logins that no admin has seen shared, once more for each power.
    pub fn spares(
        &self,
        device: DeviceId,
        store: StoreId,
    ) -> impl Iterator<Item = (Hash, Option<Power>)> {
        let end = |byte, power| Note(store, Word::Spare(device, Hash([byte; _]), power));
        let notes = self.store_notes.0.range(end(0, None)..=end(u8::MAX, Some(Power::Undelete)));
        notes.filter_map(move |(note, authors)| {
            let Word::Spare(_, seal, power) = note.1 else { return None };
            let is_shared = self.has_admins_word(device, Note(store, Word::Shared(device, seal)));
            (authors.contains(&device) && !is_shared).then_some((seal, power))
        })
    }

    /// What an admin can note of spare logins that revocations wait for as shared ones anyway.
    pub fn spares_shown_shared(&self) -> Vec<Note> {
        let mut shown = Vec::new();
        for Note(store, word) in self.store_notes.0.keys() {
            let Word::Salt(device, salt) = *word else { continue };
            let spares = BTreeSet::from_iter(self.spares(device, *store));
            for shared in self.recorded_credentials() {
                let seal = seal(salt, &shared.secret);
                if shared.store == *store
                    && !shared.denied.contains(&device)
                    && spares.contains(&(seal, None))
                    && (shared.can_undelete || !spares.contains(&(seal, Some(Power::Undelete))))
                {
                    shown.push(Note(*store, Word::Shared(device, seal)));
                }
            }
        }
        shown
    }

    fn has_other_login(&self, device: DeviceId, store: StoreId, power: Option<Power>) -> bool {
        let own = match power {
            None => Word::HasLogin,
            Some(Power::Undelete) => Word::LoginUndeletes,
            Some(_) => Word::LoginLists,
        };
        let says = |author, word| self.store_notes.has(author, Note(store, word));
        let sponsor = self.roster.devices.get(&device).and_then(|it| it.sponsor);
        let others = Word::JoinersLogin(device, power);
        says(device, own)
            || sponsor.is_some_and(|it| says(it, others))
            || self.admins_that_noted(Note(store, others)).next().is_some()
            || self
                .untried_logins(device, store)
                .any(|(_, it)| power.is_none_or(|power| power == it))
    }

    /// The tags of a device's logins whose trial on a store is open, each with a power that it may have.
    pub fn untried_logins(
        &self,
        device: DeviceId,
        store: StoreId,
    ) -> impl Iterator<Item = (Hash, Power)> {
        let sponsor = self.roster.devices.get(&device).and_then(|it| it.sponsor);
        let end = |byte, power| Note(store, Word::Untried(device, Hash([byte; _]), power));
        let notes = self.store_notes.0.range(end(0, Power::List)..=end(u8::MAX, Power::Undelete));
        notes.filter_map(move |(note, authors)| {
            let Word::Untried(_, tag, power) = note.1 else { return None };
            let counts = authors.iter().any(|it| *it == device || Some(*it) == sponsor);
            let is_tried = self.store_notes.has(device, Note(store, Word::Tried(tag)));
            (counts && !is_tried).then_some((tag, power))
        })
    }

    /// The removed stores that an admin which is not revoked has seen to be empty.
    pub fn vacated_stores(&self) -> BTreeSet<StoreId> {
        let is_vacated = |store: &StoreId| {
            let mut admins = self.admins_that_noted(Note(*store, Word::Vacated));
            admins.any(|admin| !self.standing.revoked.contains(&admin))
                && !self.live_epochs().any(|id| self.epochs.strata[&id].stores.contains(store))
        };
        let removed = self.standing.stores.values().filter(|it| it.state == StoreState::Retired);
        removed.map(|store| store.id).filter(is_vacated).collect()
    }

    /// A device's own login for a store, if it can list or undelete and is not known to be cancelled.
    /// What the store allows the shared credential, it may have come to allow this one.
    pub fn strong_login(&self, device: DeviceId, store: &StoreSpec) -> Option<StrongCredential> {
        let has = |power| self.has_login(device, store.id, power);
        let can_undelete = store.can_undelete || has(Some(Power::Undelete));
        let is_strong = can_undelete || store.can_list || has(Some(Power::List));
        let is_cancelled = self.has_admins_word(device, Note(store.id, Word::Cancelled(device)));
        (has(None) && is_strong && !is_cancelled).then(|| StrongCredential {
            store: store.id,
            secret: String::new(),
            can_undelete,
            denied: BTreeSet::new(),
        })
    }

    /// Whether an admin has noted this of a device. One that was lost together with it does not speak for it.
    pub fn has_admins_word(&self, device: DeviceId, note: Note) -> bool {
        let last_epoch = |id| self.authority.roster().epochs_held_by(id).max();
        self.admins_that_noted(note)
            .any(|by| !self.standing.revoked.contains(&by) || last_epoch(by) > last_epoch(device))
    }

    fn admins_that_noted(&self, note: Note) -> impl Iterator<Item = DeviceId> {
        let authors = self.store_notes.0.get(&note).into_iter().flatten().copied();
        authors.filter(|author| self.ever_was(*author, Role::Admin))
    }
}
