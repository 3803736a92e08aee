//! Trying stores, choosing a space's, and their credentials.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Failure, LocalPath, Text,
    steps::{Cancellation, Step},
};

/// Tries stores, and those of spaces. Here and below, credentials come from [`crate::Caller::env`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckStores {
    pub urls: Vec<String>,
    pub folders: Vec<LocalPath>,
    /// How old an answer may be. For a space, this changes the setting.
    pub staleness: Option<Duration>,
}

/// Lists the stores of a space, or of each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListStores {
    pub folder: Option<LocalPath>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddStore {
    pub folder: LocalPath,
    pub url: String,
    /// By default, it is found by trying.
    pub staleness: Option<Duration>,
    /// Whether it is to hold only large files.
    pub content_only: bool,
}

/// A space, and one of its stores.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub folder: LocalPath,
    pub url: String,
}

/// Replaces the credential that a space's devices share for a store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplaceCredential {
    pub folder: LocalPath,
    pub url: String,
    /// Whether they are to share none.
    pub per_device: bool,
}

/// Gives this device a credential of its own for a store, or takes that back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Login {
    pub url: String,
    pub forget: bool,
}

/// The user's word that revoked devices' own access to a store is cancelled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessCancelled {
    pub folder: LocalPath,
    pub url: String,
    pub devices: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Tried(Trial),
    /// A trial of a new space's store found something that the user must not miss.
    NeedsAttention(Trial),
    /// A trial failed, beside the one whose failure ends the request.
    AlsoFailed(Failure),
    SettingsChanged,
    Listed(LocalPath, Vec<Listed>),
    Added(Text),
    /// Every sync and cut-off now waits this long.
    SlowsSpace {
        staleness: Duration,
    },
    /// The store that was added is for content only.
    HoldsLargeFiles {
        /// Whether such stores hold them without the others.
        alone: bool,
        staleness: Duration,
    },
    /// This store will hold the only copy of every file.
    LastStore(Text),
    Removed(Text),
    /// Nothing needs the removed home store any more.
    Vacated,
    /// The removed home store must keep running for now.
    HoldsKeys(Place),
    /// These devices may be unable to start without this store.
    NeededBy {
        url: Text,
        devices: Vec<Text>,
    },
    /// Another space uses the same server.
    StillUsed(Place),
    Destroyed(Text),
    Restored(Text),
    /// No store has some or all versions of these files.
    Lost(Vec<Text>),
    RevocationWaits {
        device: Text,
        what: Text,
    },
    CredentialUnchanged(Text),
    CredentialReplaced {
        url: Text,
        next: Cancellation,
    },
    /// If it is not this device's own, it is the one that its spaces share.
    LoggedIn {
        is_own: bool,
    },
    LoginForgotten,
    /// A space spells the store's URL in this other way, which needs a login too.
    KnownAs(Text),
    Step(Step),
    /// Why this device's other spaces could not be told of a credential.
    OthersUntold(Failure),
    Cancelled {
        url: Text,
        device: Text,
    },
}

/// What a store can promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    pub url: Text,
    /// How old its answers are allowed to be.
    pub staleness: Duration,
    pub staleness_seen: Duration,
    pub round_trip: Duration,
    pub can_list: bool,
    pub can_undelete: bool,
    /// Whether it can be listed with no credential.
    pub lists_openly: bool,
    /// Whether its credential will expire.
    pub is_temporary: bool,
    pub is_throttled: bool,
    /// Whether it serves presigned gets until they expire. Only a check tries this and the next two.
    pub presigns: Option<bool>,
    /// Whether a browser can open links on it.
    pub cors_links: Option<bool>,
    /// Whether a browser can use cards on it.
    pub cors_cards: Option<bool>,
    /// Such as `writes-in-place`.
    pub flaws: Vec<String>,
    /// How to make a weaker credential at its provider.
    pub policy: Option<String>,
    /// All of that and the provider's quirks, as lines of advice.
    pub summary: Vec<Text>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub url: Text,
    pub job: Job,
    pub staleness: Duration,
    pub can_list: bool,
    pub can_undelete: bool,
    pub has_own_credential: bool,
    pub trouble: Option<Text>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Job {
    /// It holds keys and files.
    Home,
    Content,
    /// It holds only large files.
    ContentOnly,
    Draining,
    Removed,
    Destroyed,
}
