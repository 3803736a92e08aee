//! Following the relays, and taking over from one that stops.
//!
//! A relay can delay news but not forge it: a digest holds entries signed by their authors. The two
//! lanes are independent, so one relay that omits a writer hides nothing.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    Hash,
    epoch::Stratum,
    limits::RECORD_BYTES_MAX,
    news::{Bells, Board, DIGEST_SLOTS, Digest, LANES},
};
use rand::RngExt;

use super::{
    Listener,
    pace::{self, BACKLOG_MAX, DIGEST_PAUSE},
};
use crate::{
    Result, Space, Traffic,
    reach::Need,
    state::chains::Verified,
    status::PROMISE,
    tasks::{concurrently, try_concurrently},
};

/// What this device has seen of one lane.
#[derive(Default)]
pub(super) struct Lane {
    /// The relay's term, and the next digest that this device lacks of it.
    term: Option<Hash>,
    next: u32,
    /// Whether this device has read a complete digest of the term.
    anchored: bool,
    /// Whether the previous poll left a digest unread.
    is_stuck: bool,
    /// The latest board's digest number.
    latest: u32,
    /// When the board was last asked for.
    asked_at: Option<Duration>,
    /// When its relay counts as gone, unless the board changes.
    alive_until: Option<Duration>,
    /// What the latest board proves read, once its digests are.
    covers: Option<Duration>,
    /// The bell values that a relay covered in full before it stopped.
    finished: Option<Bells>,
    /// When this device steps in, if the lane is still vacant.
    takeover_at: Option<Duration>,
}

impl Lane {
    pub fn awaited_until(alive_until: Option<Duration>) -> Self {
        Self { alive_until, ..Self::default() }
    }

    pub fn is_alive(&self, now: Duration) -> bool {
        self.alive_until.is_some_and(|until| now < until)
    }

    /// The term and digest number of the latest board.
    pub fn latest(&self) -> Option<(Hash, u32)> {
        Some((self.term?, self.latest))
    }

    fn is_read(&self) -> bool {
        self.anchored && self.next > self.latest
    }

    /// Whether its relay stopped with nothing left to find, given what the bell now says.
    fn is_settled(&self, bells: &Bells) -> bool {
        let covered = |finished: &Bells| {
            bells.iter().all(|(store, value)| finished.get(store) == Some(value))
        };
        self.is_read() && !bells.is_empty() && self.finished.as_ref().is_some_and(covered)
    }
}

impl Space {
    /// Reads both lanes once, and relays for a term if one is vacant. Returns the pause to take.
    pub(super) async fn follow_relays(&self, listener: &mut Listener) -> Result<Duration> {
        let began = self.now();
        let Some(stratum) = listener.epoch.map(|epoch| self.stratum(epoch)) else {
            return Ok(DIGEST_PAUSE);
        };
        self.reach.hold_lease().await?;
        let reads = listener
            .lanes
            .iter_mut()
            .zip(0..)
            .map(|(lane, index)| self.read_lane(&stratum, index, lane));
        let digests = try_concurrently(LANES.into(), reads).await?.into_iter().flatten().collect();
        self.take_digests(listener, digests).await?;

        let now = self.now();
        // When this device's own polls run late, the relay's probably do too. Taking over would only
        // add to the load that makes them so.
        let took = now - listener.due.take().unwrap_or(began).min(began);
        let excess = took.saturating_sub(self.reach.lease_length() / 2).min(pace::STRAIN_MAX);
        listener.strain = excess.max(listener.strain * 2 / 3);
        let grace = pace::GRACE_PER_STRAIN * listener.strain;
        let all_alive = listener.lanes.iter().all(|lane| lane.is_alive(now));
        let bells = if all_alive { Bells::new() } else { self.listen(listener).await? };
        if listener.behind.values().all(|(_, since)| *since >= began) {
            let proven = |lane: &Lane| match lane.is_settled(&bells) {
                true => Some(began.saturating_sub(self.staleness())),
                false => lane.covers.filter(|_| lane.is_read()),
            };
            if let Some(moment) = listener.lanes.iter().filter_map(proven).max()
                && (self.is_caught_up() || listener.behind.is_empty())
            {
                self.mark_covered(moment)?;
            }
        }
        if listener.behind.is_empty() && listener.lanes.iter().all(|lane| lane.is_settled(&bells)) {
            listener.bells = listener.lanes[0].finished.clone().unwrap_or_default();
            listener.watch_until = None;
            return Ok(DIGEST_PAUSE);
        }

        let overdue = |lane: &Lane| lane.finished.is_none() && !lane.is_alive(now + DIGEST_PAUSE);
        if listener.lanes.iter().all(overdue) || !self.with(|state| state.standing.is_clean()) {
            // The relays may have moved on to a new epoch.
            self.recheck_epoch().await?;
        }
        let mut due = began + DIGEST_PAUSE;
        for index in 0..LANES {
            let lane = &mut listener.lanes[usize::from(index)];
            if lane.is_alive(now) || lane.is_settled(&bells) {
                lane.takeover_at = None;
                due = due.min(lane.alive_until.filter(|until| *until > now).unwrap_or(due));
                continue;
            }
            let at = *lane.takeover_at.get_or_insert_with(|| now + self.takeover_wait(index));
            let at = at + grace;
            // The board that showed the lane vacant was asked for a moment ago.
            if at <= now && self.top().id() == stratum.id {
                lane.takeover_at = None;
                self.relay(listener, index).await?;
                return Ok(Duration::ZERO);
            }
            due = due.min(at);
        }
        Ok(due.saturating_sub(began))
    }

    /// How long this device leaves a vacant lane to others.
    fn takeover_wait(&self, lane: u8) -> Duration {
        let (now, devices) = (self.now(), self.with(|state| state.roster.devices.len()));
        let (covered, woke_it) = self.with_session(|session| {
            let tidings = &session.tidings;
            let just_rang = tidings.rang_myself.is_some_and(|at| now < at + DIGEST_PAUSE);
            (
                session.covered,
                just_rang && tidings.recent.iter().all(|recent| recent.log.1 == self.me),
            )
        });
        // A writer that has just woken a quiet space is known to be online, so it goes first.
        let draw = if woke_it && lane == 0 { 0.0 } else { self.rng().random() };
        pace::takeover_wait(covered.map_or(PROMISE, |at| now.saturating_sub(at)), devices, draw)
    }

    /// Reads a lane's board, and the digests up to it that this device lacks.
    async fn read_lane(
        &self,
        stratum: &Stratum,
        index: u8,
        lane: &mut Lane,
    ) -> Result<Vec<Digest>> {
        let (sent, staleness) = (self.now(), self.staleness());
        let patience = pace::relay_patience(self.news_delay());
        // One store will do while the relay is on time. Before judging it gone, ask more.
        let need = if lane.is_alive(sent) { Need::One } else { Need::Quorum };
        let boards = self.read_boards(stratum, index, need).await?;
        let asked_before =
            lane.asked_at.replace(sent).filter(|at| sent < *at + patience + DIGEST_PAUSE);
        let is_news = |board: &Board| {
            Some(board.digest.term) != lane.term || board.digest.number > lane.latest
        };
        let board = boards
            .into_iter()
            .filter(is_news)
            .max_by_key(|board| (board.time, board.digest.number));
        let mut digests = Vec::new();
        if let Some(Board { first, lag, time, rang_ago, finished, digest, .. }) = board {
            if lane.term.replace(digest.term) != Some(digest.term)
                || digest.number.saturating_sub(lane.next) > BACKLOG_MAX
            {
                lane.next = first.max(digest.number.saturating_sub(BACKLOG_MAX));
                lane.anchored = false;
            }
            // With no earlier look to date the board by, the wall clock gives a hint.
            let recent = asked_before.is_some() || self.wall().abs_diff(time) <= patience.as_secs();
            let put_after = asked_before
                .unwrap_or(sent.saturating_sub(patience))
                .saturating_sub(staleness + DIGEST_PAUSE);
            lane.alive_until = (recent && finished.is_none()).then(|| self.now() + patience);
            lane.covers = lag
                .filter(|_| recent)
                .map(|lag| put_after.saturating_sub(lag).saturating_sub(staleness));
            (lane.latest, lane.finished) = (digest.number, finished);
            if let Some(ago) = rang_ago.filter(|_| asked_before.is_some() && lane.covers.is_some())
            {
                let rang = Some((stratum.id, put_after.saturating_sub(ago)));
                self.with_session(|session| session.tidings.rang = session.tidings.rang.max(rang));
            }
            digests.push(digest);
        }
        let Some(term) = lane.term else { return Ok(digests) };
        let missing = (lane.next..=lane.latest)
            .filter(|number| digests.iter().all(|digest| digest.number != *number));
        let reads = missing.map(|number| self.read_digest(stratum, index, term, number));
        digests.extend(concurrently(BACKLOG_MAX as usize, reads).await.into_iter().flatten());
        digests.sort_by_key(|digest| digest.number);
        for digest in &digests {
            // A missing digest may only be stale, so it is given one more poll before it is skipped.
            let skips = digest.complete && digest.number > lane.next && lane.is_stuck;
            if digest.number == lane.next || skips {
                lane.next = digest.number.saturating_add(1);
                lane.anchored |= digest.complete;
            }
        }
        lane.is_stuck = lane.next <= lane.latest;
        Ok(digests)
    }

    /// The boards that the stores show for a lane, less those of revoked relays.
    pub(super) async fn read_boards(
        &self,
        stratum: &Stratum,
        lane: u8,
        need: Need,
    ) -> Result<Vec<Board>> {
        let place = stratum.key.board(lane);
        let open = |bytes| place.open::<Board>(bytes).ok().filter(Board::is_valid);
        let mut boards =
            self.reach.find(&stratum.homes, place.name, need, Traffic::Control, open).await?.values;
        self.with(|state| boards.retain(|board| !state.standing.revoked.contains(&board.relay)));
        Ok(boards)
    }

    /// A slot may still show the digest from one lap before, so each store is tried in turn.
    async fn read_digest(
        &self,
        stratum: &Stratum,
        lane: u8,
        term: Hash,
        number: u32,
    ) -> Option<Digest> {
        let place = stratum.key.digest(lane, number % DIGEST_SLOTS);
        for store in self.reach.preferred(&stratum.homes).into_iter().take(2) {
            let get = self.reach.get(store, place.name, RECORD_BYTES_MAX, Traffic::Control);
            let Some(Ok(Some(bytes))) = self.clock().timeout(self.reach.lease_length(), get).await
            else {
                continue;
            };
            match place.open::<Digest>(bytes) {
                Ok(digest) if digest.term == term && digest.number == number => {
                    return Some(digest);
                }
                _ => {}
            }
        }
        None
    }

    /// Accepts the entries in digests, and fetches from the logs what they only point to.
    async fn take_digests(&self, listener: &mut Listener, digests: Vec<Digest>) -> Result<()> {
        let now = self.now();
        let mut lengths = BTreeMap::new();
        let mut unread = BTreeMap::new();
        for Digest { entries, logs, .. } in digests {
            let listed = logs
                .into_iter()
                .flat_map(|(epoch, logs)| logs.into_iter().map(move |(id, n)| ((epoch, id), n)));
            listed.for_each(|(log, length)| {
                _ = lengths
                    .entry(log)
                    .and_modify(|n: &mut u64| *n = length.max(*n))
                    .or_insert(length)
            });
            for entry in entries {
                let Ok(manifest) = entry.manifest.unverified() else { continue };
                // Both lanes bring most entries. A forged one must not displace the real one.
                let copies: &mut Vec<_> =
                    unread.entry((manifest.epoch, manifest.author, manifest.position)).or_default();
                if !copies.contains(&entry) {
                    copies.push(entry);
                }
            }
        }
        self.with(|state| {
            unread.retain(|(epoch, author, position), _| {
                *position >= state.chains.cursor(*epoch, *author)
            })
        });
        // An entry by a device whose enrolment is in the same digest takes a second round.
        loop {
            let known: Vec<_> = self.with(|state| {
                let known =
                    unread.extract_if(.., |(_, author, _), _| state.identity(*author).is_some());
                known
                    .filter_map(|(place, copies)| Some((place, state.identity(place.1)?, copies)))
                    .collect()
            });
            if known.is_empty() {
                break;
            }
            let mut verified = Vec::new();
            for ((epoch, author, position), identity, copies) in known {
                verified.extend(
                    copies
                        .into_iter()
                        .filter_map(|entry| Verified::new(entry, self.space, &identity)),
                );
                let length = lengths.entry((epoch, author)).or_insert(0);
                *length = position.saturating_add(1).max(*length);
            }
            self.accept(verified).await?;
        }
        for (log, length) in lengths
            .into_iter()
            .chain(unread.into_keys().map(|(e, id, at)| ((e, id), at.saturating_add(1))))
        {
            let (wanted, _) = listener.behind.entry(log).or_insert((length, now));
            *wanted = length.max(*wanted);
        }
        self.forget_reached(listener);
        // Mostly the other lane brings what is missing, so a first miss costs no request.
        let eager = !self.is_caught_up();
        let overdue = listener.behind.iter().filter(|(_, (_, since))| eager || *since < now);
        self.scan(overdue.map(|(log, _)| *log).collect(), Need::Quorum).await?;
        self.forget_reached(listener);
        // What is not there after S was erased, or was never true.
        let give_up = 2 * self.staleness() + 2 * DIGEST_PAUSE;
        listener.behind.retain(|_, (_, since)| now < *since + give_up);
        Ok(())
    }

    fn forget_reached(&self, listener: &mut Listener) {
        self.with(|state| {
            listener.behind.retain(|(epoch, device), (length, _)| {
                state.standing.open.contains(epoch)
                    && state.chains.cursor(*epoch, *device) < *length
            });
        });
    }
}
