//! Restates what a device knows as archive records.
//!
//! An archive written from these needs no earlier one. That leaves out what compaction has made
//! moot, and replaces an archive that a thief has destroyed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, Hash, VersionId,
    bundle::Bundle,
    checkpoint::{Head, Record},
    document::{Upload, Version},
    manifest::{Fact, Vector},
};

use super::{
    State, bundles,
    catalogue::{VersionRow, version_of},
    facts::{Origin, ViewRow},
    remarks,
    uploads::UploadRow,
};
use crate::{
    Db, LinkStage, Result, Row, VersionRef,
    holdings::STATED_PATHS_MAX,
    tables::{self, Table},
};

/// The most facts in one record, which keeps a record well within a page.
const FACTS_PER_RECORD: usize = 1000;
/// For this many rotations a freed upload is remembered, in case a restored store brings it back.
const FREED_REMEMBERED_FOR: u32 = 64;

/// A record that stands for no one manifest. It has no hash, and does not raise its author's head.
pub(crate) fn restated(origin: Origin, facts: Vec<Fact>) -> Record {
    let Origin { author, sequence, time, seen_at } = origin;
    let head = Head { sequence, hash: Hash::default() };
    Record { author, head, time, seen_at, facts, proof: None }
}

/// Whether a record came from [`restated`].
pub(crate) fn is_restated(record: &Record) -> bool {
    record.head.hash == Hash::default()
}

/// Every kept version, under the manifest that it came from.
pub(crate) fn versions(db: &Arc<dyn Db>) -> impl Iterator<Item = Result<Record>> + use<> {
    gather(tables::rows(db, Table::Version.key(())).filter_map(|row| {
        let restate = |(key, value): Row| {
            let (version, row) = (version_of(&key), tables::parse::<VersionRow>(&value)?);
            Ok(row.body.map(|body| {
                let (parents, generation, node) = (body.parents, body.generation, body.node);
                let version =
                    Version { doc: version.doc, id: version.id, parents, generation, node };
                restated(body.origin, vec![Fact::Version(version)])
            }))
        };
        row.and_then(restate).transpose()
    }))
}

/// What no archive may leave out: the kept versions, their uploads and bundles, the remarks, and all that bears on membership.
pub(crate) fn lasting(db: &Arc<dyn Db>) -> impl Iterator<Item = Result<Record>> + use<> {
    let restate = |row: UploadRow| {
        let is_kept = row.complete.is_some() && row.blobs().any(|blob| row.is_wanted(blob.index));
        let author = owner(&row).filter(|_| is_kept)?;
        Some(restated(Origin { author, sequence: 0, time: 0, seen_at: 0 }, upload_facts(row)))
    };
    let uploads = tables::values(db, Table::Upload.key(()));
    let uploads = uploads.filter_map(move |row| row.map(restate).transpose());
    let is_needed = |row: &UploadRow| row.blobs().any(|blob| row.is_kept(blob.index));
    tables::values(db, Table::Proof.key(()))
        .chain(uploads)
        .chain(bundle_records(db, is_needed))
        .chain(versions(db))
        .chain(remarks::records(db))
}

/// Each bundle whose upload `is_needed`.
fn bundle_records<F: Fn(&UploadRow) -> bool>(
    db: &Arc<dyn Db>,
    is_needed: F,
) -> impl Iterator<Item = Result<Record>> + use<F> {
    let (all, db) = (tables::values::<Bundle>(db, Table::Bundle.key(())), db.clone());
    let restate = move |bundle: Bundle| {
        let row = tables::get(&*db, &Table::Upload.key(bundle.upload))?.filter(&is_needed);
        let origin = |author| Origin { author, sequence: 0, time: 0, seen_at: 0 };
        Ok(row.as_ref().and_then(owner).map(|it| restated(origin(it), vec![Fact::Bundle(bundle)])))
    };
    all.filter_map(move |bundle| bundle.and_then(&restate).transpose())
}

/// Says that each kept version is superseded whose successors are all dropped, as a stolen admin
/// can leave one. A reader of the versions alone would take it for live.
fn supersessions(db: &Arc<dyn Db>) -> impl Iterator<Item = Result<Record>> + use<> {
    let parse = |(key, value): Row| Ok((version_of(&key), tables::parse::<VersionRow>(&value)?));
    let mut rows = tables::rows(db, Table::Version.key(())).map(move |row| parse(row?)).peekable();
    let documents = std::iter::from_fn(move || {
        Some(rows.next()?.map(|first| {
            let (doc, mut orphans, mut named) = (first.0.doc, Vec::new(), BTreeSet::new());
            let is_same = |next: &Result<_>| matches!(next, Ok((VersionRef { doc: it, .. }, _)) if *it == doc);
            let rest = std::iter::from_fn(|| rows.next_if(is_same)?.ok());
            for (version, row) in [first].into_iter().chain(rest) {
                let Some(body) = row.body else { continue };
                named.extend(body.parents);
                orphans.extend(row.superseded.map(|by| (version.id, by)));
            }
            orphans.retain(|(id, _)| !named.contains(id));
            let by = orphans.first()?.1;
            // The successor that stands in for theirs is dropped before it arrives, and never shows.
            let (id, parents) = (VersionId::default(), orphans.iter().map(|it| it.0).collect());
            let drop = Fact::Drop { versions: vec![(doc, id)], seen: Vector::new() };
            let successor = Version { doc, id, parents, generation: 0, node: None };
            Some(restated(by, vec![drop, Fact::Version(successor)]))
        }))
    });
    documents.filter_map(Result::transpose)
}

impl State {
    /// The papers that only a letter has brought.
    pub fn unstated_papers(&self, db: &dyn Db) -> Result<Vec<Fact>> {
        self.loose_papers(db, |is_stated| !is_stated)
    }

    /// Papers that no sponsor's manifest stands for, by whether a log has had them.
    fn loose_papers(&self, db: &dyn Db, is_wanted: fn(bool) -> bool) -> Result<Vec<Fact>> {
        let mut facts = Vec::new();
        for (device, _) in self.doubts.loose_papers.iter().filter(|(_, it)| is_wanted(**it)) {
            let Some(admitted) = self.authority.roster().devices().get(device) else { continue };
            let papers = Self::papers(db, *device, admitted.papers)?;
            facts.extend(papers.map(|papers| Fact::Papers(papers.into())));
        }
        Ok(facts)
    }

    /// The last record of a snapshot. Manifests arrive while one is taken, and it may hold the upload or
    /// the view of one without its versions. So no reader may compact until it has read those too.
    pub fn end_of_snapshot(&self) -> Record {
        let origin = Origin { author: self.me, sequence: 0, time: 0, seen_at: 0 };
        restated(origin, vec![Fact::Drop { versions: Vec::new(), seen: self.chains.vector() }])
    }

    /// All but the versions. No row says which manifests these came from.
    ///
    /// Read them after the versions, so that they include the upload of every version.
    pub fn ledger(&self, db: &Arc<dyn Db>) -> Result<impl Iterator<Item = Result<Record>> + use<>> {
        let by = |author, sequence, facts| {
            restated(Origin { author, sequence, time: 0, seen_at: 0 }, facts)
        };
        let me = self.me;
        let seen: Vector = tables::get(&**db, &Table::DropSeen.key(()))?.unwrap_or_default();
        let mut small = vec![by(me, 0, vec![Fact::Drop { versions: Vec::new(), seen }])];
        let records = self.authority.own.chain.history().records.iter().rev();
        let since_rotation =
            records.take_while(|it| it.unverified().is_ok_and(|it| it.change.rotation().is_none()));
        small.push(by(me, 0, vec![Fact::Decided(Vec::from_iter(since_rotation.cloned()))]));
        small.push(by(me, 0, self.loose_papers(&**db, |_| true)?));
        for device in self.roster.devices.keys() {
            if let Some(ViewRow { sequence, base, beyond }) =
                tables::get(&**db, &Table::View.key(*device))?
            {
                small.push(by(*device, sequence, vec![Fact::View { base, beyond }]));
            }
            let held: Vec<_> =
                tables::values(db, Table::Holding.key(*device)).collect::<Result<_>>()?;
            let statements = held.chunks(STATED_PATHS_MAX).map(|paths| Fact::Holds(paths.to_vec()));
            small.extend(statements.map(|fact| by(*device, 0, vec![fact])));
        }
        for (&(below, moves), job) in &self.jobs.all {
            small.extend(
                job.plan.clone().map(|(admin, plan)| by(admin, 0, vec![Fact::Clear(plan)])),
            );
            let progress =
                Fact::Progress { below, moves, pieces: job.finished.iter().copied().collect() };
            small.push(by(
                me,
                0,
                vec![if job.cleared { Fact::Cleared { below, moves } } else { progress }],
            ));
        }
        for (&link, row) in self.links.all.iter().filter(|(_, row)| row.stage != LinkStage::Open) {
            let finished = self.link_stage(row) == LinkStage::Ended;
            small.push(by(me, 0, vec![Fact::Unshare { link, finished }]));
        }
        let drops = tables::rows(db, Table::Version.key(())).filter_map(move |row| {
            let restate = |(key, value): Row| {
                let version = version_of(&key);
                let drop =
                    Fact::Drop { versions: vec![(version.doc, version.id)], seen: Vector::new() };
                Ok(tables::parse::<VersionRow>(&value)?.dropped.then(|| by(me, 0, vec![drop])))
            };
            row.and_then(restate).transpose()
        });
        let recent = self.standing.top.id().depth.saturating_sub(FREED_REMEMBERED_FOR);
        let emptied = self.standing.emptied.clone();
        let is_moot = move |row: &UploadRow| {
            let long_freed = |epoch: &_| emptied.contains(epoch) && epoch.depth < recent;
            row.complete.is_some()
                && (row.blob_count() == 0 || row.epochs.is_subset(&emptied))
                && row.hollow().is_none_or(|(_, _, born)| long_freed(&born))
                && row.blobs().all(|blob| row.freed.get(&blob.index).is_some_and(long_freed))
        };
        // Any bundle that arrives during the pass is remembered.
        let mut forgotten = BTreeSet::new();
        for bundle in tables::values::<Bundle>(db, Table::Bundle.key(())) {
            let upload = bundle?.upload;
            let row = tables::get(&**db, &Table::Upload.key(upload))?;
            forgotten.extend(row.is_none_or(|row| is_moot(&row)).then_some(upload));
        }
        let bundles = bundle_records(db, {
            let forgotten = forgotten.clone();
            move |row| !forgotten.contains(&row.id)
        });
        let is_forgotten =
            move |row: &UploadRow| row.slot.is_some_and(|it| forgotten.contains(&it.upload));
        let members =
            bundles::members(db).filter(move |row| !row.as_ref().is_ok_and(&is_forgotten));
        let uploads = tables::values::<UploadRow>(db, Table::Upload.key(()))
            .filter(move |row| !row.as_ref().is_ok_and(&is_moot))
            .chain(members)
            .map(move |row| row.map(|row| by(owner(&row).unwrap_or(me), 0, upload_facts(row))));
        let proofs = tables::values(db, Table::Proof.key(()));
        Ok(proofs
            .chain(small.into_iter().map(Ok))
            .chain(remarks::records(db))
            .chain(supersessions(db))
            .chain(gather(drops.chain(uploads)))
            .chain(bundles))
    }
}

fn owner(row: &UploadRow) -> Option<DeviceId> {
    row.reserved.map(|(owner, ..)| owner)
}

fn upload_facts(row: UploadRow) -> Vec<Fact> {
    let upload = row.id;
    let mut facts = Vec::new();
    facts.extend(row.reserved.map(|(_, blobs, epoch)| Fact::Reserve { upload, blobs, epoch }));
    match row.complete {
        Some((size, blobs)) => {
            let epochs = row.epochs.into_iter().collect();
            facts.push(Fact::Upload(Upload { id: upload, epochs, size, blobs }));
        }
        None => facts.extend(row.epochs.into_iter().map(|epoch| Fact::Copied { upload, epoch })),
    }
    facts.extend(row.released.then_some(Fact::Release(upload)));
    let mut freed = BTreeMap::<_, Vec<u32>>::new();
    row.freed.into_iter().for_each(|(index, epoch)| freed.entry(epoch).or_default().push(index));
    facts.extend(freed.into_iter().map(|(epoch, blobs)| Fact::Freed { upload, blobs, epoch }));
    facts
}

/// Joins neighbours that have one origin.
fn gather(records: impl Iterator<Item = Result<Record>>) -> impl Iterator<Item = Result<Record>> {
    let mut records = records.peekable();
    std::iter::from_fn(move || {
        Some(records.next()?.map(|mut first| {
            let origin = (first.author, first.head);
            let belongs = |next: &Result<Record>| {
                next.as_ref().is_ok_and(|next| (next.author, next.head) == origin)
            };
            while first.facts.len() < FACTS_PER_RECORD
                && let Some(Ok(mut next)) = records.next_if(belongs)
            {
                first.facts.append(&mut next.facts);
            }
            first
        }))
    })
}
