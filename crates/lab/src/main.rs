//! The `cranny-lab` program.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Cranny's test bench.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

/// Each subcommand has a module with `Args` and `run(Args) -> anyhow::Result<ExitCode>`, and
/// builds the async runtime that suits it.
#[derive(Subcommand)]
enum Command {
    /// Prints the bench's version.
    Version,
}

fn main() -> ExitCode {
    let outcome: anyhow::Result<ExitCode> = match Cli::parse().command {
        Command::Version => {
            println!("{}", env!("CARGO_PKG_VERSION"));
            Ok(ExitCode::SUCCESS)
        }
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("Error: {error:#}");
        ExitCode::FAILURE
    })
}
