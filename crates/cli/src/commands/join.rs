use std::path::PathBuf;

use anyhow::Result;
use cranny_folder::Selection;
use cranny_format::{DocPath, code::Invite};
use serde_json::json;

use crate::{context::Context, failure::Failure, words};

/// Why devices under one owner's name may still be strangers.
pub const NAMESAKE: &str = "Devices that were invited apart count as different people's, and cannot \
    revoke each other. Add your own with `cranny pair`, or `cranny invite --mine`.";

/// Enter a space with an invite
///
/// This waits until the inviter's `cranny run` or `cranny sync` lets this device in. If the inviter
/// is no admin, an admin's device must run one of those too. Files already in the folder are kept
/// and shared, so it is also the way back for a device that was cloned or lost its keys. Untouched
/// copies of what the space has since changed, moved or deleted follow suit.
#[derive(clap::Args)]
pub struct Args {
    /// The code that `cranny invite` printed, or - to read it from standard input
    invite: String,
    /// Where the space's files go
    folder: PathBuf,
    #[command(flatten)]
    keep: Keep,
}

/// How much of a space a new device keeps.
#[derive(clap::Args)]
pub struct Keep {
    /// Keep only this subfolder or file of the space here. It can be repeated
    #[arg(long, value_name = "PATH", value_parser = doc_path)]
    only: Vec<DocPath>,
    /// Keep no files here until `cranny get` asks for one
    #[arg(long, conflicts_with = "only")]
    names_only: bool,
}

impl Keep {
    /// What the options ask for, unless none was given.
    pub fn selection(&self) -> Option<Selection> {
        match self.only.is_empty() {
            true => self.names_only.then(Selection::names_only),
            false => Some(Selection::only(self.only.clone())),
        }
    }
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let invite: Invite = cx.read_code(args.invite, "invite").await?;
    let selection = args.keep.selection().unwrap_or_else(Selection::all);
    let (device, folder) = (cx.device(), cx.path(&args.folder));
    cx.check_proxy()?;
    super::store::check_folder_for(&folder, &invite.homes, cx)?;
    cx.confirm_adoption(&folder, invite.space).await?;
    let slot =
        cx.retry(|| device.request_entry(invite.clone(), &folder, selection.clone())).await?;
    if let Some(chosen) = args.keep.selection() {
        device.choose_before_entry(slot.id, chosen).await?;
    }
    // An invite that has expired gets no request, so no answer will come.
    let has_asked = slot.anchor().is_none_or(|anchor| anchor.unsent.is_none())
        || crate::when::now() <= invite.expires;
    let admitted = async { if has_asked { cx.within(device.admitted(&slot)).await } else { None } };
    let waiting =
        || "Waiting for the inviter's device to sync (and an admin's, if it is not one)".to_owned();
    let session = cx.showing(waiting, admitted).await.ok_or_else(|| {
        let failure = Failure::unfinished("this device has not been let in yet");
        // The inviter's clock decides, and it may have taken the request in time.
        if crate::when::now() > invite.expires {
            return failure.hint(
                "By this device's clock, the invite has expired. Unless the inviter's device has \
                 taken the request already, ask for a new one.",
            );
        }
        failure.hint(
            "The request stands. Run `cranny sync` on the inviter's device, which says if it needs \
             an admin's too. Then run `cranny sync` here.",
        )
    })??;
    if args.keep.selection().is_some_and(|chosen| chosen != session.folder.selection()) {
        let failure = Failure::error("this folder has joined already, and keeps other files");
        return Err(failure
            .hint("`cranny evict` and `cranny follow` change what it keeps.")
            .into());
    }
    cx.catch_up(&session).await?;
    super::store::check_logins(&session, cx).await?;
    // Files are fetched only once this is saved. If it fails here, the first fetch does it.
    let _ = cx.within(session.space.publish_holdings()).await;
    let role = words::role(session.space.status().role);
    cx.say(
        json!({"folder": session.root().to_string_lossy(), "role": role}),
        format!("{} has joined the space ({role}).", words::path(session.root())),
    );
    let namesakes = cranny_device::namesakes(&session.space.devices());
    if let Some(me) = session.me().filter(|me| namesakes.contains(&me.member)) {
        cx.warn(format!(
            "Someone else here is called {} too. {NAMESAKE}",
            words::safe(me.profile.member)
        ));
    }
    args.keep.only.iter().try_for_each(|path| super::follow::warn_if_empty(&session, path, cx))?;
    if !cx.is_running() {
        cx.explain(
            "Next, run `cranny sync` to fetch its files, or `cranny run` to keep it in step.",
        );
    }
    super::store::shed_shared(cx).await
}

fn doc_path(text: &str) -> Result<DocPath, cranny_format::FormatError> {
    DocPath::new(text.trim_start_matches("./").trim_matches('/'))
}
