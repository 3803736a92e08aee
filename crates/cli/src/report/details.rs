//! What lies behind the verdict on an open space.

use cranny_device::Session;
use cranny_engine::{DeviceInfo, LinkInfo, Space, Stage, Status, VaultStatus, Witness};
use cranny_folder::{Conflict, ConflictKind, FolderStatus, Waiting};
use cranny_format::{DeviceId, DocPath, enrolment::Role};
use serde_json::{Value, json};

use super::{Notices, witnesses};
use crate::words::{self, count, safe};

/// How many files or devices of one kind are named for people. JSON names them all.
const NAMED_MAX: usize = 10;

pub(super) const DELETIONS_HINT: &str =
    "Run `cranny deletions FOLDER --confirm` if you meant it, or `--undo`.";

/// What only an open space can tell.
pub(super) struct Details {
    pub files: FolderStatus,
    pub notices: Notices,
    space: Status,
    /// The witnesses that each of its revocations waits for.
    absent: Vec<Vec<Witness>>,
    roster: Vec<DeviceInfo>,
    held: Option<Vec<(DeviceId, u64)>>,
    /// Whose version each conflict copy is.
    authors: Vec<Option<DeviceId>>,
    /// The files that a link may open, each with that link.
    links: Vec<(DocPath, LinkInfo)>,
    /// The devices that wait for an admin to let them in.
    joining: Vec<String>,
}

impl Details {
    pub fn of(session: &Session, files: FolderStatus, held: Option<Vec<(DeviceId, u64)>>) -> Self {
        let space = &session.space;
        let (notices, links) = (Notices::of(session), super::links::listed(space));
        let author = |conflict: &Conflict| match &conflict.kind {
            ConflictKind::CopyOf(_) => Some(space.entry(&conflict.path).ok()??.author),
            ConflictKind::DeletedElsewhere | ConflictKind::PartedFrom(_) => None,
        };
        let authors = files.conflicts.iter().map(author).collect();
        let status = space.status();
        Self {
            authors,
            files,
            notices,
            absent: status.revocations.iter().map(|it| space.absent_witnesses(it.device)).collect(),
            space: status,
            roster: space.devices(),
            held,
            links,
            joining: joining(space),
        }
    }

    /// The fields of [`Self::json`] for a space that is not open. Each is null or an empty list, so
    /// that a script written for an open space runs on.
    pub fn unknown() -> Value {
        json!({
            "role": null, "files": null, "saved": null, "fetching": null, "held_deletions": null,
            "bytes_to_move": null, "held_garbage": null, "queued_paths": [], "conflicts": [],
            "skipped": [], "warnings": [], "stores": [], "revocations": [], "links": [],
            "notices": [], "waiting": [], "held_overwrites": null, "joining": [],
            "unread_bytes": null,
        })
    }

    pub fn json(&self) -> Value {
        let Self { files, notices, space, roster, held, links, .. } = self;
        let name = |id| words::device_in(roster, id);
        let revocations = space.revocations.iter().zip(&self.absent).map(|(revocation, absent)| {
            json!({
                "device": name(revocation.device),
                "state": words::stage(revocation.stage),
                "moved": revocation.is_moved,
                "waiting_for": revocation.waiting_for.as_ref().map(ToString::to_string),
                "absent": witnesses::json(absent),
            })
        });
        let conflicts = self.conflicts().map(|(conflict, author)| {
            json!({"path": conflict.path, "author": author, "why": conflict.kind.to_string()})
        });
        let skipped =
            files.skipped.iter().map(|s| json!({"path": s.path, "why": s.reason.to_string()}));
        let waiting = files.waiting.iter().map(|Waiting { path, reason }| {
            json!({"path": path, "cause": reason, "why": reason.to_string()})
        });
        let holder = |(id, bytes): &(DeviceId, u64)| json!({"device": name(*id), "bytes": bytes});
        json!({
            "role": words::role(space.role),
            "files": files.files,
            "saved": files.saved,
            "queued_paths": files.queued_paths,
            "fetching": files.fetching,
            "held_deletions": files.held_deletions,
            "held_overwrites": files.held_overwrites(),
            "unread_bytes": files.unread_bytes,
            "conflicts": conflicts.collect::<Value>(),
            "skipped": skipped.collect::<Value>(),
            "waiting": waiting.collect::<Value>(),
            "warnings": Vec::from_iter(space.warnings.iter().map(ToString::to_string).chain(files.warnings.iter().cloned()).chain(notices.warnings())),
            "notices": notices.json(),
            "joining": self.joining,
            "stores": space.stores,
            "revocations": revocations.collect::<Value>(),
            "links": Vec::from_iter(links.iter().map(|(path, link)| super::links::json(path, link))),
            "bytes_to_move": space.moving.map(|moving| moving.bytes_left),
            "held_garbage": held.as_ref().map(|held| held.iter().map(holder).collect::<Value>()),
        })
    }

    pub fn vault(&self) -> (&VaultStatus, &[DeviceInfo]) {
        (&self.space.vault, &self.roster)
    }

    /// Each conflict, with the name of the device that wrote the copy.
    fn conflicts(&self) -> impl Iterator<Item = (&Conflict, Option<String>)> {
        let names = self.authors.iter().map(|id| id.map(|id| words::device_in(&self.roster, id)));
        self.files.conflicts.iter().zip(names)
    }

    /// What needs the user.
    pub fn problems(&self) -> Vec<String> {
        let Self { files, space, roster, .. } = self;
        let waits = |path: &DocPath| files.waiting.iter().any(|one| one.path == *path);
        let queued = files.queued_paths.iter().filter(|path| !waits(path));
        let mut lines = few(queued.map(|path| format!("Queued: {}", safe(path))));
        let waiting = files.waiting.iter();
        lines.extend(few(waiting.map(|w| safe(format!("Waiting: {} ({})", w.path, w.reason)))));
        lines.extend(few(self.conflicts().map(|(conflict, author)| {
            let whose = author.map(|author| format!("{author}'s version, ")).unwrap_or_default();
            safe(format!("Conflict: {} ({whose}{})", conflict.path, conflict.kind))
        })));
        lines.extend(few(files
            .skipped
            .iter()
            .map(|s| safe(format!("Skipped: {} ({})", s.path, s.reason)))));
        if let held @ 1.. = files.held_overwrites() {
            lines.push(format!("{} held. {DELETIONS_HINT}", count(held, "overwritten file")));
        }
        if files.held_deletions > 0 {
            lines.push(format!(
                "{} held. {DELETIONS_HINT}",
                count(files.held_deletions, "deletion")
            ));
        }
        if files.unread_bytes > 0 {
            lines.push(format!(
                "Not read: {} of files that look unchanged. This disk can hide an edit that keeps a \
                 file's size and time, and `cranny sync --verify` reads them all.",
                words::size(files.unread_bytes)
            ));
        }
        let warnings = Vec::from_iter(space.warnings.iter().map(ToString::to_string));
        lines.extend(
            warnings
                .iter()
                .chain(files.warnings.iter().filter(|text| !warnings.contains(text)))
                .map(|text| words::sentence(&safe(text))),
        );
        lines.extend(few(space.revocations.iter().filter(|r| r.stage < Stage::Done).map(|r| {
            let why = r.waiting_for.as_ref().map(|why| format!(", waiting for {}", safe(why)));
            let (name, stage) = (words::device_in(roster, r.device), words::stage(r.stage));
            format!("Revoking {name}: {}{}.", stage.replace('-', " "), why.unwrap_or_default())
        })));
        for (revocation, absent) in space.revocations.iter().zip(&self.absent) {
            lines.extend(witnesses::steps(revocation.device, absent, roster));
        }
        lines.extend(few(self.joining.iter().map(|name| match space.role {
            Role::Admin => format!("Joining: {name}. An admin's next sync lets it in."),
            _ => format!(
                "Joining: {name} waits for an admin's device to sync, and then its inviter's."
            ),
        })));
        lines
    }

    /// What is worth knowing, and needs nothing done.
    pub fn background(&self) -> Vec<String> {
        let Self { files, space, roster, held, links, .. } = self;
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
        lines.extend(few(links.iter().map(|(path, link)| super::links::line(path, link))));
        lines.extend(space.moving.map(|moving| words::sentence(&words::moving(&moving))));
        let done = space.revocations.iter().filter(|revocation| revocation.stage == Stage::Done);
        lines.extend(few(done.map(|r| {
            let rest =
                if r.is_moved { "" } else { " A lender has yet to move what it had fetched." };
            format!("Revoked {}: done.{rest}", words::device_in(roster, r.device))
        })));
        lines.extend(super::vault::lines(&space.vault, roster, space.role));
        lines.extend(held_garbage(roster, held.as_deref().unwrap_or_default()));
        lines
    }
}

fn joining(space: &Space) -> Vec<String> {
    let joiners = space.joiners().unwrap_or_default().into_iter();
    joiners.map(|it| safe(format_args!("{}/{}", it.member, it.device))).collect()
}

/// What a device that is no admin waits for, while it cannot let a joiner in by itself.
pub fn awaited_admin(space: &Space) -> Option<String> {
    let name = joining(space).pop().filter(|_| space.status().role < Role::Admin)?;
    Some(format!("waiting for an admin's device to let {name} in"))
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

pub(super) fn few(mut lines: impl Iterator<Item = String>) -> Vec<String> {
    let mut few: Vec<_> = lines.by_ref().take(NAMED_MAX).collect();
    few.extend(lines.next().map(|_| "...and more like that, which --json lists.".to_owned()));
    few
}
