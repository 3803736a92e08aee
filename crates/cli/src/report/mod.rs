//! One space at a glance, as `status` and `sync` print it.

mod details;
pub mod links;
mod notices;
mod outcome;
mod requests;
pub mod vault;
pub mod witnesses;

use std::{fmt::Write, path::PathBuf};

use anyhow::Result;
use cranny_device::{Session, Slot};
use cranny_folder::FolderStatus;
use cranny_format::{DeviceId, Format};
use serde_json::{Value, json};

use self::details::{DELETIONS_HINT, Details};
pub use self::{
    details::{awaited_admin, held_garbage},
    notices::{Notices, SIGNPOST_OWED, cause_name, notice_in_words},
    outcome::{check_in_step, check_placed},
    requests::{request_in_words, warn_of_requests},
};
use crate::{
    failure::{Failure, Kind},
    words::{self, count, safe},
};

/// What a device with no space is told.
pub const NO_SPACES: &str = "This device has no spaces yet. See `cranny create` and `cranny join`.";

/// What is known about one space.
pub struct Report {
    folder: PathBuf,
    state: State,
    /// Changes that are on this device alone. `None` if they could not be counted.
    queued: Option<u64>,
    trouble: Option<Failure>,
    open: Option<Details>,
    format: Option<Format>,
}

/// The answer to "is my work safe?".
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum State {
    InSync,
    Fetching,
    Unchecked,
    Queued,
    NeedsAttention,
    Joining,
    Offline,
    Stopped,
    Revoked,
}

impl Report {
    /// A space that is open and working.
    pub fn of_open(
        session: &Session,
        files: FolderStatus,
        held: Option<Vec<(DeviceId, u64)>>,
    ) -> Self {
        let has_lost_files = session.space.lost_files().is_ok_and(|lost| !lost.is_empty());
        let state = match &files {
            FolderStatus { paused: Some(_), .. } => State::Stopped,
            _ if files.queued > files.held_deletions => State::Queued,
            FolderStatus { scanning: true, .. } => State::Unchecked,
            _ if files.needs_attention() || has_lost_files => State::NeedsAttention,
            _ if !files.is_in_sync() => State::Fetching,
            _ => State::InSync,
        };
        Self {
            folder: session.root().to_owned(),
            state,
            queued: Some(files.queued).filter(|_| files.paused.is_none()),
            trouble: files.paused.as_ref().map(Failure::unfinished),
            open: Some(Details::of(session, files, held)),
            format: Some(session.space.format()),
        }
    }

    /// The same, for a folder that has not been looked at. What is known to be unsaved stays so.
    pub fn unchecked(self) -> Self {
        match self.state {
            State::Queued | State::Stopped => self,
            _ => Self { state: State::Unchecked, queued: None, ..self },
        }
    }

    /// A space that could not open, or could not finish its work.
    pub async fn of_troubled(slot: &Slot, session: Option<&Session>, failure: &Failure) -> Self {
        let state = match failure.kind {
            Kind::Revoked => State::Revoked,
            Kind::Unfinished if session.is_none() && slot.is_joining() => State::Joining,
            Kind::Unfinished => State::Offline,
            Kind::Error | Kind::Usage => State::Stopped,
        };
        let trouble = Some(failure.clone());
        if let Some(session) = session.filter(|_| state != State::Revoked)
            && let Ok(files) = session.folder.scan().await
        {
            let open = Self::of_open(session, files, None);
            let busy = matches!(open.state, State::Queued | State::Stopped);
            return Self { state: if busy { open.state } else { state }, trouble, ..open };
        }
        let queued = cranny_folder::count_unsaved(slot.folder()).ok();
        Self { folder: slot.folder().to_owned(), state, queued, trouble, open: None, format: None }
    }

    /// Fails if work is left that another pass could do.
    pub fn unfinished(&self) -> Result<(), Failure> {
        let left = match (&self.trouble, self.open.as_ref().map(|open| &open.files)) {
            (Some(trouble), _) => trouble.clone(),
            (_, Some(FolderStatus { held_deletions: held @ 1.., .. })) => {
                Failure::unfinished(format!("{} held", count(*held, "deletion")))
                    .hint(DELETIONS_HINT)
            }
            (_, Some(files)) if let held @ 1.. = files.held_overwrites() => {
                Failure::unfinished(format!("{} held", count(held, "overwritten file")))
                    .hint(DELETIONS_HINT)
            }
            (_, Some(FolderStatus { queued: queued @ 1.., .. })) => {
                Failure::unfinished(format!("{} not saved yet", count(*queued, "change")))
            }
            (_, Some(FolderStatus { waiting, .. })) if !waiting.is_empty() => {
                outcome::waiting(waiting.len())
            }
            _ => return Ok(()),
        };
        Err(left)
    }

    /// For scripts.
    pub fn json(&self) -> Value {
        let mut line = self.open.as_ref().map_or_else(Details::unknown, Details::json);
        vault::add_fields(&mut line, self.open.as_ref().map(Details::vault));
        line["folder"] = json!(self.folder.to_string_lossy());
        line["format"] = json!(self.format.map(|format| format as u8));
        line["state"] = json!(self.state);
        line["queued"] = json!(self.queued);
        line["trouble"] = json!(self.trouble.as_ref().map(|failure| &failure.message));
        if self.queued.is_none() {
            line["saved"] = Value::Null;
        }
        line
    }

    /// The verdict, and what needs the user.
    pub fn brief(&self) -> String {
        let mut text = format!("{}: {}", words::path(&self.folder), self.verdict());
        indent(&mut text, self.open.iter().flat_map(Details::problems));
        text
    }

    /// [`Self::brief`], with the cause of any trouble and the state of the stores.
    pub fn in_full(&self) -> String {
        let mut text = self.brief();
        let trouble = self.trouble.iter().filter(|_| self.state != State::Revoked);
        indent(&mut text, trouble.map(|trouble| safe(trouble.in_full())));
        indent(&mut text, self.open.iter().flat_map(|open| open.notices.lines()));
        indent(&mut text, self.open.iter().flat_map(Details::background));
        let outdated = self.format.filter(|format| *format < Format::LATEST).map(|format| {
            format!("Stored format {format}. Once every device has this version, an admin can run `cranny upgrade`.")
        });
        indent(&mut text, outdated.into_iter());
        text
    }

    fn verdict(&self) -> String {
        let work = match self.queued {
            Some(0) => "No change is waiting to be saved.".to_owned(),
            Some(queued) => format!("{} queued, and only on this device.", count(queued, "change")),
            None => "Changes here may not be saved.".to_owned(),
        };
        let saved = match self.open.as_ref().map_or(0, |open| open.files.unread_bytes) {
            0 => "SAFE. All your work is saved",
            _ => "PARTLY CHECKED. All work that shows is saved",
        };
        match self.state {
            State::InSync => format!("{saved}."),
            State::Fetching => format!("{saved}, and others' is on its way."),
            State::Unchecked => {
                "NOT CHECKED. It is large: `cranny status --look` looks for unsaved changes."
                    .to_owned()
            }
            State::Queued => format!("NOT SAVED YET. {work}"),
            State::NeedsAttention => "NEEDS ATTENTION. Everything else is saved.".to_owned(),
            State::Joining => "JOINING. This device has not been let in yet.".to_owned(),
            State::Offline => format!("NOT UP TO DATE. {work}"),
            State::Stopped => format!("STOPPED. {work}"),
            State::Revoked => "REVOKED. Its files stay, and no longer sync.".to_owned(),
        }
    }
}

fn indent(text: &mut String, lines: impl Iterator<Item = String>) {
    lines.for_each(|line| write!(text, "\n  {line}").expect("writing to a string cannot fail"));
}
