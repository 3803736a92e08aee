//! A card's cut-off in one space. `crates/model/src/card.rs` checks this order.

use std::{collections::BTreeSet, slice::from_ref, time::Duration};

use cranny_format::{
    Name, StoreId,
    card::{Alarm, Card, Flaw, Sheet, Trail},
    keys::PairSecret,
    limits::SMALL_RECORD_BYTES_MAX,
    pickup::{Notice, Ticket, write_quorum},
};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;

use super::{
    CardLog,
    outside::{Homes, Outside, STRAGGLER_TIME},
    sheet::{further_ids, is_withheld},
};
use crate::{
    Error, Power, Result, StoreError, StoreErrorKind, Traffic,
    reach::{Cover, Reach, without_trials},
};

/// The most pickups that are followed. A thief could lay any number of trails.
const PICKUPS_MAX: usize = 1024;

/// How long a check waits for the stores of a space that the device has left.
const LEFT_PATIENCE: Duration = Duration::from_secs(10);

const ELSEWHERE: &str = "it shows nothing of the device, or was found empty before, as if its disk were not \
    mounted; if it was wiped, an admin has to finish this";

/// Why a card cannot say that its device is cut off from a space.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    /// A step failed.
    #[error("{0}")]
    Trouble(#[from] Error),
    /// Deleting all that the card can is not enough.
    #[error("{}", match .0 {
        Flaw::OldFormat => "cards need a newer format there, which an admin's `cranny upgrade` gives",
        Flaw::Undelete => "its stores can bring deleted keys back",
        Flaw::Withheld => "its stores' credentials, or replaced ones that are not cancelled, can list or undelete or could not be tried, so no card is given them",
        Flaw::Unannounced => "its admins have not been told of this card, or of too many cards",
    })]
    Flaw(Flaw),
    /// The device has given the card up.
    #[error("the card was cancelled, by its owner or by a thief")]
    Cancelled,
    /// The device may have a pickup that the card does not know.
    #[error("the device's keys are not where the card expects them")]
    LostTrack,
    /// A record is missing.
    #[error("the card's stores have lost some of what it knew")]
    Gap,
    /// Its disk may hold an invite, and its admins know nothing of the card.
    #[error(
        "the device was still entering it, so its disk may get in again, and no admin knows the card"
    )]
    Entering,
    /// The device has said that it, or a backup, may have keys that the card does not know.
    #[error("the device or its backups may have keys that the card was never told of")]
    Unreached,
    /// An entry that knows nothing of the card may be the same machine's.
    #[error(
        "a device has joined since this one last ran there, and may be the same one set up anew; an \
         admin sees that in `cranny devices`"
    )]
    Succeeded,
    /// The device told the card something new meanwhile.
    #[error("the device was changing its keys")]
    Overtaken,
}

/// One attempt at one entry of the device.
pub(super) struct Cut<'a> {
    reach: Reach,
    card: &'a Card,
    pair: PairSecret,
    pickups: Vec<Pickup>,
    /// Names the caveat in a place that has been refilled, and may not be the store.
    alarm: Option<Alarm>,
    /// The notices' names of the pickups that were found, in this attempt or an earlier one, and the
    /// shares' names for the stores on which they were.
    seen: &'a Mutex<BTreeSet<Name>>,
    /// The pickup that was announced last, and how many were.
    latest: (Option<Ticket>, u32),
    doubt: Option<Doubt>,
}

struct Pickup {
    ticket: Ticket,
    /// The first trail from it that has not been found.
    next_trail: u32,
    /// Whether the device's disk may name it, for all that the card knows.
    may_be_present: bool,
}

impl<'a> Cut<'a> {
    pub fn new(
        reach: Reach,
        card: &'a Card,
        sheet: &Sheet,
        seen: &'a Mutex<BTreeSet<Name>>,
    ) -> Self {
        let pickups = sheet.tickets().map(|ticket| Pickup {
            ticket: ticket.clone(),
            next_trail: sheet.announced,
            may_be_present: *ticket == sheet.present,
        });
        let latest = (sheet.is_latest.then(|| sheet.present.clone()), sheet.announced);
        let alarm = sheet.audience.as_ref().map(|it| it.alarm.clone());
        let pair = card.keys().pair(&sheet.device);
        Self { reach, card, pair, pickups: pickups.collect(), alarm, seen, latest, doubt: None }
    }

    /// Destroys every pickup that it can, and succeeds only if the device is then cut off, but for its sheet's flaw.
    #[boxed]
    pub async fn run(&mut self, has_left: bool) -> Result<(), Doubt> {
        loop {
            let mut looks = self.look().await;
            if !has_left && !self.has_found_present() && looks.iter().all(Result::is_ok) {
                // New shares may not show yet, and once they are deleted nothing tells of them.
                self.settle().await;
                looks = self.look().await;
            }
            // A pickup whose store is out must not save the others.
            let removals = self.pickups.iter().zip(looks).map(|(it, look)| self.remove(it, look));
            let removals = join_all(Vec::from_iter(removals)).await;
            let deleted = Result::<Vec<_>>::from_iter(removals)?.concat();
            let (reach, stores) = (self.reach.clone(), deleted.iter().map(|it| it.0).collect());
            let (is_all, undeletes) =
                futures::join!(self.wait_out(deleted), can_undelete(&reach, stores));
            if is_all? {
                self.verdict(has_left)?;
                return if undeletes? { Err(Doubt::Flaw(Flaw::Undelete)) } else { Ok(()) };
            }
        }
    }

    /// Fails if the device may have started anew, and entered the space again.
    #[boxed]
    pub async fn require_no_heir(&self) -> Result<(), Doubt> {
        let card = self.card.keys().identity();
        let Some(place) = self.alarm.as_ref().map(|it| it.succession(&card)) else { return Ok(()) };
        let ticket = self.latest.0.as_ref().unwrap_or(&self.pickups[0].ticket);
        match self.homes(ticket).read::<()>(&place).await?.is_empty() {
            true => Ok(()),
            false => Err(Doubt::Succeeded),
        }
    }

    /// Looks for each pickup's shares, and for those that its trails lead to.
    async fn look(&mut self) -> Vec<Result<()>> {
        loop {
            let looks =
                join_all(Vec::from_iter(self.pickups.iter().map(|it| self.look_for(&it.ticket))));
            let (looks, trails) = futures::join!(looks, self.read_trails());
            // Only the reading after the deletions counts. This one saves a second round.
            if !trails.is_ok_and(|trails| self.follow(trails)) {
                return looks;
            }
        }
    }

    /// A notice counts, since only those put one who have found the shares or can read the device's log.
    async fn look_for(&self, ticket: &Ticket) -> Result<()> {
        let (homes, notice) = (self.homes(ticket), ticket.notice());
        let has_share =
            async { Ok(!homes.copies_of(&|index| ticket.share_name(index)).await?.is_empty()) };
        let notices = without_trials(homes.read::<Notice>(&notice));
        let (has_share, notices) = futures::try_join!(has_share, notices)?;
        if has_share || !notices.is_empty() {
            self.seen.lock().insert(notice.name);
        }
        Ok(())
    }

    async fn remove(&self, pickup: &Pickup, look: Result<()>) -> Result<Vec<(StoreId, Name)>> {
        look?;
        let (ticket, homes) = (&pickup.ticket, self.reach.existing(&pickup.ticket.homes));
        let (needed, was_seen) =
            (write_quorum(ticket.homes.len()).min(homes.len()), self.was_seen(ticket));
        let shown = match was_seen {
            true => self.homes_that_show(ticket, &homes, needed).await,
            false => Vec::new(),
        };
        if shown.len() >= needed {
            return self.erase(ticket, &shown, &shown, needed).await;
        }
        if !(pickup.may_be_present && was_seen) {
            return self.erase(ticket, &shown, &homes, needed).await;
        }
        let rest = Vec::from_iter(homes.into_iter().filter(|it| !shown.contains(it)));
        let elsewhere = StoreError { kind: StoreErrorKind::Unreachable, message: ELSEWHERE.into() };
        let (url, cause) =
            (self.reach.url(rest[0]), self.reach.trouble(rest[0]).unwrap_or(elsewhere));
        // A share that went unseen would leave nothing to know its store by. One beside a caveat
        // shows nothing, and the card's log stays.
        let mut homes = shown.clone();
        for home in rest {
            let answers = self.reach.trouble(home).is_none();
            if self.keeps_log(home) || answers && self.has_caveat(home).await == Ok(true) {
                homes.push(home);
            }
        }
        let erase = |home| {
            self.erase(
                ticket,
                if shown.contains(home) { from_ref(home) } else { &[] },
                from_ref(home),
                1,
            )
        };
        join_all(Vec::from_iter(homes.iter().map(erase))).await;
        Err(Error::Unavailable { url, cause })
    }

    /// Deletes a pickup's shares from `homes`, and leaves its notice on the `shown` ones. Anywhere else
    /// that would make the next attempt take the place for the store.
    async fn erase(
        &self,
        ticket: &Ticket,
        shown: &[StoreId],
        homes: &[StoreId],
        needed: usize,
    ) -> Result<Vec<(StoreId, Name)>> {
        let (place, cover) = (ticket.notice(), Cover::READ_LEASE);
        let sealed = place.seal(&Notice, &mut self.reach.runtime().rng());
        let lacks_room = async || {
            let put = || {
                self.reach.put_until(
                    &cover,
                    shown,
                    place.name,
                    sealed.clone(),
                    needed.min(shown.len()),
                )
            };
            !shown.is_empty() && put().await.is_err_and(|error| error.is_full())
        };
        let (was_full, deleted) =
            futures::join!(lacks_room(), self.reach.erase_shares(ticket, homes, needed));
        if was_full {
            // The shares have made a little room. The cut-off holds without a notice.
            lacks_room().await;
        }
        deleted
    }

    /// Those of a pickup's homes that show something of the device. It waits little once `needed` have.
    /// An empty folder at a store's URL would confirm any deletion.
    async fn homes_that_show(
        &self,
        ticket: &Ticket,
        homes: &[StoreId],
        needed: usize,
    ) -> Vec<StoreId> {
        let look = async |home: StoreId| {
            for (share, notice) in self.names_on(home).filter(|_| !self.has_shown(home)) {
                let get =
                    |name| self.reach.get(home, name, SMALL_RECORD_BYTES_MAX, Traffic::Control);
                let log = self.keeps_log(home).then(|| self.card.log().advance().name);
                let signs =
                    join_all(Vec::from_iter([share, notice].into_iter().chain(log).map(get)));
                let (signs, has_caveat) = futures::join!(signs, self.has_caveat(home));
                if has_caveat == Ok(false)
                    && signs.into_iter().flatten().flatten().any(|it| !it.is_empty())
                {
                    self.seen.lock().insert(share);
                }
            }
        };
        let mut looks = FuturesUnordered::from_iter(homes.iter().copied().map(look));
        while self.shown_homes(ticket).len() < needed && looks.next().await.is_some() {}
        self.reach.runtime().timeout(STRAGGLER_TIME, looks.count()).await;
        self.shown_homes(ticket)
    }

    fn keeps_log(&self, home: StoreId) -> bool {
        self.reach.spec(home).is_some_and(|home| {
            self.card.stores.iter().any(|it| it.url == home.url && it.credential == home.credential)
        })
    }

    async fn has_caveat(&self, home: StoreId) -> Result<bool> {
        let Some(place) = self.alarm.as_ref().map(|it| it.caveat(home)) else { return Ok(false) };
        let open = |bytes| place.open::<()>(bytes).ok();
        Ok(self.reach.read_small(home, place.name, open).await?.is_some())
    }

    /// The names of each pickup's share and notice on a store.
    fn names_on(&self, home: StoreId) -> std::vec::IntoIter<(Name, Name)> {
        let names = self.pickups.iter().filter_map(|Pickup { ticket, .. }| {
            let index = ticket.homes.iter().position(|it| *it == home)?;
            Some((ticket.share_name(index), ticket.notice().name))
        });
        Vec::from_iter(names).into_iter()
    }

    fn has_shown(&self, home: StoreId) -> bool {
        self.names_on(home).any(|(share, _)| self.seen.lock().contains(&share))
    }

    fn shown_homes(&self, ticket: &Ticket) -> Vec<StoreId> {
        self.reach.existing(&ticket.homes).into_iter().filter(|it| self.has_shown(*it)).collect()
    }

    /// Waits until no lease rests on these shares. Says `false` if another pickup has turned up.
    async fn wait_out(&mut self, deleted: Vec<(StoreId, Name)>) -> Result<bool> {
        self.settle().await;
        let (reach, unseen) = (self.reach.clone(), self.reach.now());
        let reachable = self.pickups.iter().filter(|it| !self.is_withheld(&it.ticket));
        let reachable = reachable.filter(|it| !reach.existing(&it.ticket.homes).is_empty());
        let leases = try_join_all(Vec::from_iter(reachable.map(|it| reach.lease_of(&it.ticket))));
        let back = reach.read_back(deleted.clone(), Traffic::Control, &|_| Ok(()));
        let (back, leases, trails, is_forwarded) =
            futures::try_join!(back, leases, self.read_trails(), self.is_latest_forwarded())?;
        if self.follow(trails) {
            return Ok(false);
        }
        if self.pickups.iter().any(|it| back.reopens(&reach, &it.ticket, &deleted)) {
            return Err(Error::Waiting(
                "a store still serves the device's keys, which it confirmed deleting",
            ));
        }
        if self.pickups.iter().any(|it| self.is_withheld(&it.ticket)) {
            self.doubt.get_or_insert(Doubt::Flaw(Flaw::Withheld));
        } else if is_forwarded {
            self.doubt.get_or_insert(Doubt::LostTrack);
        }
        // A repair's put may have landed after the deletion, and given the device one more lease.
        let unseen = if back.was_any { reach.now() } else { unseen };
        reach.runtime().sleep_until(unseen + leases.into_iter().max().unwrap_or_default()).await;
        Ok(true)
    }

    /// The next trail from each pickup, as each store has it.
    async fn read_trails(&self) -> Result<Vec<Vec<Option<Trail>>>> {
        try_join_all(Vec::from_iter(self.pickups.iter().map(|it| self.read_trail(it)))).await
    }

    async fn read_trail(&self, from: &Pickup) -> Result<Vec<Option<Trail>>> {
        self.homes(&from.ticket).read(&self.pair.trail(&from.ticket, from.next_trail)).await
    }

    /// Takes up the pickups that these trails lead to, and says whether there was any.
    fn follow(&mut self, trails: Vec<Vec<Option<Trail>>>) -> bool {
        let mut has_news = false;
        for (from, copies) in trails.into_iter().enumerate() {
            let next_trail = self.pickups[from].next_trail.saturating_add(1);
            for trail in copies {
                let has_room = self.pickups.len().max(next_trail as usize) < PICKUPS_MAX;
                let doubt = if trail.is_some() { Doubt::LostTrack } else { Doubt::Cancelled };
                let Some(Trail { ticket, stores }) = trail.filter(|it| it.is_valid() && has_room)
                else {
                    self.doubt = Some(doubt);
                    continue;
                };
                has_news = true;
                (self.pickups[from].next_trail, self.pickups[from].may_be_present) =
                    (next_trail, false);
                if next_trail > self.latest.1 {
                    self.latest = (Some(ticket.clone()), next_trail);
                    self.reach.describe(&stores);
                }
                self.reach.introduce(&stores);
                if self.pickups.iter().all(|it| it.ticket.seed != ticket.seed) {
                    self.pickups.push(Pickup { ticket, next_trail, may_be_present: true });
                }
            }
        }
        has_news
    }

    /// A forward from the last pickup that the card knows shows a move whose trail is lost.
    async fn is_latest_forwarded(&self) -> Result<bool> {
        let Some(ticket) = &self.latest.0 else { return Ok(false) };
        Ok(!self.homes(ticket).copies(ticket.forward_name()).await?.is_empty())
    }

    fn verdict(&self, has_left: bool) -> Result<(), Doubt> {
        let is_lost = !has_left && !self.has_found_present();
        self.doubt.clone().or(is_lost.then_some(Doubt::LostTrack)).map_or(Ok(()), Err)
    }

    fn has_found_present(&self) -> bool {
        self.pickups.iter().any(|it| it.may_be_present && self.was_seen(&it.ticket))
    }

    fn was_seen(&self, ticket: &Ticket) -> bool {
        self.seen.lock().contains(&ticket.notice().name)
    }

    fn is_withheld(&self, ticket: &Ticket) -> bool {
        is_withheld(ticket, |store| self.reach.spec(store).is_some())
    }

    async fn settle(&self) {
        let stores = Vec::from_iter(self.pickups.iter().flat_map(|it| it.ticket.homes.clone()));
        Homes::new(&self.reach, &stores).settle().await;
    }

    fn homes(&self, ticket: &Ticket) -> Homes {
        Homes::new(&self.reach, &ticket.homes)
    }
}

impl Outside {
    /// Whether a card would doubt an entry that its device has left, over a later one. Its stores may be long gone.
    #[boxed]
    pub async fn has_heir(&self, card: &Card, log: &CardLog, entry: &Sheet) -> bool {
        let (entry, seen) = (&log.refreshed(entry), Mutex::default());
        let cut = Cut::new(self.reach(&entry.stores), card, entry, &seen);
        self.runtime.timeout(LEFT_PATIENCE, cut.require_no_heir()).await
            == Some(Err(Doubt::Succeeded))
    }

    /// Fails if a card could not cut off this entry of its device. It changes nothing of the space.
    #[boxed]
    pub async fn try_entry(&self, card: &Card, log: &CardLog, entry: &Sheet) -> Result<(), Doubt> {
        log.doubt_of(entry).map_or(Ok(()), Err)?;
        let entry = &log.refreshed(entry);
        let (reach, ticket) = (self.reach(&entry.stores), &entry.present);
        let is_withheld = is_withheld(ticket, |store| reach.spec(store).is_some());
        entry
            .flaw
            .or(is_withheld.then_some(Flaw::Withheld))
            .map_or(Ok(()), |it| Err(Doubt::Flaw(it)))?;
        let homes = reach.existing(&ticket.homes);
        let trials = homes.iter().map(async |home| {
            reach.holds(*home, ticket.notice().name, Traffic::Control).await?;
            match can_undelete(&reach, [*home].into()).await? {
                true => Err(Doubt::Flaw(Flaw::Undelete)),
                false => Ok(()),
            }
        });
        let mut trials = join_all(Vec::from_iter(trials)).await;
        // A cut-off does without a store that is out, but would meet one that undeletes.
        trials.sort_by_key(|trial| (matches!(trial, Err(Doubt::Trouble(_))), trial.is_ok()));
        trials.into_iter().take(write_quorum(ticket.homes.len())).collect::<Result<(), _>>()?;
        let seen = Mutex::default();
        let mut cut = Cut::new(reach, card, entry, &seen);
        Result::<()>::from_iter(cut.look().await)?;
        cut.verdict(false)?;
        self.require_bookmarked(card, log, entry).await?;
        cut.require_no_heir().await
    }
}

async fn can_undelete(reach: &Reach, stores: BTreeSet<StoreId>) -> Result<bool> {
    let further = stores.iter().copied().flat_map(further_ids);
    let all = Vec::from_iter(stores.iter().copied().chain(further).filter_map(|id| reach.spec(id)));
    let stores = &stores;
    let trials = all.iter().map(|store| async move {
        match reach.grants(store, Power::Undelete, Traffic::Control).await {
            Err(Error::Unavailable { cause, .. })
                if cause.kind == StoreErrorKind::Refused && !stores.contains(&store.id) =>
            {
                Ok(false)
            }
            answer => answer,
        }
    });
    Ok(try_join_all(Vec::from_iter(trials)).await?.contains(&true))
}
