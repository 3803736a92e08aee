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
    Bench(cranny_lab::bench::Args),
    BenchMount(cranny_lab::bench::mounts::Args),
    Catalogue(cranny_lab::catalogue::Args),
    Census(cranny_lab::census::Args),
    Crack(cranny_lab::crack::Args),
    Envelope(cranny_lab::envelope::Args),
    Gauge(cranny_lab::phases::Args),
    Check(cranny_lab::check::Args),
    Load(Box<cranny_lab::load::Args>),
    Cooperative(cranny_lab::cooperative::Args),
    #[command(hide = true)]
    Host(cranny_lab::host::Args),
    Plot(cranny_lab::plot::Args),
    Readers(cranny_lab::readers::Args),
    Replay(cranny_lab::replay::Args),
    Served(cranny_lab::served::Args),
    Sim(cranny_lab::sim::Args),
    Store(Box<cranny_lab::store::Args>),
    Trace(cranny_lab::trace::Args),
    Up(Box<cranny_lab::up::Args>),
}

#[global_allocator]
static ALLOCATOR: cranny_platform::memory::Allocator = cranny_platform::memory::Allocator;

fn main() -> ExitCode {
    cranny_platform::memory::share_pools();
    let outcome: anyhow::Result<ExitCode> = match Cli::parse().command {
        Command::Bench(args) => cranny_lab::bench::run(args),
        Command::BenchMount(args) => cranny_lab::bench::mounts::run(args),
        Command::Catalogue(args) => cranny_lab::catalogue::run(args),
        Command::Census(args) => cranny_lab::census::run(args),
        Command::Crack(args) => cranny_lab::crack::run(args),
        Command::Envelope(args) => cranny_lab::envelope::run(args),
        Command::Gauge(args) => cranny_lab::phases::run(args),
        Command::Check(args) => cranny_lab::check::run(args),
        Command::Load(args) => cranny_lab::load::run(*args),
        Command::Cooperative(args) => cranny_lab::cooperative::run(args),
        Command::Host(args) => cranny_lab::host::run(args),
        Command::Plot(args) => cranny_lab::plot::run(args),
        Command::Readers(args) => cranny_lab::readers::run(args),
        Command::Replay(args) => cranny_lab::replay::run(args),
        Command::Served(args) => cranny_lab::served::run(args),
        Command::Sim(args) => cranny_lab::sim::run(args),
        Command::Store(args) => cranny_lab::store::run(*args),
        Command::Trace(args) => cranny_lab::trace::run(args),
        Command::Up(args) => cranny_lab::up::run(*args),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("Error: {error:#}");
        ExitCode::FAILURE
    })
}
