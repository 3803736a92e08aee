//! Fetching or evicting one file of a large folder that this run has not surveyed.
//!
//! It is only for a file that nothing else can have a bearing on: the disk has it as it was last synced,
//! and no other path has its document. Whatever is less plain, or goes wrong, is left to a survey.

use std::sync::Arc;

use cranny_engine::databases::database_of;
use cranny_format::{
    DocPath,
    enrolment::Role,
    limits::{PATH_BYTES_MAX, PATH_PART_BYTES_MAX},
};
use tokio::sync::oneshot;

use crate::{
    Folder, Result,
    adoption::Past,
    disk::{Local, Tree},
    examine::{Examiner, Finding},
    folder::Shared,
    ignores::Ignores,
    job::{Job, Report, Work},
    plan::{Step, Wish},
    pull,
    state::State,
    tally,
    workers::offload,
};

/// A folder with fewer files is surveyed in no time, which brings its other files in step too.
const FILES_MIN: u64 = if cfg!(test) { 200 } else { 10_000 };

/// A larger download is worth a survey, which may find its bytes on the disk.
const FETCHED_BYTES_MAX: u64 = 32 << 20;

/// What a conflict copy's name adds to its file's stem, and the most bytes that come to.
const CONFLICT_MARK: &str = ".conflict-";
const CONFLICT_BYTES_MAX: usize = 64;

/// What one file needs.
enum Need {
    Nothing,
    Job(Job),
    Survey,
}

impl Folder {
    /// Brings one file in step, or meets a wish for it. `false` means that this takes a survey.
    #[boxed]
    pub(crate) async fn settle_alone(&self, path: &DocPath, wish: Option<Wish>) -> Result<bool> {
        if !self.is_large_and_unsurveyed() {
            return Ok(false);
        }
        let (folder, path, (done, result)) = (self.clone(), path.clone(), oneshot::channel());
        let work = async move { drop(done.send(folder.in_place_of_round(path, wish).await)) };
        self.0.runtime.spawn(Box::pin(work));
        result.await.unwrap_or(Err(cranny_engine::Error::Closed.into()))
    }

    /// Whether a survey, which would be this run's first, can find nothing to save at a path.
    pub(crate) fn spares_survey(&self, path: &DocPath) -> Result<bool> {
        let tree = self.is_large_and_unsurveyed().then(|| self.0.open_tree().ok()).flatten();
        let Some(tree) = tree.filter(Tree::stamps_every_write) else { return Ok(false) };
        Ok(self.rules_if_plain(&tree, path)?.is_some())
    }

    pub(crate) fn is_large_and_unsurveyed(&self) -> bool {
        self.has_directory()
            && self.0.state.lock().is_unsurveyed()
            && tally::entries(&self.0.root) >= FILES_MIN
    }

    async fn in_place_of_round(self, path: DocPath, wish: Option<Wish>) -> Result<bool> {
        let shared = &self.0;
        {
            let mut state = shared.state.lock();
            if !state.is_unsurveyed() {
                return Ok(false);
            }
            state.round = Some(false);
            state.wishes.extend(wish.map(|wish| (path.clone(), wish)));
        }
        let (folder, file) = (self.clone(), path.clone());
        let is_done = match offload(&*shared.runtime, move || folder.need_of(&file)).await {
            Ok(Need::Nothing) => Ok(true),
            Ok(Need::Job(job)) => shared.finish_alone(&path, job.run(shared).await),
            // The survey says what is wrong, in the usual words.
            Ok(Need::Survey) | Err(_) => Ok(false),
        };
        let mut state = shared.state.lock();
        state.round = None;
        // Another caller's wish has marked the path too.
        if !state.queue.contains(&path) {
            state.wishes.remove(&path);
        }
        drop(state);
        shared.wake.notify_waiters();
        is_done
    }

    fn need_of(&self, path: &DocPath) -> Result<Need> {
        let (shared, tree) = (&*self.0, Arc::new(self.0.open_tree()?));
        let Some(rules) = self.rules_if_plain(&tree, path)? else { return Ok(Need::Survey) };
        let examiner = Examiner {
            shared,
            tree: &tree,
            selection: self.selection().into(),
            ignores: rules.into(),
            writable: shared.space.role() >= Role::Writer,
            acting: true,
            past: Past::default(),
            now: shared.runtime.now(),
        };
        let Some(Finding::Case(case)) = examiner.examine(std::slice::from_ref(path))?.pop() else {
            return Ok(Need::Survey);
        };
        let case = examiner.within_disks_means(case);
        let is_file = case.facts.entry.as_ref().is_some_and(|it| it.file.is_some());
        match case.step {
            _ if !is_file || case.facts.ignored || case.database.is_some() => {
                return Ok(Need::Survey);
            }
            Step::Rest => return Ok(Need::Nothing),
            Step::Fetch | Step::Evict => {}
            _ => return Ok(Need::Survey),
        }
        let changes = pull::pair_up(&tree, vec![case]);
        let bytes = changes.iter().map(pull::Incoming::size).sum();
        if bytes > FETCHED_BYTES_MAX || changes.iter().any(|it| it.needs_loan(shared)) {
            return Ok(Need::Survey);
        }
        let (work, claimed) = (Work::Pull(changes), Vec::new());
        Ok(Need::Job(Job { tree, work, claimed, loans: Vec::new(), bytes }))
    }

    /// The ignore rules, if neither they, the folder nor this path leave a survey anything to judge.
    fn rules_if_plain(&self, tree: &Tree, path: &DocPath) -> Result<Option<Ignores>> {
        let Shared { index, root, .. } = &*self.0;
        if !self.0.is_as_left(tree)? || !self.0.stands_alone(path)? {
            return Ok(None);
        }
        let expected = match index.record(path)? {
            None => Some(Local::Absent),
            Some(record) => record.file.filter(|it| it.trusted).map(|it| Local::File(it.stamp)),
        };
        let Some(rules) = index.rules()?.pop().map(|text| Ignores::parse(text, root)) else {
            return Ok(None);
        };
        let is_plain = expected == Some(tree.look(path))
            && !self.has_unsaved_file(path)?
            && matches!(rules.changed_for(root, [path]), Ok(None));
        Ok(is_plain.then_some(rules))
    }
}

impl Shared {
    /// Whether the last run has left nothing unfinished, and no backup has come since.
    fn is_as_left(&self, tree: &Tree) -> Result<bool> {
        let (Self { index, space, .. }, Ok(dating)) = (self, tree.dating()) else {
            return Ok(false);
        };
        Ok(space.is_caught_up()
            && space.saved() == space.written()
            && space.forgotten_after()?.is_none()
            && index.ages()?.contains(&dating.age)
            && dating.copied_at_ns.is_none()
            && index.adopting()?.is_none()
            && index.restore()?.is_none()
            && !index.is_unchecked()?
            && index.owed()?.is_empty())
    }

    /// Whether a path has one document and no conflict, and no other path has a record of that document.
    fn stands_alone(&self, path: &DocPath) -> Result<bool> {
        let (text, record) = (path.as_str(), self.index.record(path)?);
        let entries = self.space.entries_at(path)?;
        let shown = entries.iter().map(|it| it.version.doc);
        let mut docs = Vec::from_iter(shown.chain(record.map(|it| it.version.doc)));
        docs.dedup();
        if docs.len() > 1
            || entries.iter().any(|it| it.path != *path || !it.twins.is_empty())
            || database_of(path).is_some()
            || text.contains(CONFLICT_MARK)
            || path.file_name().len() + CONFLICT_BYTES_MAX > PATH_PART_BYTES_MAX
            || text.len() + CONFLICT_BYTES_MAX > PATH_BYTES_MAX
        {
            return Ok(false);
        }
        let stems = [text, text.rsplit_once('.').map_or(text, |it| it.0)];
        let copies = stems.map(|stem| format!("{stem}{CONFLICT_MARK}"));
        for start in copies.into_iter().chain([format!("{text}/")]) {
            if self.index.has_any_from(&start)? {
                return Ok(false);
            }
        }
        for doc in docs {
            for other in self.space.history(doc)?.into_iter().filter_map(|it| it.path) {
                if other != *path && self.index.record(&other)?.is_some() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Takes in what the job did, and leaves its troubles for a round to meet again.
    fn finish_alone(&self, path: &DocPath, report: Report) -> Result<bool> {
        let Report { edits, events, settled, failed, stranded, displaced, .. } = report;
        let mut state = self.state.lock();
        let done = Report { edits, events, stranded, displaced, ..Report::default() };
        state.finish(done, self.runtime.now());
        let untallied = std::mem::take(&mut state.untallied);
        drop(state);
        tally::toggle(&self.root, &untallied);
        self.discard_displaced(None);
        match failed {
            Some((_, error)) if error.is_transient() || error.is_fatal() => Err(error),
            _ => Ok(settled.contains(path)),
        }
    }
}

impl State {
    fn is_unsurveyed(&self) -> bool {
        !self.loaded
            && !self.is_watching
            && self.round.is_none()
            && self.paused.is_none()
            && !self.is_halted()
            && self.transfers.is_empty()
            && self.stranded.is_empty()
            && self.unsaved.is_empty()
    }
}
