//! Having a removal wait for the arrival that it depends on, in the space and on the disk. Nothing
//! here does I/O.
//!
//! A removal is quick and an arrival may take hours, or never end. A document depends on its own
//! move, and a conflict copy on the change that it lost to. Beyond that only names tell: a
//! repository packs its objects, and `take.wav` gives way to `take.flac` or `take.wav.gz`.
//! A file that an editor saved and its user renamed, with no look in between, has only its folder or its name left.
//!
//! Git's refs and index name its objects, so their old versions stay until those have arrived too.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use cranny_engine::databases::database_of;
use cranny_format::{DocId, DocPath};

use crate::{examine::ancestors, plan::Step, push::Outgoing, state::State};

/// How the names of the folders end in which a program keeps a repository.
const REPOSITORY_ENDINGS: [&str; 4] = [".git", ".hg", ".jj", ".svn"];

/// What files on their way may replace, going by names.
#[derive(Default)]
struct Successors<'a> {
    repositories: HashSet<&'a str>,
    /// The repositories to which objects are on their way.
    growing: HashSet<&'a str>,
    /// The new files' paths, less one or more extensions.
    stems: HashSet<&'a str>,
    /// The new files and the folders above them.
    wholes: HashSet<&'a str>,
}

impl<'a> Successors<'a> {
    /// Each path comes with whether it is new.
    fn of(paths: impl Iterator<Item = (&'a DocPath, bool)>) -> Self {
        let mut all = Self::default();
        for (path, is_new) in paths {
            all.repositories.extend(repository(path));
            all.growing.extend(repository(path).filter(|it| is_object(path, it)));
            all.stems.extend(stems(path).filter(|_| is_new));
            all.wholes.extend(wholes(path).filter(|_| is_new));
        }
        all
    }

    fn may_be_named_by(&self, path: &DocPath) -> bool {
        repository(path).is_some_and(|it| self.growing.contains(it) && !is_object(path, it))
    }

    fn may_replace(&self, gone: &DocPath) -> bool {
        repository(gone).is_some_and(|it| self.repositories.contains(it))
            || wholes(gone).chain(stems(gone).last()).any(|it| self.stems.contains(it))
            || stems(gone).any(|it| self.wholes.contains(it))
    }
}

/// The fetches that are due or under way, and the removals that wait for them.
#[derive(Default)]
pub struct Arrivals {
    /// Each with its document, and whether the path is new.
    paths: BTreeMap<DocPath, (DocId, bool)>,
    removals: BTreeMap<DocId, BTreeSet<DocPath>>,
    /// Whether some removal may have nothing left to wait for.
    has_news: bool,
}

impl Arrivals {
    pub fn expect(&mut self, path: &DocPath, doc: DocId, is_new: bool) {
        self.paths.insert(path.clone(), (doc, is_new));
    }

    /// Notes that nothing is on its way to a path.
    pub fn end(&mut self, path: &DocPath) {
        self.has_news |= self.paths.remove(path).is_some();
    }

    pub fn expects(&self, path: &DocPath) -> bool {
        self.paths.contains_key(path)
    }

    /// Takes back an expectation that nothing can have waited for yet.
    pub fn withdraw(&mut self, path: &DocPath) {
        self.paths.remove(path);
    }

    /// Gives a test of whether a document's removal from a path, or its fetch, has to wait. Unless
    /// `is_last`, there may be arrivals that nobody has looked at.
    pub fn holds_back(&self, is_last: bool) -> impl Fn(&DocPath, DocId, &Step) -> bool {
        let docs: HashSet<_> = self.paths.values().map(|(doc, _)| *doc).collect();
        let successors = Successors::of(self.paths.iter().map(|(path, (_, new))| (path, *new)));
        move |path, doc, step| {
            if *step == Step::Fetch {
                return successors.may_be_named_by(path);
            }
            let is_in_the_way = successors.wholes.contains(path.as_str())
                || ancestors(path).any(|above| self.paths.contains_key(&above));
            !is_in_the_way
                && (docs.contains(&doc)
                    || successors.may_replace(path)
                    || !is_last && repository(path).is_some())
        }
    }

    /// Has a removal come up again once an arrival ends, or with `is_early` in any case.
    pub fn postpone(&mut self, path: DocPath, doc: DocId, is_early: bool) {
        self.removals.entry(doc).or_default().insert(path);
        self.has_news |= is_early;
    }

    /// The paths that wait for a document to arrive elsewhere.
    pub fn leaving(&self, doc: DocId) -> impl Iterator<Item = &DocPath> {
        self.removals.get(&doc).into_iter().flatten()
    }

    /// Takes the removals, if there is news for them.
    pub fn take_due(&mut self) -> Vec<DocPath> {
        let due = std::mem::take(&mut self.has_news).then(|| std::mem::take(&mut self.removals));
        due.into_iter().flatten().flat_map(|(_, paths)| paths).collect()
    }
}

impl State {
    /// Postpones those of these deletions whose replacements are not saved yet, and returns the rest.
    /// One that ends a link, at one of the `linked` paths, waits for no new file that only may be its own.
    pub fn without_successors(
        &mut self,
        deletions: Vec<DocPath>,
        linked: &[DocPath],
    ) -> Vec<DocPath> {
        if deletions.is_empty() {
            return deletions;
        }
        let (successors, is_unsaved) = (self.successors(), |path: &DocPath| self.is_unsaved(path));
        let doubted = self.origins_of_halves();
        // A rename keeps a file's name, or its folder and extension.
        // A new file whose name tells what it replaces is no such one.
        let mut renamed =
            Vec::from_iter(self.shuffles.unexplained().filter(|it| self.is_on_its_way(it)));
        if !renamed.is_empty() {
            let gone = Successors::of(self.vanished.paths().map(|path| (path, true)));
            renamed.retain(|it| !gone.may_replace(it));
        }
        let (folders, names): (HashSet<_>, HashSet<_>) =
            renamed.iter().map(|it| ((it.parent(), extension(it)), it.file_name())).unzip();
        let (waiting, free): (Vec<_>, _) = deletions.into_iter().partition(|path| {
            let Some(gone) = self.vanished.get(path) else { return false };
            let moved_to = gone.stamp.and_then(|stamp| self.shuffles.place_of(&stamp));
            successors.may_replace(path)
                || gone.stamp.is_some()
                    && !linked.iter().any(|it| it == path || path.is_within(it))
                    && (folders.contains(&(path.parent(), extension(path)))
                        || names.contains(path.file_name()))
                || doubted.contains(path)
                || gone.origin.as_ref().is_some_and(is_unsaved)
                || moved_to
                    .is_some_and(|to| is_unsaved(to) || self.skipped.contains_key(to.as_str()))
        });
        waiting.into_iter().for_each(|path| self.vanished.postpone(path));
        free
    }

    /// Postpones those of these saves that may name objects which are not saved yet.
    pub fn keep_behind_objects(&mut self, pushes: &mut Vec<Outgoing>) {
        let is_plain = |one: &Outgoing| {
            one.case.step == Step::Save && one.moved_from.is_none() && !one.is_newcomer
        };
        if pushes.iter().any(|one| repository(&one.case.path).is_some()) {
            let successors = self.successors();
            let waits =
                |one: &mut Outgoing| is_plain(one) && successors.may_be_named_by(&one.case.path);
            let waiting = Vec::from_iter(pushes.extract_if(.., waits).map(|one| one.case.path));
            self.behind_objects.extend(waiting);
        }
    }

    fn successors(&self) -> Successors<'_> {
        let all = self.queued.iter().map(|(path, was_synced)| (path, !was_synced));
        Successors::of(all.filter(|(path, _)| self.is_on_its_way(path)))
    }

    fn is_on_its_way(&self, path: &DocPath) -> bool {
        self.is_unsaved(path) && !self.waiting.contains_key(path)
    }

    /// Whether a file is yet to be saved. One that waits for a deletion must not be waited for in turn.
    pub fn is_unsaved(&self, path: &DocPath) -> bool {
        self.queued.contains_key(path)
            && self.vanished.get(path).is_none()
            && !self.vanished.is_awaited_by(path)
            && database_of(path).is_none_or(|(main, _)| self.vanished.get(&main).is_none())
    }
}

/// Whether a file holds a repository's content, to which its other files refer.
pub fn is_object(path: &DocPath, repository: &str) -> bool {
    path.as_str()[repository.len()..].contains("/objects/")
}

/// The folder above a path in which a program keeps a repository, if there is one.
pub fn repository(path: &DocPath) -> Option<&str> {
    let mut above = wholes(path).filter(|it| it.len() < path.as_str().len());
    above.find(|folder| REPOSITORY_ENDINGS.iter().any(|ending| folder.ends_with(ending)))
}

/// Whether a file tells Git that a merge, a rebase or the like is under way.
pub fn is_of_git_operation(path: &DocPath) -> bool {
    let starts = ["rebase-", "sequencer", "MERGE_", "CHERRY_PICK_", "REVERT_", "BISECT_"];
    let inside = repository(path).and_then(|it| path.as_str().strip_prefix(&format!("{it}/")));
    inside.is_some_and(|name| starts.iter().any(|it| name.starts_with(it)))
}

/// The folders above a path, from the top, and then the path.
fn wholes(path: &DocPath) -> impl Iterator<Item = &str> {
    let text = path.as_str();
    text.match_indices('/').map(|(end, _)| &text[..end]).chain([text])
}

fn extension(path: &DocPath) -> Option<&str> {
    path.file_name().rsplit_once('.').map(|(_, it)| it)
}

/// A path with all its extensions taken off, and then with fewer and fewer.
fn stems(path: &DocPath) -> impl Iterator<Item = &str> {
    let (text, name) = (path.as_str(), path.file_name());
    let dots = name.match_indices('.').map(|(dot, _)| dot).filter(|dot| *dot > 0);
    dots.map(move |dot| &text[..text.len() - name.len() + dot])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_tell_what_a_new_file_may_replace() {
        for (new, gone, replaces) in [
            ("p/.git/objects/pack/a.pack", "p/.git/objects/12/34", true),
            ("p/.git/objects/pack/a.pack", "q/.git/objects/12/34", false),
            ("p/.git/objects/pack/a.pack", "p/notes.txt", false),
            ("a/take.wav.gz", "a/take.wav", true),
            ("a/take.flac", "a/take.wav", true),
            ("a/take.flac", "b/take.wav", false),
            ("photos.tar.gz", "photos/1.jpg", true),
            ("photos/1.jpg", "photos.tar.gz", true),
            ("photos/1.jpg", "photos/2.jpg", false),
            (".a", ".b", false),
        ] {
            let [new, gone] = [new, gone].map(|text| DocPath::new(text).unwrap());
            let successors = Successors::of([(&new, true)].into_iter());
            assert_eq!(successors.may_replace(&gone), replaces, "{new} and {gone}");
        }
    }
}
