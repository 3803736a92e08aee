//! Turning a database's step into changes of its files, inside one job.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cranny_engine::databases::bond;
use cranny_format::{Bond, DeviceId, DocPath, Hash, encode};

use super::Database;
use crate::{
    Event,
    disk::{Local, Staged, Tree},
    examine::{Case, ancestors},
    folder::Shared,
    job::Report,
    placing,
    plan::Step,
    pull::Incoming,
    push::Outgoing,
};

/// Adds the logs of the databases that a knot saves, moves or deletes. Returns those with no change.
pub fn add_outgoing_logs(knot: &mut Vec<Outgoing>, device: DeviceId) -> Vec<DocPath> {
    let (mut added, mut unchanged, mut seen) = (Vec::new(), Vec::new(), HashSet::new());
    let mut add = |main: &Case, bond: Option<Bond>| {
        for log in main.logs.iter().filter(|log| seen.insert(log.case.path.clone())) {
            let step = match bond {
                Some(_) if log.is_here() => Step::Save,
                _ if log.case.facts.record.is_some() => Step::Vanish,
                _ => {
                    unchanged.push(log.case.path.clone());
                    continue;
                }
            };
            added.push(Outgoing { bond, ..Outgoing::new(log.case.taking(step), None) });
        }
    };
    // Where one file leaves a path and another takes it, the logs there are the newcomer's.
    for one in knot.iter_mut().filter(|one| one.case.step == Step::Save) {
        if one.case.logs.iter().any(|log| log.is_here()) {
            let stamps = Vec::from_iter(one.case.with_logs().filter_map(|it| it.facts.stamp()));
            let latest = stamps.iter().map(|stamp| stamp.modified_ns).max().unwrap_or_default();
            one.bond = Some(bond(latest, Hash::of(&encode(&(device, &stamps)))));
        }
        add(&one.case, one.bond);
    }
    knot.iter().flat_map(Outgoing::cases).for_each(|case| add(case, None));
    knot.append(&mut added);
    unchanged
}

/// Adds the logs of the databases that are fetched, moved or removed.
pub fn add_incoming_logs(all: &mut Vec<Incoming>) {
    let mut added = Vec::new();
    for one in all.iter_mut() {
        let mains = one.moved_from.as_deref().into_iter().chain([&*one.case]);
        let logs = Vec::from_iter(mains.flat_map(|case| &case.logs).map(|log| log.case.clone()));
        if logs.is_empty() || one.case.step == Step::SetAside {
            continue;
        }
        let database = Some(Database::of(one.case.path.clone()));
        (one.is_reused, one.case.database) = (false, database.clone());
        for log in logs.into_iter().filter(|log| log.step.displaces()) {
            let recorded = log.facts.record.as_ref().filter(|_| !log.facts.remnant);
            let similar = recorded.zip(log.facts.stamp());
            let similar = similar.map(|(old, stamp)| (log.path.clone(), stamp, old.version));
            let case = Box::new(Case { database: database.clone(), ..log });
            added.push(Incoming { similar, ..one.beside(case) });
        }
    }
    all.append(&mut added);
}

/// [`placing::apply`] in an order that a kill cannot cut short with a database beside the wrong log,
/// or without its own: the old main files leave, the logs change, and the new main files arrive.
pub fn place(
    shared: &Shared,
    tree: &Arc<Tree>,
    all: Vec<(Incoming, Option<Arc<Staged>>)>,
    are_flushed: bool,
    report: &mut Report,
) {
    if all.iter().all(|(change, _)| change.case.database.is_none()) {
        return placing::apply(shared, tree, all, are_flushed, &[], report);
    }
    let mut stages: [Vec<_>; 3] = Default::default();
    for (mut change, staged) in all {
        let stage = match change.case.step {
            _ if change.case.main() != Some(&change.case.path) => 1,
            Step::Remove | Step::Evict => 0,
            Step::Fetch => {
                let old = change.case.facts.stamp().map(|_| change.case.taking(Step::Remove));
                if old.is_some() {
                    (change.case.facts.local, change.case.facts.record) = (Local::Absent, None);
                }
                for mut case in old.into_iter().chain(change.moved_from.take()) {
                    case.database.clone_from(&change.case.database);
                    stages[0].push((change.beside(case), None));
                }
                2
            }
            _ => 1,
        };
        stages[stage].push((change, staged));
    }
    let coming = Vec::from_iter(stages[2].iter().map(|(change, _)| change.case.path.clone()));
    let turn = shared.next_intent.fetch_add(1, Relaxed);
    shared.state.lock().unsettled_folders.insert(turn, coming.iter().flat_map(ancestors).collect());

    let mut failed = HashMap::new();
    // Between the stages no record says that this device keeps them.
    let selection = shared.state.lock().selection.clone();
    let mut unfollowed =
        coming.iter().filter(|it| !stages[0].is_empty() && !selection.contains(it));
    let mut error = unfollowed.try_for_each(|path| shared.index.owe(path)).err();
    for (at, mut stage) in stages.into_iter().enumerate() {
        stage.retain(|(change, _)| {
            match (&error, change.case.main().and_then(|main| failed.get(main))) {
                (Some(error), _) => report.fail(change.paths(), Clone::clone(error)),
                (None, Some(trouble)) => change.fail(shared, Clone::clone(trouble), report),
                (None, None) => return true,
            }
            false
        });
        let mains =
            stage.iter().filter_map(|(it, _)| Some((it.case.path.clone(), it.case.main()?)));
        let mains: HashMap<_, _> = mains.map(|(path, main)| (path, main.clone())).collect();
        let mut done = Report::default();
        placing::apply(
            shared,
            tree,
            stage,
            are_flushed,
            if at < 2 { &coming } else { &[] },
            &mut done,
        );
        if at == 0 {
            done.settled.retain(|path| !coming.contains(path));
            done.again.retain(|path| !coming.contains(path));
            done.events.retain(|it| !matches!(it, Event::Removed(path) if coming.contains(path)));
        }
        let troubles = done.troubles.iter();
        failed
            .extend(troubles.filter_map(|(path, it)| Some((mains.get(path)?.clone(), it.clone()))));
        error = error.or(done.failed.as_ref().map(|(_, error)| error.clone()));
        report.absorb(done);
    }
    shared.state.lock().unsettled_folders.remove(&turn);
}
