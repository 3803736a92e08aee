//! Keeping the disks of a space that took long to load, so that many replays can start from them.
//!
//! Homes hold their folders' paths and their stores' addresses, so every replay runs in the same place.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use cranny_format::keys::ContentKey;
use serde::{Deserialize, Serialize};

use super::{play::copy, record_parts};
use crate::{
    record::{self, Fact},
    trace::{Setup, Trace},
};

/// What a replay must know of disks that another has loaded.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Loaded {
    pub key: ContentKey,
    pub kit: Option<String>,
    pub addresses: Vec<SocketAddr>,
}

/// The folder that `--disks` names.
pub(super) struct Disks {
    dir: PathBuf,
    /// Tells apart the traces whose disks differ.
    past: String,
}

impl Disks {
    pub fn open(dir: &Path, trace: &Trace) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let setup = Setup { warm_up_s: 0.0, measure: Vec::new(), ..trace.setup.clone() };
        let mut hasher = blake3::Hasher::new();
        serde_json::to_writer(&mut hasher, &(setup, trace.loaded_and_timed().0))?;
        Ok(Self { dir: dir.canonicalize()?, past: hasher.finalize().to_string() })
    }

    /// Where the replay runs.
    pub fn root(&self) -> PathBuf {
        self.dir.join("running")
    }

    fn kept(&self) -> PathBuf {
        self.dir.join("loaded")
    }

    fn notes(&self) -> PathBuf {
        self.dir.join("loaded.json")
    }

    /// What was loaded here, if a load has finished.
    pub fn loaded(&self) -> Result<Option<Loaded>> {
        if !self.notes().exists() {
            return Ok(None);
        }
        let (past, loaded): (String, _) = serde_json::from_slice(&fs::read(self.notes())?)?;
        let dir = self.dir.display();
        ensure!(past == self.past, "{dir} was loaded from another setup, or other early events");
        Ok(Some(loaded))
    }

    /// Empties the place for a load.
    pub fn clear(&self) -> Result<()> {
        for dir in [self.root(), self.kept()].iter().filter(|it| it.exists()) {
            fs::remove_dir_all(dir)?;
        }
        Ok(fs::create_dir(self.root())?)
    }

    /// Keeps the disks of processes that have ended.
    pub fn keep(&self, loaded: &Loaded) -> Result<()> {
        let root = self.root();
        thin_record(&root)?;
        for number in 0..loaded.addresses.len() {
            fs::remove_file(root.join(format!("stores/{number}.log")))?;
        }
        fs::rename(root, self.kept())?;
        Ok(fs::write(self.notes(), serde_json::to_vec(&(&self.past, loaded))?)?)
    }

    /// Puts a copy of the loaded disks in place.
    pub async fn restore(&self) -> Result<()> {
        copy(&self.kept(), &self.root()).await
    }
}

/// Keeps of a load's record what users and authors did, since each device tells again what it has seen.
pub(super) fn thin_record(root: &Path) -> Result<()> {
    let is_passing = |fact: &Fact| {
        use Fact::*;
        matches!(fact, Seen(..) | Showed { .. } | Counted(_) | Stepped(_) | Carried(_))
    };
    let mut entries = Vec::new();
    for part in record_parts(root)? {
        entries.extend(record::read(&[part])?.into_iter().filter(|it| !is_passing(&it.fact)));
    }
    ensure!(
        !entries.iter().any(|it| matches!(it.fact, Fact::Started(_))),
        "the clock has already run in {}",
        root.display()
    );
    fs::remove_dir_all(root.join("record"))?;
    fs::create_dir(root.join("record"))?;
    record::write(&root.join("record/loaded.jsonl"), &entries)
}
