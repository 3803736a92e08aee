//! Comparing what this device has read of each chain with what a closing holds.
//!
//! A sequence number stands for every manifest up to it only until a clone forks the chain. From
//! then on two devices with the same heads can hold different manifests. So a page is skipped, and a
//! manifest forgotten, only where the closing is shown to continue this device's own reading.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use cranny_format::{
    DeviceId, DocId, Hash, Signed, VersionId,
    checkpoint::{Closing, Head, Layer, Page, Record},
    enrolment::Role,
    manifest::{Fact, Manifest, Vector},
};

use super::{
    State, Update,
    chains::{Chain, ManifestId, ManifestRow},
    snapshot::is_restated,
};
use crate::{
    Db, LinkStage, Result, VersionRef,
    tables::{self, Key, Table},
};

/// What is in doubt between this device and one closing.
#[derive(Default)]
pub(crate) struct Comparison {
    /// For each chain in doubt, the lowest sequence whose page must be read.
    from: Vector,
    /// The chains that the closing takes further, until a record shows that it has their beginning.
    unconfirmed: BTreeMap<DeviceId, Witness>,
}

/// What an archive must hold if it continues this device's reading of a chain.
struct Witness {
    head: Head,
    /// A rewritten archive keeps no hashes, so the latest lasting fact stands in for them.
    trace: Trace,
}

#[derive(PartialEq)]
enum Trace {
    Version(VersionRef),
    /// A manifest that bears on membership.
    Proof(Hash),
}

impl Comparison {
    /// Takes note of a record that has been read.
    pub fn observe(&mut self, record: &Record) {
        if self.unconfirmed.get(&record.author).is_some_and(|it| it.head == record.head) {
            self.unconfirmed.remove(&record.author);
        }
        if self.unconfirmed.is_empty() {
            return;
        }
        let mut traces = Vec::from_iter(record.proof.iter().map(|(_, it)| Trace::Proof(it.hash())));
        for fact in &record.facts {
            match fact {
                Fact::Version(it) => traces.push(version_trace(it.doc, it.id)),
                Fact::Drop { versions, .. } => {
                    traces.extend(versions.iter().map(|(doc, id)| version_trace(*doc, *id)));
                }
                _ => {}
            }
        }
        self.unconfirmed.retain(|_, witness| !traces.contains(&witness.trace));
    }

    /// The chains of which the archive lacks something, once every page in doubt has been read.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (DeviceId, u64)> {
        self.unconfirmed.iter().map(|(device, witness)| (*device, witness.head.sequence))
    }
}

impl State {
    /// Works out which of this device's chains `closing` is not known to continue.
    pub fn compare(&self, db: &Arc<dyn Db>, closing: &Closing) -> Result<Comparison> {
        let mut comparison = Comparison::default();
        for (&device, &theirs) in &closing.heads {
            let mine = self.chains.get(device);
            let forked_in = |closing: &Closing| closing.forked.get(&device).copied().unwrap_or(0);
            let closings = || self.archive.current.values();
            // A rewritten archive holds every chain, and is not read again for a fork that is old.
            let old = closings().map(|it| forked_in(it)).filter(|_| !closing.retired.is_empty());
            if mine.forked.max(forked_in(closing)) > old.fold(0, u64::max) {
                comparison.from.insert(device, 0);
            } else if theirs.sequence > mine.head.sequence && mine.head.sequence > 0 {
                let latest = latest_trace(db, device, &mine)?;
                comparison
                    .from
                    .insert(device, latest.as_ref().map_or(mine.head.sequence, |it| it.0));
                let witness = latest.map(|(_, trace)| (device, Witness { head: mine.head, trace }));
                comparison.unconfirmed.extend(witness);
            } else if theirs != mine.head
                && closings().all(|it| it.heads.get(&device) != Some(&theirs))
                && db.get(&row_key(device, theirs).0)?.is_none()
            {
                comparison.from.insert(device, 0);
            }
        }
        for (device, sequence) in self.doubted_link_ends(db)? {
            comparison
                .from
                .entry(device)
                .and_modify(|from| *from = sequence.min(*from))
                .or_insert(sequence);
        }
        Ok(comparison)
    }

    /// The manifests whose word that a link has ended came after their author's revocation. An admin
    /// that read them in time does not end that link again, so its archive has the last word.
    fn doubted_link_ends(&self, db: &Arc<dyn Db>) -> Result<Vec<(DeviceId, u64)>> {
        let mut doubted = Vec::new();
        if self.links.all.values().all(|row| self.link_stage(row) != LinkStage::Ending) {
            return Ok(doubted);
        }
        for row in tables::values::<ManifestRow>(db, Table::Manifest.key(())) {
            let row = row?;
            let Some(manifest) = row.late.then(|| row.signed.unverified()).transpose()? else {
                continue;
            };
            if manifest.facts.iter().any(|it| matches!(it, Fact::Unshare { finished: true, .. })) {
                doubted.push((manifest.author, manifest.sequence));
            }
        }
        Ok(doubted)
    }

    /// Whether a page may hold anything that this device lacks, or settle a doubt.
    pub fn needs_page(&self, comparison: &Comparison, layer: &Layer, page: &Page) -> bool {
        let in_doubt = |(device, last): (&DeviceId, &u64)| {
            comparison.from.get(device).is_some_and(|from| last >= from)
        };
        let is_read = || self.archive.current.values().any(|it| it.layers.contains(layer));
        !self.chains.covers(&page.covers) || page.covers.iter().any(in_doubt) && !is_read()
    }

    /// A count that grows whenever a version or a device is learned of.
    pub(super) fn extent(&self, update: &Update) -> usize {
        update.versions.len() + self.roster.devices.len()
    }

    /// Notes a fork if an archived manifest is not the one that this device read in its place.
    /// `brought_news` says that it held a version or a device that this one lacked.
    pub(super) fn compare_record(
        &mut self,
        update: &mut Update,
        record: &Record,
        brought_news: bool,
    ) -> Result<()> {
        let head = self.chains.get(record.author).head;
        if brought_news && (1..=head.sequence).contains(&record.head.sequence) {
            self.chains.note_fork(update, record.author, head.sequence);
        }
        match is_restated(record) {
            true => Ok(()),
            false => self.compare_head(update, record.author, record.head),
        }
    }

    /// Notes a fork if this device has read another manifest under the sequence of `theirs`.
    pub(super) fn compare_head(
        &mut self,
        update: &mut Update,
        device: DeviceId,
        theirs: Head,
    ) -> Result<()> {
        let mine = self.chains.get(device).head;
        if theirs.sequence <= mine.sequence
            && theirs != mine
            && update.tx.get::<ManifestRow>(&row_key(device, theirs))?.is_none()
            && (theirs.sequence == mine.sequence
                || tables::any(&*update.tx.db, &Table::Manifest.key((device, theirs.sequence)))?)
        {
            self.chains.note_fork(update, device, mine.sequence);
        }
        Ok(())
    }

    /// Forgets the manifests that `closing` is sure to hold, and returns the admins' others.
    pub(super) fn forget_archived(
        &mut self,
        update: &mut Update,
        closing: &Closing,
    ) -> Result<Vec<Signed<Manifest>>> {
        let mut missed = Vec::new();
        let closed = |device| closing.heads.get(&device).map_or(0, |head| head.sequence);
        let closer_has = |row: ManifestRow| {
            let carrier = self.sound_carrier(&row);
            carrier.is_some_and(|(carrier, sequence)| {
                let is_believed = |it: Manifest| self.all_believe((carrier, row.epoch), &it);
                sequence <= closed(carrier) && row.signed.unverified().is_ok_and(is_believed)
            })
        };
        for row in tables::rows(&update.tx.db, Table::Manifest.key(())) {
            let (key, value) = row?;
            let id @ (author, sequence, _) = manifest_of(&key);
            let chain = self.chains.get(author);
            // Up to a fork, or below an earlier closing, the closer's head does not say what it read.
            let is_sure = sequence > chain.forked.max(chain.archived);
            let forgets = match self.chains.waiting.contains(&id) {
                _ if sequence > closed(author) => false,
                // One that was carried and not applied yet may be a side that the closer never saw.
                true => tables::parse::<ManifestRow>(&value)?.carrier.is_none(),
                false => is_sure || closer_has(tables::parse(&value)?),
            };
            if forgets {
                update.tx.remove(Key(key));
            } else if self.ever_was(author, Role::Admin) {
                missed.push(tables::parse::<ManifestRow>(&value)?.signed);
            }
        }
        for (&device, head) in &closing.heads {
            if head.sequence > self.chains.get(device).archived {
                self.chains.edit(&mut update.tx, device, |chain| chain.archived = head.sequence);
            }
        }
        Ok(missed)
    }

    /// Whether `closing` holds all that `old` does. It does not if they may differ about a fork.
    pub fn supersedes(&self, closing: &Closing, old: &Closing) -> bool {
        let reaches = |(device, head): (&DeviceId, &Head)| {
            closing.heads.get(device).is_some_and(|new| new.sequence >= head.sequence)
                && self.chains.get(*device).forked
                    <= closing.forked.get(device).copied().unwrap_or(0)
        };
        self.epochs.ancestors(closing.below).contains(&old.below)
            && (old.heads.iter().all(reaches)
                || old.layers.iter().all(|layer| closing.layers.contains(layer)))
    }

    /// Whether every other device will come to read a manifest that was published again. They may
    /// never read the log of a device that a clone enrolled.
    pub fn is_spread(&self, row: &ManifestRow) -> bool {
        let Some((carrier, _)) = self.sound_carrier(row) else { return false };
        let is_sound = |sponsor: &DeviceId| self.chains.get(*sponsor).forked == 0;
        if carrier == self.me || self.forebears(carrier).iter().skip(1).all(is_sound) {
            return true;
        }
        // No log is read without its author's papers, so those count only in the log of an earlier device.
        self.roster.devices.get(&carrier).is_some_and(|carrier| {
            let is_within_reach = |fact: &Fact| match fact {
                Fact::Enrol(papers) | Fact::Papers(papers) => carrier.epoch < papers.epoch,
                _ => true,
            };
            carrier.epoch != self.standing.top.id()
                && row.signed.unverified().is_ok_and(|it| it.facts.iter().all(is_within_reach))
        })
    }

    /// The manifest that published another again, unless a clone can have overwritten its entry.
    fn sound_carrier(&self, row: &ManifestRow) -> Option<(DeviceId, u64)> {
        row.carrier.filter(|(carrier, sequence)| {
            let forked = self.chains.get(*carrier).forked;
            forked == 0 || *carrier == self.me && *sequence > forked
        })
    }
}

fn row_key(device: DeviceId, head: Head) -> Key {
    Table::Manifest.key((device, head.sequence, head.hash))
}

fn manifest_of(key: &[u8]) -> ManifestId {
    let (rest, hash) = key.split_last_chunk().expect("the key ends with a hash");
    let (rest, sequence) = rest.split_last_chunk().expect("a sequence precedes it");
    let (_, author) = rest.split_last_chunk().expect("an author precedes that");
    (DeviceId(*author), u64::from_be_bytes(*sequence), Hash(*hash))
}

fn version_trace(doc: DocId, id: VersionId) -> Trace {
    Trace::Version(VersionRef { doc, id })
}

/// The latest manifest of a device that no closing holds, and that leaves a trace in every later one.
fn latest_trace(db: &Arc<dyn Db>, device: DeviceId, chain: &Chain) -> Result<Option<(u64, Trace)>> {
    // After a large import the manifests come to gigabytes, so the search widens back from the head.
    let (first, mut span) = (chain.archived.saturating_add(1), 1_u64);
    loop {
        let start = chain.head.sequence.saturating_sub(span).max(first);
        let latest = latest_trace_in(db, device, start..=chain.head.sequence)?;
        if latest.is_some() || start == first {
            return Ok(latest);
        }
        span = span.saturating_mul(4);
    }
}

/// Manifests beyond the head are only waiting for their turn, and no closing need hold them.
fn latest_trace_in(
    db: &Arc<dyn Db>,
    device: DeviceId,
    applied: RangeInclusive<u64>,
) -> Result<Option<(u64, Trace)>> {
    let (start, mut latest) = (Table::Manifest.key((device, *applied.start())), None);
    for row in tables::rows_from(db, start, &Table::Manifest.key(device)) {
        let signed = tables::parse::<ManifestRow>(&row?.1)?.signed;
        let manifest = signed.unverified()?;
        if !applied.contains(&manifest.sequence) {
            break;
        }
        let trace = manifest.facts.iter().find_map(|fact| match fact {
            Fact::Version(version) => Some(version_trace(version.doc, version.id)),
            other => other.is_membership().then(|| Trace::Proof(signed.hash())),
        });
        latest = trace.map(|trace| (manifest.sequence, trace)).or(latest);
    }
    Ok(latest)
}
