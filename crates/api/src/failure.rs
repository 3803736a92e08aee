//! How a request ends when it has not finished.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a request did not finish. Its words may quote another person's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub kind: Kind,
    /// The cause, as a clause.
    pub message: String,
    /// The next step, in sentences.
    pub hint: Option<String>,
    /// The same step, for a client that has its own way to take it.
    pub cure: Option<Cure>,
}

/// The next steps that are common enough for a window to offer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cure {
    /// The user said no.
    Unneeded,
    /// Giving the right passphrase.
    Passphrase,
    /// A new credential for the store at this URL.
    Login(String),
    /// Making room on a store.
    Room,
    /// Joining with a new invite, on the same folder.
    JoinAgain,
    /// Ending the user's own pause.
    Resume,
    /// Looking at what has changed since the user saw it.
    LookAgain,
}

/// What a client can do about a failure. The numbers are the command line's exit statuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Anything else.
    Error = 1,
    /// The request is wrong.
    Usage = 2,
    /// Not finished yet, and nothing is lost.
    Unfinished = 75,
    /// This device is revoked.
    Revoked = 77,
}

impl Failure {
    pub fn new(kind: Kind, message: impl fmt::Display) -> Self {
        Self { kind, message: message.to_string(), hint: None, cure: None }
    }

    /// A failure that needs the user.
    pub fn error(message: impl fmt::Display) -> Self {
        Self::new(Kind::Error, message)
    }

    /// Work that can still finish.
    pub fn unfinished(message: impl fmt::Display) -> Self {
        Self::new(Kind::Unfinished, message)
    }

    /// Work that ran out of time, and knows no better cause.
    pub fn timed_out() -> Self {
        Self::unfinished("the time given by --timeout ran out")
            .hint("Nothing is lost. Run it again to go on.")
    }

    /// Sets the next step.
    pub fn hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// The cause and the next step, on one line.
    pub fn in_full(&self) -> String {
        let hint = self.hint.as_ref().map(|hint| format!(" {hint}")).unwrap_or_default();
        format!("{}{hint}", cranny_words::sentence(&self.message))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Failure {}
