//! Telling a space's store from another place. Any empty folder acknowledges every put and deletion.
//!
//! A store is known by its *signs*: an epoch's marker, this admin's count, or a [keepsake](keepsakes).
//! Any writer or reader puts other objects wherever its URL leads. A sign is put only after
//! [a look](Space::look_at_place), so a place that had none is [suspected](crate::state::places) before a
//! refill makes it look like the store. [Another look](signs) follows the put.

mod claims;
mod earlier_words;
mod guard;
mod keepsakes;
mod last_shares;
mod sameness;
mod signs;
mod stand_ins;
mod vacate;

use std::collections::BTreeSet;

use bytes::Bytes;
use cranny_format::{
    DeviceId, Name, StoreId,
    content_only::Size,
    enrolment::Role,
    envelope::Place,
    epoch::{EpochId, Stratum},
    manifest::Fact,
    pickup::write_quorum,
};
use cranny_revocation::verdict::Fault;
use futures::future::join_all;
use rand::RngExt;
use serde::de::DeserializeOwned;

pub(crate) use self::{
    guard::{ELSEWHERE, PlaceChecks, RECHECK_PAUSE},
    last_shares::note_left_share,
};
use crate::{
    Error, Result, Space, Traffic,
    logs::Draft,
    reach::Cover,
    state::{
        State,
        places::{Places, tag_bytes, tag_name},
    },
    tasks::try_concurrently,
};

/// How many epochs' markers are asked for. A store misses those of the time that it was out.
const EPOCHS_MAX: usize = 32;
const TAGS_AT_ONCE: usize = 16;
const TRIAL: Bytes = Bytes::from_static(b"\x01trial");
const NO_HEIR: Error = Error::Waiting("no store answers that is to stay after the removal");

/// What a look has found at a store's URL.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sight {
    /// The space, or nothing and for a known reason.
    Space,
    /// A wiped store or another place, whether refilled since or not.
    Blank,
    /// The store's own contents, where this device had found a blank place.
    Back,
}

/// A [`Sight`], and what it rests on.
struct Glimpse {
    sight: Sight,
    /// Whether the place has the tag of this device, and of any admin.
    has_own_tag: bool,
    has_tag: bool,
}

impl Glimpse {
    const SPACE: Self = Self { sight: Sight::Space, has_own_tag: false, has_tag: false };
}

impl State {
    /// The common move deletes a removed store's markers. It is known by its keepsake or a count after that.
    fn expects_a_sign_on(&self, store: StoreId) -> bool {
        // Its user may wipe one that is vacated.
        let is_kept = || self.lends_from(store) || !self.vacated_stores().contains(&store);
        self.is_live_store(store)
            || self.restores.has_count_on(store) && is_kept()
            || self.expects_a_keepsake_on(store)
    }

    /// The live epochs, or the emptied ones, that have used a store, newest first.
    fn epochs_on(&self, store: StoreId, are_live: bool) -> Vec<EpochId> {
        let all = match are_live {
            true => Vec::from_iter(self.live_epochs()),
            false => Vec::from_iter(self.standing.emptied.iter().copied()),
        };
        let has_used =
            |id: &EpochId| self.epochs.strata.get(id).is_some_and(|it| it.stores.contains(&store));
        all.into_iter().rev().filter(has_used).take(EPOCHS_MAX).collect()
    }
}

impl Space {
    /// Finds out whether a store's URL leads to the space, and suspects the store if it may not.
    #[boxed]
    pub(crate) async fn look_at_place(&self, store: StoreId) -> Result<Sight> {
        let Glimpse { sight, has_own_tag, .. } = self.judge_place(store).await?;
        if sight == Sight::Blank && !(has_own_tag && self.suspects_itself(store)) {
            self.suspect_blank(store).await?;
        } else if sight == Sight::Space && self.with(|state| state.has_spent_tag(store)) {
            // Whoever has left the caveat does this too, since it may have landed after the acceptance.
            self.remove_caveat(store).await?;
            self.update(|state, update| {
                if state.has_spent_tag(store) {
                    state.places.edit(update, |places| places.forget_tag(store));
                }
                Ok(())
            })?;
        }
        Ok(sight)
    }

    /// The same look, which suspects nothing and leaves nothing in the place.
    #[boxed]
    async fn judge_place(&self, store: StoreId) -> Result<Glimpse> {
        let is_due = self.with(|it| it.expects_a_sign_on(store)) || self.suspects_itself(store);
        if !is_due
            || self.is_sole_home(store)
            || self.with(|it| it.is_written_off(&*self.db, store))
        {
            return Ok(Glimpse::SPACE);
        }
        if self.is_own_drive(store) {
            return self.require_right_place(store).await.map(|()| Glimpse::SPACE);
        }
        if self.with(|it| it.awaits_first_marker(store) && !it.restores.has_count_on(store)) {
            self.vouch_for(store)?;
            self.accept_place(store)?;
        }
        let expected = if self.suspects_itself(store) { Sight::Blank } else { Sight::Space };
        let first = self.glimpse(store).await?;
        if first.sight == Sight::Blank
            && !first.has_tag
            && !self.suspects_itself(store)
            && self.are_markers_erased(store).await
        {
            self.place_checks.unmarked.lock().insert(store);
            return Ok(Glimpse::SPACE);
        }
        if first.sight == expected {
            return Ok(first);
        }
        self.pause_between_looks(&[store]).await;
        self.glimpse(store).await
    }

    /// The read lease rests on a sole home's share.
    fn is_sole_home(&self, store: StoreId) -> bool {
        self.reach.anchor().map_or(self.top().stratum.homes.clone(), |it| it.ticket.homes)
            == [store]
    }

    pub(crate) fn suspects_itself(&self, store: StoreId) -> bool {
        self.with(|it| !it.own_suspicions_of(store, Fault::Blank).is_empty())
    }

    /// Puts the newest epoch's marker on a store.
    #[boxed]
    pub(crate) async fn put_marker(&self, stratum: &Stratum, store: StoreId) -> Result<()> {
        let is_vouched = self.is_trusted(store);
        if !is_vouched && self.look_at_place(store).await? == Sight::Blank {
            // The marker hides the place from every other device. Only an admin can tell them of it first.
            if self.with(|state| state.is_kit() || !state.is_acting_admin()) {
                return Ok(());
            }
            match self.with(State::untold_suspicions) {
                untold if untold.is_empty() => self.flush().await?,
                untold => self.publish(untold).await?,
            }
        }
        // It may be the only sign, and a second put could then not be proved.
        if !is_vouched && self.serves_intact::<()>(store, &stratum.key.marker()).await? {
            return self.end_trust(store);
        }
        // After a pause the epoch may be empty, and its marker would look like a restored store's.
        let lease = self.leases.hold_epoch().await?;
        // Nobody deletes it from a store that has been retired meanwhile.
        let is_due = lease.epoch.id() == stratum.id && stratum.stores.contains(&store);
        if !is_due || self.with(State::is_abandoned) {
            return Ok(());
        }
        let place = stratum.key.marker();
        let marker = place.seal(&(), &mut self.rng());
        let cover = self.leases.cover(&lease);
        let marked = self.reach.put(&cover, store, place.name, marker, Traffic::Move);
        let marked = self.put_sign(store, place.name, marked);
        match self.with(|state| state.places.vouched.contains(&store)) && is_vouched {
            // It is new or wiped, and may be full by an admin's first look.
            true => tokio::try_join!(biased; marked, self.put_keepsake(store)).map(drop)?,
            false => marked.await?,
        }
        if is_vouched {
            self.trust_until_marker_shows(store).await;
        }
        self.end_trust(store)
    }

    /// Looks at the stores that a remembered removal would leave, just before the keys change. Fails if none
    /// answers, since the first to come back may be blank.
    #[boxed]
    pub(crate) async fn look_at_planned_heirs(&self) -> Result<()> {
        let due = self.with(|it| it.planned_heirs().filter(|_| !it.is_removal_held()));
        let Some(rest) = due else { return Ok(()) };
        let patience = self.reach.lease_length() + self.staleness();
        let heirs = rest.stores_for(Size::Small);
        let looks = heirs.iter().map(|it| self.clock().timeout(patience, self.look_at_place(*it)));
        let mut sights = join_all(Vec::from_iter(looks)).await.into_iter().flatten();
        match sights.clone().any(|it| it == Ok(Sight::Space)) || self.with(State::is_removal_held) {
            true => Ok(()),
            false => Err(sights.find_map(Result::err).unwrap_or(NO_HEIR)),
        }
    }

    /// Whether a store has reason to show nothing.
    fn is_trusted(&self, store: StoreId) -> bool {
        self.with(|state| state.places.vouched.contains(&store) && !state.has_stale_trust(store))
            || self.place_checks.unmarked.lock().contains(&store)
    }

    /// Takes the user's word that a store was wiped. Beyond this run, that yields to another admin's.
    pub(crate) fn trust_as_wiped(&self, store: StoreId) -> Result<()> {
        self.place_checks.unmarked.lock().insert(store);
        self.vouch_for(store)
    }

    fn end_trust(&self, store: StoreId) -> Result<()> {
        self.place_checks.unmarked.lock().remove(&store);
        self.edit_places(|places| _ = places.vouched.remove(&store))
    }

    /// Gives each store that this admin has added its first marker, or else tells the others that it has none.
    #[boxed]
    pub async fn mark_new_stores(&self) -> Result<()> {
        let stratum = &self.top().stratum;
        let mut new = stratum.stores.clone();
        self.with(|state| new.retain(|it| state.places.vouched.contains(it)));
        if new.is_empty() {
            return Ok(());
        }
        let puts = Vec::from_iter(new.iter().map(|store| self.put_marker(stratum, *store)));
        self.clock().timeout(self.reach.lease_length(), join_all(puts)).await;
        self.tell_of_places(State::untold_of_markers).await
    }

    /// Looks at a store whose older markers are about to go, and sees that it can be known without them.
    /// Returns it if it is in use, and has had no room for the newest.
    #[boxed]
    pub(crate) async fn keep_a_sign_on(&self, store: StoreId) -> Result<Option<StoreId>> {
        let top = &self.top().stratum;
        if self.look_at_place(store).await? == Sight::Blank {
            return Ok(None);
        }
        let is_in_use = top.stores.contains(&store);
        if is_in_use {
            if self.serves_intact::<()>(store, &top.key.marker()).await? {
                return Ok(None);
            }
            // Its absence may be all that tells a blob in escrow of a restore.
            self.release_left_deposits().await?;
            match self.put_marker(top, store).await {
                Err(error) if error.is_full() => {}
                put => return put.map(|()| None),
            }
            if self.serves_keepsake(store).await? {
                return Ok(Some(store));
            }
        } else if self.leave_keepsake(store).await? {
            return Ok(None);
        }
        let has_count = self.with(|state| state.restores.has_count_on(store));
        if !has_count && self.reach.is_content_only(store) {
            // It would count as out.
            self.vouch_for(store)?;
        } else if !has_count {
            // By a later run it may have been given a marker and files, and then be away.
            self.place_checks.unmarked.lock().insert(store);
        }
        Ok(is_in_use.then_some(store))
    }

    /// Tells the other devices what this admin has found. What fails stays due.
    #[boxed]
    pub(crate) async fn tell_of_places(
        &self,
        untold: for<'s> fn(&'s State) -> Vec<Fact>,
    ) -> Result<()> {
        if self.with(untold).is_empty() || !self.is_seated()? {
            return Ok(());
        }
        let draft = |state: &State| match untold(state) {
            facts if facts.is_empty() => Err(Error::Waiting("another task has told of that store")),
            facts => Ok(Draft::from(facts)),
        };
        match self.publish_with(draft, |_, _| Ok(())).await {
            Err(Error::Cloned) => Ok(()),
            told => told.or_else(Error::unless_transient),
        }
    }

    /// Takes the place that a store's URL leads to for the store.
    pub(crate) fn accept_place(&self, store: StoreId) -> Result<()> {
        let (over, stand_ins) = self
            .with(|state| (state.suspicions_of(store, Fault::Blank), state.stand_ins_of(store)));
        self.edit_unproved_signs(store, BTreeSet::clear)?;
        self.edit_places(|places| {
            places.settle(&over);
            places.accept(&stand_ins);
            places.returned.remove(&store);
            // A spent tag has the next look take any caveat away.
            places.tags.entry(store).or_insert_with(|| Name::random(&mut self.rng()));
        })
    }

    /// Expects no sign of a store until it has been given the newest marker.
    pub(crate) fn vouch_for(&self, store: StoreId) -> Result<()> {
        self.edit_places(|places| _ = places.vouched.insert(store))
    }

    pub(crate) fn edit_places(&self, edit: impl FnOnce(&mut Places)) -> Result<()> {
        self.update(|state, update| {
            state.places.edit(update, edit);
            Ok(())
        })
    }

    /// One look, whose answers may be stale.
    async fn glimpse(&self, store: StoreId) -> Result<Glimpse> {
        let is_suspect = self.suspects_itself(store);
        let (own, told) =
            self.with(|state| (state.places.tags.get(&store).copied(), state.stand_ins_of(store)));
        if self.is_trusted(store) {
            if self.serves_intact::<()>(store, &self.top().stratum.key.marker()).await? {
                self.end_trust(store)?;
            }
            return Ok(Glimpse::SPACE);
        }
        // A tag is put before any sign, so it is asked for last.
        let has_sign = self.serves_a_sign(store).await?;
        let hidden = own.map(|secret| tag_name(&self.hidden_tag(secret)));
        let own = own.map(|secret| tag_name(&tag_bytes(secret)));
        let mut names = Vec::from_iter(own.filter(|_| is_suspect));
        names.extend(told.iter().map(|it| it.tag));
        // A thief can erase a tag that has been told.
        names.extend(hidden.filter(|_| told.iter().any(|it| Some(it.tag) == own)));
        let mut finders = self.with(|state| state.finders_of(&told));
        finders.retain(|_| self.with(State::is_acting_admin));
        let paired = finders.into_iter().filter_map(|(finder, tag)| self.pair_tag(finder, tag));
        names.extend(paired.map(|tag| tag_name(&tag)));
        for name in names {
            let open = |tag: Bytes| (tag_name(&tag) == name).then_some(());
            if self.reach.read_small(store, name, open).await?.is_some() {
                let has_own_tag = own == Some(name);
                return Ok(Glimpse { sight: Sight::Blank, has_own_tag, has_tag: true });
            }
        }
        if has_sign && self.lacks_a_token(store).await? {
            return Ok(Glimpse { sight: Sight::Blank, has_own_tag: false, has_tag: true });
        }
        // An older format has no remarks, so only the caveat tells of a place that another admin has refilled.
        if has_sign
            && self.with(|state| !state.takes_remarks() && !state.has_spent_tag(store))
            && self.serves_caveat(store).await?
        {
            return Ok(Glimpse { sight: Sight::Blank, has_own_tag: false, has_tag: true });
        }
        let shown = if is_suspect { Sight::Back } else { Sight::Space };
        Ok(Glimpse { sight: if has_sign { shown } else { Sight::Blank }, ..Glimpse::SPACE })
    }

    async fn serves_a_sign_but(&self, store: StoreId, unproved: &BTreeSet<Name>) -> Result<bool> {
        let shows_a_marker = async |are_live| {
            for epoch in self.with(|state| state.epochs_on(store, are_live)) {
                let marker = self.stratum(epoch).key.marker();
                if !unproved.contains(&marker.name)
                    && self.serves_intact::<()>(store, &marker).await?
                {
                    return Ok(true);
                }
            }
            Ok::<_, Error>(false)
        };
        let shows_a_count = async |count: Place| {
            Ok::<_, Error>(
                !unproved.contains(&count.name) && self.serves_intact::<u64>(store, &count).await?,
            )
        };
        // A keepsake is put before the markers go, so it is asked for after them.
        Ok(shows_a_marker(true).await?
            || !unproved.contains(&self.keepsake(store).name)
                && self.serves_keepsake(store).await?
            || shows_a_count(self.keys.store_count()).await?
            || !unproved.is_empty() && shows_a_count(self.keys.second_store_count()).await?
            || shows_a_marker(false).await?)
    }

    /// Junk under a sign's name is no sign. It is an outage if it may have been made on the way.
    async fn serves_intact<T: DeserializeOwned>(
        &self,
        store: StoreId,
        place: &Place,
    ) -> Result<bool> {
        let open = |bytes| place.open::<T>(bytes).ok().map(drop);
        Ok(self.reach.read_small(store, place.name, open).await?.is_some())
    }

    /// Whether a thief explains a store's lack of markers. Some of the homes that lack them too give this
    /// device its lease, and so are the right places. No thief can name a count.
    async fn are_markers_erased(&self, store: StoreId) -> bool {
        let (has_count, oldest) =
            self.with(|it| (it.restores.has_count_on(store), it.epochs_on(store, true).pop()));
        let Some(stratum) = oldest.filter(|_| !has_count).map(|it| self.stratum(it)) else {
            return false;
        };
        let (marker, patience) = (stratum.key.marker(), self.reach.lease_length());
        let look = |home: &StoreId| {
            self.clock().timeout(patience, self.serves_intact::<()>(*home, &marker))
        };
        let answers = join_all(Vec::from_iter(stratum.homes.iter().map(look))).await;
        answers.iter().filter(|it| **it == Some(Ok(false))).count() >= write_quorum(answers.len())
    }

    /// A second tag, which only this device can name, even once the first has been read.
    fn hidden_tag(&self, secret: Name) -> Bytes {
        tag_bytes(self.keys.trial(secret).name)
    }

    /// A further tag, for one that is `told`, which only this admin and one other can name.
    fn pair_tag(&self, other: DeviceId, told: Name) -> Option<Bytes> {
        let identity = self.with(|state| state.identity(other))?;
        Some(tag_bytes(self.keys.pair(&identity).tag(told)))
    }

    async fn suspect_blank(&self, store: StoreId) -> Result<()> {
        self.reach.rare("a store showed nothing of the space");
        let (fresh, nonce) = (Name::random(&mut self.rng()), self.rng().random());
        let tag = self.update(|state, update| {
            // Its user may have spoken during the look.
            if self.place_checks.unmarked.lock().contains(&store) {
                return Ok(None);
            } else if state.has_stale_trust(store) {
                state.places.edit(update, |places| _ = places.vouched.remove(&store));
            } else if state.places.vouched.contains(&store) {
                return Ok(None);
            }
            if state.has_spent_tag(store) {
                state.places.edit(update, |places| places.forget_tag(store));
            }
            state.suspect(update, store, Fault::Blank, nonce);
            state.places.edit(update, |places| {
                places.tags.entry(store).or_insert(fresh);
            });
            Ok(Some(state.places.tags[&store])
                .filter(|_| !state.is_kit() && state.is_acting_admin()))
        })?;
        let Some(secret) = tag else { return Ok(()) };
        let put = async |tag: Bytes| {
            self.reach.put(&Cover::READ_LEASE, store, tag_name(&tag), tag, Traffic::Control).await
        };
        let admins = self.with(|state| {
            Vec::from_iter(
                state.active().filter(|id| *id != self.me && state.role(*id) == Role::Admin),
            )
        });
        let told = tag_name(&tag_bytes(secret));
        let paired = admins.into_iter().filter_map(|admin| self.pair_tag(admin, told));
        let further = Vec::from_iter(paired.chain([self.hidden_tag(secret)]).map(&put));
        let puts = async {
            let further = try_concurrently(TAGS_AT_ONCE, further);
            tokio::try_join!(biased; self.put_caveat(store), further)?;
            put(tag_bytes(secret)).await
        };
        match puts.await {
            // A full store takes no sign either, and must not hold up a cut-off.
            Err(error) if !error.is_full() => Err(error),
            _ => self.tell_of_places(State::untold_suspicions).await,
        }
    }
}
