//! Whoever holds the home, and runs every command on it.

#[cfg(target_family = "wasm")]
mod embedded;
#[cfg(unix)]
mod socket;

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cranny_api::{Answer, Caller, Message, Request};
use cranny_device::{Device, Error};
use cranny_engine::Source;
use cranny_store::Connector;
use tokio::sync::{
    Semaphore,
    mpsc::{UnboundedReceiver, UnboundedSender},
};

#[cfg(target_family = "wasm")]
pub use self::embedded::Embedded;
#[cfg(unix)]
pub use self::socket::Host;
use crate::{context::Context, events::EventLog, failure::Failure};

/// What a host must know of the process that it is in.
#[derive(Clone)]
pub struct Settings {
    /// Whether the process is meant to stay. If not, a user waits for it.
    pub is_daemon: bool,
    /// Whether the keys in it may be swapped out.
    #[cfg(unix)]
    pub swap: cranny_platform::memory::Swap,
    /// Begins to rid the computer of the process's memory, if that may come to hold keys.
    pub purge: Option<Arc<dyn Fn() + Send + Sync>>,
    /// The local page, if the process can serve it.
    pub page: Option<Arc<dyn PageSwitch>>,
}

/// Turns the local page on and off. The choice outlasts the process.
pub trait PageSwitch: Send + Sync {
    /// Whether it was last turned on.
    fn was_on(&self) -> bool;

    /// Returns its address.
    fn turn_on(&self) -> io::Result<String>;

    /// Ends that address for good.
    fn turn_off(&self) -> io::Result<()>;
}

/// What the commands in one host share.
pub struct Shared {
    /// The device.
    pub device: Device,
    /// Its way to the stores.
    pub connector: Arc<Connector>,
    /// What its process is like.
    pub settings: Settings,
    /// Its one permit is held by `cranny run`. Others can look without taking it.
    pub daemon: Semaphore,
    /// What that has seen happen.
    pub events: EventLog,
    /// Why `cranny run` cannot lock before the computer sleeps, if it tried and cannot.
    pub sleep_trouble: OnceLock<String>,
    has_held_secrets: AtomicBool,
    #[cfg(unix)]
    door: tokio::sync::watch::Sender<socket::Door>,
    /// Each request that must not be cut short holds one of its receivers.
    #[cfg(target_family = "wasm")]
    unfinished: tokio::sync::watch::Sender<()>,
}

impl Shared {
    /// Whether this process's memory may hold a key, a title or a passphrase, whether or not it is locked now.
    pub fn has_held_secrets(&self) -> bool {
        self.has_held_secrets.load(Relaxed)
    }

    /// Says that it is about to.
    pub fn note_secrets(&self) {
        self.has_held_secrets.store(true, Relaxed);
    }

    fn new(device: Device, connector: Arc<Connector>, settings: Settings) -> Self {
        Self {
            has_held_secrets: AtomicBool::new(!matches!(device.profile(), Err(Error::Locked))),
            device,
            connector,
            settings,
            daemon: Semaphore::new(1),
            events: EventLog::new(),
            sleep_trouble: OnceLock::new(),
            #[cfg(unix)]
            door: Default::default(),
            #[cfg(target_family = "wasm")]
            unfinished: Default::default(),
        }
    }

    /// Runs one request, and says how it ended.
    async fn serve(
        self: Arc<Self>,
        call: Result<(Caller, Request), Failure>,
        files: Vec<Arc<dyn Source>>,
        messages: UnboundedSender<Message>,
        answers: UnboundedReceiver<Answer>,
    ) {
        let outcome = match call {
            Ok((caller, request)) => {
                Context::new(self, caller, files, messages.clone(), answers).run(request).await
            }
            Err(failure) => Err(failure),
        };
        let _ = messages.send(Message::End(outcome.map_err(|failure| failure.0)));
    }
}
