use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_api::{Failure, links::Open};
use cranny_platform::process::stop_requested;
use cranny_service::open_link;

use crate::{Globals, render::Printer, terminal};

/// Fetch the file that a link shows. It needs no device and keeps nothing else
#[derive(clap::Args)]
pub struct Args {
    /// The link, or - to read it from standard input
    link: String,
    /// Where to put the file. One that is there is replaced
    outfile: PathBuf,
}

pub fn run(args: Args, globals: &Globals) -> Result<()> {
    let link = match &args.link[..] {
        "-" => String::from_utf8_lossy(&terminal::read_code_file("-".as_ref())?).into_owned(),
        _ => args.link,
    };
    let opened = open_link(Open { link, outfile: args.outfile.into() });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let reply = runtime.block_on(async {
        tokio::select! {
            () = stop_requested().map_err(Failure::error)? => Err(Failure::unfinished("interrupted")),
            opened = tokio::time::timeout(globals.timeout.unwrap_or(Duration::MAX), opened) => {
                opened.map_err(|_| Failure::timed_out())?
            }
        }
    })?;
    let mut printer = Printer::new(globals.json, false);
    printer.reply(reply.into());
    printer.flush();
    Ok(())
}
