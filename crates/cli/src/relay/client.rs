//! The user's side of a command: it prints what the host says, and answers its questions.

use std::{
    env,
    io::{self, IsTerminal},
    time::Duration,
};

use cranny_api::{
    Answer, Call, Caller, Consent, Failure, Greeting, Manner, Message, Question, Request,
};
use cranny_service::wire::{build, receive, send};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    sync::Notify,
    time::{Instant, timeout_at},
};

use crate::{Globals, render::Printer, terminal, when};

/// A host ends a command at its timeout. One that has not by this much later is frozen.
const HOST_GRACE: Duration = Duration::from_secs(3);

/// The variables that commands read: the program's own, stores' credentials, and the user's home.
const ENV_PREFIXES: [&str; 4] = ["CRANNY_", "AWS_", "RCLONE_", "HOME"];

/// One run of the program, which may outlive several hosts.
pub struct Client {
    request: Request,
    /// Whether any host has begun the command.
    has_started: bool,
    can_ask: bool,
    consent: Consent,
    deadline: Option<Instant>,
    printer: Printer,
    /// What the user answered under this host, and under earlier ones.
    answers: Vec<(Question, Answer)>,
    answers_before: Vec<(Question, Answer)>,
}

impl Client {
    pub fn new(globals: &Globals, request: Request, printer: Printer) -> Self {
        Self {
            request,
            has_started: false,
            can_ask: !globals.json && io::stdin().is_terminal() && io::stderr().is_terminal(),
            consent: match globals {
                Globals { yes: true, .. } => Consent::All,
                Globals { json: true, .. } => Consent::Named,
                _ => Consent::Nothing,
            },
            deadline: globals.timeout.map(|timeout| Instant::now() + timeout),
            printer,
            answers: Vec::new(),
            answers_before: Vec::new(),
        }
    }

    /// How the command behaves when its host leaves.
    pub fn manner(&self) -> Manner {
        self.request.manner()
    }

    /// Whether any host has begun the command.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Finishes when it is no use waiting for a host any longer.
    pub fn time_limit(&self) -> impl Future<Output = ()> + use<> {
        let deadline = self.deadline;
        async move {
            match deadline {
                Some(deadline) => tokio::time::sleep_until(deadline + HOST_GRACE).await,
                None => std::future::pending().await,
            }
        }
    }

    /// Has a host run the command. `None` means that the host left, and another should be asked.
    /// `has_started` is rung when the host begins it.
    pub async fn converse(
        &mut self,
        stream: impl AsyncRead + AsyncWrite,
        has_started: &Notify,
    ) -> Option<Result<(), Failure>> {
        let (from_host, mut to_host) = tokio::io::split(stream);
        let mut from_host = BufReader::new(from_host);
        let mut started = false;
        if self.manner() == Manner::Resumable {
            self.printer.start_over();
        }
        self.answers_before.append(&mut self.answers);
        send(&mut to_host, &self.call()).await.ok()?;
        while let Ok(message) = receive(&mut from_host).await {
            match message {
                Message::End(outcome) => return Some(outcome.and(self.printer.finish())),
                Message::Started => {
                    (started, self.has_started) = (true, true);
                    has_started.notify_one();
                }
                Message::Ask(question) => {
                    // Without an answer, the host ends the command at the same timeout.
                    if let Some(answer) = self.answer(question).await {
                        // If the host has left, the next read says so.
                        let _ = send(&mut to_host, &answer).await;
                    }
                }
                Message::Reply(reply) => self.printer.reply(*reply),
                Message::Progress(progress) => self.printer.progress(progress),
            }
            if from_host.buffer().is_empty() {
                self.printer.flush();
            }
            // Any other command goes on, since its exit status must say how it ended.
            if self.manner() == Manner::Daemon && self.printer.is_unread() {
                return Some(Ok(()));
            }
        }
        let lost = Failure::unfinished("the process that was running this command has stopped");
        (started && !self.manner().resumes())
            .then(|| Err(lost.hint("Run `cranny status` to see where it got to.")))
    }

    fn call(&self) -> Call {
        let text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        };
        // A lock is sent once more, to the process that is to have held no secret.
        let wanted = |(name, _): &(String, _)| {
            self.request != Request::Lock && ENV_PREFIXES.iter().any(|p| name.starts_with(p))
        };
        let caller = Caller {
            dir: env::current_dir().ok().map(Into::into),
            env: env::vars_os().filter_map(text).filter(wanted).collect(),
            proxies: cranny_store::proxy_settings(),
            zone: when::zone_name(),
            timeout: self.deadline.map(|deadline| deadline.duration_since(Instant::now())),
            can_ask: self.can_ask,
            is_unattended: false,
            consent: self.consent,
        };
        // Someone who has just installed a fix must not be served by a process without it.
        Call { greeting: Greeting::new(build()), caller, request: self.request.clone() }
    }

    /// The user's answer, or `None` if the timeout comes first.
    async fn answer(&mut self, question: Question) -> Option<Answer> {
        let earlier = self.answers_before.iter().position(|(asked, _)| *asked == question);
        let answer = match (earlier, self.deadline) {
            (Some(index), _) => self.answers_before.remove(index).1,
            (None, None) => self.printer.ask(question.clone()).await,
            (None, Some(deadline)) => {
                let answer = timeout_at(deadline, self.printer.ask(question.clone())).await;
                // This ends the prompt's line.
                answer.inspect_err(|_| terminal::tell("")).ok()?
            }
        };
        // A passphrase is not kept: after `cranny lock`, this process must hold no way in.
        if !matches!(question, Question::Secret(_) | Question::CaughtUp) {
            self.answers.push((question, answer.clone()));
        }
        Some(answer)
    }
}
