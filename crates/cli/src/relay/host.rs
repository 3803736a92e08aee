//! The process that holds the home directory, and runs every command on it.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use clap::Parser;
use cranny_device::Device;
use cranny_platform::{memory::Swap, socket};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter, DuplexStream},
    sync::{Notify, mpsc, watch},
    task::{JoinHandle, JoinSet},
};

use super::protocol::{Frame, Invocation, receive, send};
use crate::{
    Cli, Globals,
    commands::{Command, Hosted},
    context::Context,
    failure::{Failure, Kind},
    terminal, when,
};

/// The size of the pipe to the host's own client.
const PIPE_BYTES: usize = 64 << 10;

/// Accepting fails when descriptors run out, and they take a moment to come back.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// What the commands in one host share.
pub struct Shared {
    /// The device.
    pub device: Device,
    /// Whether the keys in this process may be swapped out.
    pub swap: Swap,
    /// Held by `cranny run`.
    pub daemon: tokio::sync::Mutex<()>,
    /// If this process is `cranny run`, makes it start afresh, locked.
    pub restart: Option<Arc<Notify>>,
    /// Why `cranny run` cannot lock before the computer sleeps, if it tried and cannot.
    pub sleep_trouble: OnceLock<String>,
}

/// Serves commands until it is stopped.
pub struct Host {
    shared: Arc<Shared>,
    leaving: watch::Sender<bool>,
    own: JoinSet<io::Result<()>>,
    guests: JoinHandle<()>,
}

impl Host {
    /// Starts listening for other processes' commands.
    pub fn start(device: Device, swap: Swap, restart: Option<Arc<Notify>>) -> Self {
        let (daemon, sleep_trouble) = Default::default();
        let shared = Arc::new(Shared { device, swap, daemon, restart, sleep_trouble });
        let leaving = watch::Sender::new(false);
        let listener = socket::listen(shared.device.home().dir());
        let guests = tokio::spawn(welcome(listener, shared.clone(), leaving.subscribe()));
        Self { shared, leaving, own: JoinSet::new(), guests }
    }

    /// A connection for this process's own command.
    pub fn connect(&mut self) -> DuplexStream {
        let (ours, theirs) = tokio::io::duplex(PIPE_BYTES);
        self.own.spawn(serve(ours, self.shared.clone(), self.leaving.subscribe()));
        theirs
    }

    /// Sends long commands on to the next host, finishes short ones, and closes every space.
    pub async fn stop(mut self) {
        socket::stop_listening(self.shared.device.home().dir());
        self.leaving.send_replace(true);
        self.own.shutdown().await;
        let _ = self.guests.await;
        self.shared.device.close().await;
    }
}

async fn welcome(
    listener: io::Result<socket::Listener>,
    shared: Arc<Shared>,
    mut leaving: watch::Receiver<bool>,
) {
    // A full disk, or one that has no sockets, must not stop a revocation.
    let listener = match listener {
        Ok(listener) => listener,
        Err(error) => {
            return terminal::tell(&format!("Other commands will wait for this one: {error}."));
        }
    };
    let mut guests = JoinSet::new();
    let notice = leaving.clone();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((stream, _)) if !socket::is_trusted(&stream) => {}
                Ok((stream, _)) => drop(guests.spawn(serve(stream, shared.clone(), notice.clone()))),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY).await,
            },
            Some(_) = guests.join_next() => {}
            _ = leaving.changed() => break,
        }
    }
    drop(listener);
    while guests.join_next().await.is_some() {}
}

/// Runs one client's command. If the client goes away, the command is dropped.
async fn serve(
    stream: impl AsyncRead + AsyncWrite,
    shared: Arc<Shared>,
    mut leaving: watch::Receiver<bool>,
) -> io::Result<()> {
    let (from_client, to_client) = tokio::io::split(stream);
    let (mut from_client, mut to_client) = (BufReader::new(from_client), BufWriter::new(to_client));
    let invocation: Invocation = tokio::select! {
        invocation = receive(&mut from_client) => invocation?,
        _ = leaving.changed() => return Ok(()),
    };
    let zone = invocation.zone.clone();
    let parsed = when::in_zone(zone.as_deref(), async { parse(&invocation) }).await;
    let resumes = parsed.as_ref().is_ok_and(|(command, _)| command.manner().resumes());
    let (frames, mut outbox) = mpsc::unbounded_channel();
    let (inbox, answers) = mpsc::unbounded_channel();
    send(&mut to_client, &Frame::Started).await?;
    to_client.flush().await?;
    // The command has a task of its own, so its output flows while it is busy.
    let mut running = JoinSet::new();
    running.spawn(when::in_zone(zone.as_deref(), async move {
        let outcome = match parsed {
            Ok((command, globals)) => {
                Context::new(shared, invocation, globals, frames.clone(), answers)
                    .run(command)
                    .await
            }
            Err(failure) => Err(failure),
        };
        let _ = frames.send(Frame::End(outcome));
    }));
    let speak = async {
        while let Some(frame) = outbox.recv().await {
            send(&mut to_client, &frame).await?;
            if outbox.is_empty() {
                to_client.flush().await?;
            }
        }
        Ok(())
    };
    let listen = async {
        while let Ok(answer) = receive(&mut from_client).await {
            let _ = inbox.send(answer);
        }
    };
    let served = tokio::select! {
        spoken = speak => spoken,
        () = listen => Ok(()),
        _ = leaving.changed(), if resumes => Ok(()),
    };
    running.shutdown().await;
    served
}

/// The command, and the options that every command takes.
fn parse(invocation: &Invocation) -> Result<(Hosted, Globals), Failure> {
    let same_release = invocation.release == env!("CARGO_PKG_VERSION");
    match Cli::try_parse_from(&invocation.args) {
        Ok(Cli { command: Command::Hosted(command), globals }) if same_release => {
            Ok((command, globals))
        }
        _ => Err(Failure::new(Kind::Error, "another release of Cranny is running on this device")
            .hint("Stop it, or restart its service, and try again.")),
    }
}
