//! Fetching a blob in a space with a vault. Places that are lent stay in memory, until their fetch ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    DeviceId, VaultId,
    content_only::Size,
    document::BlobId,
    vault::{ASKED_BLOBS_MAX, Answer, Ask, CALLS_MAX, Call, Knock, Places, Receipt},
};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;

use super::places::Item;
use crate::{
    Error, Obstacle, Result, Space, Traffic, VersionRef,
    content::offload,
    leases::EpochLease,
    reach::Need,
    state::{State, uploads::UploadRow},
};

/// How long an ask waits for more blobs and receipts to come together.
const GATHERING: Duration = Duration::from_millis(20);
const LOOK_PAUSE: Duration = Duration::from_millis(200);
/// The shortest and the longest pause between looks for an answer. It is an eighth of the wait so far.
const ANSWER_PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(500)];
/// The pause after an ask that found the window full.
const REFUSAL_PAUSE: Duration = Duration::from_millis(500);
/// The pause after the first knock, and after each later one. Another device's may have replaced it.
const KNOCK_PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];
/// How long a lender gets to answer, beyond 2S.
const ANSWER_PATIENCE: Duration = Duration::from_secs(9);
/// For this long after no lender has answered, fetches fail at once.
const SILENCE: Duration = Duration::from_secs(10);
/// And for this long the status says so.
const SILENCE_SHOWN: Duration = Duration::from_secs(900);
/// How long a blob waits for room in the window while no loan is made at all.
const WINDOW_PATIENCE: Duration = Duration::from_secs(180);
/// How long a device that is closing gives its last receipts. They need no answer.
const LAST_RECEIPTS: Duration = Duration::from_secs(2);
/// A blob can move as it is looked for: into the vault, within it, and out again.
const LOOKS_MAX: usize = 6;

const LENDER_BEHIND: Error = Error::Waiting("an older file is being moved in the vault");

const WINDOW_FULL: Error = Error::Waiting(
    "your devices have too many unfinished downloads from the vault; the keeper frees them within minutes, once every store answers",
);

/// This run's dealings with lenders.
#[derive(Default)]
pub(super) struct Borrower(Mutex<Dealings>);

#[derive(Default)]
struct Dealings {
    wanted: Vec<Want>,
    /// Receipts, by the lender that is owed them.
    receipts: BTreeMap<DeviceId, BTreeMap<BlobId, Receipt>>,
    is_asking: bool,
    is_listening: bool,
    /// The lender that answered last.
    favourite: Option<DeviceId>,
    /// When the lenders were last found silent, unless one has answered since.
    silent_at: Option<Duration>,
    /// When the latest loan came.
    lent_at: Duration,
}

struct Want {
    blob: BlobId,
    vault: VaultId,
    since: Duration,
    reply: oneshot::Sender<Result<Option<Borrowed>>>,
}

struct Borrowed {
    lender: DeviceId,
    vault: VaultId,
    places: Places,
}

/// How an ask has ended.
enum Outcome {
    Answered(Answer),
    Silence,
    /// It may never have been read, so the next repeats its receipts.
    GaveWay,
}

impl Borrower {
    /// Whether the latest ask went unanswered, and is likely to be repeated.
    pub fn is_waiting(&self, now: Duration) -> bool {
        self.0.lock().silent_at.is_some_and(|at| now < at + SILENCE_SHOWN)
    }
}

impl Space {
    /// Whether fetching this version is likely to need another device, as its lender.
    pub fn needs_loan(&self, version: VersionRef) -> Result<bool> {
        if !self.with(State::has_vault) {
            return Ok(false);
        }
        let row = self.version_row(version)?;
        for id in BTreeSet::from_iter(self.blobs_of(&row)?.iter().map(|blob| blob.upload)) {
            let row = self.upload_row(id)?;
            let is_lent = |state: &State| {
                let is_own = |vault| state.kept_vaults().iter().any(|it| it.id == vault);
                row.vaulted().is_some_and(|(_, vault)| !is_own(vault))
            };
            if self.with(is_lent) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fetches a blob, whether it is common, bundled or vaulted by now.
    #[boxed]
    pub(crate) async fn get_anywhere(&self, row: Arc<UploadRow>, blob: BlobId) -> Result<Bytes> {
        if row.slot.is_some() {
            return self.get_member(row, blob).await;
        }
        let found = self.search_everywhere(row.clone(), blob).await;
        if found == Err(Error::Missing) && self.with(|state| state.may_be_bundled(&row)) {
            // A member's own name is deleted only after its bundle is saved.
            if self.upload_row(blob.upload)?.slot.is_none() {
                self.catch_up_after_miss(Size::Small).await?;
            }
            let row = self.upload_row(blob.upload)?;
            if row.slot.is_some() {
                self.reach.rare("a blob was bundled while it was looked for");
                return self.get_member(row, blob).await;
            }
        }
        match &found {
            Ok(_) => self.note_found(blob)?,
            Err(Error::Missing) => self.conclude_lost(vec![blob]).await?,
            Err(_) => {}
        }
        found
    }

    /// Fetches a blob from its bundle, or else from where a backup may have brought it back.
    #[boxed]
    async fn get_member(&self, row: Arc<UploadRow>, blob: BlobId) -> Result<Bytes> {
        let holder = row.slot.expect("it is a member").blob();
        match self.get_anywhere(self.upload_row(holder.upload)?, holder).await {
            Ok(bundle) if let Some(plain) = self.cut_from_bundle(&row, &bundle) => {
                return Ok(plain);
            }
            Ok(_) | Err(Error::Missing) => {}
            Err(error) => return Err(error),
        }
        match self.upload_row(blob.upload)? {
            now if now.slot != row.slot => self.get_member(now, blob).await,
            _ => self.get_blob(&row, blob).await,
        }
    }

    async fn search_everywhere(&self, mut row: Arc<UploadRow>, blob: BlobId) -> Result<Bytes> {
        let mut misses = 0;
        for _ in 0..LOOKS_MAX {
            let common = match self.get_common(&row, blob).await {
                Ok(Some(plain)) => return Ok(plain),
                Ok(None) if !self.with(State::has_vault) => return Err(Error::Missing),
                Err(error) if row.vaulting.shelves.is_empty() => return Err(error),
                nothing => nothing,
            };
            let vaulted = match self.get_vaulted(&(row.clone(), blob)).await {
                Ok(Some(plain)) => return Ok(plain),
                nothing => nothing,
            };
            let miss = vaulted.and(common);
            if miss.as_ref().err().is_none_or(|error| *error == LENDER_BEHIND) {
                self.catch_up_after_miss(Size::of(row.id)).await?;
            }
            let before = std::mem::replace(&mut row, self.upload_row(blob.upload)?);
            match miss {
                _ if (&before.vaulting, &before.epochs) != (&row.vaulting, &row.epochs) => {
                    misses = 0
                }
                Ok(_) => misses += 1,
                Err(error) if error == LENDER_BEHIND => {}
                Err(error) => return Err(error),
            }
            // One look can pass a blob as it moves between places that were known before.
            if misses > usize::from(!row.vaulting.shelves.is_empty()) {
                return Err(Error::Missing);
            }
        }
        Err(LENDER_BEHIND)
    }

    /// Looks for a common copy: once if the blob is vaulted, and otherwise until none can turn up.
    async fn get_common(&self, row: &UploadRow, blob: BlobId) -> Result<Option<Bytes>> {
        if row.vaulted().is_some() {
            let holders = self.with(|state| state.holders(row));
            return Ok(self.read_first(holders, row, blob, Traffic::Content).await?.map(|it| it.1));
        }
        match self.get_blob(row, blob).await {
            Err(Error::Missing) => Ok(None),
            other => other.map(Some),
        }
    }

    /// Sees all that was saved before now. Blobs that are missed together share one reading.
    async fn catch_up_after_miss(&self, size: Size) -> Result<()> {
        let visible = self.now() + self.staleness_for(size);
        self.clock().sleep_until(visible).await;
        let mut read_from = self.desk.catching_up.lock().await;
        if *read_from < visible {
            let began = self.now();
            self.catch_up().await?;
            *read_from = began;
        }
        Ok(())
    }

    /// Whether a vault may have a blob that is not common. It is asked, if a lender answers.
    #[boxed]
    pub(crate) async fn may_be_vaulted(&self, row: &Arc<UploadRow>, blob: BlobId) -> bool {
        !matches!(self.get_vaulted(&(row.clone(), blob)).await, Ok(None))
    }

    /// Fetches a blob from its vault, with this device's own key or by a loan.
    #[boxed]
    pub(super) async fn get_vaulted(&self, item: &Item) -> Result<Option<Bytes>> {
        let (row, blob) = item;
        let Some(id) = self.with(|state| state.vault_of(row, *blob)) else { return Ok(None) };
        if let Some(vault) = self.with(State::kept_vaults).into_iter().find(|it| it.id == id) {
            let shelves = self.with(|state| state.shelves(vault.id, row, *blob));
            return self.read_shelves(&vault, &shelves, item, Traffic::Content).await;
        }
        let newest = self.with(|state| state.shelves(id, row, *blob).first().copied());
        let Some(newest) = newest.filter(|_| row.complete.is_some() && row.is_kept(blob.index))
        else {
            return Ok(None);
        };
        let Borrowed { lender, vault, places } =
            self.borrow(id, *blob).await?.ok_or(LENDER_BEHIND)?;
        let is_current = vault == id && places.iter().any(|(epoch, _)| *epoch == newest);
        let Some(plain) = self.read_places(places, item, Traffic::Content).await? else {
            return if is_current { Ok(None) } else { Err(LENDER_BEHIND) };
        };
        let (key, bytes) = (self.content_key(), plain.clone());
        let receipt = offload(&self.runtime(), move || key.receipt(vault, &bytes)).await;
        self.desk.borrower.0.lock().receipts.entry(lender).or_default().insert(*blob, receipt);
        self.start_asking();
        Ok(Some(plain))
    }

    async fn borrow(&self, vault: VaultId, blob: BlobId) -> Result<Option<Borrowed>> {
        let (reply, answer) = oneshot::channel();
        {
            let (since, mut dealings) = (self.now(), self.desk.borrower.0.lock());
            if dealings.silent_at.is_some_and(|at| since < at + SILENCE) {
                return Err(Obstacle::NoLender.error());
            }
            dealings.wanted.push(Want { blob, vault, since, reply });
        }
        self.start_asking();
        answer.await.unwrap_or_else(|_| Err(self.reach.why_stopped()))
    }

    /// Goes on calling the lenders while fetches fail at once, and ends that when one answers. It is for
    /// callers whose own callers take a failure for final.
    pub fn listen_for_lenders(&self) {
        let mut dealings = self.desk.borrower.0.lock();
        let rest = dealings.silent_at.and_then(|at| (at + SILENCE).checked_sub(self.now()));
        let Some(rest) = rest.filter(|_| !dealings.is_listening) else { return };
        dealings.is_listening = true;
        drop(dealings);
        let space = self.clone();
        self.reach.spawn(async move {
            let lenders = space.with(|state| {
                BTreeSet::from_iter(state.vaults.all.keys().flat_map(|id| state.lenders(*id)))
            });
            let (space, dealings) = (&space, &space.desk.borrower.0);
            let calls = lenders.into_iter().filter(|it| *it != space.me).map(|lender| async move {
                while dealings.lock().silent_at.is_some() {
                    // An ask for nothing would take the place of one that is under way.
                    let is_asking = dealings.lock().is_asking;
                    if !is_asking && space.is_lending(lender).await == Ok(true) {
                        let mut dealings = dealings.lock();
                        (dealings.favourite, dealings.silent_at) = (Some(lender), None);
                        return;
                    }
                    space.clock().sleep(LOOK_PAUSE).await;
                }
            });
            space.clock().timeout(rest, FuturesUnordered::from_iter(calls).next()).await;
            dealings.lock().is_listening = false;
        });
    }

    /// Lets the lenders have the last receipts before the space closes.
    #[boxed]
    pub(crate) async fn hand_in_receipts(&self) {
        let sent = async {
            while !self.desk.borrower.0.lock().receipts.is_empty() {
                self.clock().sleep(LOOK_PAUSE).await;
            }
        };
        if !self.desk.borrower.0.lock().receipts.is_empty() {
            self.clock().timeout(LAST_RECEIPTS, sent).await;
        }
    }

    /// Has one task ask for whatever is wanted, and hand in receipts, until nothing is left.
    fn start_asking(&self) {
        if std::mem::replace(&mut self.desk.borrower.0.lock().is_asking, true) {
            return;
        }
        let space = self.clone();
        self.reach.spawn(async move {
            let mut silent = BTreeSet::new();
            loop {
                space.clock().sleep(GATHERING).await;
                let Some((lender, ask)) = space.next_ask(&silent) else { return };
                match Box::pin(space.exchange(lender, &ask)).await {
                    Ok(Outcome::GaveWay) => {}
                    Ok(Outcome::Answered(answer)) => {
                        silent.clear();
                        let is_refused = answer.lent.is_empty() && !answer.later.is_empty();
                        space.take_answer(lender, &ask, answer);
                        if is_refused {
                            space.clock().sleep(REFUSAL_PAUSE).await;
                        }
                    }
                    // Without its receipts, a lender only has more to move.
                    Ok(Outcome::Silence) => {
                        silent.insert(lender);
                        space.desk.borrower.0.lock().receipts.remove(&lender);
                    }
                    Err(error) => {
                        let mut dealings = space.desk.borrower.0.lock();
                        for want in dealings.wanted.drain(..) {
                            let _ = want.reply.send(Err(error.clone()));
                        }
                        dealings.is_asking = false;
                        return;
                    }
                }
            }
        });
    }

    /// The next ask and its lender. It fails the wants whose lenders are all `silent`.
    fn next_ask(&self, silent: &BTreeSet<DeviceId>) -> Option<(DeviceId, Ask)> {
        let mut lenders = self.with(|state| {
            // The last is asked first.
            let in_order = |id| [state.lenders(id), state.serving_lenders(id)].concat();
            BTreeMap::from_iter(state.vaults.all.keys().map(|id| (*id, in_order(*id))))
        });
        lenders
            .values_mut()
            .for_each(|all| all.retain(|it| *it != self.me && !silent.contains(it)));
        let of = |want: &Want| lenders.get(&want.vault).map_or(&[][..], Vec::as_slice);
        let mut dealings = self.desk.borrower.0.lock();
        dealings.wanted.retain(|want| !want.reply.is_closed());
        for want in Vec::from_iter(dealings.wanted.extract_if(.., |want| of(want).is_empty())) {
            dealings.silent_at = Some(self.now());
            let _ = want.reply.send(Err(Obstacle::NoLender.error()));
        }
        let favourite = dealings.favourite;
        let best = |want| of(want).iter().copied().max_by_key(|it| Some(*it) == favourite);
        let lender = dealings.wanted.first().and_then(best);
        let Some(lender) = lender.or(dealings.receipts.keys().next().copied()) else {
            dealings.is_asking = false;
            return None;
        };
        let blobs = dealings.wanted.iter().filter(|want| of(want).contains(&lender));
        let receipts = dealings.receipts.get(&lender).into_iter().flatten();
        let ask = Ask {
            nonce: self.rng().random(),
            blobs: blobs.map(|want| want.blob).take(ASKED_BLOBS_MAX).collect(),
            receipts: receipts.map(|(blob, it)| (*blob, *it)).take(ASKED_BLOBS_MAX).collect(),
        };
        Some((lender, ask))
    }

    /// Puts an ask, and knocks until it is answered or the lender has had its time. One that only
    /// hands in receipts gives way as soon as there is more to say.
    async fn exchange(&self, lender: DeviceId, ask: &Ask) -> Result<Outcome> {
        let Some((question, reply)) = self.loan_places(self.me, lender) else {
            return Ok(Outcome::Silence);
        };
        let patience = ANSWER_PATIENCE + 2 * self.staleness() + 8 * self.reach.best_round_trip();
        let only_hands_in = ask.blobs.is_empty() && !ask.receipts.is_empty();
        let (mut asked_at, mut knock_at, mut asked_in) = (self.now(), Duration::ZERO, None);
        while self.now() < asked_at + patience {
            let lease = self.leases.hold_epoch().await?;
            let homes = &lease.epoch.stratum.homes;
            if self.with(|state| state.standing.revoked.contains(&lender)) {
                break;
            }
            let is_new = asked_in.replace(lease.epoch.id()) != Some(lease.epoch.id());
            if is_new {
                // The lender could answer nobody while the keys were being changed.
                asked_at = self.now();
                knock_at = asked_at + KNOCK_PAUSES[0];
            }
            let put = async {
                let Some(sealed) = is_new.then(|| question.seal(ask, &mut self.rng())) else {
                    return Ok(());
                };
                let cover = self.leases.cover(&lease);
                self.reach.put_quorum(&cover, homes, question.name, sealed).await.map(drop)
            };
            let knock = async {
                // A lender that has just answered is still reading this device's ask.
                if is_new && !only_hands_in {
                    self.knock(&lease, lender).await?;
                } else if self.now() >= knock_at {
                    self.knock(&lease, lender).await?;
                    knock_at = self.now() + KNOCK_PAUSES[1];
                }
                Ok(())
            };
            let (put, knocked) = tokio::join!(biased; put, knock);
            put.and(knocked)?;
            let pause = ((self.now() - asked_at) / 8).clamp(ANSWER_PAUSES[0], ANSWER_PAUSES[1]);
            if !only_hands_in {
                self.clock().sleep(pause).await;
            } else if self.comes_to_have_more(lender, ask, pause.max(LOOK_PAUSE)).await {
                return Ok(Outcome::GaveWay);
            }
            let open = |bytes| Answer::open(&reply, &self.keys, bytes).ok();
            let found = self.reach.find(homes, reply.name, Need::Quorum, Traffic::Control, open);
            let mut answers = found.await?.values.into_iter();
            if let Some(answer) = answers.find(|answer| answer.nonce == ask.nonce) {
                return Ok(Outcome::Answered(answer));
            }
        }
        Ok(Outcome::Silence)
    }

    /// Adds a call to the knock. A lender that had stopped listening takes only a new one for news.
    async fn knock(&self, lease: &EpochLease, lender: DeviceId) -> Result<()> {
        let call = Call { borrower: self.me, lender, nonce: self.rng().random() };
        let (homes, place) = (&lease.epoch.stratum.homes, lease.epoch.stratum.key.knock());
        let open = |bytes| place.open::<Knock>(bytes).ok();
        let old = self.reach.find(homes, place.name, Need::One, Traffic::Control, open);
        let knock = with_call(old.await?.values.pop(), call);
        self.put_leased(lease, place.name, place.seal(&knock, &mut self.rng())).await
    }

    /// Pauses, unless there comes to be more to say than an ask has.
    async fn comes_to_have_more(&self, lender: DeviceId, ask: &Ask, pause: Duration) -> bool {
        let until = self.now() + pause;
        while self.now() < until && !self.has_more_than(lender, ask) {
            self.clock().sleep(GATHERING).await;
        }
        self.has_more_than(lender, ask)
    }

    /// Whether a lender answers an ask for nothing.
    #[boxed]
    pub(super) async fn is_lending(&self, lender: DeviceId) -> Result<bool> {
        let ask = Ask { nonce: self.rng().random(), blobs: Vec::new(), receipts: Vec::new() };
        Ok(matches!(Box::pin(self.exchange(lender, &ask)).await?, Outcome::Answered(_)))
    }

    fn has_more_than(&self, lender: DeviceId, ask: &Ask) -> bool {
        let dealings = self.desk.borrower.0.lock();
        let receipts = dealings.receipts.get(&lender).map_or(0, BTreeMap::len);
        !dealings.wanted.is_empty() || receipts.min(ASKED_BLOBS_MAX) > ask.receipts.len()
    }

    fn take_answer(&self, lender: DeviceId, ask: &Ask, answer: Answer) {
        let (now, mut dealings) = (self.now(), self.desk.borrower.0.lock());
        (dealings.favourite, dealings.silent_at) = (Some(lender), None);
        if let Some(receipts) = dealings.receipts.get_mut(&lender) {
            ask.receipts.iter().for_each(|(blob, _)| _ = receipts.remove(blob));
        }
        dealings.receipts.retain(|_, receipts| !receipts.is_empty());
        if !answer.lent.is_empty() {
            dealings.lent_at = now;
        }
        let asked = BTreeSet::from_iter(&ask.blobs);
        let lent = BTreeMap::from_iter(answer.lent.iter().map(|it| (it.0, it)));
        for want in std::mem::take(&mut dealings.wanted) {
            let is_later = answer.later.contains(&want.blob);
            let is_patient = now < want.since.max(dealings.lent_at) + WINDOW_PATIENCE;
            if !asked.contains(&want.blob) || is_later && is_patient {
                dealings.wanted.push(want);
                continue;
            }
            let borrowed = lent.get(&want.blob).map(|(_, vault, places)| Borrowed {
                lender,
                vault: *vault,
                places: places.clone(),
            });
            let _ = want.reply.send(if is_later { Err(WINDOW_FULL) } else { Ok(borrowed) });
        }
    }
}

/// A knock that keeps the latest of the other devices' calls, which their lenders may not have read.
fn with_call(old: Option<Knock>, call: Call) -> Knock {
    let mut calls = old.unwrap_or_default().0;
    calls.retain(|it| it.borrower != call.borrower);
    calls.push(call);
    Knock(calls.split_off(calls.len().saturating_sub(CALLS_MAX)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_knock_keeps_the_latest_call_of_the_latest_devices() {
        let call = |id: usize, nonce| Call {
            borrower: DeviceId([id as u8; 16]),
            lender: DeviceId::default(),
            nonce,
        };
        let full = (0..=CALLS_MAX).fold(None, |old, id| Some(with_call(old, call(id, 0))));
        let Knock(calls) = with_call(full, call(1, 7));
        assert_eq!(
            (calls.len(), calls[0], calls[CALLS_MAX - 1]),
            (CALLS_MAX, call(2, 0), call(1, 7))
        );
    }
}
