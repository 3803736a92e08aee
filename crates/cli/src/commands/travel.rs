use std::path::PathBuf;

use anyhow::Result;
use cranny_device::Session;
use cranny_engine::Stage;
use cranny_format::enrolment::Role;
use serde_json::json;

use crate::{context::Context, failure::Failure, report::Report, words};

/// Before a border: remove spaces' files, names and keys from this device
///
/// It first saves what is queued and checks that every local file is safely stored, and it removes
/// nothing that is not. Afterwards, `cranny pair` or an invite from another device lets this one
/// back in. The device is not revoked: if it is taken all the same, revoke it as usual.
#[derive(clap::Args)]
pub struct Args {
    /// The spaces to remove [default: all of them]
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Go ahead even if only the recovery kit could let this device back in
    #[arg(long)]
    force: bool,
    /// Do not ask for confirmation
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (mut sessions, mut unused) = (Vec::new(), Vec::new());
    // Every space is checked before any is touched, so that a refusal changes nothing.
    for slot in cx.chosen_slots(&args.folders)? {
        if !slot.is_in_use() {
            unused.push(slot);
            continue;
        }
        let session = cx.session(slot.folder()).await?;
        let files = super::sync::pass(cx, &session).await?;
        Report::of_open(&session, files, None).unfinished()?;
        check_can_leave(cx, &session, args.force)?;
        sessions.push(session);
    }
    if !args.yes {
        let list: String =
            sessions.iter().map(|session| format!("  {}\n", words::path(session.root()))).collect();
        cx.confirm(&format!("This removes from this device, and from no other:\n{list}Go ahead?"))
            .await?;
    }
    for session in &sessions {
        let cleared = cx.retry(|| session.folder.clear_for_travel());
        let cleared =
            cx.showing(|| "Checking that every file is stored".to_owned(), cleared).await?;
        let left = cx
            .showing(
                || "Destroying this device's keys".to_owned(),
                cx.retry(|| cx.device().leave(session.slot)),
            )
            .await;
        let (folder, files) = (words::path(session.root()), words::count(cleared.removed, "file"));
        left.map_err(|failure| {
            failure.hint(format!(
                "The files of {folder} are removed, but NOT its names and keys. Run this again."
            ))
        })?;
        cx.say(
            json!({"folder": session.root().to_string_lossy(), "removed": cleared.removed, "left": cleared.left}),
            format!("Removed {folder}: {files}, its names and its keys."),
        );
        for path in &cleared.left {
            cx.explain(format!("  STILL HERE, because it never synced: {}", words::safe(path)));
        }
    }
    for slot in unused {
        cx.retry(|| cx.device().leave(slot.id)).await?;
        if slot.folder().read_dir().is_ok_and(|mut files| files.next().is_some()) {
            let folder = words::path(slot.folder());
            cx.warn(format!(
                "STILL HERE: the files in {folder}, which was not syncing. Its keys are gone."
            ));
        }
    }
    cx.explain(
        "Deleted files can often be read back from a disk that is not encrypted.\n\
         To come back, run `cranny pair` on another of your devices, or ask an admin for an invite.",
    );
    Ok(())
}

/// Refuses to strand a revocation, or to leave with no way back.
pub fn check_can_leave(cx: &Context, session: &Session, has_kit: bool) -> Result<()> {
    let folder = words::path(session.root());
    let remembered =
        cx.device().requests()?.iter().any(|request| request.slots.contains(&session.slot));
    if remembered
        || session
            .space
            .status()
            .revocations
            .iter()
            .any(|revocation| revocation.stage < Stage::Done)
    {
        let failure = Failure::unfinished(format!(
            "a revocation in {folder} is not done, and may need this device"
        ));
        return Err(failure
            .hint("Nothing was removed. `cranny status` says what it waits for.")
            .into());
    }
    let me = session.me();
    let has_way_back = session.space.devices().iter().any(|other| {
        me.as_ref().is_some_and(|me| {
            let may_invite = other.role == Role::Admin || other.member == me.member;
            may_invite
                && other.role >= me.role
                && !other.revoked
                && other.profile.tag != me.profile.tag
        })
    });
    if has_way_back || has_kit {
        return Ok(());
    }
    let failure = Failure::error(format!(
        "no other device could let this one back into {folder} in its present role"
    ));
    Err(failure.hint("Nothing was removed. Pair a device that stays behind, or add --force if you have the kit.").into())
}
