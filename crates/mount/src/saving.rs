//! Saving each change in the spool, once.
//!
//! 1. The spool is committed, and the change is handed to the engine.
//! 2. The manifest enters this device's chain, in one transaction with a receipt for each change.
//! 3. Once the stores have acknowledged it, the spool lets go of the change, and then the receipt goes.
//!
//! A run that finds receipts goes on from step 3. Until then the spool has the bytes, for `salvage`.

use std::{io, sync::Arc, time::Duration};

use cranny_engine::{BlobKeeper, Change, Error, Outcome, Source, Space, Target, Written};
use cranny_format::Hash;
use futures::future::join_all;

use crate::{
    error::Result,
    rows::Row,
    spool::Snapshot,
    tree::{Job, Lane, Outgoing, Receipt},
    volume::Volume,
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

struct Spooled(Snapshot, Arc<dyn BlobKeeper>);

impl Source for Spooled {
    fn size(&self) -> u64 {
        self.0.size
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer).map_err(io::Error::other)
    }

    fn identity(&self) -> Option<Hash> {
        self.0.identity()
    }

    fn blob_keeper(&self) -> Option<Arc<dyn BlobKeeper>> {
        Some(self.1.clone())
    }
}

/// Each receipt, with whether the stores have its content.
fn judge(space: &Space, receipts: Vec<Receipt>) -> Result<Vec<(Receipt, bool)>> {
    let judged = |it: Receipt| Ok(space.is_whole(it.version).map(|is_whole| (it, is_whole))?);
    receipts.into_iter().map(judged).collect()
}

impl Volume {
    /// Saves a lane's changes as they come to rest.
    pub async fn keep_saving(self: &Arc<Self>, lane: Lane) -> Error {
        loop {
            let began = self.runtime.now();
            let is_due = self.tree.try_lock().is_none_or(|tree| tree.is_due());
            let saved = if is_due { self.save_next(lane, None).await } else { Ok(false) };
            let trouble =
                saved.as_ref().err().map(|error| format!("the mount cannot save: {error}"));
            self.troubles.lock().saving[lane as usize] = trouble;
            match saved {
                Ok(true) => {}
                // Programs wait while the drafts are looked through.
                Ok(false) => {
                    self.runtime
                        .sleep((10 * (self.runtime.now() - began)).clamp(LOOK_EVERY, RETRY_PAUSE))
                        .await
                }
                Err(_) => self.runtime.sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Saves every change so far that waits for nothing else.
    pub async fn save_all(self: &Arc<Self>) -> Result<()> {
        self.tree.lock().reconsider();
        if !self.reader.cache().is_confined() {
            self.offload(Self::confine_cache).await?;
        }
        let hurry = Some(self.runtime.now());
        loop {
            let saved = join_all(Lane::ALL.map(|lane| self.save_next(lane, hurry))).await;
            if !saved.into_iter().collect::<Result<Vec<_>>>()?.contains(&true) {
                return self.offload(Self::tidy).await;
            }
        }
    }

    /// Makes one save, and says whether there was anything to do.
    async fn save_next(self: &Arc<Self>, lane: Lane, hurry: Option<Duration>) -> Result<bool> {
        // Work on other threads keeps the turn, even if this future is dropped.
        let turn = Arc::new(self.lanes[lane as usize].clone().lock_owned().await);
        self.settle(lane, turn.clone()).await?;
        if self.folder.is_paused()? {
            return Ok(false);
        }
        self.settle_inherited(lane, turn.clone()).await?;
        let kept = turn.clone();
        let plan = self.offload(move |volume| {
            let _turn = kept;
            volume.ask_rules()?;
            let mut tree = volume.tree.lock();
            tree.free(lane);
            let plan = tree.plan(lane, hurry)?;
            drop(tree);
            if !plan.jobs.is_empty() {
                volume.spool.commit()?;
            }
            Ok(plan)
        });
        let plan = plan.await?;
        let (claims, changes): (Vec<_>, Vec<_>) =
            plan.jobs.into_iter().map(|job| (job.claim.clone(), self.change(job))).unzip();
        if !changes.is_empty() {
            let remember = |outcomes: &[Outcome]| {
                let receipts = claims.iter().zip(outcomes).filter_map(|(claim, it)| {
                    let Written { version, file } = *it.as_ref().ok()?;
                    Some(Receipt { claim: claim.clone(), version, file })
                });
                Row::Receipts(lane).with(&Vec::from_iter(receipts))
            };
            let saving = self.space.save_tied(changes, &plan.knots, || Ok(()), remember);
            let outcomes = Box::pin(saving).await?;
            let needs_bytes =
                |at: &usize| outcomes[*at].as_ref().err() == Some(&Error::NEEDS_BYTES);
            for (at, claim) in claims.iter().enumerate() {
                let Err(error) = &outcomes[at] else { continue };
                let mut knot = plan.knots.iter().filter(|it| it.contains(&at)).flatten();
                if needs_bytes(&at) {
                    self.tree.lock().note_need_of_body(claim.path());
                } else if !knot.any(needs_bytes) {
                    self.tree.lock().note_trouble(claim.path(), error.to_string());
                }
            }
            self.settle(lane, turn.clone()).await?;
            self.tree.lock().free(lane);
        }
        for (path, ino) in plan.need_bodies {
            if let Err(error) = self.copy_into_spool(ino).await {
                self.tree.lock().note_trouble(&path, error.to_string());
            }
        }
        Ok(plan.has_work)
    }

    fn change(&self, Job { claim, base, outgoing }: Job) -> Change {
        let path = claim.path().clone();
        let target = match outgoing {
            Outgoing::Deleted => Target::Deleted,
            Outgoing::Folder => Target::Folder(path),
            Outgoing::Copy(attributes, of) => Target::Copy { path, attributes, of },
            Outgoing::Bytes(attributes, bytes) => {
                let source = Arc::new(Spooled(bytes, self.reader.cache().clone()));
                Target::File { path, attributes, source }
            }
        };
        Change { base, target }
    }

    /// Takes step 3 for a lane's receipts, if it has any.
    async fn settle(self: &Arc<Self>, lane: Lane, turn: impl Send + 'static) -> Result<()> {
        let Some(receipts) = Row::Receipts(lane).get::<Vec<Receipt>>(&self.space)? else {
            return Ok(());
        };
        let written = self.space.status().written;
        self.space.flush().await?;
        if self.space.status().saved < written {
            return Err(Error::Waiting("the stores have not confirmed the last save").into());
        }
        let settled = self.offload(move |Self { space, tree, spool, .. }| {
            let (_turn, judged) = (turn, judge(space, receipts)?);
            tree.lock().accept(&judged)?;
            spool.commit()?;
            Row::Receipts(lane).remove(space)?;
            let tree = tree.lock();
            spool.mark_unsaved(tree.has_queued())
        });
        settled.await
    }

    /// Lets go of an earlier run's drafts whose receipts went with a newer copy of this home.
    async fn settle_inherited(
        self: &Arc<Self>,
        lane: Lane,
        turn: impl Send + 'static,
    ) -> Result<()> {
        if !self.tree.lock().has_inherited() {
            return Ok(());
        }
        self.space.recall_own_saves().await?;
        let settled = self.offload(move |Self { space, tree, inheriting, .. }| {
            let (_turn, _alone, mut receipts) = (turn, inheriting.lock(), Vec::new());
            let inherited = tree.lock().inherited(lane);
            for draft in inherited {
                receipts.extend(draft.find_receipt(space)?);
            }
            let judged = judge(space, receipts)?;
            tree.lock().accept_inherited(lane, &judged)
        });
        settled.await
    }

    /// Learns which of the new drafts stay on this device. The rules are files in the space's folder.
    pub fn ask_rules(&self) -> Result<()> {
        let paths = self.tree.lock().unjudged();
        for (path, is_folder) in paths {
            let is_ignored = self.folder.keeps_back(&path, is_folder)?;
            self.tree.lock().judge(&path, is_ignored);
        }
        Ok(())
    }
}
