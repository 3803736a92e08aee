//! Getting the user's yes. Silence is never one: it is typed, or given by `--yes` or `--json`.

use anyhow::Result;

use super::Context;
use crate::failure::Failure;

impl Context {
    /// Whether [`Self::confirm`] would put its question to someone.
    pub fn will_ask(&self) -> bool {
        self.is_interactive() && !self.yes
    }

    /// Whether the command line has said yes already.
    pub fn has_yes(&self) -> bool {
        self.yes || self.json
    }

    /// Fails unless the user agrees to something that the command line names.
    pub async fn confirm(&self, question: &str) -> Result<()> {
        if !self.will_ask() {
            return self.check_can_confirm(question);
        }
        anyhow::ensure!(self.is_told_yes(question).await?, "cancelled, with nothing changed");
        Ok(())
    }

    /// Fails, showing the question, if it could be neither asked nor taken as answered.
    pub fn check_can_confirm(&self, question: &str) -> Result<()> {
        if self.is_interactive() || self.has_yes() {
            return Ok(());
        }
        self.warn(question);
        let failure = Failure::error("that needs your yes, and there is no terminal to ask on");
        Err(failure.hint("NOTHING WAS DONE. Run this in a terminal, or add --yes.").into())
    }

    /// Whether the user agrees to something that the command can do without. `--json` is a yes only
    /// if the command line `names_it`.
    pub async fn agrees(&self, question: &str, names_it: bool) -> Result<bool> {
        match self.will_ask() {
            true => self.is_told_yes(question).await,
            false => Ok(self.yes || self.json && names_it),
        }
    }

    /// Whether someone at a terminal says yes. No option answers for them.
    pub async fn is_told_yes(&self, question: &str) -> Result<bool> {
        if !self.is_interactive() {
            return Ok(false);
        }
        let answer = self.prompt(&format!("{question} [y/N]")).await?.to_lowercase();
        Ok(answer == "y" || answer == "yes")
    }
}
