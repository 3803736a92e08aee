//! The whole main job, on stores and devices that are other runs of this program.

mod stage;
mod story;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use cranny_platform::process;
use cranny_store::server::{self, Faults, Options};

use self::{stage::Stage, story::Narrator};
use crate::Globals;

/// How old an answer from the demo's stores may be.
const STALENESS: Duration = Duration::from_secs(1);
/// The median and the 99th percentile of their latency.
const LATENCY: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(120)];
/// Several times what the demo takes, so that only a fault reaches it.
const PATIENCE: Duration = Duration::from_secs(180);

/// Watch a laptop be stolen and revoked, on local stores that are removed afterwards
///
/// It takes under a minute, uses only a temporary directory and loopback ports, and checks
/// each thing that it says.
#[derive(clap::Args)]
pub struct Args {
    /// Be one of the demo's stores, keeping objects here
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
}

pub fn run(args: Args, globals: &Globals) -> Result<()> {
    if let Some(dir) = args.serve {
        let [latency, p99] = LATENCY;
        let faults =
            Faults { latency, latency_p99: Some(p99), stale: STALENESS, ..Faults::default() };
        return Ok(server::run(Options { exit_with_stdin: true, ..Options::local(dir) }, faults)?);
    }
    let narrator = Narrator { json: globals.json, started: Instant::now() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        // Signals are caught before there is anything to clean up.
        let (stop, hangup) = (process::stop_requested()?, process::terminal_closed()?);
        let mut stage = Stage::new()?;
        tokio::select! {
            played = story::play(&mut stage, &narrator) => played,
            () = tokio::time::sleep(globals.timeout.unwrap_or(PATIENCE)) => {
                Err(cranny_api::Failure::unfinished("the demo ran out of time").into())
            }
            () = stop => Err(anyhow!("the demo was interrupted")),
            () = hangup => Err(anyhow!("the demo's terminal closed")),
        }
    })?;
    narrator.say("Every check passed. The stores, devices and files are removed.");
    Ok(())
}
