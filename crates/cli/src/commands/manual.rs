use std::{fs, io, path::PathBuf};

use anyhow::{Context, Result};
use clap::CommandFactory;

use crate::{Cli, Globals};

/// Print the manual page, or install one for each command
#[derive(clap::Args)]
pub struct Args {
    /// Write every page here, such as ~/.local/share/man/man1
    #[arg(long, value_name = "DIR")]
    into: Option<PathBuf>,
}

pub fn run(args: Args, _: &Globals) -> Result<()> {
    let Some(dir) = args.into else {
        return Ok(clap_mangen::Man::new(Cli::command()).render(&mut io::stdout())?);
    };
    let written =
        fs::create_dir_all(&dir).and_then(|()| clap_mangen::generate_to(Cli::command(), &dir));
    written.with_context(|| format!("cannot write to {dir:?}"))
}
