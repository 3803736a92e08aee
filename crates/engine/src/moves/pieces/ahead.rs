//! Copying large blobs during the drain, on an admin that will have no helper. Nothing is deleted before
//! the closing, but the link would stand idle until then.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{document::BlobId, layout::SHARDED_SHIFT_MIN, manifest::Job};
use futures::FutureExt;
use parking_lot::Mutex;

use super::{Leeway, Pass, Round, Task, piece_of};
use crate::{
    Result, Space,
    state::{State, epochs::must_leave, uploads},
    tasks::concurrently,
};

/// The stores must hold this much twice.
const BYTES_MAX: u64 = 1 << 30;
const BLOBS_AT_ONCE: usize = 48;
/// How long the copies that are on their way may keep the job waiting.
const GRACE: Duration = Duration::from_secs(2);

/// What the job takes over.
#[derive(Default)]
pub(in crate::moves) struct Ahead {
    /// The blobs that may need no further copy. That is only a hint, on which no deletion rests.
    blobs: Mutex<BTreeSet<BlobId>>,
    /// How wide the link has proved.
    leeway: Mutex<Option<Arc<Leeway>>>,
}

impl Ahead {
    pub(super) fn take_leeway(&self) -> Option<Arc<Leeway>> {
        self.leeway.lock().take()
    }

    pub(super) fn take(&self, blob: BlobId) -> bool {
        self.blobs.lock().remove(&blob)
    }
}

impl State {
    /// The move that this admin will do alone once it has closed the older epochs, unless it is too small
    /// to be worth a second pass.
    fn coming_job(&self, bytes_min: u64) -> Option<Job> {
        let top = &self.standing.top.stratum;
        let is_coming = top.receives_moves
            && self.totals.bytes >= bytes_min
            && self.undrained().iter().any(|epoch| epoch.id() == top.id)
            && self.check_writable().is_ok();
        let stays = |old: &_| !must_leave(&self.epochs.strata[old], top);
        let is_plain =
            |job: &Job| job.moves && job.helpers.len() == 1 && job.from.iter().all(stays);
        is_coming.then(|| self.next_job(top.id)).flatten().filter(is_plain)
    }
}

impl Space {
    /// Copies blobs for as long as a move of this admin's own is coming. The job does what fails here.
    #[boxed]
    pub(in crate::moves) async fn copy_ahead(&self) -> Result<Arc<Ahead>> {
        let ahead = Arc::<Ahead>::default();
        let coming_job = || self.with(|state| state.coming_job(self.reach.env.bulk_bytes));
        let Some(job) = &coming_job().filter(|_| self.is_caught_up()) else {
            return Ok(ahead);
        };
        let is_coming = &|| coming_job().is_some_and(|it| it.below == job.below);
        let (mut blobs, mut room) = (BTreeMap::new(), BYTES_MAX);
        for row in uploads::stored(&self.db) {
            let row = Arc::new(row?);
            let is_due = row.id.shift >= SHARDED_SHIFT_MIN && !self.may_have_left_unheard(&row);
            for blob in row.blobs().filter(|_| is_due) {
                let size = row.blob_size(blob.index).filter(|_| row.is_wanted(blob.index));
                if let Some(size) = size.filter(|size| *size <= room) {
                    room -= size;
                    blobs.insert(blob, row.clone());
                }
            }
        }
        let copy_all = async {
            let wanted = Vec::from_iter(blobs.keys().copied());
            let recipes = self.recipes(move |it| wanted.binary_search(&it).ok().map(|_| 0)).await?;
            let leeway = ahead.leeway.lock().insert(Leeway::new(1, &self.reach).into()).clone();
            let round = &Round::new(self, job, recipes, (Pass::Ahead, leeway, 1), ahead.clone());
            let copied = &ahead.blobs;
            let copies = blobs.into_iter().map(|(blob, row)| async move {
                let _room = round.admit(&Task::Blob(row.clone(), blob)).await;
                let (round, mut from) = (round.clone(), job.from.clone());
                self.with(|state| from.retain(|epoch| state.may_hold(&row, *epoch)));
                if is_coming() && !from.is_empty() {
                    let copy =
                        async move { round.move_blob(piece_of(&blob), &row, blob, &from).await };
                    if self.reach.apart(copy).await == Ok(true) {
                        self.reach.rare("a blob was copied ahead of the closing");
                        copied.lock().insert(blob);
                    }
                }
            });
            concurrently(BLOBS_AT_ONCE, copies).boxed().await;
            Ok::<_, crate::Error>(())
        };
        // The job is known a moment before its closing is read.
        let is_closing = |state: &State| {
            state.active_job().is_some_and(|(active, _)| active.below == job.below)
                && state.undrained().iter().any(|epoch| epoch.id() == job.below)
        };
        let until_over = || async {
            while let changes = self.reach.changed.get()
                && (is_coming() || self.with(is_closing))
            {
                self.clock().timeout(GRACE, self.reach.changed.wait_for(|it| *it != changes)).await;
            }
        };
        tokio::select! {
            biased;
            copied = copy_all => copied?,
            () = until_over().then(|()| self.clock().sleep(GRACE)) => {}
        }
        until_over().await;
        Ok(ahead)
    }
}
