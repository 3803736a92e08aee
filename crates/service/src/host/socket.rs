//! The process that holds a home directory, and serves its socket.

use std::{io, path::Path, sync::Arc, time::Duration};

use cranny_api::{Call, Greeting, Message, VERSION};
use cranny_device::{Device, Error, Options, SystemRuntime};
use cranny_platform::socket;
use cranny_store::Connector;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter, DuplexStream},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{Settings, Shared};
use crate::{
    failure::{Failure, Kind},
    handover,
    latch::Latch,
    wire::{build, receive, receive_line, send},
};

/// The size of the pipe to the host's own client.
const PIPE_BYTES: usize = 64 << 10;

/// Accepting fails when descriptors run out, and they take a moment to come back.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// How long a host goes on closing its spaces once another command waits for the home.
const CLOSING_GRACE: Duration = Duration::from_secs(2);

/// A host that stays for others' commands says so after this long.
const STAYING_NOTICE: Duration = Duration::from_secs(1);

/// How long a client that does not hang up is given to take its command's last words.
const HEARING_PATIENCE: Duration = Duration::from_secs(10);

impl Shared {
    /// Waits until no command needs this very process, and sends all later ones on to the next. It says
    /// whether it did: those commands may have changed what `may_end` says.
    ///
    /// A command needs it until its client has heard the end, since the page's way there goes with the process.
    pub async fn take_no_more_commands(&self, may_end: impl Fn() -> bool) -> bool {
        let close_if_free = |door: &mut Door| {
            door.is_ending = door.unheard == 0;
            door.is_ending
        };
        while may_end() {
            if self.door.send_if_modified(close_if_free) {
                return true;
            }
            let _ = self.door.subscribe().wait_for(|door| door.unheard == 0).await;
        }
        false
    }
}

/// Serves commands until it is stopped. For as long as it holds the home, it answers.
pub struct Host {
    shared: Arc<Shared>,
    door: watch::Sender<Door>,
    own: JoinSet<io::Result<()>>,
    guests: JoinSet<()>,
}

/// What decides when a host may leave.
#[derive(Default)]
pub(super) struct Door {
    /// How many commands are running.
    inside: usize,
    /// How many of them could not start over under another host.
    bound: usize,
    /// Those, and such as have ended while their clients may not know it yet.
    unheard: usize,
    /// Whether it begins no more commands, since its process is about to be replaced.
    is_ending: bool,
    /// Whether it begins no more commands, and ends those that are running.
    is_shut: bool,
    /// Whether a command has been turned away since.
    is_awaited: bool,
}

/// A command that is running.
struct Stay {
    door: watch::Sender<Door>,
    is_bound: bool,
    is_unheard: bool,
}

impl Stay {
    fn begin(door: &watch::Sender<Door>, is_bound: bool) -> Option<Self> {
        let mut stay = None;
        door.send_modify(|it| {
            it.is_awaited |= it.is_shut;
            if !it.is_shut && !it.is_ending {
                (it.inside, it.bound) = (it.inside + 1, it.bound + usize::from(is_bound));
                it.unheard += usize::from(is_bound);
                stay = Some(Self { door: door.clone(), is_bound, is_unheard: is_bound });
            }
        });
        stay
    }

    /// Says that the command has ended. The caller stops waiting as soon as the client hangs up.
    async fn until_heard(&mut self) {
        if std::mem::take(&mut self.is_bound) {
            self.door.send_modify(|it| it.bound -= 1);
            sleep(HEARING_PATIENCE).await;
        }
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        self.door.send_modify(|it| {
            (it.inside, it.bound) = (it.inside - 1, it.bound - usize::from(self.is_bound));
            it.unheard -= usize::from(self.is_unheard);
        });
    }
}

impl Host {
    /// Takes hold of a home, and listens for other processes' requests. `None` if another holds it,
    /// or `cranny run` is just starting afresh there.
    pub fn open(home: &Path, settings: &Settings) -> Result<Option<Self>, cranny_api::Failure> {
        handover::drop_if_called_off(home);
        let must_give_way = || !settings.is_daemon && handover::is_under_way(home);
        if must_give_way() {
            return Ok(None);
        }
        let connector =
            Arc::new(if settings.is_daemon { Connector::new() } else { Connector::hurried() });
        let options = Options::new(Arc::new(SystemRuntime::new()), connector.clone());
        let device = match Device::open(home, options) {
            Err(Error::Busy) => return Ok(None),
            Ok(_) if must_give_way() => return Ok(None),
            device => device.map_err(|error| Failure::from(error).0)?,
        };
        // Before any request can be served.
        if settings.is_daemon && Latch::any_is_set(home) {
            device.home().lock();
        }
        if settings.is_daemon {
            handover::take_over(device.home());
        }
        let shared = Arc::new(Shared::new(device, connector, settings.clone()));
        let (door, mut guests) = (shared.door.clone(), JoinSet::new());
        let listener = socket::Listener::new(shared.device.home().dir());
        guests.spawn(welcome(listener, shared.clone(), door.clone()));
        if let Some(page) = shared.settings.page.as_ref().filter(|page| page.was_on()) {
            // Syncing matters more, and `cranny ui` says what is wrong.
            let _ = page.turn_on();
        }
        Ok(Some(Self { shared, door, own: JoinSet::new(), guests }))
    }

    /// A connection for this process's own command.
    pub fn connect(&mut self) -> DuplexStream {
        let (ours, theirs) = tokio::io::duplex(PIPE_BYTES);
        self.own.spawn(serve(ours, self.shared.clone(), self.door.clone()));
        theirs
    }

    /// Serves everyone until no command is left that needs this very process, and then sends the
    /// others on to the next host. `on_staying` is called if that takes a while.
    pub async fn see_guests_out(&mut self, on_staying: impl FnOnce()) {
        self.own.shutdown().await;
        let shut = async || {
            let shut_if_free = |door: &mut Door| {
                door.is_shut = door.bound == 0;
                door.is_shut
            };
            while !self.door.send_if_modified(shut_if_free) {
                let _ = self.door.subscribe().wait_for(|door| door.bound == 0).await;
            }
        };
        if timeout(STAYING_NOTICE, shut()).await.is_err() {
            on_staying();
            shut().await;
        }
    }

    /// Closes every space, or as much as it can before the next host is kept waiting.
    pub async fn stop(mut self) {
        let close = async {
            let _ = self.door.subscribe().wait_for(|door| door.inside == 0).await;
            self.shared.device.close().await;
        };
        let awaited = async {
            let _ = self.door.subscribe().wait_for(|door| door.is_awaited).await;
            sleep(CLOSING_GRACE).await;
        };
        tokio::select! {
            () = close => {}
            () = awaited => {}
        }
        self.guests.shutdown().await;
    }
}

async fn welcome(mut listener: socket::Listener, shared: Arc<Shared>, door: watch::Sender<Door>) {
    let mut guests = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok(stream) if !socket::is_trusted(&stream) => {}
                Ok(stream) => drop(guests.spawn(serve(stream, shared.clone(), door.clone()))),
                Err(_) => sleep(ACCEPT_RETRY).await,
            },
            Some(_) = guests.join_next() => {}
        }
    }
}

/// Runs one client's command. If the client goes away, the command is dropped.
async fn serve(
    stream: impl AsyncRead + AsyncWrite,
    shared: Arc<Shared>,
    door: watch::Sender<Door>,
) -> io::Result<()> {
    let (from_client, to_client) = tokio::io::split(stream);
    let (mut from_client, mut to_client) = (BufReader::new(from_client), BufWriter::new(to_client));
    let call = parse(&receive_line(&mut from_client).await?);
    let resumes = call.as_ref().is_ok_and(|call| call.request.manner().resumes());
    let Some(mut stay) = Stay::begin(&door, !resumes) else { return Ok(()) };
    let (messages, mut outbox) = mpsc::unbounded_channel();
    let (inbox, answers) = mpsc::unbounded_channel();
    send(&mut to_client, &Message::Started).await?;
    to_client.flush().await?;
    // The command has a task of its own, so its output flows while it is busy.
    let mut running = JoinSet::new();
    running.spawn(shared.serve(
        call.map(|it| (it.caller, it.request)),
        Vec::new(),
        messages,
        answers,
    ));
    let speak = async {
        while let Some(message) = outbox.recv().await {
            send(&mut to_client, &message).await?;
            if outbox.is_empty() {
                to_client.flush().await?;
            }
        }
        to_client.shutdown().await?;
        stay.until_heard().await;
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
        () = async { drop(door.subscribe().wait_for(|door| door.is_shut).await) } => Ok(()),
    };
    running.shutdown().await;
    served
}

/// Reads a client's first line, unless it is meant for another release.
fn parse(line: &[u8]) -> Result<Call, Failure> {
    let malformed = |error| Failure::new(Kind::Usage, format!("that is no request: {error}"));
    let Greeting { version, release, .. } = serde_json::from_slice(line).map_err(malformed)?;
    if version != VERSION || !["", build()].contains(&&*release) {
        return Err(Failure::error("another release of Cranny is running on this device")
            .hint("Stop it, or restart its service, and try again."));
    }
    serde_json::from_slice(line).map_err(malformed)
}
