//! Publishing the merge of a document's concurrent versions.

use std::sync::Arc;

use cranny_engine::{Change, Revision, Source, Target};
use cranny_format::{DocId, DocPath, VersionId};

use crate::{
    Error, Event, Item, Result, content,
    disk::Tree,
    disputes,
    folder::Shared,
    job::Report,
    limits::SMALL_FILE_BYTES_MAX,
    merge::{self, Content, Merged, Unread},
    overruling::OVERTAKEN,
    survivors,
    workers::offload,
};

/// The most text that one merge reads.
const READ_BYTES_MAX: usize = 64 << 20;

/// What settles some documents, and is not saved yet.
#[derive(Default)]
struct Pending {
    /// Merges with their paths, and deletions of merges that came too late.
    merges: Vec<(Change, Option<DocPath>)>,
    partings: Vec<Change>,
    /// The live versions that were tried.
    tried: Vec<(DocId, Vec<VersionId>)>,
}

/// Merges each document if that can be done cleanly, or parts it if it has become two files. The paths
/// that waited for it are looked at again either way, and then show the outcome or the conflict.
#[boxed]
pub async fn run(shared: &Shared, tree: Arc<Tree>, docs: Vec<DocId>) -> Result<Report> {
    let (mut pending, mut report) = (Pending::default(), Report::default());
    for doc in docs {
        // One whose content cannot be had must not keep the others from being settled.
        if let Err(error) = pending.add(shared, &tree, doc).await {
            report.fail([], error);
        }
        if pending.bytes() > SMALL_FILE_BYTES_MAX {
            std::mem::take(&mut pending).save(shared, &mut report).await?;
        }
    }
    pending.save(shared, &mut report).await?;
    Ok(report)
}

impl Pending {
    async fn add(&mut self, shared: &Shared, tree: &Arc<Tree>, doc: DocId) -> Result<()> {
        let history = Arc::new(shared.space.history(doc)?);
        let now = shared.runtime.wall().as_secs();
        let belated = survivors::belated(&history, shared.device);
        if !belated.is_empty() {
            self.merges.push((Change { base: belated, target: Target::Deleted }, None));
            return Ok(());
        }
        let live = merge::contenders(&history, shared.device, now);
        let has_gap = shared.has_gap(doc, &history, now)?;
        let Some(live) = live.filter(|_| !has_gap) else { return Ok(()) };
        let mut strays = shared.own_strays(&history)?;
        // A change that crossed the parting would take the log, and leave the offshoot without it.
        strays.retain(|one| shared.is_in_database(one.version) == Ok(false));
        // A merge would take one of a database's files away from the other.
        let has_log = live.iter().any(|one| shared.is_in_database(one.version) != Ok(false));
        let planned = match has_log || !strays.is_empty() && shared.shows_conflict(doc, &live) {
            true => Ok(None),
            false => plan(shared, tree, doc, &history, now).await,
        };
        match or_both_sides(planned)? {
            Some(Some(merged)) => {
                let path = Some(merged.path.clone());
                let change = or_both_sides(change(shared, tree, merged).await)?;
                self.merges.extend(change.map(|change| (change, path)));
            }
            Some(None) => {
                let partings = or_both_sides(shared.partings(tree, &strays).await)?;
                self.partings.extend(partings.into_iter().flatten());
            }
            None => {}
        }
        self.tried.push((doc, disputes::ids(&live)));
        Ok(())
    }

    fn bytes(&self) -> u64 {
        let size = |change: &Change| match &change.target {
            Target::File { source, .. } => source.size(),
            _ => 0,
        };
        self.merges.iter().map(|(change, _)| change).chain(&self.partings).map(size).sum()
    }

    async fn save(self, shared: &Shared, report: &mut Report) -> Result<()> {
        let (changes, paths): (Vec<_>, Vec<_>) = self.merges.into_iter().unzip();
        let confirm = shared.while_bases_stand(&changes)?;
        let merged = match shared.save_unrecorded(changes, &[], &confirm).await {
            Err(Error::Engine(error)) if error == OVERTAKEN => {
                let disputed = &mut shared.state.lock().disputed;
                self.tried.into_iter().for_each(|(doc, _)| _ = disputed.entry(doc).or_default());
                return Ok(());
            }
            saved if paths.contains(&None) => saved?,
            saved => or_both_sides(saved)?.unwrap_or_default(),
        };
        for (outcome, path) in merged.into_iter().zip(paths) {
            if let Some((written, path)) = or_both_sides(outcome.map_err(Error::from))?.zip(path) {
                let (version, file) = (written.version, written.file);
                let item = Item { path, version, file, deleted: false, renamed_from: None };
                report.events.push(Event::Merged(item));
            }
        }
        for outcome in or_both_sides(shared.part(self.partings).await)?.into_iter().flatten() {
            or_both_sides(outcome.map_err(Error::from))?;
        }
        let merges = &mut shared.state.lock().merges;
        self.tried.into_iter().for_each(|(doc, live)| merges.note_tried(doc, live));
        Ok(())
    }
}

/// Drops a failure that another try would not mend. Keeping both sides is always right.
fn or_both_sides<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_transient() || error.is_fatal() => Err(error),
        result => Ok(result.ok()),
    }
}

async fn plan(
    shared: &Shared,
    tree: &Arc<Tree>,
    doc: DocId,
    history: &Arc<Vec<Revision>>,
    now: u64,
) -> Result<Option<Merged>> {
    let mut texts = shared.state.lock().merges.take_texts(doc);
    while texts.bytes() <= READ_BYTES_MAX {
        let (history, device) = (history.clone(), shared.device);
        let attempt = move || {
            let live = merge::contenders(&history, device, now).unwrap_or_default();
            Ok((merge::merge(&history, &live, device, &mut texts), texts))
        };
        let outcome;
        (outcome, texts) = offload(&*shared.runtime, attempt).await?;
        let Err(Unread(versions)) = outcome else {
            shared.state.lock().merges.keep_texts(doc, texts);
            return Ok(outcome.ok().flatten());
        };
        let sources = content::sources(shared, tree, &Vec::from_iter(&versions)).await?;
        let files = versions.iter().filter_map(|one| Some((one.version, one.file?)));
        for ((version, file), source) in files.zip(sources) {
            // The user may be editing the local copy.
            let bytes = match read(shared, source?).await {
                Ok(bytes) => bytes,
                Err(_) => shared.space.read(version).await?,
            };
            texts.insert(file.hash, bytes);
        }
    }
    Ok(None)
}

async fn change(shared: &Shared, tree: &Arc<Tree>, merged: Merged) -> Result<Change> {
    let Merged { base, path, attributes, content } = merged;
    let source = match content {
        Content::Text(text) => Arc::new(text.as_bytes().to_vec()),
        Content::Of(it)
            if it.file.is_some_and(|file| file.size > SMALL_FILE_BYTES_MAX)
                && shared.space.can_copy(it.version)? =>
        {
            return Ok(Change { base, target: Target::Copy { path, attributes, of: it.version } });
        }
        Content::Of(version) => content::sources(shared, tree, &[&version]).await?.remove(0)?,
    };
    Ok(Change { base, target: Target::File { path, attributes, source } })
}

async fn read(shared: &Shared, source: Arc<dyn Source>) -> Result<Vec<u8>> {
    let root = shared.root.clone();
    offload(&*shared.runtime, move || {
        let mut bytes = vec![0; source.size() as usize];
        let read = source.read_at(0, &mut bytes).and_then(|()| source.finish());
        read.map(|()| bytes).map_err(|error| Error::io(&root, error))
    })
    .await
}
