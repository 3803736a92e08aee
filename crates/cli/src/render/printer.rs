//! Which lines are printed, and where.

use std::collections::BTreeSet;

use cranny_api::{Failure, Progress};
use serde_json::Value;

use crate::terminal::{self, Terminal};

/// One command's output, which may span several hosts.
pub struct Printer {
    json: bool,
    /// Whether the user has asked to see every name, even in a log or a long list.
    pub(super) names_all: bool,
    pub(super) terminal: Terminal,
    /// The keys of what is printed only once.
    milestones: BTreeSet<String>,
    /// What a command that can start over has printed under this host, and under earlier ones.
    printed: Option<Vec<String>>,
    printed_before: BTreeSet<String>,
}

impl Printer {
    /// Takes over standard output.
    pub fn new(json: bool, names_all: bool) -> Self {
        Self {
            json,
            names_all,
            terminal: Terminal::new(),
            milestones: BTreeSet::new(),
            printed: None,
            printed_before: BTreeSet::new(),
        }
    }

    /// Begins an attempt at the command. It repeats no line of the earlier ones.
    pub fn start_over(&mut self) {
        self.printed_before.extend(self.printed.replace(Vec::new()).into_iter().flatten());
    }

    /// Replaces the line that says what the command is doing.
    pub fn progress(&mut self, progress: Progress) {
        if !self.json {
            self.terminal.flush();
            self.terminal.progress(&super::progress::in_words(progress));
        }
    }

    /// Shows the results so far.
    pub fn flush(&mut self) {
        self.terminal.flush();
    }

    /// Whether the reader has seen enough and gone.
    pub fn is_unread(&self) -> bool {
        self.terminal.is_unread()
    }

    /// Fails if a result could not be printed.
    pub fn finish(&mut self) -> Result<(), Failure> {
        self.flush();
        match self.terminal.failure().filter(|_| !self.is_unread()) {
            Some(error) => Err(Failure::error(format!("cannot print the result: {error}"))),
            None => Ok(()),
        }
    }

    /// Prints one result: `json` for scripts, or `text` for people.
    pub(super) fn say(&mut self, json: Value, text: impl Into<String>) {
        self.line(if self.json { json.to_string() } else { text.into() });
    }

    /// Prints a line that only people need.
    pub(super) fn explain(&mut self, text: impl Into<String>) {
        if !self.json {
            self.line(text.into());
        }
    }

    /// Prints a line that only scripts need.
    pub(super) fn tell_scripts(&mut self, json: Value) {
        if self.json {
            self.line(json.to_string());
        }
    }

    /// Prints a line on standard error, for people and scripts alike.
    pub(super) fn warn(&mut self, text: impl AsRef<str>) {
        self.make_way();
        terminal::tell(text.as_ref());
    }

    /// Whether nothing has been printed under this key, however often the command has started over.
    pub(super) fn is_first(&mut self, key: impl Into<String>) -> bool {
        self.milestones.insert(key.into())
    }

    /// Readies the terminal for whatever comes on standard error.
    pub(super) fn make_way(&mut self) {
        self.terminal.clear_progress();
        self.terminal.flush();
    }

    fn line(&mut self, line: String) {
        if !self.printed_before.contains(&line) {
            self.terminal.line(&line);
            if let Some(printed) = &mut self.printed {
                printed.push(line);
            }
        }
    }
}
