//! Saving each change in the spool, once.
//!
//! 1. The spool is committed, and the change is handed to the engine.
//! 2. The manifest enters this device's chain, in one transaction with a receipt for each change.
//! 3. Once the stores have acknowledged it, the spool lets go of the change, and then the receipt goes.
//!
//! A run that finds receipts goes on from step 3. Until then the spool has the bytes, for `salvage`.

use std::{io, slice::from_ref, sync::Arc, time::Duration};

use cranny_engine::{BlobKeeper, Change, Error, Outcome, Source, Space, Target, Written};
use cranny_folder::Folder;
use cranny_format::Hash;
use futures::future::join_all;

use crate::{
    error::Result,
    rows::Row,
    spool::Snapshot,
    tree::{Finding, Job, Lane, Outgoing, RECALLED_BYTES_MIN, Receipt, Sending},
    volume::Volume,
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

struct Spooled {
    bytes: Snapshot,
    cache: Arc<dyn BlobKeeper>,
    folder: Folder,
    sending: Arc<Sending>,
}

impl Source for Spooled {
    fn size(&self) -> u64 {
        self.bytes.size
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.bytes.read_at(offset, buffer).map_err(io::Error::other)
    }

    fn identity(&self) -> Option<Hash> {
        self.bytes.identity()
    }

    fn is_wanted(&self) -> bool {
        // The rules are read just once for all the small files, at the signing.
        let is_small = self.bytes.size < RECALLED_BYTES_MIN;
        !self.sending.is_withdrawn()
            && (is_small || are_allowed(&self.folder, from_ref(&self.sending)))
    }

    fn blob_keeper(&self) -> Option<Arc<dyn BlobKeeper>> {
        Some(self.cache.clone())
    }
}

/// Whether the ignore rules, as they stand now, let these changes be published.
fn are_allowed(folder: &Folder, all: &[Arc<Sending>]) -> bool {
    let ruled = all.iter().flat_map(|it| it.ruled_paths().into_iter().map(|path| (path, it.size)));
    let ruled = Vec::from_iter(ruled);
    ruled.is_empty()
        || folder.rules_for(ruled.iter().map(|(path, _)| path)).is_ok_and(|rules| {
            ruled.iter().all(|(path, size)| rules.allow(path.as_str(), size.is_none()))
        })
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
        // A lifted rule counts once the folder has been looked at. Its own status says if that fails.
        self.offload(|volume| volume.ask_rules(false)).await?;
        if self.tree.lock().has_rules_in_doubt() {
            let _ = self.folder.scan().await;
        }
        let began = self.runtime.now();
        loop {
            // A copy may have yet to bring its rules.
            let is_filling = self.tree.lock().is_filling(began);
            let saved = join_all(Lane::ALL.map(|lane| self.save_next(lane, Some(began)))).await;
            match (saved.into_iter().collect::<Result<Vec<_>>>()?.contains(&true), is_filling) {
                (true, _) => {}
                (false, true) => self.runtime.sleep(LOOK_EVERY).await,
                (false, false) => return self.offload(Self::tidy).await,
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
        if !self.space.may_save() && self.space.is_caught_up() {
            let set_aside = self.offload(move |volume| {
                let (_turn, mut tree) = (kept, volume.tree.lock());
                tree.free(lane);
                tree.set_aside()
            });
            return set_aside.await.map(|()| false);
        }
        let plan = self.offload(move |volume| {
            let _turn = kept;
            volume.ask_rules(false)?;
            let rewrites = volume.tree.lock().rewrites();
            for rewrite in rewrites {
                let is_same = rewrite.is_same(&volume.space.content_key());
                volume.tree.lock().settle_rewrite(rewrite, is_same)?;
            }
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
        if !plan.jobs.is_empty() {
            let sent = tokio::select! {
                sent = self.send(lane, plan.jobs, &plan.knots) => sent,
                // What was sent of a large file is not sent again.
                () = self.until_paused() => Ok(()),
            };
            if Row::Receipts(lane).get::<Vec<Receipt>>(&self.space)?.is_none() {
                self.tree.lock().free(lane);
            }
            sent?;
            self.settle(lane, turn.clone()).await?;
            self.tree.lock().free(lane);
        }
        for (path, ino) in plan.need_bodies {
            let copied = tokio::select! {
                biased;
                () = self.until_paused() => break,
                copied = self.copy_into_spool(ino) => copied,
            };
            if let Err(error) = copied {
                self.tree.lock().note_trouble(&path, error.to_string());
            }
        }
        Ok(plan.has_work)
    }

    /// Takes steps 1 and 2.
    async fn send(&self, lane: Lane, jobs: Vec<Job>, knots: &[Vec<usize>]) -> Result<()> {
        let (claims, all): (Vec<_>, Vec<_>) =
            jobs.iter().map(|job| (job.claim.clone(), job.sending.clone())).unzip();
        let confirm = || {
            let is_due = self.folder.is_paused().is_ok_and(|it| !it);
            (is_due && are_allowed(&self.folder, &all)).then_some(()).ok_or(Error::UNWANTED)
        };
        let remember = |outcomes: &[Outcome]| {
            let receipts = claims.iter().zip(outcomes).filter_map(|(claim, it)| {
                let Written { version, file } = *it.as_ref().ok()?;
                Some(Receipt { claim: claim.clone(), version, file })
            });
            Row::Receipts(lane).with(&Vec::from_iter(receipts))
        };
        let changes = jobs.into_iter().map(|job| self.change(job)).collect();
        // A ruling may be as old as an outage.
        let saving = async {
            confirm()?;
            self.space.save_tied(changes, knots, confirm, remember).await
        };
        let outcomes = match Box::pin(saving).await {
            Err(error) if error == Error::UNWANTED => {
                self.tree.lock().reconsider();
                self.runtime.sleep(LOOK_EVERY).await;
                return Ok(());
            }
            outcomes => outcomes?,
        };
        let is = |at: usize, error| outcomes[at].as_ref().err() == Some(&error);
        let is_no_failure = |at: &usize| is(*at, Error::NEEDS_BYTES) || is(*at, Error::UNWANTED);
        for (at, claim) in claims.iter().enumerate() {
            let Err(error) = &outcomes[at] else { continue };
            let knot = knots.iter().filter(|it| it.contains(&at)).flatten();
            if is(at, Error::NEEDS_BYTES) {
                self.tree.lock().note_need_of_body(claim.path());
            } else if !knot.chain([&at]).any(is_no_failure) {
                self.tree.lock().note_trouble(claim.path(), error.to_string());
            }
        }
        Ok(())
    }

    fn change(&self, Job { claim, base, outgoing, sending }: Job) -> Change {
        let path = claim.path().clone();
        let target = match outgoing {
            Outgoing::Deleted => Target::Deleted,
            Outgoing::Folder => Target::Folder(path),
            Outgoing::Copy(attributes, of) => Target::Copy { path, attributes, of },
            Outgoing::Bytes(attributes, bytes) => {
                let (cache, folder) = (self.reader.cache().clone(), self.folder.clone());
                let source = Arc::new(Spooled { bytes, cache, folder, sending });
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
        self.space.vouch_for_queue().await?;
        if self.space.status().saved < written {
            return Err(Error::Waiting("the stores have not confirmed the last save").into());
        }
        let settled = self.offload(move |Self { space, tree, spool, .. }| {
            let (_turn, judged) = (turn, judge(space, receipts)?);
            tree.lock().accept(&judged)?;
            tree.lock().note_written();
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
        let settled =
            self.offload(move |volume @ Self { space, folder, tree, inheriting, .. }| {
                volume.ask_rules(false)?;
                let (_turn, _alone, mut receipts) = (turn, inheriting.lock(), Vec::new());
                let (inherited, mut outdated) = (tree.lock().inherited(lane), Vec::new());
                for draft in inherited {
                    match draft.look_up(folder)? {
                        Finding::Saved(receipt) => receipts.push(receipt),
                        Finding::Outdated(path) => outdated.push(path),
                        Finding::Unsaved => {}
                    }
                }
                let judged = judge(space, receipts)?;
                tree.lock().accept_inherited(lane, &judged, &outdated)
            });
        settled.await
    }

    /// Learns which of the new drafts, or of `all`, stay on this device. The rules are files in the space's folder.
    pub fn ask_rules(&self, all: bool) -> Result<()> {
        let paths = self.tree.lock().to_rule_on(all);
        if paths.is_empty() {
            return Ok(());
        }
        let rules = self.folder.rules_for(&paths)?;
        paths.iter().try_for_each(|path| self.tree.lock().rule_on(path, &rules))?;
        if all { self.tree.lock().uncover_ignored() } else { Ok(()) }
    }
}
