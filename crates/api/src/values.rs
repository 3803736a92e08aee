//! Values that many messages hold.

use std::{
    ffi::OsString,
    fmt,
    ops::Deref,
    path::{Path, PathBuf},
};

use data_encoding::BASE64;
use serde::{Deserialize, Serialize};

/// What another person may have written, such as a document's path or a device's name.
///
/// It travels as it is, and displays with nothing that could steer a terminal.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Text(pub String);

impl Text {
    pub fn of(text: impl fmt::Display) -> Self {
        Self(text.to_string())
    }
}

impl fmt::Display for Text {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&cranny_words::safe(&self.0))
    }
}

/// A path on this computer. It displays as a [`Text`] does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Spelling", into = "Spelling")]
pub struct LocalPath(PathBuf);

/// A path travels as a string, unless it is no Unicode.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Spelling {
    Unicode(String),
    #[cfg_attr(target_family = "wasm", serde(skip))]
    Native(OsString),
}

impl Deref for LocalPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

impl From<PathBuf> for LocalPath {
    fn from(path: PathBuf) -> Self {
        Self(path)
    }
}

impl From<&Path> for LocalPath {
    fn from(path: &Path) -> Self {
        Self(path.to_owned())
    }
}

impl From<Spelling> for LocalPath {
    fn from(spelling: Spelling) -> Self {
        match spelling {
            Spelling::Unicode(path) => Self(path.into()),
            Spelling::Native(path) => Self(path.into()),
        }
    }
}

impl From<LocalPath> for Spelling {
    fn from(path: LocalPath) -> Self {
        path.0.into_os_string().into_string().map_or_else(Self::Native, Self::Unicode)
    }
}

impl fmt::Display for LocalPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&cranny_words::path(self))
    }
}

/// A part of a file. In JSON it travels as Base64.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Bytes(pub Vec<u8>);

impl TryFrom<String> for Bytes {
    type Error = data_encoding::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64.decode(text.as_bytes()).map(Self)
    }
}

impl From<Bytes> for String {
    fn from(bytes: Bytes) -> Self {
        BASE64.encode(&bytes.0)
    }
}

/// What a device may do in a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    ReadOnly,
    Writer,
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::ReadOnly => "read-only",
            Self::Writer => "writer",
            Self::Admin => "admin",
        })
    }
}

/// A moment that the user named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum When {
    /// Later than anything that has happened.
    Now,
    At(u64),
    /// The same, for words such as `2h`, which mean a later moment each time that they are typed.
    Ago(u64),
}

impl When {
    /// The moment, if it is `now`.
    pub fn seconds(self, now: u64) -> u64 {
        match self {
            Self::Now => now,
            Self::At(seconds) | Self::Ago(seconds) => seconds,
        }
    }
}

/// How far a revocation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Nothing holds yet.
    Pending,
    /// The device, and any copy of its disk, can fetch nothing more.
    CutOff,
    /// Nor can someone who took its keys while it was running.
    Done,
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Pending => "pending",
            Self::CutOff => "cut off",
            Self::Done => "done",
        })
    }
}

/// Why a file is as it is. Reasons are many and grow, so each comes with its words.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reason {
    /// Such as `deletion-brake`.
    pub code: String,
    pub text: Text,
}
