use std::{num::NonZeroU64, path::PathBuf};

use anyhow::Result;
use bytesize::ByteSize;
use serde_json::json;

use crate::{context::Context, words};

/// Limit how fast this device moves a space's old data after a revocation
///
/// The limit covers both directions together, and lasts until it is changed. Saving and fetching
/// files are not limited. Other devices take over work that this one is slow to do.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Bytes a second, such as 500kB or 10MB, or `off`. Without it, shows the limit
    #[arg(value_parser = rate)]
    rate: Option<Rate>,
}

#[derive(Clone, Copy)]
struct Rate(Option<NonZeroU64>);

/// Slower than this, one blob would take a quarter of an hour.
const RATE_MIN: u64 = 10_000;

fn rate(text: &str) -> Result<Rate, String> {
    if text == "off" {
        return Ok(Rate(None));
    }
    match text.trim_end_matches("/s").parse::<ByteSize>() {
        Ok(ByteSize(bytes @ RATE_MIN..)) => Ok(Rate(NonZeroU64::new(bytes))),
        _ => Err(format!("give at least {}, such as 10MB, or `off`", words::size(RATE_MIN))),
    }
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let session = cx.session(&args.folder).await?;
    if let Some(Rate(limit)) = args.rate {
        session.set_move_limit(limit)?;
    }
    let limit = session.move_limit()?;
    let text = match limit {
        Some(limit) => format!("Old data moves at up to {} a second.", words::size(limit.get())),
        None => "Old data moves as fast as the link allows.".to_owned(),
    };
    cx.say(json!({"bytes_per_second": limit}), text);
    Ok(())
}
