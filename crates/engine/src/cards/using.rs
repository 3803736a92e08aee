//! Using a card, in all its spaces side by side.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{
    Name, SpaceId,
    card::{Card, Flaw, Mark, Sheet},
    keys::DeviceKeys,
    pickup::read_quorum,
};
use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;

use super::{CardLog, Doubt, Outside, Told, cut::Cut, outside::Homes, plead::Pleas};
use crate::{Error, Result, Urgency, reach::Cover};

/// One use of a card, which may take several attempts.
pub struct CardUse {
    outside: Outside,
    card: Card,
    keys: DeviceKeys,
    homes: Homes,
    since: Option<u64>,
    seen: Mutex<BTreeSet<Name>>,
    /// The sheets whose pickups are destroyed. A later one may differ only in whom to tell.
    destroyed: Mutex<Vec<Sheet>>,
    /// The longest bound that an attempt has had to raise a store to.
    staleness_seen: Mutex<Duration>,
    /// Each space's latest outcome, and the sheets that it rests on.
    outcomes: Mutex<BTreeMap<SpaceId, (Vec<Sheet>, CardOutcome)>>,
}

/// What a card has done in one space.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CardOutcome {
    /// The space.
    pub space: SpaceId,
    /// The name of its folder on the device.
    pub folder: String,
    /// `None` if the device is cut off.
    pub doubt: Option<Doubt>,
    /// Who can go on to revoke it.
    pub told: Told,
}

impl CardOutcome {
    /// What another attempt may get past.
    fn trouble(&self) -> Option<Error> {
        match (&self.doubt, &self.told) {
            (Some(Doubt::Overtaken), _) => Some(Error::Waiting("the device was changing its keys")),
            (Some(Doubt::Trouble(error)), _) | (None, Told::Failed(error)) => Some(error.clone()),
            _ => None,
        }
    }
}

impl CardUse {
    /// `since` is when the device went missing, in seconds from 1970.
    pub fn new(outside: Outside, card: Card, since: Option<u64>) -> Self {
        let (keys, homes) = (card.keys(), outside.homes(&card.stores));
        let (seen, destroyed, staleness_seen, outcomes) = Default::default();
        Self { outside, card, keys, homes, since, seen, destroyed, staleness_seen, outcomes }
    }

    /// Each space's latest outcome.
    pub fn outcomes(&self) -> Vec<CardOutcome> {
        self.outcomes.lock().values().map(|(_, outcome)| outcome.clone()).collect()
    }

    /// Does what is left to do, and tells each space's outcome as soon as it has one. It succeeds once
    /// the device can enter no other space, and no further attempt would change an outcome.
    pub async fn attempt(&self, tell: &(dyn Fn(&CardOutcome) + Sync)) -> Result<()> {
        self.attempt_openly(&|_| {}, tell).await
    }

    /// The same. It shows `begin` each reading of the log, before it acts on that.
    #[boxed]
    pub async fn attempt_openly(
        &self,
        begin: &(dyn Fn(&CardLog) + Sync),
        tell: &(dyn Fn(&CardOutcome) + Sync),
    ) -> Result<()> {
        Urgency::CutOff
            .over(async {
                let notice = self.give_notice().boxed().shared();
                let (noticed, rounds) =
                    futures::join!(notice.clone(), self.rounds(notice, begin, tell));
                rounds.and(noticed)?;
                self.outcomes().iter().find_map(CardOutcome::trouble).map_or(Ok(()), Err)
            })
            .await
    }

    /// Returns once a device that records a space from now on must see the notice.
    async fn give_notice(&self) -> Result<()> {
        let (Homes { reach, ids }, place) = (&self.homes, self.card.tie().notice());
        let sealed = place.seal(&(), &mut reach.runtime().rng());
        let put = reach
            .put_until(&Cover::READ_LEASE, ids, place.name, sealed, read_quorum(ids.len()))
            .await;
        self.homes.settle().await;
        put.map(drop)
    }

    /// Works through the log until it has stopped growing.
    async fn rounds(
        &self,
        notice: impl Future<Output = Result<()>> + Clone + Send + Sync,
        begin: &(dyn Fn(&CardLog) + Sync),
        tell: &(dyn Fn(&CardOutcome) + Sync),
    ) -> Result<()> {
        let mut log = CardLog::default();
        log.read_on(&self.homes, &self.card).await?;
        loop {
            begin(&log);
            let (mut later, notice) = (log.clone(), notice.clone());
            let later = async move {
                let _ = notice.await;
                later.read_on(&self.homes, &self.card).await?;
                if later.has_gap() {
                    // A record that was put since may show before the one that it follows.
                    self.homes.settle().await;
                    later.read_on(&self.homes, &self.card).await?;
                }
                Ok(later)
            };
            let (later, spaces) = (later.boxed().shared(), by_space(&log));
            let work = spaces.values().map(|it| self.take_on(&log, it, later.clone(), tell));
            join_all(Vec::from_iter(work)).await;
            log = later.await?;
            if by_space(&log) == spaces {
                for (trace, folder) in log.unknown_spaces() {
                    let (space, doubt) = (Mark::Unreached(trace).id(), Some(Doubt::Unreached));
                    let outcome =
                        CardOutcome { space, folder: folder.into(), doubt, told: Told::Nobody };
                    tell(&outcome);
                    self.outcomes.lock().insert(space, (Vec::new(), outcome));
                }
                return log.require_any();
            }
        }
    }

    /// Cuts off every entry that the device has had in one space. `later` is the log after the notice.
    async fn take_on(
        &self,
        log: &CardLog,
        entries: &[Sheet],
        later: impl Future<Output = Result<CardLog>>,
        tell: &(dyn Fn(&CardOutcome) + Sync),
    ) {
        let Sheet { space, folder, .. } = &entries[0];
        let is_over = |(sheets, it): &(_, CardOutcome)| sheets == entries && it.trouble().is_none();
        // Its user may stop waiting, and must learn of this space even so.
        let doubt = Some(Error::Waiting("its stores have not answered yet").into());
        let begun =
            CardOutcome { space: *space, folder: folder.clone(), doubt, told: Told::Nobody };
        if is_over(self.outcomes.lock().entry(*space).or_insert((Vec::new(), begun))) {
            return;
        }
        let pleas = Vec::from_iter(entries.iter().map(|entry| {
            (
                Pleas::new(&self.outside, &self.keys, log.history_of(&entry.device), self.since),
                entry,
            )
        }));
        let cuts = Vec::from_iter(entries.iter().map(|entry| async move {
            let has_left = log.has_left(entry);
            let whole = async {
                if has_left {
                    return Ok(());
                }
                self.outside.require_bookmarked(&self.card, log, entry).await
            };
            let (cut, whole) = futures::join!(self.cut(entry, has_left), whole);
            cut.and(whole)
        }));
        let told = Vec::from_iter(pleas.iter().map(|(pleas, entry)| {
            pleas.leave(entry).map(|told| match told {
                Told::Failed(_) if log.has_left(entry) => Told::Nobody,
                told => told,
            })
        }));
        let elsewhere = Vec::from_iter(pleas.iter().map(|(pleas, it)| pleas.leave_elsewhere(it)));
        let judged = async {
            let (cuts, told, later) = futures::join!(join_all(cuts), join_all(told), later);
            let doubt = match later {
                Ok(log) if log.is_cancelled() => Some(Doubt::Cancelled),
                Ok(log) if by_space(&log)[space] != entries => Some(Doubt::Overtaken),
                Ok(log) if log.has_gap() => Some(Doubt::Gap),
                Ok(log) => {
                    let failed = cuts.into_iter().find_map(Result::err);
                    failed.or_else(|| entries.iter().find_map(|entry| log.doubt_of(entry)))
                }
                Err(error) => Some(error.into()),
            };
            let failed = told.iter().find(|told| matches!(told, Told::Failed(_)));
            let told = failed.or(told.last()).cloned().unwrap_or(Told::Nobody);
            let outcome = CardOutcome { space: *space, folder: folder.clone(), doubt, told };
            // The next round follows at once.
            if outcome.doubt != Some(Doubt::Overtaken) {
                tell(&outcome);
            }
            self.outcomes.lock().insert(*space, (entries.to_vec(), outcome));
        };
        futures::join!(judged, join_all(elsewhere));
    }

    async fn cut(&self, entry: &Sheet, has_left: bool) -> Result<(), Doubt> {
        let is_alike =
            |it: &Sheet| it.announced == entry.announced && it.tickets().eq(entry.tickets());
        if !self.destroyed.lock().iter().any(is_alike) {
            match self.destroy(entry, has_left).await {
                Ok(()) => self.destroyed.lock().push(entry.clone()),
                // Only a restore could have brought its keys back, and nothing tells it of its stores.
                Err(Doubt::Trouble(_) | Doubt::Flaw(Flaw::Withheld)) if has_left => {}
                Err(trouble @ Doubt::Trouble(_)) => return Err(trouble),
                Err(doubt) => return Err(entry.flaw.map_or(doubt, Doubt::Flaw)),
            }
        }
        let flaw = entry.flaw.filter(|flaw| !has_left || *flaw == Flaw::Undelete);
        flaw.map_or(Ok(()), |flaw| Err(Doubt::Flaw(flaw)))
    }

    async fn destroy(&self, entry: &Sheet, has_left: bool) -> Result<(), Doubt> {
        let reach = self.outside.reach(&entry.stores);
        let staleness = *self.staleness_seen.lock();
        entry.stores.iter().for_each(|store| reach.raise_staleness(store.id, staleness));
        let mut cut = Cut::new(reach.clone(), &self.card, entry, &self.seen);
        let outcome = match cut.run(has_left).await {
            Ok(()) => cut.require_no_heir().await,
            failed => failed,
        };
        let mut staleness = self.staleness_seen.lock();
        *staleness = reach.staleness_seen().max(*staleness);
        outcome
    }
}

fn by_space(log: &CardLog) -> BTreeMap<SpaceId, Vec<Sheet>> {
    let mut spaces = BTreeMap::<_, Vec<_>>::new();
    log.entries()
        .into_iter()
        .for_each(|it| spaces.entry(it.space).or_default().push(log.refreshed(it)));
    spaces
}
