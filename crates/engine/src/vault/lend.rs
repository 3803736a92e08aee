//! Answering asks.
//!
//! A loan is made as a write is saved: its record is acknowledged within a lease on an epoch that its
//! borrower is in. So whoever reads the ledgers once that epoch is closed finds it.
//!
//! No borrower waits for another's requests. Only the ledger is written in turn, with all the asks that have come.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, Hash, MemberId, VaultId,
    document::BlobId,
    envelope::Place,
    epoch::EpochId,
    vault::{Answer, Ask, Call, Knock, LedgerEntry, Loan, LoanState},
};
use cranny_protocol::vault::Window;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::{Notify, mpsc, oneshot};

use super::{
    custody::{Kept, Part},
    places::{Item, KEYS_CHANGED, size_of},
};
use crate::{
    Result, Safeguard, Space, Traffic,
    leases::EpochLease,
    reach::{Cover, Need},
    state::{State, standing::FORKED},
    tables,
    tasks::Next,
};

/// The pause between looks at the knock: while nobody borrows, and while somebody does.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(100)];
/// The most looks at the knock that are under way. A slow answer must not keep the next look waiting.
const LOOKS_AT_ONCE: usize = 3;
/// The pause before a device's ask is read again: after its call, after its answer, and at most. It doubles.
const ASK_PAUSES: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(200), Duration::from_secs(1)];
/// For how long, beyond S, a device's ask is read after its knock or its answer.
const ATTENTION: Duration = Duration::from_secs(5);
/// The pause, beyond S, between raises of the markers while another lender is being asked.
const RAISE_PAUSE: Duration = Duration::from_secs(2);
/// A loan with no receipt after this many seconds was given up.
pub(super) const ABANDONED_SECONDS: u64 = 60;

/// Whom this run is listening to.
#[derive(Default)]
pub(super) struct Lender(Mutex<Listening>);

#[derive(Default)]
struct Listening {
    /// The calls that the knock has held lately, with when each was last seen.
    calls: BTreeMap<Call, Duration>,
    attended: BTreeMap<DeviceId, Attention>,
    /// The asks that have been answered lately.
    answered: BTreeMap<(DeviceId, u64), Duration>,
    turn: usize,
    /// Until when another lender may be answering a call, unless the markers have been raised since.
    others_lend_until: Option<Duration>,
    /// The soonest that they are raised for that again.
    raise_at: Duration,
    /// The blobs that a recall found nowhere. They take no room in a window, since nobody can give a
    /// receipt for one and it costs nothing to move.
    lost: BTreeSet<BlobId>,
}

/// A device whose ask is being read.
#[derive(Default)]
struct Attention {
    until: Duration,
    /// Tells of each new call.
    calls: Arc<Notify>,
}

/// An ask that waits for the ledger, and the way back for its answer, with the lease that the loans are in.
type Application = (DeviceId, Ask, oneshot::Sender<(EpochLease, Option<Answer>)>);

impl Listening {
    /// What tells of a device's calls, unless the attention to it has run out.
    fn calls_of(&mut self, borrower: DeviceId, now: Duration) -> Option<Arc<Notify>> {
        let attention = self.attended.remove(&borrower).filter(|it| now < it.until)?;
        Some(self.attended.entry(borrower).or_insert(attention).calls.clone())
    }
}

impl Lender {
    pub fn note_lost(&self, blob: BlobId) {
        self.0.lock().lost.insert(blob);
    }

    pub fn note_found(&self, blob: BlobId) {
        self.0.lock().lost.remove(&blob);
    }

    fn is_lost(&self, blob: BlobId) -> bool {
        self.0.lock().lost.contains(&blob)
    }
}

/// What one round of asks comes to.
#[derive(Default)]
struct Round {
    entries: BTreeMap<VaultId, LedgerEntry>,
    /// Each vault's open loans, as of those entries.
    open: BTreeMap<VaultId, Vec<Loan>>,
    answers: BTreeMap<DeviceId, Answer>,
    /// Whether abandoned loans keep a member from borrowing.
    is_clogged: bool,
}

impl Space {
    /// Looks for asks, and answers those that are new.
    #[boxed]
    pub(crate) async fn lend(&self) -> Result<Next> {
        let vaults = self.with(State::live_kept_vaults);
        if vaults.is_empty() || !self.is_caught_up() {
            return Ok(Next::Idle);
        }
        if self.desk.lender.0.lock().attended.is_empty() {
            self.clock().sleep(PAUSES[0]).await;
            return self.listen_for_knocks(&vaults).await.map(|()| Next::Again);
        }
        let (applications, mut queue) = mpsc::unbounded_channel();
        let decisions = async {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, usize::MAX).await > 0 {
                self.record_loans(std::mem::take(&mut batch)).await?;
            }
            Ok(())
        };
        let attendance = self.serve_borrowers(&vaults, applications);
        tokio::try_join!(biased; attendance, decisions).map(|_| Next::Again)
    }

    /// Attends to each device that calls, until none has for a while or this device's vaults change.
    async fn serve_borrowers(
        &self,
        vaults: &[Kept],
        applications: mpsc::UnboundedSender<Application>,
    ) -> Result<()> {
        let (mut looks, mut attendances) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut begun, mut look_at) = (BTreeSet::new(), self.now());
        let ids = |vaults: &[Kept]| Vec::from_iter(vaults.iter().map(|it| it.id));
        while ids(&self.with(State::live_kept_vaults)) == ids(vaults) {
            let attended = Vec::from_iter(self.desk.lender.0.lock().attended.keys().copied());
            if attended.is_empty() {
                break;
            }
            for borrower in attended.into_iter().filter(|it| begun.insert(*it)) {
                attendances.push(self.serve_borrower(borrower, &applications));
            }
            tokio::select! {
                biased;
                Some(borrower) = attendances.next() => {
                    begun.remove(&borrower?);
                }
                Some(looked) = looks.next() => looked?,
                () = self.clock().sleep_until(look_at), if looks.len() < LOOKS_AT_ONCE => {
                    looks.push(self.listen_for_knocks(vaults));
                    look_at = self.now() + PAUSES[1];
                }
            }
        }
        Ok(())
    }

    /// Answers one device's asks in their order, and returns it once it has long had none.
    async fn serve_borrower(
        &self,
        borrower: DeviceId,
        applications: &mpsc::UnboundedSender<Application>,
    ) -> Result<DeviceId> {
        let (listening, mut pause) = (&self.desk.lender.0, ASK_PAUSES[0]);
        loop {
            if let Ok(Some(ask)) = self.read_ask(borrower).await {
                let (nonce, (reply, decision)) = (ask.nonce, oneshot::channel());
                let _ = applications.send((borrower, ask, reply));
                if let Ok((lease, answer)) = decision.await {
                    self.put_answer(&lease, borrower, answer).await?;
                    let (now, mut listening) = (self.now(), listening.lock());
                    listening.answered.insert((borrower, nonce), now);
                    listening.attended.entry(borrower).or_default().until = now + self.attention();
                    pause = ASK_PAUSES[1];
                }
            }
            let Some(calls) = listening.lock().calls_of(borrower, self.now()) else {
                return Ok(borrower);
            };
            pause = match self.clock().timeout(pause, calls.notified()).await {
                Some(()) => ASK_PAUSES[0],
                None => ASK_PAUSES[2].min(2 * pause),
            };
        }
    }

    fn attention(&self) -> Duration {
        ATTENTION + self.staleness()
    }

    /// Reads the knock, and notes the devices whose asks are to be read.
    async fn listen_for_knocks(&self, vaults: &[Kept]) -> Result<()> {
        let lease = self.leases.hold_epoch().await?;
        let (homes, place) = (&lease.epoch.stratum.homes, lease.epoch.stratum.key.knock());
        let need = Need::Peek(self.desk.lender.0.lock().turn);
        let open = |bytes| place.open::<Knock>(bytes).ok();
        let knocks = self.reach.find(homes, place.name, need, Traffic::Control, open).await?.values;
        let (now, attention) = (self.now(), self.attention());
        let mut listening = self.desk.lender.0.lock();
        listening.turn += 1;
        for call in knocks.into_iter().flat_map(|it| it.0) {
            if listening.calls.insert(call, now).is_some() {
                continue;
            } else if call.lender == self.me {
                let attended = listening.attended.entry(call.borrower).or_default();
                attended.until = now + attention;
                attended.calls.notify_one();
            } else {
                listening.others_lend_until = Some(now + 2 * attention);
            }
        }
        // A stale store can show either again.
        listening.calls.retain(|_, seen| now < *seen + 4 * attention);
        listening.answered.retain(|_, seen| now < *seen + 4 * attention);
        drop(listening);
        self.witness_others_loans(vaults);
        Ok(())
    }

    /// Raises the markers on the home stores while another lender is being asked. A backup that lacks
    /// the record of such a loan then has an old marker too. It also keeps up with that lender's ledger.
    fn witness_others_loans(&self, vaults: &[Kept]) {
        // A recall would have to wait S for a marker that has just been raised.
        let is_calm = self.with(|state| state.are_keys_at_rest() && state.standing.is_clean());
        let (now, mut listening) = (self.now(), self.desk.lender.0.lock());
        let Some(until) = listening.others_lend_until else { return };
        if !is_calm || now < listening.raise_at {
            return;
        }
        listening.others_lend_until = Some(until).filter(|until| now < *until);
        listening.raise_at = Duration::MAX;
        let (space, vaults) = (self.clone(), vaults.to_vec());
        self.reach.spawn(async move {
            for vault in &vaults {
                space.mark_homes(vault).await;
                let _ = space.follow_ledgers(vault).await;
            }
            space.desk.lender.0.lock().raise_at = space.now() + space.staleness() + RAISE_PAUSE;
        });
    }

    /// A device's ask, if it is new.
    async fn read_ask(&self, borrower: DeviceId) -> Result<Option<Ask>> {
        let Some((place, _)) = self.loan_places(borrower, self.me) else { return Ok(None) };
        let (homes, open) = (&self.top().stratum.homes, |bytes| place.open::<Ask>(bytes).ok());
        let found =
            self.reach.find(homes, place.name, Need::Quorum, Traffic::Control, open).await?;
        let (now, mut listening) = (self.now(), self.desk.lender.0.lock());
        let is_new = |ask: &Ask| {
            listening.answered.get_mut(&(borrower, ask.nonce)).map(|seen| *seen = now).is_none()
        };
        // Where the stores differ, the other is read again at the next look.
        Ok(found.values.into_iter().find(is_new))
    }

    /// The places of the ask and of the answer between two devices, of which this is one.
    pub(super) fn loan_places(
        &self,
        borrower: DeviceId,
        lender: DeviceId,
    ) -> Option<(Place, Place)> {
        let other = if lender == self.me { borrower } else { lender };
        let pair = self.reach.pair(&self.keys, &self.with(|state| state.identity(other))?);
        Some((pair.ask(borrower, lender), pair.answer(borrower, lender)))
    }

    /// Records the loans for these asks in one entry of the ledger, and hands their answers back.
    async fn record_loans(&self, asks: Vec<Application>) -> Result<()> {
        self.settle_to_write().await?;
        let lease = self.leases.hold_epoch().await?;
        if self.with(|state| state.authority.is_forked) {
            return Err(FORKED);
        }
        // A stolen admin may have shown this epoch to this device alone.
        if !self.report_epoch(&lease).await? {
            return Ok(());
        }
        let (vaults, mut round) = (&self.with(State::live_kept_vaults), Round::default());
        for vault in vaults {
            round.open.insert(vault.id, self.loans(vault.id, LoanState::Open, ())?);
        }
        for (borrower, ask, _) in &asks {
            self.take_receipts(&mut round, *borrower, ask)?;
            self.weigh(&mut round, (vaults, lease.epoch.id()), *borrower, ask)?;
        }
        // A closed vault is emptied whole, whoever has borrowed what.
        for vault in vaults.iter().filter(|it| self.with(|state| state.is_vault_open(it.id))) {
            self.write_ledger(vault, round.entries.remove(&vault.id).unwrap_or_default()).await?;
        }
        if self.keeps(Safeguard::LoanLease) && !self.leases.landed_in_time(&lease).await? {
            return Err(KEYS_CHANGED);
        }
        for (borrower, _, reply) in asks {
            let _ = reply.send((lease.clone(), round.answers.remove(&borrower)));
        }
        let is_at_rest = |state: &State| state.are_keys_at_rest() && !state.owes_recall();
        if round.is_clogged && self.with(is_at_rest) {
            // The recall that follows any rotation takes abandoned loans back.
            self.reach.rare("abandoned loans filled a window");
            self.edit_local(|local| local.rotate_from = Some(lease.epoch.id()))?;
        }
        Ok(())
    }

    async fn put_answer(
        &self,
        lease: &EpochLease,
        borrower: DeviceId,
        answer: Option<Answer>,
    ) -> Result<()> {
        let place = self.loan_places(borrower, self.me).map(|(_, answer)| answer);
        let Some(((answer, place), key)) = answer.zip(place).zip(self.wrap_key_of(borrower)?)
        else {
            return Ok(());
        };
        // A device whose key does not work has only itself to blame.
        let Ok(sealed) = answer.seal(&place, &key, &mut self.rng()) else { return Ok(()) };
        let is_leased = self.keeps(Safeguard::LoanLease);
        let cover = &if is_leased { self.leases.cover(lease) } else { Cover::READ_LEASE };
        self.reach.put_quorum(cover, &lease.epoch.stratum.homes, place.name, sealed).await.map(drop)
    }

    fn take_receipts(&self, round: &mut Round, borrower: DeviceId, ask: &Ask) -> Result<()> {
        let mut checks = BTreeMap::new();
        for (vault, open) in &mut round.open {
            for (blob, receipt) in &ask.receipts {
                let is_its = |loan: &Loan| (loan.borrower, loan.blob) == (borrower, *blob);
                if !open.iter().any(is_its) {
                    continue;
                }
                let key = Part::Checks.key((*vault, blob.upload));
                if !checks.contains_key(&key) {
                    checks.insert(key.clone(), tables::get::<Vec<Hash>>(&*self.db, &key)?);
                }
                let check = checks[&key].as_ref().and_then(|all| all.get(blob.index as usize));
                if check == Some(&receipt.check()) || !self.keeps(Safeguard::ReceiptCheck) {
                    let fetched = open.extract_if(.., |loan| is_its(loan));
                    let fetched = fetched.map(|loan| (loan, LoanState::Fetched));
                    round.entries.entry(*vault).or_default().extend(fetched);
                }
            }
        }
        Ok(())
    }

    /// Decides what to lend for one ask.
    fn weigh(
        &self,
        round: &mut Round,
        (vaults, epoch): (&[Kept], EpochId),
        borrower: DeviceId,
        ask: &Ask,
    ) -> Result<()> {
        let Some(member) = self.with(|state| state.member_to_lend_to(borrower)) else {
            return Ok(());
        };
        let Some((_, place)) = self.loan_places(borrower, self.me) else { return Ok(()) };
        let mut owed = self.with(|state| {
            let is_members = |loan: &&Loan| state.member_to_lend_to(loan.borrower) == Some(member);
            let loans = round.open.values().flatten().filter(is_members);
            BTreeMap::from_iter(loans.map(|loan| (loan.blob, loan.time)))
        });
        owed.retain(|blob, _| !self.desk.lender.is_lost(*blob));
        let sizes = self.items(owed.keys().copied())?;
        let sizes = sizes.iter().map(|item| (item.1, size_of(item)));
        let mut window = Window::new(self.reach.env.loan_bytes, sizes);
        let mut answer = Answer { nonce: ask.nonce, lent: Vec::new(), later: Vec::new() };
        for item in self.items(BTreeSet::from_iter(ask.blobs.iter().copied()))? {
            let blob = item.1;
            let Some((vault, places)) = self.with(|state| state.to_lend(vaults, epoch, &item))?
            else {
                continue;
            };
            if !self.desk.lender.is_lost(blob) && !window.admit(blob, size_of(&item)) {
                answer.later.push(blob);
                continue;
            }
            let lent = places.iter().map(|it| (*it, vault.key.blob(*it, blob)));
            answer.lent.push((blob, vault.id, lent.collect()));
            let open = round.open.entry(vault.id).or_default();
            let is_same = |it: &Loan| {
                (it.borrower, it.blob, it.epoch, it.answer) == (borrower, blob, epoch, place.name)
                    && it.places == places
            };
            if !open.iter().any(is_same) {
                let (id, time, answer) = (self.rng().random(), self.wall(), place.name);
                let loan = Loan { id, borrower, blob, places, epoch, answer, time };
                round.entries.entry(vault.id).or_default().push((loan.clone(), LoanState::Open));
                open.push(loan);
            }
        }
        let is_abandoned = |time: &u64| time.abs_diff(self.wall()) > ABANDONED_SECONDS;
        let is_stalled = !answer.later.is_empty() && !owed.is_empty();
        round.is_clogged |= is_stalled && owed.values().all(is_abandoned);
        round.answers.insert(borrower, answer);
        Ok(())
    }
}

impl State {
    /// A device's owner, if it is in and nobody has asked to revoke it.
    fn member_to_lend_to(&self, device: DeviceId) -> Option<MemberId> {
        let is_out =
            self.standing.revoked.contains(&device) || self.local.intents.contains_key(&device);
        let known = self.authority.roster().devices().get(&device);
        known.filter(|it| !is_out && it.revoked.is_none()).map(|it| it.member)
    }

    /// The vault and the places of a kept blob, for a loan in `epoch`.
    fn to_lend<'a>(
        &self,
        vaults: &'a [Kept],
        epoch: EpochId,
        (row, blob): &Item,
    ) -> Result<Option<(&'a Kept, Vec<EpochId>)>> {
        // A place in a later epoch is where the recall of this loan would move the blob.
        if self.standing.top.id() != epoch {
            return Err(KEYS_CHANGED);
        }
        let is_kept = |blob: &BlobId| row.complete.is_some() && row.is_kept(blob.index);
        let id = self.vault_of(row, *blob).filter(|_| is_kept(blob));
        let vault = vaults.iter().find(|vault| Some(vault.id) == id);
        Ok(vault.map(|vault| (vault, self.shelves(vault.id, row, *blob))))
    }
}
