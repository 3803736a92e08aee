//! Which runs hold which keys, and when runs are merged.
//!
//! The keys are cut into shards, each with a stack of runs of its own. So a merge is short, and rows
//! that nobody changes are never written again. No shard has keys of two first bytes, because that byte
//! names a table, and tables change at very different rates.

use std::{
    collections::BTreeMap,
    mem,
    ops::Bound::{Excluded, Included, Unbounded},
};

use cranny_engine::{Batch, DiskError};

use super::{
    filter::Print,
    merge::merge,
    overlay::Overlay,
    run::{BLOCK_BYTES, Run, Writer},
    tables::Tables,
};

/// When all of a shard's runs are merged, the result is cut into shards of this size.
pub(super) const SHARD_BYTES: usize = if cfg!(test) { 12 << 10 } else { 1 << 20 };

/// A run is merged with those above it once they are this many times its size.
const GROWTH: usize = 4;

/// All of a shard's runs are merged once one in this many of their rows is hidden.
const ROWS_PER_HIDDEN_ROW: usize = 3;

/// Runs by their shard's least key, oldest first. A shard ends where the next, or the next table, begins.
type Stacks = BTreeMap<Vec<u8>, Vec<Run>>;

/// All stored runs.
pub(super) struct Shards {
    stacks: Stacks,
    /// Their size before compression.
    pub(super) bytes: usize,
}

/// One shard.
pub(super) struct Shard<'a> {
    start: Vec<u8>,
    pub(super) end: Option<Vec<u8>>,
    pub(super) runs: &'a [Run],
}

impl Shards {
    pub(super) fn load(tables: &Tables) -> Result<Self, DiskError> {
        let mut shards = Self { stacks: BTreeMap::new(), bytes: 0 };
        for (start, run) in tables.runs()? {
            shards.stacks.entry(start).or_default().push(run);
        }
        shards.weigh(tables);
        Ok(shards)
    }

    pub(super) fn get(&self, tables: &Tables, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        let print = Print::of(key);
        for run in self.stack_of(key).1.iter().rev() {
            if run.filter(tables)?(print)
                && let mut cursor = run.cursor(tables, key, None)?
                && cursor.key() == Some(key)
            {
                return Ok(cursor.change()?.and_then(|change| change.1).map(Vec::from));
            }
        }
        Ok(None)
    }

    /// Whether any run may have a change to a key.
    pub(super) fn may_have(&self, tables: &Tables, key: &[u8]) -> Result<bool, DiskError> {
        Ok(filter_of_all(tables, self.stack_of(key).1)?(key))
    }

    /// The shard that a key belongs to.
    pub(super) fn around(&self, key: &[u8]) -> Shard<'_> {
        let (start, runs) = self.stack_of(key);
        let next = self.stacks.range::<[u8], _>((Excluded(key), Unbounded)).next();
        let next_table = key.first().unwrap_or(&0).checked_add(1).map(|byte| vec![byte]);
        let end = next.map(|(start, _)| start.clone()).into_iter().chain(next_table).min();
        Shard { start: start.to_vec(), end, runs }
    }

    /// How many shards have keys of a batch.
    pub(super) fn touched_by(&self, batch: &Batch) -> usize {
        let in_next = |key: &&Vec<u8>| Some(batch.range(self.around(key).end?..).next()?.0);
        std::iter::successors(batch.keys().next(), in_next).count()
    }

    /// Stores the changes of `overlays`, of which the first is the newest, in one transaction with
    /// `discard`. That comes first, so that the runs take the pages that it frees.
    pub(super) fn fold(
        &mut self,
        tables: &Tables,
        overlays: &[&Overlay],
        durable: bool,
        discard: impl FnOnce() -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let shard_from = |start: &[u8]| {
            let key = |overlay: &&Overlay| Some(overlay.cursor(start, None).key()?.to_vec());
            overlays.iter().filter_map(key).min().map(|key| self.around(&key))
        };
        let mut stacks = Vec::new();
        tables.transact(durable, || {
            discard()?;
            std::iter::successors(shard_from(&[]), |shard| shard_from(shard.end.as_ref()?))
                .try_for_each(|shard| shard.fold(tables, overlays).map(|it| stacks.extend(it)))
        })?;
        self.stacks.extend(stacks);
        self.stacks.retain(|_, runs| !runs.is_empty());
        self.weigh(tables);
        Ok(())
    }

    /// The start and the runs of a key's shard.
    fn stack_of<'a: 'k, 'k>(&'a self, key: &'k [u8]) -> (&'k [u8], &'a [Run]) {
        let table = &key[..usize::from(key.first() > Some(&0))];
        let found = self.stacks.range::<[u8], _>((Included(table), Included(key))).next_back();
        found.map_or((table, &[]), |(start, runs)| (start, runs))
    }

    fn weigh(&mut self, tables: &Tables) {
        self.bytes = self.stacks.values().flatten().map(|run| run.bytes as usize).sum();
        tables.fit_cache(self.bytes);
    }
}

impl Shard<'_> {
    /// Stores its part of the changes, and gives the stacks that take its place.
    fn fold(&self, tables: &Tables, overlays: &[&Overlay]) -> Result<Stacks, DiskError> {
        let changes = || overlays.iter().map(|it| it.cursor(&self.start, self.end.as_deref()));
        let (mut new, may_be_stored) = (Run::default(), filter_of_all(tables, self.runs)?);
        merge(changes().collect(), |(key, value)| {
            new.bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u32;
            new.rows += u32::from(value.is_some());
            new.hiding += u32::from(may_be_stored(key));
            Ok(true)
        })?;
        let (kept, merged) = self.runs.split_at(runs_to_keep(self.runs, new));
        let (mut cursors, may_be_kept) = (Vec::from_iter(changes()), filter_of_all(tables, kept)?);
        for run in merged.iter().rev() {
            cursors.push(run.cursor(tables, &[], None)?);
        }
        let (mut written, mut start, mut writer) =
            (Vec::new(), self.start.clone(), Writer::default());
        merge(cursors, |change @ (key, value)| {
            let hides = may_be_kept(key);
            if value.is_some() || hides {
                if kept.is_empty() && writer.bytes() >= SHARD_BYTES {
                    let run = mem::take(&mut writer).finish(tables)?;
                    written.push((mem::replace(&mut start, key.to_vec()), run));
                }
                writer.push(tables, change, hides)?;
            }
            Ok(true)
        })?;
        written.push((start, writer.finish(tables)?));
        merged.iter().try_for_each(|run| tables.remove_run(run))?;
        let stack = |(start, run): (Vec<u8>, Option<Run>)| {
            run.iter().try_for_each(|run| tables.add_run(&start, run))?;
            Ok((start, kept.iter().copied().chain(run).collect()))
        };
        written.into_iter().map(stack).collect()
    }
}

/// How many of the oldest runs stay as they are when a `new` one comes.
fn runs_to_keep(runs: &[Run], new: Run) -> usize {
    let sum = |runs: &[Run], of: fn(&Run) -> u32| -> usize {
        runs.iter().chain([&new]).map(|run| of(run) as usize).sum()
    };
    if ROWS_PER_HIDDEN_ROW * sum(runs, |run| run.hiding) >= sum(runs, |run| run.rows) {
        return 0;
    }
    let is_outgrown = |at: &usize| {
        let (own, above) = (runs[*at].bytes as usize, sum(&runs[at + 1..], |run| run.bytes));
        own < BLOCK_BYTES || above >= GROWTH * own
    };
    (0..runs.len()).find(is_outgrown).unwrap_or(runs.len())
}

/// Tells whether any of these runs may have a change to a key.
fn filter_of_all(
    tables: &Tables,
    runs: &[Run],
) -> Result<impl Fn(&[u8]) -> bool + use<>, DiskError> {
    let filters = runs.iter().map(|run| run.filter(tables)).collect::<Result<Vec<_>, _>>()?;
    Ok(move |key: &[u8]| {
        let print = Print::of(key);
        filters.iter().any(|passes| passes(print))
    })
}
