//! What a lost device could have held, what it changed, and undoing that.

use std::collections::BTreeSet;

use cranny_engine::{Revision, Space};
use cranny_format::{DeviceId, DocPath, manifest::Vector};
use serde::{Deserialize, Serialize};

use super::{
    doubts::Doubts,
    horizon::furthest,
    lineage::{ancestors, each_history, is_withdrawal, last_sound, made_at, shape},
    rewrite::{Restored, Rewrite},
};
use crate::{Folder, Result, Selection, workers::offload};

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
    /// The documents that it wrote or that were ever in those places, each with its latest size.
    pub could_hold: Vec<(DocPath, u64)>,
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
}

impl Folder {
    /// Assesses a lost device from the local catalogue, all of which it reads.
    pub async fn exposure(&self, suspects: Suspects) -> Result<Exposure> {
        let space = self.0.space.clone();
        offload(&*self.0.runtime, move || Ok(suspects.assess(&space)?.0)).await
    }

    /// Undoes the lost device's standing changes. Others' later work is left alone, and so are the
    /// changes that are [in doubt](Fate::InDoubt).
    pub async fn undo(&self, suspects: Suspects) -> Result<Restored> {
        self.undo_changes(suspects, true).await
    }

    /// [`Self::undo`], for the changes that are in doubt too.
    pub async fn undo_in_doubt(&self, suspects: Suspects) -> Result<Restored> {
        self.undo_changes(suspects, false).await
    }

    async fn undo_changes(&self, suspects: Suspects, spares_doubts: bool) -> Result<Restored> {
        let _driver = self.0.driver();
        self.sync().await?;
        let space = self.0.space.clone();
        let (exposure, rewrites) =
            offload(&*self.0.runtime, move || suspects.weigh(&space, spares_doubts)).await?;
        let mut done = Restored::default();
        let permanent = exposure.changed.iter().filter(|one| one.fate == Fate::Permanent);
        permanent.flat_map(|one| &one.after).for_each(|path| done.note_expired(path));
        done.left_alone.extend(
            exposure
                .changed
                .into_iter()
                .filter(|one| matches!(one.fate, Fate::BuiltOn | Fate::InDoubt)),
        );
        self.rewrite(rewrites, done).await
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
        let may_be_suspect = |one: &Revision| {
            // Either clock may have been behind.
            let is_late =
                one.time >= self.since || !self.trust_its_clock && one.seen_at >= since_here;
            is_theirs(one) && (is_late || one.author != self.device)
        };
        let doubts =
            (spares_doubts && !self.trust_its_clock).then(|| Doubts::of(space, self, &enrolled));
        let doubts = doubts.transpose()?;
        let is_suspect =
            |one: &Revision| may_be_suspect(one) && !doubts.iter().any(|it| it.cover(one));
        let mut followed = BTreeSet::new();
        for device in enrolled.iter().chain([&self.device]) {
            followed.extend(space.held_by(*device)?);
        }
        let places = match followed.contains(&None) {
            true => Selection::all(),
            false => Selection::only(followed.iter().flatten().cloned()),
        };
        let mut exposure = Exposure { followed: places.roots(), ..Exposure::default() };
        let mut rewrites = Vec::new();
        // A device that it let in and that is still there can read on.
        let horizon = furthest(space, enrolled.iter().copied().chain([self.device]))?;
        let could_read = |one: &&Revision| {
            let last = |heads: &Vector| heads.get(&one.author).copied().unwrap_or(0);
            horizon.as_ref().is_none_or(|heads| one.sequence <= last(heads))
        };
        each_history(space, |history| {
            let files = history.iter().filter(could_read);
            let files = files.filter_map(|one| Some((one, one.path.as_ref()?, one.file?)));
            exposure.within_reach += u64::from(files.clone().next().is_some());
            let was_there = |one: &Revision| space.once_lay_in(one.version.doc, &exposure.followed);
            if files.clone().any(|(one, path, _)| is_theirs(one) || places.contains(path))
                || history.first().is_some_and(|one| was_there(one).unwrap_or(true))
            {
                let latest = files.max_by_key(|(one, ..)| (one.live, one.seen_at));
                exposure.could_hold.extend(latest.map(|(_, path, file)| (path.clone(), file.size)));
            }
            // The last of each run of suspect versions.
            let suspect = history.iter().filter(|one| is_suspect(one));
            let earlier = ancestors(history, suspect.clone());
            for last in suspect.filter(|one| !earlier.contains(&one.version.id)) {
                let (tampered, undo) = judge(history, last, &is_suspect);
                exposure.changed.push(tampered);
                rewrites.extend(undo);
            }
            for last in history.iter().filter(|it| it.live && may_be_suspect(it) && !is_suspect(it))
            {
                let (tampered, _) = judge(history, last, &may_be_suspect);
                let stands = tampered.fate != Fate::Undone;
                exposure
                    .changed
                    .extend(stands.then_some(Tampered { fate: Fate::InDoubt, ..tampered }));
            }
        })?;
        exposure.enrolled = enrolled.into_iter().collect();
        exposure.could_hold.sort();
        // A deletion is plain to see, and a quiet edit is not.
        exposure
            .changed
            .sort_by_key(|one| (one.after.is_none(), one.after.clone().or(one.before.clone())));
        Ok((exposure, rewrites))
    }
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
    let is_as_before = match before.is_empty() {
        true => sound.is_some() && live().next().is_none(),
        false => before.iter().all(|old| live().any(|one| shape(one) == shape(old))),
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
