//! Sending replies, and asking the client.

use std::{convert::Infallible, path::Path, pin::pin, str::FromStr, time::Duration};

use anyhow::{Result, bail};
use cranny_api::{
    Answer, Message, Progress, Question, Reply, Secret,
    events::{self, Event},
};
use cranny_format::FormatError;
use tokio::{sync::mpsc::UnboundedReceiver, time::Instant};
use zeroize::Zeroizing;

use super::Context;
use crate::{codes, passes};

/// Work that ends sooner than this shows no progress at all.
const PROGRESS_EVERY: Duration = Duration::from_millis(400);

/// The client's answers, which come in the order of their questions.
pub(super) struct Answers {
    incoming: UnboundedReceiver<Answer>,
    /// A question that was given up is still answered, and that must not count for the next.
    owed: usize,
}

impl From<UnboundedReceiver<Answer>> for Answers {
    fn from(incoming: UnboundedReceiver<Answer>) -> Self {
        Self { incoming, owed: 0 }
    }
}

impl Context {
    /// Sends a result, or something that the user should know.
    pub fn reply(&self, reply: impl Into<Reply>) {
        self.send(Message::Reply(Box::new(reply.into())));
    }

    /// Sends a reply unless this has sent an equal one, for a workflow that looks again and again.
    pub fn reply_once(&self, reply: impl Into<Reply>) {
        let (reply, mut told) = (reply.into(), self.told.lock());
        if !told.contains(&reply) {
            told.push(reply.clone());
            self.reply(reply);
        }
    }

    /// Numbers an event, and sends it to this client and to all that follow events.
    pub fn publish(&self, event: Event) {
        self.reply(events::Reply::Event(self.shared.events.add(event.clone()), event));
    }

    /// Says what the workflow is doing.
    pub fn progress(&self, progress: Progress) {
        *self.progressed.lock() = Instant::now();
        self.send(Message::Progress(progress));
    }

    /// Says so whenever a space waits out its stores' staleness, and nothing else is being said.
    pub(super) async fn explain_waits(&self) -> Infallible {
        loop {
            tokio::time::sleep(PROGRESS_EVERY).await;
            if self.progressed.lock().elapsed() >= 2 * PROGRESS_EVERY {
                let sessions = self.device().open_sessions().into_iter();
                let waiting = sessions.filter(|it| it.space.waits_out_staleness());
                let longest = waiting.map(|it| it.staleness()).max();
                longest.into_iter().for_each(|it| self.progress(passes::stale_stores(it)));
            }
        }
    }

    /// Shows progress for as long as `work` takes.
    pub async fn showing<T>(
        &self,
        describe: impl Fn() -> Progress,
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

    /// Waits until the client has shown everything, so that a long listing needs little memory.
    /// Fails if it could not.
    pub async fn let_output_drain(&self) -> Result<()> {
        match self.ask(Question::CaughtUp).await? {
            Answer::Yes => Ok(()),
            _ => bail!("it was not shown"),
        }
    }

    /// Whether a person is there to answer.
    pub fn is_interactive(&self) -> bool {
        self.caller.can_ask
    }

    /// A secret from the variable `name`, or else from the user.
    pub async fn secret(&self, name: &str, which: Secret) -> Result<Option<Zeroizing<String>>> {
        if self.env(name).is_some() || !self.is_interactive() {
            return Ok(self.env(name).map(Zeroizing::new));
        }
        self.ask_for_text(Question::Secret(which)).await.map(Some)
    }

    /// The text of a small file that the user named. `-` is standard input.
    pub async fn read_text(&self, typed: &Path) -> Result<Zeroizing<String>> {
        let text = self.ask_for_text(Question::File(typed.into())).await;
        text.map_err(|error| anyhow::anyhow!("cannot read {typed:?}: {error}"))
    }

    /// Parses a code of the given kind from the request, or from the client's input if it is `-`.
    pub async fn read_code<T: FromStr<Err = FormatError>>(
        &self,
        typed: String,
        kind: &str,
    ) -> Result<T> {
        let text = if typed == "-" { self.read_text("-".as_ref()).await? } else { typed.into() };
        Ok(codes::parse(kind, &text)?)
    }

    async fn ask_for_text(&self, question: Question) -> Result<Zeroizing<String>> {
        match self.ask(question).await? {
            Answer::Text(text) => Ok(text.into()),
            _ => bail!("it was not given"),
        }
    }

    /// Puts a question to the client, and fails if that cannot find the answer.
    pub async fn ask(&self, question: Question) -> Result<Answer> {
        let mut answers = self.answers.lock().await;
        // Nothing that came before a question answers it.
        while answers.incoming.try_recv().is_ok() {
            answers.owed = answers.owed.saturating_sub(1);
        }
        answers.owed += 1;
        self.send(Message::Ask(question));
        loop {
            let Some(answer) = answers.incoming.recv().await else { bail!("the user has gone") };
            answers.owed -= 1;
            match answer {
                _ if answers.owed > 0 => {}
                Answer::Failed(why) => bail!(why),
                answer => return Ok(answer),
            }
        }
    }

    fn send(&self, message: Message) {
        // If the client has gone, this workflow is about to be dropped.
        let _ = self.messages.send(message);
    }
}
