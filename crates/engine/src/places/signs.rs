//! Putting a sign. A disk can be unmounted between a look and the put, and the sign would then pass every later look.
//!
//! So a sign is *unproved* from before its put until the place has shown something else of the space. No look counts it
//! meanwhile, and one in a place that shows nothing else is deleted again.

use std::collections::BTreeSet;

use cranny_format::{Name, StoreId};

use super::{Sight, claims::BLANK};
use crate::{
    Result, Space, Traffic,
    tables::{self, Key, Table},
};

/// Its row has the names of the store's unproved signs.
fn key(store: StoreId) -> Key {
    Table::Precautions.key(("unproved signs", store))
}

/// Keeps other looks from proving a sign while its put is under way.
struct UnderWay<'a>(&'a Space, (StoreId, Name));

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        let mut all = self.0.place_checks.signs_under_way.lock();
        all.iter().position(|it| *it == self.1).map(|at| all.swap_remove(at));
    }
}

impl Space {
    /// Runs the `put` of a sign, and fails unless the place then passes a look without it.
    pub(crate) async fn put_sign(
        &self,
        store: StoreId,
        name: Name,
        put: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if self.is_trusted(store) {
            let put = put.await;
            let bound = self.reach.spec(store).map(|it| it.staleness).unwrap_or_default();
            self.place_checks.first_signs_show_at.lock().insert(store, self.now() + bound);
            put
        } else if self.needs_no_other_sign(store) {
            put.await
        } else {
            self.put_sign_beside(store, name, put, self.is_still_in_place(store)).await
        }
    }

    /// The same for a place that is known by whatever `is_right` asks for.
    pub(super) async fn put_sign_beside(
        &self,
        store: StoreId,
        name: Name,
        put: impl Future<Output = Result<()>>,
        is_right: impl Future<Output = Result<bool>>,
    ) -> Result<()> {
        self.place_checks.signs_under_way.lock().push((store, name));
        let _under_way = UnderWay(self, (store, name));
        self.edit_unproved_signs(store, |signs| _ = signs.insert(name))?;
        let outcome = match put.await {
            // Any other put that fails may have landed.
            Err(error) if error.is_full() => Err(error),
            Err(error) => return Err(error),
            Ok(()) if is_right.await? => Ok(()),
            Ok(()) => {
                self.reach.rare("a sign was put in a place that showed nothing else");
                self.reach.delete(store, name, Traffic::Control).await?;
                Err(self.shows_nothing(store, BLANK))
            }
        };
        self.edit_unproved_signs(store, |signs| _ = signs.remove(&name)).and(outcome)
    }

    /// Whether no look could tell the place, or it is tagged already.
    fn needs_no_other_sign(&self, store: StoreId) -> bool {
        let shows_at = self.place_checks.first_signs_show_at.lock().get(&store).copied();
        shows_at > Some(self.now())
            || self.is_sole_home(store)
            || self.suspects_itself(store)
            || self.with(|it| !it.expects_a_sign_on(store) || it.is_written_off(&*self.db, store))
    }

    #[boxed]
    async fn is_still_in_place(&self, store: StoreId) -> Result<bool> {
        match self.is_own_drive(store) {
            true => self.is_right_drive(store).await,
            false => Ok(self.glimpse(store).await?.sight != Sight::Blank),
        }
    }

    /// Whether a store serves any sign that is proved. That proves those whose puts have ended.
    #[boxed]
    pub(super) async fn serves_a_sign(&self, store: StoreId) -> Result<bool> {
        let unproved = self.unproved_signs(store)?;
        let mut ended = unproved.clone();
        ended.retain(|name| !self.is_under_way(store, *name));
        let serves = self.serves_a_sign_but(store, &unproved).await?;
        ended.retain(|name| serves && !self.is_under_way(store, *name));
        if !ended.is_empty() {
            self.edit_unproved_signs(store, |signs| signs.retain(|it| !ended.contains(it)))?;
        }
        Ok(serves)
    }

    fn is_under_way(&self, store: StoreId, name: Name) -> bool {
        self.place_checks.signs_under_way.lock().contains(&(store, name))
    }

    pub(super) fn unproved_signs(&self, store: StoreId) -> Result<BTreeSet<Name>> {
        Ok(tables::get(&*self.db, &key(store))?.unwrap_or_default())
    }

    pub(super) fn edit_unproved_signs(
        &self,
        store: StoreId,
        edit: impl FnOnce(&mut BTreeSet<Name>),
    ) -> Result<()> {
        self.update(|_, update| {
            let before: BTreeSet<Name> = update.tx.get(&key(store))?.unwrap_or_default();
            let mut signs = before.clone();
            edit(&mut signs);
            if signs != before {
                update.tx.put(key(store), &signs);
            }
            Ok(())
        })
    }
}
