//! Deciding what to do at one path. Nothing here does I/O.

use cranny_engine::Entry;
use cranny_format::{Hash, limits::FILE_BYTES_MAX};

use crate::{
    SkipReason, WaitReason,
    disk::{Known, Local, Stamp},
    index::{LocalCopy, Record},
};

/// What the user asked for at one path, beyond the selection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// To have the file, even if it is not followed or was deleted here.
    Get,
    /// To be rid of the local copy.
    Evict,
    /// To save the local copy again, because the stores have lost its content.
    Upload,
}

/// Everything that is known about one path.
#[derive(Clone, Debug)]
pub struct Facts {
    /// What was last synced.
    pub record: Option<Record>,
    /// What is on the disk.
    pub local: Local,
    /// What the space shows.
    pub entry: Option<Entry>,
    /// The local file's hash, if [`Self::needs_hash`] or if it belies the stamp.
    pub hash: Option<Hash>,
    /// Whether the recorded version is superseded, or an unrecorded folder is a copy of one.
    pub outdated: bool,
    /// Whether the local file is what a power cut left of one that was synced.
    pub remnant: bool,
    /// Whether the local file has been given other permissions than were recorded.
    pub has_new_mode: bool,
    /// Whether the device wants what the space shows, even if it has nothing there yet.
    pub followed: bool,
    pub ignored: bool,
    pub writable: bool,
    pub wish: Option<Wish>,
}

/// The next step at one path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// All three agree.
    Rest,
    /// Drop the record, touching no file, and look again.
    Forget,
    /// Record that the disk already holds what the space shows.
    Adopt,
    /// Give an unrecorded file the record that it deserves, and look again.
    Recognise(Box<Record>),
    /// The user deleted or moved it.
    Vanish,
    /// Publish what is on the disk.
    Save,
    /// Put what the space shows on the disk.
    Fetch,
    /// Give the local file the time and permissions that the space shows.
    Retouch,
    /// Take the local copy away, since the space no longer shows it.
    Remove,
    /// Take the local copy away, though the space still shows it.
    Evict,
    /// Rename a change that this device may not publish, to make room.
    SetAside,
    /// Leave it, and say why.
    Skip(SkipReason),
    /// Leave it for now, and say why.
    Wait(WaitReason),
}

impl Step {
    /// Whether it only changes the record, for another look.
    pub fn is_of_index(&self) -> bool {
        matches!(self, Self::Forget | Self::Recognise(_))
    }

    /// Whether it takes away the file that is at the path, if there is one.
    pub fn displaces(&self) -> bool {
        matches!(self, Self::Fetch | Self::Remove | Self::Evict | Self::SetAside)
    }
}

impl Facts {
    /// The local file's stamp, if there is a file.
    pub fn stamp(&self) -> Option<Stamp> {
        if let Local::File(stamp) = self.local { Some(stamp) } else { None }
    }

    /// The local file, with the bytes that the plan takes it to have.
    pub fn known(&self) -> Option<Known> {
        let recorded = self.copy().filter(|_| self.is_as_stamped()).map(|copy| copy.info.hash);
        Some(Known { stamp: self.stamp()?, hash: self.hash.or(recorded) })
    }

    /// Whether the path is a folder's, or was, or is to be.
    pub fn is_folder(&self) -> bool {
        match (&self.local, &self.record) {
            (Local::Absent, Some(record)) => record.file.is_none(),
            (Local::Absent, None) => self.entry.as_ref().is_some_and(|it| it.file.is_none()),
            (local, _) => matches!(local, Local::Folder { .. }),
        }
    }

    /// The recorded file, if there is one.
    pub fn copy(&self) -> Option<&LocalCopy> {
        self.record.as_ref()?.file.as_ref()
    }

    /// Whether the stamp alone shows that the local file is the recorded one.
    pub fn is_as_stamped(&self) -> bool {
        self.copy().is_some_and(|copy| {
            copy.trusted
                && Some(copy.stamp) == self.stamp()
                && self.hash.is_none_or(|hash| hash == copy.info.hash)
        })
    }

    /// Whether the space shows a version that the record does not have.
    pub fn has_news(&self) -> bool {
        let is_recorded = |entry| self.record.as_ref().is_some_and(|it| it.is_shown_by(entry));
        self.entry.as_ref().is_some_and(|entry| !is_recorded(entry))
    }

    /// Whether the plan depends on the local file's bytes.
    pub fn needs_hash(&self) -> bool {
        let known = [self.copy().map(|copy| copy.info), self.entry.as_ref().and_then(|e| e.file)];
        let may_match = |stamp: Stamp| known.iter().flatten().any(|info| info.size == stamp.size);
        !self.ignored && !self.is_as_stamped() && self.stamp().is_some_and(may_match)
    }
}

/// Picks the next step. It replaces or removes a local file only if the space has held its bytes.
pub fn plan(facts: &Facts) -> Step {
    let recorded = facts.record.is_some();
    match &facts.local {
        _ if facts.ignored && recorded => Step::Forget,
        _ if facts.ignored => Step::Rest,
        Local::Blocked(SkipReason::BehindLink) if !recorded && !is_wanted(facts) => Step::Rest,
        Local::Blocked(SkipReason::Link | SkipReason::Special) if recorded || is_wanted(facts) => {
            Step::Skip(SkipReason::Supplanted)
        }
        Local::Blocked(reason) => Step::Skip(reason.clone()),
        Local::Absent if recorded => plan_gone(facts),
        Local::Absent if is_wanted(facts) => Step::Fetch,
        Local::Absent => Step::Rest,
        Local::Folder { .. } if facts.copy().is_some() => plan_gone(facts),
        Local::Folder { empty } => plan_folder(facts, *empty),
        Local::File(_) if recorded && facts.copy().is_none() => plan_gone(facts),
        Local::File(_) if facts.remnant && facts.entry.is_some() => Step::Fetch,
        Local::File(_) if facts.remnant => Step::Remove,
        Local::File(stamp) => match facts.record.as_ref().zip(facts.copy()) {
            Some((record, copy)) if facts.is_as_stamped() || facts.hash == Some(copy.info.hash) => {
                plan_unedited(facts, record, copy, stamp)
            }
            _ => plan_edited(facts, stamp),
        },
    }
}

fn is_wanted(facts: &Facts) -> bool {
    facts.entry.is_some() && (facts.followed || facts.wish == Some(Wish::Get))
}

fn plan_gone(facts: &Facts) -> Step {
    let gone_everywhere = facts.outdated && facts.entry.is_none();
    if gone_everywhere || !facts.writable || facts.wish == Some(Wish::Get) {
        Step::Forget
    } else {
        Step::Vanish
    }
}

fn plan_folder(facts: &Facts, empty: bool) -> Step {
    let shown = facts.entry.as_ref().filter(|entry| entry.file.is_none());
    match (&facts.record, shown) {
        (Some(_), Some(_)) if facts.wish == Some(Wish::Evict) => Step::Evict,
        (Some(record), Some(entry)) if record.matches(entry) => Step::Rest,
        (Some(_), Some(_)) => Step::Adopt,
        (Some(_), None) => Step::Remove,
        (None, Some(_)) if empty || is_wanted(facts) => Step::Adopt,
        (None, None) if is_wanted(facts) => Step::Fetch,
        // A folder with something in it needs no document of its own.
        (None, None) if empty && facts.outdated => Step::Remove,
        (None, None) if empty && facts.writable => Step::Save,
        (None, _) => Step::Rest,
    }
}

fn plan_unedited(facts: &Facts, record: &Record, copy: &LocalCopy, stamp: &Stamp) -> Step {
    let Some((entry, shown)) = facts.entry.as_ref().and_then(|entry| Some((entry, entry.file?)))
    else {
        return Step::Remove;
    };
    // A new time on another inode is a copy from a backup, not something that the user did.
    let touched = stamp.is_same_file(&copy.stamp) && stamp.modified_ns != copy.stamp.modified_ns;
    let needs_version = (touched || facts.wish == Some(Wish::Upload)) && record.is_shown_by(entry);
    if facts.writable && (facts.has_new_mode || needs_version) {
        Step::Save
    } else if facts.wish == Some(Wish::Evict) {
        Step::Evict
    } else if shown.hash != copy.info.hash {
        Step::Fetch
    } else if shown.attributes != copy.info.attributes && shown.attributes != stamp.attributes() {
        Step::Retouch
    } else if record.matches(entry) && facts.is_as_stamped() {
        Step::Rest
    } else {
        Step::Adopt
    }
}

fn plan_edited(facts: &Facts, stamp: &Stamp) -> Step {
    let shown = facts.entry.as_ref().and_then(|entry| entry.file);
    // Unless the edit is saved, the version that it replaced stays live, and comes back.
    let replaces = facts.record.is_some() && !facts.outdated && facts.writable;
    if shown.is_some_and(|shown| Some(shown.hash) == facts.hash) && !replaces {
        Step::Adopt
    } else if stamp.size > FILE_BYTES_MAX {
        Step::Skip(SkipReason::TooLarge)
    } else if facts.writable {
        Step::Save
    } else if is_wanted(facts) && facts.has_news() {
        Step::SetAside
    } else {
        Step::Skip(SkipReason::ReadOnly)
    }
}

#[cfg(test)]
mod tests {
    use cranny_engine::{FileInfo, VersionRef};
    use cranny_format::{DeviceId, DocId, DocPath, VersionId};
    use proptest::prelude::*;

    use super::*;

    /// One of a few versions. Equal `content` means equal bytes, and `None` a folder.
    fn entry() -> impl Strategy<Value = Entry> {
        (0..3u8, prop::option::weighted(0.8, 0..3u8)).prop_map(|(id, content)| Entry {
            path: DocPath::new("a").unwrap(),
            version: VersionRef { doc: DocId::default(), id: VersionId([id; 12]) },
            twins: Vec::new(),
            file: content.map(|content| FileInfo {
                size: 0,
                hash: Hash([content; 20]),
                attributes: Default::default(),
            }),
            author: DeviceId::default(),
            conflict_of: None,
        })
    }

    fn stamp() -> impl Strategy<Value = Stamp> {
        (0..2u64, 0..2i64, 0..2i64, 0..2u16).prop_map(|(inode, modified_ns, changed_ns, mode)| {
            Stamp { inode, modified_ns, changed_ns, mode, ..Stamp::default() }
        })
    }

    prop_compose! {
        fn facts()(
            recorded in prop::option::of((entry(), stamp(), any::<bool>())),
            local in prop_oneof![
                1 => Just(Local::Absent),
                6 => stamp().prop_map(Local::File),
                1 => any::<bool>().prop_map(|empty| Local::Folder { empty }),
                1 => Just(Local::Blocked(SkipReason::BehindLink)),
            ],
            entry in prop::option::of(entry()),
            content in 0..3u8,
            [has_new_mode, outdated, followed, ignored, writable] in any::<[bool; 5]>(),
            wish in prop::sample::select(&[None, Some(Wish::Get), Some(Wish::Evict), Some(Wish::Upload)][..]),
        ) -> Facts {
            let record = recorded.map(|(old, stamp, trusted)| Record::of(&old, old.author, stamp, trusted));
            let mut facts = Facts { record, local, entry, hash: None, remnant: false, has_new_mode, outdated, followed, ignored, writable, wish };
            facts.hash = facts.needs_hash().then_some(Hash([content; 20]));
            facts
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn no_step_destroys_or_publishes_wrongly(facts in facts()) {
            let step = plan(&facts);
            let is_recorded = facts.is_as_stamped()
                || facts.copy().is_some_and(|copy| Some(copy.info.hash) == facts.hash);
            if facts.stamp().is_some() && matches!(step, Step::Fetch | Step::Remove | Step::Evict) {
                prop_assert!(is_recorded, "{step:?} would destroy unsaved bytes");
            }
            if matches!(step, Step::Save | Step::Vanish) {
                prop_assert!(facts.writable && !facts.ignored);
            }
            if matches!(facts.local, Local::Blocked(_)) && !facts.ignored {
                prop_assert!(matches!(step, Step::Skip(_) | Step::Rest));
            }
        }
    }
}
