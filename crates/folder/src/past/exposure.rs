//! What a lost device could have held, what it changed, and undoing that.

use std::collections::BTreeSet;

use cranny_engine::{Entry, FileInfo, Revision, Space, VersionRef};
use cranny_format::{DeviceId, DocPath, manifest::Vector};
use serde::{Deserialize, Serialize};

use super::{
    doubts::{Doubts, unwitnessed},
    horizon::furthest,
    lineage::{beginnings, each_history, may_have_lain_in},
    rewrite::{Restored, Rewrite},
    tampering::review,
};
use crate::{Folder, Result, Selection, SkipReason, Skipped, workers::offload};

/// Whose changes are not to be trusted, and from when.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Suspects {
    /// The lost device. Those that it enrolled since it went missing count too.
    pub device: DeviceId,
    /// When it went missing, in seconds from 1970.
    pub since: u64,
    /// Whether to believe its clock. Otherwise a change counts from when others first saw it, since
    /// a thief can backdate one.
    pub trust_its_clock: bool,
}

/// What a lost device could have held and what it changed, as far as the catalogue shows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    /// The devices that it enrolled since it went missing.
    pub enrolled: Vec<DeviceId>,
    /// The files and folders that it said it followed or fetched. `None` is the whole space.
    pub followed: Vec<Option<DocPath>>,
    /// The documents that it wrote or that were ever in those places, and their conflict copies, each with its
    /// latest size.
    pub could_hold: Vec<(DocPath, u64)>,
    /// How many more it could hold, deleted or perhaps moved, whose names then went with their history.
    #[serde(default)]
    pub could_hold_unnamed: u64,
    /// How many documents its keys opened. It knew their names, and a thief could fetch any of them
    /// without saying so.
    pub within_reach: u64,
    /// The documents that it changed since it went missing, with those that it deleted last.
    pub changed: Vec<Tampered>,
}

/// A document that a lost device changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tampered {
    /// Its path before the changes, or `None` if the device created it or that is no longer known.
    pub before: Option<DocPath>,
    /// Its path after them, or `None` if the device deleted it.
    pub after: Option<DocPath>,
    /// When the device says it made the last change, in seconds from 1970.
    pub claimed_at: u64,
    /// When another device first saw that change.
    pub seen_at: u64,
    /// What has become of it.
    pub fate: Fate,
}

/// What has become of a lost device's change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It stands, and can be undone.
    Standing,
    /// The document is as it was before.
    Undone,
    /// Someone else has changed the document since, so a person has to look at it.
    BuiltOn,
    /// It stands, and the earlier version is no longer kept.
    Permanent,
    /// It stands, and may be honest work from before the loss that this device saw late.
    InDoubt,
    /// It is in another device's name, and only the lost admin's archive tells of it. That may be true.
    Unsigned,
}

impl Folder {
    /// Assesses a lost device from the local catalogue, all of which it reads.
    #[boxed]
    pub async fn exposure(&self, suspects: Suspects) -> Result<Exposure> {
        let space = self.space().clone();
        offload(&*self.space().runtime(), move || Ok(suspects.assess(&space)?.0)).await
    }

    /// Undoes the lost device's standing changes. Others' later work is left alone, and so are the
    /// changes that are [in doubt](Fate::InDoubt).
    #[boxed]
    pub async fn undo(&self, suspects: Suspects) -> Result<Restored> {
        self.undo_changes(suspects, true).await
    }

    /// [`Self::undo`], for the changes that are in doubt too.
    #[boxed]
    pub async fn undo_in_doubt(&self, suspects: Suspects) -> Result<Restored> {
        self.undo_changes(suspects, false).await
    }

    async fn undo_changes(&self, suspects: Suspects, spares_doubts: bool) -> Result<Restored> {
        #[cfg(unix)]
        let _driver = self.0.driver();
        self.sync().await?;
        let space = self.space().clone();
        let (exposure, mut rewrites) =
            offload(&*self.space().runtime(), move || suspects.weigh(&space, spares_doubts))
                .await?;
        let mut done = Restored::default();
        let permanent = exposure.changed.iter().filter(|one| one.fate == Fate::Permanent);
        permanent
            .clone()
            .flat_map(|one| one.after.as_ref().or(one.before.as_ref()))
            .for_each(|path| done.note_expired(path));
        let deletions = permanent.filter(|one| one.after.is_none());
        if let nameless @ 1.. = deletions.clone().filter(|one| one.before.is_none()).count() {
            let why = format!(
                "{nameless} of the files that it deleted are past the history period, names and all"
            );
            done.failed.push(Skipped { path: ".".into(), reason: SkipReason::Failed(why) });
        }
        if deletions.count() > 0 {
            let added = exposure.changed.iter().filter(|one| one.before.is_none());
            let added = added.flat_map(|one| self.space().entry(one.after.as_ref()?).transpose());
            let added = added.collect::<Result<Vec<_>, _>>()?;
            let added = BTreeSet::from_iter(self.space().copies_of_superseded(&added)?);
            for one in rewrites.extract_if(.., |it| it.like.is_none() && added.contains(&it.path)) {
                done.note_failed(&one.path, "it may be the last copy of a file that the device deleted; look at it, and delete it yourself");
            }
        }
        done.left_alone.extend(
            exposure
                .changed
                .into_iter()
                .filter(|one| matches!(one.fate, Fate::BuiltOn | Fate::InDoubt | Fate::Unsigned)),
        );
        self.rewrite_by_rank(rewrites, done).await
    }
}

impl Suspects {
    /// The exposure, and what [`Folder::undo`] would save. This reads only the catalogue.
    pub fn assess(&self, space: &Space) -> Result<(Exposure, Vec<Rewrite>)> {
        self.weigh(space, true)
    }

    fn weigh(&self, space: &Space, spares_doubts: bool) -> Result<(Exposure, Vec<Rewrite>)> {
        let enrolled = space.let_in_since(self.device, self.since, self.trust_its_clock);
        let since_here = space.reckon(self.since);
        let is_theirs =
            |one: &Revision| one.author == self.device || enrolled.contains(&one.author);
        let is_unwitnessed = unwitnessed(space, self);
        let may_be_suspect = |one: &Revision| {
            // Either clock may have been behind.
            let is_late = one.time >= self.since
                || !self.trust_its_clock && (one.seen_at >= since_here || is_unwitnessed(one));
            is_theirs(one) && (is_late || one.author != self.device)
        };
        let doubts =
            (spares_doubts && !self.trust_its_clock).then(|| Doubts::of(space, self, &enrolled));
        let doubts = doubts.transpose()?;
        let is_suspect =
            |one: &Revision| may_be_suspect(one) && !doubts.iter().any(|it| it.cover(one));
        let (mut followed, mut archived) = (BTreeSet::new(), BTreeSet::new());
        for device in enrolled.iter().chain([&self.device]) {
            followed.extend(space.held_by(*device)?);
            archived.extend(space.read_from_archives_of(*device, since_here)?);
        }
        let is_unsigned = |one: &Revision| {
            let is_late = one.time >= self.since || !self.trust_its_clock;
            archived.contains(&one.version) && is_late && !is_theirs(one)
        };
        let places = match followed.contains(&None) {
            true => Selection::all(),
            false => Selection::only(followed.iter().flatten().cloned()),
        };
        let mut exposure = Exposure { followed: places.roots(), ..Exposure::default() };
        let (mut runs, mut rewrites, mut failure) = (Vec::new(), Vec::new(), None);
        // A device that it let in and that is still there can read on.
        let horizon = furthest(space, enrolled.iter().copied().chain([self.device]))?;
        let could_read = |author: DeviceId, sequence: u64| {
            let last = |heads: &Vector| heads.get(&author).copied().unwrap_or(0);
            horizon.as_ref().is_none_or(|heads| sequence <= last(heads))
        };
        each_history(space, |history| {
            let began = beginnings(space, history);
            let was_there = began.is_empty() || began.iter().any(|it| could_read(it.0, it.1));
            let is_readable = |one: &Revision| could_read(one.author, one.sequence);
            // If all that it could read is dropped, the later versions stand for that.
            let stands_in =
                was_there && !history.iter().any(|it| it.path.is_some() && is_readable(it));
            let files = history.iter().filter(|one| stands_in || is_readable(one));
            let files = files.filter_map(|one| Some((one, one.path.as_ref()?, one.file?)));
            let names = names_of(space, files.clone()).unwrap_or_else(|error| {
                failure = Some(error);
                Vec::new()
            });
            exposure.within_reach += names.len() as u64;
            if files.clone().any(|(one, path, _)| is_theirs(one) || places.contains(path))
                || may_have_lain_in(space, history, &exposure.followed)
            {
                exposure.could_hold_unnamed +=
                    u64::from(history.iter().all(|it| it.path.is_none()));
                exposure.could_hold.extend(names);
            } else if began.is_empty() && !exposure.followed.is_empty() {
                // This device has not seen where it lay at first.
                exposure.could_hold_unnamed += u64::from(files.clone().next().is_some());
            }
            match review(space, history, is_suspect, may_be_suspect) {
                Ok((changed, undo)) => {
                    runs.extend(changed);
                    rewrites.extend(undo);
                }
                Err(error) => failure = Some(error),
            }
            if history.iter().any(is_unsigned) {
                match review(space, history, is_unsigned, is_unsigned) {
                    Ok((changed, _)) => {
                        let standing =
                            changed.into_iter().filter(|(_, it)| it.fate != Fate::Undone);
                        let named = standing.map(|(_, it)| Tampered { fate: Fate::Unsigned, ..it });
                        exposure.changed.extend(named);
                    }
                    Err(error) => failure = Some(error),
                }
            }
        })?;
        failure.map_or(Ok(()), Err)?;
        spare_successors(space, &mut rewrites, is_theirs)?;
        Rewrite::spare_databases(space, &mut rewrites)?;
        let leaving = bases(&rewrites);
        for (last, mut one) in runs {
            if one.fate == Fate::Standing && !leaving.contains(&last) {
                one.fate = Fate::BuiltOn;
            }
            exposure.changed.push(one);
        }
        exposure.enrolled = enrolled.into_iter().collect();
        exposure.could_hold.sort();
        exposure.could_hold.dedup();
        // A deletion is plain to see, and a quiet edit is not.
        exposure
            .changed
            .sort_by_key(|one| (one.after.is_none(), one.after.clone().or(one.before.clone())));
        Ok((exposure, rewrites))
    }
}

/// The names and sizes under which a folder shows these versions of one document: each side of a conflict, or
/// else the last.
fn names_of<'a>(
    space: &Space,
    files: impl Iterator<Item = (&'a Revision, &'a DocPath, FileInfo)> + Clone,
) -> Result<Vec<(DocPath, u64)>> {
    let mut names = BTreeSet::new();
    for (one, path, file) in files.clone().filter(|(one, ..)| one.live) {
        let shows = |it: &Entry| it.version == one.version || it.twins.contains(&one.version);
        let entry = space.entries_at(path)?.into_iter().find(shows);
        names.insert((entry.map_or_else(|| path.clone(), |it| it.path), file.size));
    }
    let last = files.max_by_key(|(one, ..)| one.seen_at).filter(|_| names.is_empty());
    Ok(names.into_iter().chain(last.map(|(_, path, file)| (path.clone(), file.size))).collect())
}

fn bases(all: &[Rewrite]) -> BTreeSet<VersionRef> {
    all.iter().flat_map(|one| one.base.iter().copied()).collect()
}

/// Takes out the rewrites that bring a file back to a path which someone else has since given to another.
fn spare_successors(
    space: &Space,
    all: &mut Vec<Rewrite>,
    is_theirs: impl Fn(&Revision) -> bool,
) -> Result<()> {
    // A file that is not moved back stays in the way of the next.
    loop {
        let (leaving, mut taken) = (bases(all), BTreeSet::new());
        for one in all.iter() {
            let Some((like, entry)) = one.like.as_ref().zip(space.entry(&one.path)?) else {
                continue;
            };
            let is_another = entry.version.doc != like.version.doc && entry.file.is_some();
            let Some(base) = one.base.first().filter(|_| is_another) else { continue };
            let left = space.revision(*base)?.filter(|it| it.path != like.path);
            if let Some(left) = left.filter(|_| !leaving.contains(&entry.version)) {
                let mut there = space.history(entry.version.doc)?;
                there.retain(|it| it.path == like.path);
                // A rival that was there all along is no successor, and nor is the lost device's file.
                let is_successor = there.iter().all(|it| it.seen_at >= left.seen_at)
                    && !there.iter().all(&is_theirs);
                taken.extend(is_successor.then(|| (one.path.clone(), *base)));
            }
        }
        if taken.is_empty() {
            return Ok(());
        }
        // A database's logs stay with it, and with all its sides.
        let mut whole = BTreeSet::from_iter(taken.iter().map(|(path, _)| path.clone()));
        let logs = all.iter().filter(|one| one.knot() != one.path);
        whole = &whole & &logs.flat_map(|one| [one.knot(), one.path.clone()]).collect();
        // A change that ended a conflict has a rewrite for each side, and only the first has its base.
        let mut change = None;
        all.retain(|one| {
            change = one.base.first().copied().or(change);
            let is_taken = change.is_some_and(|it| taken.contains(&(one.path.clone(), it)));
            !(is_taken || whole.contains(&one.knot()) || whole.contains(&one.path))
        });
    }
}
