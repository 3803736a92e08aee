//! `cranny-lab load`: what a request costs the store client and a store.

use std::{
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cranny_engine::{Connector as _, StoreError, Traffic};
use cranny_format::Name;
use cranny_platform::usage;
use cranny_store::{Connector, server::Faults};
use serde_json::json;

use crate::store::StoreProcess;

/// About the size of a pickup share or a small manifest.
const OBJECT: &[u8] = &[1; 512];

/// Starts one store, sends it small requests from many devices, and prints rates and costs
#[derive(clap::Args)]
pub struct Args {
    /// Devices, each with its own client and one request in flight
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    devices: u32,
    /// How long each kind of request is sent
    #[arg(long, value_name = "T", default_value = "5s", value_parser = humantime::parse_duration)]
    time: Duration,
    #[command(flatten)]
    faults: Faults,
}

#[derive(Clone, Copy, Debug)]
enum Work {
    Put,
    GetPresent,
    GetAbsent,
}

/// Prints a JSON line for each kind of request.
pub fn run(args: Args) -> Result<ExitCode> {
    cranny_platform::process::raise_file_limit();
    let (program, dir) = (std::env::current_exe()?, tempfile::tempdir()?);
    let server =
        StoreProcess::start(&program, "127.0.0.1:0".parse()?, dir.path(), None, &args.faults)?;
    let spec = cranny_store::spec(server.url(), "")?;
    let devices: Vec<_> = (0..args.devices)
        .map(|_| (Connector::direct().connect(&spec), Name(rand::random())))
        .collect();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    for work in [Work::Put, Work::GetPresent, Work::GetAbsent] {
        let processes = [std::process::id(), server.id()];
        let (start, before) = (Instant::now(), [cpu_time(processes[0])?, cpu_time(processes[1])?]);
        let tasks = devices.iter().cloned().map(|(store, name)| {
            runtime.spawn(async move {
                let (mut times, absent) = (Vec::new(), Name(rand::random()));
                while times.is_empty() || start.elapsed() < args.time {
                    let sent = Instant::now();
                    match work {
                        Work::Put => {
                            let name = if times.is_empty() { name } else { Name(rand::random()) };
                            store.put(name, OBJECT.into(), Traffic::Control).await?;
                        }
                        Work::GetPresent => {
                            drop(store.get(name, OBJECT.len(), Traffic::Control).await?)
                        }
                        Work::GetAbsent => drop(store.get(absent, 0, Traffic::Control).await?),
                    }
                    times.push(sent.elapsed());
                }
                Ok::<_, StoreError>(times)
            })
        });
        let mut times = Vec::new();
        for task in tasks.collect::<Vec<_>>() {
            times.extend(runtime.block_on(task)??);
        }
        let rate = times.len() as f64 / start.elapsed().as_secs_f64();
        times.sort();
        let cost = |side: usize| {
            anyhow::Ok(
                (cpu_time(processes[side])? - before[side]).as_micros() as usize / times.len(),
            )
        };
        let report = json!({
            "work": format!("{work:?}"),
            "requests_per_s": rate as u64,
            "p50_ms": times[times.len() / 2].as_millis(),
            "p99_ms": times[times.len() * 99 / 100].as_millis(),
            "client_cpu_us": cost(0)?,
            "store_cpu_us": cost(1)?,
        });
        println!("{report}");
    }
    Ok(ExitCode::SUCCESS)
}

/// The processor time that a process has used, in and out of the kernel.
fn cpu_time(process: u32) -> Result<Duration> {
    Ok(usage::of(process).context("this system does not tell processor times")?.cpu)
}
