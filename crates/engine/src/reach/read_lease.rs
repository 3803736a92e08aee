//! The read lease: a device touches a space only soon after it has seen its own pickup.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    future::poll_fn,
    pin::pin,
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    StoreId,
    envelope::Place,
    keys::Secret,
    limits::{SLOW_LEASE, SMALL_RECORD_BYTES_MAX},
    parity::{Parity, Piece},
    pickup::{Anchor, Notice, Share, Ticket, read_quorum, write_quorum},
};
use futures::FutureExt;

use super::{
    Need, Reach, Stakes,
    survey::Survey,
    unreadable::{Answer, Query},
};
use crate::{Error, Result, Runtime, Safeguard, Traffic, Urgency, tasks::concurrently};

/// The lease that paces a device with no pickup.
const NOMINAL_LEASE: Duration = Duration::from_secs(2);

/// How many renewals in a row show what the link is like. One slow answer is not a slow link.
const RENEWALS_JUDGED: usize = 3;
/// How many show it if they left a little of each lease. An uneven link has runs of those by chance.
const TIGHT_RENEWALS_MAX: usize = 6;

/// How many forwards one renewal follows. Each is kept, so the next goes on from there.
const FORWARDS_MAX: usize = 16;

const TESTIMONY_PAUSE: Duration = Duration::from_secs(600);

const TOO_SLOW: Error = Error::Waiting("the stores answer too slowly to be used");

pub(super) struct ReadLease {
    anchor: Option<Anchor>,
    until: Duration,
    /// Until then, missing shares prove nothing. Fresh ones may come and go for S, and a revoker's
    /// notice may show later than its deletions.
    doubt_until: Duration,
    /// When a device whose pickup is lost may next [testify](Reach::testify).
    testifies_at: Duration,
    /// Advances with each renewal, so that the device does not always ask the same stores.
    turn: usize,
    /// Home stores that have lost this device's share. Their "not found" proves nothing.
    discounted: BTreeSet<StoreId>,
    /// Whether the recovery kit takes no quorum's word for what the homes hold.
    hears_every_home: bool,
    /// The parity that each repaired home store last served, sealed and opened.
    parities: BTreeMap<StoreId, (Bytes, Piece)>,
    /// What each home store last served for the share, if that did not open.
    unreadable: BTreeMap<StoreId, Bytes>,
    /// How long the latest renewals took.
    round_trips: VecDeque<Duration>,
    /// How many in a row left less than a quarter of the lease.
    tight_renewals: usize,
    /// The quickest of all in this run.
    quickest: Duration,
    /// Whether the long lease comes from the disk. That may be a backup, and the flag long gone.
    owes_flag: bool,
}

impl ReadLease {
    pub fn new(anchor: Option<Anchor>, runtime: &dyn Runtime) -> Self {
        let turn = runtime.seed()[0].into();
        let doubt = |anchor: &Anchor| staleness(anchor) + anchor.ticket.lease;
        let doubt_until = runtime.now() + anchor.as_ref().map(doubt).unwrap_or_default();
        let owes_flag = anchor.as_ref().is_some_and(|anchor| anchor.ticket.lease == SLOW_LEASE);
        let (discounted, parities, unreadable, round_trips) = Default::default();
        Self {
            anchor,
            doubt_until,
            until: Duration::ZERO,
            testifies_at: Duration::ZERO,
            turn,
            discounted,
            hears_every_home: false,
            parities,
            unreadable,
            round_trips,
            tight_renewals: 0,
            quickest: Duration::MAX,
            owes_flag,
        }
    }
}

/// The longest staleness bound of an anchor's home stores.
fn staleness(anchor: &Anchor) -> Duration {
    anchor.homes.iter().map(|home| home.staleness).max().unwrap_or_default()
}

impl Reach {
    pub fn anchor(&self) -> Option<Anchor> {
        self.lease.lock().anchor.clone()
    }

    /// Writes a new anchor to disk and goes by it from now on.
    pub fn set_anchor(&self, anchor: Anchor) -> Result<()> {
        self.check_running()?;
        self.env.disk.save_anchor(&anchor)?;
        let mut lease = self.lease.lock();
        let new = anchor.ticket.clone();
        if let Some(old) = lease.anchor.replace(anchor).filter(|old| old.ticket.seed != new.seed) {
            lease.discounted.clear();
            // The old pickup's slow flag is about to go.
            lease.until = lease.until.saturating_sub(old.ticket.lease.saturating_sub(new.lease));
        }
        Ok(())
    }

    /// Brings the anchor's description of its home stores up to date. The next start needs their
    /// present credentials before it can read anything.
    pub fn restate_anchor(&self) -> Result<()> {
        let Some(anchor) = self.anchor() else { return Ok(()) };
        let homes: Vec<_> =
            anchor.ticket.homes.iter().filter_map(|home| self.spec(*home)).collect();
        if homes == anchor.homes { Ok(()) } else { self.set_anchor(Anchor { homes, ..anchor }) }
    }

    /// The length of this device's read lease.
    pub fn lease_length(&self) -> Duration {
        self.lease.lock().anchor.as_ref().map_or(NOMINAL_LEASE, |anchor| anchor.ticket.lease)
    }

    /// The home stores that have lost this device's share.
    pub fn discounted(&self) -> BTreeSet<StoreId> {
        self.lease.lock().discounted.clone()
    }

    /// Discounts these stores, for the recovery kit, which has no shares to tell by.
    pub fn discount(&self, stores: impl IntoIterator<Item = StoreId>) {
        self.lease.lock().discounted.extend(stores);
    }

    /// Has each of the recovery kit's [wary](Need::Wary) reads wait for every store.
    pub fn hear_every_home(&self) {
        self.lease.lock().hears_every_home = true;
    }

    pub fn hears_every_home(&self) -> bool {
        self.lease.lock().hears_every_home
    }

    pub fn turn(&self) -> usize {
        self.lease.lock().turn
    }

    /// When the lease runs out, unless it is renewed.
    pub fn leased_until(&self) -> Duration {
        let lease = self.lease.lock();
        let is_needed = lease.anchor.is_some() && self.env.keeps(Safeguard::ReadLease);
        if is_needed { lease.until } else { Duration::MAX }
    }

    /// Returns once the lease is valid.
    #[boxed]
    pub async fn hold_lease(&self) -> Result<()> {
        self.under_lease(async { Ok(()) }).await
    }

    /// Drives `request` only while the lease is valid, renewing it as needed. A reply that arrives
    /// after a lapse is not looked at unless a later renewal succeeds.
    pub async fn under_lease<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.check_running()?;
        if self.lease.lock().anchor.is_none() || !self.env.keeps(Safeguard::ReadLease) {
            return request.await;
        }
        let mut request = pin!(request);
        // The keeper runs in this task, so its renewal polls the gate again.
        let gate = poll_fn(|context| {
            // The lock must be gone before the request copies its bytes, or all gets take turns.
            let until = self.lease.lock().until;
            if self.now() < until { request.as_mut().poll(context) } else { Poll::Pending }
        });
        tokio::select! {
            biased;
            error = self.keep_lease() => Err(error),
            result = gate => result,
        }
    }

    /// Renews the lease before it runs out, mostly once half of it is gone, until that fails.
    async fn keep_lease(&self) -> Error {
        let mut refused_at = None;
        loop {
            let length = self.lease_length();
            let until = self.lease.lock().until;
            // A poll is soon over, and the next may do with the same lease.
            let is_poll = Urgency::of(Traffic::Control) == Urgency::News;
            let ahead =
                if is_poll { (2 * self.best_round_trip()).max(length / 16) } else { length };
            self.runtime().sleep_until(until.saturating_sub(ahead.min(length / 2))).await;
            if self.are_homes_short() {
                self.runtime().sleep_until(until.saturating_sub(length / 16)).await;
            }
            if self.lease.lock().until > until {
                refused_at = None;
                continue;
            }
            let reach = self.clone();
            let renewal = self.renewal.join(self, || async move { reach.renew().await }.boxed());
            let Err(error) = renewal.await else {
                refused_at = None;
                continue;
            };
            let now = self.now();
            let waited = now - *refused_at.get_or_insert(now);
            match self.pause_after(&error, waited) {
                Some(pause) => self.runtime().sleep(pause).await,
                None => return self.check_running().err().unwrap_or(error),
            }
        }
    }

    pub(super) fn pickup_homes(&self) -> Option<Vec<StoreId>> {
        self.lease.lock().anchor.as_ref().map(|anchor| anchor.ticket.homes.clone())
    }

    async fn renew(&self) -> Result<()> {
        for _ in 0..=TIGHT_RENEWALS_MAX {
            if self.is_link_too_slow() {
                self.take_slow_lease().await?;
            }
            self.fetch_pickup().await?;
            if self.now() < self.lease.lock().until {
                return Ok(());
            }
        }
        Err(TOO_SLOW)
    }

    /// Whether renewals leave too little of each lease to work in, and a longer one can be had.
    fn is_link_too_slow(&self) -> bool {
        let length = self.lease_length();
        let ReadLease { round_trips, tight_renewals, .. } = &*self.lease.lock();
        let useless = round_trips.iter().filter(|trip| **trip >= length).count();
        length < SLOW_LEASE && (useless == RENEWALS_JUDGED || *tight_renewals >= TIGHT_RENEWALS_MAX)
    }

    /// The longest of the latest renewals.
    pub fn round_trip(&self) -> Duration {
        self.lease.lock().round_trips.iter().copied().max().unwrap_or_default()
    }

    /// The quickest renewal in this run.
    pub fn quickest_round_trip(&self) -> Duration {
        self.lease.lock().quickest
    }

    /// The quickest of the latest renewals.
    pub fn best_round_trip(&self) -> Duration {
        self.lease.lock().round_trips.iter().copied().min().unwrap_or_default()
    }

    /// How much longer both of the last two renewals took than the quickest. One alone may be chance.
    pub fn time_queued(&self) -> Duration {
        let lease = self.lease.lock();
        lease
            .round_trips
            .iter()
            .rev()
            .take(2)
            .min()
            .map_or(Duration::ZERO, |trip| trip.saturating_sub(lease.quickest))
    }

    /// Lengthens the lease with no help from the space, which cannot be touched without one.
    ///
    /// The device puts its flag, waits S, and only then renews. A revoker deletes the shares, waits
    /// S, and only then looks for the flag. So the renewal fails, or the revoker waits it out.
    async fn take_slow_lease(&self) -> Result<()> {
        let anchor = self.anchor().ok_or(Error::PickupLost)?;
        let (ticket, place) = (&anchor.ticket, anchor.ticket.slow_flag());
        let flag = place.seal(&(), &mut self.runtime().rng());
        // The only put that no lease covers. It is what gets one, and it says nothing.
        let puts = ticket.homes.iter().map(async |home| {
            let put = self.client(*home)?.put(place.name, flag.clone(), Traffic::Lease).await;
            self.record(*home, put)
        });
        let outcomes = concurrently(ticket.homes.len(), puts).await;
        if outcomes.iter().flatten().count() < write_quorum(ticket.homes.len()) {
            return outcomes.into_iter().collect();
        }
        self.runtime().sleep_until(self.now() + staleness(&anchor)).await;
        let Some(mut anchor) = self.anchor().filter(|now| now.ticket == *ticket) else {
            return Ok(());
        };
        self.rare("a slow link took the long read lease");
        anchor.ticket.lease = SLOW_LEASE;
        self.set_anchor(anchor)?;
        self.lease.lock().owes_flag = false;
        Ok(())
    }

    /// The lease that a pickup gives, whether or not its device could announce it. A revoker asks
    /// once the deletion of its shares must have shown.
    #[boxed]
    pub async fn lease_of(&self, ticket: &Ticket) -> Result<Duration> {
        let place = ticket.slow_flag();
        // Nobody mends a flag that a store has lost, so every home that answers in time is heard.
        let looks = self.existing(&ticket.homes).into_iter().map(|home| {
            self.runtime().timeout(ticket.lease / 2, self.holds(home, place.name, Traffic::Control))
        });
        let looks = concurrently(ticket.homes.len(), looks);
        let (quorum, looks) = tokio::join!(biased; self.has_flag(&ticket.homes, &place), looks);
        let is_slow = quorum? || looks.contains(&Some(Ok(true)));
        Ok(if is_slow { ticket.lease.max(SLOW_LEASE) } else { ticket.lease })
    }

    /// Whether a quorum read finds anything at a place.
    #[boxed]
    pub async fn has_flag(&self, homes: &[StoreId], place: &Place) -> Result<bool> {
        let found = self.find(homes, place.name, Need::Quorum, Traffic::Control, |_| Some(()));
        Ok(!found.await?.values.is_empty())
    }

    /// Fetches this device's pickup, which starts a read lease from when the requests were sent.
    #[boxed]
    pub async fn fetch_pickup(&self) -> Result<Secret> {
        if self.lease.lock().owes_flag {
            self.take_slow_lease().await?;
        }
        let mut forwards = 0..FORWARDS_MAX;
        loop {
            let last = self.now() >= self.lease.lock().doubt_until;
            let result = self.ask_for_pickup().await;
            if matches!(result, Err(Error::PickupLost | Error::Unavailable { .. }))
                && self.follow_forward().await?
                && forwards.next().is_some()
            {
                continue;
            }
            match result {
                Err(Error::PickupLost) if !last => {
                    self.runtime().sleep(self.lease_length() / 4).await
                }
                Err(Error::PickupLost) if self.now() >= self.lease.lock().testifies_at => {
                    self.lease.lock().testifies_at = self.now() + TESTIMONY_PAUSE;
                    return self.testify().await.and(result);
                }
                result => return result,
            }
        }
    }

    async fn ask_for_pickup(&self) -> Result<Secret> {
        let anchor = self.anchor().ok_or(Error::PickupLost)?;
        let ticket = &anchor.ticket;
        self.lease.lock().turn += 1;
        let sent = self.now();
        let (survey, shares) = self.gather_shares(&anchor).await;
        let opens = shares.len() >= read_quorum(ticket.homes.len());
        let is_short = ticket.homes.iter().any(|home| self.is_short(*home));
        let length = ticket.lease.min(self.lease_length());
        let unseen = self.runtime().unseen_suspend_max();
        let newly_lost = {
            let mut lease = self.lease.lock();
            let current = lease.anchor.as_ref().is_some_and(|now| now.ticket == *ticket);
            let before = lease.discounted.len();
            if current {
                survey.found.iter().for_each(|(store, _)| _ = lease.discounted.remove(store));
                lease.discounted.extend(&survey.lacking);
            }
            if opens {
                lease.until = lease.until.max(sent + length.saturating_sub(unseen));
                let trip = self.now() - sent;
                // A rate limit is no slow link. It earns the long lease, which delays this device's
                // cut-off, only if it leaves nothing of the usual one.
                let trip = if is_short && trip < length { trip.min(length / 2) } else { trip };
                if lease.round_trips.len() == RENEWALS_JUDGED {
                    lease.round_trips.pop_front();
                }
                lease.round_trips.push_back(trip);
                lease.tight_renewals =
                    if trip > length * 3 / 4 { lease.tight_renewals + 1 } else { 0 };
                lease.quickest = lease.quickest.min(trip);
            }
            lease.discounted.len() > before
        };
        if opens {
            if newly_lost {
                // A store that has lost a share has probably lost everything else too.
                self.returned.lock().extend(&survey.lacking);
                self.note_trouble();
                self.announce_change();
            }
            return Ok(Share::combine(&shares, ticket.homes.len())?);
        }
        if !survey.lacking.is_empty() {
            self.heed_notice(&anchor).await?;
        }
        // A store that is out cannot make up for more than its own share.
        let hopeless = survey.lacking.len() >= write_quorum(ticket.homes.len());
        if let Some(error) = survey.error.filter(|_| !hopeless) {
            return Err(error);
        }
        self.rule_out_spoiled_shares(&anchor, &survey.lacking).await.and(Err(Error::PickupLost))
    }

    /// Fails if the pickup may be whole, and the shares of these stores only spoiled on their way here.
    #[boxed]
    async fn rule_out_spoiled_shares(&self, anchor: &Anchor, lacking: &[StoreId]) -> Result<()> {
        let homes = &anchor.ticket.homes;
        let unreadable = self.lease.lock().unreadable.clone();
        let suspects = unreadable.into_iter().filter(|(store, _)| lacking.contains(store));
        let trials = suspects.map(|(store, bytes)| async move {
            let index = homes.iter().position(|home| *home == store).unwrap_or_default();
            let place = anchor.ticket.share(index, &anchor.unwrap_key);
            let opens = |bytes: &Bytes| place.open::<Share>(bytes.clone()).is_ok();
            let (name, stakes, traffic) = (place.name, Stakes::Small, Traffic::Lease);
            match self
                .judge(store, Query { name, stakes, traffic, opens: &opens }, Ok(Some(bytes)))
                .await
            {
                Answer::Absent | Answer::Garbage | Answer::Untried => None,
                Answer::Opens(_) | Answer::Unreadable(_) => Some(self.arrives_spoiled(store)),
                Answer::Failed(error) => Some(error),
            }
        });
        let mut doubts =
            Vec::from_iter(concurrently(homes.len(), trials).await.into_iter().flatten());
        let is_lost = lacking.len() - doubts.len() >= write_quorum(homes.len());
        doubts.pop().filter(|_| !is_lost).map_or(Ok(()), Err)
    }

    /// Drives a request of that trial, for which no lease can be had. A cut-off deletes the shares and then waits out a
    /// lease, so it is not over while a quorum has just served something under their names.
    pub(super) async fn while_shares_are_served<T>(
        &self,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let until = self.see_shares_served().await?;
        tokio::select! {
            biased;
            () = self.runtime().sleep_until(until) => Err(TOO_SLOW),
            result = request => result,
        }
    }

    /// Returns the end of the lease that the shares would give if they opened.
    #[boxed]
    async fn see_shares_served(&self) -> Result<Duration> {
        let (ticket, sent) = (self.anchor().ok_or(Error::PickupLost)?.ticket, self.now());
        let ask = |store| {
            let index = ticket.homes.iter().position(|home| *home == store).unwrap_or_default();
            self.get_unleased(
                store,
                ticket.share_name(index),
                SMALL_RECORD_BYTES_MAX,
                Traffic::Lease,
            )
        };
        let survey = self.survey(&ticket.homes, Need::Present, ask).await;
        if survey.found.len() < read_quorum(ticket.homes.len()) {
            return Err(survey.error.unwrap_or(Error::PickupLost));
        }
        Ok(sent + ticket.lease.saturating_sub(self.runtime().unseen_suspend_max()))
    }

    /// Asks for this device's shares, and takes a parity in place of one that was lost.
    async fn gather_shares(&self, anchor: &Anchor) -> (Survey<Piece>, Vec<Share>) {
        let Anchor { ticket, unwrap_key, .. } = anchor;
        let gather = async |takes_parity| {
            let ask = |store| self.ask_for_piece(anchor, store, takes_parity);
            let survey = self.survey(&ticket.homes, Need::Present, ask).await;
            let pieces = Vec::from_iter(survey.found.iter().map(|(_, piece)| piece.clone()));
            (survey, ticket.open_shares(&pieces, unwrap_key))
        };
        let (survey, shares) = gather(true).await;
        // Whoever knows the ticket can put a false parity, which shows only now.
        let quorum = read_quorum(ticket.homes.len());
        if shares.len() < quorum && survey.found.len() >= quorum {
            Box::pin(gather(false)).await
        } else {
            (survey, shares)
        }
    }

    async fn ask_for_piece(
        &self,
        anchor: &Anchor,
        store: StoreId,
        takes_parity: bool,
    ) -> Result<Option<Piece>> {
        let ticket = &anchor.ticket;
        let index = ticket.homes.iter().position(|home| *home == store).unwrap_or_default();
        let get = |name| self.get_unleased(store, name, SMALL_RECORD_BYTES_MAX, Traffic::Lease);
        let place = ticket.share(index, &anchor.unwrap_key);
        let sealed = get(place.name).await?;
        let piece = match sealed.clone() {
            None => None,
            Some(sealed) => match Piece::of_share(&sealed) {
                Some(share) => place.open::<Share>(sealed).is_ok().then_some(share),
                None => self.open_parity(ticket, (store, index), sealed, takes_parity).await?,
            },
        };
        let mut lease = self.lease.lock();
        lease.unreadable.remove(&store);
        lease.unreadable.extend(sealed.filter(|_| piece.is_none()).map(|it| (store, it)));
        Ok(piece)
    }

    async fn open_parity(
        &self,
        ticket: &Ticket,
        (store, index): (StoreId, usize),
        sealed: Bytes,
        takes_parity: bool,
    ) -> Result<Option<Piece>> {
        let get = |name| self.get_unleased(store, name, SMALL_RECORD_BYTES_MAX, Traffic::Lease);
        let known = self.lease.lock().parities.get(&store).filter(|it| it.0 == sealed).cloned();
        if known.is_some() || !takes_parity {
            return Ok(known.map(|(_, piece)| piece).filter(|_| takes_parity));
        }
        let key = get(ticket.parity_key().name).await?;
        let piece =
            key.and_then(|key| Parity { sealed: sealed.clone(), key }.open(ticket, index).ok());
        self.lease.lock().parities.extend(piece.clone().map(|piece| (store, (sealed, piece))));
        Ok(piece)
    }

    /// Looks for a revocation notice. On finding one, wipes this device's keys and stops.
    #[boxed]
    pub async fn heed_notice(&self, anchor: &Anchor) -> Result<()> {
        let place = &anchor.ticket.notice();
        let notice = |store| async move {
            let bytes =
                self.get_unleased(store, place.name, SMALL_RECORD_BYTES_MAX, Traffic::Lease);
            Ok(bytes.await?.and_then(|bytes| place.open::<Notice>(bytes).ok()))
        };
        let survey = self.survey(&anchor.ticket.homes, Need::Present, notice).await;
        if !survey.found.is_empty() {
            self.env.disk.mark_revoked()?;
            return Err(self.stop(Error::Revoked));
        }
        match survey.error {
            Some(error) if survey.lacking.len() < read_quorum(anchor.ticket.homes.len()) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }
}
