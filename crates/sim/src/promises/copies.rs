//! No deletion takes the last copy of a blob that a saved file needs.
//!
//! It goes by what users were told and what was ever signed, and by no engine's records. A piece counts
//! in any epoch, in any bundle that was made of the blob, and in a device's escrow.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use cranny_engine::VersionRef;
use cranny_format::{Name, document::BlobId};

use super::{demand, leftovers::tell_writes};
use crate::{
    Cluster, Mark, Request, Verb,
    records::{Claim, Records},
};

/// What the records said when they were last read. That is too slow to do for each deletion.
#[derive(Default)]
struct Index {
    records: Records,
    read_at: Duration,
    /// How many writes had been saved.
    saved: usize,
    blobs: BTreeMap<Name, BlobId>,
    users: BTreeMap<BlobId, BTreeSet<VersionRef>>,
    /// The blobs of bundles that hold each member.
    bundles: BTreeMap<BlobId, BTreeSet<BlobId>>,
}

impl Cluster {
    /// Checks each deletion from now on. Whatever else destroys content goes unnoticed here.
    pub fn guard_last_copies(&self) {
        let (cluster, mut index) = (self.clone(), Index::default());
        self.world().watch_deletions(move |request| index.check(&cluster, request));
    }
}

impl Index {
    fn read(cluster: &Cluster) -> Self {
        let sources = cluster.history().sources();
        let records = cluster.world().with_ledger(|ledger| Records::read(ledger, &sources));
        let (mut index, mut known) = (Self::default(), BTreeSet::new());
        for claim in records.statements().flat_map(|(_, it)| &it.claims) {
            match claim {
                Claim::Version { version, blobs, .. } => {
                    blobs
                        .iter()
                        .for_each(|it| _ = index.users.entry(*it).or_default().insert(*version));
                }
                Claim::Upload { upload, blobs } => {
                    known.extend((0..*blobs).map(|at| upload.blob(at)))
                }
                Claim::Bundled(member, blob) => {
                    index.bundles.entry(member.blob(0)).or_default().insert(*blob);
                }
                _ => {}
            }
        }
        for blob in known {
            index.blobs.extend(records.names_of(blob).map(|name| (name, blob)));
        }
        Self {
            records,
            read_at: cluster.world().now(),
            saved: cluster.history().saved.len(),
            ..index
        }
    }

    fn check(&mut self, cluster: &Cluster, request: Request) {
        let (world, name) = (cluster.world(), request.name);
        let is_put = |mark: &&Mark| mark.request.verb == Verb::Put;
        let first = world.with_ledger(|it| it.of(name).iter().find(is_put).cloned());
        let Some(first) = first.filter(|it| it.record.is_none() && !is_stored(cluster, name))
        else {
            return;
        };
        // A blob is put only after its epoch and its reservation.
        let is_current = self.saved == cluster.history().saved.len()
            && (self.blobs.contains_key(&name) || first.at < self.read_at);
        if is_current && self.lost_with(cluster, name).is_none() {
            return;
        }
        *self = Self::read(cluster);
        let lost = self.lost_with(cluster, name);
        demand!(
            Retention,
            lost.is_none(),
            "node {} deleted the last copy of a blob of {lost:?}: {}",
            request.from,
            tell_writes(world, name)
        );
    }

    /// A saved file that nobody has changed, and that lacks the blob of this name or one of its members.
    fn lost_with(&self, cluster: &Cluster, name: Name) -> Option<VersionRef> {
        let deleted = *self.blobs.get(&name)?;
        let members = self.bundles.iter().filter(|(_, it)| it.contains(&deleted)).map(|it| *it.0);
        members.chain([deleted]).find_map(|blob| {
            let is_kept = |version: &&VersionRef| {
                let history = cluster.history();
                let write = history.writes.get(version);
                write.is_some_and(|it| it.saved_at.is_some() && it.children.is_empty())
            };
            let user = self.users.get(&blob)?.iter().find(is_kept)?;
            let holders =
                Vec::from_iter(self.bundles.get(&blob).into_iter().flatten().chain([&blob]));
            let mut names = holders.iter().flat_map(|it| self.records.names_of(**it));
            let has_copy = names.any(|it| is_stored(cluster, it))
                || self.in_escrow(cluster).any(|it| holders.contains(&&it));
            (!has_copy).then_some(*user)
        })
    }

    fn in_escrow(&self, cluster: &Cluster) -> impl Iterator<Item = BlobId> {
        cluster.nodes().into_iter().flat_map(move |node| {
            let files = node.machine().with_disk(|disk| disk.deposits.clone());
            files.into_iter().filter_map(move |(file, sealed)| {
                self.records.deposited(node.device()?, file, Bytes::from(sealed))
            })
        })
    }
}

fn is_stored(cluster: &Cluster, name: Name) -> bool {
    cluster.world().stores().iter().any(|store| store.peek(name).is_some())
}
