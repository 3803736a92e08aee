//! Making sure that a holder cannot bring an ended link back. No link is put where that is possible,
//! but its store may have begun to keep what is deleted since.

use std::time::Duration;

use cranny_format::{
    encode,
    epoch::{StoreSpec, StoreState},
    pickup::Ticket,
    snapshot::Inventory,
};

use super::Kept;
use crate::{
    Batch, LinkStage, Power, Result, Space,
    tables::{self, Table},
    tasks::try_concurrently,
};

const PURGES_AT_ONCE: usize = 16;
const RETRIAL_PAUSE: Duration = Duration::from_secs(15);

impl Space {
    /// Whether no holder can undelete the copy of a link that is ending. If one can, the
    /// link is left alone for a while, and holds no other work up.
    #[boxed]
    pub(super) async fn is_end_final(&self, kept: &Kept, ticket: &Ticket) -> Result<bool> {
        let is_asked = kept.row.stage == LinkStage::Ending && !self.is_gone_for_good(kept)?;
        // A revocation waits for such a credential itself.
        if kept.is_reported || !is_asked && self.with(|state| state.is_known_to_revoked(&kept.row))
        {
            return Ok(true);
        }
        let stores = ticket.homes.iter().filter_map(|home| self.reach.spec(*home));
        for store in Vec::from_iter(stores.filter(|it| it.state == StoreState::Active)) {
            let Some(step) = self.step_against_undeleting(kept, ticket, &store).await? else {
                continue;
            };
            if !self.purge_copy(ticket, &store).await? {
                let step = format!("{} to stop giving holders its copy back: {step}", store.url);
                self.keeper.held_up.lock().insert(kept.id, (self.now() + RETRIAL_PAUSE, step));
                return Ok(false);
            }
        }
        self.keeper.held_up.lock().remove(&kept.id);
        Ok(true)
    }

    /// Whether this device has deleted a link's copy, and waits only for that to be final.
    pub(super) fn awaits_cancellation(&self, kept: &Kept) -> Result<bool> {
        tables::any(&*self.db, &Table::LentCredential.key(kept.id))
    }

    async fn step_against_undeleting(
        &self,
        kept: &Kept,
        ticket: &Ticket,
        store: &StoreSpec,
    ) -> Result<Option<&'static str>> {
        if self
            .allows(&store.with_own(&self.reach.env.own_credentials), Power::UndeleteOpenly)
            .await?
        {
            return Ok(Some("stop serving deleted objects to those with no credential"));
        }
        let is_presigned = self.with(|state| {
            let mut said = state.remarks.about::<Inventory>(&kept.id);
            said.any(|it| it.author == kept.sharer && it.value.is_presigned)
        });
        if is_presigned {
            return Ok(None);
        }
        // An ending link is not printed again, so it lacks every credential after this one.
        let key = Table::LentCredential.key((kept.id, store.id));
        let last: StoreSpec = tables::get(&*self.db, &key)?.unwrap_or_else(|| store.clone());
        let can = !last.credential.is_empty() && self.can_still_undelete(&last, store).await?
            || self.can_former_undelete(store).await?;
        let step = if can {
            Some(
                "replace its credential with `cranny store credential FOLDER URL`, and cancel every earlier one",
            )
        } else {
            self.can_neighbour_undelete(store, &ticket.homes).await?.then_some(
                "give the link's other stores on that server credentials that do not reach it, and cancel the earlier ones",
            )
        };
        self.db.write(Batch::from([(key.0, step.map(|_| encode(&last)))]), step.is_some())?;
        Ok(step)
    }

    async fn purge_copy(&self, ticket: &Ticket, store: &StoreSpec) -> Result<bool> {
        let key = ticket.link_key();
        if self.is_declared_to_undelete(store.id)?
            || !self.reach.purge(store.id, key.head().name).await?
        {
            return Ok(false);
        }
        let purges = Vec::from_iter(key.places().map(|it| self.reach.purge(store.id, it.name)));
        Ok(!try_concurrently(PURGES_AT_ONCE, purges).await?.contains(&false))
    }
}
