//! The keys of this device that its card cannot destroy. The card must know that there are such.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use cranny_engine::{CardGap, CardHealth};
use cranny_format::card::{Mark, Record, Stub, trace_of};
use futures::future::join_all;

use crate::{Device, Result, Session, Slot, predecessors::UNTRACEABLE};

/// How often a running device asks its card's stores.
const LOOK_EVERY: Duration = Duration::from_secs(60);

/// What to call a space of which the device keeps only a trace.
const FORMER_SPACE: &str = "a space that it has left";

impl Device {
    /// The spaces where a new card will miss keys if it is told of these, by trace, with their folders' names.
    #[boxed]
    pub async fn unreached_by_new_card(&self, told: &[Session]) -> Result<BTreeMap<u16, String>> {
        for session in told {
            session.has_entries_unknown_to(None).await?;
        }
        let is_untold = |slot: &Slot| told.iter().all(|it| it.slot != slot.id);
        Ok(self
            .unreached(is_untold, |_| true)?
            .into_iter()
            .map(|(trace, it)| (trace, name_of(it)))
            .collect())
    }

    /// The folders of the spaces where its card is known to miss keys. A card of an earlier release may
    /// have been made after any space was left.
    pub fn unreached_by_card(&self) -> Result<Vec<PathBuf>> {
        let Some(stub) = self.wallet().stubs()?.standing() else { return Ok(Vec::new()) };
        let is_unsure = !stub.has(Mark::Surveyed) && self.has_abandoned_keys()?;
        let is_untold = |slot: &Slot| slot.is_joining() || is_untold(&stub, slot);
        let unreached =
            self.unreached(is_untold, |it| is_unsure || stub.has(Mark::Unreached(it)))?;
        Ok(unreached.into_values().collect())
    }

    /// Tells its card, and any from before it started anew, where they miss keys, and where no longer.
    #[boxed]
    pub async fn tell_card_of_unreached(&self) -> Result<()> {
        let (own, earlier) = futures::join!(self.tell_own_card(), self.tell_earlier_cards());
        let sessions = self.open_sessions();
        let marked = join_all(Vec::from_iter(sessions.iter().map(|it| it.space.leave_bookmark())));
        own.and(earlier).and(marked.await.into_iter().try_for_each(|it| Ok(it.map(drop)?)))
    }

    async fn tell_earlier_cards(&self) -> Result<()> {
        let own = self.wallet().stubs()?.live.map(|it| it.card);
        let told = self.open_sessions().into_iter().map(|session| async move {
            let mut cards = session.cards_that_may_be_its()?;
            cards.retain(|card| Some(*card) != own);
            Ok(session.space.succeed_cards(cards).await?)
        });
        join_all(Vec::from_iter(told)).await.into_iter().collect()
    }

    async fn tell_own_card(&self) -> Result<()> {
        let Some(stub) = self.wallet().stubs()?.standing() else { return Ok(()) };
        let marked = Vec::from_iter(stub.marks().filter_map(|mark| match mark {
            Mark::Unreached(trace) => Some(trace),
            _ => None,
        }));
        let mut missed = marked.clone();
        missed.extend((!marked.is_empty()).then_some(UNTRACEABLE));
        for session in self.open_sessions() {
            if session.space.is_caught_up() && session.has_entries_unknown_to(Some(&stub)).await? {
                missed.push(trace_of(session.space.id()));
            }
        }
        let unreached = self.unreached(|slot| is_untold(&stub, slot), |it| missed.contains(&it))?;
        let reached = marked.into_iter().filter(|it| !unreached.contains_key(it));
        let reached = Vec::from_iter(reached.map(Record::Reached));
        let untold = unreached.into_iter().filter(|(it, _)| !stub.has(Mark::ToldUnreached(*it)));
        let untold = untold.map(|(trace, it)| Record::Unreached { trace, folder: name_of(it) });
        let news = Vec::from_iter(untold.chain(reached));
        for mark in Vec::from_iter(stub.marks()) {
            if let Mark::Entering(trace) = mark
                && self.has_given_up(trace)?
            {
                self.wallet().append(&stub.card, Record::Left(mark.id())).await?;
            }
        }
        for record in news {
            self.wallet().append(&stub.card, record).await?;
        }
        Ok(())
    }

    /// Whether this device has no keys to the space with this trace, and is getting none.
    fn has_given_up(&self, trace: u16) -> Result<bool> {
        // An entry is under way until its keys are on the disk, so this comes first.
        let is_entering = self.wallet().is_entering();
        let has_keys = self.unreached(|_| true, |_| true)?;
        Ok(!is_entering && !has_keys.contains_key(&trace) && !has_keys.contains_key(&UNTRACEABLE))
    }

    /// Has each open space tell the card what that lacks.
    #[boxed]
    pub async fn tell_card_of_spaces(&self) {
        join_all(self.open_sessions().iter().map(|it| it.space.keep_card_briefly())).await;
    }

    /// Looks after its card for as long as this is awaited. What fails is tried again.
    pub(crate) async fn watch_card(self) {
        loop {
            if let Ok(Some(stub)) = self.wallet().stubs().map(|it| it.standing())
                && self.wallet().health(&stub).await.is_ok_and(|it| it != CardHealth::Works)
            {
                self.tell_card_of_spaces().await;
            }
            let _ = self.tell_card_of_unreached().await;
            self.options().runtime.sleep(LOOK_EVERY).await;
        }
    }

    /// The spaces that a card is not told of, and those with abandoned keys that it misses.
    fn unreached(
        &self,
        is_untold: impl Fn(&Slot) -> bool,
        is_missed: impl Fn(u16) -> bool,
    ) -> Result<BTreeMap<u16, PathBuf>> {
        let abandoned = self.home().read(|file| file.loose_ends.abandoned.clone())?;
        let missed = abandoned.into_iter().filter(|trace| is_missed(*trace));
        let mut unreached = BTreeMap::from_iter(missed.map(|trace| (trace, FORMER_SPACE.into())));
        for slot in self.slots()? {
            let trace = slot.space().map(trace_of);
            let trace = trace.filter(|it| unreached.contains_key(it) || is_untold(&slot));
            unreached.extend(trace.map(|trace| (trace, slot.folder().to_owned())));
        }
        Ok(unreached)
    }
}

impl Session {
    /// Why this device's card does not cover the space, if it has one, or had one before it started anew.
    pub fn card_gap(&self) -> Result<Option<CardGap>> {
        let has_card = self.home().read(|file| file.cards.own.live.is_some())?;
        let is_orphaned = !has_card && !self.earlier_cards()?.is_empty();
        Ok(self.space.card_gap()?.or(is_orphaned.then_some(CardGap::Predecessors)))
    }

    /// Whether an earlier entry has keys that a card does not know. They then count as abandoned, which
    /// outlasts this entry.
    async fn has_entries_unknown_to(&self, stub: Option<&Stub>) -> Result<bool> {
        let mut entries = self.earlier_entries().await?;
        entries.retain(|entry| stub.is_none_or(|it| !self.space.has_announced(*entry, &it.card)));
        let trace = (!entries.is_empty()).then(|| trace_of(self.space.id()));
        self.home().update(|file| file.loose_ends.abandoned.extend(trace))?;
        Ok(trace.is_some())
    }
}

/// Whether a card has no sheet of a space. One that it has had is also missing while the next is sent.
fn is_untold(stub: &Stub, slot: &Slot) -> bool {
    let is_leaving = !slot.is_in_use() && !slot.is_joining();
    let space = slot.space().filter(|space| !stub.recorded.contains_key(space));
    space.is_some_and(|space| is_leaving || stub.has(Mark::Unreached(trace_of(space))))
}

fn name_of(folder: PathBuf) -> String {
    folder.file_name().unwrap_or_default().to_string_lossy().into_owned()
}
