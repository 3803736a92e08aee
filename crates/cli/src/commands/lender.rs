use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use cranny_device::Session;
use cranny_engine::VaultStatus;
use cranny_format::{code::Kit, enrolment::Role};
use serde_json::json;

use crate::{codes, context::Context, failure::Failure, report, when, words};

const PRICE: &str = "Other devices will then open older files that they do not hold only while a \
    lender runs, and revocations will need one to finish. If every lender and the recovery kit are \
    lost, so are those files. Make this device a lender?";

/// Keep older files in a vault, so that a revocation need not move them
///
/// A lender is an admin's device that is always on. It copies older content to names that no other
/// device knows, and lends those out on request. A revocation then moves only recent work and what
/// the lost device had borrowed. Losing a lender moves everything, so choose one that does not travel.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make this device a lender, or change the age from which it vaults
    ///
    /// `cranny run` then does the work. With no lender left, this also gets the vault back.
    On {
        /// The space
        folder: PathBuf,
        /// A text file that holds the recovery kit, or - to read it from standard input
        #[arg(long, value_name = "FILE")]
        kit_file: PathBuf,
        /// How old content must be. Until then it needs no lender, and a revocation moves it
        #[arg(long, value_name = "T", default_value = "1h", value_parser = when::duration)]
        after: Duration,
    },
    /// Stop lending. The last lender first moves everything out of the vault
    ///
    /// If there are other lenders, one of them must be running.
    Off {
        /// The space
        folder: PathBuf,
    },
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    match args.action {
        Action::On { folder, kit_file, after } => turn_on(&folder, &kit_file, after, cx).await,
        Action::Off { folder } => turn_off(&folder, cx).await,
    }
}

async fn turn_on(folder: &Path, kit_file: &Path, after: Duration, cx: &Context) -> Result<()> {
    let text = cx.read_text(kit_file).await?;
    let kit = Kit::read(&text).map_err(|error| codes::refusal("kit", &text, error))?;
    if cx.whole_slot(folder)?.space() != Some(kit.signpost.space) {
        let failure = Failure::error("that is the recovery kit of another space");
        return Err(failure.hint("Give the one that `cranny create` made for this one.").into());
    }
    let session = current(folder, cx).await?;
    let status = session.space.status();
    if status.role < Role::Admin {
        let failure = Failure::error("only an admin's device can lend");
        return Err(failure.hint("An admin can make this one an admin with `cranny role`.").into());
    }
    if status.vault.after.is_none() {
        cx.confirm(PRICE).await?;
    }
    let appointed = cx.retry(|| session.space.start_lending(&kit, after));
    cx.showing(|| "Telling the other devices".to_owned(), appointed).await?;
    let age = humantime::format_duration(after);
    announce(&session, &format!("lends, and vaults what is older than {age}"), cx);
    cx.explain(match cx.is_running() {
        true => "Keep `cranny run` running here, and put the recovery kit away again.",
        false => "Start `cranny run` here and keep it running. Put the recovery kit away again.",
    });
    Ok(())
}

async fn turn_off(folder: &Path, cx: &Context) -> Result<()> {
    let session = current(folder, cx).await?;
    let VaultStatus { lenders, vaulted_bytes, .. } = session.space.status().vault;
    if lenders == [session.space.device()] && vaulted_bytes > 0 {
        let size = words::size(vaulted_bytes);
        cx.confirm(&format!("This is the last lender. Move {size} out of the vault?")).await?;
    }
    let left = || {
        let left = words::size(session.space.status().vault.vaulted_bytes);
        format!("Giving up the vault, which holds {left}")
    };
    cx.showing(left, cx.retry(|| session.space.stop_lending())).await?;
    cx.showing(left, cx.retry(|| session.space.tend_vault())).await.map_err(|failure| {
        failure.hint("Nothing is lost. Run this again, or leave `cranny run` running.")
    })?;
    announce(&session, "does not lend", cx);
    Ok(())
}

async fn current(folder: &Path, cx: &Context) -> Result<Session> {
    let session = cx.whole_session(folder).await?;
    cx.retry(|| session.space.refresh()).await?;
    Ok(session)
}

fn announce(session: &Session, what: &str, cx: &Context) {
    let (vault, roster) = (session.space.status().vault, session.space.devices());
    let mut line = json!({"folder": session.root().to_string_lossy()});
    report::vault::add_fields(&mut line, Some((&vault, &roster)));
    cx.say(line, format!("In {}, this device {what}.", words::path(session.root())));
}
