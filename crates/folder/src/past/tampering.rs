//! What has become of a lost device's changes to one document, and how to undo them.
//!
//! A change is followed wherever its content has gone, and not judged by who signed last: through
//! repacks and earlier undos, under colleagues' changes, and into a conflict copy's own document.

use std::collections::BTreeSet;

use cranny_engine::{Revision, Space, VersionRef};
use cranny_format::{DocPath, VersionId};

use super::{
    Fate, Rewrite, Tampered,
    lineage::{ancestors, is_withdrawal, last_sound, made_at, shape, tangled},
};
use crate::Result;

/// A change, with the version that ends it.
pub(super) type Run = (VersionRef, Tampered);

/// Describes each run of suspect versions, and says how to undo those that stand. What only
/// `may_be_suspect` is named if it stands, or will after that.
pub(super) fn review(
    space: &Space,
    history: &[Revision],
    is_suspect: impl Fn(&Revision) -> bool,
    may_be_suspect: impl Fn(&Revision) -> bool,
) -> Result<(Vec<Run>, Vec<Rewrite>)> {
    let opened = without_circles(history, |it| is_suspect(it) || may_be_suspect(it));
    let history = opened.as_deref().unwrap_or(history);
    let (sure, doubted) = (tainted(history, is_suspect), tainted(history, may_be_suspect));
    let is_sure = |one: &Revision| sure.contains(&one.version.id);
    let is_doubted = |one: &Revision| doubted.contains(&one.version.id);
    let ends_a_run = |one: &&Revision| {
        let next = || history.iter().filter(|it| it.parents.contains(&one.version.id));
        !next().any(is_sure) || next().any(|it| !is_sure(it) && it.path.is_some())
    };
    let (mut changed, mut rewrites) = (Vec::new(), Vec::new());
    for last in history.iter().filter(|one| is_sure(one)).filter(ends_a_run) {
        let (mut tampered, undo) = judge(history, last, &is_sure);
        if let Some(path) = parted_at(space, history, last)? {
            (tampered.after, tampered.fate) = (Some(path), Fate::BuiltOn);
        }
        changed.push((last.version, tampered));
        rewrites.extend(undo);
    }
    let returns = |one: &Revision| rewrites.iter().any(|it| it.like.as_ref() == Some(one));
    for last in history.iter().filter(|it| is_doubted(it) && !is_sure(it)) {
        if last.live || returns(last) {
            let (tampered, _) = judge(history, last, &is_doubted);
            let stands = tampered.fate != Fate::Undone;
            changed.extend(
                stands.then_some((last.version, Tampered { fate: Fate::InDoubt, ..tampered })),
            );
        }
    }
    Ok((changed, rewrites))
}

/// A history in which each suspect version that descends from itself is a deletion, if it has any. A thief
/// can sign such a circle, which supersedes a file and leaves nothing live in its place.
fn without_circles(
    history: &[Revision],
    is_suspect: impl Fn(&Revision) -> bool,
) -> Option<Vec<Revision>> {
    let mut opened = None::<Vec<Revision>>;
    let suspects = history.iter().enumerate().filter(|(_, it)| !it.live && is_suspect(it));
    let tangled = suspects.clone().next().map(|_| tangled(history))?;
    for (at, one) in suspects.filter(|(_, it)| tangled.contains(&it.version.id)) {
        let (now, id) = (opened.as_deref().unwrap_or(history), one.version.id);
        let before = ancestors(now, [&now[at]]);
        if before.contains(&id) {
            let all = opened.get_or_insert_with(|| history.to_vec());
            let circle = all.iter_mut().filter(|it| before.contains(&it.version.id));
            circle.for_each(|it| it.parents.retain(|parent| *parent != id));
            if all.iter().all(|it| !it.parents.contains(&id)) {
                (all[at].live, all[at].path, all[at].file) = (true, None, None);
            }
        }
    }
    opened
}

/// The suspect versions, with their repacks and what goes back from one to another of its run.
fn tainted(history: &[Revision], is_suspect: impl Fn(&Revision) -> bool) -> BTreeSet<VersionId> {
    let suspect = history.iter().filter(|one| is_suspect(one));
    let mut all = BTreeSet::from_iter(suspect.map(|one| one.version.id));
    loop {
        let is_in = |one: &Revision| all.contains(&one.version.id);
        let repeats = |one: &&Revision| {
            if is_in(one) || one.path.is_none() || !one.parents.iter().all(|id| all.contains(id)) {
                return false;
            }
            let sound = last_sound(history, one, |it| !is_in(it)).unwrap_or_default();
            let run = &ancestors(history, [*one]) - &ancestors(history, sound.iter().copied());
            let is_alike = |it: &Revision| shape(it) == shape(one);
            // Whoever saves a file again as it is has chosen to keep it.
            let parents = history.iter().filter(|it| one.parents.contains(&it.version.id));
            history.iter().any(|it| is_in(it) && run.contains(&it.version.id) && is_alike(it))
                && (one.version.is_repack() || !sound.into_iter().chain(parents).any(is_alike))
        };
        let candidates = history.iter().filter(|one| !one.parents.is_empty());
        match candidates.filter(repeats).map(|one| one.version.id).next() {
            Some(id) => all.insert(id),
            None => return all,
        };
    }
}

/// The versions that supersede this one, directly or not.
fn heirs<'a>(history: &'a [Revision], of: &Revision) -> impl Iterator<Item = &'a Revision> {
    let (mut found, mut next) = (BTreeSet::new(), vec![of.version.id]);
    while let Some(id) = next.pop() {
        let children = history.iter().filter(|one| one.parents.contains(&id));
        next.extend(children.map(|one| one.version.id).filter(|id| found.insert(*id)));
    }
    history.iter().filter(move |one| found.contains(&one.version.id))
}

/// Where a version, or what was made of it, lives on as a document of its own.
fn parted_at(space: &Space, history: &[Revision], from: &Revision) -> Result<Option<DocPath>> {
    let line = heirs(history, from).chain([from]);
    let mut next = Vec::from_iter(line.filter(|it| !it.live).map(|it| it.version));
    while let Some(version) = next.pop() {
        for one in space.history(version.offshoot().doc)? {
            match one.live {
                true if one.path.is_some() => return Ok(one.path),
                true => {}
                false => next.push(one.version),
            }
        }
    }
    Ok(None)
}

/// Describes the run of suspect versions that ends with `last`, and how to undo it.
fn judge(
    history: &[Revision],
    last: &Revision,
    is_suspect: &impl Fn(&Revision) -> bool,
) -> (Tampered, Vec<Rewrite>) {
    let sound = last_sound(history, last, |one| !is_suspect(one));
    let before: Vec<_> = sound.iter().flatten().filter(|one| one.path.is_some()).collect();
    let live = || history.iter().filter(|one| one.live && one.path.is_some());
    // People may have worked on since an earlier undo.
    let was_reset = |old: &Revision| {
        heirs(history, last).any(|one| shape(one) == shape(old))
            && live().all(|one| shape(one).1 != shape(last).1 || shape(one).1 == shape(old).1)
    };
    let is_back = |old: &Revision| live().any(|one| shape(one) == shape(old));
    let is_as_before = match before.is_empty() {
        true => sound.is_some() && live().next().is_none(),
        false => before.iter().all(|old| is_back(old) || !last.live && was_reset(old)),
    };
    // Someone else's concurrent work on the same version stands in for that version.
    let honest = history
        .iter()
        .filter(|one| !is_suspect(one) && !one.version.is_repack() && !is_withdrawal(history, one));
    let (work, deletions): (Vec<_>, Vec<_>) = honest.partition(|one| one.path.is_some());
    // A later deletion may be that of a conflict copy, by someone who meant to keep the file.
    let ended = deletions.iter().copied().filter(|one| one.live && made_at(one) <= last.seen_at);
    let mut carried_on = ancestors(history, work.into_iter().filter(|one| one.live).chain(ended));
    carried_on.extend(deletions.iter().flat_map(|one| &one.parents));
    let lacking = before.iter().filter(|old| !carried_on.contains(&old.version.id));
    let mut base = vec![last.version];
    let mut undo: Vec<_> = lacking
        .filter_map(|old| {
            let (base, like) = (std::mem::take(&mut base), Some(Revision::clone(old)));
            Some(Rewrite { base, path: old.path.clone()?, like })
        })
        .collect();
    undo.extend(last.path.clone().filter(|_| !base.is_empty()).map(|path| Rewrite {
        base,
        path,
        like: None,
    }));

    let is_gone = !live().any(|one| ancestors(history, [one]).contains(&last.version.id));
    let fate = match (last.live, sound.is_some()) {
        (true, false) => Fate::Permanent,
        (true, true) if undo.is_empty() => Fate::Undone,
        (true, true) => Fate::Standing,
        (false, _) if is_as_before || is_gone && live().next().is_some() => Fate::Undone,
        (false, _) => Fate::BuiltOn,
    };
    undo.retain(|_| fate == Fate::Standing);
    let (before, after) = (before.first().and_then(|old| old.path.clone()), last.path.clone());
    (Tampered { before, after, claimed_at: last.time, seen_at: last.seen_at, fate }, undo)
}
