//! One space at a glance.

use std::collections::BTreeSet;

use cranny_api::{
    Cure, Text,
    links::{Link, Showing},
    status::{Conflict, Details, Report, Revocation, State, Store},
    upkeep::Vault,
};
use cranny_device::{Session, Slot};
use cranny_engine::{LinkInfo, LinkStage, Space, Warning};
use cranny_folder::{ConflictKind, FolderStatus, PAUSED};
use cranny_format::{DeviceId, Format};

use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    notices, offer, passes, witnesses,
};

/// A space that is open and working.
pub fn of_open(
    cx: &Context,
    session: &Session,
    files: FolderStatus,
    held: Option<Vec<(DeviceId, u64)>>,
) -> Report {
    let files = session.with_unsaved(files);
    let has_lost_files = session.space.lost_files().is_ok_and(|lost| !lost.is_empty());
    // A database that cannot be used is reported by whatever else uses it.
    let expiring = session.expiring_stores(cx.shared().connector.expiring()).unwrap_or_default();
    let attached = crate::workflows::org::member::attached(session, cx);
    let has_held_orders = attached.as_ref().is_some_and(|it| !it.held.is_empty());
    let is_rekeying = session.is_rekeying();
    let is_in_danger = has_lost_files || !expiring.is_empty() || has_held_orders || is_rekeying;
    let state = match &files {
        FolderStatus { paused: Some(_), .. } => State::Stopped,
        _ if files.queued > files.unsaved_deletions() => State::Queued,
        FolderStatus { scanning: true, .. } => State::Unchecked,
        _ if files.needs_attention() || is_in_danger => State::NeedsAttention,
        _ if !files.is_in_sync() => State::Fetching,
        _ => State::InSync,
    };
    let mut details = details(session, &files, held, cx.is_running());
    details.attached = attached;
    details.space_warnings.extend(cx.device().check_may_sponsor(session).err().map(Text::of));
    details.space_warnings.extend(is_rekeying.then(|| Text::of(crate::workflows::org::REKEYING)));
    details.space_warnings.extend(expiring.iter().map(|url| {
        Text(format!(
            "a lifecycle rule on {url} will delete this space's objects as they expire; remove it \
             there, and then run `cranny store check FOLDER`"
        ))
    }));
    Report {
        folder: session.root().into(),
        state,
        is_running: cx.is_running(),
        queued: Some(files.queued).filter(|_| files.paused.is_none()),
        trouble: files.paused.as_ref().map(|why| cranny_api::Failure {
            cure: (why == PAUSED).then_some(Cure::Resume),
            ..cranny_api::Failure::unfinished(why)
        }),
        open: Some(details),
    }
}

/// Whether a running space may lack saves that it should have seen by now.
pub fn is_late(session: &Session) -> bool {
    let status = session.space.status();
    status.news_age.is_none() || status.warnings.contains(&Warning::LateNews)
}

/// The same, for a folder that has not been looked at. What is known to be unsaved stays so.
pub fn unchecked(report: Report) -> Report {
    match report.state {
        State::Queued | State::Stopped => report,
        _ => Report { state: State::Unchecked, queued: None, ..report },
    }
}

/// A space that could not open, or could not finish its work.
pub async fn of_troubled(
    cx: &Context,
    slot: &Slot,
    session: Option<&Session>,
    failure: &Failure,
) -> Report {
    let state = match failure.kind {
        Kind::Revoked => State::Revoked,
        Kind::Unfinished if session.is_none() && slot.is_joining() => State::Joining,
        Kind::Unfinished => State::Offline,
        Kind::Error | Kind::Usage => State::Stopped,
    };
    let trouble = Some(failure.0.clone());
    if let Some(session) = session.filter(|_| state != State::Revoked)
        && let Ok(files) = session.folder.scan().await
    {
        let open = of_open(cx, session, files, None);
        let busy = matches!(open.state, State::Queued | State::Stopped);
        return Report { state: if busy { open.state } else { state }, trouble, ..open };
    }
    Report {
        folder: slot.folder().into(),
        state,
        is_running: cx.is_running(),
        queued: count_unsaved(cx, slot),
        trouble,
        open: None,
    }
}

/// The unsaved changes of a space that is not open, if they can be counted.
#[cfg_attr(target_family = "wasm", expect(unused_variables))]
fn count_unsaved(cx: &Context, slot: &Slot) -> Option<u64> {
    #[cfg(unix)]
    if cx.device().home().has_directories() {
        let queued = cranny_folder::count_unsaved(slot.folder()).ok().flatten();
        // A mount's changes cannot be counted without its keys.
        return queued.filter(|_| !cx.device().home().mount_places(slot.id).has_unsaved());
    }
    // Its database may hold a manifest that is queued.
    None
}

fn details(
    session: &Session,
    files: &FolderStatus,
    held: Option<Vec<(DeviceId, u64)>>,
    is_running: bool,
) -> Details {
    let space = &session.space;
    let (notices, status, roster) = (notices::of(session), space.status(), space.devices());
    let name = |id| describe::name_in(&roster, id);
    let conflicts = files.conflicts.iter().map(|it| {
        let copy = matches!(it.kind, ConflictKind::CopyOf(_)).then(|| space.entry(&it.path));
        let author = copy.and_then(|entry| Some(name(entry.ok()??.author)));
        let other = match &it.kind {
            ConflictKind::CopyOf(path) | ConflictKind::PartedFrom(path) => Some(Text::of(path)),
            ConflictKind::DeletedElsewhere => None,
        };
        Conflict { path: Text::of(&it.path), author, other, reason: describe::reason(&it.kind) }
    });
    let revocations = status.revocations.iter().map(|it| {
        let absent = space.absent_witnesses(it.device);
        let tag = roster.iter().find(|entry| entry.id == it.device).map(|entry| entry.profile.tag);
        let mut staying = roster.iter().filter(|entry| !entry.revoked);
        Revocation {
            has_other_entry: staying.any(|entry| Some(entry.profile.tag) == tag),
            device: name(it.device),
            id: it.device.to_string(),
            stage: describe::stage(it.stage),
            is_moved: it.is_moved,
            exceptions: it.exceptions.iter().map(Text::of).collect(),
            waiting_for: it.waiting_for.as_ref().map(Text::of),
            absent: describe::witnesses(&absent),
            next_steps: describe::texts(witnesses::steps(it.device, &absent, &roster)),
        }
    });
    let stores = status.stores.iter().map(|it| Store {
        url: Text::of(&it.url),
        is_home: it.home,
        trouble: it.trouble.clone().map(Text),
        usage: None,
    });
    // What stops the space also fails the saves of the folder and of the mount.
    let (space_warnings, mut folder_warnings) =
        (describe::texts(&status.warnings), describe::texts(&files.warnings));
    let mut said = BTreeSet::from_iter(space_warnings.iter().map(|text| text.0.clone()));
    folder_warnings
        .retain(|text| !said.iter().any(|it| it.ends_with(&text.0)) && said.insert(text.0.clone()));
    let offer =
        offer::keeper(&status.vault, &roster, status.role, (!is_running).then_some(status.device));
    Details {
        role: describe::role(status.role),
        format: space.format() as u8,
        can_be_upgraded: space.format() < Format::LATEST,
        files: files.files,
        saved: files.saved,
        fetching: files.fetching,
        transfer: passes::transfer(session),
        unread_bytes: files.unread_bytes,
        held_deletions: files.held_deletions,
        held_overwrites: files.held_overwrites(),
        queued_paths: describe::texts(&files.queued_paths),
        waiting: files
            .waiting
            .iter()
            .map(|it| (Text::of(&it.path), describe::reason(&it.reason)))
            .collect(),
        skipped: files
            .skipped
            .iter()
            .map(|it| (Text::of(&it.path), describe::reason(&it.reason)))
            .collect(),
        conflicts: conflicts.collect(),
        space_warnings,
        folder_warnings,
        notices,
        is_office: session.is_office(),
        attached: None,
        devices: roster.iter().filter(|device| !device.revoked).count(),
        joining: passes::joiners(space),
        revocations: revocations.collect(),
        moving: status.moving.map(describe::moving),
        is_compacting: space.is_compacting(),
        stores: stores.collect(),
        scrub_age_s: status.scrub_age.map(|age| age.as_secs()),
        links: links(space),
        page: space.page().map(Text),
        vault: Vault { offer, ..describe::vault(&status.vault, &roster) },
        held_garbage: held.map(|held| describe::held_garbage(&roster, &held)),
    }
}

fn links(space: &Space) -> Vec<Link> {
    let placed = space.stores().into_iter().flat_map(|store| space.links_on(store.id));
    let redundant =
        BTreeSet::from_iter(placed.filter_map(|(it, is_elsewhere)| is_elsewhere.then_some(it.id)));
    space.links().into_iter().filter_map(|it| link(redundant.contains(&it.id), it, space)).collect()
}

fn link(is_redundant: bool, link: LinkInfo, space: &Space) -> Option<Link> {
    let showing = match link.showing {
        cranny_engine::Showing::Present => Showing::Present,
        cranny_engine::Showing::Earlier => Showing::Earlier,
        cranny_engine::Showing::LastWhole => Showing::LastWhole,
        cranny_engine::Showing::Nothing => Showing::Nothing,
        cranny_engine::Showing::Unknown => Showing::Unknown,
    };
    let is_ending = link.stage == LinkStage::Ending || space.is_asked_to_end(&link);
    Some(Link {
        id: link.id.to_string(),
        has_old_credential: space.is_link_outdated(&link),
        path: Text::of(link.path?),
        is_ending,
        follows: link.follows,
        is_redundant,
        showing,
        expires: link.snapshot.map(|it| it.expires),
    })
}
