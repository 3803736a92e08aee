use anyhow::Result;
use cranny_store::server::{self, Faults, Options};

use crate::Globals;

/// Host a plain store: put, get and delete over HTTP, kept in a directory
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args, _: &Globals) -> Result<()> {
    Ok(server::run(args.options, Faults::default())?)
}
