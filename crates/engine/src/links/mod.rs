//! Read-only links to one document, for people outside the space.
//!
//! A link has its own copy of the document, so its holder learns no name or key of any epoch, and a
//! rotation does not touch it. Its keepers, the sharer's devices and the admins, renew the copy when
//! the document changes, and delete it when the link ends.

mod audit;
mod descent;
mod edition;
mod end;
mod follow;
mod likeness;
mod office;
mod open;
mod origin;
mod stale;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, DocId, DocPath, Name, StoreId,
    enrolment::Role,
    epoch::{StoreSpec, StoreState},
    keys::Secret,
    limits::HOMES_MAX,
    link::{Edition, Link, LinkId, Shared},
    manifest::Fact,
    pickup::{SealedTicket, Ticket},
};
use parking_lot::Mutex;

use self::audit::Audit;
pub use self::open::open_link;
use crate::{
    Error, LinkInfo, LinkStage, LinkTerms, Result, Revision, Space, Traffic,
    state::{State, links::LinkRow},
    tasks::concurrently,
    upkeep::{Duty, Next},
};

/// How long, beyond 2S, each keeper leaves a link to the one before it in the queue.
const TAKEOVER_STEP: Duration = Duration::from_secs(5);
/// How long a store may take to show that it can have a new link.
const ANSWER_TIME: Duration = Duration::from_secs(8);
/// Each holds a part of its file in memory.
const LINKS_AT_ONCE: usize = 4;

/// What one run keeps about the links that it renews and ends.
#[derive(Default)]
pub(crate) struct Keeper {
    /// Editions reuse names, so they are put, read back and ended one pass at a time.
    putting: tokio::sync::Mutex<()>,
    /// When each link was first seen to need renewing or ending.
    noticed: Mutex<BTreeMap<LinkId, Duration>>,
    /// When the latest head that this device put must have become visible.
    visible_at: Mutex<Duration>,
    audits: Mutex<BTreeMap<LinkId, Audit>>,
}

/// A link whose ticket this device could open, if it were sound.
struct Kept {
    id: LinkId,
    doc: DocId,
    sharer: DeviceId,
    row: LinkRow,
    stage: LinkStage,
    /// Whether one of its keepers has said that it has ended.
    is_reported: bool,
}

impl Space {
    /// [`Self::share_on`] the widest terms.
    #[boxed]
    pub async fn share(&self, doc: DocId) -> Result<Link> {
        self.share_on(doc, LinkTerms { follows_moves: true, is_redundant: true }).await
    }

    /// Returns a link to a document, once the link shows its present version.
    ///
    /// If this device keeps such a link to it already, that one is put afresh and returned.
    #[boxed]
    pub async fn share_on(&self, doc: DocId, terms: LinkTerms) -> Result<Link> {
        self.catch_up_once().await?;
        self.with(|state| state.require_writer())?;
        let present = self.present_version(doc, None)?;
        let Some(present @ Revision { path: Some(path), file: Some(file), .. }) = &present else {
            return Err(Error::Invalid("only a file that exists can be shared".into()));
        };
        if file.size > Edition::FILE_BYTES_MAX {
            return Err(Error::Invalid("a link can hold at most 1 GiB; split the file".into()));
        }
        if self.needs_log(present)? {
            return Err(Error::Invalid(
                "this database is not whole without its log, and a link holds one file; open and close it in \
                 its program, or share an export of it"
                    .into(),
            ));
        }
        let _alone = self.keeper.putting.lock().await;
        self.state_unshares().await?;
        let fits = |(_, shared): &(_, Shared)| {
            shared.follows_moves() == terms.follows_moves && shared.follows_to(path)
        };
        let usable = |kept: &Kept| {
            kept.doc == doc
                && kept.stage == LinkStage::Open
                && kept.row.shared.iter().all(fits)
                && self.former_path_of_link(kept.id) == Ok(None)
        };
        let has_choice = self.top().stores.iter().filter(|store| suits_links(store)).count() > 1;
        let is_as_wide = |ticket: &Ticket| match ticket.homes.len() {
            1 => !terms.is_redundant || !has_choice,
            _ => terms.is_redundant,
        };
        let mut tickets =
            self.kept_links().into_iter().filter(usable).filter_map(|kept| self.link_ticket(&kept));
        let mut ticket = tickets.find(|it| is_as_wide(it) && !self.link_stores(it).is_empty());
        let mut full = BTreeSet::new();
        let ticket = loop {
            let ticket = match ticket.take() {
                Some(ticket) => {
                    let facts = self.passing(ticket.link_signer().id(), present)?;
                    if !facts.is_empty() {
                        self.publish(facts).await?;
                    }
                    ticket
                }
                None => self.record_link(present, path, terms, &full).await?,
            };
            let id = ticket.link_signer().id();
            match self.put_edition(doc, &ticket, Some(present.version.id)).await {
                // Nobody has been given a link that never had an edition.
                Err(error)
                    if error.is_full()
                        && self.read_head(&ticket).await?.is_none()
                        && self.last_shown(id).is_none() =>
                {
                    let (top, known) = (self.top(), full.len());
                    let is_full = |it: &&StoreSpec| matches!(&error, Error::Unavailable { url, .. } if *url == it.url);
                    full.extend(
                        top.stores
                            .iter()
                            .filter(is_full)
                            .map(|it| it.id)
                            .filter(|it| ticket.homes.contains(it)),
                    );
                    if full.len() == known
                        || top.stores.iter().all(|it| !suits_links(it) || full.contains(&it.id))
                    {
                        return Err(error);
                    }
                    self.give_link_up(id)?;
                }
                put => break put.map(|()| ticket)?,
            }
        };
        let (key, signer) = (ticket.link_key(), ticket.link_signer().identity());
        Ok(Link { key, signer, stores: self.link_stores(&ticket) })
    }

    /// Records durably that every link to a document is to end. [`Self::run`] or [`Self::tend`]
    /// carries it out, and [`Self::unsharing`] says what it waits for.
    pub fn unshare(&self, doc: DocId) -> Result<()> {
        self.with(|state| state.require_writer())?;
        self.edit_local(|local| local.unshares.extend([doc]))
    }

    /// What the end of a document's links waits for, in words for people. `None` means that no
    /// store can serve any link to it that was to end.
    pub fn unsharing(&self, doc: DocId) -> Option<String> {
        let is_ending = |link: &LinkInfo| link.doc == doc && link.stage == LinkStage::Ending;
        let step = if self.with(|state| state.local.unshares.contains(&doc)) {
            "the request to be saved"
        } else if self
            .kept_links()
            .iter()
            .any(|kept| kept.doc == doc && kept.stage == LinkStage::Ending)
        {
            "every store to confirm that the link's copy is gone"
        } else {
            self.links()
                .iter()
                .any(is_ending)
                .then_some("a device of the sharer's or of an admin's")?
        };
        let trouble = self.duties.troubles().remove(&Duty::Links);
        Some(trouble.map_or(step.into(), |trouble| format!("{step}, but {trouble}")))
    }

    /// Every link ever made in the space.
    pub fn links(&self) -> Vec<LinkInfo> {
        let all: Vec<_> = self.with(|state| {
            let rows = state.links.all.values();
            rows.filter_map(|row| Some((row.shared.clone()?, state.link_stage(row)))).collect()
        });
        let describe = |((sharer, shared), stage): ((_, Shared), _)| {
            let present = || self.present_version(shared.doc, self.last_shown(shared.id)).ok()?;
            let path = || present()?.path;
            let needs_log = stage == LinkStage::Open
                && present().is_some_and(|it| self.needs_log(&it) == Ok(true));
            let is_left_behind = stage == LinkStage::Open
                && !shared.follows_moves()
                && path().is_some_and(|path| !shared.follows_to(&path));
            let is_in_doubt =
                stage == LinkStage::Open && self.is_in_doubt(shared.id, shared.doc) != Ok(false);
            LinkInfo {
                id: shared.id,
                doc: shared.doc,
                sharer,
                stage,
                is_left_behind,
                is_in_doubt,
                needs_log,
            }
        };
        all.into_iter().map(describe).collect()
    }

    /// The documents that have an open link.
    pub fn linked_docs(&self) -> BTreeSet<DocId> {
        self.with(|state| {
            let rows = state.links.all.values();
            rows.filter(|row| state.link_stage(row) == LinkStage::Open)
                .filter_map(LinkRow::doc)
                .collect()
        })
    }

    /// Renews and ends the links that need it, where it is this device's turn.
    #[boxed]
    pub(crate) async fn keep_links(&self) -> Result<Next> {
        if !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        let _alone = self.keeper.putting.lock().await;
        self.state_unshares().await?;
        let (now, mut due, mut waits) = (self.now(), Vec::new(), Vec::new());
        let mut noticed = std::mem::take(&mut *self.keeper.noticed.lock());
        for kept in self.links_owed()? {
            let since = noticed.remove(&kept.id).unwrap_or(now);
            self.keeper.noticed.lock().insert(kept.id, since);
            match (since + self.turn_to_keep(&kept)).saturating_sub(now) {
                Duration::ZERO => due.push(kept),
                wait => waits.push(wait),
            }
        }
        if due.is_empty() {
            return Ok(waits.into_iter().min().map_or(Next::Idle, Next::After));
        }
        let (open, ending): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|kept| kept.stage == LinkStage::Open);
        let ended = self.end_links(&ending).await;
        let renewed =
            concurrently(LINKS_AT_ONCE, open.iter().map(|kept| self.renew_link(kept))).await;
        [ended].into_iter().chain(renewed).collect::<Result<()>>().map(|()| Next::Again)
    }

    /// Whether [`Self::keep_links`] has anything to do.
    pub(crate) fn owes_links(&self) -> Result<bool> {
        let asked =
            |state: &State| !state.local.unshares.is_empty() && state.require_writer().is_ok();
        Ok(self.with(asked) || !self.links_owed()?.is_empty())
    }

    fn links_owed(&self) -> Result<Vec<Kept>> {
        let may_report = self.with(|state| state.require_writer().is_ok());
        let is_retired = |store: &StoreSpec| store.state != StoreState::Active;
        let has_lost_stores = self.top().stores.iter().any(is_retired);
        let mut owed = Vec::new();
        for kept in self.kept_links() {
            let outdated = || {
                let last = kept.row.shown.map(|(version, _)| version);
                let present =
                    self.version_to_show(kept.id, kept.doc, last)?.map(|it| it.version.id);
                Ok::<_, Error>(present.is_some() && present != last)
            };
            let owes = match kept.stage {
                // Only a keeper that can tell the others gives a link up.
                LinkStage::Open if has_lost_stores && self.is_homeless(&kept, is_retired) => {
                    may_report
                }
                LinkStage::Open if self.is_gone_for_good(kept.doc)? => may_report,
                LinkStage::Open if self.unchecked_version(&kept)?.is_some() => true,
                LinkStage::Open => {
                    outdated()? && (may_report || !self.is_homeless(&kept, |it| !suits_links(it)))
                }
                LinkStage::Ending => may_report || kept.is_reported,
                LinkStage::Ended => false,
            };
            if owes || kept.row.unswept {
                owed.push(kept);
            }
        }
        Ok(owed)
    }

    /// Whether every store of a link is unfit in this way.
    fn is_homeless(&self, kept: &Kept, is_unfit: impl Fn(&StoreSpec) -> bool) -> bool {
        let homes = self.link_ticket(kept).map(|ticket| ticket.homes).unwrap_or_default();
        !homes.is_empty()
            && homes.iter().all(|id| self.reach.spec(*id).is_some_and(|it| is_unfit(&it)))
    }

    /// How long to leave a link to others, so that one keeper acts in the usual case.
    fn turn_to_keep(&self, kept: &Kept) -> Duration {
        if kept.sharer == self.me || kept.row.unswept || kept.is_reported || !self.is_resident() {
            return Duration::ZERO;
        }
        // Nothing is gained by waiting to end a link, and two that do so at once do no harm.
        let behind_sharer = u32::from(kept.stage == LinkStage::Open);
        (2 * self.staleness() + TAKEOVER_STEP) * (behind_sharer + self.with(State::admin_rank))
    }

    /// The links that this device keeps and that may still be stored.
    fn kept_links(&self) -> Vec<Kept> {
        let doubted = self.with(|state| BTreeSet::from_iter(state.links.hearsay.keys().copied()));
        let is_doubted = |(_, shared): &(_, Shared)| doubted.contains(&shared.id);
        self.kept_where(|row| {
            row.stage != LinkStage::Ended || row.unswept || row.shared.iter().any(is_doubted)
        })
    }

    fn kept_where(&self, wanted: impl Fn(&LinkRow) -> bool) -> Vec<Kept> {
        self.with(|state| {
            let kept = |(id, row): (&LinkId, &LinkRow)| {
                let (sharer, shared) = row.shared.as_ref().filter(|(sharer, _)| {
                    state.keeps_links_of(*sharer) || row.unswept && state.can_cut(*sharer)
                })?;
                let (stage, is_reported) = (state.link_stage(row), state.has_keepers_word(row));
                let (id, doc, sharer, row) = (*id, shared.doc, *sharer, row.clone());
                Some(Kept { id, doc, sharer, row, stage, is_reported })
            };

            state.links.all.iter().filter(|(_, row)| wanted(row)).filter_map(kept).collect()
        })
    }

    /// A link's ticket, unless its sharer sealed something else.
    fn link_ticket(&self, kept: &Kept) -> Option<Ticket> {
        let (_, shared) = kept.row.shared.as_ref()?;
        self.open_ticket(kept.id, &shared.ticket)
            .filter(|ticket| ticket.link_signer().id() == kept.id)
    }

    /// The stores of a link that may still be used for it.
    fn link_stores(&self, ticket: &Ticket) -> Vec<StoreSpec> {
        ticket
            .homes
            .iter()
            .filter_map(|store| self.reach.spec(*store))
            .filter(suits_links)
            .collect()
    }

    /// Saves the record of a new link. It comes before any put, so that others can end the link.
    async fn record_link(
        &self,
        present: &Revision,
        path: &DocPath,
        terms: LinkTerms,
        full: &BTreeSet<StoreId>,
    ) -> Result<Ticket> {
        self.settle().await?;
        let top = self.hold_clean_epoch().await?.epoch;
        let mut stores: Vec<_> = top.stores.iter().filter(|store| suits_links(store)).collect();
        stores.retain(|store| !full.contains(&store.id));
        // A holder who floods the link's stores should not slow the space's own work.
        stores.sort_by_key(|store| {
            (self.reach.is_shunned(store.id), top.stratum.homes.contains(&store.id))
        });
        let count = if terms.is_redundant { HOMES_MAX } else { 1 };
        if stores.is_empty() {
            return Err(Error::Forbidden(
                "a link carries a store's credential, and every store of this space lets that list or \
                 undelete; add one that does not",
            ));
        }
        let homes = self.answering_stores(&stores, count).await?;
        let mut rng = self.rng();
        let ticket =
            Ticket { seed: Secret::random(&mut rng), homes, lease: self.reach.lease_length() };
        let id = ticket.link_signer().id();
        let (doc, passing) = (present.version.doc, self.passing(id, present)?);
        let draft = |state: &State| {
            state.check_writable()?;
            let owner = &state.local.member_key;
            let ticket = SealedTicket::in_epoch(&ticket, id, &top, owner, &mut rng)?;
            let mut shared = Shared { id, doc, ticket, postdates: state.revoked_confidants() };
            if !terms.follows_moves {
                shared.confine(path);
            }
            Ok(Vec::from_iter(passing.into_iter().chain([Fact::Share(Box::new(shared))])).into())
        };
        self.publish_with(draft, |_, _| Ok(())).await?;
        Ok(ticket)
    }

    /// The first of these stores that answer. A link cannot leave its stores, and every keeper would
    /// wait for one that is out.
    async fn answering_stores(&self, stores: &[&StoreSpec], count: usize) -> Result<Vec<StoreId>> {
        let (mut found, mut failure) = (Vec::new(), Error::Waiting("no store answers in time"));
        for store in stores {
            let look = self.reach.holds(store.id, Name::random(&mut self.rng()), Traffic::Control);
            match self.clock().timeout(ANSWER_TIME, look).await {
                Some(Ok(_)) => found.push(store.id),
                Some(Err(error @ Error::Unavailable { .. })) => failure = error,
                Some(Err(error)) => return Err(error),
                None => {}
            }
            if found.len() == count {
                break;
            }
        }
        if found.is_empty() { Err(failure) } else { Ok(found) }
    }

    fn edit_link(&self, id: LinkId, edit: impl FnOnce(&mut LinkRow)) -> Result<()> {
        self.update(|state, update| {
            state.links.edit(update, id, edit);
            Ok(())
        })
    }
}

impl State {
    fn require_writer(&self) -> Result<()> {
        match self.role(self.me) {
            Role::ReadOnly => Err(Error::Forbidden("a read-only device cannot make or end links")),
            _ => Ok(()),
        }
    }
}

/// With a credential that lists, a holder could delete the whole space. With one that undeletes,
/// the link could not be ended.
fn suits_links(store: &StoreSpec) -> bool {
    // A directory has no credential: a link to it gives no access that its holder lacked.
    let lends_listing = store.can_list && !store.url.starts_with("file:");
    store.state == StoreState::Active && !lends_listing && !store.can_undelete
}
