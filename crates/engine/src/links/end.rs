//! Ending links: a notice that stops their keepers, then the deletion of every name they could use.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DocId, Name, StoreId,
    link::LinkKey,
    manifest::Fact,
    pickup::{Notice, Ticket},
};

use super::{Kept, is_meant};
use crate::{
    Error, LinkStage, Result, Safeguard, Space, Traffic,
    logs::Draft,
    reach::Cover,
    state::{State, Update, links::LinkRow},
    tasks::{concurrently, try_concurrently},
};

/// Ending a link is mostly waiting, so many share the waits.
const LINKS_AT_ONCE: usize = 32;
const REQUESTS_AT_ONCE: usize = 32;
/// Hundreds of requests must all succeed, so on a flaky store each needs several chances.
const ATTEMPTS: usize = 5;
/// How long a saved manifest may take to reach every running device.
const NEWS_TIME: Duration = Duration::from_secs(30);
/// How long a link is left alone, and holds up no other work, if its store may be another place.
const BLANK_PLACE_PAUSE: Duration = Duration::from_secs(8);

impl Space {
    /// Takes the first step for the user's requests to unshare, which no other duty's trouble holds up.
    #[boxed]
    pub async fn take_up_unshares(&self) -> Result<()> {
        let _alone = self.keeper.choosing.lock().await;
        self.state_unshares().await
    }

    /// Puts the user's requests to unshare in this device's log, where any keeper can take them up.
    /// If the stores are too full for that, the links' copies go first, which also makes room.
    #[boxed]
    pub(super) async fn state_unshares(&self) -> Result<()> {
        let docs = self.with(|state| state.local.unshares.clone());
        if docs.is_empty() || self.with(|state| state.require_writer().is_err()) {
            return Ok(());
        }
        let stated = self.publish_unshares(&docs).await;
        if stated.as_ref().is_err_and(Error::is_full) {
            for kept in self.kept_links().iter().filter(|it| is_meant(&docs, it.id, it.doc)) {
                let Some(ticket) = self.link_ticket(kept) else { continue };
                self.delete_copy(&ticket, &self.reach.existing(&ticket.homes)).await?;
            }
        }
        stated
    }

    async fn publish_unshares(&self, docs: &BTreeSet<DocId>) -> Result<()> {
        // A link that another device made a moment ago must end too.
        self.refresh().await?;
        let draft = |state: &State| {
            let wanted = state.links.all.iter().filter(|(id, row)| {
                row.stage != LinkStage::Ended
                    && row.doc().is_some_and(|doc| is_meant(docs, **id, doc))
            });
            self.keeper.unshared.lock().extend(wanted.clone().map(|(id, _)| *id));
            Ok(Draft::from(Vec::from_iter(
                wanted.map(|(id, _)| Fact::Unshare { link: *id, finished: false }),
            )))
        };
        let forget = |state: &mut State, update: &mut Update| {
            state.edit_local(update, |local| local.unshares.retain(|doc| !docs.contains(doc)));
            Ok(())
        };
        self.publish_with(draft, forget).await
    }

    /// Fails if the user has unshared a link while it was being put. Another try would make a new one.
    pub(super) fn require_still_wanted(&self, ticket: &Ticket) -> Result<()> {
        match self.keeper.unshared.lock().contains(&ticket.link_signer().id()) {
            true => Err(Error::Invalid("it was unshared before its link was ready".into())),
            false => Ok(()),
        }
    }

    /// Destroys links' copies, and says so. One that fails does not stop the others.
    #[boxed]
    pub(super) async fn end_links(&self, links: &[Kept]) -> Result<()> {
        let mut sites = Vec::new();
        for ticket in links.iter().filter_map(|kept| self.link_ticket(kept)) {
            let signs = signs(&ticket.link_key());
            sites.extend(ticket.homes.iter().flat_map(|home| signs.map(|name| (*home, name))));
        }
        let _restored = self.need_vacated_that_serve(sites).await;
        let removals = links.iter().map(|kept| async move {
            // Nothing was ever put under a ticket that does not open.
            if let Some(ticket) = self.link_ticket(kept) {
                let was_removed = kept.is_reported || self.awaits_cancellation(kept)?;
                if !was_removed || kept.row.unswept || self.is_still_there(&ticket).await? {
                    match self.remove_from_right_places(kept, &ticket).await {
                        Err(error) if error.is_blank_place() => {
                            let step =
                                format!("a store to show that it is the right place: {error}");
                            let due = self.now() + BLANK_PLACE_PAUSE;
                            self.keeper.held_up.lock().insert(kept.id, (due, step));
                            return Ok(None);
                        }
                        removed => removed?,
                    }
                    self.keeper.held_up.lock().remove(&kept.id);
                }
                if !self.is_end_final(kept, &ticket).await? {
                    return Ok(None);
                }
            }
            self.update(|state, update| {
                state.links.edit(update, kept.id, |row| row.unswept = false);
                if kept.is_reported {
                    state.links.confirm_end(update, kept.id);
                }
                Ok(Some(kept))
            })
        });
        let removed = concurrently(LINKS_AT_ONCE, removals).await;
        let newly = removed.iter().flatten().flatten().filter(|kept| !kept.is_reported);
        let ends = newly.clone().map(|kept| Fact::Unshare { link: kept.id, finished: true });
        let facts = Vec::from_iter(ends.chain(newly.filter_map(|it| self.word_on_exposure(it))));
        if removed.iter().flatten().any(Option::is_some) {
            self.reach.announce_change();
        }
        if !facts.is_empty() && self.with(|state| state.require_writer().is_ok()) {
            self.publish(facts).await?;
        }
        removed.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Ends the links that a revoked device could know, and whose records no closing holds.
    #[boxed]
    pub(crate) async fn end_links_behind_gaps(&self) -> Result<()> {
        let mut ids = BTreeSet::new();
        for (sharer, shared) in self.links_behind_gaps()? {
            self.update(|state, update| {
                let row = LinkRow { shared: Some((sharer, shared.clone())), ..LinkRow::default() };
                let is_known =
                    state.links.all.get(&shared.id).is_some_and(|it| it.shared.is_some());
                if !is_known && state.link_stage(&row) == LinkStage::Ending {
                    state.links.add(update, sharer, &shared);
                }
                Ok(ids.insert(shared.id))
            })?;
        }
        let mut links = self.kept_links();
        links.retain(|kept| kept.stage == LinkStage::Ending && ids.contains(&kept.id));
        if links.is_empty() { Ok(()) } else { self.end_links(&links).await }
    }

    /// Ends again the links that a store has brought back from a backup, and has the open ones renewed.
    #[boxed]
    pub(crate) async fn sweep_links(&self, store: StoreId) -> Result<()> {
        let mut returned = Vec::new();
        for kept in self.kept_where(|row| row.stage == LinkStage::Ended) {
            let ticket = self.link_ticket(&kept).filter(|ticket| ticket.homes.contains(&store));
            if let Some(ticket) = ticket
                && self.shows_a_sign(&ticket, &[store]).await?
            {
                self.reach.rare("an ended link came back");
                self.edit_link(kept.id, |row| row.unswept = true)?;
                self.reach.announce_change();
                returned.push(Kept { row: LinkRow { unswept: true, ..kept.row }, ..kept });
            }
        }
        self.end_links(&returned).await?;
        self.sweep_open_links(store).await
    }

    /// Deletes every link's copy from a removed store, to which no keeper puts any more. Returns false
    /// if this device cannot name them all.
    #[boxed]
    pub(crate) async fn clear_links_off(&self, store: StoreId) -> Result<bool> {
        let kept = self.kept_where(|_| true);
        if kept.len() < self.links().len() {
            return Ok(false);
        }
        let mut names = Vec::new();
        for kept in kept {
            let ticket = self.link_ticket(&kept).filter(|ticket| ticket.homes.contains(&store));
            let Some(ticket) = ticket else { continue };
            if kept.stage != LinkStage::Ended || self.shows_a_sign(&ticket, &[store]).await? {
                self.delete_copy(&ticket, &[store]).await?;
                names.extend(ticket.link_key().places().map(|place| (store, place.name)));
            }
        }
        if !names.is_empty() {
            let staleness = self.reach.spec(store).map(|spec| spec.staleness).unwrap_or_default();
            self.clock().sleep(staleness).await;
            self.confirm_gone(names, Traffic::Move).await?;
        }
        Ok(true)
    }

    async fn is_still_there(&self, ticket: &Ticket) -> Result<bool> {
        // What was put just before that word would not show yet.
        self.clock().sleep(self.staleness()).await;
        let is_there = self.shows_a_sign(ticket, &self.reach.existing(&ticket.homes)).await?;
        is_there.then(|| self.reach.rare("a link that was said to have ended had not"));
        Ok(is_there)
    }

    #[boxed]
    pub(super) async fn shows_a_sign(&self, ticket: &Ticket, stores: &[StoreId]) -> Result<bool> {
        let signs = signs(&ticket.link_key());
        let copies =
            Vec::from_iter(stores.iter().flat_map(|store| signs.map(|name| (*store, name))));
        let looks =
            copies.into_iter().map(|(store, name)| self.reach.holds(store, name, Traffic::Move));
        Ok(try_concurrently(REQUESTS_AT_ONCE, looks).await?.contains(&true))
    }

    async fn remove_from_right_places(&self, kept: &Kept, ticket: &Ticket) -> Result<()> {
        let look = async || {
            let stores = self.reach.existing(&ticket.homes);
            let looks = Vec::from_iter(stores.iter().map(|it| self.require_own_contents(*it)));
            try_concurrently(REQUESTS_AT_ONCE, looks).await.map(drop)
        };
        if self.keeper.held_up.lock().contains_key(&kept.id) {
            // It has been deleted from whatever place answers.
            look().await?;
        }
        let (before, removed) = tokio::join!(biased; look(), self.remove_link(ticket));
        removed.and(before)?;
        look().await
    }

    async fn remove_link(&self, ticket: &Ticket) -> Result<()> {
        let stores = self.reach.existing(&ticket.homes);
        if stores.is_empty() {
            return Ok(());
        }
        let bounds =
            stores.iter().filter_map(|store| self.reach.spec(*store)).map(|spec| spec.staleness);
        let staleness =
            bounds.max().filter(|_| self.keeps(Safeguard::StalenessWait)).unwrap_or_default();
        let pause = async |wait: Duration| self.clock().sleep_until(self.now() + wait).await;

        let (key, notice) = (ticket.link_key(), ticket.notice());
        let bytes = notice.seal(&Notice, &mut self.rng());
        let cover = Cover::READ_LEASE;
        let put = || self.reach.put_quorum(&cover, &ticket.homes, notice.name, bytes.clone());
        let mut noticed = put().await;
        if noticed.is_err() {
            // The stores that answer stop serving it all the same, which also makes room.
            let deleted = self.delete_copy(ticket, &stores).await;
            if deleted.is_ok() {
                noticed = put().await;
            }
        }
        match noticed {
            // Any holder can keep the store full. The other keepers then have it from the log.
            Err(error) if error.is_full() => pause(NEWS_TIME).await,
            noticed => drop(noticed?),
        }
        // The head goes at once from the stores that answer, since `open` starts there. It goes again
        // below, and only that counts.
        let _ = self.reach.delete_all(&stores, key.head().name, Traffic::Control).await;
        pause(staleness + ticket.lease).await;

        self.delete_copy(ticket, &stores).await?;
        pause(staleness).await;
        let names: Vec<_> = key.places().map(|place| place.name).collect();
        for_each_copy(&stores, &names, |store, name| {
            self.confirm_gone(vec![(store, name)], Traffic::Move)
        })
        .await
    }

    /// Deletes every name that a link could use.
    #[boxed]
    pub(super) async fn delete_copy(&self, ticket: &Ticket, stores: &[StoreId]) -> Result<()> {
        let key = ticket.link_key();
        let signs = signs(&key);
        let rest = Vec::from_iter(key.places().map(|it| it.name).filter(|it| !signs.contains(it)));
        let delete = |store, name| self.reach.delete(store, name, Traffic::Move);
        // The signs go last, so that a store restored from any earlier backup shows one.
        for_each_copy(stores, &rest, delete).await?;
        for_each_copy(stores, &signs, delete).await
    }
}

/// The names of which a store holds at least one if it holds any of a link.
fn signs(key: &LinkKey) -> [Name; 3] {
    [key.head().name, key.part(0, 0).name, key.part(1, 0).name]
}

/// Makes a request for each name on each store. A store that is out does not stop the others.
pub(super) async fn for_each_copy<F: Future<Output = Result<()>>>(
    stores: &[StoreId],
    names: &[Name],
    request: impl Fn(StoreId, Name) -> F,
) -> Result<()> {
    let request = &request;
    let insist = move |store, name| async move {
        for _ in 1..ATTEMPTS {
            if request(store, name).await.is_ok() {
                return Ok(());
            }
        }
        request(store, name).await
    };
    let mut sweeps = Vec::new();
    for &store in stores {
        sweeps.push(try_concurrently(
            REQUESTS_AT_ONCE,
            Vec::from_iter(names.iter().map(|name| insist(store, *name))),
        ));
    }
    concurrently(stores.len(), sweeps).await.into_iter().try_for_each(|result| result.map(drop))
}
