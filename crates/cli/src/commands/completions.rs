use std::io::{self, Write};

use anyhow::Result;
use clap::CommandFactory;

use crate::{Cli, Globals};

/// Print a script that completes commands in your shell
///
/// For bash: cranny completions bash > ~/.local/share/bash-completion/completions/cranny
#[derive(clap::Args)]
pub struct Args {
    /// Your shell
    shell: clap_complete::Shell,
}

pub fn run(args: Args, _: &Globals) -> Result<()> {
    // The generator panics if its output is closed, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Cli::command(), "cranny", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
