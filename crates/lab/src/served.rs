//! Reduces the stores' logs to the part of a record that says what they served.
//!
//! Every request is counted. Only those that bear on a revocation are kept one by one.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    fs::File,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use cranny_store::server::{LogLine, Op};
use rayon::prelude::*;

use crate::{
    record::{self, Entry, Fact, Id, Micros, Requests, SECOND, Who},
    trace::{DeviceNo, StoreNo, Trace},
};

/// Turns stores' logs into a part of a record
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The trace that was replayed.
    pub trace: PathBuf,
    /// The stores' logs, each named after its store's number, as in `7.log`.
    #[arg(required = true)]
    pub logs: Vec<PathBuf>,
    /// Where to write this part of the record.
    #[arg(long)]
    pub record: PathBuf,
}

/// One line of a store's log.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// When it was read or took effect.
    pub t: Micros,
    /// Who sent it, if it was labelled.
    pub who: Option<Who>,
    /// The object.
    pub name: Id,
    /// What it was for.
    pub purpose: Purpose,
    /// What it asked for.
    pub verb: Verb,
    /// Whether an object was served, stored or deleted.
    pub succeeded: bool,
    /// The size of the object.
    pub bytes: u64,
}

/// What a request was for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Leases, grants, logs and news.
    Control,
    /// Documents' bytes.
    Content,
    /// Moving, clearing or repairing.
    Move,
}

/// What a request asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Verb {
    Get,
    Put,
    Delete,
}

/// Reduces logs that were written on this machine for a replay on others.
pub fn run(args: Args) -> Result<ExitCode> {
    let entries = reduce(&args.logs, &Trace::open(&args.trace)?.targets())?;
    record::write(&args.record, &entries)?;
    Ok(ExitCode::SUCCESS)
}

/// Reduces the logs of a replay that revoked `targets`.
pub fn reduce(logs: &[PathBuf], targets: &BTreeSet<DeviceNo>) -> Result<Vec<Entry>> {
    let is_target =
        |request: &Request| request.who.is_some_and(|who| targets.contains(&who.device()));
    let known = |log: &PathBuf| {
        let mut names = Vec::new();
        if !targets.is_empty() {
            read(log, |request| {
                if request.succeeded && request.purpose != Purpose::Control && is_target(&request) {
                    names.push(request.name);
                }
            })?;
        }
        Ok(names)
    };
    let known: Vec<_> = logs.par_iter().map(known).collect::<Result<_>>()?;
    let known: HashSet<_> = known.into_iter().flatten().collect();
    let keeps = |request: &Request| match request.verb {
        Verb::Get => is_target(request),
        Verb::Put => is_target(request) || known.contains(&request.name),
        Verb::Delete => known.contains(&request.name),
    };
    let parts: Vec<_> = logs.par_iter().map(|log| reduce_one(log, keeps)).collect::<Result<_>>()?;
    Ok(parts.into_iter().flatten().collect())
}

/// Calls `each` with every request in a log.
pub fn read(log: &Path, mut each: impl FnMut(Request)) -> Result<()> {
    let file = File::open(log).with_context(|| format!("cannot read {}", log.display()))?;
    for line in BufReader::with_capacity(1 << 20, file).split(b'\n') {
        // A store that is killed in mid-line had not answered that request.
        if let Some(request) = serde_json::from_slice(&line?).ok().and_then(Request::new) {
            each(request);
        }
    }
    Ok(())
}

fn reduce_one(log: &Path, keeps: impl Fn(&Request) -> bool) -> Result<Vec<Entry>> {
    let store = log.file_stem().and_then(|stem| stem.to_str()?.parse::<StoreNo>().ok());
    let store = store.with_context(|| format!("{} is not named like 7.log", log.display()))?;
    let (mut entries, mut seconds) = (Vec::new(), BTreeMap::<_, Requests>::new());
    read(log, |request| {
        let Request { t, who, name, verb, .. } = request;
        let by = who.and_then(|who| matches!(who, Who::Device(_)).then(|| who.device()));
        if by.is_some() {
            request.count(seconds.entry(t / SECOND * SECOND).or_default());
        }
        if request.succeeded && keeps(&request) {
            let content = request.purpose != Purpose::Control;
            let fact = match verb {
                Verb::Get => who.map(|who| Fact::Served { store, who, name, content }),
                Verb::Put => Some(Fact::Stored { store, by, name, content }),
                Verb::Delete => Some(Fact::Deleted { store, name }),
            };
            entries.extend(fact.map(|fact| Entry { t, fact }));
        }
    })?;
    let counts = seconds.into_iter().map(|(t, all)| Entry { t, fact: Fact::Requests(all.into()) });
    entries.extend(counts);
    Ok(entries)
}

impl Request {
    fn new(line: LogLine) -> Option<Self> {
        let verb = match line.op {
            Op::Get => Verb::Get,
            Op::Put | Op::LatePut => Verb::Put,
            Op::Delete => Verb::Delete,
            Op::Other => return None,
        };
        let purpose = match line.traffic.as_str() {
            "content" => Purpose::Content,
            "move" => Purpose::Move,
            _ => Purpose::Control,
        };
        let name: cranny_format::Name = line.name.rsplit('/').next()?.parse().ok()?;
        Some(Self {
            t: line.done_us as Micros,
            who: Who::from_label(&line.who),
            name: record::id(&name.0),
            purpose,
            verb,
            succeeded: (200..300).contains(&line.status),
            bytes: line.bytes,
        })
    }

    fn count(&self, requests: &mut Requests) {
        *match (self.purpose, self.verb) {
            (Purpose::Control, Verb::Get) => &mut requests.control_gets,
            (Purpose::Control, _) => &mut requests.control_writes,
            (Purpose::Content, _) => &mut requests.content,
            (Purpose::Move, _) => &mut requests.moves,
        } += 1;
        if (self.purpose, self.verb) == (Purpose::Move, Verb::Put) && self.succeeded {
            requests.bytes_moved += self.bytes;
        }
    }
}
