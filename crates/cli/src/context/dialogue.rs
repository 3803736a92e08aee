//! Printing results, and asking the user.

use std::{path::Path, pin::pin, str::FromStr, time::Duration};

use anyhow::Result;
use cranny_format::FormatError;
use serde_json::Value;
use zeroize::Zeroizing;

use super::Context;
use crate::{
    codes,
    relay::{Frame, Question},
};

/// Work that ends sooner than this shows no progress at all.
const PROGRESS_EVERY: Duration = Duration::from_millis(400);

impl Context {
    /// Prints one result: `json` for scripts, or `text` for people, with others' words made
    /// [safe](crate::words::safe).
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

    /// Prints a line that only scripts need, unless one with that key was printed before.
    pub fn tell_scripts_once(&self, key: &str, json: Value) {
        if self.json {
            self.say_once(key, json, "");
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
    /// Fails if it could not.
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
