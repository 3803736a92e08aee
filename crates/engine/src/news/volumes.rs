//! Volumes: all of an epoch's entries in a few objects, for a crowd's device that has slept or just joined.
//!
//! It lacks thousands of entries, or megabytes of enrolments, and the logs lie on the homes. The first relay
//! keeps the latest entries in the *open* volume, and closes that when it is large. They belong to no
//! term: the open volume says how many are closed and how far those go, so the next relay carries on.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    DeviceId,
    epoch::EpochId,
    manifest::{LogEntry, Vector},
    news::{Bulletin, Digest, VOLUME_SLOTS},
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{
    News,
    backlog::Backlog,
    lane::Venues,
    pace::DIGEST_BYTES_MAX,
    relay::size_of,
    round_up::EFFORT,
    stream::{Effort, Issue, SPARING, Series},
};
use crate::{
    Result, Urgency,
    placement::{MIRRORED_LANE, Placement},
    state::State,
};

/// The open volume's number. The closed ones count from 1.
const OPEN: u32 = 0;
/// The pause before a relay first puts the open volume, and between puts. The round-ups reach further back.
const PAUSES: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(60)];
/// A volume is closed once it has the first of these sizes, and is never larger than the second.
const CLOSED_BYTES: [usize; 2] = [256 << 10, 2 * DIGEST_BYTES_MAX];
/// Fewer entries than this are cheaper to read from their logs.
const ENTRIES_MIN: u64 = 24;
/// An entry of this size counts as one more.
const BYTES_PER_ENTRY: usize = 2 << 10;
/// A reader that the volumes have left short does not download them again for this long.
const REREAD_PAUSE: Duration = Duration::from_secs(120);

/// An entry's author and position.
type Place = (DeviceId, u64);

/// What a relay has published and no closed volume holds. A closing takes some of it off the disk.
#[derive(Default)]
pub(super) struct Loose(BTreeMap<(EpochId, Place), LogEntry>);

/// An epoch's volumes, as its relay has left them.
#[derive(Default)]
struct Shelf {
    epoch: EpochId,
    closed: u32,
    /// How far the closed ones go in each log.
    lengths: Vector,
    /// The [`weight`] of the open one.
    open_weight: u64,
}

impl Loose {
    pub fn add(&mut self, entries: &[LogEntry]) {
        for entry in entries {
            if let Some((epoch, author, position)) = entry.manifest.claimed_place() {
                self.0.insert((epoch, (author, position)), entry.clone());
            }
        }
    }
}

impl Shelf {
    fn lacks(&self, (author, position): Place) -> bool {
        self.lengths.get(&author).is_none_or(|length| position >= *length)
    }

    fn digest(&self, entries: Vec<LogEntry>) -> Digest {
        let logs = vec![(self.epoch, self.lengths.clone())];
        Digest { number: self.closed, entries, logs, ..Digest::default() }
    }
}

/// What some entries cost to read from their logs.
fn weight<'a>(entries: impl Iterator<Item = &'a LogEntry>) -> u64 {
    entries.map(|it| 1 + (size_of(it) / BYTES_PER_ENTRY) as u64).sum()
}

impl News<'_> {
    /// Keeps the volumes, if this relay has the first lane of a crowd.
    pub(super) async fn keep_volumes(&self, lane: u8, loose: &Mutex<Loose>) -> ! {
        let (mut shelf, mut pause) = (None, PAUSES[0]);
        loop {
            self.clock().sleep(pause).await;
            pause = PAUSES[1];
            if lane != MIRRORED_LANE || !self.with(State::has_quick_lane) {
                *loose.lock() = Loose::default();
            } else if Urgency::Upkeep.over(self.put_volumes(&mut shelf, loose)).await.is_err() {
                // The stores say how far it came.
                (shelf, pause) = (None, PAUSES[0]);
            }
        }
    }

    #[boxed]
    async fn put_volumes(&self, shelf: &mut Option<Shelf>, loose: &Mutex<Loose>) -> Result<()> {
        let epoch = self.space.top().id();
        loose.lock().0.retain(|(of, _), _| *of == epoch);
        let shelf = match shelf.take().filter(|it| it.epoch == epoch) {
            Some(known) => shelf.insert(known),
            None => shelf.insert(self.find_shelf(epoch).await),
        };
        let saved = self.with(State::saved_log_lengths).remove(&epoch).unwrap_or_default();
        let is_wanted = |place: Place| shelf.lacks(place) && saved.get(&place.0) > Some(&place.1);
        let kept = self.space.entries_where(epoch, is_wanted)?.into_iter();
        let mut entries = BTreeMap::from_iter(kept.map(|(place, it)| (place, it.entry)));
        loose.lock().0.retain(|(_, place), _| shelf.lacks(*place));
        for ((of, place), entry) in &loose.lock().0 {
            entries.extend((*of == epoch).then(|| (*place, entry.clone())));
        }
        entries.retain(|_, it| size_of(it) <= DIGEST_BYTES_MAX);
        if weight(entries.values()) < shelf.open_weight + ENTRIES_MIN {
            return Ok(());
        }
        let mut entries = Vec::from_iter(entries);
        while entries.iter().map(|(_, it)| size_of(it)).sum::<usize>() >= CLOSED_BYTES[0] {
            let mut room = CLOSED_BYTES[1];
            let fits = |(_, it): &&(Place, LogEntry)| {
                room.checked_sub(size_of(it)).map(|left| room = left).is_some()
            };
            let count = entries.iter().take_while(fits).count();
            let (places, volume): (Vec<_>, _) = entries.drain(..count).unzip();
            // Each says how far those before it go.
            self.put_volume(epoch, shelf.closed + 1, shelf.digest(volume)).await?;
            shelf.closed += 1;
            shelf.lengths.extend(places.into_iter().map(|(author, at)| (author, at + 1)));
        }
        shelf.open_weight = weight(entries.iter().map(|(_, it)| it));
        let entries = entries.into_iter().map(|(_, it)| it).collect();
        self.put_volume(epoch, OPEN, shelf.digest(entries)).await
    }

    /// What earlier relays have left. If that is false, readers go to the logs for what it leaves out.
    async fn find_shelf(&self, epoch: EpochId) -> Shelf {
        let venues = Venues { current: self.space.stratum(epoch), former: Vec::new() };
        let Digest { number, logs, entries, .. } =
            self.read_volume(&venues, OPEN).await.unwrap_or_default();
        let mut lengths = logs.into_iter().next().map(|(_, it)| it).unwrap_or_default();
        self.with(|state| {
            lengths.retain(|device, length| *length <= state.chains.cursor(epoch, *device));
        });
        let (closed, open_weight) = (number.min(u32::MAX / 2), weight(entries.iter()));
        Shelf { epoch, closed, lengths, open_weight }
    }

    async fn put_volume(&self, epoch: EpochId, number: u32, digest: Digest) -> Result<()> {
        let lease = self.leases.hold_epoch().await?;
        if lease.epoch.id() != epoch {
            return Err(crate::Error::Waiting("the keys changed during a write"));
        }
        let (stratum, time) = (&lease.epoch.stratum, self.clock().wall());
        let volume = Bulletin { time, next_in: None, lag: None, rang_ago: None, digest };
        let place = Placement::of(stratum).volume(number).place;
        let bytes = place.seal(&volume, &mut self.space.rng());
        let mirrors = self.with(|state| state.mirrors_in_use(stratum, MIRRORED_LANE));
        let (space, (report, outcome)) = (self.space.clone(), oneshot::channel());
        // It is seen through even if the term ends, so that it is cleared away if it lands late.
        self.reach.spawn(Urgency::Upkeep.over(async move {
            drop(report.send(space.put_mirrored(&lease, (place.name, &mirrors), bytes).await));
        }));
        outcome.await.unwrap_or_else(|_| Err(self.reach.why_stopped()))
    }

    async fn read_volume(&self, venues: &Venues, number: u32) -> Option<Digest> {
        let series = Series { lane: MIRRORED_LANE, term: Default::default() };
        let (wanted, effort) =
            ((series, Issue::Volume, number), Effort { tries: SPARING, ..EFFORT });
        let found = self.read_bulletin(venues, venues.current.id, wanted, effort).await?;
        Some(found.bulletin.digest)
    }

    /// Takes in the volumes that hold what is lacking, if that is much.
    #[boxed]
    pub(super) async fn read_volumes(&self, venues: &Venues, backlog: &mut Backlog) -> Result<()> {
        let is_worth_it = |lacking: u64| {
            lacking >= if self.with(State::lacks_enrolments) { 1 } else { ENTRIES_MIN }
        };
        let (now, epoch) = (self.now(), venues.current.id);
        // The round-ups reach as far back as a device that is only late needs.
        if self.space.reader.covered().is_some_and(|at| now < at + PAUSES[1])
            || !is_worth_it(self.with(|state| backlog.lacking(state)))
            || backlog
                .recall
                .volumes_at
                .is_some_and(|(of, at)| of == epoch && now < at + REREAD_PAUSE)
        {
            return Ok(());
        }
        backlog.recall.volumes_at = Some((epoch, now));
        let lacks_earlier = |volume: &Digest| {
            let lengths = volume.logs.iter().flat_map(|(_, lengths)| lengths);
            is_worth_it(self.with(|state| {
                let lacks =
                    lengths.map(|(id, it)| it.saturating_sub(state.chains.cursor(epoch, *id)));
                lacks.fold(0, u64::saturating_add)
            }))
        };
        let Some(open) = self.read_volume(venues, OPEN).await else { return Ok(()) };
        let mut closed = open.number.saturating_sub(VOLUME_SLOTS - 2).max(1)..=open.number;
        // A joiner needs them all, which are too many to hold until the first has come.
        let is_joiner = self.with(State::is_joining);
        let mut goes_on = lacks_earlier(&open);
        while goes_on
            && let Some(number) = if is_joiner { closed.next() } else { closed.next_back() }
        {
            let Some(volume) = self.read_volume(venues, number).await else { continue };
            goes_on = is_joiner || lacks_earlier(&volume);
            self.hold(backlog, [volume], now);
            self.accept_held(backlog).await?;
        }
        self.hold(backlog, [open], now);
        self.accept_held(backlog).await
    }
}
