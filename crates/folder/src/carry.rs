//! Having the user's choices of what to keep follow the folders that they were made for.
//!
//! The space knows only files, so a folder's rename is inferred: its files have turned up, under the
//! same names, in a folder that held nothing before. So whoever renames a folder saves a move into it
//! before any file that is new there.

use std::collections::{BTreeMap, HashMap, HashSet};

use cranny_engine::{Entry, Revision};
use cranny_format::{DocId, DocPath};

use crate::{
    Result, Selection,
    examine::{Case, ancestors},
    folder::Shared,
    past::lineage::made_at,
    plan::Step,
    push::Outgoing,
};

/// How far apart the parts of one rename may be saved, in seconds.
const RENAME_SECONDS_MAX: u64 = 3600;

/// A document that has moved out from under a choice, to where the opposite holds.
struct Escape {
    /// The file or folder that the choice names.
    chosen: DocPath,
    is_followed: bool,
    /// Where that would be now, if the document moved with it.
    renamed: Option<DocPath>,
    to: DocPath,
    /// The version that moved it.
    by: Revision,
}

/// What a folder holds, seen from a move.
#[derive(Clone, Copy, Default)]
struct Census {
    /// Documents that came from the chosen folder.
    moved: usize,
    /// Others that were there before the move, and those that were not.
    older: usize,
    newer: usize,
}

/// What a choice comes to cover.
#[derive(Debug, PartialEq, Eq)]
enum Reach {
    Folder,
    File,
    Nothing,
}

/// Decides from what is in the new folder, and from how many documents stayed in the old.
fn reach(is_followed: bool, new: Option<Census>, stayed: usize) -> Reach {
    match new.filter(|new| new.older == 0) {
        Some(new) if is_followed && new.moved >= stayed => Reach::Folder,
        // A large rename arrives in parts, and the first must not be fetched for that.
        Some(new) if !is_followed && (new.newer == 0 || stayed == 0) => Reach::Folder,
        Some(_) if !is_followed => Reach::File,
        // The whole folder was emptied into another.
        _ if stayed == 0 => Reach::File,
        _ => Reach::Nothing,
    }
}

impl Shared {
    /// Extends the choices that these cases would defeat, and says whether any changed.
    pub fn carry_choices(&self, cases: &[Box<Case>], selection: &Selection) -> Result<bool> {
        let evicts = selection.rules().any(|(_, is_followed)| !is_followed);
        let mut escapes = Vec::new();
        for case in cases.iter().filter(|case| matches!(case.step, Step::Fetch | Step::Remove)) {
            let held = case.facts.record.as_ref().map(|record| record.version.doc);
            let shown = case.facts.entry.as_ref().filter(|one| Some(one.version.doc) != held);
            if case.facts.wish.is_some() || !selection.contains(&case.path) {
                continue;
            }
            if let Some(doc) = held.filter(|_| shown.is_some() || case.step == Step::Remove) {
                escapes.extend(self.escape_of_followed(doc, &case.path, selection)?);
            }
            if let Some(entry) = shown.filter(|_| evicts) {
                escapes.extend(self.escape_of_evicted(entry, selection)?);
            }
        }
        self.extend_choices(escapes)
    }

    /// The same for documents that this device has just moved from these paths.
    pub fn carry_own_choices(&self, moved: &[(DocId, DocPath)]) -> Result<bool> {
        let selection = self.state.lock().selection.clone();
        let escapes =
            moved.iter().map(|(doc, from)| self.escape_of_followed(*doc, from, &selection));
        self.extend_choices(escapes.filter_map(Result::transpose).collect::<Result<_>>()?)
    }

    /// Takes out the new files in a folder that has nothing saved yet, and that files are moving to.
    pub fn keep_behind_renames(&self, pushes: &mut Vec<Outgoing>) -> Result<()> {
        let is_new = |Outgoing { case, moved_from, .. }: &Outgoing| {
            case.step == Step::Save && case.facts.record.is_none() && moved_from.is_none()
        };
        let destinations = {
            let state = &mut *self.state.lock();
            state.vanished.destinations(|path| state.queue.contains(path))
        };
        let filling: HashSet<_> = destinations.iter().flat_map(ancestors).collect();
        if filling.is_empty() {
            return Ok(());
        }
        let above = pushes.iter().filter(|it| is_new(it)).flat_map(|it| ancestors(&it.case.path));
        let mut renamed = HashSet::new();
        for folder in above.filter(|it| filling.contains(it)).collect::<HashSet<_>>() {
            renamed.extend(self.index.below(Some(&folder), 0)?.map(|_| folder));
        }
        let waits = |one: &mut Outgoing| {
            is_new(one) && ancestors(&one.case.path).any(|folder| renamed.contains(&folder))
        };
        let waiting = Vec::from_iter(pushes.extract_if(.., waits).map(|one| one.case.path));
        self.state.lock().vanished.wait_for_moves(waiting);
        Ok(())
    }

    fn escape_of_followed(
        &self,
        doc: DocId,
        from: &DocPath,
        selection: &Selection,
    ) -> Result<Option<Escape>> {
        let Some((chosen, true)) = selection.rule_for(from) else { return Ok(None) };
        let history = self.space.history(doc)?;
        let live = history.iter().filter(|one| one.live).filter_map(|one| one.path.as_ref());
        // A move into what the user evicted is no escape: that is a choice too.
        let mut unfollowed =
            live.filter(|to| !selection.contains(to) && selection.rule_for(to).is_none());
        let left = history.iter().position(|one| one.path.as_ref() == Some(from));
        Ok(unfollowed
            .next()
            .zip(left)
            .and_then(|(to, left)| escape(&history, left, chosen, true, to)))
    }

    fn escape_of_evicted(&self, entry: &Entry, selection: &Selection) -> Result<Option<Escape>> {
        let history = self.space.history(entry.version.doc)?;
        for (at, old) in history.iter().enumerate().filter(|(_, old)| !old.live) {
            let Some(path) = &old.path else { continue };
            if self.index.record(path)?.is_some_and(|held| held.version.doc == entry.version.doc) {
                break;
            }
            if let Some((chosen, false)) = selection.rule_for(path) {
                let Some(found) = escape(&history, at, chosen, false, &entry.path) else { break };
                return Ok(
                    (!self.index.was_followed_after(&entry.path, &found.by)?).then_some(found)
                );
            }
        }
        Ok(None)
    }

    fn extend_choices(&self, escapes: Vec<Escape>) -> Result<bool> {
        let (mut reaches, mut carried) = (HashMap::new(), BTreeMap::new());
        for Escape { chosen, is_followed, renamed, to, by } in escapes {
            let key = (chosen.clone(), renamed.clone());
            if !reaches.contains_key(&key) {
                let new = renamed.as_ref().map(|new| self.census(new, Some(&chosen), &by));
                let stayed = self.census(&chosen, None, &by)?.older;
                reaches.insert(key.clone(), reach(is_followed, new.transpose()?, stayed));
            }
            match (&reaches[&key], renamed) {
                (Reach::Folder, Some(renamed)) => carried.insert(renamed, (chosen, is_followed)),
                (Reach::Nothing, _) => None,
                _ => carried.insert(to.clone(), (to, is_followed)),
            };
        }
        if carried.is_empty() {
            return Ok(false);
        }
        let followed = carried.iter().filter(|(_, (_, is_followed))| *is_followed);
        self.space.note_holding(followed.map(|(to, _)| Some(to.clone())))?;
        self.select(|selection| {
            let before = selection.clone();
            for (to, (from, is_followed)) in &carried {
                selection.set(Some(to), *is_followed);
                for (inner, is_followed) in before.rules().filter(|(rule, _)| rule.is_within(from))
                {
                    let inner = format!("{to}{}", &inner.as_str()[from.as_str().len()..]);
                    DocPath::new(&inner).iter().for_each(|it| selection.set(Some(it), is_followed));
                }
            }
        })
    }

    fn census(&self, folder: &DocPath, origin: Option<&DocPath>, by: &Revision) -> Result<Census> {
        let is_in = |one: &Revision, folder| one.path.as_ref().is_some_and(|p| p.is_within(folder));
        let is_long_before = |one: &Revision| made_at(one) + RENAME_SECONDS_MAX < made_at(by);
        // A rename may be saved in parts, and what counts is when it began.
        let (mut census, mut began, mut later) = (Census::default(), by.sequence, Vec::new());
        for entry in self.space.entries(Some(folder)) {
            let entry = entry?;
            let history = self.space.history(entry.version.doc)?;
            let here = || history.iter().filter(|one| is_in(one, folder));
            let by_mover = here().filter(|one| one.author == by.author);
            let is_older = |one: &Revision| match one.author == by.author {
                true => one.sequence < by.sequence && is_long_before(one),
                false => made_at(one) <= made_at(by),
            };
            if origin
                .is_some_and(|origin| history.iter().any(|one| !one.live && is_in(one, origin)))
            {
                census.moved += 1;
                began = by_mover.map(|one| one.sequence).fold(began, u64::min);
            } else if entry.file.is_none() {
                // An empty folder's own document does not move with it.
            } else if here().any(is_older) {
                census.older += 1;
            } else {
                later.push(by_mover.map(|one| one.sequence).min().unwrap_or(u64::MAX));
            }
            if origin.is_some() && census.older > 0 {
                break;
            }
        }
        census.newer = later.iter().filter(|sequence| **sequence >= began).count();
        census.older += later.len() - census.newer;
        Ok(census)
    }
}

/// Describes the move of a document whose newest version under `chosen` is at position `left`.
fn escape(
    history: &[Revision],
    left: usize,
    chosen: &DocPath,
    is_followed: bool,
    to: &DocPath,
) -> Option<Escape> {
    let rest = &history[left].path.as_ref()?.as_str()[chosen.as_str().len()..];
    let renamed = to.as_str().strip_suffix(rest).and_then(|folder| DocPath::new(folder).ok());
    let by = history[..left].iter().rfind(|one| one.path.is_some())?.clone();
    Some(Escape { chosen: chosen.clone(), is_followed, renamed, to: to.clone(), by })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_choice_covers_a_new_folder_and_never_an_older_one() {
        let census = |moved, older, newer| Some(Census { moved, older, newer });
        for (is_followed, new, stayed, expected) in [
            (true, census(5, 0, 1), 0, Reach::Folder),
            (true, census(1, 0, 0), 9, Reach::Nothing),
            (true, census(5, 1, 0), 0, Reach::File),
            (false, census(1, 0, 0), 9, Reach::Folder),
            (false, census(1, 0, 3), 9, Reach::File),
            (false, census(1, 2, 0), 9, Reach::Nothing),
            (false, None, 0, Reach::File),
        ] {
            assert_eq!(reach(is_followed, new, stayed), expected);
        }
    }
}
