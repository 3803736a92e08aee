//! Consumer drives, and whatever else rclone reaches.
//!
//! `rclone serve restic --stdio` offers put, get and delete by name as HTTP/2 on its standard
//! streams. It opens no port, ends when this process does, and keeps the drive's login to itself.

mod complaints;
mod config;
mod layers;
mod route;
mod settings;
mod spacing;

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    pin::pin,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_env::{Overwrite, Receipt, StoreError, StoreErrorKind, Traffic};
use http_body_util::Full;
use hyper::{
    Method,
    client::conn::http2,
    header::{LAST_MODIFIED, SERVER},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{
    process::Command,
    sync::Mutex,
    time::{Instant, timeout},
};

pub use self::settings::is_withheld_from_rclone;
use self::{complaints::Complaints, config::Config, spacing::Spacing};
use super::{Answer, Backend, Failure, Flaw, Power, Retry, Trial, Verb, foregone, web};
use crate::{
    http::{self},
    trouble::{explain, time_allowed, timed_out, unreachable},
};

const ARGUMENTS: [&str; 6] = [
    "serve",
    "restic",
    "--stdio",
    // A cached lookup would outlive another device's delete.
    "--cache-objects=false",
    // A put must not be sent again once it may have landed.
    "--low-level-retries=1",
    "--log-level=DEBUG",
];

/// rclone answers 500 to whatever a drive says, and that is mostly that it wants fewer requests.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

/// How often the lease of a put that rclone has taken is looked at.
const LEASE_CHECK_PAUSE: Duration = Duration::from_millis(250);

/// The most objects of one name that one delete removes. The next try goes on from there.
const NAMESAKES_MAX: usize = 8;

/// An rclone that has served nothing for this long gets no more requests. It keeps connections
/// that a change of network has silenced, and only a new process makes new ones.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// Two requests then share 4 KiB/s, which is the least that Cranny's own clients ask of a line.
const SLOWNESS_MAX: u64 = 16;

/// The time that a smaller request takes says little of the line.
const TELLING_BYTES_MIN: usize = 32 << 10;

/// So much of a put may move at 8 KiB/s over a line whose speed is not known yet.
const UNTRIED_BYTES_MAX: usize = 1 << 20;

/// One rclone. It ends with the last request that holds it.
struct Process {
    sender: http2::SendRequest<Full<Bytes>>,
    /// When the first request since its latest answer was sent.
    asked_at: parking_lot::Mutex<Option<Instant>>,
    /// When it started, or last served a request.
    served_at: parking_lot::Mutex<Instant>,
    /// When it first failed a request since then.
    failing_since: parking_lot::Mutex<Option<Instant>>,
    complaints: Complaints,
}

impl Process {
    fn is_of_use(&self) -> bool {
        let is_silent = self.asked_at.lock().is_some_and(|at| at.elapsed() >= SILENCE_MAX);
        // It read its login as it started, and the user may have mended that since.
        let fails = self.failing_since.lock().is_some_and(|at| at.elapsed() >= SILENCE_MAX)
            && !self.complaints.is_throttled();
        !self.sender.is_closed() && (!(is_silent || fails) || self.is_pausing())
    }

    /// Only this process knows how long its drive has asked it to stay away.
    fn is_pausing(&self) -> bool {
        self.complaints.explain_silence(*self.served_at.lock())
    }
}

pub(super) struct Rclone {
    remote: String,
    proxies: BTreeMap<String, String>,
    content_only: bool,
    spacing: Spacing,
    /// By how much less than 32 KiB/s a request may move. It grows when one runs out of time.
    slowness: AtomicU64,
    /// Whether a put has been quick. Until then the line may be slow, and one that is given up is sent twice.
    was_quick: AtomicBool,
    running: Mutex<Option<Arc<Process>>>,
    /// The remote's type, as of the latest start.
    kind: parking_lot::Mutex<String>,
}

impl Rclone {
    pub fn new(remote: &str, proxies: &BTreeMap<String, String>, content_only: bool) -> Self {
        let (spacing, running, kind) = Default::default();
        Self {
            remote: remote.to_owned(),
            proxies: proxies.clone(),
            content_only,
            spacing,
            slowness: AtomicU64::new(1),
            was_quick: AtomicBool::new(false),
            running,
            kind,
        }
    }

    async fn process(&self) -> Result<Arc<Process>, StoreError> {
        let mut running = self.running.lock().await;
        match running.as_ref().filter(|process| process.is_of_use()) {
            Some(process) => Ok(process.clone()),
            None => Ok(running.insert(self.start().await?.into()).clone()),
        }
    }

    async fn start(&self) -> Result<Process, StoreError> {
        let (name, path) = self.remote.split_once(':').unwrap_or_default();
        let config = Config::read().await?;
        let kind = config.kind_of(name).ok_or_else(|| self.stopped())?;
        let findings = layers::examine(&self.remote, &config);
        if let Some(setting) = findings.hasty_setting {
            return Err(unreachable(format!(
                "rclone would acknowledge what is not stored: take {setting} out of `rclone config`"
            )));
        }
        // rclone would make it here, and it would pass for the store after a wipe.
        let folders = findings.relative_folders;
        if let Some(folder) = folders.iter().find(|it| !Path::new(".").join(it).is_dir()) {
            return Err(unreachable(format!(
                "its folder {folder:?} is relative, and not in this directory: run Cranny where it is"
            )));
        }
        let endpoint = match self.proxies.is_empty() {
            true => None,
            false => config.setting_of(name, &kind, &["url", "endpoint"]),
        };
        let route = route::route(&kind, endpoint.as_deref(), &self.proxies).map_err(unreachable)?;
        *self.kind.lock() = kind;
        let mut command = rclone();
        command.args(ARGUMENTS).args(route.option).envs(route.variables);
        command.arg(format!("{name}{}:{path}", route.overrides));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().map_err(unstarted)?;
        let complaints = Complaints::listen(child.stderr.take().expect("it is piped"));
        let (output, input) = child.stdout.take().zip(child.stdin.take()).expect("both are piped");
        let pipes = TokioIo::new(tokio::io::join(output, input));
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), pipes).await.map_err(|_| self.stopped())?;
        tokio::spawn(async move {
            let _ = connection.await;
            drop(child);
        });
        Ok(Process {
            sender,
            asked_at: Default::default(),
            served_at: Instant::now().into(),
            failing_since: Default::default(),
            complaints,
        })
    }

    fn stopped(&self) -> StoreError {
        unreachable(format!("rclone stopped: check that `rclone lsd {:?}` works", self.remote))
    }

    async fn exchange(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure> {
        let terms = verb.terms();
        let (method, bytes) = match verb {
            Verb::Put(bytes, _) => (Method::POST, bytes.len()),
            _ => (verb.method(), terms.limit),
        };
        let request = http::request(method, &format!("http://rclone/{key}"), verb.body())?;
        let (mut asked, sent_at) = (None, Instant::now());
        let exchange = async {
            let process = asked.insert(self.process().await?);
            terms.lease.hold().await;
            process.asked_at.lock().get_or_insert_with(Instant::now);
            let mut response = pin!(process.sender.clone().send_request(http::outgoing(request)));
            // rclone may sit on a put. If the lease ends, this is dropped, and rclone gives it up.
            let response = loop {
                match timeout(LEASE_CHECK_PAUSE, &mut response).await {
                    Ok(response) => break response,
                    Err(_) => terms.lease.hold().await,
                }
            };
            process.asked_at.lock().take();
            let response = response.map_err(|_| self.stopped())?;
            if response.status().is_success() {
                *process.served_at.lock() = Instant::now();
                process.failing_since.lock().take();
            } else {
                process.failing_since.lock().get_or_insert_with(Instant::now);
            }
            http::read(response, &terms).await
        };
        // rclone takes a put's bytes long before it has sent them, so its progress cannot be seen.
        let slowness = self.slowness.load(Relaxed);
        let allowed = |slowness| time_allowed(bytes as u64 * slowness / 8);
        let is_untried = matches!(verb, Verb::Put(..)) && !self.was_quick.load(Relaxed);
        let untried = if is_untried { bytes.min(UNTRIED_BYTES_MAX) } else { 0 };
        let patience = allowed(slowness).max(time_allowed(untried as u64 / 2));
        let reply = timeout(patience, exchange).await;
        if bytes >= TELLING_BYTES_MIN && reply.is_err() {
            self.slowness.store((4 * slowness).min(SLOWNESS_MAX), Relaxed);
        } else if bytes >= TELLING_BYTES_MIN
            && matches!((verb, &reply), (Verb::Put(..), Ok(Ok(_))))
            && sent_at.elapsed() < (allowed(1) - allowed(0)) / 2
        {
            self.slowness.store(1, Relaxed);
            self.was_quick.store(true, Relaxed);
        }
        let complaints = asked.as_ref().map(|it| it.complaints.clone()).unwrap_or_default();
        if let Some(process) = asked.filter(|it| reply.is_err() && !it.is_pausing()) {
            // Some of its connections may answer, and others never.
            self.running.lock().await.take_if(|running| Arc::ptr_eq(running, &process));
        }
        let reply = reply.map_err(|_| timed_out())??;
        if reply.headers.get(SERVER).is_some_and(|name| is_too_old(name.as_bytes())) {
            return Err(Failure::last(unreachable("this store needs rclone 1.66 or later")));
        }
        // A transfer outwaits throttling. No other put is repeated, since the drive may have throttled
        // only what rclone asked after it.
        let failure = async || {
            let may_repeat = match verb {
                _ if !matches!(traffic, Traffic::Content | Traffic::Move) => false,
                Verb::Put(..) => complaints.tell_of_refusing(key, sent_at).await,
                _ => complaints.is_throttled(),
            };
            let retry = if may_repeat { Retry::After(Duration::ZERO) } else { Retry::IfHarmless };
            Failure { retry, ..failed(complaints.is_throttled()) }
        };
        match (verb, reply.status.as_u16()) {
            (Verb::Get { .. }, 200) => Ok(Answer::found(reply.body)),
            (_, 200) => Ok(Answer::DONE),
            // It dates an object that it has found, and then says this if the download fails.
            (Verb::Get { .. }, 404) if reply.headers.contains_key(LAST_MODIFIED) => {
                Err(failure().await)
            }
            // rclone says this to a delete whose lookup failed, and to all while its folder is gone.
            (Verb::Get { .. } | Verb::Delete, 404) => Ok(Answer::DOUBTFUL),
            (_, 500) => Err(failure().await),
            _ => Err(web::failure(&reply)),
        }
    }
}

#[async_trait]
impl Backend for Rclone {
    async fn send(&self, key: &str, verb: &Verb, traffic: Traffic) -> Result<Answer, Failure> {
        // Such a store may go on showing what is deleted, so namesakes are left to whoever reads that back.
        if self.content_only && !matches!(verb, Verb::Get { .. }) {
            let turn = self.spacing.take_turn().await;
            let outcome = self.exchange(key, verb, traffic).await;
            let kind = outcome.as_ref().err().map(|failure| failure.error.kind);
            self.spacing.note(turn, kind == Some(StoreErrorKind::Throttled));
            return outcome;
        }
        // Deleting one of two objects with the same name uncovers the other.
        for _ in 0..NAMESAKES_MAX {
            let answer = self.exchange(key, verb, traffic).await?;
            let was_deleted = matches!(verb, Verb::Delete) && answer.doubt.is_none();
            if !was_deleted || !self.flaws().contains(&Flaw::KeepsNamesakes) {
                return Ok(answer);
            }
        }
        Ok(Answer::DOUBTFUL)
    }

    async fn unfitness(&self) -> Option<&'static str> {
        let folders = layers::examine(&self.remote, &Config::read().await.ok()?).relative_folders;
        (!folders.is_empty()).then_some(
            "a relative folder on a local remote is another one in each directory that Cranny runs \
             from. Give its full path",
        )
    }

    /// rclone cannot show that a drive keeps no trash or versions, and the common ones all do.
    fn trials(&self, power: Power) -> Vec<Trial<'_>> {
        foregone(matches!(power, Power::List | Power::Undelete))
    }

    /// Several of rclone's clients delete the name of a put that has failed.
    fn overwrite(&self) -> Overwrite {
        Flaw::overwrite(&self.flaws(), Overwrite::Deletes)
    }

    /// rclone compares no hash, and takes a gateway's page for a receipt.
    fn receipt(&self) -> Receipt {
        Receipt::Unchecked
    }

    fn flaws(&self) -> Vec<Flaw> {
        match self.kind.lock().as_str() {
            "local" | "sftp" => vec![Flaw::WritesInPlace, Flaw::AcknowledgesEarly],
            "ftp" | "smb" | "hdfs" => vec![Flaw::WritesInPlace],
            "b2" | "drive" | "mega" => vec![Flaw::KeepsNamesakes],
            // What these wrap could be any of the above.
            "alias" | "cache" | "chunker" | "combine" | "compress" | "crypt" | "hasher"
            | "union" => {
                vec![Flaw::WritesInPlace, Flaw::AcknowledgesEarly, Flaw::KeepsNamesakes]
            }
            _ => Vec::new(),
        }
    }
}

fn rclone() -> Command {
    let mut command = Command::new("rclone");
    command.env("AWS_EC2_METADATA_DISABLED", "true").kill_on_drop(true);
    settings::pin(&mut command);
    command.stdin(Stdio::null()).stderr(Stdio::null());
    command
}

fn failed(is_throttled: bool) -> Failure {
    let failure = match is_throttled {
        true => Failure::of(StoreErrorKind::Throttled, "it asks for fewer requests, says rclone"),
        false => Failure::last(unreachable("rclone says that it failed, or wants fewer requests")),
    };
    Failure { pause: Some(PAUSE_AFTER_FAILURE), is_admitted: !is_throttled, ..failure }
}

fn unstarted(error: io::Error) -> StoreError {
    match error.kind() {
        io::ErrorKind::NotFound => unreachable("this store needs rclone, which is not on PATH"),
        _ => explain(&error),
    }
}

/// Before 1.66, rclone said "not found" of any object that it failed to look up.
fn is_too_old(server: &[u8]) -> bool {
    let minor =
        || str::from_utf8(server).ok()?.strip_prefix("rclone/v1.")?.split('.').next()?.parse().ok();
    minor().is_some_and(|minor: u32| minor < 66)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_rclone_that_takes_failure_for_absence_is_too_old() {
        let versions =
            ["rclone/v1.60.1-DEV", "rclone/v1.65.2", "rclone/v1.66.0", "rclone/v1.100.0"];
        assert_eq!(versions.map(|it| is_too_old(it.as_bytes())), [true, true, false, false]);
    }
}
