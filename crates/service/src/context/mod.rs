//! What a workflow is handed: the device, and its client's user, directory and environment.
//!
//! The client may be another process, so a workflow must reach all of these through its [`Context`].

mod consent;
mod dialogue;
mod spaces;
mod waiting;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use cranny_api::{Answer, Caller, Cure, Manner, Message, Reply, Request, Secret};
use cranny_device::{Device, Error};
use cranny_engine::Source;
#[cfg(unix)]
use cranny_platform::{memory::Swap, secrets};
use jiff::{fmt::temporal::DateTimeParser, tz::TimeZone};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender},
    time::{Instant, timeout_at},
};
use zeroize::Zeroizing;

use self::dialogue::Answers;
pub use self::waiting::timed_out;
use crate::{failure::Failure, host::Shared, workflows};

/// Past its timeout, a command has this long to say where it got to.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// A longer timeout could overflow the clock.
const TIMEOUT_MAX: Duration = Duration::from_secs(1 << 32);

/// One request's view of the world.
pub struct Context {
    shared: Arc<Shared>,
    caller: Caller,
    deadline: Option<Instant>,
    messages: UnboundedSender<Message>,
    answers: tokio::sync::Mutex<Answers>,
    passphrase: OnceLock<Zeroizing<String>>,
    told: parking_lot::Mutex<Vec<Reply>>,
    /// When it last sent progress.
    progressed: parking_lot::Mutex<Instant>,
    files: Vec<Arc<dyn Source>>,
}

impl Context {
    pub fn new(
        shared: Arc<Shared>,
        caller: Caller,
        files: Vec<Arc<dyn Source>>,
        messages: UnboundedSender<Message>,
        answers: UnboundedReceiver<Answer>,
    ) -> Self {
        let deadline = caller.timeout.map(|timeout| Instant::now() + timeout.min(TIMEOUT_MAX));
        let (answers, passphrase) = (Answers::from(answers).into(), OnceLock::new());
        Self {
            shared,
            caller,
            deadline,
            messages,
            answers,
            passphrase,
            told: Default::default(),
            progressed: Instant::now().into(),
            files,
        }
    }

    /// Carries out a request, first asking for the passphrase if it needs one.
    pub async fn run(self, request: Request) -> Result<(), Failure> {
        #[cfg(unix)]
        if self.shared.settings.is_daemon && self.caller.env.keys().any(|it| secrets::is_secret(it))
        {
            self.shared.note_secrets();
        }
        let work = async {
            let needs_keys = matches!(request.manner(), Manner::Once | Manner::Resumable);
            if needs_keys && self.is_locked() && self.device().home().has_passphrase()? {
                self.unlock().await?;
            }
            workflows::run(request, &self).await
        };
        let outcome = match self.deadline {
            Some(deadline) => timeout_at(deadline + LAST_WORDS, work).await,
            None => Ok(work.await),
        };
        outcome.unwrap_or_else(|_| Err(timed_out().into())).map_err(Failure::from)
    }

    /// The device.
    pub fn device(&self) -> &Device {
        &self.shared.device
    }

    /// What all commands in this process share.
    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    /// Whether `cranny run` is keeping the spaces in step.
    pub fn is_running(&self) -> bool {
        self.shared.daemon.available_permits() == 0
    }

    /// Whether there is a `cranny run` to keep locked. Its process serves commands before it has begun.
    pub fn has_daemon(&self) -> bool {
        self.shared.settings.is_daemon || self.is_running()
    }

    /// Whether this process's keys may be swapped out. A browser's always may.
    pub fn may_swap(&self) -> bool {
        #[cfg(unix)]
        if self.shared.settings.swap != Swap::Possible {
            return false;
        }
        true
    }

    /// One of the files that came with the call. Only a client in the same process can hand any in.
    pub fn attached_file(&self, position: usize) -> Option<Arc<dyn Source>> {
        self.files.get(position).cloned()
    }

    /// A path as the user meant it.
    pub fn path(&self, typed: &Path) -> PathBuf {
        // With no working directory, a relative path must not come to mean the host's.
        self.caller.dir.as_deref().unwrap_or("/dev/null".as_ref()).join(typed)
    }

    /// One of the user's environment variables, if it is Cranny's or a store's credential.
    pub fn env(&self, name: &str) -> Option<String> {
        self.caller.env.get(name).cloned()
    }

    /// Seconds from 1970.
    pub fn now(&self) -> u64 {
        self.device().options().runtime.wall().as_secs()
    }

    /// A moment as this user reads it.
    pub fn moment(&self, moment: u64) -> String {
        let zone = self
            .caller
            .zone
            .as_deref()
            .and_then(|name| DateTimeParser::new().parse_time_zone(name).ok());
        crate::words::moment_in(zone.unwrap_or_else(TimeZone::system), moment)
    }

    /// Refuses to reach a new store by another way than the user's proxy, which could expose them.
    pub fn check_proxy(&self) -> Result<(), Failure> {
        let wanted = &self.caller.proxies;
        #[cfg(unix)]
        if *wanted == cranny_store::proxy_settings() {
            return Ok(());
        }
        if wanted.is_empty() {
            return Ok(());
        }
        Err(Failure::error("Cranny is already running here, and not through your proxy")
            .hint("Stop it, or start it with the same settings. `cranny service` includes them."))
    }

    /// Whether the device's keys are out of memory.
    pub fn is_locked(&self) -> bool {
        matches!(self.device().profile(), Err(Error::Locked))
    }

    /// What this command's user gives as the device's passphrase. It is asked for once, and not checked.
    pub async fn passphrase(&self, which: Secret) -> Result<Option<&str>> {
        if self.passphrase.get().is_none()
            && let Some(given) = self.secret("CRANNY_PASSPHRASE", which).await?
        {
            let _ = self.passphrase.set(given);
        }
        Ok(self.passphrase.get().map(|given| given.as_str()))
    }

    /// Unlocks the device, asking for its passphrase if it has one.
    pub async fn unlock(&self) -> Result<()> {
        self.shared.note_secrets();
        let (home, mut passphrase) = (self.device().home(), None);
        let if_forgotten = || {
            format!(
                "If it is forgotten, stop `cranny run` and delete {}. Your files stay: run `cranny init`, \
                 and `cranny join` on each folder with a new invite.",
                crate::words::path(home.dir())
            )
        };
        if home.has_passphrase()? && self.is_locked() {
            let given = self.passphrase(Secret::ToUnlock).await?;
            let hint = match self.shared.settings.is_daemon {
                true => "Run `cranny unlock` in a terminal, or with CRANNY_PASSPHRASE set.",
                false => "Run this in a terminal, or set CRANNY_PASSPHRASE.",
            };
            passphrase = Some(given.ok_or_else(|| {
                Failure::error("this device needs its passphrase")
                    .hint(hint)
                    .and_hint(if_forgotten())
            })?);
        }
        self.device().unlock(passphrase).map_err(|error| match error {
            Error::WrongPassphrase => {
                Failure::from(error).and_hint(if_forgotten()).cure(Cure::Passphrase)
            }
            _ => error.into(),
        })?;
        #[cfg(unix)]
        crate::latch::Latch::clear_all(home.dir())?;
        Ok(())
    }
}
