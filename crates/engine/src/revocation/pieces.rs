//! The move itself: each retained blob is put under the newest key, and then every old copy of it,
//! and every closed log, is deleted and read back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    Hash, Name, StoreId,
    document::BlobId,
    encode,
    epoch::{EpochId, Stratum},
    manifest::{JOB_PIECES, Job, Vector},
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    Error, Event, Result, Safeguard, Space, Traffic,
    blobs::COPIES,
    state::uploads::UploadRow,
    tables::{self, Table},
};

/// The most bytes of blobs that one device holds at once.
const WINDOW_BYTES: u64 = 96 << 20;
/// The most objects that one device works on at once.
const WINDOW_OBJECTS: usize = 128;

/// One object to clear.
enum Task {
    Blob(Arc<UploadRow>, BlobId),
    Control(Name, Arc<Stratum>),
}

type Deleted = Vec<(StoreId, Name)>;

fn piece_of(key: &impl serde::Serialize) -> u16 {
    let hash = Hash::of(&encode(key)).0;
    u16::from_le_bytes([hash[0], hash[1]]) % JOB_PIECES
}

impl Space {
    /// Clears these pieces, adding each to `finished`. One that fails does not stop the others.
    pub(super) async fn clear_pieces(
        &self,
        job: &Job,
        pieces: &BTreeSet<u16>,
        finished: &Mutex<Vec<u16>>,
    ) -> Result<()> {
        let tasks = self.tasks(job, pieces)?;
        let per_piece = tasks.values().map(Vec::len).sum::<usize>() / pieces.len();
        let window = &Semaphore::new(WINDOW_BYTES as usize);
        let cleared = stream::iter(tasks).map(|(piece, tasks)| async move {
            let work = stream::iter(tasks).map(|task| self.clear_one(job, task, window));
            let results: Vec<_> = work.buffer_unordered(WINDOW_OBJECTS).boxed().collect().await;
            (piece, results.into_iter().collect::<Result<Vec<Deleted>>>())
        });
        let at_once = (2 * WINDOW_OBJECTS / per_piece.max(1)).max(2);
        let confirmed =
            cleared.buffer_unordered(at_once).boxed().map(|(piece, deleted)| async move {
                let deleted = deleted?.concat();
                if !deleted.is_empty() {
                    self.wait_out_staleness(job).await;
                    self.confirm_gone(deleted, Traffic::Move).await?;
                }
                finished.lock().push(piece);
                Ok(())
            });
        let results: Vec<_> = confirmed.buffer_unordered(JOB_PIECES.into()).boxed().collect().await;
        results.into_iter().collect()
    }

    fn tasks(&self, job: &Job, pieces: &BTreeSet<u16>) -> Result<BTreeMap<u16, Vec<Task>>> {
        let mut tasks: BTreeMap<_, _> = pieces.iter().map(|piece| (*piece, Vec::new())).collect();
        let mut add =
            |piece, task| tasks.get_mut(&piece).map(|tasks: &mut Vec<Task>| tasks.push(task));
        for stratum in job.from.iter().map(|epoch| self.stratum(*epoch)) {
            let logs = self.with(|state| !state.standing.purged.contains(&stratum.id));
            let mut names = if logs { self.log_names(&stratum)? } else { Vec::new() };
            names.extend(job.moves.then(|| stratum.key.commit().name));
            for name in names {
                add(piece_of(&name), Task::Control(name, stratum.clone()));
            }
        }
        for row in
            tables::values::<UploadRow>(&self.db, Table::Upload.key(())).take_while(|_| job.moves)
        {
            let row = Arc::new(row?);
            self.with(|state| {
                if job.from.iter().any(|epoch| state.may_hold(&row, *epoch)) {
                    for blob in row.blobs().filter(|blob| !state.is_forgotten(&row, blob.index)) {
                        add(piece_of(&blob), Task::Blob(row.clone(), blob));
                    }
                }
            });
        }
        Ok(tasks)
    }

    /// The names of a closed epoch's log entries and hints. One more entry than the closing saw may
    /// have been on its way.
    pub(crate) fn log_names(&self, stratum: &Stratum) -> Result<Vec<Name>> {
        let logs: Vector =
            tables::get(&*self.db, &Table::ClosedLogs.key(stratum.id))?.unwrap_or_default();
        let entries = logs
            .into_iter()
            .flat_map(|(device, length)| (0..=length).map(move |position| (device, position)));
        Ok(entries.map(|(device, position)| stratum.key.log(device, position).name).collect())
    }

    async fn clear_one(&self, job: &Job, task: Task, window: &Semaphore) -> Result<Deleted> {
        let size = match &task {
            Task::Blob(row, blob) => row.blob_size(blob.index).unwrap_or(0),
            Task::Control(..) => 0,
        };
        let weight = size.max(WINDOW_BYTES / WINDOW_OBJECTS as u64) as u32;
        let _room = window.acquire_many(weight).await.expect("the window is never closed");
        let sites = match task {
            Task::Control(name, stratum) => vec![(name, self.reach.existing(&stratum.homes))],
            Task::Blob(row, blob) => {
                let from: Vec<_> = self.with(|state| {
                    job.from.iter().copied().filter(|e| state.may_hold(&row, *e)).collect()
                });
                if row.is_wanted(blob.index) {
                    self.move_blob(&row, blob, &from).await?;
                }
                let mut sites: Vec<_> =
                    from.iter().map(|epoch| self.blob_sites(&self.stratum(*epoch), blob)).collect();
                if !self.keeps(Safeguard::DeleteSpares) {
                    sites.iter_mut().for_each(|(_, stores)| stores.truncate(COPIES));
                }
                sites
            }
        };
        for (name, stores) in &sites {
            self.reach.delete_all(stores, *name, Traffic::Move).await?;
        }
        Ok(sites
            .into_iter()
            .flat_map(|(name, stores)| stores.into_iter().map(move |store| (store, name)))
            .collect())
    }

    /// Copies a blob to the newest epoch. If no old epoch has it, it was moved already or never put.
    async fn move_blob(&self, row: &UploadRow, blob: BlobId, from: &[EpochId]) -> Result<()> {
        let mut found = Ok(None);
        for epoch in from.iter().rev() {
            match self.read_blob(&self.stratum(*epoch), row, blob, Traffic::Move).await {
                Ok(None) => {}
                Ok(plain) => {
                    found = Ok(plain);
                    break;
                }
                Err(error) => found = Err(error),
            }
        }
        let Some(plain) = found? else { return Ok(()) };
        let (lease, moved) = (self.hold_clean_epoch().await?, plain.len() as u64);
        let target = &lease.epoch.stratum;
        let above = self.with(|state| state.epochs.ancestors(target.id));
        if !target.receives_moves || !from.iter().all(|epoch| above.contains(epoch)) {
            return Err(Error::Waiting("the keys changed during a move"));
        }
        self.replicate(&lease, blob, self.seal_blob(target, blob, plain).await, Traffic::Move)
            .await?;
        if !self.landed_in_time(&lease).await? {
            return Err(Error::Waiting("the keys changed during a move"));
        }
        self.reach.emit(Event::Transferred { up: 0, down: 0, moved });
        Ok(())
    }
}
