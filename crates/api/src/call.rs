//! One request's conversation.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Failure, LocalPath, Progress, Question, Request};

/// It rises whenever a client of the last release could misread a message, or be misread.
pub const VERSION: u32 = 1;

/// The client's first line.
#[derive(Serialize, Deserialize)]
pub struct Call {
    #[serde(flatten)]
    pub greeting: Greeting,
    pub caller: Caller,
    pub request: Request,
}

/// The part of a [`Call`] that every release can read, so that each can refuse another's.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Greeting {
    /// The client's [`VERSION`].
    pub version: u32,
    /// The one build that may serve the call. Any may if it is empty.
    pub release: String,
    /// Releases up to 0.2 hang up on a line without these, and do not say why.
    #[serde(skip_deserializing)]
    args: [(); 0],
    #[serde(skip_deserializing)]
    env: [(); 0],
    #[serde(skip_deserializing)]
    proxies: BTreeMap<String, ()>,
    interactive: bool,
}

impl Greeting {
    pub fn new(release: &str) -> Self {
        Self { version: VERSION, release: release.to_owned(), ..Self::default() }
    }
}

/// Who asks, and from where. The service may be another process, with other surroundings.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Caller {
    /// What relative paths start from.
    pub dir: Option<LocalPath>,
    /// The user's `HOME`, and the variables that hold passphrases and stores' credentials.
    pub env: BTreeMap<String, String>,
    /// The proxies that the user has set. No new store is reached in another way.
    pub proxies: BTreeMap<String, String>,
    /// The name of the user's time zone.
    pub zone: Option<String>,
    /// How long the request may take. With none, it gives up on stores that are out.
    pub timeout: Option<Duration>,
    /// Whether a person is there to answer.
    pub can_ask: bool,
    /// Whether a program asks by itself. Any other request has the device look for news quickly for a while.
    pub is_unattended: bool,
    pub consent: Consent,
}

/// What the user has said yes to beforehand.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consent {
    #[default]
    Nothing,
    /// What the request itself names. It counts only if nobody can be asked.
    Named,
    /// All that does not need a person.
    All,
}

/// A line from the service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// The work has begun, so asking again might repeat something.
    Started,
    Reply(Box<Reply>),
    Progress(Progress),
    /// The client owes an [`crate::Answer`].
    Ask(Question),
    /// The request is over.
    End(Result<(), Failure>),
}

macro_rules! replies {
    ($($area:ident => $module:ident,)*) => {
        /// A result, or something that the user should know. A request can bring those of any area.
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[allow(clippy::large_enum_variant)]
        pub enum Reply { $($area(crate::$module::Reply),)* }

        $(impl From<crate::$module::Reply> for Reply {
            fn from(reply: crate::$module::Reply) -> Self {
                Self::$area(reply)
            }
        })*
    };
}

replies! {
    Browse => browse,
    Cards => cards,
    Desktop => desktop,
    Device => device,
    Edits => edits,
    Events => events,
    Files => files,
    Past => past,
    People => people,
    Spaces => spaces,
    Pairing => pairing,
    Invites => invites,
    Links => links,
    Mount => mount,
    Org => org,
    Stores => stores,
    Revoke => revoke,
    Travel => travel,
    Status => status,
    Upkeep => upkeep,
}
