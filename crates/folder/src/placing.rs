//! Changing the folder's files, once all that a job needs has arrived.
//!
//! The order survives a kill or a power loss at any point: downloads are made durable in the staging
//! directory, the index notes what is about to happen, names change and are made durable, and only
//! then does the index say that it happened. [`crate::intent`] finishes what was cut short.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use cranny_format::{DocPath, keys::ContentKey};

use crate::{
    Event, Result,
    disk::{Displaced, Staged, Stamp, Tree, Trouble, Witness},
    examine::{Case, ancestors},
    folder::Shared,
    index::{Edit, Record},
    intent,
    job::Report,
    plan::{Step, Wish},
    pull::Incoming,
    workers::map_all,
};

/// One change on its way.
struct Item {
    change: Incoming,
    /// The file that is to arrive.
    staged: Option<Arc<Staged>>,
    /// The file that has left for it, and goes back if it fails.
    left: Option<Displaced>,
}

/// The blocking half of a job.
struct Placing<'a> {
    shared: &'a Shared,
    tree: &'a Arc<Tree>,
    key: ContentKey,
    intent: u64,
    coming: &'a [DocPath],
    report: &'a mut Report,
    gone: Vec<Displaced>,
}

/// A path's new record, and the file that was pushed out.
type Placed = (Option<Record>, Option<Displaced>);

/// Makes changes, each with its download. `are_flushed` says whether those are durable already, and
/// the folders above what is `coming` later stay.
pub fn apply(
    shared: &Shared,
    tree: &Arc<Tree>,
    all: Vec<(Incoming, Option<Arc<Staged>>)>,
    are_flushed: bool,
    coming: &[DocPath],
    report: &mut Report,
) {
    if all.is_empty() {
        return;
    }
    let paths: Vec<_> = all.iter().flat_map(|(change, _)| change.paths()).collect();
    let downloads: Vec<_> = all.iter().filter_map(|(_, staged)| staged.clone()).collect();
    let items = all.into_iter().map(|(change, staged)| Item { change, staged, left: None });
    let intent = shared.next_intent.fetch_add(1, Relaxed);
    let folders = paths.iter().flat_map(ancestors).collect();
    shared.state.lock().unsettled_folders.insert(intent, folders);

    let mut placing = Placing {
        shared,
        tree,
        key: shared.space.content_key(),
        intent,
        coming,
        report,
        gone: Vec::new(),
    };
    let applied = placing.apply(items.collect(), are_flushed || downloads.is_empty());
    let gone = placing.gone;
    if let Err(error) = applied {
        (report.edits, report.events, report.settled) = Default::default();
        report.fail(paths, error);
    }
    match report.stranded {
        // That they are still staged is what shows that they never arrived.
        Some(_) => downloads.iter().for_each(|staged| staged.abandon()),
        None => drop(shared.state.lock().unsettled_folders.remove(&intent)),
    }
    report.displaced = (!gone.is_empty()).then(|| (tree.clone(), gone));
}

/// An intended edit. It names the old file as it is now, which may be a copy of the recorded one.
fn as_found(case: &Case, new: Option<Record>) -> Edit {
    let mut edit = case.edit(new);
    if let Some((copy, stamp)) =
        edit.old.as_mut().and_then(|it| it.file.as_mut()).zip(case.facts.stamp())
    {
        copy.stamp = stamp;
    }
    edit
}

impl Placing<'_> {
    fn apply(&mut self, mut items: Vec<Item>, are_flushed: bool) -> Result<()> {
        let (shared, tree) = (self.shared, self.tree);
        if !are_flushed {
            tree.flush_disk().map_err(|trouble| shared.disk_error(trouble))?;
        }
        tree.forget_writers();
        let reuses = items.iter().any(|item| item.change.is_reused);
        let mut witness = self.intend(&items, !reuses)?;

        // Removals come first, since a file may take the place of a folder or of another spelling.
        let mut taken = map_all(&items, |item| self.take_out(&item.change)).into_iter();
        items.retain_mut(|item| taken.next().flatten().is_none_or(|it| self.note_taken(item, it)));
        let fetches = items.iter().filter(|item| item.change.case.step == Step::Fetch);
        let arriving =
            Vec::from_iter(fetches.map(|item| &item.change.case.path).chain(self.coming));
        let removals = Vec::from_iter(items.iter().filter_map(|item| item.change.removal()));
        let folders = removals.iter().filter(|case| case.facts.stamp().is_none());
        let left = removals.iter().map(|case| &case.path);
        intent::prune(shared, tree, left, folders.map(|case| &case.path), &arriving);
        if reuses {
            witness = self.intend(&items, true)?;
        }

        let placed = map_all(&items, |item| self.place(item));
        let failed = items.iter().zip(&placed).filter(|(_, placed)| placed.is_err());
        intent::prune(shared, tree, failed.map(|(item, _)| &item.change.case.path), [], &[]);
        let mut undone = Vec::new();
        for (item, placed) in items.into_iter().zip(placed) {
            undone.extend(item.change.paths().filter(|_| placed.is_err()));
            self.note(item, placed);
        }
        tree.flush(&Vec::from_iter(&undone)).map_err(|trouble| shared.disk_error(trouble))?;
        shared.record(tree, &self.report.edits, Some(self.intent))?;
        self.report.stranded = None;
        witness.iter().for_each(|witness| tree.dismiss(witness));
        Ok(())
    }

    /// Notes what is about to happen, and whether every file that is to arrive `is_staged` by now.
    fn intend(&mut self, items: &[Item], is_staged: bool) -> Result<Option<Witness>> {
        let mut edits = Vec::new();
        for Item { change, staged, .. } in items {
            edits.extend(change.removal().map(|case| as_found(case, None)));
            let moved = change.moved_from.as_ref().and_then(|case| case.facts.stamp());
            let stamp = match change.case.step {
                Step::Fetch => staged.as_ref().and_then(|staged| staged.stamp()).or(moved),
                Step::Retouch => change.case.facts.stamp(),
                _ => continue,
            };
            edits.push(as_found(&change.case, self.record(&change.case, stamp, false)));
        }
        let has_files = is_staged && items.iter().any(|item| item.staged.is_some());
        let witness = has_files.then(|| self.tree.witness()).flatten();
        let name = |it: &Item| Some((it.change.case.path.clone(), it.staged.as_ref()?.name()?));
        let named = items.iter().filter(|_| has_files && !self.tree.is_on_local_disk());
        let staged = named.filter_map(name).collect();
        self.shared.index.intend(self.intent, &edits, witness.as_ref(), &staged)?;
        self.report.stranded = Some(self.intent);
        self.shared.grow_older(self.tree, true)?;
        Ok(witness)
    }

    /// Takes away the file that a change removes, if there is one.
    fn take_out(&self, change: &Incoming) -> Option<Result<Displaced, Trouble>> {
        let case = change.removal()?;
        let mut known = case.facts.known()?;
        // One that only gets another name loses nothing.
        known.hash.take_if(|_| change.is_reused);
        Some(match case.has_new_log(self.tree) {
            true => Err(Trouble::Changed),
            false => self.tree.displace(&case.path, &known, &self.key),
        })
    }

    /// Notes what came of that, and says whether the change can go on.
    fn note_taken(&mut self, item: &mut Item, displaced: Result<Displaced, Trouble>) -> bool {
        let Item { change, staged, left } = item;
        let Some(case) = change.removal() else { return true };
        match displaced {
            Ok(file) => {
                if change.is_reused {
                    *staged = Some(Staged::reuse(self.tree.clone(), &file).into());
                }
                *left = Some(file);
                true
            }
            Err(trouble) => {
                self.doubt(case, &trouble);
                self.report.troubles.push((case.path.clone(), trouble));
                self.report.again.extend(change.paths().filter(|path| *path != case.path));
                false
            }
        }
    }

    /// Changes one path, unless the change only removes.
    fn place(&self, Item { change, staged, .. }: &Item) -> Result<Option<Placed>, Trouble> {
        let case = &*change.case;
        let (path, old) = (&case.path, case.facts.stamp());
        let shown = case.facts.entry.as_ref().and_then(|entry| entry.file);
        let attributes = shown.map(|file| change.attributes(file));
        Ok(Some(match (&case.step, staged, old.zip(attributes)) {
            (Step::Remove | Step::Evict, ..) => return Ok(None),
            (Step::SetAside, ..) => {
                let files = case.with_logs().filter(|case| case.facts.stamp().is_some());
                self.tree.set_aside(path, &Vec::from_iter(files.map(|case| &case.path)))?;
                (None, None)
            }
            (Step::Fetch, ..) if case.has_new_log(self.tree) => return Err(Trouble::Changed),
            (Step::Retouch, _, Some((old, attributes))) => {
                let synced = case.facts.copy().map(|copy| copy.synced_mode(path));
                let new = self.tree.fitted(path, &old, synced, attributes);
                let stamp = self.tree.retouch(path, &old, new)?;
                // A write just before the new time was set would leave no trace in the stamp.
                (self.record(case, Some(stamp), false), None)
            }
            (_, Some(staged), _) => {
                let (stamp, displaced) =
                    staged.place(path, case.facts.known().as_ref(), &self.key)?;
                let written = staged.stamp().unwrap_or_default();
                let is_unwritten = stamp.is_unwritten_since(&written);
                let moved = attributes.filter(|_| change.is_reused);
                let (stamp, trusted) =
                    match moved.map(|it| self.tree.fitted(path, &stamp, None, it)) {
                        _ if !is_unwritten => (written, false),
                        // Not before it has its name, or a kill would leave it looking edited.
                        Some(new) if new != stamp.attributes() => {
                            (self.tree.retouch(path, &stamp, new).unwrap_or(stamp), false)
                        }
                        _ => (stamp, true),
                    };
                (self.record(case, Some(stamp), trusted), displaced)
            }
            _ => self.tree.make_folder(path).map(|()| (self.record(case, None, true), None))?,
        }))
    }

    fn note(&mut self, Item { change, left, .. }: Item, placed: Result<Option<Placed>, Trouble>) {
        let placed = match placed {
            Ok(placed) => placed,
            Err(trouble) => {
                self.doubt(&change.case, &trouble);
                if left.as_ref().is_none_or(|file| self.tree.put_back(file).is_ok()) {
                    return change.fail(self.shared, trouble, self.report);
                }
                self.report.troubles.push((change.case.path.clone(), trouble));
                self.gone.extend(left);
                return change.removal().into_iter().for_each(|case| self.note_removed(case));
            }
        };
        self.gone.extend(left.filter(|_| !change.is_reused));
        change.removal().into_iter().for_each(|case| self.note_removed(case));
        let Some((record, displaced)) = placed else { return };
        let (report, path) = (&mut *self.report, change.case.path.clone());
        self.gone.extend(displaced);
        for log in change.case.with_logs().skip(1) {
            report.edits.extend(record.is_none().then(|| log.edit(None)));
            report.again.push(log.path.clone());
        }
        if let Some(record) = &record {
            let from = change.moved_from.as_ref().filter(|_| change.is_reused);
            let from = from.map(|case| case.path.clone());
            report.events.push(Event::Fetched(record.item(&path, from)));
            report.settled.push(path);
        } else {
            // Nobody may be watching, and the file that was set aside has to be listed.
            let mut state = self.shared.state.lock();
            state.surveys.insert(path.parent());
            // Its record may have been all that kept the path in step.
            state.wishes.insert(path.clone(), Wish::Get);
            report.again.push(path);
        }
        report.edits.push(change.case.edit(record));
    }

    /// Has the next look read a file that was not as planned, whatever its stamp says.
    fn doubt(&self, case: &Case, trouble: &Trouble) {
        if *trouble == Trouble::Changed {
            let mut state = self.shared.state.lock();
            state.hashes.remove(&case.path);
            state.rereading.belied.insert(case.path.clone());
        }
    }

    fn note_removed(&mut self, case: &Case) {
        self.report.edits.push(case.edit(None));
        self.report.events.push(Event::Removed(case.path.clone()));
        self.report.settled.push(case.path.clone());
        self.report.again.extend(case.with_logs().skip(1).map(|log| log.path.clone()));
        if case.step == Step::Remove && case.facts.entry.is_some() {
            self.report.again.push(case.path.clone());
        }
    }

    fn record(&self, case: &Case, stamp: Option<Stamp>, trusted: bool) -> Option<Record> {
        let entry = case.facts.entry.as_ref()?;
        Some(Record::of(entry, self.shared.device, stamp.unwrap_or_default(), trusted))
    }
}
