//! The start of a round: checking the folder, tidying up after crashes and running surveys.

use std::{collections::BTreeSet, ops::Bound, sync::Arc, thread};

use cranny_format::DocPath;

use crate::{
    Error, Event, Result,
    disk::Tree,
    examine::ancestors,
    folder::Shared,
    holdings::Holdings,
    job::Report,
    limits::GRACE,
    pull,
    state::State,
    survey::{Differences, Survey},
    tally,
    workers::map_all,
};

/// Opens the folder, and marks what differs in these subtrees.
pub fn run(shared: &Shared, scopes: &BTreeSet<Option<DocPath>>, acting: bool) -> Result<Arc<Tree>> {
    let tree = Arc::new(shared.open_tree()?);
    let (resumed, loaded, stranded) = {
        let mut state = shared.state.lock();
        // A survey cannot judge a path whose record a job is about to change.
        scopes.iter().for_each(|scope| state.queue.mark_claimed(scope.as_ref()));
        let moved = std::mem::replace(&mut state.identity, tree.identity()) != state.identity;
        state.returns += u64::from(moved);
        (state.paused.is_some() || moved, state.loaded, state.stranded.clone())
    };
    if !loaded {
        tree.discard_leftovers().map_err(|trouble| shared.disk_error(trouble))?;
    }
    for intent in stranded {
        let edits = pull::recover(shared, &tree, intent)?;
        let mut state = shared.state.lock();
        state.stranded.retain(|other| *other != intent);
        if loaded {
            state.finish(Report { edits, ..Report::default() }, shared.runtime.now());
        }
    }
    if resumed || !loaded || scopes.contains(&None) {
        survey_all(shared, &tree, acting)?;
    } else {
        survey_some(shared, &tree, scopes)?;
    }
    let mut state = shared.state.lock();
    if state.paused.take().is_some() {
        state.emit(Event::Resumed);
    }
    Ok(tree)
}

fn survey_all(shared: &Shared, tree: &Tree, acting: bool) -> Result<()> {
    let started = shared.runtime.now();
    let before = shared.state.lock().ignores.clone();
    let ignores = before.reload(&shared.root, || thread::sleep(GRACE));
    let ignores = ignores.map_err(|error| Error::Paused(error.to_string()))?;
    let (selection, loaded, catching_up) = {
        let mut state = shared.state.lock();
        state.only_looked = (!acting).then_some(0);
        (state.selection.clone(), state.loaded, !acting && state.drivers > 0)
    };
    let remote = (!catching_up).then_some((&shared.space, &*selection));
    let survey = Survey { index: &shared.index, tree, ignores: &ignores, scope: None, remote };
    let (mut holdings, mut fingerprints) = (Holdings::default(), Vec::new());
    let differences = survey.run(|path, record| {
        if !loaded {
            holdings.add(path, record, &selection);
            fingerprints.extend(record.file.map(|copy| tally::fingerprint(path, &copy.stamp)));
        } else if !selection.contains(path) {
            holdings.unfollowed.insert(path.clone());
        }
    })?;
    if !loaded {
        for (path, version) in shared.index.revived()? {
            if shared.index.record(&path)?.is_some_and(|record| record.version == version) {
                holdings.revived.insert(path);
            } else {
                shared.index.set_revived(&path, None)?;
            }
        }
        let status = shared.space.status();
        if status.saved == status.written {
            tally::mend(&shared.root, &fingerprints);
        }
    }
    let mut state = shared.state.lock();
    if loaded {
        state.holdings.unfollowed.extend(holdings.unfollowed);
    } else {
        (state.holdings, state.loaded) = (holdings, true);
    }
    state.ignores = Arc::new(ignores);
    state.survey_time = shared.runtime.now() - started;
    mark(&mut state, vec![(None, differences)]);
    Ok(())
}

fn survey_some(shared: &Shared, tree: &Tree, scopes: &BTreeSet<Option<DocPath>>) -> Result<()> {
    let ignores = shared.state.lock().ignores.clone();
    let is_outermost =
        |path: &&DocPath| !ancestors(path).any(|above| scopes.contains(&Some(above)));
    let scopes: Vec<_> = scopes.iter().flatten().filter(is_outermost).collect();
    let found = map_all(&scopes, |scope| {
        let (index, scope) = (&shared.index, Some(*scope));
        Survey { index, tree, ignores: &ignores, scope, remote: None }.run(|_, _| {})
    });
    let found = scopes.into_iter().zip(found).map(|(scope, found)| Ok((Some(scope), found?)));
    let found = found.collect::<Result<_>>()?;
    mark(&mut shared.state.lock(), found);
    Ok(())
}

/// Marks what surveys found, and whatever was amiss in their scopes before: it may be right again.
fn mark(state: &mut State, found: Vec<(Option<&DocPath>, Differences)>) {
    let (mut recorded, mut others) = (Vec::new(), Vec::new());
    for (scope, Differences { changed, new, stale, lacking, bad_names }) in found {
        let prefix = scope.map_or("", DocPath::as_str);
        let range = (Bound::Included(prefix), Bound::Unbounded);
        let is_inside = |path: &&str| {
            scope.is_none()
                || path[prefix.len()..].is_empty()
                || path[prefix.len()..].starts_with('/')
        };
        let queued =
            state.queued.range::<str, _>(range).take_while(|p| p.as_str().starts_with(prefix));
        others.extend(queued.filter(|path| is_inside(&path.as_str())).cloned());

        let skipped = state.skipped.range::<str, _>(range).map(|(path, _)| path.as_str());
        let skipped = skipped.take_while(|path| path.starts_with(prefix)).filter(is_inside);
        for text in skipped.map(str::to_owned).collect::<Vec<_>>() {
            match DocPath::new(&text) {
                _ if bad_names.iter().any(|bad| bad.path == text) => {}
                Ok(path) => others.push(path),
                Err(_) => drop(state.skipped.remove(&text)),
            }
        }
        bad_names.into_iter().for_each(|bad| state.skip(bad));

        let local = changed.iter().chain(&new).filter(|path| !state.queue.is_claimed(path));
        state.queued.extend(local.cloned());
        recorded.extend(changed.into_iter().chain(stale));
        others.extend(new.into_iter().chain(lacking));
    }
    state.queue.mark_in_order(recorded, others);
}
