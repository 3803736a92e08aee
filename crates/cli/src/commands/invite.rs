use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_engine::InviteTerms;
use cranny_format::enrolment::Role;
use serde_json::json;

use crate::{context::Context, when, words};

/// Print a code that lets one more device into a space
///
/// The code works once, and holds the stores' credentials: send it over a channel that you trust.
/// Only an admin's device lets a new one in, so an invite from any other waits for one to sync.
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
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.whole_session(&args.folder).await?;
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
    cx.explain("On the new device, run `cranny init DEVICE`, and then:\n");
    cx.say(
        json!({"invite": invite.to_string(), "role": words::role(role), "expires": invite.expires}),
        format!("cranny join {invite} FOLDER"),
    );
    let (role, span) = (words::role(role), words::span(args.valid_for));
    cx.explain(format!("\nIt lets in one device ({role}) within {span}. Send it privately."));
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
