//! Making a request for each of very many names, as fast as this device's line allows and no faster.
//!
//! Requests leave a device in order. So a look that has more on their way than the line carries in a round trip gains
//! nothing, and makes a ballot or a save queue behind it. All of a device's looks therefore share one window.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cranny_format::StoreId;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use super::batches::Names;
use crate::{
    Result, Space, Traffic, Urgency,
    reach::{Object, leeway::Leeway},
    tasks::try_concurrently,
};

/// The most requests on their way to one store.
const STORE_WINDOW: usize = 256;
/// The least and the most on their way to all stores. A window begins with the least, so that it sees the line empty.
const WINDOWS: [usize; 2] = [256, 4096];
/// After so long a pause it begins anew, since the device may be on another line.
const WINDOW_LASTS: Duration = Duration::from_secs(60);
/// The window widens while the line's queue is shorter than the first, and narrows while it is longer than the second.
const QUEUE_TIMES: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(40)];
/// Beside an urgent look, all others have one such part of that.
const ROUTINE_PART: usize = 16;
/// A store that serves a crowd answers about a request a second for each device. So a quarter as many lengthen
/// its queue by little.
const DEVICES_PER_REQUEST: usize = 4;
const STORES_AT_ONCE: usize = 128;

/// The names that have been served so far.
pub(super) type Hits = Arc<Mutex<Names>>;

/// What all of a device's looks share.
#[derive(Default)]
pub(super) struct Pace(Mutex<Window>);

/// How many requests may be on their way, by how long they queue.
///
/// A store's own queue delays only its answers, and the line's delays all. So the measure is the answer of each
/// round that is least late, beside the quickest that its store has given.
struct Window {
    size: usize,
    /// Whether it has met a queue. Until then it doubles.
    has_queued: bool,
    /// How many looks are under way, and how many of them still ask each store.
    users: BTreeMap<User, usize>,
    quickest: BTreeMap<StoreId, Duration>,
    /// When the size was last judged, how many requests from since then are answered, and their least delay.
    round: (Duration, usize, Duration),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum User {
    /// A look that a revocation may be waiting for.
    Urgent,
    Routine,
    List(StoreId),
}

impl Default for Window {
    fn default() -> Self {
        let ((users, quickest), round) = (Default::default(), Self::round_from(Duration::ZERO));
        Self { size: WINDOWS[0], has_queued: false, users, quickest, round }
    }
}

impl Window {
    fn round_from(now: Duration) -> (Duration, usize, Duration) {
        (now, 0, Duration::MAX)
    }

    fn forget_if_old(&mut self, now: Duration) {
        if self.users.is_empty() && now > self.round.0 + WINDOW_LASTS {
            *self = Self { round: Self::round_from(now), ..Self::default() };
        }
    }

    fn note_answer(&mut self, store: StoreId, sent: Duration, now: Duration) {
        let took = now - sent;
        let quickest = self.quickest.entry(store).or_insert(took);
        *quickest = took.min(*quickest);
        let (began, answers, delay) = &mut self.round;
        if sent >= *began {
            (*answers, *delay) = (*answers + 1, (took - *quickest).min(*delay));
        }
        if *answers >= WINDOWS[0] / 2 {
            self.has_queued |= *delay >= QUEUE_TIMES[0];
            let size = match *delay {
                _ if !self.has_queued => 2 * self.size,
                delay if delay < QUEUE_TIMES[0] => self.size + self.size / 4,
                delay if delay > QUEUE_TIMES[1] => self.size - self.size / 4,
                _ => self.size,
            };
            (self.size, self.round) = (size.clamp(WINDOWS[0], WINDOWS[1]), Self::round_from(now));
        }
    }

    /// The room for a list with so many of its look's names.
    fn room(&self, (look, store): (User, StoreId), names: usize, all: usize) -> usize {
        let count = |user| self.users.get(&user).copied().unwrap_or(0);
        let gives_way = look == User::Routine && count(User::Urgent) > 0;
        let size = if gives_way { self.size / ROUTINE_PART } else { self.size };
        let of_line = (size * names).div_ceil(all * count(look).max(1));
        of_line.min(STORE_WINDOW.div_ceil(count(User::List(store)).max(1)))
    }
}

/// Counts a user of the window for as long as this lives.
struct Share(Space, User);

impl Share {
    fn take(space: &Space, user: User) -> Self {
        *space.revoker.pace.0.lock().users.entry(user).or_default() += 1;
        Self(space.clone(), user)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let users = &mut self.0.revoker.pace.0.lock().users;
        users.entry(self.1).and_modify(|count| *count -= 1);
        users.retain(|_, count| *count > 0);
    }
}

impl Space {
    /// The names that their stores serve.
    #[boxed]
    pub(crate) async fn served_of(&self, names: Names) -> Result<Vec<(StoreId, Object)>> {
        self.served_noting(names, Hits::default()).await
    }

    /// The same. Each is added to `hits` at once, where it stays if another request fails.
    pub(super) async fn served_noting(
        &self,
        names: Names,
        hits: Hits,
    ) -> Result<Vec<(StoreId, Object)>> {
        let holds = move |space: Space, store, name| {
            let hits = hits.clone();
            async move {
                let is_served = space.reach.holds(store, name, Traffic::Move).await?;
                if is_served {
                    hits.lock().entry(store).or_default().push(name);
                }
                Ok(is_served)
            }
        };
        self.for_each_name(names, holds).await
    }

    /// Makes a request for each name on each store, and returns those that say yes.
    pub(super) async fn for_each_name<F: Future<Output = Result<bool>> + Send + 'static>(
        &self,
        mut names: Names,
        request: impl Fn(Space, StoreId, Object) -> F + Clone + Send + Sync + 'static,
    ) -> Result<Vec<(StoreId, Object)>> {
        names.retain(|_, names| !names.is_empty());
        let all: usize = names.values().map(Vec::len).sum();
        let Some(longest) = names.values().map(Vec::len).max() else { return Ok(Vec::new()) };
        let devices = self.with(|state| state.roster.devices.len());
        // Others make a crowd's queues, so giving way to them would only starve a revocation.
        let crowd = if Urgency::current() == Urgency::Move { devices } else { 0 };
        self.revoker.pace.0.lock().forget_if_old(self.now());
        let look = if Urgency::current() <= Urgency::Move { User::Urgent } else { User::Routine };
        let _look = Share::take(self, look);
        let lists = names.into_iter().map(|(store, names)| {
            let count = names.len();
            // Each store has its part of the pace, so that all end together and no task waits for another.
            let most = (STORE_WINDOW * count).div_ceil(longest);
            let least = (crowd / DEVICES_PER_REQUEST * count).div_ceil(longest);
            let (space, mut leeway) = (self.clone(), Leeway::new(all / count, &self.reach));
            let request = request.clone();
            self.reach.apart(async move {
                let request = &request;
                let (space, _list) = (&space, Share::take(&space, User::List(store)));
                let ask = |name| async move {
                    let sent = space.now();
                    request(space.clone(), store, name).await.map(|is_hit| (name, sent, is_hit))
                };
                let (mut names, mut flight) = (names.into_iter(), FuturesUnordered::new());
                let (mut hits, window) = (Vec::new(), &space.revoker.pace.0);
                loop {
                    let allowed = match least < most {
                        true => leeway.small_requests(&space.reach).clamp(least, most),
                        false => most,
                    };
                    // With no room at all, this would end with names unasked.
                    let room = allowed.min(window.lock().room((look, store), count, all)).max(1);
                    flight.extend(names.by_ref().take(room.saturating_sub(flight.len())).map(ask));
                    let Some(answer) = flight.next().await else { return Ok(hits) };
                    let (name, sent, is_hit) = answer?;
                    window.lock().note_answer(store, sent, space.now());
                    hits.extend(is_hit.then_some((store, name)));
                }
            })
        });
        Ok(try_concurrently(STORES_AT_ONCE, lists).boxed().await?.concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(50);

    /// The window after many rounds on a line that carries so many requests a second, while the second of
    /// two stores comes to have this queue.
    fn settled(rate: u32, queue: Duration) -> usize {
        let (mut window, mut now) = (Window::default(), TRIP);
        let stores = [StoreId([0; 4]), StoreId([1; 4])];
        stores.iter().for_each(|store| window.note_answer(*store, Duration::ZERO, now));
        for _ in 0..50 {
            let (sent, took) = (now, TRIP.max(Duration::from_secs(1) * window.size as u32 / rate));
            now += took + queue;
            for _ in 0..WINDOWS[0] / 4 {
                window.note_answer(stores[0], sent + queue, now);
                window.note_answer(stores[1], sent, now);
            }
        }
        window.size
    }

    #[test]
    fn the_window_fills_the_line_and_leaves_a_short_queue() {
        for rate in [10_000, 25_000] {
            let took = Duration::from_secs(1) * settled(rate, Duration::ZERO) as u32 / rate;
            assert!((TRIP..=TRIP + QUEUE_TIMES[1]).contains(&took), "{rate}: {took:?}");
        }
    }

    #[test]
    fn routine_looks_take_nothing_from_an_urgent_one() {
        let users = [(User::Urgent, 1), (User::Routine, 64)].into();
        let (window, store) = (Window { size: 4096, users, ..Window::default() }, StoreId([0; 4]));
        assert_eq!(
            [User::Urgent, User::Routine].map(|it| window.room((it, store), 1, 1)),
            [256, 4]
        );
    }

    #[test]
    fn one_stores_queue_does_not_narrow_it() {
        assert_eq!(settled(1_000_000, Duration::from_secs(1)), WINDOWS[1]);
    }
}
