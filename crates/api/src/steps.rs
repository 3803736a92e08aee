//! What a person must do, or know, for a revocation to hold.
//!
//! Each displays as an instruction with its commands, since failures give it as their next step.

use std::fmt;

use cranny_words::{quoted, safe};
use serde::{Deserialize, Serialize};

use crate::{LocalPath, Stage, Text, stores::Place};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Credential(Box<StrongCredential>),
    /// A removed home store still has devices' old keys. Only the user knows if its silence is an outage.
    RemovedStore(Place),
    /// This space does not know yet of a login that this device holds.
    LoginUntold(LocalPath),
}

/// A credential of a lost device that can list or undelete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StrongCredential {
    pub device: Text,
    pub place: Place,
    pub can_undelete: bool,
    /// The stage that waits for it.
    pub delays: Stage,
    pub remedy: Remedy,
    pub cancellation: Cancellation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Remedy {
    /// Other devices still use it, so the space needs a new one first. `with` is the provider's term.
    Replace { with: String },
    /// Its end will be noticed.
    Cancel,
    /// Its end cannot be noticed, so the user must say.
    CancelAndConfirm,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cancellation {
    /// What to do at the provider, as a clause.
    pub how: String,
    /// Where it must be replaced first.
    pub still_used_by: Vec<Place>,
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Credential(credential) => credential.fmt(f),
            Self::RemovedStore(place) => write!(
                f,
                "Revocations still delete old keys from {}, and wait for it. Once it is wiped or gone \
                 for good, an admin must run `cranny store destroyed {}`.",
                safe(&place.url),
                as_typed(place)
            ),
            Self::LoginUntold(folder) => write!(
                f,
                "Until {folder} has synced, revoking this device there does not wait for this login."
            ),
        }
    }
}

impl fmt::Display for StrongCredential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { device, place, can_undelete, delays, remedy, cancellation } = self;
        let power = if *can_undelete { "bring back deleted objects" } else { "list objects" };
        let (url, place) = (safe(&place.url), as_typed(place));
        write!(f, "{device} can still {power} on {url}, so `{delays}` waits for you. ")?;
        match remedy {
            Remedy::Replace { with } => write!(
                f,
                "Make {with} and put it in the environment, have an admin run `cranny store \
                 credential {place}`, and then {cancellation}."
            ),
            Remedy::Cancel => write!(
                f,
                "Now {cancellation}. Cranny will notice, unless `cranny store check` says that anyone \
                 can list the store, or read its deleted objects."
            ),
            Remedy::CancelAndConfirm => {
                let device = quoted(&device.to_string());
                write!(
                    f,
                    "First {cancellation}. Then run `cranny store cancelled {place} {device}`."
                )
            }
        }
    }
}

impl fmt::Display for Cancellation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let command = |place| format!("`cranny store credential {}`", as_typed(place));
        let commands = Vec::from_iter(self.still_used_by.iter().map(command)).join(" and ");
        if !commands.is_empty() {
            write!(f, "replace it where it is STILL IN USE, with {commands}, and only then ")?;
        }
        f.write_str(&safe(&self.how))
    }
}

/// A space and its store, as a command line names them.
fn as_typed(Place { folder, url }: &Place) -> String {
    safe(format_args!("{} {}", quoted(&folder.to_string_lossy()), quoted(url)))
}
