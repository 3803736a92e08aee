//! The names that a thief or a twin spoiled, and what only those named.
//!
//! All of it is read from the stores' ledger. An attack that missed a record excuses nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_engine::VersionRef;
use cranny_format::{
    DeviceId, Hash, Name,
    document::{BlobId, UploadId},
    enrolment::Role,
    epoch::EpochId,
};

use super::Excuse::{self, *};
use crate::{
    Ledger, MachineId, Mark, Verb, World,
    cluster::history::History,
    records::{Archive, Claim, Entry, Records, Rotation, Statement},
};

/// The end of what has not been mended.
pub(super) const NEVER: Duration = Duration::MAX;

/// What has been spoiled so far.
#[derive(Default)]
pub(crate) struct Harm {
    records: Records,
    /// The device that each machine runs.
    devices: BTreeMap<MachineId, DeviceId>,
    /// When an honest machine first put each name.
    first_puts: BTreeMap<Name, Duration>,
    /// The names that a thief then deleted or overwrote, before its `done`.
    touched: BTreeSet<Name>,
    /// The log entries that one copy of a device put, and another took for its own litter.
    cut_by_twins: BTreeSet<Name>,
    /// The devices under whose numbers a thief may have signed other manifests.
    impersonated: BTreeSet<DeviceId>,
    manifests: BTreeMap<Hash, Hidden>,
    enrolments: BTreeMap<DeviceId, Hidden>,
}

/// Why, and for how long, a reader that lacked a manifest could not get it.
#[derive(Clone, Copy)]
pub(super) struct Hidden {
    pub excuse: Excuse,
    /// When it was published again.
    pub until: Duration,
    /// Whether an archive that held it was spoiled. Its author has no copy then.
    pub with_archive: bool,
}

/// A closing, and whether it can be read.
struct Closing<'a> {
    archive: &'a Archive,
    at: Duration,
    is_intact: bool,
}

impl History {
    /// Works the harm out, unless the stores have taken no write since the last time.
    pub(super) fn harm(&self, world: &World) -> Arc<Harm> {
        let mut cache = self.harm.lock();
        if !self.strikes.is_empty() || !self.cloned.is_empty() {
            world.with_ledger(|ledger| {
                if cache.0 != ledger.count() {
                    *cache = (ledger.count(), Arc::new(Harm::assess(ledger, self)));
                }
            });
        }
        cache.1.clone()
    }
}

impl Harm {
    fn assess(ledger: &Ledger, history: &History) -> Self {
        let sources = history.sources();
        let (records, is_honest) = (Records::read(ledger, &sources), |it| sources.is_honest(it));
        let mut harm = Self {
            records,
            devices: history.devices.clone(),
            impersonated: history.impersonated.clone(),
            ..Self::default()
        };
        let thieves: BTreeSet<_> = history.harmful_strikes().map(|strike| strike.from).collect();
        for (name, marks) in ledger.all() {
            let is_put = |it: &Mark| it.request.verb == Verb::Put && is_honest(it.request.from);
            let Some(first) = marks.iter().position(is_put) else { continue };
            harm.first_puts.insert(name, marks[first].at);
            // A script removes a name where a thief or a twin would have.
            if ledger.was_removed(name)
                || marks[first..].iter().any(|mark| thieves.contains(&mark.request.from))
            {
                harm.touched.insert(name);
            }
        }
        harm.cut_by_twins = harm.find_cuts_by_twins(ledger, history);
        // A carrier counts only once its own enrolment is known to be within reach.
        let mut carriers = BTreeSet::new();
        loop {
            (harm.manifests, harm.enrolments) = harm.trace(&carriers);
            let authors = harm.records.entries.iter().map(|entry| entry.own.author);
            let known = authors.filter(|id| harm.enrolment(*id).is_none_or(|it| it.until != NEVER));
            let count = carriers.len();
            carriers.extend(known);
            if carriers.len() == count {
                break;
            }
        }
        harm
    }

    /// Whether a thief spoiled what an honest machine had put at a name.
    pub(super) fn is_touched(&self, name: Name) -> bool {
        self.touched.contains(&name)
    }

    /// What hid a device's enrolment.
    pub(super) fn enrolment(&self, device: DeviceId) -> Option<Hidden> {
        self.enrolments.get(&device).copied()
    }

    /// Whether one of a device's manifests is hidden, and nobody has published it again.
    pub(super) fn hides_for_good_a_manifest_of(&self, device: DeviceId) -> bool {
        self.hidden().any(|(it, hidden)| it.author == device && hidden.until == NEVER)
    }

    /// What hid a manifest with such a claim the longest.
    pub(super) fn claim(&self, fits: impl Fn(DeviceId, &Claim) -> bool) -> Option<Hidden> {
        let hidden = self.hidden().filter(|(it, _)| it.claims.iter().any(|c| fits(it.author, c)));
        hidden.map(|(_, hidden)| hidden).max_by_key(|hidden| hidden.until)
    }

    /// What hid the manifest of a version.
    pub(super) fn version(&self, wanted: VersionRef) -> Option<Hidden> {
        self.claim(|_, claim| matches!(claim, Claim::Version { version, .. } if *version == wanted))
    }

    /// What kept a move from learning of the object at a name, with the author of that record.
    pub(super) fn unrecorded(&self, name: Name) -> Option<(Hidden, DeviceId)> {
        let entries = self.records.entries.iter().filter(|entry| entry.name == name);
        let entries: Vec<_> = entries.map(|entry| entry.own.hash).collect();
        let is_named = |blob| {
            self.records.rotations.iter().any(|it| it.blob(blob) == name)
                || self.records.in_vaults(blob).any(|(it, _)| it == name)
        };
        let upload = self.uploads().find(|blob| is_named(*blob)).map(|blob| blob.upload);
        let names_it = |statement: &Statement| {
            let uploads =
                |it: &Claim| matches!(it, Claim::Upload { upload: id, .. } if Some(*id) == upload);
            entries.contains(&statement.hash) || statement.claims.iter().any(uploads)
        };
        let missed = self.missed().filter(|(statement, _)| names_it(statement));
        missed.map(|(statement, hidden)| (hidden, statement.author)).max_by_key(|it| it.0.until)
    }

    fn lies_in(&self, name: Name, epoch: &Rotation) -> bool {
        epoch.is_fixture(name)
            || self.records.entries.iter().any(|it| (it.name, it.epoch) == (name, epoch.id))
            || self.uploads().any(|blob| epoch.blob(blob) == name)
    }

    /// Whether a name lies in an epoch that `later` follows.
    pub(super) fn lies_below(&self, name: Name, later: EpochId) -> bool {
        let mut epochs = self.records.rotations.iter();
        epochs.any(|it| self.records.follows(later, it.id) && self.lies_in(name, it))
    }

    /// What hides the epoch that a name lies in.
    pub(super) fn in_lost_epoch(&self, name: Name) -> Option<Excuse> {
        let closings = self.closings();
        let rotations = self.records.rotations.iter();
        // No admin takes up the epoch of an issuer that it cannot find enrolled.
        let unvouched = |it: &Rotation| self.enrolment(it.issuer).filter(|it| it.until == NEVER);
        let cause = |it| self.lost_epoch(it, &closings).or(unvouched(it).map(|it| it.excuse));
        let mut lost = rotations.filter_map(|it| Some((it, cause(it)?)));
        lost.find(|(rotation, _)| self.lies_in(name, rotation)).map(|(_, excuse)| excuse)
    }

    /// Whether the way to an epoch is erased or overwritten.
    pub(super) fn is_lost(&self, epoch: EpochId) -> bool {
        let (closings, mut rotations) = (self.closings(), self.records.rotations.iter());
        rotations.any(|it| it.id == epoch && self.lost_epoch(it, &closings).is_some())
    }

    /// Whether a thief has left an epoch, a closing or an enrolment out of reach.
    pub(super) fn has_cut_the_way(&self) -> bool {
        let (closings, mut rotations) = (self.closings(), self.records.rotations.iter());
        let archived = self.manifests.values().filter(|hidden| hidden.with_archive);
        let mut hidden = archived.chain(self.enrolments.values());
        rotations.any(|it| self.lost_epoch(it, &closings) == Some(ErasedRecord))
            || hidden.any(|it| (it.excuse, it.until) == (ErasedRecord, NEVER))
    }

    /// The uploads that hold a version's content.
    pub(super) fn uploads_of(&self, wanted: VersionRef) -> BTreeSet<UploadId> {
        let claims = self.records.statements().flat_map(|(_, statement)| &statement.claims);
        let blobs = claims.flat_map(|claim| match claim {
            Claim::Version { version, blobs, .. } if *version == wanted => &blobs[..],
            _ => &[],
        });
        self.with_holders(&Vec::from_iter(blobs.copied())).iter().map(|blob| blob.upload).collect()
    }

    /// These blobs, and those of the bundles that have held them.
    fn with_holders(&self, blobs: &[BlobId]) -> Vec<BlobId> {
        let claims = self.records.statements().flat_map(|(_, statement)| &statement.claims);
        let holders = claims.filter_map(|claim| match *claim {
            Claim::Bundled(member, holder) => blobs.contains(&member.blob(0)).then_some(holder),
            _ => None,
        });
        blobs.iter().copied().chain(holders).collect()
    }

    /// What destroyed a version's content, or kept the move and the compactors from knowing of it.
    pub(super) fn content(&self, wanted: VersionRef) -> Option<Excuse> {
        let (entry, statement, blobs) = self.records.statements().find_map(|(entry, it)| {
            it.claims.iter().find_map(|claim| match claim {
                Claim::Version { version, blobs, .. } if *version == wanted => {
                    Some((entry, it, blobs))
                }
                _ => None,
            })
        })?;
        let blobs = &self.with_holders(blobs);
        let is_needed = |id: &_| blobs.iter().any(|blob| blob.upload == *id);
        let names_it = |other: &Statement| {
            let uploads =
                |it: &Claim| matches!(it, Claim::Upload { upload, .. } if is_needed(upload));
            other.hash == statement.hash || other.claims.iter().any(uploads)
        };
        let closings = self.closings();
        let spoiled = blobs.iter().find_map(|blob| {
            let (name, epoch) = self.last_place(*blob)?;
            let in_vault = self.last_used(self.records.in_vaults(*blob)).map(|(name, _)| name);
            let touched = [name].into_iter().chain(in_vault).any(|name| self.is_touched(name));
            let touched = touched.then_some(ThiefTouched);
            touched.or_else(|| self.lost_epoch(epoch, &closings))
        });
        // A copy gives up its twin's reservations, and its view lets go of chunks that the twin reuses.
        let twins = self.records.entries.iter();
        let twins =
            twins.filter(|it| it.own.author == statement.author && self.are_twins(it, entry));
        let mut twins_claims = twins.flat_map(|it| &it.own.claims);
        let is_freed = |it: &Claim| matches!(it, Claim::Drop(version) if version.doc == wanted.doc);
        let is_released = twins_claims.clone().next().is_some()
            && self.records.statements().any(|(_, it)| it.claims.iter().any(is_freed))
            || twins_claims.any(|it| matches!(it, Claim::Release(upload) if is_needed(upload)));
        spoiled
            .or_else(|| self.missed().find(|(it, _)| names_it(it)).map(|(_, it)| it.excuse))
            .or(is_released.then_some(TwinUnaware))
    }

    /// Finds the hidden manifests. A chain is hidden from its first gap on, and with its enrolment.
    fn trace(
        &self,
        carriers: &BTreeSet<DeviceId>,
    ) -> (BTreeMap<Hash, Hidden>, BTreeMap<DeviceId, Hidden>) {
        let closings = self.closings();
        let mut holders = BTreeMap::<Hash, Vec<_>>::new();
        let mut chains = Vec::<(DeviceId, BTreeMap<u64, BTreeMap<Hash, &Statement>>)>::new();
        let is_heard = |(entry, it): &(&Entry, &Statement)| match entry.own.author == it.author {
            true => !self.is_dated_back(entry, it),
            false => carriers.contains(&entry.own.author),
        };
        for (entry, statement) in self.records.statements().filter(is_heard) {
            holders
                .entry(statement.hash)
                .or_default()
                .push((entry, self.blocked(entry, &closings)));
            // Sponsors write before those whom they admit.
            let at = chains.iter().position(|(author, _)| *author == statement.author);
            let at = at.unwrap_or_else(|| {
                chains.push((statement.author, BTreeMap::new()));
                chains.len() - 1
            });
            chains[at].1.entry(statement.sequence).or_default().insert(statement.hash, statement);
        }
        let (mut manifests, mut enrolments) = (BTreeMap::new(), BTreeMap::new());
        for (author, chain) in chains {
            let mut gap: Option<Hidden> = enrolments.get(&author).copied();
            // A fork in a chain that has no two sides is a gap which a user has done without.
            let forks = closings.iter().filter_map(|it| it.archive.forked.get(&author));
            let passed = forks.max().filter(|_| chain.values().all(|rivals| rivals.len() == 1));
            for (sequence, rivals) in &chain {
                let has_rival = rivals.len() > 1
                    || self.impersonated.contains(&author)
                    || Some(sequence) < passed;
                let own = |it: &Statement| hidden(it, &holders[&it.hash], &closings, has_rival);
                for statement in rivals.values() {
                    let Some(hidden) = longer(gap, own(statement)) else { continue };
                    manifests.insert(statement.hash, hidden);
                    enrolments.extend(statement.claims.iter().filter_map(|claim| match claim {
                        Claim::Enrol(joiner) => Some((*joiner, hidden)),
                        _ => None,
                    }));
                }
                // Where twins overwrite each other under one number, either fills the gap.
                let fills = |it: &Hidden| it.excuse == TwinOverwrote && rivals.len() > 1;
                let all: Option<Vec<_>> =
                    rivals.values().map(|it| own(it).filter(|it| !fills(it))).collect();
                gap = longer(gap, all.into_iter().flatten().min_by_key(|it| it.until));
            }
        }
        (manifests, enrolments)
    }

    /// Whether a demoted device carries an edit of its own under a number that it has used for
    /// another. Readers refuse that, since a thief's would look the same.
    fn is_dated_back(&self, entry: &Entry, carried: &Statement) -> bool {
        let follows_a_rival = self.records.statements().any(|(earlier, it)| {
            earlier.at < entry.at
                && it.hash != carried.hash
                && (it.author, it.sequence) == (carried.author, carried.sequence)
        });
        carried.epoch != entry.epoch
            && self.is_demoted(carried, entry, Role::Writer)
            && follows_a_rival
    }

    /// Whether a manifest's author has been given less than a role by the epoch of an entry.
    fn is_demoted(&self, statement: &Statement, entry: &Entry, from: Role) -> bool {
        let epoch = self.records.rotations.iter().find(|it| it.id == entry.epoch);
        epoch.and_then(|it| it.roles.get(&statement.author)).is_some_and(|role| *role < from)
    }

    /// What keeps readers from an entry.
    fn blocked(&self, entry: &Entry, closings: &[Closing]) -> Option<Excuse> {
        let rotation = self.records.rotations.iter().find(|it| it.id == entry.epoch)?;
        let is_own =
            |excuse: &Excuse| *excuse == ErasedRecord || rotation.issuer == entry.own.author;
        let is_twin = |it: &Entry| it.name == entry.name && self.are_twins(it, entry);
        (self.is_past_a_gap(entry, &self.touched).then_some(ErasedRecord))
            .or_else(|| self.is_past_a_gap(entry, &self.cut_by_twins).then_some(TwinOverwrote))
            .or_else(|| self.records.entries.iter().any(is_twin).then_some(TwinOverwrote))
            .or_else(|| self.lost_epoch(rotation, closings).filter(is_own))
    }

    /// Whether two machines that run one device put these. A reader can put a thief's entry too.
    fn are_twins(&self, one: &Entry, other: &Entry) -> bool {
        let is_own = |it: &Entry| self.devices.get(&it.from) == Some(&it.own.author);
        one.from != other.from && is_own(one) && is_own(other)
    }

    /// Readers stop at the first entry of a log that is gone.
    fn is_past_a_gap(&self, entry: &Entry, gone: &BTreeSet<Name>) -> bool {
        self.records.entries.iter().any(|it| {
            (it.epoch, it.own.author) == (entry.epoch, entry.own.author)
                && it.position <= entry.position
                && gone.contains(&it.name)
        })
    }

    fn find_cuts_by_twins(&self, ledger: &Ledger, history: &History) -> BTreeSet<Name> {
        let closings = self.closings();
        let is_cut = |entry: &&Entry| {
            let closers =
                closings.iter().filter(|it| self.records.follows(it.archive.below, entry.epoch));
            let closed_at = closers.map(|closing| closing.at).min().unwrap_or(NEVER);
            ledger.of(entry.name).iter().any(|Mark { request, at, .. }| {
                request.verb == Verb::Delete
                    && (entry.at..closed_at).contains(at)
                    && request.from != entry.from
                    && history.devices.get(&request.from) == Some(&entry.own.author)
            })
        };
        self.records.entries.iter().filter(is_cut).map(|entry| entry.name).collect()
    }

    /// Whether a thief erased the way to an epoch. Devices read each issuer's grants in order.
    fn is_barred(&self, epoch: &Rotation) -> bool {
        let rotations = self.records.rotations.iter();
        let way = rotations.filter(|it| it.issuer == epoch.issuer && it.number <= epoch.number);
        way.flat_map(|it| &it.grants).chain([&epoch.commit]).any(|name| self.is_touched(*name))
    }

    /// What hides an epoch that no readable closing follows.
    fn lost_epoch(&self, epoch: &Rotation, closings: &[Closing]) -> Option<Excuse> {
        let is_twin = |it: &Rotation| {
            (it.issuer, it.number) == (epoch.issuer, epoch.number) && it.from != epoch.from
        };
        let excuse = (self.is_barred(epoch).then_some(ErasedRecord))
            .or_else(|| self.records.rotations.iter().any(is_twin).then_some(TwinOverwrote))?;
        let closes =
            |it: &Closing| it.is_intact && self.records.follows(it.archive.below, epoch.id);
        (!closings.iter().any(closes)).then_some(excuse)
    }

    fn closings(&self) -> Vec<Closing<'_>> {
        let closings = self.records.statements().filter_map(|(entry, statement)| {
            // Readers take no closing that is carried for an admin that has been demoted.
            let archive = statement
                .archive
                .as_ref()
                .filter(|_| !self.is_demoted(statement, entry, Role::Admin))?;
            let mut places = archive.blobs.iter().filter_map(|blob| self.last_place(*blob));
            let mut epoch = self.records.rotations.iter().filter(|it| it.id == entry.epoch);
            let is_spoiled = self.is_past_a_gap(entry, &self.touched)
                || epoch.any(|it| self.is_barred(it))
                || places.any(|(name, _)| self.is_touched(name));
            Some(Closing { archive, at: entry.at, is_intact: !is_spoiled })
        });
        closings.collect()
    }

    /// The name that a blob was last moved to.
    fn last_place(&self, blob: BlobId) -> Option<(Name, &Rotation)> {
        self.last_used(self.records.rotations.iter().map(|epoch| (epoch.blob(blob), epoch)))
    }

    fn last_used<T>(&self, places: impl Iterator<Item = (Name, T)>) -> Option<(Name, T)> {
        let used = places.filter_map(|place| Some((self.first_puts.get(&place.0)?, place)));
        used.max_by_key(|(at, _)| **at).map(|(_, place)| place)
    }

    /// Every blob that may have been put.
    fn uploads(&self) -> impl Iterator<Item = BlobId> {
        let claims = self.records.statements().flat_map(|(_, statement)| &statement.claims);
        let blobs = claims.flat_map(|claim| match *claim {
            Claim::Upload { upload, blobs } => (0..blobs).map(|at| upload.blob(at)).collect(),
            _ => Vec::new(),
        });
        blobs.collect::<BTreeSet<_>>().into_iter()
    }

    /// Whether another manifest may have this one's number. A closing does not say which it holds.
    fn may_have_a_rival(&self, statement: &Statement) -> bool {
        let Statement { author, sequence, hash, .. } = *statement;
        let is_rival =
            |it: &Statement| (it.author, it.sequence) == (author, sequence) && it.hash != hash;
        self.impersonated.contains(&author) || self.records.statements().any(|(_, it)| is_rival(it))
    }

    fn hidden(&self) -> impl Iterator<Item = (&Statement, Hidden)> {
        self.records.statements().filter_map(|(_, it)| Some((it, *self.manifests.get(&it.hash)?)))
    }

    /// The hidden manifests, less those that every admin which closed their epoch had read in time.
    fn missed(&self) -> impl Iterator<Item = (&Statement, Hidden)> {
        let closings = self.closings();
        self.hidden().filter(move |(statement, hidden)| {
            let closes = |it: &&Closing| self.records.follows(it.archive.below, statement.epoch);
            let mut closers = closings.iter().filter(closes).peekable();
            hidden.excuse == TwinOverwrote
                || self.may_have_a_rival(statement)
                || closers.peek().is_none()
                || closers.any(|it| !it.is_intact || !it.archive.covers(statement))
        })
    }
}

/// What hides one manifest, whatever has become of those before it.
fn hidden(
    statement: &Statement,
    holders: &[(&Entry, Option<Excuse>)],
    closings: &[Closing],
    has_rival: bool,
) -> Option<Hidden> {
    let archives = || closings.iter().filter(|it| it.archive.covers(statement));
    let archived_after = |time| archives().find(|it| it.is_intact && it.at > time).map(|it| it.at);
    let in_log = holders.iter().find_map(|(entry, excuse)| {
        let excuse = (*excuse)?;
        let carried = holders.iter().find(|(it, excuse)| excuse.is_none() && it.at > entry.at);
        // A closing's heads do not say which side of a fork it holds.
        let archived = archived_after(entry.at).filter(|_| excuse != TwinOverwrote && !has_rival);
        let until = carried.map(|(it, _)| it.at).into_iter().chain(archived).min();
        Some(Hidden { excuse, until: until.unwrap_or(NEVER), with_archive: false })
    });
    let in_archive = archives().rfind(|it| !it.is_intact).map(|spoiled| {
        let until = archived_after(spoiled.at).unwrap_or(NEVER);
        Hidden { excuse: ErasedRecord, until, with_archive: true }
    });
    longer(in_log, in_archive)
}

fn longer(one: Option<Hidden>, other: Option<Hidden>) -> Option<Hidden> {
    one.into_iter().chain(other).max_by_key(|it| (it.until, it.with_archive))
}
