//! Each device's chain of manifests, and how far each log has been read.

mod accept;
mod backdating;
mod gaps;
mod second_thoughts;
mod verified;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, Hash, Signed, StoreId,
    checkpoint::Head,
    epoch::EpochId,
    manifest::{Manifest, Vector},
};
use serde::{Deserialize, Serialize};

pub(crate) use self::{accept::is_report, backdating::Withheld, verified::Verified};
use super::Update;
use crate::{
    Db, Result,
    tables::{self, Table, Tx},
};

/// Names one manifest. A clone can give two of them the same author and sequence.
pub(crate) type ManifestId = (DeviceId, u64, Hash);

/// The key of [`Chains::bridged`] among the rows of [`Table::Saved`].
const BRIDGED: &str = "bridged";

/// Begins the keys of [`Chains::carried`] among the rows of [`Table::Precautions`].
const CARRIED: &str = "carried";

/// The chains and logs of all devices.
#[derive(Default)]
pub(crate) struct Chains {
    chains: BTreeMap<DeviceId, Chain>,
    /// For each open epoch, the number of entries read from each log.
    pub cursors: BTreeMap<EpochId, Vector>,
    /// Manifests that wait for a predecessor, or for their author's enrolment.
    pub waiting: BTreeSet<ManifestId>,
    /// Those of them whose signatures this run has checked.
    signed_waiting: BTreeSet<ManifestId>,
    /// The manifests that were read as carried while their first log was open, by its epoch. That log may
    /// yet show them, after a closing has archived them.
    carried: BTreeSet<(EpochId, Hash)>,
    /// How much of this device's chain the stores have acknowledged.
    pub saved: u64,
    /// What `saved` was when manifests that this disk never wrote overtook its queued ones. Those may
    /// be on the other side of a fork, and so in no store until they are carried.
    stranded_after: Option<u64>,
    /// Up to where this device has filled gaps in its own chain. Its forgotten manifests may still turn up.
    bridged: u64,
    /// Whether a closing has been read since this device last looked for manifests that it missed.
    pub unchecked: bool,
    /// Log positions to read again, to find the other side of a fork.
    pub reread: BTreeSet<(EpochId, DeviceId, u64)>,
    /// When a manifest from each device last arrived in this run.
    pub heard: BTreeMap<DeviceId, Duration>,
    /// The home stores that have said in this run where this device's log ends.
    pub homes_heard: BTreeSet<StoreId>,
    /// Whether this run is taking the seat for the first time. What it finds in its log meanwhile may
    /// be the last words of the copy that it replaces, or of a self that it has forgotten.
    pub is_taking_over: bool,
    /// When this run had read its own log to the end, in seconds, and the epochs that it knew.
    pub settled: Option<(u64, BTreeSet<EpochId>)>,
    /// How far this device's chain went before then, in epochs that were found only later.
    hidden_up_to: u64,
}

/// The end of one device's chain: its high-water mark.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub head: Head,
    /// The highest sequence that a closing stands in for.
    pub archived: u64,
    /// The highest sequence at which a clone or a restored disk has forked it. Up to there, a log
    /// may have shown each reader another manifest.
    pub forked: u64,
    /// The highest sequence that superseded a version. A view need go no further.
    pub wrote: u64,
    /// When the head was first seen, in seconds.
    pub seen_at: u64,
}

/// A manifest that no closing has archived yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct ManifestRow {
    /// The manifest.
    pub signed: Signed<Manifest>,
    /// The highest epoch whose logs are known to hold it.
    pub epoch: EpochId,
    /// When it was first seen, in seconds.
    pub seen_at: u64,
    /// Whether its author was known to be revoked by then.
    pub late: bool,
    /// The author and sequence of the latest manifest to have published it again.
    pub carrier: Option<(DeviceId, u64)>,
}

impl Chains {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        let mut chains = Self {
            chains: tables::values(db, Table::Chain.key(())).collect::<Result<_>>()?,
            waiting: tables::values(db, Table::Waiting.key(())).collect::<Result<_>>()?,
            carried: tables::values(db, Table::Precautions.key(CARRIED)).collect::<Result<_>>()?,
            saved: tables::get(&**db, &Table::Saved.key(()))?.unwrap_or(0),
            stranded_after: tables::get(&**db, &Table::Saved.key(true))?,
            bridged: tables::get(&**db, &Table::Saved.key(BRIDGED))?.unwrap_or(0),
            unchecked: true,
            ..Self::default()
        };
        for row in tables::values(db, Table::Cursor.key(())) {
            let (epoch, device, length) = row?;
            chains.cursors.entry(epoch).or_default().insert(device, length);
        }
        Ok(chains)
    }

    pub fn get(&self, device: DeviceId) -> Chain {
        self.chains.get(&device).copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, &Chain)> {
        self.chains.iter().map(|(device, chain)| (*device, chain))
    }

    /// Every device's highest sequence.
    pub fn vector(&self) -> Vector {
        self.iter().map(|(device, chain)| (device, chain.head.sequence)).collect()
    }

    /// The highest sequence at which each forked chain has forked.
    pub fn forks(&self) -> Vector {
        let forked = self.iter().filter(|(_, chain)| chain.forked > 0);
        forked.map(|(device, chain)| (device, chain.forked)).collect()
    }

    /// Whether a chain has had two writers since it was last archived.
    pub fn has_open_fork(&self, device: DeviceId) -> bool {
        let chain = self.get(device);
        chain.forked > chain.archived
    }

    /// Whether this device has read at least as far as `vector`.
    pub fn covers(&self, vector: &Vector) -> bool {
        vector.iter().all(|(device, sequence)| self.get(*device).head.sequence >= *sequence)
    }

    /// The next position to read in a log.
    pub fn cursor(&self, epoch: EpochId, device: DeviceId) -> u64 {
        self.cursors.get(&epoch).and_then(|logs| logs.get(&device)).copied().unwrap_or(0)
    }

    /// Changes anything but a device's head.
    pub fn edit(&mut self, tx: &mut Tx, device: DeviceId, edit: impl FnOnce(&mut Chain)) {
        let head = self.get(device).head;
        self.store(tx, device, edit);
        assert_eq!(self.get(device).head, head, "only `raise` moves a head, so none goes back");
    }

    fn store(&mut self, tx: &mut Tx, device: DeviceId, edit: impl FnOnce(&mut Chain)) {
        let chain = self.chains.entry(device).or_default();
        edit(chain);
        tx.put(Table::Chain.key(device), &(device, &*chain));
    }

    /// Raises a device's head. It never goes down.
    pub fn raise(&mut self, update: &mut Update, device: DeviceId, head: Head, seen_at: u64) {
        if head.sequence > self.get(device).head.sequence || !update.keeps_high_water {
            self.store(&mut update.tx, device, |chain| {
                (chain.head, chain.seen_at) = (head, seen_at)
            });
            update.heads.insert(device, head.sequence);
        }
    }

    /// Has every manifest of a device up to `sequence` published again, unless one has been.
    pub fn note_fork(&mut self, update: &mut Update, device: DeviceId, sequence: u64) {
        self.edit(&mut update.tx, device, |chain| chain.forked = sequence.max(chain.forked));
        (self.unchecked, update.standing_changed) = (true, true);
    }

    pub fn set_saved(&mut self, tx: &mut Tx, sequence: u64) {
        for done in self.saved + 1..=sequence {
            tx.remove(Table::Outbox.key(done));
        }
        self.saved = self.saved.max(sequence);
        tx.put(Table::Saved.key(()), &self.saved);
    }

    pub fn note_bridge(&mut self, tx: &mut Tx, up_to: u64) {
        self.bridged = self.bridged.max(up_to);
        tx.put(Table::Saved.key(BRIDGED), &self.bridged);
    }

    /// How much of this device's chain it may call saved.
    pub fn surely_saved(&self) -> u64 {
        self.stranded_after.unwrap_or(self.saved)
    }

    pub fn is_stranded(&self) -> bool {
        self.stranded_after.is_some()
    }

    /// Keeps what is queued from counting as saved, whatever comes to follow it.
    pub fn strand(&mut self, tx: &mut Tx) {
        tx.put(Table::Saved.key(true), self.stranded_after.get_or_insert(self.saved));
    }

    /// Notes that the stores hold every manifest of this device's that it knows.
    pub fn unstrand(&mut self, tx: &mut Tx) {
        self.stranded_after.take().inspect(|_| tx.remove(Table::Saved.key(true)));
    }

    fn note_carried(&mut self, tx: &mut Tx, manifest: (EpochId, Hash)) {
        self.carried.insert(manifest);
        tx.put(Table::Precautions.key((CARRIED, manifest)), &manifest);
    }

    pub fn forget_cursors(&mut self, tx: &mut Tx, open: &BTreeSet<EpochId>) {
        for manifest in self.carried.extract_if(.., |(epoch, _)| !open.contains(epoch)) {
            tx.remove(Table::Precautions.key((CARRIED, manifest)));
        }
        for (epoch, logs) in self.cursors.extract_if(.., |epoch, _| !open.contains(epoch)) {
            logs.keys().for_each(|device| tx.remove(Table::Cursor.key((epoch, *device))));
        }
    }
}
