//! Closing older epochs after a rotation that moves nothing.
//!
//! No pickup moves while an older epoch is open, and nobody knows who is waiting to move one. So an
//! admin that only syncs closes them too. But nothing of its own depends on that, so it begins only
//! what the stores let it finish, and never waits for its turn.

use std::time::Duration;

use cranny_format::{Name, content_only::Size, epoch::EpochId};

use crate::{
    Error, Result, Space, Traffic,
    leased::litter::{Litter, When},
    reach::Cover,
    state::State,
    tables::{self, Table},
    tasks::concurrently,
};

/// Room for the manifests of a closing, which stay queued if they are refused.
const TRIAL_BYTES: usize = 32 << 10;
/// How long the other admins leave a closing to the first in the queue.
const ABSENCE_MAX: Duration = Duration::from_secs(300);

impl Space {
    /// Closes the older epochs, if it is this admin's turn and the stores can take that.
    #[boxed]
    pub(super) async fn tidy_epochs(&self) -> Result<()> {
        let is_due = || {
            let stores = self.reach.existing(&self.top().stratum.stores_for(Size::Small));
            self.with(State::may_close) && stores.iter().all(|it| self.reach.trouble(*it).is_none())
        };
        let (top, is_first) = (self.top().id(), self.with(State::admin_rank) == 0);
        if !is_due() || !is_first && !self.is_overdue(top)? || !self.have_homes_room().await? {
            return Ok(());
        }
        if !is_first {
            self.edit_local(|local| local.rotate_from = Some(top))?;
        }
        let has_turn = || self.with(State::admin_rank) == 0;
        self.work_while(|| Ok(has_turn() && is_due() || self.owes_work()?)).await
    }

    /// Whether it is long since a pass first found epochs open below `top`. A wrong clock costs a rotation.
    fn is_overdue(&self, top: EpochId) -> Result<bool> {
        let (key, now) = (Table::LeftOpen.key(()), self.wall());
        let noted = tables::get::<(EpochId, u64)>(&*self.db, &key)?;
        if let Some((_, since)) = noted.filter(|(epoch, _)| *epoch == top) {
            let patience = ABSENCE_MAX + self.with(State::drain_time);
            return Ok(now.abs_diff(since) > patience.as_secs());
        }
        self.update(|_, update| {
            update.tx.put(key, &(top, now));
            Ok(false)
        })
    }

    /// Whether every home takes a meaningless object, which is deleted again. A full store serves gets.
    async fn have_homes_room(&self) -> Result<bool> {
        let homes = self.reach.existing(&self.top().stratum.homes);
        let (name, cover) = (Name::random(&mut self.rng()), Cover::READ_LEASE);
        let discard = || {
            self.update(|_, update| {
                Litter { name, stores: homes.clone(), when: When::Saved(0) }.record(update);
                Ok(())
            })
        };
        // This run may end at any point, and a sweep beside it may come before the puts.
        discard()?;
        let puts = homes.iter().map(|home| {
            self.reach.put(&cover, *home, name, vec![0; TRIAL_BYTES].into(), Traffic::Control)
        });
        let outcome: Result<()> =
            concurrently(homes.len().max(1), puts).await.into_iter().collect();
        discard()?;
        self.sweep_litter().await?;
        outcome.map(|()| true).or_else(Error::unless_transient)
    }
}
