//! What a client and a host say to each other: one JSON value a line.

use std::{collections::BTreeMap, ffi::OsString, io, sync::LazyLock, time::Duration};

use cranny_platform::process;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use zeroize::Zeroizing;

use crate::failure::Failure;

/// The client's first line. Each later one is an [`Answer`].
#[derive(Serialize, Deserialize)]
pub struct Invocation {
    /// The client's [`build`]. The host runs the command, so it must be the same one.
    pub release: String,
    /// The command line.
    pub args: Vec<OsString>,
    /// The working directory, if it still exists.
    pub dir: Option<OsString>,
    /// The variables that a command may read.
    pub env: Vec<(String, String)>,
    /// The proxies that the user has set.
    pub proxies: BTreeMap<String, String>,
    /// The name of the user's time zone.
    pub zone: Option<String>,
    /// What is left of `--timeout`.
    pub timeout: Option<Duration>,
    /// Whether someone can answer a prompt.
    pub interactive: bool,
    /// The terminal's width, unless results go to a file or a log.
    pub columns: Option<usize>,
}

/// A line from the host.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// The command has begun, so running it again might repeat something.
    Started,
    /// A result.
    Line(String),
    /// A result that a resumed command must not print twice.
    Milestone { key: String, line: String },
    /// A remark for standard error.
    Note(String),
    /// What the command is doing.
    Progress(String),
    /// The client owes an [`Answer`].
    Ask(Question),
    /// The command is over.
    End(Result<(), Failure>),
}

/// What only the client can find out.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// A typed line.
    Line(String),
    /// A typed line that is not shown.
    Secret(String),
    /// The bytes of a small file, which may be a pipe that only the client has. `-` is its input.
    File(OsString),
    /// Nothing, once everything so far is printed. It fails if something could not be.
    CaughtUp,
}

/// The bytes asked for, or why there are none.
pub type Answer = Result<Vec<u8>, String>;

/// Tells this program from any other build, even of the same version. A host's own command asks first,
/// so the answer dates from before any upgrade of its file.
pub fn build() -> &'static str {
    static BUILD: LazyLock<String> = LazyLock::new(|| {
        let mark = process::program_head().map(|(size, head)| (size, blake3::hash(&head)));
        let mark = mark.map(|(size, hash)| format!("+{size}-{hash}")).unwrap_or_default();
        format!("{}{mark}", env!("CARGO_PKG_VERSION"))
    });
    &BUILD
}

/// Writes one value. The caller flushes.
pub async fn send(to: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let mut line = Zeroizing::new(serde_json::to_vec(value)?);
    line.push(b'\n');
    to.write_all(&line).await
}

/// Reads one value. Fails if the other side has gone.
pub async fn receive<T: DeserializeOwned>(from: &mut (impl AsyncBufRead + Unpin)) -> io::Result<T> {
    let mut line = Zeroizing::new(Vec::new());
    from.read_until(b'\n', &mut line).await?;
    Ok(serde_json::from_slice(&line)?)
}
