//! What a request is doing.

use serde::{Deserialize, Serialize};

use crate::Text;

/// Each replaces the last. Work that ends soon sends none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    CatchingUp,
    ChangingKeys,
    CheckingFilesAreStored,
    FreeingOldVersions,
    ReadingEveryCopy,
    /// An attempt has failed for this reason, and another follows.
    Retrying(Text),
    Untyped(String),
}
