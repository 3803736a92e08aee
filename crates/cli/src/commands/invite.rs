use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_device::Session;
use cranny_engine::{InviteId, InviteTerms};
use cranny_format::{Format, enrolment::Role};
use serde_json::json;

use crate::{context::Context, failure::Failure, when, words};

/// Print a code that lets one more device into a space
///
/// The code works once, and holds the stores' credentials: send it over a channel that you trust.
/// Only an admin's device lets a new one in, so an invite from any other waits for one to sync.
/// If this device is lost, its revocation waits for the invites that are still unused.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// The new device may also invite and revoke others
    #[arg(long, conflicts_with = "read_only")]
    admin: bool,
    /// The new device may not change anything
    #[arg(long)]
    read_only: bool,
    /// The new device is your own. It gets this device's role unless you give another
    #[arg(long)]
    mine: bool,
    /// How long the code can be used
    #[arg(long, value_name = "T", value_parser = when::duration, default_value = "1d")]
    valid_for: Duration,
    /// List every device's unused invites instead
    #[arg(long, conflicts_with_all = ["admin", "read_only", "mine", "valid_for"])]
    list: bool,
    /// End the unused invite with this id instead
    #[arg(long, value_name = "ID", value_parser = invite_id, conflicts_with_all = ["admin", "read_only", "mine", "valid_for", "list"])]
    cancel: Option<InviteId>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
    if args.list || args.cancel.is_some() {
        cx.catch_up(&session).await?;
        return match args.cancel {
            Some(id) => cancel(&session, id, cx).await,
            None => list(&session, cx),
        };
    }
    // An invite ends with any revocation of its user that this device does not know of by now.
    cx.showing(|| "Catching up".to_owned(), cx.within(cx.device().read_spaces(None))).await;
    let role = match args {
        Args { admin: true, .. } => Role::Admin,
        Args { read_only: true, .. } => Role::ReadOnly,
        Args { mine: true, .. } => session.space.status().role,
        _ => Role::Writer,
    };
    let is_admin_unasked = role == Role::Admin && !args.admin;
    let invite =
        session.space.invite(InviteTerms { role, mine: args.mine, valid_for: args.valid_for })?;
    let code = invite.code_for(session.space.format());
    let saving = cx.retry(|| session.space.announce_invite(&invite));
    cx.showing(|| "Saving the invite".to_owned(), saving).await?;
    cx.explain("On the new device, run `cranny init DEVICE`, and then:\n");
    cx.say(
        json!({"invite": code, "id": InviteId::of(&invite).to_string(), "role": words::role(role), "expires": invite.expires}),
        format!("cranny join {code} FOLDER"),
    );
    let (role, span) = (words::role(role), words::span(args.valid_for));
    cx.explain(format!("\nIt lets in one device ({role}) within {span}. Send it privately."));
    cx.explain(format!(
        "`cranny invite FOLDER --cancel {}` ends it sooner.",
        InviteId::of(&invite)
    ));
    if is_admin_unasked {
        cx.explain("Keep admin rights off a device that travels: `cranny pair` makes it a writer.");
    }
    if !cx.is_running() {
        cx.explain("The new device waits until `cranny run` or `cranny sync` here lets it in.");
    }
    if session.space.status().role < Role::Admin {
        cx.explain("This device is no admin, so an admin's device must also be online, or sync.");
    }
    Ok(())
}

fn list(session: &Session, cx: &Context) -> Result<()> {
    let (invites, roster) = (session.space.unused_invites()?, session.space.devices());
    for it in &invites {
        let (by, role) = (words::device_in(&roster, it.by), words::role(it.role));
        let purpose = if it.only.is_some() { " for a paired device" } else { "" };
        cx.say(
            json!({"id": it.id.to_string(), "by": by, "role": role, "expires": it.expires, "paired": it.only.is_some()}),
            format!("{}  {role}, from {by}{purpose}, until {}", it.id, words::moment(it.expires)),
        );
    }
    if invites.is_empty() {
        cx.explain("No invite is unused.");
    }
    if session.space.format() < Format::Three {
        cx.warn("These are only this device's. After `cranny upgrade`, devices tell each other of new ones.");
    }
    Ok(())
}

async fn cancel(session: &Session, id: InviteId, cx: &Context) -> Result<()> {
    let invite = session.space.unused_invites()?.into_iter().find(|it| it.id == id);
    let invite = invite.ok_or_else(|| {
        Failure::error(format!("{} has no unused invite {id}", words::path(session.root())))
            .hint("`cranny invite FOLDER --list` shows them, and `cranny devices` who has joined.")
    })?;
    cx.retry(|| session.space.cancel_invite(&invite)).await?;
    let (by, is_own) = (
        words::device_in(&session.space.devices(), invite.by),
        invite.by == session.space.device(),
    );
    let text = match session.space.revocation(invite.by) {
        _ if is_own => format!("The invite {id} has ended."),
        None => format!("The invite {id} ends when {by} next syncs."),
        Some(_) => format!(
            "The revocation of {by} no longer waits for the invite {id}. Its thief can STILL ANSWER \
             that, so tell its holder not to use it."
        ),
    };
    cx.say(json!({"id": id.to_string(), "by": by, "ended": is_own}), text);
    Ok(())
}

fn invite_id(text: &str) -> Result<InviteId, &'static str> {
    text.parse().map_err(|_| "an id has 12 hex digits, as `cranny invite FOLDER --list` shows")
}
