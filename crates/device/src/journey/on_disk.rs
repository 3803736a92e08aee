//! Looking at the folders that are left over.

use std::{
    collections::BTreeSet, fs::Metadata, os::unix::fs::MetadataExt, path::Path, time::UNIX_EPOCH,
};

use cranny_folder::Folder;
use cranny_format::{DeviceId, Hash};
use cranny_platform::directory::Directory;

use super::{Absent, Former, Identity, Leftover};
use crate::{Device, Result, Session, Slot, device_file::Leaving, session::Note};

impl Absent {
    fn is_back(&self) -> bool {
        is_marked_by(self.leftover.folder(), self.device)
    }
}

impl Leftover {
    /// Where the folder's drive belongs, if it is not there. A missing or empty folder then says nothing.
    pub fn missing_drive(&self) -> Option<&Path> {
        let (place, born_ns) = self.drive.as_ref()?;
        (mounted_at(place.as_ref()) != Some(*born_ns)).then_some(place.as_ref())
    }

    /// Whether another device's home syncs the folder by now.
    pub fn is_taken_over(&self) -> bool {
        marker(self.folder()).is_some_and(|owner| Some(owner) != self.owner)
    }

    /// Whether anything was made, changed or moved there since the folder was left.
    pub fn has_later_files(&self) -> bool {
        let mut has_later = false;
        walk(self.folder(), &mut |found| {
            has_later |= found.is_none_or(|it| {
                let changed = i128::from(it.ctime()) * 1_000_000_000 + i128::from(it.ctime_nsec());
                // A directory changes when something leaves it too.
                u128::try_from(changed).is_ok_and(|changed| changed > self.since_ns)
                    && !(it.is_dir() && self.directories.contains(&identify(it)))
            });
        });
        has_later
    }
}

impl Device {
    /// Shuts a space for good and remembers its folder, in one step. Repeating it is harmless.
    ///
    /// The first time, the folder's drive must be mounted.
    pub fn begin_journey(&self, slot: &Slot) -> Result<()> {
        let leftover = self.describe_leftover(slot.folder(), slot.is_in_use());
        self.home().update(|file| {
            if let Some(slot) = file.slots.get_mut(&slot.id) {
                slot.leaving = slot.leaving.max(Leaving::Begun);
            }
            file.note_leftover(leftover);
        })
    }

    /// Makes leftovers of the absent folders that have shown up.
    pub(super) fn note_returns(&self) -> Result<()> {
        let absent = self.home().read(|file| file.loose_ends.absent.clone())?;
        for back in absent.iter().filter(|it| it.is_back()) {
            let Leftover { folder, since_ns, .. } = &back.leftover;
            let leftover =
                Leftover { since_ns: *since_ns, ..self.describe_leftover(folder.as_ref(), false) };
            self.home().update(|file| {
                file.loose_ends.absent.retain(|it| it.leftover.folder != *folder);
                file.note_leftover(leftover);
            })?;
        }
        Ok(())
    }

    /// What a space leaves behind by moving to `new`.
    pub(crate) fn describe_former(&self, session: &Session, new: &Path) -> Option<Former> {
        let (old, device) = (session.root(), session.space.device());
        let leftover = (old != new).then(|| self.describe_leftover(old, false))?;
        let was = session.note::<Identity>(Note::Directory).ok().flatten();
        let is_same = was.is_some() && was == marked_directory(new, device);
        let moved_with = is_same.then_some(session.slot);
        Some(match leftover.owner {
            Some(_) => Former::Present(leftover),
            None => Former::Absent(Absent { leftover, device, moved_with }),
        })
    }

    /// A folder that holds something of a space, of which nothing is known to be stored.
    pub(crate) fn describe_unverified(&self, folder: &Path) -> Option<Leftover> {
        marker(folder).map(|_| Leftover { since_ns: 0, ..self.describe_leftover(folder, false) })
    }

    pub(crate) fn describe_leftover(&self, folder: &Path, was_synced: bool) -> Leftover {
        let mut directories = BTreeSet::new();
        walk(folder, &mut |found| directories.extend(found.filter(|it| it.is_dir()).map(identify)));
        // The system's own drive is always there.
        let mut places = folder.ancestors().filter(|place| place.parent().is_some());
        Leftover {
            folder: folder.into(),
            was_synced,
            since_ns: self.options().runtime.wall().as_nanos(),
            directories,
            owner: marker(folder),
            drive: places.find_map(|place| Some((place.into(), mounted_at(place)?))),
            is_absent: false,
        }
    }
}

impl Session {
    /// Remembers which directory the folder is, if it is there. A copy has its marker too.
    pub(crate) fn note_directory(&self) -> Result<()> {
        match marked_directory(self.root(), self.space.device()) {
            Some(now) if self.note(Note::Directory)? != Some(now) => {
                self.set_note(Note::Directory, &now, false)
            }
            _ => Ok(()),
        }
    }
}

fn marked_directory(folder: &Path, device: DeviceId) -> Option<Identity> {
    folder.metadata().ok().filter(|_| is_marked_by(folder, device)).as_ref().map(identify)
}

/// Whether a folder's marker names an entry.
pub(crate) fn is_marked_by(folder: &Path, device: DeviceId) -> bool {
    Folder::owner_of(folder).is_some_and(|owner| owner.contains(&device.to_string()))
}

fn marker(folder: &Path) -> Option<Hash> {
    Folder::owner_of(folder).map(|owner| Hash::of(owner.as_bytes()))
}

/// When the top directory of the drive that is mounted here was made, if one is.
fn mounted_at(place: &Path) -> Option<i64> {
    let node = |path: &Path| Directory::open(path).and_then(|it| it.node()).ok();
    let (here, above) = (node(place)?, place.parent().and_then(node));
    (here.is_mount || above.is_some_and(|it| it.device != here.device)).then_some(here.born_ns)
}

/// Shows all that lies below a directory. `None` cannot be described.
fn walk(dir: &Path, show: &mut impl FnMut(Option<&Metadata>)) {
    for entry in dir.read_dir().into_iter().flatten().flatten() {
        let found = entry.metadata().ok();
        show(found.as_ref());
        if found.is_some_and(|it| it.is_dir()) {
            walk(&entry.path(), show);
        }
    }
}

/// What a move leaves of a directory, and no other has.
fn identify(found: &Metadata) -> Identity {
    (found.ino(), found.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()))
}
