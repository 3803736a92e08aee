//! The trial that tells a store's own garbage from a record that was spoiled on its way here.
//!
//! A proxy can replace every download for a while, or every one above some size. So the name is read again between two
//! sound downloads of a meaningless object, which is as large as the record could be, and which no thief can name.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use cranny_format::{
    Hash, Name, StoreId,
    limits::{BLOB_SHIFT_MAX, RECORD_BYTES_MAX, SMALL_RECORD_BYTES_MAX},
};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;

use super::{Cover, OVERSIZED, Reach, TooLarge, USUAL_RECORD_BYTES, Verb};
use crate::{Error, Result, StoreError, StoreErrorKind, Traffic, tasks::Signal};

/// A larger trial is made only once one of this size has passed.
pub(super) const USUAL_TRIAL_BYTES: usize = 1 << 20;
/// How often a name is read again if it has up to this many bytes, and how often otherwise.
const LOOKS: [usize; 2] = [16, 3];
const FEW_BYTES: usize = 64 << 10;
/// The longest pause after trials that have failed: a sign's, a usual one, and a larger one.
const PAUSE_SECONDS_MAX: [u64; 3] = [8, 20, 900];
/// A trial's object repeats so many random bytes.
const BLOCK_BYTES: usize = 64 << 10;

const SPOILED: &str =
    "its answers arrive spoiled, as behind a proxy that limits downloads; try another network";
const UNTRIED: &str = "a record arrives spoiled, and the store takes no put that would tell its own damage from a \
    proxy's; try another network, or give it 64 MiB of room";

/// Notes the store, name and size of an object that is about to be put, so that it is deleted even after a crash.
pub(crate) type LitterNote = Box<dyn Fn(StoreId, Name, usize) -> Result<()> + Send + Sync>;

/// A name whose answer did not open.
pub(super) struct Suspect {
    pub store: StoreId,
    pub name: Name,
    pub bytes: Bytes,
    /// The most that its reader accepts.
    pub limit: usize,
    /// How large the trial's object must be.
    pub size: usize,
    /// [`Traffic::Lease`] is for a device that can get no read lease.
    pub traffic: Traffic,
}

/// Why a trial has shown nothing.
#[derive(Clone)]
pub(super) enum Failure {
    /// The store will not take the object.
    Refused(StoreErrorKind),
    /// The object arrived spoiled.
    Spoiled,
    Other(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

/// The trials of one run, by store and size.
#[derive(Default)]
pub(super) struct Trials {
    open: Mutex<BTreeMap<(StoreId, usize), Weak<Trial>>>,
    failed: Mutex<BTreeMap<(StoreId, usize), Pause>>,
    /// How many suspects are being tried.
    suspects: Signal<usize>,
    note_litter: OnceLock<LitterNote>,
}

/// Keeps a device behind a proxy from putting an object for every read.
struct Pause {
    failure: Failure,
    seconds: u64,
    until: Duration,
}

/// One object on one store. All suspects of its size share it, and its downloads.
struct Trial {
    store: StoreId,
    name: Name,
    size: usize,
    traffic: Traffic,
    progress: tokio::sync::Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// What was put, and from when the store must show it.
    put: Option<(Hash, Duration)>,
    /// When the latest download began, and what came of it.
    download: Option<(Duration, Result<(), Failure>)>,
}

impl Error {
    /// Whether a record was served that did not open, and may be sound in the store.
    pub(crate) fn is_unreadable(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } if [SPOILED, UNTRIED].contains(&&*cause.message))
    }
}

impl Reach {
    pub fn note_litter_with(&self, note: LitterNote) {
        let _ = self.trials.note_litter.set(note);
    }

    /// Returns once some read is waiting for a trial.
    pub async fn until_a_trial_runs(&self) {
        self.trials.suspects.wait_for(|count| *count > 0).await;
    }

    pub fn arrives_spoiled(&self, store: StoreId) -> Error {
        self.unusable(store, SPOILED)
    }

    pub(super) fn takes_no_trial(&self, store: StoreId) -> Error {
        self.unusable(store, UNTRIED)
    }

    fn unusable(&self, store: StoreId, message: &'static str) -> Error {
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message: message.into() };
        Error::Unavailable { url: self.url(store), cause }
    }

    /// The other answers that a store gives for a suspect, between two sound downloads. If there are none, the
    /// bytes are its own. The trial goes on, and that is remembered, even if the caller stops waiting.
    #[boxed]
    pub(super) async fn try_suspect(
        &self,
        suspect: Suspect,
    ) -> Result<Vec<Option<Bytes>>, Failure> {
        let (reach, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.trials.suspects.change(|count| *count += 1);
        self.spawn(async move {
            let others = reach.try_at_each_size(&suspect).await;
            if others.as_ref().is_ok_and(Vec::is_empty) {
                reach.note_garbage(&suspect);
            }
            reach.trials.suspects.change(|count| *count -= 1);
            let _ = sender.send(others);
        });
        receiver.await.unwrap_or_else(|_| Err(self.why_stopped().into()))
    }

    #[boxed]
    async fn try_at_each_size(&self, suspect: &Suspect) -> Result<Vec<Option<Bytes>>, Failure> {
        if suspect.size > USUAL_TRIAL_BYTES {
            self.try_at(suspect, USUAL_TRIAL_BYTES).await?;
        }
        match self.try_at(suspect, suspect.size).await {
            // A store that limits the size of its objects has taken no such record either.
            Err(Failure::Refused(StoreErrorKind::Rejected))
                if suspect.size > 1 << BLOB_SHIFT_MAX =>
            {
                self.try_at(suspect, 1 << BLOB_SHIFT_MAX).await
            }
            others => others,
        }
    }

    #[boxed]
    async fn try_at(&self, suspect: &Suspect, size: usize) -> Result<Vec<Option<Bytes>>, Failure> {
        let trial = self.join_trial(suspect, size)?;
        let others = async {
            self.download_afresh(&trial).await?;
            let others = self.read_again(suspect).await?;
            self.download_afresh(&trial).await.map(|()| others)
        };
        let others = others.await;
        if let Some(Trial { store, name, traffic, .. }) = Arc::into_inner(trial) {
            // If this fails, the litter is deleted later.
            let _ = match traffic {
                Traffic::Lease => self.client(store)?.delete(name, traffic).await.is_ok(),
                _ => self.send_deletion(store, name, traffic).await.is_ok(),
            };
        }
        others
    }

    fn join_trial(&self, suspect: &Suspect, size: usize) -> Result<Arc<Trial>, Failure> {
        let store = suspect.store;
        if let Some(pause) = self.trials.failed.lock().get(&(store, size))
            && self.now() < pause.until
        {
            return Err(pause.failure.clone());
        }
        let traffic = match suspect.traffic {
            Traffic::Lease => Traffic::Lease,
            _ if size > USUAL_TRIAL_BYTES => Traffic::Repair,
            _ => Traffic::Control,
        };
        let mut open = self.trials.open.lock();
        // One that needs the read lease must not hold up one that is to give it.
        let shared = open.get(&(store, size)).and_then(Weak::upgrade);
        Ok(shared.filter(|it| it.traffic == traffic).unwrap_or_else(|| {
            let name = Name::random(&mut self.runtime().rng());
            let trial =
                Arc::new(Trial { store, name, size, traffic, progress: Default::default() });
            open.insert((store, size), Arc::downgrade(&trial));
            trial
        }))
    }

    /// Fails unless a download of the object that begins from now on is sound.
    async fn download_afresh(&self, trial: &Trial) -> Result<(), Failure> {
        let asked = self.now();
        let mut progress = trial.progress.lock().await;
        if let Some((began, outcome)) = &progress.download
            && (*began >= asked || outcome.is_err())
        {
            return outcome.clone();
        }
        let mut began = asked;
        let download = async {
            let put = match progress.put {
                Some(put) => put,
                None => *progress.put.insert(self.put_trial(trial).await?),
            };
            began = self.now();
            self.download_trial(trial, put).await
        };
        let outcome = download.await;
        self.note_outcome(trial, &outcome);
        progress.download = Some((began, outcome.clone()));
        outcome
    }

    /// The object means nothing, so it may go wherever the store's URL leads. A look at the place may be waiting for it.
    #[boxed]
    async fn put_trial(&self, trial: &Trial) -> Result<(Hash, Duration), Failure> {
        let Trial { store, name, size, traffic, .. } = *trial;
        self.rare("a record that did not open was given a trial");
        self.trials.note_litter.get().map_or(Ok(()), |note| note(store, name, size))?;
        let mut block = vec![0; size.min(BLOCK_BYTES)];
        self.runtime().rng().fill(&mut block[..]);
        let bytes = Bytes::from(block.repeat(size / block.len()));
        let put = || async {
            match traffic {
                Traffic::Lease => {
                    let client = self.client(store)?;
                    let put = async {
                        self.record(store, client.put(name, bytes.clone(), traffic).await)
                    };
                    self.while_shares_are_served(put).await
                }
                _ => self.put_once(&Cover::READ_LEASE, store, name, bytes.clone(), traffic).await,
            }
        };
        use StoreErrorKind::{Full, Refused, Rejected};
        match self.persist((store, Verb::Put, traffic), put).await {
            Err(Error::Unavailable { cause, .. }) if cause == StoreError::no_large_objects() => {
                Err(Failure::Refused(Rejected))
            }
            Err(Error::Unavailable { cause, .. })
                if matches!(cause.kind, Full | Refused | Rejected) =>
            {
                Err(Failure::Refused(cause.kind))
            }
            put => Ok(put.map(|()| (Hash::of(&bytes), self.now() + self.staleness_of(store)))?),
        }
    }

    async fn download_trial(
        &self,
        trial: &Trial,
        (hash, shows_at): (Hash, Duration),
    ) -> Result<(), Failure> {
        loop {
            let sent = self.now();
            match self.get_in_trial(trial.store, (trial.name, trial.size), trial.traffic).await? {
                Ok(Some(bytes)) if Hash::of(&bytes) == hash => return Ok(()),
                Ok(None) if sent < shows_at => self.runtime().sleep_until(shows_at).await,
                _ => return Err(Failure::Spoiled),
            }
        }
    }

    /// The distinct answers for a suspect's name that differ from its bytes.
    async fn read_again(&self, suspect: &Suspect) -> Result<Vec<Option<Bytes>>> {
        let Suspect { store, name, bytes, traffic, .. } = suspect;
        // Many names are read at once, and only the reader of a large one has taken a turn.
        let length = if *bytes == OVERSIZED { RECORD_BYTES_MAX } else { bytes.len() };
        let limit = suspect.limit.min(length.max(USUAL_RECORD_BYTES));
        let mut others = Vec::new();
        for _ in 0..LOOKS[usize::from(length.min(limit) > FEW_BYTES)] {
            let answer = match self.get_in_trial(*store, (*name, limit), *traffic).await? {
                Err(TooLarge) if limit < suspect.limit => return Err(self.arrives_spoiled(*store)),
                answer => answer.unwrap_or(Some(OVERSIZED)),
            };
            if answer.as_ref() != Some(bytes) && !others.contains(&answer) {
                others.push(answer);
            }
            if others.len() == LOOKS[1] {
                break;
            }
        }
        Ok(others)
    }

    #[boxed]
    async fn get_in_trial(
        &self,
        store: StoreId,
        (name, limit): (Name, usize),
        traffic: Traffic,
    ) -> Result<Result<Option<Bytes>, TooLarge>> {
        let get = self.send_get(store, name, limit, traffic);
        match traffic {
            Traffic::Lease => self.while_shares_are_served(get).await,
            _ => self.under_lease(get).await,
        }
    }

    fn note_outcome(&self, trial: &Trial, outcome: &Result<(), Failure>) {
        let (key, mut failed) = ((trial.store, trial.size), self.trials.failed.lock());
        let before = failed.remove(&key).map_or(0, |pause| pause.seconds);
        let rank =
            [SMALL_RECORD_BYTES_MAX, USUAL_TRIAL_BYTES].partition_point(|it| *it < trial.size);
        match outcome {
            Ok(()) => {}
            Err(Failure::Other(_)) if trial.size <= USUAL_TRIAL_BYTES => {}
            Err(failure) => {
                let seconds = (2 * before).clamp(1, PAUSE_SECONDS_MAX[rank]);
                let until = self.now() + Duration::from_secs(seconds);
                failed.insert(key, Pause { failure: failure.clone(), seconds, until });
            }
        }
    }

    fn staleness_of(&self, store: StoreId) -> Duration {
        self.spec(store).map(|spec| spec.staleness).unwrap_or_default()
    }
}
