//! Closings, and applying the archives that they point to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Hash, Signed,
    checkpoint::{Closing, Head, Record},
    document::{Upload, UploadId},
    enrolment::Role,
    epoch::EpochId,
    keys::Identity,
    manifest::{Fact, Manifest, Vector},
};
use serde::{Deserialize, Serialize};

use super::{
    State, Update,
    chains::{ManifestRow, Withheld},
    drops,
    facts::{Origin, raise},
    forks::Comparison,
    snapshot::{is_restated, restated},
};
use crate::{
    Db, Result, VersionRef,
    tables::{self, Table},
};

/// The closings that matter, by the hash of their manifest.
#[derive(Default)]
pub(crate) struct Archive {
    /// Found in a log, with pages still to read.
    pub unread: BTreeMap<Hash, Arc<Closing>>,
    /// Read in full, and not replaced. Concurrent closings merge by union.
    pub current: BTreeMap<Hash, Arc<Closing>>,
    /// Those whose author had not read an earlier one. They may keep pages that it replaced because
    /// they were lost, and that no move has looked for.
    pub unchecked: BTreeSet<Hash>,
    /// The uploads that an archive told of after their epoch was closed, until they are rescued.
    pub strays: BTreeSet<UploadId>,
    /// The shunned epochs that a move may have put blobs in, until those are rescued.
    pub shunned: BTreeSet<EpochId>,
}

/// What closings held whose pages were gone before this device could read them.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    /// How far they took each device's chain.
    pub heads: Vector,
    /// When the last was given up, in seconds.
    pub at: u64,
}

impl Archive {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        Ok(Self {
            unread: tables::values(db, Table::NewClosing.key(())).collect::<Result<_>>()?,
            current: tables::values(db, Table::Closing.key(())).collect::<Result<_>>()?,
            unchecked: tables::values(db, Table::Unchecked.key(())).collect::<Result<_>>()?,
            strays: tables::values(db, Table::Stray.key(())).collect::<Result<_>>()?,
            shunned: tables::values(db, Table::Shunned.key(())).collect::<Result<_>>()?,
        })
    }

    /// The epochs whose ancestors are closed.
    pub fn belows(&self) -> impl Iterator<Item = EpochId> + '_ {
        self.current.values().map(|closing| closing.below)
    }

    /// The closing that reaches furthest.
    pub fn latest(&self) -> Option<(Hash, &Arc<Closing>)> {
        let closings = self.current.iter().map(|(hash, closing)| (*hash, closing));
        closings.max_by_key(|(_, closing)| closing.below)
    }

    /// The unread closing that reaches furthest, apart from some.
    pub fn next_unread(&self, skipped: &BTreeSet<Hash>) -> Option<(Hash, Arc<Closing>)> {
        let unread = self.unread.iter().filter(|(hash, _)| !skipped.contains(hash));
        unread.max_by_key(|(_, closing)| closing.below).map(|(hash, it)| (*hash, it.clone()))
    }

    pub fn note(&mut self, update: &mut Update, hash: Hash, closing: &Closing) -> Result<()> {
        let read = update.tx.get::<Vector>(&Table::ClosingHeads.key(hash))?.is_some();
        let mut known = self.current.values().chain(self.unread.values());
        if !read && !known.any(|newer| replaces(newer, hash, closing)) {
            self.discard_replaced(update, closing);
            update.tx.put(Table::NewClosing.key(hash), &(hash, closing));
            self.unread.insert(hash, Arc::new(closing.clone()));
        }
        Ok(())
    }

    fn discard_replaced(&mut self, update: &mut Update, closing: &Closing) {
        for (hash, _) in self.unread.extract_if(.., |hash, old| replaces(closing, *hash, old)) {
            update.tx.remove(Table::NewClosing.key(hash));
        }
    }

    fn discard_unread(&mut self, update: &mut Update, hash: Hash) {
        self.unread.remove(&hash);
        update.tx.remove(Table::NewClosing.key(hash));
    }

    /// Does without a closing that has been read.
    pub fn forget(&mut self, update: &mut Update, hash: Hash) {
        self.current.remove(&hash);
        update.tx.remove(Table::Closing.key(hash));
    }

    pub fn mark_checked(&mut self, update: &mut Update, closings: &BTreeSet<Hash>) {
        for hash in self.unchecked.extract_if(.., |hash| closings.contains(hash)) {
            update.tx.remove(Table::Unchecked.key(hash));
        }
    }

    /// Has the archive checked if `closing` neither replaces nor continues each current one.
    fn note_if_concurrent(&mut self, update: &mut Update, hash: Hash, closing: &Closing) {
        let follows = |(old_hash, old): (&Hash, &Arc<Closing>)| {
            replaces(closing, *old_hash, old)
                || old.layers.iter().all(|layer| closing.layers.contains(layer))
        };
        if !self.current.iter().all(follows) {
            update.tx.put(Table::Unchecked.key(hash), &hash);
            self.unchecked.insert(hash);
        }
    }
}

/// Whether `closing` takes the place of `old`, whose manifest has this hash. An admin that was held
/// up may close less than one that it has read meanwhile, and that must not reopen anything.
fn replaces(closing: &Closing, hash: Hash, old: &Closing) -> bool {
    closing.replaces.contains(&hash) && old.below <= closing.below
}

/// How far a closing takes each device's chain.
fn sequences(closing: &Closing) -> Vector {
    closing.heads.iter().map(|(id, head)| (*id, head.sequence)).collect()
}

/// Keeps a manifest that bears on membership. Only its author's signature can stand for it in an
/// archive that this device writes.
pub(super) fn keep_proof(
    update: &mut Update,
    origin: Origin,
    author: Identity,
    signed: &Signed<Manifest>,
) {
    let record = Record { proof: Some((author, signed.clone())), ..restated(origin, Vec::new()) };
    update.tx.put(Table::Proof.key(signed.hash()), &record);
}

impl State {
    /// Whether an epoch is open, and not closed by a closing that is still to be read.
    pub fn is_unclosed(&self, epoch: EpochId) -> bool {
        let closes = |closing: &Arc<Closing>| self.epochs.ancestors(closing.below).contains(&epoch);
        self.standing.open.contains(&epoch) && !self.archive.unread.values().any(closes)
    }

    /// Whether this device has yet to read what came before its entry.
    pub(super) fn is_newcomer(&self) -> bool {
        self.me == self.standing.top.settings.kit.0.id() || !self.local.floor.is_empty()
    }

    /// Applies one archived manifest.
    pub fn apply_record(&mut self, update: &mut Update, record: &Record) -> Result<()> {
        let Record { author, head, time, seen_at, .. } = *record;
        let origin =
            Origin { author, sequence: head.sequence, time, seen_at: seen_at.min(update.wall) };
        // A reader that lacks one manifest of a page has mostly read all the others.
        let read = self.applied_manifest(update, record)?;
        let is_read = |signed: &Signed<Manifest>| read.is_some() && signed.hash() == head.hash;
        let opened;
        let proven = match &record.proof {
            None => None,
            Some((_, signed)) if is_read(signed) => read.as_ref(),
            Some((identity, signed)) => {
                let is_authors = |it: &Manifest| identity.id() == author && it.author == author;
                opened = signed.open(self.space, identity).ok().filter(is_authors);
                opened.as_ref().inspect(|_| keep_proof(update, origin, *identity, signed))
            }
        };
        let space = self.space;
        let is_proven = |fact: &&Fact| match fact {
            Fact::Enrol(joiner) => joiner.consent.admits(space, &joiner.identity, author),
            other => other.is_membership(),
        };
        let vouched = self.without_repeats(&record.facts, read.as_ref()).into_iter();
        let mut vouched = vouched.filter(|fact| !fact.is_membership() && fact.is_valid());
        // Only a newcomer takes the archive's word for when a device was enrolled. A stolen admin
        // could backdate its accomplice, and so have it spared by a revocation.
        let recent =
            if self.is_newcomer() { origin } else { Origin { seen_at: update.wall, ..origin } };
        self.note_stray_uploads(update, &record.facts)?;
        let known = self.extent(update);
        if let Some(Manifest { facts, epoch, .. }) = &proven {
            for fact in self.without_repeats(facts, read.as_ref()).into_iter().filter(is_proven) {
                self.apply_signed(update, (recent, *epoch), fact)?;
            }
        }
        // An admin is no witness of when it made its own changes, and a layer does not prove who wrote it.
        let witnessed = if self.ever_was(author, Role::Admin) { recent } else { origin };
        vouched.try_for_each(|fact| {
            self.weigh_claim(update, (author, fact), false)?;
            self.apply(update, witnessed, fact)?;
            // A rewritten archive leaves out what superseded these, if that is dropped too.
            let (Fact::Drop { versions, .. }, true) = (fact, is_restated(record)) else {
                return Ok(());
            };
            let mut versions = versions.iter().map(|&(doc, id)| VersionRef { doc, id });
            versions.try_for_each(|version| drops::forget(update, version).map(drop))
        })?;
        let brought_news = self.extent(update) != known;
        if brought_news || read.is_none() {
            self.compare_record(update, record, brought_news)?;
        }
        if !is_restated(record) {
            self.raise_from_archive(update, author, head, origin.seen_at);
        }
        Ok(())
    }

    /// The manifest that a record stands for, if this device has it and has withheld none of its facts.
    fn applied_manifest(&self, update: &Update, record: &Record) -> Result<Option<Manifest>> {
        let (chain, Head { sequence, hash }) = (self.chains.get(record.author), record.head);
        let id = (record.author, sequence, hash);
        if sequence <= chain.archived.max(chain.forked)
            || sequence > chain.head.sequence
            || is_restated(record)
            || self.chains.waiting.contains(&id)
            || update.tx.get::<Withheld>(&Table::Withheld.key(hash))?.is_some()
        {
            return Ok(None);
        }
        let row = update.tx.get::<ManifestRow>(&Table::Manifest.key(id))?;
        Ok(row.and_then(|row| row.signed.unverified().ok()))
    }

    /// Leaves out the costly facts that `read` had, and that would change nothing a second time.
    fn without_repeats<'a>(&self, facts: &'a [Fact], read: Option<&Manifest>) -> Vec<&'a Fact> {
        let Some(read) = read else { return facts.iter().collect() };
        let is_settled = |fact: &Fact| match fact {
            Fact::Version(_) => true,
            // An archive makes a claim to any other upload firm.
            Fact::Upload(Upload { id, .. }) | Fact::Reserve { upload: id, .. } => {
                id.names(read.author)
            }
            Fact::Enrol(papers) => {
                let id = papers.identity.id();
                self.authority.roster().devices().contains_key(&id)
                    && self
                        .roster
                        .devices
                        .get(&id)
                        .is_some_and(|it| it.sponsor == Some(read.author))
                    && self.roster.own_date(id).is_some()
                    && !self.doubts.loose_papers.contains_key(&id)
            }
            _ => false,
        };
        // An honest record keeps their order.
        let mut rest = read.facts.iter();
        facts.iter().filter(|fact| !(is_settled(fact) && rest.any(|it| it == *fact))).collect()
    }

    /// Lets a closing whose pages have been read stand in for the logs below it.
    pub fn finish_closing(
        &mut self,
        update: &mut Update,
        hash: Hash,
        closing: &Arc<Closing>,
        comparison: &Comparison,
    ) -> Result<()> {
        for (device, sequence) in comparison.unconfirmed() {
            self.chains.note_fork(update, device, sequence);
        }
        for (&device, &head) in &closing.heads {
            self.compare_head(update, device, head)?;
            self.raise_from_archive(update, device, head, update.wall);
            if let Some(sequence) = closing.forked.get(&device) {
                self.chains.note_fork(update, device, head.sequence.min(*sequence));
            }
        }
        let missed = self.forget_archived(update, closing)?;
        self.note_log_lengths(update, closing)?;
        self.judge_unarchived_again(update)?;
        self.doubt_missed_bundles(update, &missed, closing.below)?;
        self.void_early_drops(update, closing.below)?;
        self.archive.discard_replaced(update, closing);
        self.archive.note_if_concurrent(update, hash, closing);
        // A sleeper's closing is replaced too, though by one that it never saw.
        for (old_hash, old) in self.archive.current.clone() {
            if replaces(closing, old_hash, &old) || self.supersedes(closing, &old) {
                self.archive.forget(update, old_hash);
            }
        }
        self.archive.discard_unread(update, hash);
        // The order of reading must not decide which stay, since a compactor frees the others' pages.
        if !self.archive.current.values().any(|later| self.supersedes(later, closing)) {
            self.archive.current.insert(hash, closing.clone());
            update.tx.put(Table::Closing.key(hash), &(hash, &**closing));
        }
        update.tx.put(Table::ClosingHeads.key(hash), &sequences(closing));
        update.standing_changed = true;
        self.chains.unchecked = true;
        self.release_waiting(update)
    }

    /// Goes on without a closing's pages. It still tells how far the logs went.
    pub fn give_up_closing(
        &mut self,
        update: &mut Update,
        hash: Hash,
        closing: &Closing,
    ) -> Result<()> {
        self.archive.discard_unread(update, hash);
        // Rotations and cut-offs have waited for this.
        update.standing_changed = true;
        let (key, mut heads) = (Table::GivenUp.key(()), sequences(closing));
        if !self.chains.covers(&heads) {
            raise(&mut heads, &update.tx.get::<GivenUp>(&key)?.unwrap_or_default().heads);
            update.tx.put(key, &GivenUp { heads, at: update.wall });
        }
        if self.is_astray(closing.below) { Ok(()) } else { self.note_log_lengths(update, closing) }
    }

    fn raise_from_archive(
        &mut self,
        update: &mut Update,
        device: DeviceId,
        head: Head,
        seen_at: u64,
    ) {
        if head.sequence > self.chains.get(device).head.sequence {
            if device == self.me {
                self.note_foreign_self(update, head.sequence, None);
            }
            self.chains.raise(update, device, head, seen_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn closing(depth: u32, replaces: Vec<Hash>) -> Closing {
        let (heads, forked, layers, logs, retired) = Default::default();
        let below = EpochId { depth, ..EpochId::default() };
        Closing { below, heads, forked, layers, logs, replaces, retired }
    }

    #[test]
    fn a_late_closing_does_not_replace_one_that_reaches_further() {
        let (hash, old) = (Hash::of(b"old"), closing(5, Vec::new()));
        let replaced = |depth| replaces(&closing(depth, vec![hash]), hash, &old);
        assert_eq!([4, 5, 6].map(replaced), [false, true, true]);
    }
}
