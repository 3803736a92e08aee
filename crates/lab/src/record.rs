//! The record of a replay: what users did, what each client was told and what each store served.
//!
//! A record is JSON Lines in any order, compressed with zstd if its name ends in `.zst`. Records
//! from several machines merge by being read together.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
pub use cranny_crack::Kind;
use cranny_format::DocPath;
pub use cranny_store::server::Manner;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    census::{Counts, Step},
    phases::{Carried, Gauged},
    trace::{DeviceNo, Setup, StoreNo},
};

/// Wall time in microseconds from 1970.
pub type Micros = i64;

/// One second.
pub const SECOND: Micros = 1_000_000;

/// The time that each [`Fact::Counted`] covers.
pub const COUNTED_EVERY: Micros = 3 * SECOND;

/// The leading 48 bits of a hash or a random id: short, and exact in any JSON reader.
pub type Id = u64;

/// The highest sequence numbers seen of some devices.
pub type Heads = Vec<(DeviceNo, u32)>;

/// One line of a record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// When it happened.
    pub t: Micros,
    /// What happened.
    pub fact: Fact,
}

/// Something observed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Fact {
    /// The trace's clock started.
    Started(Box<Setup>),
    /// The devices ran the real program, so manifests are known only from the stores' logs.
    RanProgram,
    /// The trace's last event was issued.
    Stopped,
    /// The devices had settled, or their time to do so ran out.
    Ended,
    /// A fault began or ended.
    Fault { fault: Fault, on: bool },
    /// A store's disk was emptied.
    Wiped { store: StoreNo },
    /// A store's disk was copied.
    StoreCopied { store: StoreNo },
    /// The copy was put back.
    StoreRestored { store: StoreNo },
    /// A device finished a `check --repair` that it `began` earlier, with every store answering.
    Repaired { by: DeviceNo, began: Micros },
    /// A device's disk was copied.
    Copied { device: DeviceNo },
    /// The copy was put back.
    Restored { device: DeviceNo },
    /// A user changed a file. `None` means that there was or is none.
    Changed { device: DeviceNo, path: DocPath, before: Option<Id>, after: Option<Id> },
    /// A user renamed a file.
    Renamed { device: DeviceNo, from: DocPath, to: DocPath, content: Id, replaced: Option<Id> },
    /// A user read a file.
    Read { device: DeviceNo, path: DocPath, content: Id },
    /// A user wanted a file that the device could not supply.
    Missed { device: DeviceNo, path: DocPath },
    /// A device held a change to this path that its user had not made, so she confirmed nothing.
    Disowned { device: DeviceNo, path: DocPath },
    /// A user asked for a revocation, and the device took the request.
    Revoking { by: DeviceNo, device: DeviceNo },
    /// A user began a change to the space's devices or stores.
    Began { by: DeviceNo, errand: Errand },
    /// The user was told that it had succeeded.
    Finished { errand: Errand },
    /// A user was given a link to the document of this version.
    Shared { by: DeviceNo, link: Id, version: Id },
    /// A user asked for a link's end, and the device took the request.
    Unsharing { by: DeviceNo, link: Id },
    /// That device said that it is done.
    Unshared { link: Id },
    /// A holder was served this many copies under a link's names, and opening it gave `content`.
    Visited { link: Id, began: Micros, objects: u64, content: Option<Id> },
    /// A device opened its database and found these heads.
    Opened { device: DeviceNo, heads: Heads },
    /// A device put versions in its chain. It may say so again after a restart.
    Authored { device: DeviceNo, sequence: u32, versions: Vec<Version> },
    /// A device said that its chain is saved up to here.
    Saved { device: DeviceNo, sequence: u32 },
    /// By the stores' logs, enough home stores have this manifest for it to be saved.
    Landed { device: DeviceNo, sequence: u32 },
    /// `cranny run` said that a change at this path is saved.
    SaidSaved { device: DeviceNo, path: DocPath },
    /// `cranny status` answered.
    Status(Box<Status>),
    /// `cranny check` said that no store has a good copy of this file.
    Damaged { device: DeviceNo, path: DocPath },
    /// A device took manifests into its catalogue, which gave it these new heads.
    Seen(DeviceNo, Heads),
    /// A file appeared in a device's folder.
    Placed { device: DeviceNo, path: DocPath, content: Id },
    /// A device said how far a revocation had come.
    Told { by: DeviceNo, device: DeviceNo, stage: Stage },
    /// A device said that a revocation which is done has left the thief nothing to fetch again.
    Moved { by: DeviceNo, device: DeviceNo },
    /// A user set out to make this device a lender.
    Lends { device: DeviceNo },
    /// A user waited this long for a file that the device neither held nor followed.
    Waited { device: DeviceNo, wait: Micros },
    /// A user asked for a file in order to read it, and got an error or gave up after this long.
    NotOpened { device: DeviceNo, path: DocPath, wait: Micros },
    /// A device reported an error, or stopped by itself.
    Failed { device: DeviceNo, error: String },
    /// A device finished a compaction.
    Compacted { by: DeviceNo, versions: u64, bytes: u64 },
    /// A digest of all that a device's catalogue showed under these heads.
    Showed { device: DeviceNo, heads: Heads, catalogue: Id, last: bool },
    /// One device's catalogue in full, at the end, under these heads. Older records have none.
    Listed { device: DeviceNo, heads: Option<Heads>, entries: Vec<Listing> },
    /// The files in a device's folder, at the end.
    Held { device: DeviceNo, files: Vec<(DocPath, Id)> },
    /// A device fetched from the stores every version that it keeps.
    Audited(Box<Audit>),
    /// The names of a revoked device's notice and pickup shares.
    Pickup { device: DeviceNo, names: Vec<Id> },
    /// A device that the trace revokes committed to a get.
    Asked { device: DeviceNo, name: Id },
    /// Such a get arrived at a store, which is all that the real program lets be seen of it.
    Requested { device: DeviceNo, store: StoreNo, name: Id },
    /// The cracker ended a run.
    Cracked(Box<Haul>),
    /// A store handed an object to a device that the trace revokes, or to its thief.
    Served { store: StoreNo, who: Who, name: Id, content: bool },
    /// A store took an object from a device, which a revoked device put or was served at some time.
    Stored { store: StoreNo, by: Option<DeviceNo>, name: Id, content: bool, bytes: u64 },
    /// A store deleted such an object.
    Deleted { store: StoreNo, name: Id },
    /// The requests from devices that arrived at some stores in this second.
    Requests(Box<Requests>),
    /// How many connections a home store had open, with its dozen other files.
    Connections { store: StoreNo, count: u64 },
    /// The requests that one process's devices sent in the time up to now.
    Counted(Box<Counts>),
    /// A device took a step of a revocation.
    Stepped(Box<Step>),
    /// What a device's steps call it.
    Named { device: DeviceNo, id: String },
    /// These devices share a process on this machine.
    Hosted { machine: String, devices: Vec<DeviceNo> },
    /// What a machine did.
    Gauged(Box<Gauged>),
    /// How long the requests of one process's devices took.
    Carried(Box<Carried>),
    /// What a process that hosts these devices used between the start and the stop.
    Used {
        devices: Vec<DeviceNo>,
        cpu_s: f64,
        memory_mb: f64,
        #[serde(default)]
        written_mb: f64,
    },
}

/// Something that is wrong for a time. Most kinds excuse a device, or all, from the 30 s promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// A device cannot reach the stores.
    Offline(DeviceNo),
    /// A device's machine cannot reach most of the home stores, for a reason outside the trace.
    Partitioned(DeviceNo),
    /// A spare device has not entered the space.
    Outside(DeviceNo),
    /// A device runs an earlier release than some admin, which stops it.
    Outdated(DeviceNo),
    /// A device is not running.
    Killed(DeviceNo),
    /// A device is frozen.
    Paused(DeviceNo),
    /// A store is not running.
    StoreDown(StoreNo),
    /// A store is frozen.
    StorePaused(StoreNo),
    /// A store turns requests away: one device's, or else everybody's.
    StoreTroubled(StoreNo, Manner, Option<DeviceNo>),
    /// A `Retry-After` from a store may still hold: for one device, or else for all.
    StoreDeferred(StoreNo, Option<DeviceNo>),
}

/// A change to the space's devices or stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Errand {
    /// A device joins, or enters with the kit.
    Enter(DeviceNo),
    /// A store is added.
    Add(StoreNo),
    /// Everything is moved off a store.
    Remove(StoreNo),
    /// A store is declared destroyed.
    Destroy(StoreNo),
    /// A device becomes a lender.
    Lend(DeviceNo),
    /// It gives that up.
    Resign(DeviceNo),
}

/// How far a revocation has come, beyond `pending`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The client and a copy of its disk fetch nothing more.
    CutOff,
    /// Nor does someone with its live keys.
    Done,
}

/// Who sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Who {
    /// The stock client.
    Device(DeviceNo),
    /// The cracker, with a copy of the device's disk.
    Disk(DeviceNo),
    /// The cracker, taking or using the device's live keys.
    Keys(DeviceNo),
}

/// One version of a document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// Its id.
    pub id: Id,
    /// The versions that it supersedes.
    pub parents: Vec<Id>,
    /// Its path, or `None` for a deletion.
    pub path: Option<DocPath>,
    /// The hash of its bytes, or `None` for a folder or a deletion.
    pub content: Option<Id>,
    /// The number of those bytes.
    pub size: u64,
}

/// What `cranny status` told a user.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The device.
    pub device: DeviceNo,
    /// When the user asked. Every change dated earlier was complete by then.
    pub began: Micros,
    /// Whether it said that no work waits to be saved.
    pub all_saved: bool,
    /// The paths that it excepted from that.
    pub skipped: Vec<DocPath>,
    /// The paths whose newer version it said waits for a program that has them open, or for a brake.
    pub withheld: Vec<DocPath>,
}

/// One file in a catalogue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// Where it appears.
    pub path: DocPath,
    /// The hash of its bytes.
    pub content: Id,
    /// The live versions that it stands for.
    pub versions: Vec<Id>,
}

/// What a device could fetch of the versions that it keeps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    /// The device.
    pub device: DeviceNo,
    /// What it had seen when it began.
    pub heads: Heads,
    /// The versions that it fetched, each with the hash of the bytes that arrived.
    pub read: Vec<(Id, Id)>,
    /// The versions of which no store had a good copy.
    pub missing: Vec<Id>,
    /// The versions that it could not ask for, as stores were out.
    pub unreachable: Vec<Id>,
}

/// What one run of the cracker got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Haul {
    /// What it worked from.
    pub who: Who,
    /// When it began.
    pub began: Micros,
    /// Whether it tried every name that it had.
    pub finished: bool,
    /// Whether it was served enough shares to open the device's pickup.
    pub pickup_opened: bool,
    /// The versions that it read in full.
    pub documents: u64,
    /// Every object that a store gave it, or may have. In a large space, a run that ends before the
    /// claim lists none.
    pub objects: Vec<Taken>,
}

/// One object that the cracker asked for and was not denied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Taken {
    /// Its name.
    pub name: Id,
    /// What belongs under that name.
    pub kind: Kind,
    /// What came of the get.
    pub outcome: Outcome,
    /// Its size, if a reply arrived.
    pub bytes: Option<u64>,
}

/// What came of one of the cracker's gets, from the least to the most that it can yield.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// No reply arrived, though the store may have sent one.
    Unanswered,
    /// The cracker could not decrypt it.
    Sealed,
    /// It opened bytes that it had before the run.
    Known,
    /// It opened bytes that were new to it.
    New,
}

/// Counts of requests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Requests {
    /// The store that served them.
    pub store: StoreNo,
    /// Gets of anything but content.
    pub control_gets: u64,
    /// Puts and deletes of anything but content.
    pub control_writes: u64,
    /// Requests for documents' content.
    pub content: u64,
    /// Requests that move, clear or repair old data.
    pub moves: u64,
    /// The bytes that those put, counting every copy.
    pub bytes_moved: u64,
    /// The bytes of all objects that were got, on which providers charge for egress.
    pub bytes_served: u64,
    /// The requests of the measured devices, without content and moves.
    pub measured: u64,
    /// The bytes that those carried.
    pub measured_bytes: u64,
}

/// The present wall time.
pub fn now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as Micros)
}

/// Shortens a hash or a random id.
pub fn id(bytes: &[u8]) -> Id {
    bytes.iter().take(6).fold(0, |id, byte| id << 8 | Id::from(*byte))
}

impl Requests {
    /// How many there were, of all kinds.
    pub fn total(&self) -> u64 {
        self.control_gets + self.control_writes + self.content + self.moves
    }

    /// Adds the counts of `more`.
    pub fn add(&mut self, more: &Self) {
        self.control_gets += more.control_gets;
        self.control_writes += more.control_writes;
        self.content += more.content;
        self.moves += more.moves;
        self.bytes_moved += more.bytes_moved;
        self.bytes_served += more.bytes_served;
        self.measured += more.measured;
        self.measured_bytes += more.measured_bytes;
    }
}

impl Status {
    /// Whether a file may wait for this cause, as `status --json` spells it.
    pub fn may_withhold_for(cause: &serde_json::Value) -> bool {
        matches!(cause.as_str(), Some("open" | "deletion-brake" | "overwrite-brake"))
    }
}

impl Who {
    /// The label under which stores log its requests.
    pub fn label(self) -> String {
        match self {
            Self::Device(device) => format!("d{device}"),
            Self::Disk(device) => format!("disk{device}"),
            Self::Keys(device) => format!("keys{device}"),
        }
    }

    /// Reverses [`Self::label`].
    pub fn from_label(label: &str) -> Option<Self> {
        let (kind, number) = label.split_at(label.find(|c: char| c.is_ascii_digit())?);
        let device = number.parse().ok()?;
        match kind {
            "d" => Some(Self::Device(device)),
            "disk" => Some(Self::Disk(device)),
            "keys" => Some(Self::Keys(device)),
            _ => None,
        }
    }

    /// The device that it is, or has stolen.
    pub fn device(self) -> DeviceNo {
        let (Self::Device(device) | Self::Disk(device) | Self::Keys(device)) = self;
        device
    }
}

/// Part of a record, written line by line so that SIGKILL loses nothing that was added.
pub struct Part(File);

impl Part {
    /// Opens a file to add to.
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        Ok(Self(file.with_context(|| format!("cannot write {}", path.display()))?))
    }

    /// Adds a fact observed now.
    pub fn add(&self, fact: Fact) {
        self.add_at(now(), fact);
    }

    /// Adds a fact. It ends the process if it cannot, as a record with gaps could pass wrongly.
    pub fn add_at(&self, t: Micros, fact: Fact) {
        let mut line = serde_json::to_vec(&Entry { t, fact }).expect("facts have string keys");
        line.push(b'\n');
        if let Err(error) = (&self.0).write_all(&line) {
            eprintln!("Error: cannot add to the record: {error}");
            std::process::exit(1);
        }
    }
}

/// Reads records and merges them in order of time.
pub fn read(paths: &[PathBuf]) -> Result<Vec<Entry>> {
    let read = |path: &PathBuf| {
        read_one(path).with_context(|| format!("cannot read the record {}", path.display()))
    };
    let parts: Vec<_> = paths.par_iter().map(read).collect::<Result<_>>()?;
    let mut entries: Vec<_> = parts.into_iter().flatten().collect();
    entries.par_sort_by_key(|entry| entry.t);
    Ok(entries)
}

/// Writes a record.
pub fn write(path: &Path, entries: &[Entry]) -> Result<()> {
    let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    if is_compressed(path) {
        let mut encoder = zstd::Encoder::new(file, 5)?;
        write_lines(&mut encoder, entries)?;
        encoder.finish()?;
        Ok(())
    } else {
        write_lines(file, entries)
    }
}

fn write_lines(output: impl Write, entries: &[Entry]) -> Result<()> {
    let mut output = BufWriter::with_capacity(1 << 20, output);
    for entry in entries {
        serde_json::to_writer(&mut output, entry)?;
        output.write_all(b"\n")?;
    }
    Ok(output.flush()?)
}

fn read_one(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path)?;
    let input: Box<dyn io::Read> =
        if is_compressed(path) { Box::new(zstd::Decoder::new(file)?) } else { Box::new(file) };
    let (mut input, mut line, mut entries) = (BufReader::new(input), String::new(), Vec::new());
    // A process that is killed while it writes leaves a last line with no end.
    while input.read_line(&mut line)? > 0 && line.ends_with('\n') {
        let entry = serde_json::from_str(&line);
        entries.push(entry.with_context(|| format!("line {} is wrong", entries.len() + 1))?);
        line.clear();
    }
    Ok(entries)
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "zst")
}
