//! Reading many logs at once. Each is accepted soon after it is read, so none waits for the slowest.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::{StreamExt, stream};
use tokio::sync::mpsc;

use super::Log;
use crate::{
    Result, Space,
    reach::Need,
    state::{State, chains::Verified, standing::SMALL_SPACE_DEVICES},
    tasks::Signal,
};

/// How long some logs are said to be.
pub(crate) type Lengths = BTreeMap<Log, u64>;

/// The logs of which a scan has read [`BULKY_BYTES`] without coming to their ends.
pub(super) type Bulky = Signal<BTreeSet<Log>>;

pub(super) const BULKY_BYTES: usize = 64 << 10;
/// How often the other logs are read while a scan lasts for the sake of bulky ones.
const MEANWHILE_PAUSE: Duration = Duration::from_secs(3);

/// Each read in flight needs a connection, so a scan has only enough to finish in about this many
/// rounds, within these bounds.
const ROUNDS: usize = 5;
const LOGS_AT_ONCE: [usize; 2] = [128, 1024];
/// The most logs whose new entries are accepted together.
const LOGS_PER_BATCH: usize = 64;

/// The longest that a batch waits for more.
const LINGER_MAX: Duration = Duration::from_secs(10);

/// What a log had that is new, and whether it may go on.
struct Read {
    log: Log,
    entries: Vec<Verified>,
    may_go_on: bool,
}

impl Space {
    /// Reads these logs to their ends. One that fails does not stop the others. Unless `guarded`, it
    /// accepts what a revoked device wrote without a look for closings.
    #[boxed]
    pub(super) async fn scan_with(
        &self,
        logs: BTreeSet<Log>,
        lengths: &Lengths,
        need: Need,
        guarded: bool,
    ) -> Result<()> {
        self.scan_beside(&Bulky::default(), logs, lengths, need, guarded).await
    }

    #[boxed]
    async fn scan_beside(
        &self,
        busy: &Bulky,
        logs: BTreeSet<Log>,
        lengths: &Lengths,
        need: Need,
        guarded: bool,
    ) -> Result<()> {
        let is_poll = guarded && need != Need::All && self.is_resident() && self.is_caught_up();
        let known = busy.get().len();
        tokio::select! {
            biased;
            result = self.scan_to_ends(busy, logs, lengths, need, guarded) => result,
            never = self.read_others_meanwhile(busy, known), if is_poll => match never {},
        }
    }

    /// Goes on reading the other logs once more than `known` are bulky, so that one device's import
    /// holds up nobody else's note. In a large space that would cost too many requests.
    async fn read_others_meanwhile(&self, bulky: &Bulky, known: usize) -> Infallible {
        bulky.wait_for(|logs| logs.len() > known).await;
        loop {
            self.clock().sleep(MEANWHILE_PAUSE).await;
            if self.with(|state| state.active().count()) <= SMALL_SPACE_DEVICES
                && !self.reach.are_homes_short()
            {
                let mut others = &self.with(State::open_logs) - &bulky.get();
                others.retain(|(_, device)| *device != self.me);
                // What fails here is read by the next poll.
                let _ = self.scan_beside(bulky, others, &Lengths::new(), Need::Quorum, true).await;
            }
        }
    }

    async fn scan_to_ends(
        &self,
        bulky: &Bulky,
        mut logs: BTreeSet<Log>,
        lengths: &Lengths,
        need: Need,
        guarded: bool,
    ) -> Result<()> {
        let mut result = Ok(());
        while !logs.is_empty() {
            // A revoked device's entries need a look for closings, which the others need not wait for.
            let [(trusted, of_trusted), (suspect, of_suspect)] =
                [(); 2].map(|()| mpsc::channel(LOGS_PER_BATCH));
            // The reads go on while a batch is accepted. One that was left unpolled would keep its
            // place in the store's queue, in front of the requests that accepting makes.
            let (read, first, second) = tokio::join!(
                biased;
                self.read_logs(logs, lengths, need, bulky, [trusted, suspect]),
                self.accept_as_read(of_trusted, guarded),
                self.accept_as_read(of_suspect, guarded),
            );
            (logs, result) = (&first.0 | &second.0, result.and(first.1).and(second.1).and(read));
        }
        result
    }

    async fn read_logs(
        &self,
        logs: BTreeSet<Log>,
        lengths: &Lengths,
        need: Need,
        bulky: &Bulky,
        senders: [mpsc::Sender<Read>; 2],
    ) -> Result<()> {
        // Only a closing asks every store, and `done` waits for it.
        let rounds = if need == Need::All { 1 } else { ROUNDS };
        let at_once = (logs.len() / rounds).clamp(LOGS_AT_ONCE[0], LOGS_AT_ONCE[1]);
        let senders = &senders;
        let read = |log| async move {
            let (entries, may_go_on) =
                self.read_log(log, lengths.get(&log).copied(), need, bulky).await?;
            if !entries.is_empty() {
                let is_suspect = self.with(|it| it.standing.revoked.contains(&log.1));
                // The receiver outlives the sender.
                let _ =
                    senders[usize::from(is_suspect)].send(Read { log, entries, may_go_on }).await;
            }
            Ok(())
        };
        let reads = stream::iter(logs).map(read).buffer_unordered(at_once);
        reads.fold(Ok(()), async |all: Result<()>, one| all.and(one)).await
    }

    /// Accepts logs in batches until all are read. Returns those that may go on.
    #[boxed]
    async fn accept_as_read(
        &self,
        mut receiver: mpsc::Receiver<Read>,
        guarded: bool,
    ) -> (BTreeSet<Log>, Result<()>) {
        let (mut unfinished, mut result) = (BTreeSet::new(), Ok(()));
        while let Some(first) = receiver.recv().await {
            let mut batch = vec![first];
            // Each batch costs a write to disk, so it waits a moment for others. It may also cost a
            // look for grants, so while requests are scarce it waits for all.
            let fill = async {
                while batch.len() < LOGS_PER_BATCH
                    && let Some(read) = receiver.recv().await
                {
                    batch.push(read);
                }
            };
            let linger =
                if self.reach.are_homes_short() { LINGER_MAX } else { self.reach.patience() };
            self.clock().timeout(linger, fill).await;
            result = result.and(self.accept_batch(batch, guarded, &mut unfinished).await);
        }
        (unfinished, result)
    }

    async fn accept_batch(
        &self,
        mut batch: Vec<Read>,
        guarded: bool,
        unfinished: &mut BTreeSet<Log>,
    ) -> Result<()> {
        // Older epochs first, so that few manifests have to wait for their predecessors.
        batch.sort_by_key(|read| read.log);
        let end = |read: &Read| Some((read.log, read.entries.last()?.manifest.position));
        let ends = Vec::from_iter(batch.iter().filter(|read| read.may_go_on).filter_map(end));
        let entries = Vec::from_iter(batch.into_iter().flat_map(|read| read.entries));
        let accepted = async {
            if guarded || entries.is_empty() {
                return self.accept(entries).await;
            }
            self.leases.hold_epoch_for(Duration::ZERO).await?;
            self.accept_unguarded(entries).await
        };
        let accepted = accepted.await;
        let is_taken =
            |(log, last): &(Log, u64)| self.with(|it| it.chains.cursor(log.0, log.1)) > *last;
        unfinished.extend(ends.into_iter().filter(is_taken).map(|(log, _)| log));
        accepted
    }
}
