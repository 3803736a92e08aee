//! A move onto a sole store, which may go back to a backup at any time and take the new copies with it.
//!
//! The stores that are being left keep all their copies until every piece is moved,
//! and the job's admin then empties them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    StoreId,
    content_only::Size,
    encode,
    manifest::{JOB_PIECES, Job},
};
use futures::FutureExt;
use parking_lot::Mutex;

use super::{Pass, Round};
use crate::{
    Batch, Result, Space,
    blobs::Recipes,
    state::State,
    tables::{self, Table},
    tasks::concurrently,
};

impl State {
    /// Whether a move has yet to empty the stores that leave this space with a single home.
    pub fn is_narrowing_to_one_store(&self) -> bool {
        self.is_narrowing_for(Size::Small)
    }
}

impl Space {
    /// For each size, the one store that stays, if a job moves such blobs off others too. Every device
    /// judges that alike.
    pub(super) fn last_stores_of(&self, job: &Job) -> BTreeMap<Size, StoreId> {
        let last_store = |size| {
            let [stays] = self.stratum(job.below).stores_for(size)[..] else { return None };
            let stores = self.reach.existing(&self.stores_for(size, job.from.clone()));
            (job.moves && stores.iter().any(|store| *store != stays)).then_some((size, stays))
        };
        Size::ALL.into_iter().filter_map(last_store).collect()
    }

    /// Releases the blobs in escrow that a job must not end without. A running admin of a crew may hold some of a
    /// later job's, or of pieces that others have reported, and sees to those in its own time.
    #[boxed]
    pub(crate) async fn release_deposits_of(&self, job: &Job) -> Result<()> {
        match job.helpers.len() > 1 && self.is_resident() && self.last_stores_of(job).is_empty() {
            true => self.release_ripe_deposits().await,
            false => self.release_deposits().await,
        }
    }

    /// Deletes what the helpers have spared, and notes each piece that is done. Each blob that the store
    /// which stays no longer shows is moved again first.
    #[boxed]
    pub(crate) async fn empty_leaving_stores(&self, job: &Job) -> Result<()> {
        let key = Table::Emptied.key(job.below);
        let emptied: BTreeSet<u16> = tables::get(&*self.db, &key)?.unwrap_or_default();
        let due = Vec::from_iter((0..JOB_PIECES).filter(|piece| !emptied.contains(piece)));
        if self.last_stores_of(job).is_empty() || due.is_empty() {
            return Ok(());
        }
        self.release_deposits().await?;
        let (key, emptied) = (&key, &Mutex::new(emptied));
        let round = &Round::new(
            self,
            job,
            Recipes::default(),
            (Pass::Last, super::Leeway::new(1, &self.reach).into(), 1),
            Arc::default(),
        );
        let pieces = self.tasks(job, &due)?.into_iter().map(|(piece, mut tasks)| async move {
            tasks.retain(|task| round.last_stores.contains_key(&task.kind()));
            round.confirm(piece, round.try_all(piece, tasks).await).await?;
            let mut emptied = emptied.lock();
            emptied.insert(piece);
            // A crash can only cost deletions that were not needed.
            Ok(self.db.write(Batch::from([(key.0.clone(), Some(encode(&*emptied)))]), false)?)
        });
        concurrently(JOB_PIECES.into(), pieces)
            .boxed()
            .await
            .into_iter()
            .collect::<Result<()>>()?;
        self.secure_way_in(job).await
    }
}
