//! The device file: all that a device's disk holds outside its encrypted databases.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fmt, fs, io,
    path::{Path, PathBuf},
};

use argon2::{Algorithm, Argon2, Params, Version};
use bytes::Bytes;
use cranny_folder::Selection;
use cranny_format::{
    FORMAT_VERSION, FormatError, Hash, SpaceId, decode, encode, enrolment::Profile,
    envelope::Place, keys::Secret, pickup::Anchor,
};
use rand::{RngExt, rngs::StdRng};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::{Error, Request, Result};

/// Argon2id's cost, from RFC 9106's second recommended setting: 64 MiB, three passes, four lanes.
const ARGON2_COST: (u32, u32, u32) = (64 << 10, 3, 4);

/// A device's name and its way into each of its spaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceFile {
    /// What the device calls itself.
    pub profile: Profile,
    /// Its spaces.
    pub slots: BTreeMap<SlotId, Slot>,
    /// Revocations that were asked for, and that some space has not taken over yet.
    pub requests: Vec<Request>,
    /// Its own credentials by store URL, used in place of those that a space shares.
    pub own_credentials: BTreeMap<String, String>,
}

/// Names one stay of this device in one space. It means nothing to other devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotId(u32);

/// One space on this device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Its id on this device.
    pub id: SlotId,
    /// Whether the device is still in it.
    pub state: SlotState,
    /// What to follow, until the folder has been attached and the database holds that.
    pub(crate) first_selection: Option<Selection>,
    /// Which invite it came by, so that repeating a join resumes it.
    pub(crate) invite: Option<Hash>,
    /// How far the device has come in destroying its keys.
    pub(crate) leaving: Leaving,
    /// Paths need not be UTF-8, which serializing a `PathBuf` demands.
    folder: OsString,
}

/// Whether a device is still in a space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotState {
    /// It is, or it has asked to be.
    Anchored(Box<Anchor>),
    /// It has seen its revocation notice and wiped its keys.
    Revoked,
}

impl DeviceFile {
    /// Reads the device file of a home directory, without taking the home's lock.
    pub fn read(home: &Path, passphrase: Option<&str>) -> Result<Self> {
        Ok(Stored::read(home)?.open(passphrase)?.0)
    }

    /// The file's bytes, sealed if there is a key.
    pub(crate) fn to_bytes(&self, key: Option<&PassphraseKey>) -> Zeroizing<Vec<u8>> {
        let stored = match key {
            None => Stored::Plain(self.clone()),
            Some(key) => {
                Stored::Sealed { salt: key.salt, bytes: key.place().seal(self, &mut rand::rng()) }
            }
        };
        Zeroizing::new(encode(&(FORMAT_VERSION, stored)))
    }
}

impl SlotId {
    /// Draws an id. Ids are never reused, so no slot can meet another's database.
    fn random(rng: &mut StdRng) -> Self {
        Self(rng.random())
    }
}

impl fmt::Display for SlotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// The steps of leaving a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Leaving {
    No,
    Begun,
    /// Every earlier pickup is destroyed.
    OnlyLastPickup,
}

impl Slot {
    /// A slot that has no anchor yet. It reaches the disk with its first anchor.
    pub(crate) fn new(folder: PathBuf, selection: Selection, rng: &mut StdRng) -> Self {
        Self {
            id: SlotId::random(rng),
            state: SlotState::Revoked,
            first_selection: Some(selection),
            invite: None,
            leaving: Leaving::No,
            folder: folder.into(),
        }
    }

    /// The synced folder, with no symbolic link in its path.
    pub fn folder(&self) -> &Path {
        Path::new(&self.folder)
    }

    /// The space, unless the device is revoked.
    pub fn space(&self) -> Option<SpaceId> {
        self.anchor().map(|anchor| anchor.space)
    }

    /// Whether the device still waits for its sponsor.
    pub fn is_joining(&self) -> bool {
        self.anchor().is_some_and(|anchor| anchor.joining.is_some())
    }

    /// Whether the device is in the space, and is neither entering nor leaving it.
    pub fn is_in_use(&self) -> bool {
        self.anchor().is_some() && !self.is_joining() && self.leaving == Leaving::No
    }

    /// Has the folder attached afresh when the space next opens.
    pub(crate) fn move_to(&mut self, folder: PathBuf, selection: Selection) {
        (self.folder, self.first_selection) = (folder.into(), Some(selection));
    }

    /// The anchor, unless the device is revoked.
    pub fn anchor(&self) -> Option<&Anchor> {
        match &self.state {
            SlotState::Anchored(anchor) => Some(anchor),
            SlotState::Revoked => None,
        }
    }
}

/// The device file as it lies on the disk, after its version byte.
#[derive(Serialize, Deserialize)]
pub(crate) enum Stored {
    Plain(DeviceFile),
    Sealed { salt: [u8; 16], bytes: Bytes },
}

impl Stored {
    pub(crate) fn path(home: &Path) -> PathBuf {
        home.join("device")
    }

    pub(crate) fn read(home: &Path) -> Result<Self> {
        let path = Self::path(home);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(Error::Unnamed),
            read => Zeroizing::new(read.map_err(Error::at(&path))?),
        };
        let parsed = match &bytes[..] {
            [FORMAT_VERSION, rest @ ..] => decode(rest),
            [version, ..] => Err(FormatError::Version(*version)),
            [] => Err(FormatError::Malformed),
        };
        parsed.map_err(Error::Damaged)
    }

    /// The contents, and the key under which to write them back.
    pub(crate) fn open(
        self,
        passphrase: Option<&str>,
    ) -> Result<(DeviceFile, Option<PassphraseKey>)> {
        match self {
            Self::Plain(file) => Ok((file, None)),
            Self::Sealed { salt, bytes } => {
                let key = PassphraseKey::derive(passphrase.ok_or(Error::Locked)?, salt)?;
                let file = key.place().open(bytes).map_err(|_| Error::WrongPassphrase)?;
                Ok((file, Some(key)))
            }
        }
    }
}

/// The key that a passphrase gives.
pub(crate) struct PassphraseKey {
    salt: [u8; 16],
    secret: Secret,
}

impl PassphraseKey {
    pub(crate) fn derive(passphrase: &str, salt: [u8; 16]) -> Result<Self> {
        let (memory, passes, lanes) = ARGON2_COST;
        let params = Params::new(memory, passes, lanes, None).expect("the cost is within limits");
        let mut key = Zeroizing::new([0; 32]);
        // Keyboards differ in how they encode an accent.
        let plain = Zeroizing::new(passphrase.nfc().collect::<String>());
        Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
            .hash_password_into(plain.as_bytes(), &salt, &mut key[..])
            .map_err(|error| Error::Invalid(format!("cannot use that passphrase: {error}")))?;
        Ok(Self { salt, secret: Secret::from_bytes(*key) })
    }

    fn place(&self) -> Place {
        Place::derive(&self.secret, "device file", &())
    }
}
