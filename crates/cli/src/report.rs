//! One space at a glance, as `status` and `sync` print it.

use std::{fmt::Write, path::PathBuf};

use anyhow::Result;
use cranny_device::{Request, Session, Slot};
use cranny_engine::{DeviceInfo, LinkStage, Space, Stage, Status};
use cranny_folder::FolderStatus;
use cranny_format::{DeviceId, DocPath};
use serde_json::{Value, json};

use crate::{
    context::Context,
    failure::{Failure, Kind},
    words::{self, count, safe},
};

/// What a device with no space is told.
pub const NO_SPACES: &str = "This device has no spaces yet. See `cranny create` and `cranny join`.";

/// How many files or devices of one kind are named for people. JSON names them all.
const NAMED_MAX: usize = 10;

/// What is known about one space.
pub struct Report {
    folder: PathBuf,
    state: State,
    /// Changes that are on this device alone. `None` if they could not be counted.
    queued: Option<u64>,
    trouble: Option<Failure>,
    open: Option<Details>,
}

/// What only an open space can tell.
struct Details {
    files: FolderStatus,
    space: Status,
    roster: Vec<DeviceInfo>,
    held: Option<Vec<(DeviceId, u64)>>,
    /// The files that a link may open, and whether that link is being ended.
    links: Vec<(DocPath, bool)>,
}

/// The answer to "is my work safe?".
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum State {
    InSync,
    Fetching,
    Looking,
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
        let state = match &files {
            FolderStatus { paused: Some(_), .. } => State::Stopped,
            _ if files.queued > files.held_deletions => State::Queued,
            _ if files.held_deletions > 0 || !files.skipped.is_empty() => State::NeedsAttention,
            FolderStatus { scanning: true, .. } => State::Looking,
            _ if !files.is_in_sync() => State::Fetching,
            _ => State::InSync,
        };
        Self {
            folder: session.root().to_owned(),
            state,
            queued: Some(files.queued).filter(|_| files.paused.is_none()),
            trouble: files.paused.as_ref().map(Failure::unfinished),
            open: Some(Details {
                files,
                space: session.space.status(),
                roster: session.space.devices(),
                held,
                links: links(&session.space),
            }),
        }
    }

    /// The same, for a folder that has not been looked at.
    pub fn unchecked(self) -> Self {
        Self { state: State::Unchecked, queued: None, ..self }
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
        Self { folder: slot.folder().to_owned(), state, queued, trouble, open: None }
    }

    /// Fails if work is left that another pass could do.
    pub fn unfinished(&self) -> Result<(), Failure> {
        let left = match (&self.trouble, self.open.as_ref().map(|open| &open.files)) {
            (Some(trouble), _) => trouble.clone(),
            (_, Some(FolderStatus { held_deletions: held @ 1.., .. })) => {
                Failure::unfinished(format!("{} held", count(*held, "deletion")))
                    .hint(DELETIONS_HINT)
            }
            (_, Some(FolderStatus { queued: queued @ 1.., .. })) => {
                Failure::unfinished(format!("{} not saved yet", count(*queued, "change")))
            }
            _ => return Ok(()),
        };
        Err(left)
    }

    /// For scripts.
    pub fn json(&self) -> Value {
        let mut line = self.open.as_ref().map_or_else(Details::unknown, Details::json);
        line["folder"] = json!(self.folder.to_string_lossy());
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
        indent(&mut text, self.open.iter().flat_map(Details::background));
        text
    }

    fn verdict(&self) -> String {
        let work = match self.queued {
            Some(0) => "No change is waiting to be saved.".to_owned(),
            Some(queued) => format!("{} queued, and only on this device.", count(queued, "change")),
            None => "Changes here may not be saved.".to_owned(),
        };
        match self.state {
            State::InSync => "SAFE. All your work is saved.".to_owned(),
            State::Fetching => {
                "SAFE. All your work is saved, and others' is on its way.".to_owned()
            }
            State::Looking => "LOOKING for changes. None is waiting so far.".to_owned(),
            State::Unchecked => {
                "NOT CHECKED. It is large: `cranny status --look` looks for unsaved changes."
                    .to_owned()
            }
            State::Queued => format!("NOT SAVED YET. {work}"),
            State::NeedsAttention => "NEEDS ATTENTION. Everything else is saved.".to_owned(),
            State::Joining => "JOINING. The inviter has not let this device in yet.".to_owned(),
            State::Offline => format!("NOT UP TO DATE. {work}"),
            State::Stopped => format!("STOPPED. {work}"),
            State::Revoked => "REVOKED. Its files stay, and no longer sync.".to_owned(),
        }
    }
}

const DELETIONS_HINT: &str =
    "Run `cranny deletions FOLDER --confirm` if you meant it, or `--undo`.";

impl Details {
    /// The fields of [`Self::json`] for a space that is not open. Each is null or an empty list, so
    /// that a script written for an open space runs on.
    fn unknown() -> Value {
        json!({
            "role": null, "files": null, "saved": null, "fetching": null, "held_deletions": null,
            "bytes_to_move": null, "held_garbage": null, "queued_paths": [], "conflicts": [],
            "skipped": [], "warnings": [], "stores": [], "revocations": [], "links": [],
        })
    }

    fn json(&self) -> Value {
        let Self { files, space, roster, held, links } = self;
        let name = |id| words::device_in(roster, id);
        let revocations = space.revocations.iter().map(|revocation| {
            json!({
                "device": name(revocation.device),
                "state": words::stage(revocation.stage),
                "waiting_for": revocation.waiting_for,
            })
        });
        let conflicts =
            files.conflicts.iter().map(|c| json!({"path": c.path, "why": c.kind.to_string()}));
        let skipped =
            files.skipped.iter().map(|s| json!({"path": s.path, "why": s.reason.to_string()}));
        let holder = |(id, bytes): &(DeviceId, u64)| json!({"device": name(*id), "bytes": bytes});
        json!({
            "role": words::role(space.role),
            "files": files.files,
            "saved": files.files.saturating_sub(files.queued),
            "queued_paths": files.queued_paths,
            "fetching": files.fetching,
            "held_deletions": files.held_deletions,
            "conflicts": conflicts.collect::<Value>(),
            "skipped": skipped.collect::<Value>(),
            "warnings": space.warnings.iter().chain(&files.warnings).collect::<Vec<_>>(),
            "stores": space.stores,
            "revocations": revocations.collect::<Value>(),
            "links": Vec::from_iter(links.iter().map(|(path, ending)| json!({"path": path, "ending": ending}))),
            "bytes_to_move": space.moving.map(|moving| moving.bytes_left),
            "held_garbage": held.as_ref().map(|held| held.iter().map(holder).collect::<Value>()),
        })
    }

    fn problems(&self) -> Vec<String> {
        let Self { files, space, roster, .. } = self;
        let mut lines =
            few(files.queued_paths.iter().map(|path| format!("Queued: {}", safe(path))));
        lines.extend(few(files
            .conflicts
            .iter()
            .map(|c| safe(format!("Conflict: {} ({})", c.path, c.kind)))));
        lines.extend(few(files
            .skipped
            .iter()
            .map(|s| safe(format!("Skipped: {} ({})", s.path, s.reason)))));
        if files.held_deletions > 0 {
            lines.push(format!(
                "{} held. {DELETIONS_HINT}",
                count(files.held_deletions, "deletion")
            ));
        }
        lines.extend(
            space
                .warnings
                .iter()
                .chain(files.warnings.iter().filter(|text| !space.warnings.contains(text)))
                .map(|text| words::sentence(&safe(text))),
        );
        lines.extend(few(space.revocations.iter().filter(|r| r.stage < Stage::Done).map(|r| {
            let why = r.waiting_for.as_ref().map(|why| format!(", waiting for {}", safe(why)));
            let (name, stage) = (words::device_in(roster, r.device), words::stage(r.stage));
            format!("Revoking {name}: {}{}.", stage.replace('-', " "), why.unwrap_or_default())
        })));
        lines
    }

    fn background(&self) -> Vec<String> {
        let Self { files, space, roster, held, links } = self;
        let fetching = (files.fetching > 0).then(|| format!(", {} to fetch", files.fetching));
        let mut lines = vec![format!(
            "{} here{}. {}. {}. This device: {}.",
            count(files.files, "file"),
            fetching.unwrap_or_default(),
            count(roster.iter().filter(|device| !device.revoked).count(), "device"),
            count(space.stores.len(), "store"),
            words::role(space.role),
        )];
        lines.extend(few(space.stores.iter().filter_map(|store| {
            Some(safe(format!("Store {}: {}.", store.url, store.trouble.as_ref()?)))
        })));
        lines.extend(few(links.iter().map(|(path, ending)| {
            let remark = if *ending { " (being ended; it may still open)" } else { "" };
            format!("Shared by link: {}{remark}", safe(path))
        })));
        lines.extend(space.moving.map(|moving| words::sentence(&words::moving(&moving))));
        let done = space.revocations.iter().filter(|revocation| revocation.stage == Stage::Done);
        lines.extend(few(
            done.map(|r| format!("Revoked {}: done.", words::device_in(roster, r.device)))
        ));
        lines.extend(held_garbage(roster, held.as_deref().unwrap_or_default()));
        lines
    }
}

fn links(space: &Space) -> Vec<(DocPath, bool)> {
    let live = space.links().into_iter().filter(|link| link.stage != LinkStage::Ended);
    live.filter_map(|link| {
        let path = space.history(link.doc).ok()?.into_iter().find_map(|version| version.path)?;
        Some((path, link.stage == LinkStage::Ending))
    })
    .collect()
}

/// Which devices hold back how much garbage, the most first.
pub fn held_garbage(roster: &[DeviceInfo], held: &[(DeviceId, u64)]) -> Vec<String> {
    let mut held = held.to_vec();
    held.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
    few(held.into_iter().filter(|(_, bytes)| *bytes > 0).map(|(id, bytes)| {
        let (name, size) = (words::device_in(roster, id), words::size(bytes));
        format!("{size} of old versions cannot be freed until {name} syncs or is revoked.")
    }))
}

/// Tells of revocations that are remembered but not under way.
pub fn warn_of_requests(cx: &Context) -> Result<()> {
    for request in cx.device().requests()? {
        let state = if request.refused.is_some() { "refused" } else { "pending" };
        let json = json!({"revoking": request.label, "state": state, "trouble": request.refused});
        cx.say(json, request_in_words(&request));
    }
    Ok(())
}

/// What has become of a revocation that is not under way.
pub fn request_in_words(request: &Request) -> String {
    let name = &request.label;
    safe(match &request.refused {
        Some(why) => format!("{name} was NOT REVOKED: {why}."),
        None => format!("Revoking {name}: pending. It starts when the stores can be reached."),
    })
}

fn few(mut lines: impl Iterator<Item = String>) -> Vec<String> {
    let mut few: Vec<_> = lines.by_ref().take(NAMED_MAX).collect();
    few.extend(lines.next().map(|_| "...and more like that, which --json lists.".to_owned()));
    few
}

fn indent(text: &mut String, lines: impl Iterator<Item = String>) {
    lines.for_each(|line| write!(text, "\n  {line}").expect("writing to a string cannot fail"));
}
