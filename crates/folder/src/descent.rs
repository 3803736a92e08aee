//! Showing that a saved file comes from its document's last version, so that a link may follow it.
//!
//! A write in place does. A new file may be an editor's save, or another file that was moved there
//! and then saved, and only its content can tell.

use std::sync::Arc;

use cranny_engine::{COMPARED_BYTES_MAX, Likeness, Revision, VersionRef};
use cranny_format::{DocPath, document::Descent};

use crate::{
    Result,
    disk::{Stamp, Tree},
    folder::Shared,
    index::Record,
    past::lineage::each_history,
    plan::Step,
    push::Outgoing,
    state::State,
    workers::offload,
};

impl Shared {
    /// Marks the saves that a link may not follow, and finds the linked files among the new names.
    #[boxed]
    pub async fn trace_descent(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        pushes: &mut [Outgoing],
    ) -> Result<()> {
        let linked = self.space.linked_docs();
        for push in pushes.iter_mut().filter(|push| is_plain_save(push)) {
            let facts = &push.case.facts;
            let (Some(record), Some(copy), Some(stamp)) =
                (&facts.record, facts.copy(), facts.stamp())
            else {
                continue;
            };
            if self.is_written_in_place(tree, stamp, copy.stamp)? {
                continue;
            }
            // It is left to a keeper, should there be a link that this device has yet to hear of.
            push.descent = Descent::Unchecked;
            if linked.contains(&record.version.doc) {
                let file = vec![(push.case.path.clone(), stamp)];
                push.descent = match self.compare(tree, file, record).await?.pop() {
                    Some(Likeness::Unlike) => Descent::Doubted,
                    Some(_) => Descent::Shown,
                    None => Descent::Unchecked,
                };
            }
        }
        for (from, record) in self.vanished_linked()? {
            self.find_heir(tree, pushes, from, record).await?;
        }
        Ok(())
    }

    /// The linked files that have vanished, and were not seen elsewhere.
    pub fn vanished_linked(&self) -> Result<Vec<(DocPath, Record)>> {
        let mut found = Vec::new();
        if self.state.lock().vanished.files().next().is_none() {
            return Ok(found);
        }
        for doc in self.space.linked_docs() {
            let live = self.space.history(doc)?.into_iter().filter(|one| one.live);
            for path in live.filter_map(|one| one.path) {
                let is_lost = {
                    let state = self.state.lock();
                    let stamp = state.vanished.get(&path).and_then(|gone| gone.stamp);
                    stamp.is_some_and(|it| state.shuffles.place_of(&it).is_none())
                };
                let record = if is_lost { self.index.record(&path)? } else { None };
                found.extend(record.filter(|it| it.version.doc == doc).map(|it| (path, it)));
            }
        }
        Ok(found)
    }

    /// Lets a new file continue one that has vanished from its folder, if it alone is nearly the same.
    /// An editor's save and a rename leave no other trace. But so does another letter from the same form,
    /// so the link waits until the file is shared under its old name.
    async fn find_heir(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        pushes: &mut [Outgoing],
        from: DocPath,
        record: Record,
    ) -> Result<()> {
        let (mut places, mut files, mut bytes) = (Vec::new(), Vec::new(), 0);
        let size = record.file.map_or(0, |copy| copy.info.size);
        for (at, push) in pushes.iter().enumerate().filter(|(_, push)| is_plain_save(push)) {
            let case = &push.case;
            let is_new = case.facts.record.is_none() && push.succeeds.is_none();
            if let Some(stamp) = case.facts.stamp()
                && is_new
                && case.path.parent() == from.parent()
                && (size / 2..size * 2).contains(&stamp.size)
                && !self.is_older_than(tree, stamp, &record)
                && bytes + stamp.size <= COMPARED_BYTES_MAX
            {
                bytes += stamp.size;
                places.push(at);
                files.push((case.path.clone(), stamp));
            }
        }
        if !files.is_empty() {
            let found = places.into_iter().zip(self.compare(tree, files, &record).await?);
            if let [(at, _)] = Vec::from_iter(found.filter(|(_, it)| *it == Likeness::Close))[..] {
                pushes[at].succeeds = Some((from, record));
                pushes[at].descent = Descent::Doubted;
            }
        }
        Ok(())
    }

    /// Whether two stamps are surely of one file. Without a time of birth, an inode's number may have
    /// gone to another, except where a driver counts them up, as for FAT, and then for one mount.
    fn is_written_in_place(&self, tree: &Tree, new: Stamp, old: Stamp) -> Result<bool> {
        if new.born_ns != 0 || !new.is_same_file(&old) {
            return Ok(new.is_same_file(&old));
        }
        let mount = tree.counting_mount();
        Ok(mount.is_some() && mount == self.index.mount()?)
    }

    /// Notes that a survey has found every recorded file under its recorded number.
    pub fn note_mount(&self, tree: &Tree) {
        if let Some(mount) = tree.counting_mount()
            && self.index.mount().is_ok_and(|known| known != Some(mount))
        {
            // Without it, content decides.
            let _ = self.index.set_mount(mount);
        }
    }

    /// Gives nothing if it would have to wait for another device, as a save must not.
    async fn compare(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        files: Vec<(DocPath, Stamp)>,
        old: &Record,
    ) -> Result<Vec<Likeness>> {
        let (shared, tree, count) = (self.clone(), tree.clone(), files.len());
        let gather = move || {
            let read = |(path, stamp): &(DocPath, Stamp)| {
                let bytes =
                    (stamp.size <= COMPARED_BYTES_MAX).then(|| tree.head(path, stamp, stamp.size));
                bytes.filter(|bytes| bytes.len() as u64 == stamp.size)
            };
            let made_ns = files.iter().map(|(_, stamp)| stamp.made_ns()).min().unwrap_or(0);
            Ok((files.iter().map(read).collect::<Option<Vec<_>>>(), shared.rivals(made_ns)?))
        };
        let (Some(contents), rivals) = offload(&*self.runtime, gather).await? else {
            return Ok(vec![Likeness::Unlike; count]);
        };
        match self.space.compare(contents, old.version, &rivals).await {
            Err(error) if error.is_waiting() => Ok(Vec::new()),
            compared => Ok(compared?),
        }
    }

    /// The versions whose files may have been moved to make one at this time: those that are no longer
    /// on the disk as they were, and those that were replaced here or deleted anywhere since.
    fn rivals(&self, made_ns: i64) -> Result<Vec<VersionRef>> {
        let (mut all, since) = (Vec::new(), u64::try_from(made_ns / 1_000_000_000).unwrap_or(0));
        let changed = Vec::from_iter(self.state.lock().queued.keys().cloned());
        for path in changed {
            all.extend(self.index.record(&path)?.map(|record| record.version));
        }
        let is_since = |it: &&Revision| {
            it.live && it.seen_at >= since && (it.author == self.device || it.path.is_none())
        };
        each_history(&self.space, |history| {
            for one in history.iter().filter(is_since) {
                all.extend(one.parents.iter().map(|id| VersionRef { id: *id, ..one.version }));
            }
        })?;
        Ok(all)
    }
}

impl State {
    /// Postpones the deletion of a linked file, if that is `due`, while a new file beside it is unsaved.
    pub fn wait_for_heir(&mut self, gone: &DocPath, due: &mut Vec<DocPath>) {
        let may_be_heir = |(path, was_synced): (&DocPath, &bool)| {
            !was_synced
                && path.parent() == gone.parent()
                && self.is_unsaved(path)
                && !self.waiting.contains_key(path)
        };
        if due.contains(gone) && self.queued.iter().any(may_be_heir) {
            due.retain(|path| path != gone);
            self.vanished.postpone(gone.clone());
        }
    }
}

/// Whether it saves a file that is not known to have come from another path.
fn is_plain_save(push: &Outgoing) -> bool {
    push.case.step == Step::Save && !push.is_newcomer && push.moved_from.is_none()
}
