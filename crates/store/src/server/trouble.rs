//! Ways in which a stand-in store turns requests away for a while, from all clients or from some.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// One such way, and whom it strikes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    /// What the store does.
    pub manner: Manner,
    /// The labels of the clients that it strikes. With none, it strikes all.
    #[serde(default)]
    pub who: BTreeSet<String>,
}

/// What a troubled store does with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Manner {
    /// It closes the connection.
    HangUp,
    /// It keeps the connection open, and never answers.
    Silent,
    /// It answers 503, with `Retry-After` at this many seconds.
    Busy(u32),
    /// It answers so only to puts that are labelled as content.
    BusyForUploads(u32),
    /// It answers 429 past this many requests in a second.
    Rationed(u32),
    /// It answers every put with 507.
    Full,
}

impl Trouble {
    pub(super) fn strikes(&self, who: &str) -> bool {
        self.who.is_empty() || self.who.contains(who)
    }

    pub(super) fn parse(text: &str) -> Result<Self, serde_json::Error> {
        serde_json::from_str(text)
    }
}
