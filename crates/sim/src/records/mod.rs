//! The stored formats, as the simulator knows them. Checkers and scenarios reach records only through
//! this module, so a new format changes nothing else.
//!
//! [`Records`] decodes all that honest machines ever put, with every key in hand. [`Forger`] signs
//! what they never would.

mod forge;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use bytes::Bytes;
use cranny_engine::VersionRef;
use cranny_format::{
    DeviceId, Hash, Name, Signed, StoreId, VaultId,
    chain::Commit,
    code::Kit,
    decode,
    document::{BlobId, UploadId},
    enrolment::Role,
    envelope::{Place, unwrap},
    epoch::{Epoch, EpochId, Grant},
    keys::DeviceKeys,
    link::LinkId,
    manifest::{Fact, LogEntry, Manifest, Vector},
    names::EpochKey,
    news::{DIGEST_SLOTS, LANES, ROUND_UP_SLOTS, VOLUME_SLOTS},
    pickup::{Anchor, Share},
    vault::{self, VaultKey},
};
pub use forge::Trick;
pub(crate) use forge::{Forger, Forgery};

use crate::{Ledger, MachineId, Mark};

/// How many unused numbers in a row end a series of names.
const LOOKAHEAD: usize = 4;

/// What leads to every key.
pub(crate) struct Sources {
    pub kit: Kit,
    pub anchors: Vec<Anchor>,
    /// The keys that thieves have enrolled.
    pub puppets: Vec<DeviceKeys>,
    pub thieves: BTreeSet<MachineId>,
}

/// Every epoch, and every log entry that an honest machine put.
#[derive(Default)]
pub(crate) struct Records {
    pub rotations: Vec<Rotation>,
    /// In the order in which they were first put.
    pub entries: Vec<Entry>,
    /// The key of each vault that any epoch names.
    vaults: BTreeMap<VaultId, VaultKey>,
    keys: BTreeMap<DeviceId, DeviceKeys>,
}

/// One epoch whose commit was sent.
pub(crate) struct Rotation {
    pub id: EpochId,
    pub issuer: DeviceId,
    /// Its place among its issuer's.
    pub number: u32,
    pub from: MachineId,
    pub ancestors: BTreeSet<EpochId>,
    pub commit: Name,
    pub homes: Vec<StoreId>,
    /// The roles that differ in it from those that their devices began with.
    pub roles: BTreeMap<DeviceId, Role>,
    /// The grants that lead others to it.
    pub grants: Vec<Name>,
    key: EpochKey,
}

/// One entry in a device's log.
pub(crate) struct Entry {
    pub name: Name,
    pub epoch: EpochId,
    pub position: u64,
    /// Who first put it, and when.
    pub from: MachineId,
    pub at: Duration,
    pub own: Statement,
    pub carried: Vec<Statement>,
}

/// One signed manifest.
pub(crate) struct Statement {
    pub hash: Hash,
    pub author: DeviceId,
    pub sequence: u64,
    pub epoch: EpochId,
    pub claims: Vec<Claim>,
    pub archive: Option<Archive>,
}

/// What a manifest tells its readers of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    Version {
        version: VersionRef,
        parents: Vec<VersionRef>,
        blobs: Vec<BlobId>,
    },
    Upload {
        upload: UploadId,
        blobs: u32,
    },
    /// That this blob of a bundle holds a small upload.
    Bundled(UploadId, BlobId),
    Release(UploadId),
    Drop(VersionRef),
    Free(UploadId),
    Enrol(DeviceId),
    Revoke(DeviceId),
    /// The same by a device that is no admin, which puts out only its owner's devices.
    RevokeOwn(DeviceId),
    Link(LinkId),
    /// That some of the move out of the epochs below this one is finished.
    Moved(EpochId),
}

/// A closing.
pub(crate) struct Archive {
    /// It stands in for the logs of this epoch's ancestors.
    pub below: EpochId,
    pub heads: Vector,
    /// Up to there it may lack manifests.
    pub forked: Vector,
    pub blobs: Vec<BlobId>,
}

impl Sources {
    pub fn is_honest(&self, machine: MachineId) -> bool {
        !self.thieves.contains(&machine)
    }
}

impl Records {
    pub fn read(ledger: &Ledger, sources: &Sources) -> Self {
        let reader = Reader { ledger, ignored: &sources.thieves };
        let keys = reader.all_keys(sources);
        let mut records = Self::default();
        // Honest devices write in a thief's epochs too.
        for (mark, Commit { epoch, .. }, number) in
            &(Reader { ledger, ignored: &BTreeSet::new() }).commits(sources, &keys)
        {
            let deeds = epoch.lending.deeds.iter().filter_map(|it| it.unverified().ok());
            let key = |vault| (vault, VaultKey::of(&sources.kit.secret, vault));
            records.vaults.extend(deeds.map(|deed| key(deed.vault)));
            records.rotations.push(Rotation::of(epoch, *number, mark.request.from, &keys));
            for device in keys.keys() {
                let log = reader.series(|at| epoch.stratum.key.log(*device, at));
                records.entries.extend(log.iter().filter_map(|(mark, it)| Entry::of(mark, it)));
            }
        }
        records.entries.sort_by_key(|entry| entry.at);
        Self { keys, ..records }
    }

    /// Every manifest in every entry.
    pub fn statements(&self) -> impl Iterator<Item = (&Entry, &Statement)> {
        self.entries.iter().flat_map(|entry| {
            entry.carried.iter().chain([&entry.own]).map(move |statement| (entry, statement))
        })
    }

    /// A line for each entry that a thief deleted or overwrote, with the stores on which it did.
    pub fn spoilings(&self, ledger: &Ledger, sources: &Sources) -> Vec<String> {
        let describe = |Mark { request, at, .. }: &Mark| {
            format!("{:?} on store {} at {:.3}", request.verb, request.store, at.as_secs_f64())
        };
        let lines = self.entries.iter().filter_map(|Entry { name, own, .. }| {
            let marks = ledger.of(*name).iter().filter(|it| !sources.is_honest(it.request.from));
            let acts = Vec::from_iter(marks.map(describe)).join(", ");
            (!acts.is_empty())
                .then(|| format!("spoiled {:?} #{}: {acts}", own.author, own.sequence))
        });
        lines.collect()
    }

    /// Each name that a blob can have in a vault, with its epoch.
    pub fn in_vaults(&self, blob: BlobId) -> impl Iterator<Item = (Name, &Rotation)> {
        self.rotations.iter().flat_map(move |epoch| {
            self.vaults.values().map(move |key| (key.blob(epoch.id, blob).name, epoch))
        })
    }

    /// Every name that a blob can have.
    pub fn names_of(&self, blob: BlobId) -> impl Iterator<Item = Name> {
        let common = self.rotations.iter().map(move |epoch| epoch.blob(blob));
        common.chain(self.in_vaults(blob).map(|(name, _)| name))
    }

    /// The blob in a file of a device's escrow.
    pub fn deposited(&self, device: DeviceId, file: Name, sealed: Bytes) -> Option<BlobId> {
        let plain = self.keys.get(&device)?.deposit(file).open_bytes(sealed).ok()?;
        decode::<(BlobId, (StoreId, Name), Bytes)>(&plain).ok().map(|(blob, ..)| blob)
    }

    /// Whether the epoch `later` follows `earlier`.
    pub fn follows(&self, later: EpochId, earlier: EpochId) -> bool {
        self.rotations.iter().any(|it| it.id == later && it.ancestors.contains(&earlier))
    }
}

impl fmt::Display for Records {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let short = |epoch: &EpochId| format!("{}/{:02x}", epoch.depth, epoch.tag[0]);
        for Rotation { id, issuer, number, from, ancestors, .. } in &self.rotations {
            let (id, after) = (short(id), Vec::from_iter(ancestors.iter().map(short)).join(" "));
            writeln!(f, "epoch {id}: number {number} of {issuer:?} on node {from}, after {after}")?;
        }
        for (entry, Statement { hash, author, sequence, claims, archive, .. }) in self.statements()
        {
            let (at, epoch) = (entry.at.as_secs_f64(), short(&entry.epoch));
            let how = if *hash == entry.own.hash { "puts" } else { "carries" };
            let claims = Vec::from_iter(claims.iter().map(Claim::to_string)).join(", ");
            let closes = archive.as_ref().map(|it| (short(&it.below), &it.heads));
            write!(
                f,
                "entry {at:.3}: node {} in {epoch} at {} {how} ",
                entry.from, entry.position
            )?;
            writeln!(f, "{author:?} #{sequence} {hash:?} [{claims}] {closes:?}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let short = |upload: &UploadId| format!("{:02x}{:02x}", upload.nonce[0], upload.nonce[1]);
        match self {
            Self::Version { version, parents, .. } => {
                write!(
                    f,
                    "version {:?} of {:?}",
                    version.id,
                    Vec::from_iter(parents.iter().map(|it| it.id))
                )
            }
            Self::Upload { upload, .. } => write!(f, "upload {}", short(upload)),
            Self::Bundled(member, blob) => {
                write!(f, "{} into {}", short(member), short(&blob.upload))
            }
            Self::Release(upload) => write!(f, "release {}", short(upload)),
            Self::Free(upload) => write!(f, "free {}", short(upload)),
            Self::Drop(version) => write!(f, "drop {:?}", version.id),
            other => write!(f, "{other:?}"),
        }
    }
}

impl Rotation {
    pub fn marker(&self) -> Name {
        self.key.marker().name
    }

    fn of(
        epoch: &Epoch,
        number: u32,
        from: MachineId,
        keys: &BTreeMap<DeviceId, DeviceKeys>,
    ) -> Self {
        let (issuer, key) = (epoch.issuer, epoch.stratum.key.clone());

        let grant = |to: &DeviceKeys| {
            Some(keys.get(&issuer)?.pair(&to.identity()).grant(issuer, to.id(), number))
        };
        Self {
            homes: epoch.stratum.homes.clone(),
            id: epoch.id(),
            issuer,
            number,
            from,
            ancestors: epoch.ancestors.iter().map(|stratum| stratum.id).collect(),
            commit: key.commit().name,
            roles: epoch.stratum.roles.clone(),
            grants: keys.values().filter(|to| to.id() != issuer).filter_map(grant).collect(),
            key,
        }
    }

    /// The name of a blob in this epoch.
    pub fn blob(&self, blob: BlobId) -> Name {
        self.key.blob(blob).name
    }

    /// Whether the epoch's key alone gives this name.
    pub fn is_fixture(&self, name: Name) -> bool {
        let key = &self.key;
        let lanes = (0..LANES).flat_map(|lane| {
            let round_ups = (0..ROUND_UP_SLOTS).map(move |slot| key.round_up(lane, slot));
            (0..DIGEST_SLOTS)
                .map(move |slot| key.digest(lane, slot))
                .chain(round_ups)
                .chain([key.board(lane)])
        });
        let hints = [key.bell(), key.slow_flag(), key.knock(), key.spare_closing()];
        let mut places = [key.commit(), key.full_commit(), key.marker()]
            .into_iter()
            .chain(hints)
            .chain(lanes)
            .chain((0..VOLUME_SLOTS).map(|slot| key.volume(slot)))
            .chain((0..=u8::MAX).map(|group| key.group_bell(group)));
        places.any(|place| place.name == name)
    }
}

impl Entry {
    fn of(mark: &Mark, entry: &LogEntry) -> Option<Self> {
        let Manifest { epoch, position, .. } = entry.manifest.unverified().ok()?;
        Some(Self {
            name: mark.request.name,
            epoch,
            position,
            from: mark.request.from,
            at: mark.at,
            own: Statement::of(&entry.manifest)?,
            carried: entry.carried.iter().filter_map(Statement::of).collect(),
        })
    }
}

impl Statement {
    fn of(signed: &Signed<Manifest>) -> Option<Self> {
        let Manifest { author, sequence, epoch, facts, closing, .. } = signed.unverified().ok()?;
        let mut claims: Vec<_> = facts.iter().filter(|it| it.is_valid()).flat_map(claims).collect();
        let archive = closing.map(|closing| {
            let mut blobs = Vec::new();
            for upload in closing.layers.iter().flat_map(|layer| &layer.uploads) {
                let count = upload.blobs.len() as u32;
                claims.push(Claim::Upload { upload: upload.id, blobs: count });
                blobs.extend((0..count).map(|index| upload.id.blob(index)));
            }
            let heads = closing.heads.iter().map(|(device, head)| (*device, head.sequence));
            Archive {
                below: closing.below,
                heads: heads.collect(),
                forked: closing.forked.clone(),
                blobs,
            }
        });
        Some(Self { hash: signed.hash(), author, sequence, epoch, claims, archive })
    }
}

impl Archive {
    /// Whether it holds a manifest, or another of the same number.
    pub fn covers(&self, statement: &Statement) -> bool {
        self.heads.get(&statement.author).is_some_and(|head| statement.sequence <= *head)
    }
}

fn claims(fact: &Fact) -> Vec<Claim> {
    match fact {
        Fact::Version(version) => {
            let (doc, content) = (version.doc, version.content().into_iter());
            vec![Claim::Version {
                version: VersionRef { doc, id: version.id },
                parents: version.parents.iter().map(|id| VersionRef { doc, id: *id }).collect(),
                blobs: content.flat_map(|it| &it.chunks).flat_map(|chunk| chunk.blobs()).collect(),
            }]
        }
        Fact::Reserve { upload, blobs, .. } => {
            vec![Claim::Upload { upload: *upload, blobs: *blobs }]
        }
        Fact::Upload(it) => vec![Claim::Upload { upload: it.id, blobs: it.blobs.len() as u32 }],
        Fact::Copied { upload, .. } => vec![Claim::Upload { upload: *upload, blobs: 0 }],
        Fact::Vault(_, vault::Statement::Shelving(spans)) => spans
            .iter()
            .map(|(upload, at)| Claim::Upload { upload: *upload, blobs: at.end })
            .collect(),
        Fact::Bundle(it) => it.slots().map(|(id, slot)| Claim::Bundled(id, slot.blob())).collect(),
        Fact::Release(upload) => vec![Claim::Release(*upload)],
        Fact::Freed { upload, .. } => vec![Claim::Free(*upload)],
        Fact::Drop { versions, .. } => {
            versions.iter().map(|&(doc, id)| Claim::Drop(VersionRef { doc, id })).collect()
        }
        Fact::Enrol(joiner) => vec![Claim::Enrol(joiner.identity.id())],
        Fact::Revoke(revocations) => revocations.keys().copied().map(Claim::Revoke).collect(),
        Fact::Progress { below, moves: true, .. } | Fact::Cleared { below, moves: true } => {
            vec![Claim::Moved(*below)]
        }
        Fact::Share(shared) => vec![Claim::Link(shared.id)],
        _ => Vec::new(),
    }
}

struct Reader<'a> {
    ledger: &'a Ledger,
    /// The machines whose puts it passes over.
    ignored: &'a BTreeSet<MachineId>,
}

impl<'a> Reader<'a> {
    /// Each different record that was put at a place, with its first put.
    fn open<T: PartialEq + serde::de::DeserializeOwned>(&self, at: &Place) -> Vec<(&'a Mark, T)> {
        let mut found: Vec<(&Mark, T)> = Vec::new();
        for mark in
            self.ledger.of(at.name).iter().filter(|it| !self.ignored.contains(&it.request.from))
        {
            let is_new = |bytes: &_| found.iter().all(|(it, _)| it.record.as_ref() != Some(bytes));
            let record = mark.record.clone().filter(is_new).and_then(|it| at.open(it).ok());
            let record = record.filter(|record| found.iter().all(|(_, known)| known != record));
            found.extend(record.map(|record| (mark, record)));
        }
        found
    }

    /// The same for each place of a numbered series.
    fn series<T: PartialEq + serde::de::DeserializeOwned>(
        &self,
        place: impl Fn(u64) -> Place,
    ) -> Vec<(&'a Mark, T)> {
        let (mut found, mut unused) = (Vec::new(), 0);
        for number in 0.. {
            let records = self.open(&place(number));
            unused = if records.is_empty() { unused + 1 } else { 0 };
            found.extend(records);
            if unused == LOOKAHEAD {
                break;
            }
        }
        found
    }

    fn all_keys(&self, sources: &Sources) -> BTreeMap<DeviceId, DeviceKeys> {
        let devices = sources.anchors.iter().filter_map(|anchor| self.keys(anchor));
        let others =
            sources.puppets.iter().cloned().chain([DeviceKeys::new(sources.kit.secret.clone())]);
        devices.chain(others).map(|keys| (keys.id(), keys)).collect()
    }

    /// Every epoch whose commit was sent, with the number of its first grant. The kit gets each.
    fn commits(
        &self,
        sources: &Sources,
        keys: &BTreeMap<DeviceId, DeviceKeys>,
    ) -> Vec<(&'a Mark, Commit, u32)> {
        let (kit, mut commits) = (DeviceKeys::new(sources.kit.secret.clone()), Vec::new());
        for issuer in keys.values() {
            let (pair, mut unused) = (kit.pair(&issuer.identity()), 0);
            for number in 1.. {
                let name = pair.grant(issuer.id(), kit.id(), number);
                let puts = self.ledger.of(name);
                unused = if puts.is_empty() { unused + 1 } else { 0 };
                if unused == LOOKAHEAD {
                    break;
                }
                for wrapped in BTreeSet::from_iter(puts.iter().filter_map(|it| it.record.as_ref()))
                {
                    let grant =
                        unwrap::<Signed<Grant>>(&kit, name, wrapped).and_then(|it| it.unverified());
                    let found = grant.ok().and_then(|it| {
                        self.open::<Commit>(&it.offer.key.commit()).into_iter().next()
                    });
                    if let Some((mark, commit)) = found {
                        commits
                            .retain(|(_, known, _): &(_, Commit, _)| known.epoch != commit.epoch);
                        commits.push((mark, commit, number));
                    }
                }
            }
        }
        commits
    }

    fn keys(&self, Anchor { ticket, unwrap_key, .. }: &Anchor) -> Option<DeviceKeys> {
        let homes = ticket.homes.len();
        let shares = (0..homes).flat_map(|at| self.open::<Share>(&ticket.share(at, unwrap_key)));
        let shares: Vec<_> = shares.map(|(_, share)| share).collect();
        Share::combine(&shares, homes).ok().map(DeviceKeys::new)
    }
}
