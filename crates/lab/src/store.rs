//! `cranny-lab store`, and a handle on one that runs as a child process.

use std::{
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::Path,
    process::{Child, Command, ExitCode, Stdio},
};

use anyhow::{Context, Result};
use cranny_store::server::{self, Faults, Options};

/// Runs one stand-in store, and prints its URL
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    faults: Faults,
}

/// Serves until told to stop.
pub fn run(args: Args) -> Result<ExitCode> {
    server::run(args.options, args.faults)?;
    Ok(ExitCode::SUCCESS)
}

/// A stand-in store in a process of its own. It ends when this is dropped or this process dies.
pub struct StoreProcess {
    child: Child,
    url: String,
}

impl StoreProcess {
    /// Starts the `cranny-lab` at `program` as a store, and waits until it listens.
    pub fn start(
        program: &Path,
        listen: SocketAddr,
        dir: &Path,
        log: Option<&Path>,
        faults: &Faults,
    ) -> Result<Self> {
        let mut command = Command::new(program);
        command.args(["store", "--exit-with-stdin", "--listen", &listen.to_string(), "--dir"]);
        command.arg(dir).args(faults.to_args()).stdin(Stdio::piped()).stdout(Stdio::piped());
        if let Some(log) = log {
            command.arg("--log").arg(log);
        }
        let mut store = Self { child: command.spawn()?, url: String::new() };
        let output = BufReader::new(store.child.stdout.take().expect("it is piped"));
        store.url = output.lines().next().context("a store failed to start")??;
        Ok(store)
    }

    /// Its URL.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Its process id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }
}

impl Drop for StoreProcess {
    fn drop(&mut self) {
        // A store acknowledges only what is durable, so killing it loses nothing.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
