//! Rendered lines, for the commands that have no typed request yet. It goes with the last of them.

use std::ffi::OsString;

use serde::{Deserialize, Serialize};

use crate::{Confirmation, Manner, Progress};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandLine {
    pub args: Vec<OsString>,
    pub manner: Manner,
    pub is_urgent: bool,
    pub columns: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Line { key: Option<String>, json: Option<String>, text: Option<String> },
    Warning(String),
}

impl<T: AsRef<str>> From<T> for Progress {
    fn from(text: T) -> Self {
        Self::Untyped(text.as_ref().to_owned())
    }
}

impl<T: AsRef<str>> From<T> for Confirmation {
    fn from(text: T) -> Self {
        Self::Untyped(text.as_ref().to_owned())
    }
}
