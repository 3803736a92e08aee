//! What earlier editions leave behind. A holder can name and open every part of a link, whether or
//! not its head lists it.

use std::time::Duration;

use cranny_format::{
    StoreId, VersionId, encode,
    limits::SMALL_RECORD_BYTES_MAX,
    link::{Edition, LinkId},
    pickup::Ticket,
};

use super::{Kept, LINKS_AT_ONCE, open::parse_head};
use crate::{
    Error, LinkStage, Result, Space, StoreErrorKind, Traffic,
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
};

const DELETIONS_AT_ONCE: usize = 32;
/// No other link waits longer for a store that is silent.
const LOOK_PATIENCE: Duration = Duration::from_secs(5);
const PAUSE_AFTER_OUTAGE: Duration = Duration::from_secs(20);
/// A new edition copies the whole file, and the store may go on refusing its deletions.
const PAUSE_AFTER_FIND: Duration = Duration::from_secs(15 * 60);

impl Space {
    /// Deletes every part but the first `count` of edition `number`. Returns whether each store did so.
    ///
    /// `sole` is the edition before, if the stores had nothing else. Only its parts are deleted on a
    /// store that still shows no more.
    #[boxed]
    pub(super) async fn delete_other_parts(
        &self,
        ticket: &Ticket,
        number: u64,
        count: usize,
        sole: Option<&Edition>,
    ) -> Result<bool> {
        let mut stores = Vec::from_iter(self.link_stores(ticket).iter().map(|store| store.id));
        let copies = stores.len();
        // A deletion waits out an outage, and no other link must wait meanwhile.
        stores.retain(|store| {
            copies == 1
                || self.reach.trouble(*store).is_none_or(|it| it.kind == StoreErrorKind::Full)
        });
        let key = &ticket.link_key();
        let unanswered =
            || stores.iter().map(|store| self.reach.unanswered_deletions(*store)).sum::<u64>();
        let before = unanswered();
        let sweeps = stores.iter().copied().map(|store| async move {
            let mut parts = Vec::from_iter(key.other_parts(number, count).map(|it| it.name));
            if let Some(sole) = sole {
                let had = sole.parts.as_ref().map_or(0, Vec::len);
                let has_part = |number, index| {
                    self.reach.holds(store, key.part(number, index).name, Traffic::Content)
                };
                if !has_part(sole.number, had).await? && !has_part(number, count).await? {
                    parts = Vec::from_iter((0..had).rev().map(|at| key.part(sole.number, at).name));
                }
            }
            let deletions =
                parts.into_iter().map(|name| self.reach.delete(store, name, Traffic::Content));
            let deletions = Vec::from_iter(deletions);
            try_concurrently(DELETIONS_AT_ONCE, deletions).await
        });
        let swept = concurrently(copies, Vec::from_iter(sweeps)).await;
        // One may still land, on a part of the next edition.
        if unanswered() != before {
            self.doubt_link(ticket.link_signer().id())?;
        }
        match Result::<Vec<_>>::from_iter(swept) {
            Err(Error::Unavailable { .. }) if copies > 1 => Ok(false),
            deleted => deleted.map(|swept| swept.len() == copies),
        }
    }

    /// Notes that no store has anything of a link but this edition, unless one may be another place.
    #[boxed]
    pub(super) async fn note_sole_edition(
        &self,
        ticket: &Ticket,
        version: VersionId,
        number: u64,
    ) -> Result<()> {
        let (id, mut stores) = (ticket.link_signer().id(), self.link_stores(ticket));
        stores.retain(|store| self.reach.trouble(store.id).is_none());
        let looks = Vec::from_iter(stores.iter().map(|store| self.require_own_contents(store.id)));
        match try_concurrently(ticket.homes.len(), looks).await {
            Err(Error::Unavailable { .. }) => {
                self.keeper.looks_due.lock().insert(id, self.now() + PAUSE_AFTER_OUTAGE);
                return Ok(());
            }
            looked => looked?,
        };
        self.record_sole_edition(id, version, number).await
    }

    async fn record_sole_edition(&self, id: LinkId, version: VersionId, number: u64) -> Result<()> {
        self.tell_if_blank(id, version).await?;
        let row = (Table::SoleEdition.key(id).0, Some(encode(&number)));
        Ok(self.db.write([row].into_iter().collect(), false)?)
    }

    /// Whether the edition that this device last knew of is all that the stores have of a link.
    pub(super) fn has_sole_edition(&self, id: LinkId) -> Result<bool> {
        let shown = self.with(|state| state.links.all.get(&id).and_then(|row| row.shown));
        Ok(tables::get(&*self.db, &Table::SoleEdition.key(id))? == shown.map(|(_, number)| number))
    }

    /// The open links that may have leftovers, each with the time until the next look. Their last
    /// edition missed a store, or was put by another keeper or an earlier release.
    pub(super) fn untidy_links(&self) -> Result<Vec<(Kept, Duration)>> {
        let mut untidy = Vec::new();
        for kept in self.kept_links() {
            let has_editions = kept.stage == LinkStage::Open && kept.snapshot.is_none();
            if has_editions && !kept.row.unswept && !self.has_sole_edition(kept.id)? {
                let due = self.keeper.looks_due.lock().get(&kept.id).copied().unwrap_or_default();
                untidy.push((kept, due.saturating_sub(self.now())));
            }
        }
        Ok(untidy)
    }

    /// Has those of these links put again that have leftovers. Deleting those alone could take the parts
    /// of an edition that another keeper has begun.
    #[boxed]
    pub(super) async fn look_for_leftovers(&self, links: &[Kept]) -> Result<()> {
        let looks = links.iter().map(|kept| async move {
            let look = || self.clock().timeout(LOOK_PATIENCE, self.shows_leftovers(kept));
            let mut found = look().await;
            if found == Some(Ok(true)) {
                self.clock().sleep(self.staleness()).await;
                found = look().await;
            }
            let pause = match found {
                Some(Ok(false)) => {
                    let (version, number) = kept.row.shown.unwrap_or_default();
                    return match self.link_ticket(kept) {
                        Some(ticket) => self.note_sole_edition(&ticket, version, number).await,
                        None => self.record_sole_edition(kept.id, version, number).await,
                    };
                }
                Some(Ok(true)) => {
                    self.edit_link(kept.id, |row| row.unswept = true)?;
                    PAUSE_AFTER_FIND
                }
                None | Some(Err(Error::Unavailable { .. })) => PAUSE_AFTER_OUTAGE,
                Some(Err(error)) => return Err(error),
            };
            self.keeper.looks_due.lock().insert(kept.id, self.now() + pause);
            Ok(())
        });
        concurrently(8 * LINKS_AT_ONCE, looks).await.into_iter().collect()
    }

    async fn shows_leftovers(&self, kept: &Kept) -> Result<bool> {
        let Some(ticket) = self.link_ticket(kept) else { return Ok(false) };
        let stores = self.link_stores(&ticket);
        let Some(latest) = self.read_head(&ticket).await? else { return Ok(!stores.is_empty()) };
        // This device's edition may have gone to another place.
        if kept.row.shown.is_some_and(|(_, number)| latest.number < number) {
            return Ok(true);
        }
        let looks = stores.iter().map(|store| self.holds_more_than(&ticket, &latest, store.id));
        // This device's deletions may have taken parts of another keeper's edition.
        Ok(try_concurrently(ticket.homes.len(), looks).await?.contains(&true)
            || self.lacks_a_part_now(&ticket, &latest).await)
    }

    /// Whether a part of an edition is on none of the stores that answer, even after S.
    #[boxed]
    pub(super) async fn lacks_a_part(&self, ticket: &Ticket, edition: &Edition) -> bool {
        if !self.lacks_a_part_now(ticket, edition).await {
            return false;
        }
        self.clock().sleep(self.staleness()).await;
        self.lacks_a_part_now(ticket, edition).await
    }

    async fn lacks_a_part_now(&self, ticket: &Ticket, edition: &Edition) -> bool {
        let (key, mut stores) = (&ticket.link_key(), self.link_stores(ticket));
        stores.retain(|store| self.reach.trouble(store.id).is_none());
        let stores = &stores;
        let looks = (0..edition.parts.as_ref().map_or(0, Vec::len)).map(|index| async move {
            let name = key.part(edition.number, index).name;
            for store in stores {
                if self.reach.holds(store.id, name, Traffic::Content).await != Ok(false) {
                    return false;
                }
            }
            !stores.is_empty()
        });
        concurrently(DELETIONS_AT_ONCE, Vec::from_iter(looks)).await.contains(&true)
    }

    /// Parts are put from the first and deleted from the last, so the first of a run stands for all.
    async fn holds_more_than(
        &self,
        ticket: &Ticket,
        edition: &Edition,
        store: StoreId,
    ) -> Result<bool> {
        let (key, signer) = (ticket.link_key(), ticket.link_signer().identity());
        let has_part =
            |number, index| self.reach.holds(store, key.part(number, index).name, Traffic::Move);
        let (head, has_other_set, has_surplus) = tokio::try_join!(
            biased;
            self.reach.get(store, key.head().name, SMALL_RECORD_BYTES_MAX, Traffic::Move),
            has_part(edition.number ^ 1, 0),
            has_part(edition.number, edition.parts.as_ref().map_or(0, Vec::len)),
        )?;
        let head = head.and_then(|bytes| parse_head(&key, &signer, bytes));
        Ok(has_other_set || has_surplus || head.is_some_and(|head| head != *edition))
    }
}
