//! Reads the real program's manifests out of the stores' logs.
//!
//! The logs keep the encrypted records. With a member's keys they show what each device wrote and
//! when the stores had it, without taking the program's word for either.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::File,
    io::{BufRead, BufReader},
    path::PathBuf,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use cranny_crack::{Loot, Reach, StolenHome};
use cranny_format::{
    DeviceId, Name, Signed,
    chain::Commit,
    enrolment::Enrolment,
    envelope::Place,
    epoch::Epoch,
    former,
    keys::ContentKey,
    manifest::{self, LogEntry, Manifest},
    names::EpochKey,
};
use cranny_store::server::{LogLine, Op};
use serde::de::DeserializeOwned;
use tokio::task::{block_in_place, spawn_blocking};

use super::{Store, rig::Rig};
use crate::{
    host::protocol::device_number,
    record::{self, Entry, Fact, Micros, Version, Who},
    trace::{DeviceNo, StoreNo},
};

/// A log has ended once this many positions in a row were never put.
const GAP_MAX: usize = 8;

/// What the stores' logs hold.
#[derive(Default)]
struct Tap {
    /// Every record that a store took, even if it was replaced or deleted later.
    puts: HashMap<Name, Vec<Put>>,
    /// The gets that revoked devices were served.
    gets: Vec<Entry>,
}

struct Put {
    store: StoreNo,
    arrived: Micros,
    durable: Micros,
    bytes: Bytes,
}

/// One manifest, wherever it was put or carried.
struct Sighted {
    manifest: Manifest,
    first_put: Micros,
    /// When each store first had it.
    stores: BTreeMap<StoreNo, Micros>,
}

impl Rig {
    /// The key under which the space hashes content.
    pub(super) async fn content_key(&self) -> Result<ContentKey> {
        let keys = self.epoch_keys([self.trace.setup.founder()]).await?;
        let epoch = self.tap().await?.epochs(&keys).next();
        Ok(epoch.context("the stores' logs hold no commit")?.settings.content_key)
    }

    /// Adds every manifest with versions to the record, and the revoked devices' gets.
    pub(super) async fn record_manifests(&self) -> Result<()> {
        // One member may have missed a rotation.
        let members = self.devices().filter(|device| self.is_in_service(*device));
        let members: Vec<_> = members.collect();
        let keys =
            self.epoch_keys(members.first().into_iter().chain(members.last()).copied()).await?;
        let tap = self.tap().await?;
        let quorum = self.trace.setup.first_stores().min(2) as usize;
        let facts = block_in_place(|| tap.manifests(&keys, quorum));
        for Entry { t, fact } in facts.into_iter().chain(tap.gets) {
            self.record.add_at(t, fact);
        }
        Ok(())
    }

    /// The epoch keys that these devices' disks lead to.
    async fn epoch_keys(
        &self,
        devices: impl IntoIterator<Item = DeviceNo>,
    ) -> Result<Vec<EpochKey>> {
        let (connector, mut keys) = (cranny_store::Connector::direct(), BTreeMap::new());
        for home in devices.into_iter().map(|device| self.disk(device).home()).collect::<Vec<_>>() {
            let (copy, mut loot) =
                (spawn_blocking(move || StolenHome::copy(&home, None)), Vec::new());
            copy.await??.crack(&mut loot, &connector, Reach::Keys).await;
            let found = loot.iter().flat_map(Loot::epoch_keys);
            keys.extend(found.map(|key| (key.commit().name, key.clone())));
        }
        Ok(keys.into_values().collect())
    }

    async fn tap(&self) -> Result<Tap> {
        let logs: Vec<_> = self.stores.iter().map(Store::log).collect();
        let targets = self.trace.targets();
        spawn_blocking(move || Tap::read(&logs, &targets)).await?
    }
}

impl Tap {
    fn read(logs: &[PathBuf], targets: &BTreeSet<DeviceNo>) -> Result<Self> {
        let mut tap = Self::default();
        for (store, log) in (0..).zip(logs) {
            for line in BufReader::new(File::open(log)?).split(b'\n') {
                // A store that is killed in mid-line had not answered that request.
                if let Ok(line) = serde_json::from_slice(&line?) {
                    tap.add(store, line, targets);
                }
            }
        }
        Ok(tap)
    }

    fn add(&mut self, store: StoreNo, line: LogLine, targets: &BTreeSet<DeviceNo>) {
        let (Ok(name), 200..300) = (line.name.parse::<Name>(), line.status) else { return };
        let (arrived, durable) = (line.at_us as Micros, line.done_us as Micros);
        if let Some(bytes) = line.bytes_put() {
            let put = Put { store, arrived, durable, bytes: bytes.into() };
            self.puts.entry(name).or_default().push(put);
        } else if let (Op::Get, Some(Who::Device(device))) = (line.op, Who::from_label(&line.who))
            && targets.contains(&device)
        {
            let fact = Fact::Requested { device, store, name: record::id(&name.0) };
            self.gets.push(Entry { t: arrived, fact });
        }
    }

    /// Each record that was put at a place.
    fn open<T: DeserializeOwned>(&self, place: Place) -> impl Iterator<Item = (&Put, T)> {
        let puts = self.puts.get(&place.name).into_iter().flatten();
        puts.filter_map(move |put| Some((put, place.open(put.bytes.clone()).ok()?)))
    }

    fn epochs(&self, keys: &[EpochKey]) -> impl Iterator<Item = Epoch> {
        let commits = keys.iter().flat_map(|key| self.open::<Commit>(key.commit()));
        let former = keys.iter().flat_map(|key| self.open::<Signed<former::Epoch>>(key.commit()));
        let former = former.filter_map(|(_, signed)| Some(signed.unverified().ok()?.terms()));
        commits.map(|(_, commit)| commit.epoch).chain(former)
    }

    /// Every log entry that was put for a device, in any epoch.
    fn log(&self, keys: &[EpochKey], device: DeviceId) -> Vec<(&Put, LogEntry)> {
        let mut entries = Vec::new();
        for key in keys {
            let (mut position, mut gap) = (0, 0);
            while gap < GAP_MAX {
                let before = entries.len();
                entries.extend(self.open(key.log(device, position)));
                (position, gap) = (position + 1, if entries.len() > before { 0 } else { gap + 1 });
            }
        }
        entries
    }

    /// Says of each manifest with versions when it was first put, and when `quorum` stores had it.
    fn manifests(&self, keys: &[EpochKey], quorum: usize) -> Vec<Entry> {
        let mut unread: Vec<Enrolment> = self.epochs(keys).flat_map(|epoch| epoch.roots).collect();
        let (mut numbers, mut sighted) = (BTreeMap::new(), BTreeMap::new());
        while let Some(Enrolment { identity, profile, .. }) = unread.pop() {
            if numbers.insert(identity.id(), device_number(&profile.device)).is_some() {
                continue;
            }
            for (put, entry) in self.log(keys, identity.id()) {
                for signed in entry.carried.iter().chain([&entry.manifest]) {
                    let Ok(manifest) = signed.unverified() else { continue };
                    unread.extend(manifest.facts.iter().filter_map(|fact| match fact {
                        manifest::Fact::Enrol(enrolment) => Some(Enrolment::clone(enrolment)),
                        _ => None,
                    }));
                    let new = Sighted { manifest, first_put: put.arrived, stores: BTreeMap::new() };
                    sighted.entry(signed.hash()).or_insert(new).add(put);
                }
            }
        }
        let facts = |one: Sighted| Some(one.facts((*numbers.get(&one.manifest.author)?)?, quorum));
        sighted.into_values().filter_map(facts).flatten().collect()
    }
}

impl Sighted {
    fn add(&mut self, put: &Put) {
        self.first_put = self.first_put.min(put.arrived);
        let had = self.stores.entry(put.store).or_insert(put.durable);
        *had = put.durable.min(*had);
    }

    fn facts(&self, device: DeviceNo, quorum: usize) -> Vec<Entry> {
        let versions = self.manifest.facts.iter().filter_map(|fact| match fact {
            manifest::Fact::Version(version) => Some(Version {
                id: record::id(&version.id.0),
                parents: version.parents.iter().map(|parent| record::id(&parent.0)).collect(),
                path: version.node.as_ref().map(|node| node.path.clone()),
                content: version.content().map(|content| record::id(&content.hash.0)),
                size: version.content().map_or(0, |content| content.size()),
            }),
            _ => None,
        });
        let (versions, sequence) = (versions.collect::<Vec<_>>(), self.manifest.sequence as u32);
        if versions.is_empty() {
            return Vec::new();
        }
        let mut times: Vec<_> = self.stores.values().copied().collect();
        times.sort_unstable();
        let authored =
            Entry { t: self.first_put, fact: Fact::Authored { device, sequence, versions } };
        let landed =
            times.get(quorum - 1).map(|&t| Entry { t, fact: Fact::Landed { device, sequence } });
        [authored].into_iter().chain(landed).collect()
    }
}
