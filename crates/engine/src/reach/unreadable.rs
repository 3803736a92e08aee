//! What to make of a record that is served and does not open.
//!
//! It is no sign of absence. It counts as that store's outage, and the others decide. Where they cannot, a
//! [trial](super::trial) may show that the store holds garbage, so that a thief cannot stop anything by putting some.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cranny_format::{
    FORMAT_VERSION, Hash, Name, StoreId,
    envelope::sealed_size,
    limits::{RECORD_BYTES_MAX, SMALL_RECORD_BYTES_MAX},
    pickup::read_quorum,
};
use futures::future::join_all;
use parking_lot::Mutex;

use super::{
    Need, Reach, Room, USUAL_RECORD_BYTES,
    survey::Survey,
    trial::{Failure, Suspect, USUAL_TRIAL_BYTES},
};
use crate::{Error, Result, Traffic};

/// For so long after a trial, other garbage under that name needs none. A thief can change it faster than a trial runs.
const CHANGES_PASS_FOR: Duration = Duration::from_secs(60);
const REMEMBERED_MAX: usize = 1 << 16;

tokio::task_local! {
    static IS_CUT_OFF: ();
}

/// Runs the reads of a cut-off, which wait for no trial. What does not open is passed over, as if the thief had
/// deleted it. No save, closing or deletion may rest on them.
pub(crate) fn without_trials<F: Future>(reads: F) -> impl Future<Output = F::Output> {
    IS_CUT_OFF.scope((), reads)
}

/// Whether the calling task runs [`without_trials`].
pub(crate) fn skips_trials() -> bool {
    IS_CUT_OFF.try_with(|()| ()).is_ok()
}

/// What rests on a record's absence. That decides how large its trial is, and what happens if the store takes none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stakes {
    /// The record is small. With no trial, it counts as absent.
    Small,
    /// A later read can make up for this one. With no trial, the record counts as absent.
    Usual,
    /// A save rests on it, and the record is a grant. With no trial, the read fails.
    Grant,
    /// A save, a closing or `done` rests on it, and the record may be of any size. With no trial, the read fails.
    Final,
}

impl Stakes {
    /// How large a trial must be for these bytes.
    ///
    /// A proxy's page, or a part of a record, says nothing of that record's size. Bytes with a sealed object's first
    /// byte and exact length are neither. Their trial is larger than they are, in case they were cut to that length.
    fn trial_size(self, bytes: &Bytes) -> usize {
        let overhead = sealed_size(SMALL_RECORD_BYTES_MAX) - SMALL_RECORD_BYTES_MAX;
        let is_whole = bytes.first() == Some(&FORMAT_VERSION)
            && sealed_size(bytes.len().saturating_sub(overhead)) == bytes.len();
        let least = match self {
            Self::Small => return SMALL_RECORD_BYTES_MAX,
            _ if is_whole => SMALL_RECORD_BYTES_MAX,
            Self::Usual | Self::Grant => USUAL_TRIAL_BYTES,
            Self::Final => RECORD_BYTES_MAX,
        };
        (2 * bytes.len()).next_power_of_two().clamp(least, RECORD_BYTES_MAX)
    }
}

/// One read of a record.
#[derive(Clone, Copy)]
pub(super) struct Query<'a> {
    pub name: Name,
    pub stakes: Stakes,
    pub traffic: Traffic,
    pub opens: &'a (dyn Fn(&Bytes) -> bool + Sync),
}

/// What one store has said of a record.
#[derive(Clone)]
pub(super) enum Answer {
    Absent,
    Opens(Bytes),
    /// Bytes that do not open, and have had no trial yet.
    Unreadable(Bytes),
    /// A trial has shown that the store holds no such record.
    Garbage,
    /// The store takes no trial, or the read waits for none.
    Untried,
    Failed(Error),
}

/// What the homes have said of a record that some served unreadable.
pub(super) struct Sifted {
    pub copies: Vec<(StoreId, Bytes)>,
    pub lacking: Vec<StoreId>,
    pub doubt: Option<Error>,
}

/// The names under which a trial has found garbage: its hash, the trial's size, and when that was.
pub(super) type Garbage = Mutex<BTreeMap<(StoreId, Name), (Hash, usize, Duration)>>;

impl Reach {
    /// Reads a small record from one store. Bytes that `open` refuses are an outage, unless they are the store's own.
    pub async fn read_small<T>(
        &self,
        store: StoreId,
        name: Name,
        open: impl Fn(Bytes) -> Option<T> + Sync,
    ) -> Result<Option<T>> {
        let opens = |bytes: &Bytes| open(bytes.clone()).is_some();
        let query = Query { name, stakes: Stakes::Small, traffic: Traffic::Control, opens: &opens };
        Ok(self.get_sound(store, query).await?.and_then(open))
    }

    #[boxed]
    async fn get_sound(&self, store: StoreId, query: Query<'_>) -> Result<Option<Bytes>> {
        let get = || self.get(store, query.name, SMALL_RECORD_BYTES_MAX, query.traffic);
        let answer = match self.classify(store, query, self.promptly(store, get).await?) {
            Answer::Unreadable(_) => self.judge(store, query, get().await).await,
            answer => answer,
        };
        match answer {
            Answer::Opens(bytes) => Ok(Some(bytes)),
            Answer::Absent | Answer::Garbage | Answer::Untried => Ok(None),
            Answer::Unreadable(_) => Err(self.arrives_spoiled(store)),
            Answer::Failed(error) => Err(error),
        }
    }

    /// Goes on with a survey in which some bytes did not open, until enough of the answers count.
    #[boxed]
    pub(super) async fn sift<'a>(
        &'a self,
        (homes, need): (&[StoreId], Need),
        query: Query<'_>,
        first: Survey<Bytes>,
        room: &Room<'a>,
    ) -> Result<Sifted> {
        let is_tried = !skips_trials() && !matches!(need, Need::One | Need::Peek(_));
        let classify = |store, bytes| match self.classify(store, query, bytes) {
            Answer::Unreadable(_) if !is_tried => Answer::Untried,
            answer => answer,
        };
        let found = first.found.into_iter().map(|(store, it)| (store, classify(store, Some(it))));
        let absent = first.lacking.into_iter().map(|store| (store, Answer::Absent));
        let answers = &Mutex::new(BTreeMap::from_iter(found.chain(absent)));
        let get = |store| {
            Box::pin(self.get_record(store, (query.name, USUAL_RECORD_BYTES), query.traffic, room))
        };
        let ask = |store| async move {
            let known = answers.lock().get(&store).cloned();
            let answer = match known {
                Some(answer) => answer,
                None => classify(store, get(store).await?),
            };
            answers.lock().insert(store, answer.clone());
            match answer {
                Answer::Absent => Ok(None),
                Answer::Opens(_) | Answer::Garbage | Answer::Untried => Ok(Some(())),
                Answer::Unreadable(_) => Err(self.arrives_spoiled(store)),
                Answer::Failed(error) => Err(error),
            }
        };
        let stores_with = |wanted: fn(&Answer) -> bool| {
            Vec::from_iter(answers.lock().iter().filter(|it| wanted(it.1)).map(|it| *it.0))
        };
        while let Some(error) =
            self.survey_sparing(homes, need, ask, || room.is_wanted()).await.error
        {
            let suspects = stores_with(|it| matches!(it, Answer::Unreadable(_)));
            if suspects.is_empty() {
                return Err(error);
            }
            let judge =
                |store| async move { (store, self.judge(store, query, get(store).await).await) };
            let judged = join_all(Vec::from_iter(suspects.into_iter().map(judge))).await;
            answers.lock().extend(judged);
        }

        // Garbage says nothing of what the store was given, so the others must speak.
        let (is_found, mut doubt) =
            (|| !stores_with(|it| matches!(it, Answer::Opens(_))).is_empty(), None);
        for store in self.existing(homes) {
            if !is_found() {
                doubt = ask(store).await.err().or(doubt);
            }
        }
        // Spoiled answers alone are an outage, which the others' quorum has made up for.
        if stores_with(|it| matches!(it, Answer::Garbage | Answer::Untried)).is_empty() {
            doubt = None;
        }
        let mut lacking = stores_with(|it| matches!(it, Answer::Absent | Answer::Garbage));
        let untried = stores_with(|it| matches!(it, Answer::Untried));
        if let Some(store) = untried.first().filter(|_| is_tried) {
            let forgetful = self.forgetful();
            let denials = lacking.iter().filter(|it| !forgetful.contains(it)).count();
            let needs_proof = matches!(query.stakes, Stakes::Grant | Stakes::Final);
            if needs_proof && !is_found() && denials < read_quorum(homes.len()) {
                return Err(self.takes_no_trial(*store));
            }
            lacking.extend(untried);
        }
        let copies = std::mem::take(&mut *answers.lock()).into_iter().filter_map(|it| match it {
            (store, Answer::Opens(bytes)) => Some((store, bytes)),
            _ => None,
        });
        let copies = Vec::from_iter(copies);
        Ok(Sifted { doubt: doubt.filter(|_| copies.is_empty()), copies, lacking })
    }

    fn classify(&self, store: StoreId, query: Query<'_>, bytes: Option<Bytes>) -> Answer {
        let Some(bytes) = bytes else { return Answer::Absent };
        if (query.opens)(&bytes) {
            return Answer::Opens(bytes);
        }
        if query.stakes != Stakes::Small {
            self.report_tampering(store);
        }
        let known = self.garbage.lock().get(&(store, query.name)).copied();
        let is_known = known.is_some_and(|(hash, size, at)| {
            size >= query.stakes.trial_size(&bytes)
                && (self.now() < at + CHANGES_PASS_FOR || hash == Hash::of(&bytes))
        });
        if is_known { Answer::Garbage } else { Answer::Unreadable(bytes) }
    }

    /// Settles what a store has for a name, by a `second` answer and then by a trial.
    #[boxed]
    pub(super) async fn judge(
        &self,
        store: StoreId,
        query: Query<'_>,
        second: Result<Option<Bytes>>,
    ) -> Answer {
        let bytes = match second.map(|it| self.classify(store, query, it)) {
            Ok(Answer::Unreadable(bytes)) => bytes,
            answer => return answer.unwrap_or_else(Answer::Failed),
        };
        let Query { name, stakes, traffic, opens } = query;
        let limit = if stakes == Stakes::Small { SMALL_RECORD_BYTES_MAX } else { RECORD_BYTES_MAX };
        let size = stakes.trial_size(&bytes);
        let suspect = || Suspect { store, name, bytes: bytes.clone(), limit, size, traffic };
        let others = match self.try_suspect(suspect()).await {
            Ok(others) => others,
            Err(Failure::Refused(_)) => return Answer::Untried,
            Err(Failure::Spoiled) => return Answer::Failed(self.arrives_spoiled(store)),
            Err(Failure::Other(error)) => return Answer::Failed(error),
        };
        if let Some(sound) = others.iter().flatten().find(|it| opens(it)) {
            Answer::Opens(sound.clone())
        } else if others.iter().flatten().any(|it| stakes.trial_size(it) > size) {
            Answer::Failed(self.arrives_spoiled(store))
        } else {
            self.note_garbage(&suspect());
            Answer::Garbage
        }
    }

    pub(super) fn note_garbage(&self, suspect: &Suspect) {
        let mut garbage = self.garbage.lock();
        if garbage.len() >= REMEMBERED_MAX {
            garbage.pop_first();
        }
        let finding = (Hash::of(&suspect.bytes), suspect.size, self.now());
        garbage.insert((suspect.store, suspect.name), finding);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_of_a_sealed_length_get_a_smaller_trial() {
        let size = |first, length| Stakes::Final.trial_size(&vec![first; length].into());
        let whole = sealed_size(300_000);
        assert_eq!(size(FORMAT_VERSION, whole), 1 << 20);
        for length in [0, 14, 256 << 10, whole / 2, whole - 1] {
            assert_eq!(size(FORMAT_VERSION, length), RECORD_BYTES_MAX);
        }
        assert_eq!(size(b'<', whole), RECORD_BYTES_MAX);
    }
}
