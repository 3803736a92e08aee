//! `/metrics` for Prometheus. A space is known there only by the label that the log uses.

use std::{
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs},
    path::Path,
};

use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use cranny_api::{
    Failure, Reply, Request, Stage,
    status::{self, Details, Glance, State, Usage},
};
use tokio::net::TcpListener;

use crate::unattended;

/// A name after `cranny_`, its help, and how it is read. A value that is not known is left out.
type Gauge<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

const OF_DEVICE: [Gauge<Readings>; 3] = [
    ("ready", "1 unless the device is locked or not set up", |it| Some(it.is_ready.into())),
    ("requests_per_second", "To all stores, over the last hour", |it| {
        Some(it.usage.as_ref()?.requests_a_second)
    }),
    ("dollars_per_month", "What those would cost at S3's prices", |it| {
        it.usage.as_ref()?.dollars_a_month
    }),
];

const OF_SPACE: [Gauge<Glance>; 13] = [
    ("in_sync", "1 if all that is known is saved and up to date", |it| {
        Some((it.report.state == State::InSync).into())
    }),
    ("revoked", "1 if this device is out of the space", |it| {
        Some((it.report.state == State::Revoked).into())
    }),
    ("unsaved_changes", "Changes that only this device has", |it| Some(it.report.queued? as f64)),
    ("news_age_seconds", "All that was saved this long ago has been read", |it| it.news_age_s),
    ("files", "Files in the folder", |it| count(it, |open| open.files)),
    ("files_to_fetch", "Files that are on their way", |it| count(it, |open| open.fetching)),
    ("conflicts", "Conflicts to settle", |it| count(it, |open| open.conflicts.len() as u64)),
    ("held_changes", "Deletions and overwrites that wait for the user", |it| {
        count(it, |open| open.held_deletions + open.held_overwrites)
    }),
    ("warnings", "Warnings in `cranny status`", |it| {
        count(it, |open| (open.space_warnings.len() + open.folder_warnings.len()) as u64)
    }),
    ("devices", "Devices that are in", |it| count(it, |open| open.devices as u64)),
    ("stores", "Stores in use", |it| count(it, |open| open.stores.len() as u64)),
    ("stores_failing", "Stores whose last request failed", |it| {
        count(it, |open| open.stores.iter().filter(|it| it.trouble.is_some()).count() as u64)
    }),
    ("revocations_unfinished", "Revocations that are not done", |it| {
        count(it, |open| open.revocations.iter().filter(|it| it.stage < Stage::Done).count() as u64)
    }),
];

#[derive(Default)]
struct Readings {
    is_ready: bool,
    usage: Option<Usage>,
    spaces: Vec<Glance>,
}

/// Reads `HOST:PORT`, `:PORT` or `PORT`. With no host it is loopback.
pub fn address(typed: &str) -> Result<SocketAddr, String> {
    if let Ok(port) = typed.strip_prefix(':').unwrap_or(typed).parse::<u16>() {
        return Ok((Ipv4Addr::LOCALHOST, port).into());
    }
    let first = typed.to_socket_addrs().ok().and_then(|mut all| all.next());
    first.ok_or_else(|| "give a port, or an address such as 127.0.0.1:9464".to_owned())
}

/// Begins to serve the metrics of the process that holds `home`.
pub async fn serve(address: SocketAddr, home: &Path) -> Result<(), Failure> {
    let listener = TcpListener::bind(address).await.map_err(|error| {
        Failure::error(format!("cannot serve metrics at {address}: {error}"))
            .hint("Give --metrics another address.")
    })?;
    let home = home.to_owned();
    let page =
        async move || ([(CONTENT_TYPE, "text/plain; version=0.0.4")], text(&read(&home).await));
    tokio::spawn(axum::serve(listener, Router::new().route("/metrics", get(page))).into_future());
    Ok(())
}

async fn read(home: &Path) -> Readings {
    let mut readings = Readings::default();
    let hear = |reply| match reply {
        Reply::Status(status::Reply::Glanced(glance)) => readings.spaces.push(glance),
        Reply::Status(status::Reply::Usage(usage)) => readings.usage = Some(usage),
        _ => {}
    };
    readings.is_ready = matches!(unattended::ask(home, Request::Glance, hear).await, Some(Ok(())));
    readings
}

fn text(readings: &Readings) -> String {
    let mut lines = Vec::new();
    for (name, help, read) in OF_DEVICE {
        lines.push(heading(name, help));
        lines.extend(read(readings).map(|value| format!("cranny_{name} {value}\n")));
    }
    for (name, help, read) in OF_SPACE {
        lines.push(heading(name, help));
        lines.extend(readings.spaces.iter().filter_map(|it| {
            Some(format!("cranny_{name}{{space=\"{}\"}} {}\n", it.space, read(it)?))
        }));
    }
    lines.concat()
}

fn heading(name: &str, help: &str) -> String {
    format!("# HELP cranny_{name} {help}.\n# TYPE cranny_{name} gauge\n")
}

fn count(glance: &Glance, of: impl Fn(&Details) -> u64) -> Option<f64> {
    glance.report.open.as_ref().map(|open| of(open) as f64)
}
