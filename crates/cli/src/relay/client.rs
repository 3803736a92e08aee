//! The user's side of a command: it prints what the host says, and answers its questions.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    io::{self, IsTerminal},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    sync::Notify,
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use super::protocol::{Answer, Frame, Invocation, Question, build, receive, send};
use crate::{
    Globals,
    commands::Manner,
    failure::Failure,
    terminal::{self, Terminal},
    when,
};

/// A host ends a command at its timeout. One that has not by this much later is frozen.
const HOST_GRACE: Duration = Duration::from_secs(3);

/// The variables that commands read: the program's own, stores' credentials, and the user's home.
const ENV_PREFIXES: [&str; 4] = ["CRANNY_", "AWS_", "RCLONE_", "HOME"];

/// One run of the program, which may outlive several hosts.
pub struct Client {
    manner: Manner,
    /// Whether any host has begun the command.
    has_started: bool,
    json: bool,
    deadline: Option<Instant>,
    terminal: Terminal,
    milestones: BTreeSet<String>,
    /// What a resumable command printed under this host, and under earlier ones.
    printed: Vec<String>,
    printed_before: BTreeSet<String>,
    /// What the user answered under this host, and under earlier ones.
    answers: BTreeMap<Question, Answer>,
    answers_before: BTreeMap<Question, Answer>,
}

impl Client {
    pub fn new(globals: &Globals, manner: Manner) -> Self {
        Self {
            manner,
            has_started: false,
            json: globals.json,
            deadline: globals.timeout.map(|timeout| Instant::now() + timeout),
            terminal: Terminal::new(),
            milestones: BTreeSet::new(),
            printed: Vec::new(),
            printed_before: BTreeSet::new(),
            answers: BTreeMap::new(),
            answers_before: BTreeMap::new(),
        }
    }

    /// Whether the command is `cranny run`.
    pub fn is_daemon(&self) -> bool {
        self.manner == Manner::Daemon
    }

    /// How the command behaves when its host leaves.
    pub fn manner(&self) -> Manner {
        self.manner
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
        self.printed_before.extend(self.printed.drain(..));
        self.answers_before.append(&mut self.answers);
        send(&mut to_host, &self.invocation()).await.ok()?;
        while let Ok(frame) = receive(&mut from_host).await {
            match frame {
                Frame::End(outcome) => return Some(outcome.and(self.finish_printing())),
                Frame::Started => {
                    (started, self.has_started) = (true, true);
                    has_started.notify_one();
                }
                Frame::Ask(question) => {
                    // Without an answer, the host ends the command at the same timeout.
                    if let Some(answer) = self.answer(question).await {
                        // If the host has left, the next read says so.
                        let _ = send(&mut to_host, &answer).await;
                    }
                }
                frame => self.print(frame),
            }
            if from_host.buffer().is_empty() {
                self.terminal.flush();
            }
            // Any other command goes on, since its exit status must say how it ended.
            if self.is_daemon() && self.terminal.is_unread() {
                return Some(Ok(()));
            }
        }
        let lost = Failure::unfinished("the process that was running this command has stopped");
        (started && !self.manner.resumes())
            .then(|| Err(lost.hint("Run `cranny status` to see where it got to.")))
    }

    fn invocation(&self) -> Invocation {
        let text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        };
        let wanted = |(name, _): &(String, _)| ENV_PREFIXES.iter().any(|p| name.starts_with(p));
        Invocation {
            release: build().to_owned(),
            args: env::args_os().collect(),
            dir: env::current_dir().ok().map(Into::into),
            env: env::vars_os().filter_map(text).filter(wanted).collect(),
            proxies: cranny_store::proxy_settings(),
            zone: when::zone_name(),
            timeout: self.deadline.map(|deadline| deadline.duration_since(Instant::now())),
            interactive: !self.json && io::stdin().is_terminal() && io::stderr().is_terminal(),
            columns: terminal::columns(),
        }
    }

    fn print(&mut self, frame: Frame) {
        match frame {
            Frame::Line(line) if !self.printed_before.contains(&line) => {
                self.terminal.line(&line);
                self.printed.extend((self.manner == Manner::Resumable).then_some(line));
            }
            Frame::Milestone { key, line } if self.milestones.insert(key.clone()) => {
                self.terminal.line(&line);
            }
            Frame::Note(text) => {
                self.terminal.clear_progress();
                self.terminal.flush();
                terminal::tell(&text);
            }
            Frame::Progress(text) if !self.json => {
                self.terminal.flush();
                self.terminal.progress(&text);
            }
            _ => {}
        }
    }

    fn finish_printing(&mut self) -> Result<(), Failure> {
        self.terminal.flush();
        match self.terminal.failure().filter(|_| !self.terminal.is_unread()) {
            Some(error) => Err(Failure::error(format!("cannot print the result: {error}"))),
            None => Ok(()),
        }
    }

    /// The user's answer, or `None` if the timeout comes first.
    async fn answer(&mut self, question: Question) -> Option<Answer> {
        self.terminal.clear_progress();
        self.terminal.flush();
        let answer = match (self.answers_before.remove(&question), self.deadline) {
            (Some(answer), _) => answer,
            (None, None) => self.find_out(question.clone()).await,
            (None, Some(deadline)) => {
                let answer = timeout_at(deadline, self.find_out(question.clone())).await;
                // This ends the prompt's line.
                answer.inspect_err(|_| terminal::tell("")).ok()?
            }
        };
        // A passphrase is not kept: after `cranny lock`, this process must hold no way in.
        if matches!(question, Question::Line(_) | Question::File(_)) {
            self.answers.insert(question, answer.clone());
        }
        Some(answer)
    }

    async fn find_out(&mut self, question: Question) -> Answer {
        let found = async {
            match question {
                Question::CaughtUp => {
                    self.terminal.failure().map_or(Ok(Vec::new()), |error| Err(error.kind().into()))
                }
                Question::Secret(prompt) => self.terminal.read_secret(prompt).await,
                Question::Line(text) => spawn_blocking(move || terminal::read_line(&text)).await?,
                Question::File(path) => {
                    spawn_blocking(move || terminal::read_code_file(path.as_ref())).await?
                }
            }
        };
        found.await.map_err(|error| error.to_string())
    }
}
