//! Earlier versions, and what a lost device held or changed.

use serde::{Deserialize, Serialize};

use crate::{LocalPath, Text};

/// Lists the kept versions of a file, newest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub file: LocalPath,
    /// Whether to include other files that once had its name.
    pub all: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Version(Version),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub id: String,
    /// A deletion has none.
    pub path: Option<Text>,
    /// Whether that is another path than was asked about.
    pub is_renamed: bool,
    /// A folder has none.
    pub size: Option<u64>,
    pub is_current: bool,
    pub time: u64,
    pub author: Text,
}
