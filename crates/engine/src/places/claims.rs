//! Whether a deletion on a store may be called one. `unshare`, `travel` and `passphrase` ask here. A
//! revocation goes by the same looks and suspicions, and a card, which has no keys, by the *caveat*.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, StoreId, card::Alarm, envelope::Place, pickup::Ticket};
use cranny_revocation::verdict::Fault;
use futures::{StreamExt, stream::FuturesUnordered};

use super::Sight;
use crate::{
    Error, Result, Space, StoreError, StoreErrorKind, Traffic, reach::Cover, state::State,
};

pub(super) const BLANK: &str = "it was found empty, as if its disk were not mounted, so deleting there proves nothing; \
    mount that and sync an admin's device, or if it was wiped, have an admin run `cranny store restored FOLDER URL`";

const BLANK_AND_REMOVED: &str = "it was found empty, as if its disk were not mounted, so deleting there proves \
    nothing; mount that and have an admin run `cranny store restored FOLDER URL`, or if it was wiped, \
    `cranny store destroyed FOLDER URL`";

const BLANK_ON_A_LOST_WORD: &str = "it was found empty, as if its disk were not mounted, and only a device that may \
    have been lost by then has called it destroyed; mount that, or if it was wiped, run `cranny store destroyed FOLDER URL` here";

const NO_PICKUP: &str = "it shows nothing of that device, as if its disk were not mounted; mount that, or if it was \
    wiped, run `cranny store destroyed FOLDER URL`; if it is as it was, run `cranny store restored FOLDER URL`";

const NO_SIGN: &str = "it shows nothing of the space, as if its disk were not mounted, so deleting there proves \
    nothing; mount that and sync an admin's device. If it is as it was, have an admin run \
    `cranny store restored FOLDER URL`, or if it was wiped, `cranny store destroyed FOLDER URL`";

impl Error {
    /// Whether a store answers, and may be another place.
    pub(crate) fn is_blank_place(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } if [BLANK, BLANK_AND_REMOVED, BLANK_ON_A_LOST_WORD, NO_SIGN].contains(&&*cause.message))
    }
}

impl Space {
    /// Fails unless a store's URL leads to the space's own contents. Ask before and after deleting.
    #[boxed]
    pub(crate) async fn require_own_contents(&self, store: StoreId) -> Result<()> {
        if self.is_sole_home(store) {
            return Ok(());
        }
        if self.is_past_knowing(store).await? {
            self.note_unproven(store);
            return Err(self.shows_nothing(store, NO_SIGN));
        }
        let is_blank = self.judge_place(store).await?.sight == Sight::Blank;
        let is_in_use = self.top().stratum.stores.contains(&store);
        if !is_blank
            && is_in_use
            && self.with(State::takes_remarks)
            && self.serves_caveat(store).await?
        {
            // Whoever has refilled the place has said so first.
            self.read_saved().await?;
        }
        if !is_blank && self.with(|state| state.suspicions_of(store, Fault::Blank).is_empty()) {
            self.place_checks.unproven.lock().remove(&store);
            return Ok(());
        }
        self.note_unproven(store);
        Err(self.shows_nothing(store, if is_in_use { BLANK } else { BLANK_AND_REMOVED }))
    }

    pub(super) fn shows_nothing(&self, store: StoreId, message: &'static str) -> Error {
        let is_hearsay = self.with(|state| state.doubts.answering.contains_key(&store));
        let message = if is_hearsay { BLANK_ON_A_LOST_WORD } else { message };
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message: message.into() };
        Error::Unavailable { url: self.reach.url(store), cause }
    }

    /// Those of a pickup's `homes` on which a cut-off may count, if they are as many as `needed`.
    ///
    /// A removed store is known by the pickup's share or notice, or by its keepsake. The device deletes its
    /// earlier pickups itself, so for those any other sign serves too.
    #[boxed]
    pub(crate) async fn homes_to_count_on(
        &self,
        device: DeviceId,
        ticket: &Ticket,
        homes: Vec<StoreId>,
        needed: usize,
    ) -> Result<Vec<StoreId>> {
        let (top, vacated) = (self.top(), self.with(State::vacated_stores));
        let (mut counted, removed): (Vec<_>, Vec<_>) = homes.iter().partition(|home| {
            top.stratum.stores.contains(home)
                || vacated.contains(home)
                || self.is_trusted(**home)
                || self.with(|state| state.is_written_off(&*self.db, **home))
        });
        if removed.is_empty() {
            return Ok(homes);
        }
        let is_earlier = self.unretired_tickets(device)?.last() != Some(ticket);
        let is_spare = counted.len() >= needed;
        let looks = removed.into_iter().map(|home| async move {
            let look = self.require_pickup_on(home, ticket, is_earlier);
            match is_spare {
                true => self.clock().timeout(self.reach.patience(), look).await.unwrap_or(Ok(home)),
                false => look.await,
            }
        });
        let (mut looks, mut failure) = (FuturesUnordered::from_iter(looks), None);
        while (is_spare || counted.len() < needed)
            && let Some(look) = looks.next().await
        {
            match look {
                Ok(home) => counted.push(home),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| counted.len() < needed).map_or(Ok(counted), Err)
    }

    /// Fails if one of `homes` is removed and emptied, and may be another place. Its device may have had no sign to
    /// go by when it retired a pickup there. A suspicion holds `done` back by itself.
    #[boxed]
    pub(crate) async fn require_removed_homes(&self, homes: &BTreeSet<StoreId>) -> Result<()> {
        for &home in homes {
            if self.with(|it| {
                !it.is_live_store(home) && it.suspicions_of(home, Fault::Blank).is_empty()
            }) {
                self.require_own_contents(home).await?;
            }
        }
        Ok(())
    }

    async fn require_pickup_on(
        &self,
        home: StoreId,
        ticket: &Ticket,
        is_earlier: bool,
    ) -> Result<StoreId> {
        let index = ticket.homes.iter().position(|it| *it == home).unwrap_or_default();
        let (share, seen) = (ticket.share_name(index), &self.place_checks.shares_seen);
        let holds = |name| self.reach.holds(home, name, Traffic::Control);
        if holds(share).await? {
            self.mark_beside(home, share).await?;
            seen.lock().insert(share);
            return Ok(home);
        }
        // A full store takes no notice, and a pass may be made again. But the disk may have been unmounted since
        // the share was seen, and the notice have been put on the mount point.
        let was_seen = seen.lock().contains(&share);
        let keepsake = self.keepsake(home).name;
        if !self.unproved_signs(home)?.contains(&keepsake) && self.serves_keepsake(home).await?
            || (was_seen || holds(ticket.notice().name).await?) && self.shows_its_past(home).await?
        {
            return Ok(home);
        }
        if !is_earlier || self.with(|state| state.expects_a_keepsake_on(home)) {
            return Err(self.shows_nothing(home, NO_PICKUP));
        }
        // A suspicion holds back the verdict, and none of the work.
        if self.with(|state| state.is_live_store(home)) {
            self.look_at_place(home).await?;
        } else if self.with(|state| !state.suspicions_of(home, Fault::Blank).is_empty()) {
            return Ok(home);
        } else if self.with(|state| state.expects_a_sign_on(home)) {
            self.require_own_contents(home).await?;
        } else if !self.shows_its_past(home).await? {
            return Err(self.shows_nothing(home, NO_PICKUP));
        }
        Ok(home)
    }

    pub(crate) fn note_unproven(&self, store: StoreId) {
        self.place_checks.unproven.lock().insert(store);
    }

    /// Whether this run's last deletion on a store has proved nothing, although that answers.
    pub(crate) fn is_unproven(&self, store: StoreId) -> bool {
        self.place_checks.unproven.lock().contains(&store)
    }

    /// Warns cards of a blank place that is about to be given a share, which they would take for proof.
    #[boxed]
    pub(crate) async fn warn_cards_if_blank(&self, store: StoreId) -> Result<()> {
        match self.judge_place(store).await?.sight {
            Sight::Blank => self.put_caveat(store).await,
            _ => Ok(()),
        }
    }

    pub(super) async fn serves_caveat(&self, store: StoreId) -> Result<bool> {
        self.serves_intact::<()>(store, &self.caveat(store)).await
    }

    pub(super) async fn put_caveat(&self, store: StoreId) -> Result<()> {
        if self.reach.is_content_only(store) {
            return Ok(());
        }
        let place = self.caveat(store);
        let sealed = place.seal(&(), &mut self.rng());
        self.reach.put(&Cover::READ_LEASE, store, place.name, sealed, Traffic::Control).await
    }

    pub(super) async fn remove_caveat(&self, store: StoreId) -> Result<()> {
        if self.reach.is_content_only(store) {
            return Ok(());
        }
        self.reach.delete(store, self.caveat(store).name, Traffic::Control).await
    }

    fn caveat(&self, store: StoreId) -> Place {
        Alarm::of(&self.top().settings.content_key).caveat(store)
    }
}
