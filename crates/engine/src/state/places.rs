//! Stores whose deletions prove nothing: one that showed nothing of the space, and so may be another
//! place, and one that went on serving what it had deleted. Admins tell every device of both.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Hash, Name, StoreId,
    content_only::Size,
    encode,
    enrolment::Role,
    epoch::{EpochId, StoreSpec, StoreState, Stratum},
    manifest::Fact,
    pickup::read_quorum,
    remark::{Keep, Kind, Remark},
};
use cranny_revocation::verdict::{Fault, SuspectStore};
use serde::{Deserialize, Serialize};

use super::{State, Update, remarks::Said};
use crate::{
    Db, Result,
    tables::{self, Key, Table},
};

/// What this device has found of its stores' places. It is the row of [`Table::Places`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Places {
    /// Stores that have reason to show nothing yet: they are new, or declared wiped, or being emptied.
    pub vouched: BTreeSet<StoreId>,
    /// The secret of the tag by which this device knows each store's blank place again.
    pub tags: BTreeMap<StoreId, Name>,
    /// The stores whose own contents came back, so that the tagged place is known to be another.
    pub returned: BTreeSet<StoreId>,
    /// The homes on whose deletions each cut-off rests, until it has reached them all.
    pub cut_on: BTreeMap<DeviceId, BTreeSet<StoreId>>,
    /// Each store that this admin has added, with one that was out then and may be the same place.
    pub untried_twins: BTreeSet<(StoreId, StoreId)>,
    /// Those that proved so, until this admin adds another store.
    pub twins: BTreeSet<StoreId>,
    /// How often a store has been seen to keep what it had deleted.
    pub times_kept: u64,
    suspicions: Vec<Suspicion>,
    settled: BTreeSet<Hash>,
    /// The wall time at which this device first knew that another admin had settled something. It has a row of its own.
    #[serde(skip)]
    heard: BTreeMap<(DeviceId, Hash), u64>,
}

fn heard_key() -> Key {
    Table::Precautions.key("heard words")
}

/// An admin's word that a store may keep objects of these epochs, whatever is deleted from it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Suspicion {
    store: StoreId,
    fault: Fault,
    epochs: BTreeSet<EpochId>,
    /// Tells it from the other times that this has been said.
    nonce: u64,
}

/// An admin's word that the place with this tag is not the store, since the store's own contents came back.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StandIn {
    store: StoreId,
    pub tag: Name,
}

impl Remark for StandIn {
    const KIND: Kind = Kind::new(271, Role::Admin, Keep::Latest);
    type Subject = Hash;

    fn subject(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

/// What is stored of a tag.
pub(crate) fn tag_bytes(secret: Name) -> Bytes {
    encode(&(1_u8, secret)).into()
}

/// Every member is told this, and no thief can make the tag from it.
pub(crate) fn tag_name(bytes: &[u8]) -> Name {
    Name(Hash::of(bytes).0)
}

/// An admin's word that a [`Suspicion`] is over, or that a [`StandIn`] may be the store from now on.
#[derive(Serialize, Deserialize)]
struct Settled(Hash);

/// An admin's word that its earlier [`Settled`] only repeated one that may be a thief's.
#[derive(Serialize, Deserialize)]
struct Withdrawn(Hash);

impl Remark for Withdrawn {
    const KIND: Kind = Kind::new(254, Role::Admin, Keep::Latest);
    type Subject = Hash;

    fn subject(&self) -> Hash {
        self.0
    }
}

/// An admin's word that a store has missed its first marker, and so has reason to show nothing, or that it
/// has one by now.
#[derive(Serialize, Deserialize)]
struct FirstMarker {
    store: StoreId,
    is_put: bool,
}

impl Remark for FirstMarker {
    const KIND: Kind = Kind::new(253, Role::Admin, Keep::All);
    type Subject = StoreId;

    fn subject(&self) -> StoreId {
        self.store
    }
}

/// An admin's word that a store has gone back.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct GoneBack {
    pub store: StoreId,
    /// Tells it from the other times that this admin has said so.
    pub number: u64,
}

impl Remark for GoneBack {
    const KIND: Kind = Kind::new(211, Role::Admin, Keep::Latest);
    type Subject = StoreId;

    fn subject(&self) -> StoreId {
        self.store
    }
}

impl Remark for Suspicion {
    const KIND: Kind = Kind::new(250, Role::Admin, Keep::Latest);
    type Subject = Hash;

    fn subject(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

impl Remark for Settled {
    const KIND: Kind = Kind::new(251, Role::Admin, Keep::Latest);
    type Subject = Hash;

    fn subject(&self) -> Hash {
        self.0
    }
}

impl Places {
    pub fn load(db: &dyn Db) -> Result<Self> {
        let heard = tables::get(db, &heard_key())?.unwrap_or_default();
        Ok(Self { heard, ..tables::get(db, &Table::Places.key(()))?.unwrap_or_default() })
    }

    pub fn edit(&mut self, update: &mut Update, edit: impl FnOnce(&mut Self)) {
        let before = self.clone();
        edit(self);
        if *self != before {
            update.tx.put(Table::Places.key(()), self);
            update.standing_changed = true;
        }
    }

    pub fn settle(&mut self, over: &[Suspicion]) {
        self.settled.extend(over.iter().map(Suspicion::subject));
        self.suspicions.retain(|it| !over.contains(it));
    }

    /// Notes when another admin's word was first heard.
    pub fn date(&mut self, update: &mut Update, word: (DeviceId, Hash), heard: u64) {
        self.heard.entry(word).or_insert(heard);
        update.tx.put(heard_key(), &self.heard);
        update.standing_changed = true;
    }

    pub fn accept(&mut self, places: &[StandIn]) {
        self.settled.extend(places.iter().map(StandIn::subject));
    }

    pub fn forget_tag(&mut self, store: StoreId) {
        self.tags.remove(&store);
        self.returned.remove(&store);
    }

    fn stand_ins(&self) -> impl Iterator<Item = StandIn> {
        let tags = self.tags.iter().filter(|(store, _)| self.returned.contains(store));
        tags.map(|(&store, secret)| StandIn { store, tag: tag_name(&tag_bytes(*secret)) })
    }
}

impl State {
    /// The stores that any admin still suspects.
    pub fn suspect_stores(&self) -> BTreeSet<StoreId> {
        self.open_suspicions(&[]).map(|it| it.store).collect()
    }

    /// What any admin still suspects of a store, or only a revoked one has settled.
    pub fn suspicions_of(&self, store: StoreId, fault: Fault) -> Vec<Suspicion> {
        let revoked = Vec::from_iter(self.standing.revoked.iter().copied());
        self.open_suspicions(&revoked).filter(|it| (it.store, it.fault) == (store, fault)).collect()
    }

    /// A blank store that an epoch cannot do without. Two stores or more outlast the loss of one.
    pub fn blank_heir(&self, stratum: &Stratum) -> Option<StoreId> {
        Size::ALL.into_iter().find_map(|size| {
            let stores = stratum.stores_for(size);
            let mut blank =
                stores.iter().filter(|it| !self.suspicions_of(**it, Fault::Blank).is_empty());
            blank.nth(usize::from(stores.len() > 1)).copied()
        })
    }

    /// The newest epoch with the stores that would be left, if this admin is to remove one.
    pub fn planned_heirs(&self) -> Option<Stratum> {
        let wishes = || self.local.store_changes.values();
        wishes().find(|it| self.is_removal(it))?;
        let mut rest = Stratum::clone(&self.standing.top.stratum);
        for wish in wishes() {
            rest.stores.retain(|it| *it != wish.id);
            rest.stores.extend((wish.state == StoreState::Active).then_some(wish.id));
            rest.content_only.extend(wish.content_only.then_some(wish.id));
        }
        Some(rest)
    }

    /// Whether a removal waits for a blank store. After the change of keys, saves would lie there alone.
    pub fn is_removal_held(&self) -> bool {
        self.planned_heirs().is_some_and(|rest| self.blank_heir(&rest).is_some())
    }

    /// The changes of stores to make now.
    pub fn store_changes_ready(&self) -> impl Iterator<Item = &StoreSpec> {
        let is_held = self.is_removal_held();
        self.local.store_changes.values().filter(move |it| !(is_held && self.is_removal(it)))
    }

    fn is_removal(&self, wish: &StoreSpec) -> bool {
        wish.state == StoreState::Retired && self.standing.top.stratum.stores.contains(&wish.id)
    }

    /// The part of [`Self::suspicions_of`] that this device has found.
    pub fn own_suspicions_of(&self, store: StoreId, fault: Fault) -> Vec<Suspicion> {
        let own = self.places.suspicions.iter().filter(|it| (it.store, it.fault) == (store, fault));
        own.filter(|it| self.is_open(it, &[])).cloned().collect()
    }

    /// The places that any admin knows to have stood in for a store, and that none has accepted since.
    pub fn stand_ins_of(&self, store: StoreId) -> Vec<StandIn> {
        let revoked = Vec::from_iter(self.standing.revoked.iter().copied());
        let own = self.places.stand_ins().filter(|it| !self.is_told(&it.subject()));
        let all = own.chain(self.remarks.all::<StandIn>().map(|it| it.value));
        all.filter(|it| it.store == store && !self.is_settled(&it.subject(), &revoked)).collect()
    }

    /// The other admins that have told of one of these places, each with that place's tag.
    pub fn finders_of(&self, places: &[StandIn]) -> Vec<(DeviceId, Name)> {
        let told = self.remarks.all::<StandIn>().filter(|it| it.author != self.me);
        told.filter(|it| places.contains(&it.value)).map(|it| (it.author, it.value.tag)).collect()
    }

    /// Whether this device's tag lies in a place that has been accepted as the store.
    pub fn has_spent_tag(&self, store: StoreId) -> bool {
        self.places.tags.get(&store).is_some_and(|secret| {
            let name = tag_name(&tag_bytes(*secret));
            self.is_acting_admin()
                && !self.places.vouched.contains(&store)
                && self.suspicions_of(store, Fault::Blank).is_empty()
                && self.standing.top.stratum.stores.contains(&store)
                && self.stand_ins_of(store).iter().all(|it| it.tag != name)
        })
    }

    /// Suspects a store of keeping every epoch that is not known to be gone from it.
    pub fn suspect(&mut self, update: &mut Update, store: StoreId, fault: Fault, nonce: u64) {
        let resurfaced = self.local.resurfaced.iter().filter(|it| it.1 == store).map(|it| it.0);
        let mut epochs = BTreeSet::from_iter(self.live_epochs());
        epochs.retain(|id| self.epochs.strata[id].stores.contains(&store));
        epochs.extend(resurfaced);
        let own = self.own_suspicions_of(store, fault);
        if !epochs.is_empty() && !own.iter().any(|it| it.epochs.is_superset(&epochs)) {
            let new = Suspicion { store, fault, epochs, nonce };
            self.places.edit(update, |places| places.suspicions.push(new));
        }
    }

    /// A store that may keep what these devices' keys name.
    pub fn suspect_store(&self, devices: &[DeviceId]) -> Option<SuspectStore> {
        let held = |it: &Suspicion| {
            let strata = it.epochs.iter().filter_map(|id| self.epochs.strata.get(id));
            Vec::from_iter(strata.filter(|it| devices.iter().any(|id| !it.excluded.contains(id))))
        };
        let open = Vec::from_iter(self.open_suspicions(devices).filter(|it| !held(it).is_empty()));
        let leaves_a_pickup = |homes: &[StoreId], device: &DeviceId| {
            let counts =
                |it: &Suspicion| it.fault == Fault::Blank || self.doubts.uncut.contains(device);
            let is_cut =
                |home: &&StoreId| self.places.cut_on.get(device).is_none_or(|it| it.contains(home));
            let is_suspect =
                |home: &&StoreId| open.iter().any(|it| it.store == **home && counts(it));
            let cut = || homes.iter().filter(is_cut);
            let suspect = cut().filter(is_suspect).count();
            suspect > 0 && suspect + homes.len() - cut().count() >= read_quorum(homes.len())
        };
        let urgent = open.iter().find(|it| {
            let mut homes = held(it).into_iter().map(|epoch| &epoch.homes);
            homes.any(|all| {
                all.contains(&it.store) && devices.iter().any(|id| leaves_a_pickup(all, id))
            })
        });
        // No link ends on a store that may be another place, whichever epochs that had.
        let under_links = open.is_empty().then(|| self.blank_store_under_links(devices)).flatten();
        let first @ Suspicion { store, fault, .. } =
            urgent.or(open.first()).or(under_links.as_ref())?;
        let told =
            self.remarks.about::<Suspicion>(&first.subject()).find(|it| it.author != self.me);
        let finder =
            told.and_then(|it| Some(self.roster.devices.get(&it.author)?.profile.device.clone()));
        let url = self.standing.stores.get(store)?.url.clone();
        Some(SuspectStore { url, fault: *fault, finder, may_open_a_pickup: urgent.is_some() })
    }

    fn blank_store_under_links(&self, devices: &[DeviceId]) -> Option<Suspicion> {
        let mut all =
            self.standing.stores.keys().flat_map(|it| self.suspicions_of(*it, Fault::Blank));
        all.next().filter(|_| devices.iter().any(|id| self.knows_a_link(*id)))
    }

    /// What this admin has yet to say of its stores' places.
    pub fn untold_of_places(&self) -> Vec<Fact> {
        let heard = BTreeSet::from_iter(self.places.heard.keys().map(|(_, id)| *id));
        let has_said = |id: &Hash| self.settlers(id).any(|it| it == self.me);
        let settled = self.places.settled.union(&heard).filter(|id| {
            self.is_acting_admin() && self.is_told(id) && self.is_own_word(id) && !has_said(id)
        });
        let withdrawn = heard.iter().filter(|id| {
            self.is_acting_admin() && self.takes_remarks() && self.has_lapsed(id) && has_said(id)
        });
        let may_tell = self.is_acting_admin() && self.takes_wrapped_remarks();
        let stand_ins =
            self.places.stand_ins().filter(|it| may_tell && !self.is_told(&it.subject()));
        let facts = stand_ins
            .map(|it| Fact::remark(&it))
            .chain(settled.map(|id| Fact::remark(&Settled(*id))))
            .chain(withdrawn.map(|id| Fact::remark(&Withdrawn(*id))));
        facts.chain(self.untold_suspicions()).collect()
    }

    /// The part of that which holds revocations back.
    pub fn untold_suspicions(&self) -> Vec<Fact> {
        let may_tell = || self.is_acting_admin() && self.takes_wrapped_remarks();
        let own = self.places.suspicions.iter();
        own.filter(|it| may_tell() && !self.is_told(&it.subject())).map(Fact::remark).collect()
    }

    /// Whether an admin has said that a store missed its first marker, and none that it has one.
    pub fn awaits_first_marker(&self, store: StoreId) -> bool {
        self.remarks.about::<FirstMarker>(&store).map(|it| it.value.is_put).max() == Some(false)
    }

    /// Whether another admin may have marked a store since this one took it for new or for wiped.
    pub fn has_stale_trust(&self, store: StoreId) -> bool {
        let may_be_marked = || match self.restores.unfilled.contains(&store) {
            // One with no count there tells only of its suspicion.
            true => {
                let mut suspicions = self.remarks.all::<Suspicion>();
                self.remarks.about::<GoneBack>(&store).any(|it| it.author != self.me)
                    || suspicions.any(|it| it.author != self.me && it.value.store == store)
            }
            false => {
                !self.restores.has_count_on(store)
                    && self.remarks.about::<FirstMarker>(&store).any(|it| it.value.is_put)
            }
        };
        self.places.vouched.contains(&store)
            && self.is_acting_admin()
            && self.standing.top.stratum.stores.contains(&store)
            && may_be_marked()
    }

    /// What this admin has yet to say of a first marker. Another would take such a store for a wiped one.
    pub fn untold_of_markers(&self) -> Vec<Fact> {
        let word = |&store: &StoreId| {
            let is_put = !self.places.vouched.contains(&store);
            let is_due = match is_put {
                true => self.awaits_first_marker(store) && self.restores.has_count_on(store),
                false => self.remarks.about::<FirstMarker>(&store).next().is_none(),
            };
            is_due.then(|| Fact::remark(&FirstMarker { store, is_put }))
        };
        let may_tell = self.is_acting_admin() && self.takes_wrapped_remarks();
        self.standing.top.stratum.stores.iter().filter(|_| may_tell).filter_map(word).collect()
    }

    /// What other admins have settled and this device has yet to date, each with the admin that said so.
    pub fn undated_words(&self) -> Vec<(DeviceId, Hash)> {
        let words = self.remarks.all::<Settled>().map(|it| (it.author, it.value.0));
        words.filter(|word| word.0 != self.me && !self.places.heard.contains_key(word)).collect()
    }

    /// The admins that have settled something, and have not withdrawn that since.
    fn settlers(&self, id: &Hash) -> impl Iterator<Item = DeviceId> {
        let stands = |said: &Said<Settled>| {
            let mut all = self.remarks.about::<Withdrawn>(&said.value.0);
            !all.any(|it| it.author == said.author && it.sequence > said.sequence)
        };
        self.remarks.about::<Settled>(id).filter(stands).map(|it| it.author)
    }

    /// For each admin that has settled something and that this device is to revoke, whether that was heard before the loss.
    fn words_of_the_lost(&self, id: &Hash) -> impl Iterator<Item = bool> {
        let words = self.places.heard.iter().filter(move |(word, _)| word.1 == *id);
        words.filter_map(move |((admin, _), heard)| {
            let lost_at = self.local.intents.get(admin)?.lost_at();
            // Its thief may have said again what it had withdrawn.
            let mut withdrawals = self.remarks.about::<Withdrawn>(id);
            Some(*heard <= lost_at && withdrawals.all(|it| it.author != *admin))
        })
    }

    /// Whether this device has settled something, or makes a lost admin's word its own.
    fn is_own_word(&self, id: &Hash) -> bool {
        self.places.settled.contains(id) || self.words_of_the_lost(id).any(|is_earlier| is_earlier)
    }

    /// Whether this device can only have said so after a word that may be a thief's.
    fn has_lapsed(&self, id: &Hash) -> bool {
        !self.is_own_word(id) && self.words_of_the_lost(id).next().is_some()
    }

    fn is_told(&self, id: &Hash) -> bool {
        self.remarks.about::<Suspicion>(id).next().is_some()
            || self.remarks.about::<StandIn>(id).next().is_some()
    }

    /// A device that is no admin can tell nobody, so its own last only until the admins have looked,
    /// as they do to empty the epochs that a lost device held. Nothing need ever empty the others.
    fn open_suspicions(&self, lost: &[DeviceId]) -> impl Iterator<Item = Suspicion> {
        let awaits_a_look = |id: &EpochId| {
            let mut targets = self.standing.revoked.iter().chain(self.local.intents.keys());
            self.epochs.strata.get(id).is_none_or(|it| targets.any(|id| !it.excluded.contains(id)))
        };
        let lasts = move |it: &&Suspicion| {
            self.is_acting_admin()
                || it.epochs.difference(&self.standing.emptied).any(awaits_a_look)
        };
        let own = self.places.suspicions.iter().filter(lasts).cloned();
        let told = self.remarks.all::<Suspicion>().map(|it| it.value);
        own.chain(told).filter(move |it| self.is_open(it, lost))
    }

    fn is_open(&self, suspicion: &Suspicion, lost: &[DeviceId]) -> bool {
        let (id, store) = (suspicion.subject(), self.standing.stores.get(&suspicion.store));
        store.is_some_and(|it| it.state != StoreState::Destroyed) && !self.is_settled(&id, lost)
    }

    /// The word of a `lost` device settles nothing.
    fn is_settled(&self, id: &Hash, lost: &[DeviceId]) -> bool {
        let counts = |by: DeviceId| !lost.contains(&by) && (by != self.me || !self.has_lapsed(id));
        self.is_own_word(id) || self.settlers(id).any(counts)
    }
}

#[cfg(test)]
mod tests {
    use cranny_format::encode;

    use super::*;

    #[test]
    fn the_stored_withdrawal_is_frozen() {
        let remark = Withdrawn(Hash([4; _]));
        let frozen = [&[254, 1, 2, 0][..], &[4; 20], &[4; 20]];
        assert_eq!(encode(&(Withdrawn::KIND, remark.subject(), &remark)), frozen.concat());
    }
}
