//! What a command is handed: the device, and its user's terminal, directory and environment.
//!
//! A command may run in another process than the one that the user started. It must reach all of
//! these through its [`Context`].

use std::{
    path::{Path, PathBuf},
    pin::pin,
    str::FromStr,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use cranny_device::{Device, Error, Session, Slot};
use cranny_format::{DocPath, FormatError};
use cranny_platform::memory::Swap;
use serde_json::Value;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender},
    time::{Instant, sleep, timeout_at},
};
use zeroize::Zeroizing;

use crate::{
    codes,
    commands::{Hosted, Manner},
    failure::{Failure, Kind},
    latch::Latch,
    relay::{Answer, Frame, Invocation, Question, Shared},
    words,
};

/// With no `--timeout`, how long a command keeps trying stores that do not answer.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(10);

/// With no `--timeout`, how long it keeps waiting for another device's or a timer's step.
const STEP_PATIENCE: Duration = Duration::from_secs(90);

const RETRY_EVERY: Duration = Duration::from_millis(500);
const PROGRESS_EVERY: Duration = Duration::from_millis(400);

/// Past its timeout, a command has this long to say where it got to.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// One command's view of the world.
pub struct Context {
    shared: Arc<Shared>,
    invocation: Invocation,
    json: bool,
    deadline: Option<Instant>,
    frames: UnboundedSender<Frame>,
    answers: tokio::sync::Mutex<UnboundedReceiver<Answer>>,
}

impl Context {
    pub(crate) fn new(
        shared: Arc<Shared>,
        invocation: Invocation,
        json: bool,
        frames: UnboundedSender<Frame>,
        answers: UnboundedReceiver<Answer>,
    ) -> Self {
        let deadline = invocation.timeout.map(|timeout| Instant::now() + timeout);
        Self { shared, invocation, json, deadline, frames, answers: answers.into() }
    }

    /// Runs a command, first asking for the passphrase if it needs one.
    pub(crate) async fn run(self, command: Hosted) -> Result<(), Failure> {
        let work = async {
            let needs_keys = matches!(command.manner(), Manner::Once | Manner::Resumable);
            if needs_keys && self.is_locked() && self.device().home().has_passphrase()? {
                self.unlock().await?;
            }
            command.run(&self).await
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
        self.shared.daemon.try_lock().is_err()
    }

    /// Whether this process's keys may be swapped out.
    pub fn may_swap(&self) -> bool {
        self.shared.swap == Swap::Possible
    }

    /// A path as the user meant it.
    pub fn path(&self, typed: &Path) -> PathBuf {
        // With no working directory, a relative path must not come to mean the host's.
        Path::new(self.invocation.dir.as_deref().unwrap_or("/dev/null".as_ref())).join(typed)
    }

    /// One of the user's environment variables, if it is Cranny's or a store's credential.
    pub fn env(&self, name: &str) -> Option<String> {
        self.invocation.env.iter().find(|(key, _)| key == name).map(|(_, value)| value.clone())
    }

    /// The space that holds `folder`, or else every space.
    pub fn slots(&self, folder: Option<&Path>) -> Result<Vec<Slot>> {
        Ok(match folder {
            Some(folder) => vec![self.device().slot_of(&self.path(folder))?],
            None => self.device().slots()?,
        })
    }

    /// The spaces that hold these folders, or every space if there are none.
    pub fn chosen_slots(&self, folders: &[PathBuf]) -> Result<Vec<Slot>> {
        let chosen = folders.iter().map(|folder| Ok(self.device().slot_of(&self.path(folder))?.id));
        let chosen: Vec<_> = chosen.collect::<Result<_>>()?;
        let mut slots = self.device().slots()?;
        slots.retain(|slot| folders.is_empty() || chosen.contains(&slot.id));
        Ok(slots)
    }

    /// Opens a space and brings it up to date.
    pub async fn current(&self, slot: &Slot) -> Result<Session> {
        let session = self.open(slot).await?;
        self.catch_up(&session).await?;
        Ok(session)
    }

    /// Opens one of several spaces. An inviter may be off for days, and the other spaces should not
    /// wait for that unless `--timeout` says so.
    pub async fn open(&self, slot: &Slot) -> Result<Session, Failure> {
        match slot.is_joining() && self.timeout().is_none() {
            true => self.glance(slot, Duration::ZERO).await,
            false => self.retry(|| self.device().session(slot.id)).await,
        }
    }

    /// Opens the space that holds a typed path.
    pub async fn session(&self, typed: &Path) -> Result<Session> {
        let slot = self.device().slot_of(&self.path(typed))?;
        Ok(self.retry(|| self.device().session(slot.id)).await?)
    }

    /// Makes one brief attempt to open a space, for a command that must also answer offline.
    pub async fn glance(&self, slot: &Slot, more: Duration) -> Result<Session, Failure> {
        let lease = slot.anchor().map(|anchor| anchor.ticket.lease).unwrap_or_default();
        // A lease covers a round trip on the slowest link that the device expects.
        let patience = 2 * lease.max(Duration::from_secs(1)) + more;
        match self.within(tokio::time::timeout(patience, self.device().session(slot.id))).await {
            Some(Ok(opened)) => opened.map_err(|error| (&error).into()),
            _ => Err(Failure::unfinished("the space's stores did not answer in time")),
        }
    }

    /// Opens the space that holds a typed path, and finds the document there. `None` is all of it.
    pub async fn locate(&self, typed: &Path) -> Result<(Session, Option<DocPath>)> {
        let session = self.session(typed).await?;
        let path = session.doc_path(&self.path(typed))?;
        Ok((session, path))
    }

    /// [`Self::locate`], for a command that cannot take a whole space.
    pub async fn locate_file(&self, typed: &Path) -> Result<(Session, DocPath)> {
        let (session, path) = self.locate(typed).await?;
        let whole = || Failure::new(Kind::Usage, "that is a whole space; name a file in it");
        Ok((session, path.ok_or_else(whole)?))
    }

    /// Brings a space's catalogue up to date, unless `cranny run` is keeping it so.
    pub async fn catch_up(&self, session: &Session) -> Result<()> {
        if !self.is_running() || !session.space.is_caught_up() {
            let refreshed = self.retry(|| session.catch_up());
            self.showing(|| "Catching up".to_owned(), refreshed).await?;
        }
        Ok(())
    }

    /// Repeats an attempt through transient failures, until the timeout or the end of patience.
    pub async fn retry<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T, Failure> {
        let mut first_failed = None;
        let mut failure = timed_out();
        while let Some(outcome) = self.within(attempt()).await {
            let error: Error = match outcome {
                Ok(value) => return Ok(value),
                Err(error) => error.into(),
            };
            failure = (&error).into();
            let patience = match error {
                Error::Engine(cranny_engine::Error::Waiting(_)) => STEP_PATIENCE,
                _ => OUTAGE_PATIENCE,
            };
            let waited = first_failed.get_or_insert_with(Instant::now).elapsed();
            if !error.is_transient() || (self.deadline.is_none() && waited >= patience) {
                break;
            }
            self.progress(format!("Waiting: {}", words::safe(&error)));
            if self.within(sleep(RETRY_EVERY)).await.is_none() {
                break;
            }
        }
        Err(failure)
    }

    /// The result of `work`, or `None` if the timeout comes first.
    pub async fn within<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match self.deadline {
            Some(deadline) => timeout_at(deadline, work).await.ok(),
            None => Some(work.await),
        }
    }

    /// The time that `--timeout` gave.
    pub fn timeout(&self) -> Option<Duration> {
        self.invocation.timeout
    }

    /// Prints one result: `json` for scripts, or `text` for people, with others' words made
    /// [safe](words::safe).
    pub fn say(&self, json: Value, text: impl Into<String>) {
        self.send(Frame::Line(self.line(json, text)));
    }

    /// Prints a result once, however often the command resumes.
    pub fn say_once(&self, key: &str, json: Value, text: impl Into<String>) {
        self.send(Frame::Milestone { key: key.to_owned(), line: self.line(json, text) });
    }

    /// Prints a line that only people need.
    pub fn explain(&self, text: impl Into<String>) {
        if !self.json {
            self.send(Frame::Line(text.into()));
        }
    }

    /// Prints a line that only people need, unless it was printed before.
    pub fn explain_once(&self, text: &str) {
        if !self.json {
            self.say_once(text, Value::Null, text);
        }
    }

    /// Prints a line on standard error, for people and scripts alike.
    pub fn warn(&self, text: impl Into<String>) {
        self.send(Frame::Note(text.into()));
    }

    /// Replaces the line that says what the command is doing.
    pub fn progress(&self, text: impl Into<String>) {
        self.send(Frame::Progress(text.into()));
    }

    /// Shows progress for as long as `work` takes.
    pub async fn showing<T>(
        &self,
        describe: impl Fn() -> String,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        loop {
            match tokio::time::timeout(PROGRESS_EVERY, &mut work).await {
                Ok(result) => return result,
                Err(_) => self.progress(describe()),
            }
        }
    }

    /// Waits until the client has printed everything, so that a long listing needs little memory.
    pub async fn let_output_drain(&self) -> Result<()> {
        self.ask(Question::CaughtUp).await.map(drop)
    }

    /// Whether someone can answer a prompt.
    pub fn is_interactive(&self) -> bool {
        self.invocation.interactive
    }

    /// The terminal's width, unless results go to a file or a log.
    pub fn columns(&self) -> Option<usize> {
        self.invocation.columns
    }

    /// Asks for a line of text.
    pub async fn prompt(&self, prompt: &str) -> Result<String> {
        let line = self.ask(Question::Line(format!("{prompt} "))).await?;
        Ok(String::from_utf8_lossy(&line).trim().to_owned())
    }

    /// Fails unless the user agrees. Where nobody can be asked, the command line is their word.
    pub async fn confirm(&self, question: &str) -> Result<()> {
        if self.is_interactive() {
            let answer = self.prompt(&format!("{question} [y/N]")).await?.to_lowercase();
            anyhow::ensure!(answer == "y" || answer == "yes", "cancelled, with nothing changed");
        }
        Ok(())
    }

    /// A secret from the variable `name`, or else from a prompt that does not show it.
    pub async fn secret(&self, name: &str, prompt: &str) -> Result<Option<Zeroizing<String>>> {
        if self.env(name).is_some() || !self.is_interactive() {
            return Ok(self.env(name).map(Zeroizing::new));
        }
        let typed = self.ask(Question::Secret(format!("{prompt} "))).await?;
        Ok(Some(Zeroizing::new(String::from_utf8_lossy(&typed).into_owned())))
    }

    /// The text of a small file that the user named. `-` is standard input.
    pub async fn read_text(&self, typed: &Path) -> Result<Zeroizing<String>> {
        let bytes = self.ask(Question::File(typed.into())).await;
        let bytes = bytes.map_err(|error| anyhow::anyhow!("cannot read {typed:?}: {error}"))?;
        Ok(Zeroizing::new(String::from_utf8_lossy(&bytes).into_owned()))
    }

    /// Parses a code of the given kind from the command line, or from standard input if it is `-`.
    pub async fn read_code<T: FromStr<Err = FormatError>>(
        &self,
        typed: String,
        kind: &str,
    ) -> Result<T> {
        let text = if typed == "-" { self.read_text("-".as_ref()).await? } else { typed.into() };
        Ok(codes::parse(kind, &text)?)
    }

    /// Whether the device's keys are out of memory.
    pub fn is_locked(&self) -> bool {
        matches!(self.device().profile(), Err(Error::Locked))
    }

    /// Unlocks the device, asking for its passphrase if it has one.
    pub async fn unlock(&self) -> Result<()> {
        let (home, mut passphrase) = (self.device().home(), None);
        if home.has_passphrase()? && self.is_locked() {
            let given = self.secret("CRANNY_PASSPHRASE", "Passphrase for this device:").await?;
            passphrase = Some(given.ok_or_else(|| {
                Failure::error("this device needs its passphrase")
                    .hint("Run this in a terminal, or set CRANNY_PASSPHRASE.")
            })?);
        }
        self.device().unlock(passphrase.as_deref().map(String::as_str))?;
        Ok(Latch::clear_all(home.dir())?)
    }

    async fn ask(&self, question: Question) -> Result<Zeroizing<Vec<u8>>> {
        let mut answers = self.answers.lock().await;
        self.send(Frame::Ask(question));
        let answer = answers.recv().await.unwrap_or_else(|| Err("the user has gone".to_owned()));
        answer.map(Zeroizing::new).map_err(anyhow::Error::msg)
    }

    fn line(&self, json: Value, text: impl Into<String>) -> String {
        if self.json { json.to_string() } else { text.into() }
    }

    fn send(&self, frame: Frame) {
        // If the client has gone, this command is about to be dropped.
        let _ = self.frames.send(frame);
    }
}

/// What a command that ran out of time says, if it knows no better.
pub fn timed_out() -> Failure {
    Failure::unfinished("the time given by --timeout ran out")
        .hint("Nothing is lost. Run it again to go on.")
}
