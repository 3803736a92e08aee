//! The start of a round: checking the folder, tidying up after crashes and running surveys.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    mem::take,
    ops::Bound,
    sync::Arc,
    thread,
    time::Duration,
};

use cranny_format::DocPath;
use parking_lot::Mutex;

use crate::{
    Error, Event, Item, PAUSED, Result, SkipReason,
    adoption::Adoption,
    backup, copied,
    disk::{Local, Tree},
    examine::ancestors,
    folder::Shared,
    holdings::Holdings,
    ignores::{self, Foreign, Ignores, Lingering, Vigil},
    intent,
    job::Report,
    limits::{GRACE, QUICK_SURVEY},
    plan::Wish,
    routine::{Extent, Found},
    state::State,
    survey::{Differences, Survey},
    tally,
    transfers::Fate,
    workers::map_all,
};

/// How many surveys in a row may find new rule files. Then the folder pauses for a moment.
const RULE_SURVEYS_MAX: usize = 5;

/// This device's changes that the stores have not acknowledged, by their manifests.
pub type Unsaved = BTreeMap<u64, Vec<Item>>;

/// Opens the folder, and marks what differs in these subtrees.
pub fn run(shared: &Shared, scopes: &BTreeSet<Option<DocPath>>, acting: bool) -> Result<Arc<Tree>> {
    if shared.state.lock().transfers.is_paused {
        return Err(Error::Paused(PAUSED.into()));
    }
    let tree = Arc::new(shared.open_tree()?);
    shared.adopt_if_of_other_age(&tree)?;
    let (resumed, loaded, stranded, looks_again) = {
        let mut state = shared.state.lock();
        let looks_again = take(&mut state.looks_again);
        if looks_again {
            state.queue.mark_claimed(None);
        }
        // A survey cannot judge a path whose record a job is about to change.
        scopes.iter().for_each(|scope| state.queue.mark_claimed(scope.as_ref()));
        let moved = std::mem::replace(&mut state.identity, tree.identity()) != state.identity;
        state.returns += u64::from(moved);
        (state.paused.is_some() || moved, state.loaded, state.stranded.clone(), looks_again)
    };
    for intent in stranded {
        let edits = intent::recover(shared, &tree, intent)?;
        let mut state = shared.state.lock();
        state.stranded.retain(|other| *other != intent);
        if loaded {
            state.finish(Report { edits, ..Report::default() }, shared.runtime.now());
        }
    }
    // Only now: what lies in the staging directory shows how far those jobs had come.
    if !loaded {
        tree.discard_leftovers(Some(&shared.space.content_key()))
            .map_err(|trouble| shared.disk_error(trouble))?;
    }
    // The watcher says nothing of rules that are behind a link.
    let ignores = shared.state.lock().ignores.clone();
    let is_full =
        resumed || !loaded || scopes.contains(&None) || !ignores.are_current(&shared.root);
    shared.state.lock().has_lost_track &= !is_full && !looks_again;
    let routine = shared.state.lock().take_routine();
    let mut is_verdict = scopes.contains(&None);
    let (mut rule_files, mut unsaved) = (Vec::new(), None);
    if let Some(mut found) = routine {
        unsaved = Some(take(&mut found.unsaved)).filter(|_| found.extent == Extent::DiskAndSpace);
        if !is_full {
            rule_files = mark_routine(shared, &tree, found, acting)?;
        }
    }
    if !is_full && rule_files.is_empty() && looks_again {
        let (index, ignores) = (&shared.index, shared.state.lock().ignores.clone());
        let survey = Survey { index, tree: &tree, ignores: &ignores, scope: None, remote: None };
        rule_files = mark_disk(shared, &tree, survey.run(|_, _| {})?);
    }
    if !is_full && rule_files.is_empty() {
        rule_files = survey_some(shared, &tree, scopes)?;
    }
    if is_full || !rule_files.is_empty() {
        is_verdict |= shared.state.lock().routine.give_way();
        survey_all(shared, &tree, rule_files, None, acting)?;
        if !shared.state.lock().is_mended && shared.space.is_caught_up() {
            if backup::mend(shared, &tree)? {
                survey_all(shared, &tree, Vec::new(), None, acting)?;
            }
            shared.check_copy(&tree)?;
            shared.state.lock().is_mended = true;
        }
    }
    shared.end_fillings();
    list_unsaved(shared, is_verdict, unsaved)?;
    let mut state = shared.state.lock();
    if state.paused.take().is_some() {
        state.emit(Event::Resumed);
    }
    Ok(tree)
}

/// Finds the changes that are in the chain and not in the stores, and that no job of this run
/// reported: an earlier run's, a merge or a restore. A verdict rests on a full survey, so one that
/// `is_full` asks the chain even if no such change is known of. A routine one has `asked` already.
fn list_unsaved(shared: &Shared, is_full: bool, asked: Option<Unsaved>) -> Result<()> {
    let has_unlisted = shared.state.lock().has_unlisted;
    let mut found = match asked {
        _ if has_unlisted || is_full => find_unsaved(shared)?,
        Some(mut found) => found.split_off(&(shared.space.saved() + 1)),
        None => return Ok(()),
    };
    let mut state = shared.state.lock();
    let listed = state.unsaved.iter().flat_map(|(_, items)| items);
    let listed: HashSet<_> = listed.map(|item| item.version).collect();
    // A job that is under way reports its own.
    let is_counted = |item: &Item| {
        listed.contains(&item.version) || !has_unlisted && state.queued.contains_key(&item.path)
    };
    found.values_mut().for_each(|items| items.retain(|item| !is_counted(item)));
    found.retain(|_, items| has_unlisted || !items.is_empty());
    state.unsaved.extend(found);
    state.unsaved.make_contiguous().sort_by_key(|(sequence, _)| *sequence);
    state.has_unlisted &= !has_unlisted;
    Ok(())
}

/// Asks the chain. While anything is unsaved, that takes a look at every version.
pub fn find_unsaved(shared: &Shared) -> Result<Unsaved> {
    let (space, mut found) = (&shared.space, Unsaved::new());
    let (saved, written) = (space.saved(), space.written());
    for revision in space.revisions().take_while(|_| saved < written) {
        let one = revision?;
        if one.author != shared.device || one.sequence <= saved {
            continue;
        }
        let deleted = one.path.is_none();
        let path = match one.path {
            None => space.history(one.version.doc)?.into_iter().find_map(|old| old.path),
            path => path,
        };
        let (version, file) = (one.version, one.file);
        let item = path.map(|path| Item { path, version, file, deleted, renamed_from: None });
        found.entry(one.sequence).or_default().extend(item);
    }
    Ok(found)
}

/// Marks what a routine survey has found. If that is new rule files, it only returns those.
fn mark_routine(shared: &Shared, tree: &Tree, found: Found, acting: bool) -> Result<Vec<String>> {
    if found.extent == Extent::Disk || !found.differences.new_rule_files.is_empty() {
        return Ok(mark_disk(shared, tree, found.differences));
    }
    survey_all(shared, tree, Vec::new(), Some(found), acting).map(|()| Vec::new())
}

/// Surveys under the rules that the disk has now, and again if that finds more rule files than these
/// and the known ones.
fn survey_with_rules(
    shared: &Shared,
    tree: &Tree,
    mut found: Vec<String>,
    mut survey: impl FnMut(&Ignores) -> Result<Differences>,
) -> Result<(Ignores, Differences)> {
    let before = shared.state.lock().ignores.clone();
    let lingered = shared.state.lock().lingering.clone();
    let mut paths = ignores::last_paths(&shared.index)?;
    for _ in 0..RULE_SURVEYS_MAX {
        if !found.is_empty() {
            Foreign::note(&shared.index, &shared.root)?;
        }
        paths.append(&mut found);
        let mut ignores = before.reload(&shared.root, &paths, || thread::sleep(GRACE))?;
        let is_watching = shared.state.lock().is_watching;
        let mut vigil = Vigil {
            is_watching,
            before: &lingered,
            after: Lingering::default(),
            now: shared.runtime.now(),
        };
        let lingering = ignores.keep_lingering(&shared.index, &shared.root, &mut vigil)?;
        let returned = ignores.keep_outgoing(&shared.index, tree, &shared.root)?;
        ignores.check_whole(&shared.index, tree, &shared.root)?;
        let mut differences = survey(&ignores)?;
        differences.bad_names.extend(lingering.into_iter().chain(returned));
        if differences.new_rule_files.is_empty() {
            let mut state = shared.state.lock();
            (state.rules_due, state.lingering) = (vigil.after.deadline(), vigil.after.into());
            return Ok((ignores, differences));
        }
        found = differences.new_rule_files;
    }
    Err(ignores::keep_changing())
}

/// Marks what differs anywhere. A `routine` survey under the same rules saves it the search.
fn survey_all(
    shared: &Shared,
    tree: &Tree,
    rule_files: Vec<String>,
    mut routine: Option<Found>,
    acting: bool,
) -> Result<()> {
    let mut started = shared.runtime.now();
    // A full disk must not stop a look.
    shared.space.index_superseded().or_else(|error| if acting { Err(error) } else { Ok(()) })?;
    let (selection, loaded, catching_up) = {
        let mut state = shared.state.lock();
        state.only_looked = (!acting).then_some(0);
        (state.selection.clone(), state.loaded, !acting && state.drivers > 0)
    };
    let remote = (!catching_up).then_some((&shared.space, &*selection));
    let (mut holdings, mut fingerprints) = (Holdings::default(), Vec::new());
    let mut held = Vec::new();
    let (ignores, mut differences) = survey_with_rules(shared, tree, rule_files, |ignores| {
        if let Some(found) = routine.take().filter(|it| it.rules.text() == ignores.text()) {
            started = started.saturating_sub(found.took);
            return Ok(found.differences);
        }
        (holdings, fingerprints, held) = Default::default();
        let survey = Survey { index: &shared.index, tree, ignores, scope: None, remote };
        survey.run(|path, record| {
            if !loaded {
                held.extend(record.to_state(path, &selection));
                holdings.add(path, record, &selection);
                fingerprints.extend(record.file.map(|copy| tally::fingerprint(path, &copy.stamp)));
            } else if !selection.contains(path) {
                holdings.unfollowed.insert(path.clone());
            }
        })
    })?;
    if !loaded {
        // Earlier releases noted only what they fetched. A full disk must not stop the look.
        let _ = shared.space.note_holding(held.into_iter().map(Some));
        holdings.clashes = shared.read_clashes()?;
        for (path, version) in shared.index.revived()? {
            if shared.index.record(&path)?.is_some_and(|record| record.version == version) {
                holdings.revived.insert(path);
            } else {
                shared.index.set_revived(&path, None)?;
            }
        }
        let (failures, sighted) = (shared.index.failures()?, shared.read_sighted()?);
        let (grounds, former) = (shared.index.adopting()?, tally::former(&shared.root));
        let mut state = shared.state.lock();
        (state.failures, state.former, state.sighted) = (failures, former, sighted);
        state.adoption = grounds.map_or(Adoption::Over, |it| Adoption::Going(it, Arc::default()));
        drop(state);
        if shared.space.saved() == shared.space.written() {
            tally::mend(&shared.root, &fingerprints);
        }
    }
    hold_newly_covered(shared, tree, &ignores, &differences)?;
    shared.review_cautions(&ignores, &differences.new)?;
    shared.adopt_if_uncovered(&ignores)?;
    if differences.changed.is_empty() && differences.new.is_empty() {
        copied::end_if_over(&shared.index)?;
    }
    if acting {
        shared.find_fillings(&differences.new);
    }
    let brakes = (!loaded).then(|| shared.index.brakes()).transpose()?;
    differences.stale.extend(shared.due_for_reading(take(&mut differences.unstamped), acting)?);
    differences.lacking.extend(wish_for_owed(shared)?);
    differences.stale.append(&mut differences.unsure);
    recall_changed(shared, tree, &differences);
    // No watcher tells when a deleted rule file stops counting.
    let are_rules_passing = !ignores.are_current(&shared.root);
    let mut state = shared.state.lock();
    if loaded {
        state.holdings.unfollowed.extend(holdings.unfollowed);
    } else {
        (state.holdings, state.loaded) = (holdings, true);
    }
    state.ignores = Arc::new(ignores);
    state.has_blind_spots =
        differences.has_hard_links || !tree.is_on_local_disk() || are_rules_passing;
    state.surveyed_at = shared.runtime.now();
    state.survey_time = state.surveyed_at - started;
    mark(&mut state, vec![(None, differences)], shared.runtime.now());
    brakes.into_iter().for_each(|brakes| state.load_brakes(brakes));
    Ok(())
}

/// Asks again for the databases whose replacement was cut short.
fn wish_for_owed(shared: &Shared) -> Result<Vec<DocPath>> {
    let is_gone = |path: &DocPath| shared.space.entry(path).is_ok_and(|it| it.is_none());
    // A full disk must not stop the look.
    let _ = shared.index.waive(is_gone);
    let mut owed = shared.index.owed()?;
    owed.retain(|path| shared.index.record(path).is_ok_and(|it| it.is_none()));
    let mut state = shared.state.lock();
    owed.retain(|path| !state.queue.is_claimed(path));
    state.wishes.extend(owed.iter().map(|path| (path.clone(), Wish::Get)));
    Ok(owed)
}

/// Holds the deletion of the files that have moved under a new rule. Ignoring a file deletes nothing,
/// and moving it to an ignored place does, and nothing says which came first.
fn hold_newly_covered(
    shared: &Shared,
    tree: &Tree,
    ignores: &Ignores,
    found: &Differences,
) -> Result<()> {
    let last =
        shared.index.rules()?.pop().filter(|it| it != ignores.text() && !found.left.is_empty());
    let Some(last) = last.map(|text| Ignores::parse(text, &shared.root)) else { return Ok(()) };
    let left = found.left.iter().filter(|it| tree.look(&it.path) == Local::Absent);
    let (left, moved) =
        (BTreeMap::from_iter(left.map(|it| (it.file, &it.path))), Mutex::new(Vec::new()));
    tree.walk(None, &last, &|path, local| {
        if let Local::File(stamp) = local {
            let from = left.get(&stamp.id()).filter(|_| ignores.covers(path.as_str(), false));
            moved.lock().extend(from.copied());
        }
    })?;
    shared.hold_deletions(moved.into_inner().into_iter())
}

/// Marks what changed on the disk, and leaves the paths that are known to be amiss as they are.
/// If new rule files were found, it only returns those.
fn mark_disk(shared: &Shared, tree: &Tree, found: Differences) -> Vec<String> {
    if !found.new_rule_files.is_empty() {
        return found.new_rule_files;
    }
    recall_changed(shared, tree, &found);
    let mut state = shared.state.lock();
    state.surveyed_at = shared.runtime.now();
    state.has_blind_spots = found.has_hard_links || !tree.is_on_local_disk();
    let named: HashSet<_> = found.bad_names.iter().map(|bad| &bad.path).collect();
    state.skipped.retain(|path, why| *why != SkipReason::LooksTemporary || named.contains(path));
    found.bad_names.into_iter().for_each(|bad| state.skip(bad));
    state.shuffles.note(found.left, found.arrived, shared.runtime.now());
    let paths = count_changes(&mut state, found.changed, found.new);
    state.queue.mark_in_order(paths.0, paths.1);
    state.queue.mark(found.unsure);
    Vec::new()
}

/// Marks what differs in these subtrees. If it finds new rule files, it only returns those.
fn survey_some(
    shared: &Shared,
    tree: &Tree,
    scopes: &BTreeSet<Option<DocPath>>,
) -> Result<Vec<String>> {
    let ignores = shared.state.lock().ignores.clone();
    let is_outermost =
        |path: &&DocPath| !ancestors(path).any(|above| scopes.contains(&Some(above)));
    let scopes: Vec<_> = scopes.iter().flatten().filter(is_outermost).collect();
    let found = map_all(&scopes, |scope| {
        let (index, scope) = (&shared.index, Some(*scope));
        Survey { index, tree, ignores: &ignores, scope, remote: None }.run(|_, _| {})
    });
    let found = scopes.into_iter().zip(found).map(|(scope, found)| Ok((Some(scope), found?)));
    let found: Vec<_> = found.collect::<Result<_>>()?;
    if found.iter().any(|(_, it)| !it.new_rule_files.is_empty()) {
        return Ok(found.into_iter().flat_map(|(_, it)| it.new_rule_files).collect());
    }
    found.iter().for_each(|(_, differences)| recall_changed(shared, tree, differences));
    let mut state = shared.state.lock();
    state.routine.note_surveyed(found.iter().filter_map(|(scope, _)| *scope));
    if found.iter().any(|(_, differences)| differences.has_hard_links) {
        // The watcher says nothing of a file's other names.
        state.has_blind_spots = true;
        state.looks_again |= state.survey_time <= QUICK_SURVEY;
    }
    mark(&mut state, found, shared.runtime.now());
    Ok(Vec::new())
}

/// Takes back the lent paths that have changed since they were lent.
fn recall_changed(shared: &Shared, tree: &Tree, found: &Differences) {
    let paths = found.changed.iter().map(|(path, _)| path).chain(&found.new);
    let lent: Vec<_> = {
        let loans = &shared.state.lock().transfers.loans;
        paths.filter_map(|path| Some((path, loans.expected(path)?.clone()))).collect()
    };
    for (path, _) in lent.into_iter().filter(|(path, expected)| tree.look(path) != *expected) {
        shared.state.lock().recall(path, Fate::Recalled);
    }
}

/// Marks what surveys found, and whatever was amiss in their scopes before: it may be right again.
fn mark(state: &mut State, found: Vec<(Option<&DocPath>, Differences)>, now: Duration) {
    let (mut recorded, mut others) = (Vec::new(), Vec::new());
    let (mut all_left, mut all_arrived) = (Vec::new(), Vec::new());
    for (scope, Differences { changed, new, stale, lacking, left, arrived, bad_names, .. }) in found
    {
        all_left.extend(left);
        all_arrived.extend(arrived);
        let prefix = scope.map_or("", DocPath::as_str);
        let range = (Bound::Included(prefix), Bound::Unbounded);
        let is_inside = |path: &&str| {
            scope.is_none()
                || path[prefix.len()..].is_empty()
                || path[prefix.len()..].starts_with('/')
        };
        let is_near = |path: &&DocPath| path.as_str().starts_with(prefix);
        let queued = state.queued.range::<str, _>(range).map(|(path, _)| path).take_while(is_near);
        let waiting =
            state.waiting.range::<str, _>(range).map(|(path, _)| path).take_while(is_near);
        others.extend(queued.chain(waiting).filter(|path| is_inside(&path.as_str())).cloned());

        let skipped = state.skipped.range::<str, _>(range).map(|(path, _)| path.as_str());
        let skipped = skipped.take_while(|path| path.starts_with(prefix)).filter(is_inside);
        let named: HashSet<_> = bad_names.iter().map(|bad| &bad.path).collect();
        for text in skipped.map(str::to_owned).collect::<Vec<_>>() {
            match DocPath::new(&text) {
                _ if named.contains(&text) => {}
                Ok(path) => others.push(path),
                Err(_) => drop(state.skipped.remove(&text)),
            }
        }
        bad_names.into_iter().for_each(|bad| state.skip(bad));

        for path in stale.iter().filter(|path| state.rereading.spent.remove(*path)) {
            state.hashes.remove(path);
        }
        let (changed, new) = count_changes(state, changed, new);
        recorded.extend(changed.into_iter().chain(stale));
        others.extend(new.into_iter().chain(lacking));
    }
    state.shuffles.note(all_left, all_arrived, now);
    state.queue.mark_in_order(recorded, others);
}

/// Counts the paths at which the disk differs as queued, or as doubted if a job has them.
fn count_changes(
    state: &mut State,
    changed: Vec<(DocPath, bool)>,
    new: Vec<DocPath>,
) -> (Vec<DocPath>, Vec<DocPath>) {
    for (path, held_file) in changed.iter().cloned().chain(new.iter().map(|p| (p.clone(), false))) {
        if !state.queue.is_claimed(&path) {
            state.queued.insert(path, held_file);
        } else if state.transfers.loans.expected(&path).is_none() {
            state.doubted.insert(path);
        }
    }
    (changed.into_iter().map(|(path, _)| path).collect(), new)
}
