//! Publishing the merge of a document's concurrent versions.

use std::sync::Arc;

use cranny_engine::{Change, Revision, Source, Target};
use cranny_format::DocId;

use crate::{
    Error, Event, Item, Result, content,
    disk::Tree,
    folder::Shared,
    job::Report,
    merge::{self, Content, Merged, Unread},
    workers::offload,
};

/// The most text that one merge reads.
const READ_BYTES_MAX: usize = 64 << 20;

/// Merges a document if that can be done cleanly, or parts it if it has become two files. The paths
/// that waited for it are looked at again either way, and then show the outcome or the conflict.
pub async fn run(shared: &Shared, tree: Arc<Tree>, doc: DocId) -> Result<Report> {
    let (history, now) = (Arc::new(shared.space.history(doc)?), shared.runtime.wall().as_secs());
    let belated = merge::belated(&history, shared.device);
    if !belated.is_empty() {
        shared.save_unrecorded(vec![Change { base: belated, target: Target::Deleted }]).await?;
        return Ok(Report::default());
    }
    let live = merge::contenders(&history, shared.device, now);
    let Some(live) = live.filter(|_| !merge::has_gap(&history, now)) else {
        return Ok(Report::default());
    };
    let strays = shared.own_strays(&history)?;
    // A merge would take one of a database's files away from the other.
    let has_log = live.iter().any(|one| shared.is_in_database(one.version) != Ok(false));
    let planned = match has_log || !strays.is_empty() && shared.shows_conflict(doc, &live) {
        true => Ok(None),
        false => plan(shared, &tree, doc, &history, now).await,
    };
    let published = match planned {
        Ok(Some(merged)) => publish(shared, &tree, merged).await.map(Some),
        Ok(None) if !strays.is_empty() => shared.part(&tree, &strays).await.map(|()| None),
        other => other.map(|_| None),
    };
    let merged = match published {
        Err(error) if error.is_transient() || error.is_fatal() => return Err(error),
        // Keeping both sides is always right.
        published => published.ok().flatten(),
    };
    shared.state.lock().merges.note_tried(doc, &live);
    Ok(Report { events: Vec::from_iter(merged.map(Event::Merged)), ..Report::default() })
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

async fn publish(shared: &Shared, tree: &Arc<Tree>, merged: Merged) -> Result<Item> {
    let Merged { base, path, attributes, content } = merged;
    let source = match content {
        Content::Text(text) => Arc::new(text.as_bytes().to_vec()),
        Content::Of(version) => content::sources(shared, tree, &[&version]).await?.remove(0)?,
    };
    let change = Change { base, target: Target::File { path: path.clone(), attributes, source } };
    let written = shared.save_unrecorded(vec![change]).await?.remove(0)?;
    let (version, file) = (written.version, written.file);
    Ok(Item { path, version, file, deleted: false, renamed_from: None })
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
