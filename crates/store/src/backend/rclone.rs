//! Consumer drives, and whatever else rclone reaches.
//!
//! `rclone serve restic --stdio` offers put, get and delete by name as HTTP/2 on its standard
//! streams. It opens no port, ends when this process does, and keeps the drive's login to itself.

use std::{env, io, process::Stdio};

use async_trait::async_trait;
use bytes::Bytes;
use cranny_engine::{StoreError, Traffic};
use http_body_util::Full;
use hyper::{Method, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{process::Command, sync::Mutex};

use super::{Answer, Backend, Failure, Powers, Verb, web};
use crate::{
    http::{self},
    trouble::{explain, time_allowed, timed_out, unreachable},
};

const ARGUMENTS: [&str; 7] = [
    "serve",
    "restic",
    "--stdio",
    // A cached lookup would outlive another device's delete.
    "--cache-objects=false",
    // A put must not be sent again once it may have landed.
    "--low-level-retries=1",
    "--drive-use-trash=false",
    "--b2-hard-delete",
];

type Sender = http2::SendRequest<Full<Bytes>>;

pub(super) struct Rclone {
    remote: String,
    running: Mutex<Option<Sender>>,
}

impl Rclone {
    pub fn new(remote: &str) -> Self {
        Self { remote: remote.to_owned(), running: Mutex::default() }
    }

    async fn sender(&self) -> Result<Sender, StoreError> {
        let mut running = self.running.lock().await;
        match running.as_ref().filter(|sender| !sender.is_closed()) {
            Some(sender) => Ok(sender.clone()),
            None => Ok(running.insert(self.start().await?).clone()),
        }
    }

    async fn start(&self) -> Result<Sender, StoreError> {
        let mut command = Command::new("rclone");
        command.args(ARGUMENTS).arg(&self.remote).env("AWS_EC2_METADATA_DISABLED", "true");
        // rclone does not read `all_proxy`, and would go around Tor.
        if let Some(proxy) = env::var_os("all_proxy").or_else(|| env::var_os("ALL_PROXY")) {
            for name in ["http_proxy", "https_proxy"] {
                command.env(name, env::var_os(name).unwrap_or(proxy.clone()));
            }
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = command.kill_on_drop(true).spawn().map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => unreachable("this store needs rclone, which is not on PATH"),
            _ => explain(&error),
        })?;
        let (output, input) = child.stdout.take().zip(child.stdin.take()).expect("both are piped");
        let pipes = TokioIo::new(tokio::io::join(output, input));
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), pipes).await.map_err(|_| self.stopped())?;
        tokio::spawn(async move {
            let _ = connection.await;
            drop(child);
        });
        Ok(sender)
    }

    fn stopped(&self) -> StoreError {
        unreachable(format!("rclone stopped: check that `rclone lsd {:?}` works", self.remote))
    }
}

#[async_trait]
impl Backend for Rclone {
    async fn send(&self, key: &str, verb: &Verb, _: Traffic) -> Result<Answer, Failure> {
        let (method, bytes) = match verb {
            Verb::Put(bytes) => (Method::POST, bytes.len()),
            _ => (verb.method(), verb.reply_limit()),
        };
        let request = http::request(method, &format!("http://rclone/{key}"), verb.body())?;
        let exchange = async {
            let response = self.sender().await?.send_request(http::outgoing(request)).await;
            http::read(response.map_err(|_| self.stopped())?, verb.reply_limit()).await
        };
        let reply = tokio::time::timeout(time_allowed(bytes as u64 / 8), exchange).await;
        let reply = reply.map_err(|_| timed_out())??;
        match (verb, reply.status.as_u16()) {
            (Verb::Get { .. }, 200) => Ok(Answer::found(reply.body)),
            (_, 200) => Ok(Answer::DONE),
            // Older versions of rclone say this for any failed lookup.
            (Verb::Get { .. } | Verb::Delete, 404) => Ok(Answer::DOUBTFUL),
            _ => Err(web::failure(&reply)),
        }
    }

    /// rclone cannot show that a drive keeps no trash or versions, and the common ones all do.
    async fn powers(&self, _present: &str, _deleted: &str) -> Result<Powers, StoreError> {
        Ok(Powers { can_list: true, can_undelete: true })
    }
}
