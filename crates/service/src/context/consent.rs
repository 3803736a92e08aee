//! Getting the user's yes. Silence is never one: it is an answer, or came with the request.

use anyhow::Result;
use cranny_api::{Answer, Confirmation, Consent, Cure, Question, device::Reply};

use super::Context;
use crate::failure::Failure;

impl Context {
    /// Whether [`Self::confirm`] would put its question to someone.
    pub fn will_ask(&self) -> bool {
        self.is_interactive() && !self.has_yes_to_all()
    }

    /// Whether the request came with a yes even to what it does not name.
    pub fn has_yes_to_all(&self) -> bool {
        self.caller.consent == Consent::All
    }

    /// Whether the request came with a yes to what it names.
    pub fn has_yes(&self) -> bool {
        self.caller.consent != Consent::Nothing && !self.will_ask()
    }

    /// Fails unless the user agrees to something that the request names.
    pub async fn confirm(&self, question: Confirmation) -> Result<()> {
        if !self.will_ask() {
            return self.check_can_confirm(question);
        }
        if !self.is_told_yes(question).await? {
            return Err(Failure::error("cancelled, with nothing changed")
                .cure(Cure::Unneeded)
                .into());
        }
        Ok(())
    }

    /// Fails, showing the question, if it could be neither asked nor taken as answered.
    pub fn check_can_confirm(&self, question: Confirmation) -> Result<()> {
        if self.is_interactive() || self.has_yes() {
            return Ok(());
        }
        self.reply(Reply::Unasked(question));
        let failure = Failure::error("that needs your yes, and there is no terminal to ask on");
        Err(failure.hint("NOTHING WAS DONE. Run this in a terminal, or add --yes.").into())
    }

    /// Whether the user agrees to something that the workflow can do without. [`Consent::Named`] is a
    /// yes only if the request `names_it`.
    pub async fn agrees(&self, question: Confirmation, names_it: bool) -> Result<bool> {
        match self.will_ask() {
            true => self.is_told_yes(question).await,
            false => Ok(self.caller.consent == Consent::All || self.has_yes() && names_it),
        }
    }

    /// Whether a person says yes. No consent that came with the request answers for them.
    pub async fn is_told_yes(&self, question: Confirmation) -> Result<bool> {
        Ok(self.is_interactive()
            && matches!(self.ask(Question::Confirm(question)).await?, Answer::Yes))
    }
}
