//! The user's choices: what to keep on this device, and whether held deletions go.

use std::collections::HashSet;

use cranny_engine::databases::logs_of;
use cranny_format::{DocId, DocPath};

use crate::{
    Error, Evicted, Folder, Question, Result, Selection, SkipReason, Skipped, WaitReason, Waiting,
    database::holds_rows,
    disk::{Local, Stamp},
    folder::Shared,
    ignores::IGNORE_FILE,
    index::Record,
    plan::Wish,
    state::State,
    workers::offload,
};

/// Each path that waits to be evicted takes memory, and each slice ends with idle workers.
const EVICTED_AT_ONCE_MAX: usize = 50_000;

/// A synced file on this disk.
pub struct LocalCopy {
    path: DocPath,
    doc: DocId,
    /// The recorded file, if another has taken its place. Its user may have saved over it, or moved it.
    displaced: Option<Stamp>,
}

/// A command's wishes for files that were here. They end with it, or they would undo a later deletion.
struct Wishes<'a>(&'a Shared, Vec<DocPath>);

impl Drop for Wishes<'_> {
    fn drop(&mut self) {
        let wishes = &mut self.0.state.lock().wishes;
        for path in &self.1 {
            if wishes.get(path) == Some(&Wish::Get) {
                wishes.remove(path);
            }
        }
    }
}

impl Folder {
    /// What this device follows.
    pub fn selection(&self) -> Selection {
        Selection::clone(&self.0.state.lock().selection)
    }

    /// Whether this device has synced a copy of what is at a path.
    pub fn holds(&self, path: &DocPath) -> Result<bool> {
        Ok(self.0.index.record(path)?.is_some())
    }

    /// Whether the file at a path, or its database's log, is not as it was last synced. It looks nowhere else.
    pub fn has_unsaved_file(&self, path: &DocPath) -> Result<bool> {
        if !self.has_directory() {
            return Ok(false);
        }
        let tree = self.0.open_tree()?;
        let logs = logs_of(path).filter(|log| holds_rows(&tree, log));
        for path in logs.chain([path.clone()]) {
            let synced = self.0.index.record(&path)?.and_then(|record| record.file);
            let differs = match tree.look(&path) {
                Local::File(stamp) => synced.is_none_or(|copy| copy.stamp != stamp),
                Local::Blocked(_) => true,
                Local::Absent | Local::Folder { .. } => synced.is_some(),
            };
            if differs {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The paths at or below `scope` that have changes to save. It touches no store.
    #[boxed]
    pub async fn changed_within(&self, scope: &DocPath) -> Result<Vec<DocPath>> {
        self.0.state.lock().surveys.insert(Some(scope.clone()));
        self.counted().await?;
        Ok(self.0.state.lock().queued.keys().filter(|it| it.is_within(scope)).cloned().collect())
    }

    /// Reads the news, and saves what changed at or below `scope`. A folder that has been surveyed
    /// before is looked at nowhere else.
    #[boxed]
    pub async fn sync_within(&self, scope: Option<&DocPath>) -> Result<()> {
        self.0.space.refresh().await?;
        if !self.has_directory() {
            return Ok(());
        }
        let _driver = self.0.driver();
        self.0.state.lock().surveys.insert(scope.cloned());
        self.settle_within(scope).await?;
        // An upload that began while the file was being written has failed since, and would now wait.
        let is_put_off = !self.0.state.lock().restless.paths.is_empty();
        if is_put_off { self.settle_within(scope).await } else { Ok(()) }
    }

    /// [`Self::sync_within`] for one file. If that is surely as it was synced, it surveys nothing.
    #[boxed]
    pub async fn sync_file(&self, path: &DocPath) -> Result<()> {
        if !self.has_directory() {
            return self.sync_within(Some(path)).await;
        }
        let synced = self.0.index.record(path)?.and_then(|record| record.file);
        let expected = match synced {
            None => Some(Local::Absent),
            Some(copy) => copy.trusted.then_some(Local::File(copy.stamp)),
        };
        match Some(self.0.open_tree()?.look(path)) == expected && !self.has_unsaved_file(path)? {
            true => Ok(self.0.space.refresh().await?),
            false => self.sync_within(Some(path)).await,
        }
    }

    /// Fetches a document, or all those in a folder, and counts them. They stay in step until they
    /// are evicted. A local change at the same path is saved, never overwritten.
    #[boxed]
    pub async fn get(&self, path: &DocPath) -> Result<u64> {
        let (shared, _driver) = (&self.0, self.0.driver());
        if !shared.space.is_caught_up() {
            shared.space.refresh().await?;
        }
        let mut wanted: Vec<_> = match shared.space.entry(path)?.filter(|e| e.file.is_some()) {
            Some(entry) => vec![(entry.path, entry.version.doc)],
            None => shared
                .space
                .entries(Some(path))
                .map(|e| e.map(|e| (e.path, e.version.doc)))
                .collect::<Result<_, _>>()?,
        };
        let count = wanted.len() as u64;
        if count == 0 {
            return Err(Error::NotFound(path.clone()));
        }
        self.check_going()?;
        shared.space.note_holding([Some(path.clone())])?;
        if let Some((version, SkipReason::WouldRun)) = shared.index.failures()?.remove(path) {
            shared.state.lock().accepted.insert(version);
        }
        if count == 1 && self.settle_alone(path, Some(Wish::Get)).await? {
            return Ok(1);
        }
        let mut deleted = None;
        while !wanted.is_empty() {
            self.fetch(wanted.iter().map(|(path, _)| path.clone()).collect()).await?;
            // A round that began before any driver came only looks, and drops its wishes unmet.
            let unmet =
                wanted.iter().map(|(path, _)| path).filter(|it| self.holds(it) == Ok(false));
            let unmet = Vec::from_iter(unmet.cloned());
            let is_decided = |state: &State| {
                state.lingering.deadline().is_none()
                    || state.paused.is_some()
                    || !unmet.iter().any(|it| state.ignores.covers(it.as_str(), false))
            };
            shared.drive(|state| is_decided(state).then_some(Ok(()))).await?;
            self.fetch(unmet).await?;
            for (path, doc) in std::mem::take(&mut wanted) {
                let is_there = shared.space.entry(&path)?.is_some();
                if self.holds(&path)? || is_there && count > 1 {
                    continue;
                } else if is_there {
                    return Err(left_out(&path));
                }
                // Somebody has renamed or deleted it meanwhile.
                let live = shared.space.history(doc)?.into_iter().filter(|it| it.live);
                let mut names = Vec::from_iter(live.filter_map(|it| it.path));
                deleted = deleted.or(names.is_empty().then_some(path));
                names.retain(|it| shared.space.entry(it).is_ok_and(|it| it.is_some()));
                wanted.extend(names.into_iter().map(|name| (name, doc)));
            }
        }
        deleted.filter(|_| count == 1).map_or(Ok(count), |path| Err(Error::NotFound(path)))
    }

    /// Wishes for these paths, and waits until each has been dealt with.
    async fn fetch(&self, mut paths: Vec<DocPath>) -> Result<()> {
        let held = paths.iter().filter(|it| self.holds(it) == Ok(true));
        let _wishes = Wishes(&self.0, held.cloned().collect());
        self.wish(&paths, Wish::Get);
        let all = paths.clone();
        self.0
            .drive(|state| {
                while paths.pop_if(|path| !state.queue.contains(path)).is_some() {}
                if let Some((reason, _)) = state.paused.as_ref().filter(|_| state.round.is_none()) {
                    return Some(Err(Error::Paused(reason.clone())));
                }
                let is_failed = |path: &&DocPath| state.wishes.contains_key(*path);
                let Some(path) = paths.is_empty().then(|| all.iter().find(is_failed))? else {
                    return Some(Ok(()));
                };
                if let Some(reason) = state.waiting.get(path).copied() {
                    return Some(Err(Error::Waiting(Waiting { path: path.clone(), reason })));
                }
                match state.skipped.get(path.as_str()).cloned() {
                    Some(reason) => {
                        Some(Err(Error::Skipped(Skipped { path: path.to_string(), reason })))
                    }
                    None => state.failure.clone().map(Err),
                }
            })
            .await
    }

    /// Follows a folder or a file from now on, and fetches it. `None` is the whole space.
    #[boxed]
    pub async fn follow(&self, path: Option<&DocPath>) -> Result<()> {
        let _driver = self.0.driver();
        if let Some(path) = path
            && self.ignores(path)?
        {
            return Err(left_out(path));
        }
        self.check_going()?;
        self.0.space.note_holding([path.cloned()])?;
        if let Some(path) = path {
            // A rename that the user knew of must not bring an earlier eviction back here.
            let heads = self.0.space.devices().into_iter().map(|one| (one.id, one.sequence));
            self.0.index.set_followed_at(path, &heads.collect())?;
        }
        self.select(|selection| selection.set(path, true))?;
        self.0.state.lock().surveys.insert(path.cloned());
        self.settle_within(path).await?;
        let is_owed = |it: &Waiting| {
            it.reason == WaitReason::Lender && path.is_none_or(|path| it.path.is_within(path))
        };
        self.status().waiting.into_iter().find(is_owed).map_or(Ok(()), |it| Err(Error::Waiting(it)))
    }

    /// Whether the rules leave out what the space has at a path.
    pub fn ignores(&self, path: &DocPath) -> Result<bool> {
        let is_folder = self.0.space.entry(path)?.is_none_or(|entry| entry.file.is_none());
        self.keeps_back(path, is_folder)
    }

    /// Whether the user has paused the saving and fetching of files.
    pub fn is_paused(&self) -> Result<bool> {
        self.0.index.is_paused()
    }

    /// Whether the rules leave out a file or a folder at a path.
    pub fn keeps_back(&self, path: &DocPath, is_folder: bool) -> Result<bool> {
        if !self.has_directory() {
            return Ok(false);
        }
        let known = self.0.state.lock().ignores.clone();
        let changed = known.changed_for(&self.0.root, [path])?;
        Ok(changed.as_ref().unwrap_or(&known).covers(path.as_str(), is_folder))
    }

    /// Whether a folder, or one below it, has ignore rules of its own.
    pub fn has_rules_within(&self, folder: &DocPath) -> Result<bool> {
        if !self.has_directory() {
            return Ok(false);
        }
        let (known, prefix) = (self.0.state.lock().ignores.clone(), format!("{folder}/"));
        let own = DocPath::new(&format!("{prefix}{}", crate::IGNORE_FILE));
        let changed = known.changed_for(&self.0.root, &own)?;
        Ok(changed.as_ref().unwrap_or(&known).paths().any(|it| it.starts_with(&prefix)))
    }

    /// The synced files that the disk has at or below a path.
    #[boxed]
    pub async fn copies_within(&self, scope: &DocPath) -> Result<Vec<LocalCopy>> {
        let (shared, scope) = (self.0.clone(), scope.clone());
        offload(&*self.0.runtime, move || {
            let mut records = Vec::new();
            shared.index.each(Some(&scope), |path, record| {
                records.push((path, record.version.doc, record.file.map(|it| it.stamp)));
            })?;
            let tree = shared.open_tree()?;
            let copies = records.into_iter().filter_map(|(path, doc, was)| {
                let Local::File(stamp) = tree.look(&path) else { return None };
                Some(LocalCopy { path, doc, displaced: was.filter(|it| !it.is_same_file(&stamp)) })
            });
            Ok(copies.collect())
        })
        .await
    }

    /// Where this device holds those of [`Self::copies_within`] that others have since moved out of `scope`.
    #[boxed]
    pub async fn copies_moved_out(
        &self,
        scope: &DocPath,
        copies: Vec<LocalCopy>,
    ) -> Result<Vec<DocPath>> {
        let (shared, scope) = (self.0.clone(), scope.clone());
        offload(&*self.0.runtime, move || {
            let mut moved = Vec::new();
            for LocalCopy { path, doc, displaced } in copies {
                if shared.space.entry(&path)?.is_some_and(|entry| entry.version.doc == doc) {
                    continue;
                }
                let live = shared.space.history(doc)?.into_iter().filter(|one| one.live);
                for to in live.filter_map(|one| one.path).filter(|to| !to.is_within(&scope)) {
                    let held = shared.index.record(&to)?.filter(|held| held.version.doc == doc);
                    let was_moved_here =
                        |it: Stamp| displaced.is_some_and(|was| was.is_same_file(&it));
                    if held
                        .is_some_and(|held| !held.file.is_some_and(|it| was_moved_here(it.stamp)))
                    {
                        moved.push(to);
                    }
                }
            }
            Ok(moved)
        })
        .await
    }

    /// Stops following a folder or a file, saves what changed there, and removes the local copies
    /// that the stores hold. `None` is the whole space.
    #[boxed]
    pub async fn unfollow(&self, path: Option<&DocPath>) -> Result<Evicted> {
        self.remove_copies(path, false).await
    }

    /// [`Self::unfollow`], which reads each file from the stores first unless it `is_verified`.
    #[boxed]
    pub(crate) async fn remove_copies(
        &self,
        path: Option<&DocPath>,
        is_verified: bool,
    ) -> Result<Evicted> {
        let _driver = self.0.driver();
        self.check_going()?;
        let before = self.selection();
        let file = self.recorded_file(path)?;
        match &file {
            Some((file, _)) => self.0.unfollow_file(file)?,
            None => self.select(|selection| selection.set(path, false))?,
        }
        let after = self.selection();
        self.0.index.waive(|owed| path.is_none_or(|path| owed.is_within(path)))?;
        self.0.state.lock().withdraw_gets(path);
        if let Some(file) = file.filter(|_| self.is_large_and_unsurveyed())
            && self.not_served(std::slice::from_ref(&file)).await?.is_empty()
            && self.settle_alone(&file.0, Some(Wish::Evict)).await?
        {
            self.0.discard_partials(|other| *other != file.0)?;
            return Ok(Evicted { removed: 1, kept: Vec::new() });
        }
        match is_verified {
            // Beside a space of which nothing is followed, every file would need a look of its own.
            true => self.0.state.lock().looks_again = true,
            false => drop(self.0.state.lock().surveys.insert(path.cloned())),
        }
        if let Err(error) = self.settle_within(path).await {
            // Nothing is removed, so it stays followed, unless another choice has been made since.
            return self
                .select(|now| *now = if *now == after { before } else { now.clone() })
                .and(Err(error));
        }
        let mut held = self.recorded(path).await?;
        if let Some(record) = path.map(|path| self.0.index.record(path)).transpose()?.flatten() {
            // A database's logs go with it.
            let logs = self.0.space.partners(record.version)?;
            for log in path.into_iter().flat_map(logs_of) {
                let is_own =
                    self.0.index.record(&log)?.is_some_and(|it| logs.contains(&it.version));
                held.extend(is_own.then_some((log, true)));
            }
        }
        for slice in held.chunks(EVICTED_AT_ONCE_MAX) {
            let paths = match is_verified {
                true => Vec::from_iter(slice.iter().map(|(path, _)| path.clone())),
                false => self.replaceable(slice).await?,
            };
            self.wish(&paths, Wish::Evict);
            let settled = self.settle_within(path).await;
            self.0.state.lock().wishes.retain(|_, wish| *wish != Wish::Evict);
            settled?;
        }

        self.0.discard_partials(|other| path.is_some_and(|path| !other.is_within(path)))?;

        let files = |all: Vec<(DocPath, bool)>| all.into_iter().filter(|(_, is_file)| *is_file);
        let mut kept: Vec<_> = files(self.recorded(path).await?).map(|(path, _)| path).collect();
        let removed = files(held).count().saturating_sub(kept.len()) as u64;
        let state = self.0.state.lock();
        let skipped = state.skipped.keys().filter_map(|text| DocPath::new(text).ok());
        let unsaved = skipped.chain(state.queued.keys().cloned());
        kept.extend(unsaved.filter(|other| path.is_none_or(|path| other.is_within(path))));
        kept.sort();
        kept.dedup();
        Ok(Evicted { removed, kept })
    }

    /// A path with its record, if that is a file's and there is none below it.
    fn recorded_file(&self, path: Option<&DocPath>) -> Result<Option<(DocPath, Record)>> {
        let Some(path) = path else { return Ok(None) };
        let is_last = !self.0.index.has_any_from(&format!("{path}/"))?;
        let record = self.0.index.record(path)?.filter(|it| it.file.is_some() && is_last);
        Ok(record.map(|record| (path.clone(), record)))
    }

    /// Removes the local copy of a file or a folder. The space keeps it.
    #[boxed]
    pub async fn evict(&self, path: &DocPath) -> Result<Evicted> {
        self.unfollow(Some(path)).await
    }

    /// Publishes the deletions that the brake holds, and counts their files.
    #[boxed]
    pub async fn confirm_deletions(&self) -> Result<u64> {
        self.confirm_deletions_in(&Question::ANY).await
    }

    #[boxed]
    pub(crate) async fn confirm_deletions_in(&self, asked: &Question) -> Result<u64> {
        let _driver = self.0.driver();
        self.settle_asked(asked).await?;
        let count = {
            let state = &mut *self.0.state.lock();
            let is_meant = |path: &DocPath| asked.covers(path, None);
            // One that was overwritten first would be held anew at the next look.
            state
                .vanished
                .held()
                .iter()
                .filter(|it| is_meant(it))
                .for_each(|it| state.overwrites.settle(it));
            let saved = state.doubted_deletions().filter(|it| asked.names(it)).count() as u64;
            state.hindsight.confirm(asked);
            saved + state.vanished.confirm(is_meant)
        };
        self.0.store_hindsight()?;
        self.settle_asked(asked).await.map(|()| count)
    }

    /// Brings back the files whose deletion is held, and counts them.
    #[boxed]
    pub async fn undo_deletions(&self) -> Result<u64> {
        self.undo_deletions_in(&Question::ANY).await
    }

    #[boxed]
    pub(crate) async fn undo_deletions_in(&self, asked: &Question) -> Result<u64> {
        let _driver = self.0.driver();
        self.settle_asked(asked).await?;
        let (paths, count) = {
            let state = self.0.state.lock();
            let is_meant = |path: &&DocPath| asked.covers(path, None);
            let files = state.vanished.files_held().chain(state.doubted_deletions());
            let paths = state.vanished.held().iter().filter(is_meant).cloned();
            (Vec::from_iter(paths), files.filter(is_meant).count() as u64)
        };
        // These first, since they are remembered only while the others are held.
        let (passed, done) = self.undo_saved_deletions(asked).await?;
        self.wish(&paths, Wish::Get);
        self.settle_asked(asked).await?;
        done.check().map(|()| count + passed)
    }

    /// Fails if no file can be saved or fetched, before a command has changed anything.
    pub(crate) fn check_going(&self) -> Result<()> {
        match self.is_paused()? {
            true => Err(Error::Paused(crate::PAUSED.into())),
            false => self.0.open_tree().map(drop),
        }
    }

    pub(crate) fn wish(&self, paths: &[DocPath], wish: Wish) {
        let mut state = self.0.state.lock();
        state.wishes.extend(paths.iter().map(|path| (path.clone(), wish)));
        for path in paths {
            state.skipped.remove(path.as_str());
            state.waiting.remove(path);
        }
        state.queue.mark(paths.iter().cloned());
    }

    pub(crate) fn select(&self, change: impl FnOnce(&mut Selection)) -> Result<()> {
        self.0.select(change).map(drop)
    }

    /// The recorded paths in a subtree, each with whether it is a file.
    #[boxed]
    pub(crate) async fn recorded(&self, scope: Option<&DocPath>) -> Result<Vec<(DocPath, bool)>> {
        let (shared, scope) = (self.0.clone(), scope.cloned());
        offload(&*self.0.runtime, move || {
            let mut all = Vec::new();
            shared
                .index
                .each(scope.as_ref(), |path, record| all.push((path, record.file.is_some())))?;
            Ok(all)
        })
        .await
    }

    /// Uploads again the damaged documents that a check found and that this device has a good copy
    /// of, and returns their paths.
    #[boxed]
    pub async fn mend(&self, check: &cranny_engine::Check) -> Result<Vec<DocPath>> {
        let _driver = self.0.driver();
        self.settle().await?;
        let mut paths = Vec::new();
        for (path, version) in &check.damaged {
            let record = self.0.index.record(path)?;
            paths.extend(record.filter(|record| record.version == *version).map(|_| path.clone()));
        }
        self.wish(&paths, Wish::Upload);
        self.settle().await?;
        let damaged = HashSet::<_>::from_iter(&check.damaged);
        let is_still_damaged = |path: &DocPath| {
            let record = self.0.index.record(path).ok().flatten();
            record.is_none_or(|record| damaged.contains(&(path.clone(), record.version)))
        };
        paths.retain(|path| !is_still_damaged(path));
        Ok(paths)
    }
}

fn left_out(path: &DocPath) -> Error {
    Error::Invalid(format!("the ignore rules leave {path} out; see {IGNORE_FILE}"))
}
