//! A device's home directory, which one process holds at a time.
//!
//! | path | holds |
//! |---|---|
//! | `device` | the [`DeviceFile`] |
//! | `spaces/SLOT.db` | each space's [`Database`] |
//! | `lock` | nothing: the holding process locks it |
//! | `no-directories` | nothing: if it is there, the device's spaces get no directories |

mod files;
#[cfg(unix)]
mod on_disk;

use std::path::{Path, PathBuf};

use cranny_format::{DeviceTag, enrolment::Profile, keys::Secret};
use parking_lot::Mutex;
use rand::RngExt;

pub use self::files::{Care, HomeFiles};
use crate::{
    Database, DeviceFile, Error, Result, Slot, SlotId,
    device_file::{PassphraseKey, Stored},
    random::system_rng,
};

/// The directory of the spaces' databases, inside the home.
const DATABASES: &str = "spaces";

/// The empty file of a home whose spaces get no directories.
pub const NO_DIRECTORIES: &str = "no-directories";

/// Where a space's database lies.
pub fn database_path(home: &Path, slot: SlotId) -> PathBuf {
    home.join(DATABASES).join(format!("{slot}.db"))
}

/// A home directory, held by this process.
pub struct Home {
    contents: Mutex<Contents>,
    files: Box<dyn HomeFiles>,
    has_directories: bool,
}

/// What memory holds of the device file.
enum Contents {
    Unnamed,
    Damaged(PathBuf),
    Locked,
    Open(Box<DeviceFile>, Option<PassphraseKey>),
}

impl Home {
    /// Takes hold of a home directory, creating it if need be. It starts locked if its device file
    /// has a passphrase.
    #[cfg(unix)]
    pub fn open(dir: &Path) -> Result<Self> {
        Self::open_in(Box::new(on_disk::OnDisk::open(dir)?))
    }

    /// Opens a home whose files are kept in any way. It starts locked if its device file has a passphrase.
    pub fn open_in(files: Box<dyn HomeFiles>) -> Result<Self> {
        let contents = match Stored::read(&*files).and_then(|stored| stored.open(None)) {
            Ok((file, key)) => Contents::Open(file.into(), key),
            Err(Error::Unnamed) => Contents::Unnamed,
            Err(Error::Damaged(path)) => Contents::Damaged(path),
            Err(Error::Locked) => Contents::Locked,
            Err(error) => return Err(error),
        };
        let has_directories = files.size(&files.dir().join(NO_DIRECTORIES)).is_none();
        let home = Self { contents: Mutex::new(contents), files, has_directories };
        if let Contents::Open(file, key) = &*home.contents.lock() {
            home.move_in(file, key.as_ref());
        }
        Ok(home)
    }

    /// The directory, with no symbolic link in its path.
    pub fn dir(&self) -> &Path {
        self.files.dir()
    }

    /// Whether a new space gets a directory. If not, its folder is only a name, as in a browser.
    pub fn has_directories(&self) -> bool {
        self.has_directories
    }

    /// Whether a space has one. A directory that was attached stays so, or its changes would go unseen.
    pub(crate) fn has_directory(&self, slot: &Slot) -> bool {
        self.has_directories || slot.first_selection.is_none()
    }

    pub(crate) fn files(&self) -> &dyn HomeFiles {
        &*self.files
    }

    /// Names the device. Its spaces know it by that name, so it can change only while it has none.
    /// A damaged device file is replaced, and the device starts anew.
    pub fn init(&self, device: &str, member: &str, tag: DeviceTag) -> Result<()> {
        let profile = Profile { device: device.to_owned(), member: member.to_owned(), tag };
        let mut contents = self.contents.lock();
        if let Contents::Unnamed | Contents::Damaged(_) = *contents {
            let file = DeviceFile {
                profile,
                slots: Default::default(),
                requests: Vec::new(),
                own_credentials: Default::default(),
                memos: Default::default(),
                leftovers: Vec::new(),
                loose_ends: Default::default(),
                unspent_invites: Default::default(),
                spaces_dropped: 0,
                logins_shed: Default::default(),
                testimonies: Default::default(),
                cards: Default::default(),
                enrolment: None,
            };
            self.write(&file, None)?;
            *contents = Contents::Open(file.into(), None);
            return Ok(());
        }
        drop(contents);
        self.update(|file| {
            if (&file.profile.device, &file.profile.member) == (&profile.device, &profile.member) {
                return Ok(());
            }
            if file.slots.values().any(|slot| slot.anchor().is_some()) {
                let name = &file.profile.device;
                return Err(Error::Invalid(format!(
                    "this device is already in spaces as {name:?}"
                )));
            }
            file.profile = profile;
            file.loose_ends.abandoned = file
                .loose_ends
                .abandoned
                .iter()
                .map(|_| crate::predecessors::UNTRACEABLE)
                .collect();
            Ok(())
        })?
    }

    /// Looks at the device file.
    pub fn read<T>(&self, look: impl FnOnce(&DeviceFile) -> T) -> Result<T> {
        Ok(look(self.contents.lock().open()?.0))
    }

    /// Changes the device file, atomically and durably.
    pub fn update<T>(&self, change: impl FnOnce(&mut DeviceFile) -> T) -> Result<T> {
        let mut contents = self.contents.lock();
        let (file, key) = contents.open()?;
        let mut changed = file.clone();
        let result = change(&mut changed);
        changed.memos.retain(|slot, _| changed.slots.contains_key(slot));
        changed.loose_ends.errands.retain(|slot, _| changed.slots.contains_key(slot));
        let is_anchored = |slot| changed.slots.get(&slot).is_some_and(|it| it.anchor().is_some());
        changed.testimonies.retain(|slot, _| is_anchored(*slot));
        changed.cards.retain_spaces(|id| changed.slots.values().any(|it| it.space() == Some(id)));
        changed.drop_reused_leftovers();
        changed.count_dropped_spaces(file);
        changed.logins_shed.retain(|(slot, _)| changed.slots.contains_key(slot));
        if changed != *file {
            self.write(&changed, key.as_ref())?;
            *file = changed;
        }
        Ok(result)
    }

    /// Whether the device file needs a passphrase.
    pub fn has_passphrase(&self) -> Result<bool> {
        Ok(Stored::read(self.files())?.salt().is_some())
    }

    /// Fails unless a passphrase opens the device file.
    pub fn check_passphrase(&self, passphrase: &str) -> Result<()> {
        Stored::read(self.files())?.open(Some(passphrase)).map(drop)
    }

    /// Seals the device file under a new passphrase, or under none. Earlier copies of the file open its
    /// spaces until [`crate::Session::retire_old_copies`] has succeeded for each.
    pub fn set_passphrase(&self, passphrase: Option<&str>) -> Result<()> {
        let new_key = passphrase.map(|text| PassphraseKey::derive(text, system_rng().random()));
        let new_key = new_key.transpose()?;
        let mut contents = self.contents.lock();
        let (file, key) = contents.open()?;
        let mut sealed = file.clone();
        for slot in file.slots.values().filter(|_| new_key.is_some()) {
            let seed = slot.anchor().map(|anchor| anchor.ticket.seed.clone());
            sealed.memos.entry(slot.id).or_default().exposed_pickup = seed;
        }
        self.write(&sealed, new_key.as_ref())?;
        (*file, *key) = (sealed, new_key);
        Ok(())
    }

    /// Drops the device file from memory.
    pub fn lock(&self) {
        let mut contents = self.contents.lock();
        if let Contents::Open(..) = *contents {
            *contents = Contents::Locked;
        }
    }

    /// Reads the device file into memory.
    pub fn unlock(&self, passphrase: Option<&str>) -> Result<()> {
        self.unlock_by(|stored| stored.open(passphrase))
    }

    /// The key that its passphrase gives, if it has one.
    pub fn passphrase_key(&self) -> Result<Option<Secret>> {
        Ok(self.contents.lock().open()?.1.as_ref().map(|key| key.secret.clone()))
    }

    /// [`Self::unlock`], with that key.
    pub fn unlock_with_key(&self, secret: Secret) -> Result<()> {
        self.unlock_by(|stored| {
            let key = stored.salt().map(|salt| PassphraseKey { salt, secret });
            stored.open_with(key)
        })
    }

    fn unlock_by(
        &self,
        open: impl FnOnce(Stored) -> Result<(DeviceFile, Option<PassphraseKey>)>,
    ) -> Result<()> {
        let mut contents = self.contents.lock();
        if let Contents::Locked = *contents {
            let (file, key) = open(Stored::read(self.files())?)?;
            self.move_in(&file, key.as_ref());
            *contents = Contents::Open(file.into(), key);
        }
        Ok(())
    }

    /// Forgets a space: its anchor, and then its database.
    pub fn remove(&self, slot: SlotId) -> Result<()> {
        self.update(|file| file.slots.remove(&slot))?;
        self.remove_database(slot)
    }

    pub(crate) fn remove_database(&self, slot: SlotId) -> Result<()> {
        let path = database_path(self.dir(), slot);
        Database::remove(self.files(), &path).map_err(Error::at(&path))?;
        // No key on this device opens what cannot be removed.
        #[cfg(unix)]
        let _ = self.mount_places(slot).clear();
        crate::Charge::ALL.iter().for_each(|it| _ = self.files.remove(&it.note(self, slot)));
        Ok(())
    }

    /// Tidies a home whose device file has just been read, and keeps earlier releases out of it.
    fn move_in(&self, file: &DeviceFile, key: Option<&PassphraseKey>) {
        remove_stray_databases(self.files(), file);
        if Stored::is_outdated(self.files()) {
            // A full disk must not keep a device from being cleared. The next start tries again.
            let _ = self.write(file, key);
        }
    }

    fn write(&self, file: &DeviceFile, key: Option<&PassphraseKey>) -> Result<()> {
        let path = Stored::path(self.dir());
        let bytes = file.to_bytes(Stored::header(self.files()), key);
        self.files.replace(&path, &bytes, Care::Atomic).map_err(Error::at(&path))
    }
}

/// Clears away what a crash left of a space that was being made or removed. No key opens it, so one
/// that cannot be removed does no harm.
fn remove_stray_databases(files: &dyn HomeFiles, file: &DeviceFile) {
    // The user may have chosen a home that holds other things too.
    let is_database = |name: &&String| {
        let stem = name.strip_suffix(".db");
        stem.is_some_and(|stem| stem.len() == 8 && u32::from_str_radix(stem, 16).is_ok())
    };
    let wanted: Vec<_> = file.slots.keys().map(|slot| database_path(files.dir(), *slot)).collect();
    let dir = files.dir().join(DATABASES);
    for path in files.list(&dir).iter().flatten().filter(is_database).map(|name| dir.join(name)) {
        if !wanted.contains(&path) {
            let _ = Database::remove(files, &path);
        }
    }
}

impl Contents {
    fn open(&mut self) -> Result<(&mut DeviceFile, &mut Option<PassphraseKey>)> {
        match self {
            Self::Unnamed => Err(Error::Unnamed),
            Self::Damaged(path) => Err(Error::Damaged(path.clone())),
            Self::Locked => Err(Error::Locked),
            Self::Open(file, key) => Ok((file, key)),
        }
    }
}
