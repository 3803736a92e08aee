//! Read-only links to one document, for people outside the space.
//!
//! A link has its own copy of the document, so its holder learns no name or key of any epoch, and a
//! rotation does not touch it. Its keepers, the sharer's devices and the admins, renew the copy when
//! it is to show something else, and delete it when the link ends.

mod audit;
mod choice;
mod edition;
mod end;
mod exposed;
mod for_good;
mod leftovers;
mod open;
mod pacing;
mod packing;
mod page;
mod share;
mod shown;
mod snapshot;
mod snapshot_reader;
mod source;
mod stale;
mod turns;
mod unpinned;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    DeviceId, DocId, DocPath, StoreId, VersionId,
    enrolment::Role,
    epoch::{StoreSpec, StoreState},
    link::{Edition, LinkId, Shared},
    pickup::{Ticket, read_quorum},
    pin::Pin,
    snapshot::Snapshot,
};
use parking_lot::Mutex;

pub(crate) use self::choice::Linked;
use self::{
    audit::Audit,
    turns::{Turn, Turns},
};
pub use self::{
    open::open_link,
    packing::{Selection, name_in_zip},
    snapshot_reader::SnapshotReader,
};
use crate::{
    Error, LinkInfo, LinkStage, Result, Space,
    state::{State, handouts::Handout, links::LinkRow},
    tasks::{Next, Signal, concurrently},
    upkeep::Duty,
};

/// How long, beyond 2S, each keeper leaves a link to the one before it in the queue.
const TAKEOVER_STEP: Duration = Duration::from_secs(5);
/// Each holds a part of its file in memory.
const LINKS_AT_ONCE: usize = 4;
/// The copy of a larger file holds up no link's end, and no smaller copy.
const SMALL_BYTES_MAX: u64 = 1 << 20;
/// How soon a link is looked at again that another task is at work on.
const BUSY_PAUSE: Duration = Duration::from_secs(1);

/// What one run keeps about the links that it renews and ends.
#[derive(Default)]
pub(crate) struct Keeper {
    /// Held while requests to unshare are saved, and while `share` settles which link it means.
    choosing: tokio::sync::Mutex<()>,
    turns: Turns,
    /// The links that this device's user has asked to end.
    unshared: Mutex<BTreeSet<LinkId>>,
    is_paused: Signal<bool>,
    /// When each link was first seen to need renewing or ending.
    noticed: Mutex<BTreeMap<LinkId, Duration>>,
    /// When the latest head that this device put must have become visible.
    visible_at: Mutex<Duration>,
    audits: Mutex<BTreeMap<LinkId, Audit>>,
    /// When each link may next be searched for leftovers.
    looks_due: Mutex<BTreeMap<LinkId, Duration>>,
    /// The links whose holders can undelete them: when each is tried again, and what it waits for.
    held_up: Mutex<BTreeMap<LinkId, (Duration, String)>>,
}

/// A link, as this device knew it at one moment.
struct Kept {
    id: LinkId,
    doc: DocId,
    sharer: DeviceId,
    row: LinkRow,
    stage: LinkStage,
    /// Whether one of its keepers has said that it has ended.
    is_reported: bool,
    pin: Option<Pin>,
    snapshot: Option<Snapshot>,
}

impl Kept {
    fn of(state: &State, row: &LinkRow) -> Option<Self> {
        let (sharer, shared) = row.shared.as_ref()?;
        let mut snapshots = state.remarks.about::<Snapshot>(&shared.id);
        Some(Self {
            id: shared.id,
            doc: shared.doc,
            sharer: *sharer,
            row: row.clone(),
            stage: state.link_stage(row),
            is_reported: state.has_keepers_word(row),
            pin: state.pin_of(row),
            snapshot: snapshots.find(|said| said.author == *sharer).map(|said| said.value),
        })
    }

    fn followed(&self) -> Option<&DocPath> {
        self.pin.as_ref()?.followed()
    }

    fn shared_as(&self) -> Option<DocPath> {
        let pinned = || self.pin.as_ref()?.path.clone();
        self.snapshot.as_ref().map(|it| it.path.clone()).or_else(pinned)
    }

    fn last_shown(&self) -> Option<VersionId> {
        self.row.shown.map(|(version, _)| version)
    }
}

/// What stands for one link alone in a request to unshare, which is otherwise for a document.
fn handle_of(link: LinkId) -> DocId {
    DocId(std::array::from_fn(|index| link.0[index]))
}

/// Whether one of these requests is for a link to `doc`.
fn is_meant(requests: &BTreeSet<DocId>, link: LinkId, doc: DocId) -> bool {
    requests.contains(&doc) || requests.contains(&handle_of(link))
}

impl LinkInfo {
    /// What [`Space::unshare`] and [`Space::unsharing`] take for this link alone.
    pub fn handle(&self) -> DocId {
        handle_of(self.id)
    }
}

impl Space {
    /// Whether a request to end a link waits on this device.
    pub fn is_asked_to_end(&self, link: &LinkInfo) -> bool {
        self.with(|state| is_meant(&state.local.unshares, link.id, link.doc))
    }

    /// Whether a link for a browser was made with a credential that the space has replaced since.
    pub fn is_link_outdated(&self, link: &LinkInfo) -> bool {
        self.with(|state| state.has_old_credential(link.sharer, Handout::Link(link.id)))
    }

    /// Says which links and invites of earlier releases rest on a store's credential, before it is replaced.
    #[boxed]
    pub async fn note_handouts_on(&self, store: StoreId) -> Result<()> {
        let (links, homes) = (self.links_on(store), self.top().stratum.homes.clone());
        let links = links.iter().filter(|(it, _)| it.snapshot.is_some());
        let links = links.map(|(it, _)| (Handout::Link(it.id), vec![store]));
        let invites = self.unused_invites()?.into_iter().filter(|_| homes.contains(&store));
        let all = links.chain(invites.map(|it| (Handout::Invite(it.id), homes.clone())));
        let facts = self.with(|state| {
            Vec::from_iter(all.filter_map(|(what, on)| state.made_with_if_unsaid(what, &on)))
        });
        if facts.is_empty() || self.format() < cranny_format::Format::Three {
            return Ok(());
        }
        self.publish(facts).await
    }

    /// The open links that this device keeps on a store, each with whether another store has it too.
    pub fn links_on(&self, store: StoreId) -> Vec<(LinkInfo, bool)> {
        let open = self.kept_links().into_iter().filter(|kept| kept.stage == LinkStage::Open);
        let found = open.filter_map(|kept| {
            let ticket = self.link_ticket(&kept).filter(|it| it.homes.contains(&store))?;
            let is_elsewhere = self.link_stores(&ticket).iter().any(|it| it.id != store);
            Some((self.describe_link(kept), is_elsewhere))
        });
        found.collect()
    }

    /// Those of them that a holder cannot open with only their other stores in use.
    pub fn links_that_need(&self, store: StoreId) -> Vec<LinkInfo> {
        let needs_it = |ticket: Ticket| {
            let others = self.link_stores(&ticket).iter().filter(|it| it.id != store).count();
            ticket.homes.contains(&store) && others < read_quorum(ticket.homes.len())
        };
        let mut links = self.kept_links();
        links
            .retain(|it| it.stage == LinkStage::Open && self.link_ticket(it).is_some_and(needs_it));
        links.into_iter().map(|kept| self.describe_link(kept)).collect()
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
        let asked = BTreeSet::from([doc]);
        let is_ending = |link: &LinkInfo| {
            is_meant(&asked, link.id, link.doc) && link.stage == LinkStage::Ending
        };
        let mut ending =
            self.kept_links().into_iter().filter(|kept| is_meant(&asked, kept.id, kept.doc));
        if let Some((_, step)) =
            ending.find_map(|it| self.keeper.held_up.lock().get(&it.id).cloned())
        {
            return Some(step);
        }
        let step = if self.with(|state| state.local.unshares.contains(&doc)) {
            "the request to be saved"
        } else if self
            .kept_links()
            .iter()
            .any(|kept| is_meant(&asked, kept.id, kept.doc) && kept.stage == LinkStage::Ending)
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

    /// Stops copying files for links unasked, or goes on with that. Links end all the same.
    pub fn pause_links(&self, is_paused: bool) {
        self.keeper.is_paused.change(|it| *it = is_paused);
        self.reach.wake_duties();
    }

    /// Renews and ends the links that need it, where it is this device's turn and no large file is copied.
    #[boxed]
    pub(crate) async fn keep_links(&self) -> Result<Next> {
        if !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        if self.with(|state| !state.local.unshares.is_empty()) {
            self.take_up_unshares().await?;
        }
        let (now, mut waits) = (self.now(), Vec::from_iter(self.next_expiry()));
        let retrials = Vec::from_iter(self.keeper.held_up.lock().values().map(|(due, _)| *due));
        waits.extend(retrials.into_iter().filter(|due| *due > now).map(|due| due - now));
        let (due, _turns) = self.take_due(|| self.links_to_keep(false), &mut waits)?;
        if due.is_empty() {
            let (untidy, _turns) = self.take_due(|| self.untidy_links(), &mut waits)?;
            if !untidy.is_empty() {
                return self.look_for_leftovers(&untidy).await.map(|()| Next::Again);
            }
            return Ok(waits.into_iter().min().map_or(Next::Idle, Next::After));
        }
        let (open, ending): (Vec<_>, Vec<_>) =
            due.into_iter().partition(|kept| kept.stage == LinkStage::Open);
        let ended = self.end_links(&ending).await;
        let renewed =
            concurrently(LINKS_AT_ONCE, open.iter().map(|kept| self.renew_link(kept))).await;
        [ended].into_iter().chain(renewed).collect::<Result<()>>().map(|()| Next::Again)
    }

    /// Renews the links that [`Self::keep_links`] leaves out.
    #[boxed]
    pub(crate) async fn keep_large_links(&self) -> Result<Next> {
        if !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        let mut waits = Vec::new();
        let (due, turns) = self.take_due(|| self.links_to_keep(true), &mut waits)?;
        if due.is_empty() {
            return Ok(waits.into_iter().min().map_or(Next::Idle, Next::After));
        }
        // One that waits for a place holds no turn, so it can be ended meanwhile.
        drop(turns);
        let renewals = due.iter().map(|first| async move {
            let list = || {
                let mut all = self.links_to_keep(true)?;
                all.retain(|(kept, _)| kept.id == first.id);
                Ok(all)
            };
            let (due, _turn) = self.take_due(list, &mut Vec::new())?;
            match due.first() {
                Some(kept) => self.renew_link(kept).await,
                None => Ok(()),
            }
        });
        tokio::select! {
            biased;
            _ = self.keeper.is_paused.wait_for(|it| *it) => Ok(Next::Again),
            renewed = concurrently(LINKS_AT_ONCE, Vec::from_iter(renewals)) => {
                renewed.into_iter().collect::<Result<()>>().map(|()| Next::Again)
            }
        }
    }

    /// The links that are owed something, with or without a large copy, each with the time until this
    /// device's turn.
    fn links_to_keep(&self, large: bool) -> Result<Vec<(Kept, Duration)>> {
        let (now, owed, mut found) = (self.now(), self.links_owed()?, Vec::new());
        let ids = BTreeSet::from_iter(owed.iter().map(|kept| kept.id));
        self.keeper.noticed.lock().retain(|id, _| ids.contains(id));
        for kept in owed {
            let since = *self.keeper.noticed.lock().entry(kept.id).or_insert(now);
            if self.is_large(&kept)? == large {
                let wait = (since + self.turn_to_keep(&kept)).saturating_sub(now);
                found.push((kept, wait));
            }
        }
        Ok(found)
    }

    /// Those that `list` says are due and that no other task has, with their turns. Adds when to look again.
    fn take_due(
        &self,
        list: impl Fn() -> Result<Vec<(Kept, Duration)>>,
        waits: &mut Vec<Duration>,
    ) -> Result<(Vec<Kept>, Vec<Turn>)> {
        let mut turns = BTreeMap::new();
        for (kept, wait) in list()? {
            match wait.is_zero().then(|| self.keeper.turns.take_if_free(kept.id)) {
                Some(Some(turn)) => drop(turns.insert(kept.id, turn)),
                Some(None) => waits.push(BUSY_PAUSE),
                None => waits.push(wait),
            }
        }
        if turns.is_empty() {
            return Ok(Default::default());
        }
        // The task that had a link before may have finished since the first look.
        let due = list()?.into_iter();
        Ok(due.filter_map(|(kept, _)| turns.remove(&kept.id).map(|turn| (kept, turn))).unzip())
    }

    fn is_large(&self, kept: &Kept) -> Result<bool> {
        Ok(self.bytes_to_copy(kept)?.is_some_and(|bytes| bytes > SMALL_BYTES_MAX))
    }

    /// The size of the file that a link's renewal would copy, if any.
    fn bytes_to_copy(&self, kept: &Kept) -> Result<Option<u64>> {
        let is_put = kept.stage == LinkStage::Open
            && kept.snapshot.is_none()
            && !self.owes_pin(kept)
            && !self.is_gone_for_good(kept)?
            && !self.is_homeless(kept, |it| !suits_links(it));
        let version = if is_put { self.version_to_show(kept, kept.last_shown())? } else { None };
        let Some(version) = version else { return Ok(None) };
        let size = self.version_row(version)?.content().map(|it| it.size());
        Ok(size.filter(|size| *size <= Edition::FILE_BYTES_MAX))
    }

    /// Whether a link needs anything but a copy that waits for the user's limit.
    pub(crate) fn owes_links(&self) -> Result<bool> {
        for kept in self.links_owed()? {
            if !self.is_limited(&kept)? {
                return Ok(true);
            }
        }
        let asked =
            |state: &State| !state.local.unshares.is_empty() && state.require_writer().is_ok();
        Ok(self.with(asked) || self.untidy_links()?.iter().any(|(_, wait)| wait.is_zero()))
    }

    fn links_owed(&self) -> Result<Vec<Kept>> {
        let may_report = self.with(|state| state.require_writer().is_ok());
        let is_retired = |store: &StoreSpec| store.state != StoreState::Active;
        let has_lost_stores = self.top().stores.iter().any(is_retired);
        let mut owed = Vec::new();
        for kept in self.kept_links() {
            let owes = match kept.stage {
                // Only a keeper that can tell the others gives a link up.
                LinkStage::Open if has_lost_stores && self.is_homeless(&kept, is_retired) => {
                    may_report
                }
                LinkStage::Open if self.is_gone_for_good(&kept)? => may_report,
                LinkStage::Open if kept.snapshot.is_some() => false,
                LinkStage::Open if self.owes_pin(&kept) => true,
                LinkStage::Open => {
                    self.is_outdated(&kept)?
                        && (may_report || !self.is_homeless(&kept, |it| !suits_links(it)))
                }
                LinkStage::Ending => may_report || kept.is_reported,
                LinkStage::Ended => false,
            };
            let is_held_up =
                self.keeper.held_up.lock().get(&kept.id).is_some_and(|(due, _)| *due > self.now());
            if (owes || kept.row.unswept)
                && !is_held_up
                && !(self.keeper.is_paused.get() && self.bytes_to_copy(&kept)?.is_some())
            {
                owed.push(kept);
            }
        }
        Ok(owed)
    }

    /// Whether a link should show another version than this device last knew it to.
    fn is_outdated(&self, kept: &Kept) -> Result<bool> {
        let last = kept.last_shown();
        Ok(self.version_to_show(kept, last)?.is_some_and(|version| Some(version.id) != last))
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

    fn all_links(&self) -> Vec<Kept> {
        self.with(|state| state.links.all.values().filter_map(|row| Kept::of(state, row)).collect())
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
            let is_kept = |kept: &Kept| {
                state.keeps_links_of(kept.sharer) || kept.row.unswept && state.can_cut(kept.sharer)
            };
            let rows = state.links.all.values().filter(|row| wanted(row));
            rows.filter_map(|row| Kept::of(state, row)).filter(is_kept).collect()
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

    /// Wakes the duties too, since the next step for a link may be another's than the last.
    fn edit_link(&self, id: LinkId, edit: impl FnOnce(&mut LinkRow)) -> Result<()> {
        self.update(|state, update| {
            state.links.edit(update, id, edit);
            Ok(())
        })?;
        self.reach.wake_duties();
        Ok(())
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
    store.state == StoreState::Active
        && !lends_listing
        && !store.can_undelete
        && !store.content_only
}
