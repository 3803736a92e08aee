//! The `cranny` program.
//!
//! It is a client of the service, and has no logic of its own. [`commands`] turns the command line into
//! a request, [`relay`] takes that to the service, and [`render`] puts the replies into words.

mod codes;
mod commands;
mod local_page;
mod metrics;
#[cfg(test)]
mod reference;
mod relay;
mod render;
mod terminal;
mod unattended;
mod when;
mod words;

use std::{env, path::PathBuf, process::ExitCode, time::Duration};

use clap::Parser;
use cranny_api::{Failure, Kind};
use cranny_platform::{files, memory};

use crate::{commands::Command, render::Printer};

/// Encrypted folder sync over plain stores. A lost device is cut off in seconds.
#[derive(Parser)]
#[command(name = "cranny", version, after_help = AFTER_HELP, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    globals: Globals,
}

const AFTER_HELP: &str = "\
Exit status: 0 finished; 75 not finished yet, and nothing lost; 77 this device is revoked;
2 wrong usage; 1 anything else.";

/// The options that every command takes.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Options for every command")]
struct Globals {
    /// The directory that holds this device's state [default: $XDG_STATE_HOME/cranny]
    #[arg(long, global = true, env = "CRANNY_HOME", hide_env_values = true, value_name = "DIR")]
    home: Option<PathBuf>,
    /// Print JSON Lines, and never prompt: it is a yes to what the command line itself names
    #[arg(long, global = true)]
    json: bool,
    /// Go ahead without asking. With no terminal, what cannot be undone needs this or --json
    #[arg(long, short, global = true)]
    yes: bool,
    /// Stop waiting after this long (500ms, 3s, 2h) and exit 75
    #[arg(long, global = true, value_name = "T", value_parser = when::duration)]
    timeout: Option<Duration>,
}

impl Globals {
    fn home(&self) -> Result<PathBuf, Failure> {
        let home = self.home.clone().or_else(files::default_home);
        home.ok_or_else(|| {
            Failure::error("this user has no home directory").hint("Give --home DIR.")
        })
    }
}

#[global_allocator]
static ALLOCATOR: memory::Allocator = memory::Allocator;

fn main() -> ExitCode {
    memory::share_pools();
    cranny_service::start_log();
    let Cli { command, globals } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if !error.use_stderr() => error.exit(),
        Err(error) => {
            terminal::tell(words::without_logins(&error.to_string(), env::args_os()).trim_end());
            return ExitCode::from(Kind::Usage as u8);
        }
    };
    let failure = |error: anyhow::Error| {
        error.downcast().unwrap_or_else(|error| Failure::error(format!("{error:#}")))
    };
    let outcome = match command {
        Command::Standalone(command) => command.run(&globals).map_err(failure),
        Command::Hosted(command) if let Some(outcome) = command.run_alone(&globals) => {
            outcome.map_err(failure)
        }
        Command::Hosted(command) => {
            let printer = Printer::new(globals.json, command.names_all());
            let metrics = command.metrics();
            command
                .check()
                .and_then(|()| relay::attend(&globals, command.request(), printer, metrics))
        }
    };
    outcome.map_or_else(|failure| render::failure(&failure).into(), |()| ExitCode::SUCCESS)
}
