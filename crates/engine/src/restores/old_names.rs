//! Asking again for the names of the emptied epochs, a few at a time.
//!
//! A restore of single objects brings back no marker and takes away no count, so nothing else would show it.

use std::collections::BTreeMap;

use cranny_format::{StoreId, epoch::EpochId};
use serde::{Deserialize, Serialize};

use crate::{
    Error, Result, Space,
    content::offload,
    reach::Object,
    state::State,
    tables::{self, Key, Table},
    tasks::try_concurrently,
};

/// The least time between two steps, each of which lists the names of an epoch.
const STEP_SECONDS: u64 = 1800;
/// The least time from the start of one pass to that of the next.
const PASS_SECONDS: u64 = 86_400;
/// A step asks for one name for each such time since the last, up to [`NAMES_MAX`].
const SECONDS_PER_NAME: u64 = 4;
const NAMES_MAX: u64 = 4096;
const STORES_AT_ONCE: usize = 16;

/// How far this admin has come. Its times are wall times.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Walk {
    stepped_at: u64,
    began: u64,
    /// The epoch that the pass under way is at, and how many of its names are behind it.
    next: Option<(EpochId, usize)>,
}

impl Walk {
    fn key() -> Key {
        Table::Precautions.key("old names")
    }
}

impl State {
    /// The first emptied epoch from `from` on. With no closing, its logs may hold unread writes.
    fn emptied_epoch_from(&self, from: EpochId) -> Option<EpochId> {
        let mut emptied = self.standing.emptied.range(from..).copied();
        emptied.find(|it| self.standing.closed.contains(it) && self.epochs.strata.contains_key(it))
    }
}

impl Space {
    /// Takes the pass one step on, if that is due, and sweeps what shows. What fails waits for the next pass.
    #[boxed]
    pub(crate) async fn look_for_old_names(&self) -> Result<()> {
        let is_ready = |it: &State| it.is_acting_admin() && !it.owes_move();
        let first = self.with(|it| it.emptied_epoch_from(EpochId::default()));
        let Some(first) = first.filter(|_| self.with(is_ready) && self.is_caught_up()) else {
            return Ok(());
        };
        let wall = self.wall();
        let Some(last) = tables::get::<Walk>(&*self.db, &Walk::key())? else {
            return self.note_walk(Walk { stepped_at: wall, began: wall, next: None });
        };
        let rested = wall.abs_diff(last.stepped_at);
        let (began, mut next) = match last.next {
            _ if rested < STEP_SECONDS => return Ok(()),
            None if wall.abs_diff(last.began) < PASS_SECONDS => return Ok(()),
            None => (wall, Some((first, 0))),
            next => (last.began, next),
        };
        let mut left = NAMES_MAX.min(rested / SECONDS_PER_NAME) as usize;
        while let Some((epoch, behind)) = next.filter(|_| left > 0 && self.with(is_ready)) {
            let mut names = self.old_names_of(epoch).await?;
            let end = names.len().min(behind + left);
            next = match end < names.len() {
                true => Some((epoch, end)),
                false => self.emptied_epoch_after(epoch).map(|it| (it, 0)),
            };
            let names = Vec::from_iter(names.drain(behind.min(end)..end));
            left -= names.len().max(1);
            self.note_walk(Walk { stepped_at: wall, began, next })?;
            self.sweep_if_served(epoch, names).await?;
        }
        Ok(())
    }

    fn emptied_epoch_after(&self, epoch: EpochId) -> Option<EpochId> {
        self.with(|state| {
            let later = state.standing.emptied.iter().find(|it| **it > epoch)?;
            state.emptied_epoch_from(*later)
        })
    }

    /// Every name that an epoch may have had on each store, in an order that stays.
    async fn old_names_of(&self, epoch: EpochId) -> Result<Vec<(StoreId, Object)>> {
        if self.with(|state| state.emptied_epoch_from(epoch)) != Some(epoch) {
            return Ok(Vec::new());
        }
        let space = self.clone();
        let list = move || space.names_by_store(&space.stratum(epoch), |_| true);
        let mut lists = vec![offload(&self.runtime(), list).await?];
        for batch in self.batches(&[epoch].into()).await? {
            lists.push(self.names_of(&batch).await?.1);
        }
        let pairs = |(store, names): (_, Vec<_>)| names.into_iter().map(move |name| (store, name));
        Ok(lists.into_iter().flatten().flat_map(pairs).collect())
    }

    async fn sweep_if_served(&self, epoch: EpochId, names: Vec<(StoreId, Object)>) -> Result<()> {
        let mut by_store = BTreeMap::<_, Vec<_>>::new();
        names.into_iter().for_each(|(store, name)| by_store.entry(store).or_default().push(name));
        let look = async |(store, names)| {
            let Some(_needed) = self.need_if_it_answers(store).await else { return Ok(()) };
            let is_served = !self.served_of([(store, names)].into()).await?.is_empty();
            // A sweep must not count on a copy that a move is about to delete.
            if is_served && !self.with(State::owes_move) {
                self.reach.rare("a store served an old name long after its move");
                self.look_at_every_name(&[epoch].into(), &[store], &[]).await?;
            }
            Ok(())
        };
        let looks =
            by_store.into_iter().map(async |it| look(it).await.or_else(Error::unless_transient));
        try_concurrently(STORES_AT_ONCE, Vec::from_iter(looks)).await.map(drop)
    }

    fn note_walk(&self, walk: Walk) -> Result<()> {
        self.update(|_, update| {
            update.tx.put(Walk::key(), &walk);
            Ok(())
        })
    }
}
