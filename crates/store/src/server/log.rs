//! The record of who asked for what, and what they got.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::SystemTime,
};

use data_encoding::BASE64;
use serde::{Deserialize, Serialize};

/// One request. Times are wall-clock microseconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// When it arrived.
    pub at_us: u64,
    /// When the object had been read, or the change was durable.
    pub done_us: u64,
    /// When the reply is due to leave.
    pub reply_us: u64,
    /// The client's label, if it gave one.
    pub who: String,
    /// `lease`, `control`, `content`, `move` or `repair`, if the client is labelled.
    pub traffic: String,
    /// What was asked.
    pub op: Op,
    /// The object's prefix and name.
    pub name: String,
    /// The HTTP status, or 0 if the store hung up.
    pub status: u16,
    /// The bytes received or served.
    pub bytes: u64,
    /// Whether a get was answered with a past state.
    pub stale: bool,
    /// The bytes of a put in Base64, if the log keeps them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<String>,
}

/// What a request asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Op {
    /// An object.
    Get,
    /// To store one.
    Put,
    /// To remove one.
    Delete,
    /// A put that the store had hung up on has now landed.
    LatePut,
    /// Something outside the protocol.
    Other,
}

pub(super) struct Log {
    file: File,
    /// Whether the latest line was lost, perhaps only in part.
    is_failing: AtomicBool,
}

impl LogLine {
    /// The bytes that were put, if the log kept them.
    pub fn bytes_put(&self) -> Option<Vec<u8>> {
        BASE64.decode(self.body.as_ref()?.as_bytes()).ok()
    }

    /// Reads a whole log. A last line that is still being written is left out.
    pub fn read_all(path: &Path) -> io::Result<Vec<Self>> {
        let text = fs::read_to_string(path)?;
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        Ok(lines.map(serde_json::from_str).collect::<Result<_, _>>()?)
    }
}

impl Log {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = cranny_platform::files::private_file().append(true).open(path)?;
        Ok(Self { file, is_failing: AtomicBool::new(false) })
    }

    /// Appends a line in one unbuffered write, so that killing the server loses none.
    pub fn append(&self, line: &LogLine) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(256);
        bytes.extend(self.is_failing.load(Relaxed).then_some(b'\n'));
        serde_json::to_writer(&mut bytes, line)?;
        bytes.push(b'\n');
        let written = (&self.file).write_all(&bytes);
        if let (false, Err(error)) = (self.is_failing.swap(written.is_err(), Relaxed), &written) {
            let _ = writeln!(
                io::stderr(),
                "The log cannot be written: {error}. Requests are served without it."
            );
        }
        written
    }
}

pub(super) fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
