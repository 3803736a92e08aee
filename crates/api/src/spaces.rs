//! Making a space, entering one, and its recovery kit.

use serde::{Deserialize, Serialize};

use crate::LocalPath;

/// Asks for the code that keeps a space's recovery kit working.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signpost {
    pub folder: LocalPath,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// A code to keep with the kit. One that is owed comes unasked, since the kit would stop without it.
    Signpost { code: String, is_owed: bool },
}
