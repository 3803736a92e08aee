//! Document paths that cannot leave their folder.

use std::{borrow::Borrow, fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    FormatError,
    limits::{PATH_BYTES_MAX, PATH_PART_BYTES_MAX},
};

/// Top-level names that start like this belong to the client, in any letter case.
const RESERVED_PREFIX: &[u8] = b".cranny";

/// A relative path with `/` between its parts, none of which is empty, `.` or `..`.
///
/// Parsing checks this, so a path from another device is checked before anything can use it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct DocPath(Arc<str>);

impl DocPath {
    /// Checks a path.
    pub fn new(path: &str) -> Result<Self, FormatError> {
        let refuse = |rule| Err(FormatError::Path(rule));
        if path.len() > PATH_BYTES_MAX {
            return refuse("is longer than 4,096 bytes");
        }
        if path.contains('\0') {
            return refuse("contains a NUL character");
        }
        let start = path.as_bytes().get(..RESERVED_PREFIX.len());
        if start.is_some_and(|start| start.eq_ignore_ascii_case(RESERVED_PREFIX)) {
            return refuse("starts with \".cranny\", which the client keeps for itself");
        }
        for part in path.split('/') {
            if matches!(part, "" | "." | "..") {
                return refuse("has an empty, \".\" or \"..\" part");
            }
            if part.len() > PATH_PART_BYTES_MAX {
                return refuse("has a part longer than 255 bytes");
            }
        }
        Ok(Self(path.into()))
    }

    /// The path as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The last part.
    pub fn file_name(&self) -> &str {
        self.0.rsplit_once('/').map_or(&self.0, |(_, name)| name)
    }

    /// The folder that holds this path, unless that is the top of the space.
    pub fn parent(&self) -> Option<Self> {
        self.0.rsplit_once('/').map(|(parent, _)| Self(parent.into()))
    }

    /// Whether this is `folder` or lies below it.
    pub fn is_within(&self, folder: &Self) -> bool {
        let rest = self.0.strip_prefix(folder.as_str());
        rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

impl Borrow<str> for DocPath {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for DocPath {
    type Error = FormatError;

    fn try_from(path: String) -> Result<Self, FormatError> {
        Self::new(&path)
    }
}

impl FromStr for DocPath {
    type Err = FormatError;

    fn from_str(path: &str) -> Result<Self, FormatError> {
        Self::new(path)
    }
}

impl fmt::Display for DocPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
