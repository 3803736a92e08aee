//! The requests that a probe makes, and what they show.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cranny_env::{Power, Store, StoreError, StoreErrorKind, Traffic};
use cranny_format::{Name, limits::BLOB_SHIFT_MAX};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::{backend::Verb, client::Client, witness};

/// How long a store may ignore deletes of a new object. B2 documents one second.
pub(super) const SETTLE: Duration = Duration::from_secs(2);

/// How many objects go through each kind of change.
const SAMPLES: usize = 2;

/// Some caches keep only what has been asked for more than once.
const CACHING_READS: usize = 3;

/// Fresh rounds of reads in a row that end the watch. A store that is stale on a tenth of its
/// reads passes 12 rounds of 6 about once in 2,000 probes.
const FRESH_ROUNDS: u32 = 12;

/// On a slow link, this long without a stale answer ends the watch instead.
const FRESH_TIME: Duration = Duration::from_secs(3);

/// How a store is watched.
#[derive(Clone, Copy)]
struct Pace {
    /// The pause between rounds, once it has been seen to be stale.
    gap: Duration,
    /// How long it may take to settle before it is judged unfit.
    limit: Duration,
    /// Whether deletions are repeated. A drive fails one of what it only seems to have.
    deletes_again: bool,
}

const BRISK: Pace =
    Pace { gap: Duration::from_millis(40), limit: Duration::from_secs(60), deletes_again: true };
/// For a store for content only, which may count every request.
const GENTLE: Pace =
    Pace { gap: Duration::from_secs(1), limit: Duration::from_secs(600), deletes_again: false };

/// How often a step is tried before the store counts as unreachable.
const TRIES: u32 = 5;

/// The largest blob, with room for its envelope.
const LARGE_BYTES: usize = (1 << BLOB_SHIFT_MAX) + (64 << 10);

/// How long a large put goes on, beyond a few round trips. Most servers refuse one by its announced
/// length, so a slow link need not carry it all. A busy one may read it first.
const LARGE_PUT_TIME: Duration = Duration::from_secs(8);

/// How long a server gets to begin a put, and then to notice that it was cut short.
const INTERRUPT_TIME: Duration = Duration::from_millis(250);

const FIRST: Bytes = Bytes::from_static(b"\x01first");
const SECOND: Bytes = Bytes::from_static(b"\x01second");

/// It outlasts R2's second between two writes to one name.
const WRITE_GAP: Duration = Duration::from_millis(1500);

/// Probes wait out throttling as transfers do.
const TRAFFIC: Traffic = Traffic::Content;

pub(super) struct Findings {
    /// The oldest answer, or `None` if the store never settled.
    pub staleness: Option<Duration>,
    /// Whether the server said of every sample that it is never stale, with no cache in between.
    pub is_vouched: bool,
    pub round_trip: Duration,
    /// What the store grants, or did not clearly refuse.
    pub powers: Vec<Power>,
    pub throttled: bool,
    pub ignores_early_deletes: bool,
}

/// An object, and what a fresh read of it gives.
struct Sample {
    name: Name,
    expected: Option<Bytes>,
    changed_at: Instant,
}

/// What is done to a sample.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Change {
    Create,
    /// For a store that cannot say yet that it lacks an object.
    CreateUnread,
    Replace,
    Delete,
    DeleteAtOnce,
}

/// Tries the login, and makes the store's place if it is a new one.
#[boxed]
pub(super) async fn begin(client: &Client, is_new: bool) -> Result<(), StoreError> {
    persist(|| client.backend().greet()).await?;
    if is_new { persist(|| client.backend().make_place()).await } else { Ok(()) }
}

#[boxed]
pub(super) async fn run(client: &Client) -> Result<Findings, StoreError> {
    let throttlings = client.throttlings();
    let (created, replaced, deleted, left_alone) = tokio::try_join!(
        samples(client, Change::Create),
        samples(client, Change::Replace),
        samples(client, Change::Delete),
        samples(client, Change::DeleteAtOnce),
    )?;
    let watched: Vec<_> = created.iter().chain(&replaced).chain(&deleted).collect();
    let findings = observe(client, &watched, left_alone[0].name, BRISK, throttlings).await;
    let all = created.iter().chain(&replaced).chain(&left_alone);
    join_all(all.map(|sample| client.delete(sample.name, TRAFFIC))).await;
    findings
}

/// The same for a store for content only. It deletes its objects only once they show, since a drive
/// finds by name what it is to delete.
#[boxed]
pub(super) async fn run_for_content(client: &Client) -> Result<Findings, StoreError> {
    let throttlings = client.throttlings();
    let mut samples = samples(client, Change::CreateUnread).await?;
    let shown = async {
        let witness = await_witness(client).await?;
        let (oldest, _) = watch(client, &Vec::from_iter(&samples), GENTLE).await?;
        Ok::<_, StoreError>(oldest.map(|oldest| oldest.max(witness)))
    };
    let shown = shown.await;
    for sample in &mut samples {
        persist(|| client.delete(sample.name, TRAFFIC)).await?;
        (sample.expected, sample.changed_at) = (None, Instant::now());
    }
    let (shown, watched) = (shown?, Vec::from_iter(&samples));
    let findings = observe(client, &watched, samples[0].name, GENTLE, throttlings).await?;
    Ok(Findings { staleness: findings.staleness.zip(shown).map(|(a, b)| a.max(b)), ..findings })
}

/// Waits until the store's "not found" can be believed, and gives the age of the oldest wrong answer.
async fn await_witness(client: &Client) -> Result<Duration, StoreError> {
    let is_believed = || async {
        match client.get(Name(rand::random()), 0, TRAFFIC).await {
            Err(error) if error == witness::unserved() => Ok(false),
            answer => answer.map(|_| true),
        }
    };
    if persist(is_believed).await? {
        return Ok(Duration::ZERO);
    }
    // The client would put it again after each miss.
    let look = || client.backend().send(witness::KEY, &Verb::Get { limit: 4 << 10 }, TRAFFIC);
    let (put_at, mut oldest) = (Instant::now(), Duration::ZERO);
    while let age = put_at.elapsed()
        && !look().await.is_ok_and(|answer| answer.object.is_some())
    {
        if age > GENTLE.limit {
            return Err(witness::unserved());
        }
        oldest = age;
        sleep(GENTLE.gap).await;
    }
    Ok(oldest)
}

/// Watches samples, and then tries the store's powers. `gone` names an object that has been deleted.
async fn observe(
    client: &Client,
    watched: &[&Sample],
    gone: Name,
    pace: Pace,
    throttlings: u32,
) -> Result<Findings, StoreError> {
    let (staleness, round_trip) = watch(client, watched, pace).await?;
    // These have been read often, so a cache would have them by now.
    let vouches = watched
        .iter()
        .map(|sample| async move { client.backend().vouches_for(&sample.name.to_string()).await });
    let is_vouched = staleness == Some(Duration::ZERO) && !join_all(vouches).await.contains(&false);
    // The watch repeats its own deletes, so only an object that was deleted once can tell.
    let survivor = persist(|| client.get(gone, SECOND.len(), TRAFFIC)).await?;
    // Doubt counts as "can": a wrong yes costs a change of credential, and a wrong no a leak.
    let trials = [Power::List, Power::ListOpenly, Power::Undelete].map(|power| async move {
        let granted = persist(|| client.grants(power, TRAFFIC)).await;
        granted.unwrap_or(true).then_some(power)
    });
    let mut powers = Vec::from_iter(join_all(trials).await.into_iter().flatten());
    if powers.contains(&Power::Undelete)
        && persist(|| client.grants(Power::UndeleteOpenly, TRAFFIC)).await == Ok(true)
    {
        powers.push(Power::UndeleteOpenly);
    }
    // No such doubt arises from a store that has just gone down.
    persist(|| client.get(gone, SECOND.len(), TRAFFIC)).await?;
    Ok(Findings {
        staleness,
        is_vouched,
        round_trip,
        powers,
        throttled: client.throttlings() > throttlings,
        ignores_early_deletes: survivor.is_some(),
    })
}

/// Whether the store refuses blobs for their size, as nginx does unless it is told otherwise. It may
/// do that in any words, or by hanging up, while it takes small objects.
#[boxed]
pub(super) async fn refuses_large_objects(client: &Client, round_trip: Duration) -> bool {
    let (name, bytes) = (Name(rand::random()), Bytes::from(vec![0; LARGE_BYTES]));
    let put = persist(|| client.put(name, bytes.clone(), TRAFFIC));
    let refuses = match timeout(LARGE_PUT_TIME + 4 * round_trip, put).await {
        Ok(Ok(())) | Err(_) => false,
        Ok(Err(error)) if error == StoreError::no_large_objects() => true,
        Ok(Err(
            error @ StoreError { kind: StoreErrorKind::Full | StoreErrorKind::Throttled, .. },
        )) if error != crate::trouble::seems_full() => false,
        Ok(Err(_)) => client.put(name, FIRST, TRAFFIC).await.is_ok(),
    };
    let _ = client.delete(name, TRAFFIC).await;
    refuses
}

/// Two of these stores that are one place, found by putting one name on all of them. Each has
/// answered with objects up to the given age.
#[boxed]
pub(super) async fn twins(
    stores: &[(Arc<Client>, Duration)],
) -> Result<Option<[usize; 2]>, (usize, StoreError)> {
    let name = Name(rand::random());
    let mark = |index: usize| Bytes::from(format!("\x01store {index:08}"));
    let trial = async {
        try_join_all((0..stores.len()).map(|index| async move {
            let (client, _) = &stores[index];
            persist(|| client.put(name, mark(index), TRAFFIC)).await.map_err(|it| (index, it))
        }))
        .await?;
        let others = try_join_all((0..stores.len()).map(|index| async move {
            let (client, age) = &stores[index];
            sleep(2 * *age).await;
            let served = persist(|| client.get(name, mark(index).len(), TRAFFIC)).await;
            let served = served.map_err(|it| (index, it))?;
            Ok((0..stores.len()).find(|other| *other != index && Some(mark(*other)) == served))
        }));
        Ok(others.await?.into_iter().enumerate().find_map(|(index, other)| Some([index, other?])))
    };
    let outcome = trial.await;
    join_all(stores.iter().map(|(client, _)| client.delete(name, TRAFFIC))).await;
    outcome
}

/// Whether a put that is cut short spoils the object that it was to replace.
#[boxed]
pub(super) async fn writes_in_place(client: &Client, seen: &Findings) -> bool {
    let (name, pause) = (Name(rand::random()), INTERRUPT_TIME + 4 * seen.round_trip);
    let is_whole =
        async || client.get(name, FIRST.len(), TRAFFIC).await.map(|it| it == Some(FIRST));
    let trial = async {
        client.put(name, FIRST, TRAFFIC).await?;
        sleep(2 * seen.staleness.unwrap_or_default()).await;
        let key = name.to_string();
        if !is_whole().await? || timeout(pause, client.backend().begin_put(&key)).await == Ok(false)
        {
            return Ok(false);
        }
        sleep(pause).await;
        is_whole().await.map(|is_whole| !is_whole)
    };
    let outcome: Result<_, StoreError> = trial.await;
    let _ = client.delete(name, TRAFFIC).await;
    outcome.unwrap_or_else(|error| error.kind == StoreErrorKind::TooLarge)
}

/// Makes a change to new objects. It reads them just before, since most caches fill on a read.
async fn samples(client: &Client, change: Change) -> Result<Vec<Sample>, StoreError> {
    let read = |name| {
        try_join_all((0..CACHING_READS).map(move |_| client.get(name, SECOND.len(), TRAFFIC)))
    };
    let sample = || async {
        // Each try takes a new name, because a put that failed may yet land.
        let name = Name(rand::random());
        if !matches!(change, Change::Create | Change::CreateUnread) {
            client.put(name, FIRST, TRAFFIC).await?;
        }
        if !matches!(change, Change::CreateUnread | Change::DeleteAtOnce) {
            persist(|| read(name)).await?;
        }
        let expected = (!matches!(change, Change::Delete | Change::DeleteAtOnce)).then_some(SECOND);
        match &expected {
            Some(bytes) if matches!(change, Change::Replace) => {
                replace(client, name, bytes).await?
            }
            Some(bytes) => client.put(name, bytes.clone(), TRAFFIC).await?,
            None => client.delete(name, TRAFFIC).await?,
        }
        Ok(Sample { name, expected, changed_at: Instant::now() })
    };
    try_join_all((0..SAMPLES).map(|_| persist(sample))).await
}

/// Puts over an object that was just put. Some stores allow one write a second to a name, which is no
/// limit on requests. So a refusal of the first try is not counted.
async fn replace(client: &Client, name: Name, bytes: &Bytes) -> Result<(), StoreError> {
    let put = Verb::Put(bytes.clone(), cranny_env::Lease::ENDLESS);
    match client.once(&name.to_string(), &put, TRAFFIC).await {
        Err(error) if error.kind == StoreErrorKind::Throttled => {
            sleep(WRITE_GAP).await;
            client.put(name, bytes.clone(), TRAFFIC).await
        }
        outcome => outcome,
    }
}

/// Reads the samples until they stay fresh. Gives the oldest answer and the median round trip.
async fn watch(
    client: &Client,
    samples: &[&Sample],
    pace: Pace,
) -> Result<(Option<Duration>, Duration), StoreError> {
    let read = |name| async move {
        let sent = Instant::now();
        Ok((sent, client.get(name, SECOND.len(), TRAFFIC).await?, sent.elapsed()))
    };
    let (start, mut oldest, mut trips) = (Instant::now(), Duration::ZERO, Vec::new());
    let (mut fresh_rounds, mut stale_at, mut has_deleted_again) = (0, start, !pace.deletes_again);
    while fresh_rounds < FRESH_ROUNDS && (fresh_rounds < 2 || stale_at.elapsed() < FRESH_TIME) {
        if start.elapsed() > pace.limit {
            return Ok((None, Duration::ZERO));
        }
        if start.elapsed() > SETTLE && !std::mem::replace(&mut has_deleted_again, true) {
            let deleted = samples.iter().filter(|sample| sample.expected.is_none());
            try_join_all(deleted.map(|sample| persist(|| client.delete(sample.name, TRAFFIC))))
                .await?;
        }
        let answers =
            try_join_all(samples.iter().map(|sample| persist(|| read(sample.name)))).await?;
        fresh_rounds += 1;
        for (sample, (sent, answer, trip)) in samples.iter().zip(answers) {
            trips.push(trip);
            if answer != sample.expected {
                oldest = oldest.max(sent - sample.changed_at);
                (fresh_rounds, stale_at) = (0, Instant::now());
            }
        }
        if !oldest.is_zero() {
            sleep(pace.gap).await;
        }
    }
    trips.sort();
    Ok((Some(oldest), trips[trips.len() / 2]))
}

async fn persist<T, F: Future<Output = Result<T, StoreError>>>(
    step: impl Fn() -> F,
) -> Result<T, StoreError> {
    let start = Instant::now();
    for tries in 1..TRIES {
        match step().await {
            Err(error) if may_pass(&error) && start.elapsed() < crate::trouble::STALL_MAX => {
                sleep(Duration::from_millis(200) * tries).await;
            }
            outcome => return outcome,
        }
    }
    step().await
}

/// A new SeaweedFS seems full while it makes its volumes.
fn may_pass(error: &StoreError) -> bool {
    matches!(error.kind, StoreErrorKind::Unreachable | StoreErrorKind::Throttled)
        || *error == crate::trouble::seems_full()
}
