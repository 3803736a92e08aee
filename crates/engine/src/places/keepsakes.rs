//! The sign by which any device knows a store that has no marker: one that is removed, or was too full to take the newest.
//!
//! An admin puts the *keepsake* only in a place that it knows to be the store, and nothing deletes it. Whoever finishes
//! the move off a store says that it has one. Only then is one expected there, since an earlier release put none.

use cranny_format::{
    Name, StoreId,
    card::Alarm,
    enrolment::Role,
    envelope::Place,
    limits::SMALL_RECORD_BYTES_MAX,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use cranny_revocation::verdict::Fault;
use serde::{Deserialize, Serialize};

use crate::{
    Result, Space, Traffic,
    reach::Cover,
    state::State,
    tables::{self, Key, Table},
};

/// An admin's word that a removed store has taken its keepsake.
#[derive(Serialize, Deserialize)]
struct Keepsake(StoreId);

impl Remark for Keepsake {
    const KIND: Kind = Kind::new(350, Role::Admin, Keep::Latest);
    type Subject = StoreId;

    fn subject(&self) -> StoreId {
        self.0
    }
}

/// Its row says how often any store had gone back when this admin last saw to this one's keepsake.
fn key(store: StoreId) -> Key {
    Table::Precautions.key(("keepsake", store))
}

impl State {
    /// Its user may wipe a store once that is vacated.
    pub(super) fn expects_a_keepsake_on(&self, store: StoreId) -> bool {
        self.remarks.about::<Keepsake>(&store).next().is_some()
            && !self.vacated_stores().contains(&store)
    }
}

impl Space {
    /// Gives a keepsake to a store in use that has just passed a look, while it has room and a marker.
    #[boxed]
    pub(crate) async fn provide_keepsake(&self, store: StoreId) -> Result<()> {
        let restores = self.with(|state| state.restores.total);
        if tables::get(&*self.db, &key(store))? == Some(restores)
            || !self.is_beyond_doubt(store).await?
            || !self.secure_keepsake(store).await?
        {
            return Ok(());
        }
        self.update(|_, update| {
            update.tx.put(key(store), &restores);
            Ok(())
        })
    }

    /// Gives one to a removed store of which nobody has said that it has one, if this admin can tell the place.
    #[boxed]
    pub(crate) async fn provide_late_keepsake(&self, store: StoreId) -> Result<()> {
        let is_open = |state: &State| {
            state.is_acting_admin()
                && !state.standing.top.stratum.stores.contains(&store)
                && state.suspicions_of(store, Fault::Blank).is_empty()
                && !state.vacated_stores().contains(&store)
        };
        if !self.with(is_open) {
            return Ok(());
        } else if self.with(|state| state.places.vouched.contains(&store)) {
            // Its user's word was for the place that is there now, and must not cover a later one.
            return if self.leave_keepsake(store).await? { self.end_trust(store) } else { Ok(()) };
        }
        let is_due = |it: &State| !it.is_live_store(store) && !it.expects_a_keepsake_on(store);
        if self.with(is_due)
            && !self.place_checks.keepsakes.lock().contains(&store)
            && self.shows_its_past(store).await?
            && self.is_beyond_doubt(store).await?
            && self.judge_place(store).await?.sight == super::Sight::Space
        {
            self.leave_keepsake(store).await?;
        }
        Ok(())
    }

    /// Whether this admin may leave a sign of its own. Another may have refilled a blank place just now, and puts
    /// the caveat there first.
    pub(super) async fn is_beyond_doubt(&self, store: StoreId) -> Result<bool> {
        let is_clear =
            |it: &State| it.is_acting_admin() && it.suspicions_of(store, Fault::Blank).is_empty();
        Ok(self.with(is_clear)
            && !self.is_sole_home(store)
            && self.serves_a_sign(store).await?
            && !self.serves_caveat(store).await?
            && self.with(is_clear))
    }

    /// Sees to the keepsake of a removed store that is known to be the right place, and says whether it has one.
    #[boxed]
    pub(crate) async fn leave_keepsake(&self, store: StoreId) -> Result<bool> {
        let has_one = self.with(State::takes_remarks) && self.secure_keepsake(store).await?;
        self.place_checks.keepsakes.lock().extend(has_one.then_some(store));
        Ok(has_one)
    }

    /// Puts the keepsake unless it is there, and says whether the store has one.
    async fn secure_keepsake(&self, store: StoreId) -> Result<bool> {
        let is_proved = !self.unproved_signs(store)?.contains(&self.keepsake(store).name);
        // The user's word for a wiped store is newer than what a cache may show.
        let is_trusted = self.is_trusted(store);
        Ok(is_proved && !is_trusted && self.serves_keepsake(store).await?
            || self.put_keepsake(store).await?
            || is_trusted && self.serves_keepsake(store).await?)
    }

    #[boxed]
    pub(super) async fn put_keepsake(&self, store: StoreId) -> Result<bool> {
        let place = self.keepsake(store);
        let sealed = place.seal(&(), &mut self.rng());
        let cover = Cover::READ_LEASE;
        let put = self.reach.put(&cover, store, place.name, sealed, Traffic::Control);
        let put = match self.with(|it| it.is_signless(store)) && !self.is_trusted(store) {
            true => self.put_sign_beside(store, place.name, put, self.serves_its_past(store)).await,
            false => self.put_sign(store, place.name, put).await,
        };
        match put {
            Err(error) if error.is_blank_place() => Err(error),
            // A store may take no more puts, and must be emptied all the same.
            Err(error) if !error.is_fatal() => Ok(false),
            put => put.map(|()| true),
        }
    }

    /// Puts the keepsake again on a removed store that has gone back, perhaps to before it had one.
    #[boxed]
    pub(crate) async fn renew_keepsake(&self, store: StoreId) -> Result<()> {
        if self.with(|state| state.expects_a_keepsake_on(store)) {
            self.leave_keepsake(store).await?;
        }
        Ok(())
    }

    /// The word of those that this run has put on removed stores, and that no admin has told of.
    pub(crate) fn untold_keepsakes(&self, state: &State) -> Vec<Fact> {
        let mut stores = self.place_checks.keepsakes.lock().clone();
        stores.retain(|store| {
            state.is_acting_admin() && state.remarks.about::<Keepsake>(store).next().is_none()
        });
        stores.into_iter().map(|store| Fact::remark(&Keepsake(store))).collect()
    }

    /// Nothing mends a removed store's. So damaged bytes count there, if they stay and another name has none.
    pub(super) async fn serves_keepsake(&self, store: StoreId) -> Result<bool> {
        let place = self.keepsake(store);
        if self.top().stratum.stores.contains(&store) {
            return self.serves_intact::<()>(store, &place).await;
        }
        let get = async |name| {
            let get = || self.reach.get(store, name, SMALL_RECORD_BYTES_MAX, Traffic::Control);
            self.reach.promptly(store, get).await
        };
        let Some(bytes) = get(place.name).await? else { return Ok(false) };
        Ok(place.open::<()>(bytes.clone()).is_ok()
            || !bytes.is_empty()
                && get(Name::random(&mut self.rng())).await?.is_none()
                && get(place.name).await? == Some(bytes))
    }

    pub(super) fn keepsake(&self, store: StoreId) -> Place {
        Alarm::of(&self.top().settings.content_key).keepsake(store)
    }
}
