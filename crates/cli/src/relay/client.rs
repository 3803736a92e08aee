//! The user's side of a command: it prints what the host says, and answers its questions.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    io::{self, BufRead, IsTerminal, Write},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    time::Instant,
};

use super::protocol::{Answer, Frame, Invocation, Question, receive, send};
use crate::{
    Globals,
    commands::Manner,
    failure::Failure,
    terminal::{self, Terminal},
};

/// A host ends a command at its timeout. One that has not by this much later is frozen.
const HOST_GRACE: Duration = Duration::from_secs(3);

/// The variables that commands read: the program's own, stores' credentials, and the user's home.
const ENV_PREFIXES: [&str; 4] = ["CRANNY_", "AWS_", "RCLONE_", "HOME"];

/// One run of the program, which may outlive several hosts.
pub struct Client {
    manner: Manner,
    json: bool,
    deadline: Option<Instant>,
    terminal: Terminal,
    milestones: BTreeSet<String>,
    /// What a resumable command printed under this host, and under earlier ones.
    printed: Vec<String>,
    printed_before: BTreeSet<String>,
    /// What the user answered under an earlier host.
    answers: BTreeMap<Question, Answer>,
}

impl Client {
    pub fn new(globals: &Globals, manner: Manner) -> Self {
        Self {
            manner,
            json: globals.json,
            deadline: globals.timeout.map(|timeout| Instant::now() + timeout),
            terminal: Terminal::new(),
            milestones: BTreeSet::new(),
            printed: Vec::new(),
            printed_before: BTreeSet::new(),
            answers: BTreeMap::new(),
        }
    }

    /// Whether the command is `cranny run`.
    pub fn is_daemon(&self) -> bool {
        self.manner == Manner::Daemon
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
    pub async fn converse(
        &mut self,
        stream: impl AsyncRead + AsyncWrite,
    ) -> Option<Result<(), Failure>> {
        let (from_host, mut to_host) = tokio::io::split(stream);
        let mut from_host = BufReader::new(from_host);
        let mut started = false;
        self.printed_before.extend(self.printed.drain(..));
        send(&mut to_host, &self.invocation()).await.ok()?;
        while let Ok(frame) = receive(&mut from_host).await {
            let printed = match frame {
                Frame::End(outcome) => {
                    return Some(outcome.and(self.terminal.flush().or_else(unprinted)));
                }
                Frame::Started => {
                    started = true;
                    Ok(())
                }
                Frame::Ask(question) => {
                    let answer = self.answer(question).await;
                    // If the host has left, the next read says so.
                    let _ = send(&mut to_host, &answer).await;
                    Ok(())
                }
                frame => self.print(frame),
            };
            let idle = from_host.buffer().is_empty();
            if let Err(error) =
                printed.and_then(|()| if idle { self.terminal.flush() } else { Ok(()) })
            {
                return Some(unprinted(error));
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
            release: env!("CARGO_PKG_VERSION").to_owned(),
            args: env::args_os().collect(),
            dir: env::current_dir().ok().map(Into::into),
            env: env::vars_os().filter_map(text).filter(wanted).collect(),
            timeout: self.deadline.map(|deadline| deadline.duration_since(Instant::now())),
            interactive: !self.json && io::stdin().is_terminal() && io::stderr().is_terminal(),
            columns: terminal::columns(),
        }
    }

    fn print(&mut self, frame: Frame) -> io::Result<()> {
        match frame {
            Frame::Line(line) if !self.printed_before.contains(&line) => {
                self.terminal.line(&line)?;
                self.printed.extend((self.manner == Manner::Resumable).then_some(line));
            }
            Frame::Milestone { key, line } if self.milestones.insert(key.clone()) => {
                self.terminal.line(&line)?;
            }
            Frame::Note(text) => {
                self.terminal.clear_progress();
                self.terminal.flush()?;
                terminal::tell(&text);
            }
            Frame::Progress(text) if !self.json => {
                self.terminal.flush()?;
                self.terminal.progress(&text);
            }
            _ => {}
        }
        Ok(())
    }

    async fn answer(&mut self, question: Question) -> Answer {
        self.terminal.clear_progress();
        self.terminal.flush().map_err(|error| error.to_string())?;
        if let Some(answer) = self.answers.get(&question) {
            return answer.clone();
        }
        let asked = question.clone();
        let answer = tokio::task::spawn_blocking(move || find_out(asked)).await;
        let answer =
            answer.unwrap_or_else(|error| Err(error.into())).map_err(|error| error.to_string());
        // A passphrase is not kept: after `cranny lock`, this process must hold no way in.
        if !matches!(question, Question::Secret(_)) {
            self.answers.insert(question, answer.clone());
        }
        answer
    }
}

fn find_out(question: Question) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match question {
        Question::CaughtUp => {}
        Question::Secret(prompt) => bytes = rpassword::prompt_password(prompt)?.into_bytes(),
        Question::Line(prompt) => {
            write!(io::stderr(), "{prompt}")?;
            io::stdin().lock().read_until(b'\n', &mut bytes)?;
        }
        Question::File(path) => bytes = terminal::read_code_file(path.as_ref())?,
    }
    Ok(bytes)
}

/// A reader that has seen enough, as `head` has, is no failure.
fn unprinted(error: io::Error) -> Result<(), Failure> {
    match error.kind() {
        io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(Failure::error(format!("cannot print the result: {error}"))),
    }
}
