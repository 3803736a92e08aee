//! A pass over a space's files: making one, its progress, and whether it has finished.

use std::time::Duration;

use cranny_api::{Activity, Progress, Text};
use cranny_device::Session;
use cranny_engine::Space;
use cranny_folder::{FolderStatus, SkipReason, Skipped};
use cranny_format::{
    DeviceTag, DocPath,
    enrolment::{Profile, Role},
};

use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    words::{self, count, safe},
};

/// One pass over a space, with progress.
pub async fn pass(cx: &Context, session: &Session) -> Result<FolderStatus, Failure> {
    let attempt = || async {
        cx.device().hand_over_requests(session).await?;
        session.sync().await
    };
    let slot = cx.device().slot_of(session.root()).ok();
    cx.showing(|| progress(session), cx.retry_in(slot.as_ref(), attempt)).await.map_err(|failure| {
        let staleness = session.staleness();
        if cx.timeout().is_none_or(|timeout| timeout > staleness) {
            return failure;
        }
        let least = words::span(staleness);
        failure.hint(format!(
            "These stores may be {least} behind, so a sync takes at least that long."
        ))
    })
}

/// What a space is doing.
pub fn progress(session: &Session) -> Progress {
    let (_, is_scanning) = session.folder.progress();
    let activity = match session.space.moving() {
        _ if let Some(transfer) = transfer(session) => transfer,
        Some(moving) => Activity::Moving(describe::moving(moving)),
        None if session.space.waits_out_staleness() => return stale_stores(session.staleness()),
        None if !session.space.is_caught_up() => Activity::CatchingUp,
        None if is_scanning => Activity::LookingForChanges,
        None => awaited_admin(&session.space, None).unwrap_or(Activity::Housekeeping),
    };
    in_space(session, activity)
}

/// The wait for stores that may be so far behind.
pub fn stale_stores(staleness: Duration) -> Progress {
    let span = words::span(staleness);
    Progress::WaitingFor(Text(format!("the stores, whose answers may be {span} old")))
}

pub fn in_space(session: &Session, activity: Activity) -> Progress {
    Progress::Space(Text::of(session.root().file_name().unwrap_or_default().display()), activity)
}

/// How far a space's transfers are, if it has any.
pub fn transfer(session: &Session) -> Option<Activity> {
    let both = [session.folder.progress().0, session.editor.progress()];
    both.into_iter().find(|it| it.files_done < it.files_total).map(transferring)
}

pub fn transferring(done: cranny_folder::Progress) -> Activity {
    let cranny_folder::Progress { files_done, files_total, bytes_done, bytes_total } = done;
    Activity::Transferring { files_done, files_total, bytes_done, bytes_total }
}

/// The devices that wait for an admin to let them in.
pub fn joiners(space: &Space) -> Vec<Text> {
    let joiners = space.joiners().unwrap_or_default().into_iter();
    joiners.map(|it| full_name(&it)).collect()
}

fn full_name(profile: &Profile) -> Text {
    Text(format!("{}/{}", profile.member, profile.device))
}

/// What a device that is no admin waits for, while it cannot let in a joiner that it has invited, or `only` this one.
pub fn awaited_admin(space: &Space, only: Option<DeviceTag>) -> Option<Activity> {
    let joiner = space.waiting().ok()?.into_iter().find(|it| {
        !it.revoked
            && it.sponsor == Some(space.device())
            && only.is_none_or(|tag| tag == it.profile.tag)
    })?;
    (space.role() < Role::Admin).then(|| Activity::AwaitingAdmin(full_name(&joiner.profile)))
}

/// Fails if a path that `is_asked_for` could sync, and waits or has failed. What never syncs, such as
/// a link in nothing's way, is no failure.
pub fn check_placed(
    session: &Session,
    files: &FolderStatus,
    is_asked_for: impl Fn(&DocPath) -> bool,
) -> Result<(), Failure> {
    let has_failed = |Skipped { path, reason }: &&Skipped| {
        let path = DocPath::new(path).ok();
        let hides_documents = |path| session.has_anything_at(path).unwrap_or(true);
        path.as_ref().is_none_or(&is_asked_for)
            && match reason {
                SkipReason::BehindLink | SkipReason::Supplanted => true,
                SkipReason::OtherDisk => path.as_ref().is_some_and(hides_documents),
                reason => reason.is_failure(),
            }
    };
    let failed = Vec::from_iter(files.skipped.iter().filter(has_failed));
    // Waiting does not bring back content that the stores have lost.
    let lost = failed.iter().find(|it| it.reason == SkipReason::Missing);
    if let Some(Skipped { path, reason }) = lost.or(failed.first()) {
        let kind = if lost.is_some() { Kind::Error } else { Kind::Unfinished };
        let message = format!("{} could not be read or written", count(failed.len(), "file"));
        let hint = format!("{path}: {reason}. Mend the cause, and run `cranny sync`.");
        return Err(Failure::new(kind, message).hint(safe(hint)));
    }
    match files.waiting.iter().filter(|it| is_asked_for(&it.path)).count() {
        0 => Ok(()),
        files => Err(waiting(files)),
    }
}

fn waiting(files: usize) -> Failure {
    Failure::unfinished(format!("{} waiting", count(files, "file")))
        .hint("Nothing is lost. `cranny status` says what each waits for.")
}

/// Fails unless a pass has left nothing to save or to fetch.
pub fn check_in_step(session: &Session, files: &FolderStatus) -> Result<(), Failure> {
    check_saved(&session.with_unsaved(files.clone()))?;
    check_placed(session, files, |_| true)
}

/// Fails if work is left that another pass, or the user's answer, could finish.
pub fn check_saved(files: &FolderStatus) -> Result<(), Failure> {
    let held = |number: u64, what| {
        Failure::unfinished(format!("{} held", count(number, what)))
            .hint("Run `cranny deletions FOLDER --confirm` if you meant it, or `--undo`.")
    };
    Err(match files {
        FolderStatus { paused: Some(why), .. } => Failure::unfinished(why),
        _ if files.held_deletions > 0 => held(files.held_deletions, "deletion"),
        _ if files.held_overwrites() > 0 => held(files.held_overwrites(), "overwritten file"),
        _ if files.queued > 0 => {
            Failure::unfinished(format!("{} not saved yet", count(files.queued, "change")))
        }
        _ if !files.waiting.is_empty() => waiting(files.waiting.len()),
        _ => return Ok(()),
    })
}
