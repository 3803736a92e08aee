//! `cranny-lab up`: many stand-in stores with one command.

use std::{
    net::{IpAddr, Ipv4Addr},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result};
use cranny_platform::process::stop_requested;
use cranny_store::server::Faults;

use crate::store::StoreProcess;

/// Starts store processes, prints their URLs, and stops them on Ctrl-C or SIGTERM
#[derive(clap::Args)]
pub struct Args {
    /// How many stores to start
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    stores: u16,
    /// Keep store N's objects in DIR/N [default: a temporary directory, removed at the end]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Log store N's requests to DIR/N.log
    #[arg(long, requires = "dir")]
    log: bool,
    /// The address to listen on. Any but loopback needs CRANNY_STORE_TOKEN set
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::LOCALHOST.into())]
    host: IpAddr,
    /// The first of consecutive ports [default: free ports]
    #[arg(long, value_name = "PORT")]
    first_port: Option<u16>,
    #[command(flatten)]
    faults: Faults,
}

/// Runs the stores until told to stop.
pub fn run(args: Args) -> Result<ExitCode> {
    cranny_platform::process::raise_file_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let told_to_stop = runtime.block_on(async { stop_requested() })?;
    let scratch = tempfile::tempdir()?;
    let (program, dir) = (std::env::current_exe()?, args.dir.unwrap_or(scratch.path().into()));
    let mut stores = Vec::new();
    for index in 0..args.stores {
        let port = args.first_port.map_or(Some(0), |first| first.checked_add(index));
        let listen = (args.host, port.context("the ports run past 65535")?).into();
        let objects = dir.join(index.to_string());
        let log = args.log.then(|| objects.with_extension("log"));
        let seed = args.faults.seed.map(|seed| seed.wrapping_add(index.into()));
        let faults = Faults { seed, ..args.faults.clone() };
        let store = StoreProcess::start(&program, listen, &objects, log.as_deref(), &faults)?;
        println!("{}", store.url());
        stores.push(store);
    }
    runtime.block_on(told_to_stop);
    Ok(ExitCode::SUCCESS)
}
