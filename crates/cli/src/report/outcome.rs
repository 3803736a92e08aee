//! Whether a command that fetches has finished.

use cranny_device::Session;
use cranny_folder::{FolderStatus, SkipReason, Skipped};
use cranny_format::DocPath;

use super::Report;
use crate::{
    failure::{Failure, Kind},
    words::{count, safe},
};

/// Fails unless a pass has left nothing to save or to fetch.
pub fn check_in_step(session: &Session, files: &FolderStatus) -> Result<(), Failure> {
    Report::of_open(session, files.clone(), None).unfinished()?;
    check_placed(session, files, |_| true)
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
                SkipReason::BehindLink | SkipReason::Supplanted | SkipReason::Outdated => true,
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

pub(super) fn waiting(files: usize) -> Failure {
    Failure::unfinished(format!("{} waiting", count(files, "file")))
        .hint("Nothing is lost. `cranny status` says what each waits for.")
}
