//! Publishing the merge of a document's concurrent versions.

use std::sync::Arc;

use cranny_engine::{Change, Revision, Source, Target};
use cranny_format::{DocId, DocPath};

use crate::{
    Error, Event, Item, Result, content,
    disk::Tree,
    folder::Shared,
    job::Report,
    merge::{self, Content, Merged, Texts, Unread},
    workers::offload,
};

/// Merges a document if that can be done cleanly. The paths that waited for it are looked at again
/// either way, and then show the merged version or the conflict.
pub async fn run(
    shared: &Shared,
    tree: Arc<Tree>,
    doc: DocId,
    waiting: &[DocPath],
) -> Result<Report> {
    let mut report = Report { again: waiting.to_vec(), ..Report::default() };
    match publish(shared, &tree, doc).await {
        Ok(merged) => report.events.extend(merged.map(Event::Merged)),
        Err(error) if error.is_transient() || error.is_fatal() => {
            shared.state.lock().tried.remove(&doc);
            return Err(error);
        }
        // Keeping both sides is always right.
        Err(_) => {}
    }
    Ok(report)
}

async fn publish(shared: &Shared, tree: &Arc<Tree>, doc: DocId) -> Result<Option<Item>> {
    let history = Arc::new(shared.space.history(doc)?);
    let mut texts = Texts::new();
    let Merged { base, path, attributes, content } = loop {
        let (history, known, device) = (history.clone(), texts.clone(), shared.device);
        match offload(&*shared.runtime, move || Ok(merge::merge(&history, device, &known))).await? {
            Ok(Some(merged)) => break merged,
            Ok(None) => return Ok(None),
            Err(Unread(version)) => {
                let bytes = read(shared, source(shared, tree, &version).await?).await?;
                texts.extend(version.file.map(|file| (file.hash, merge::as_text(bytes))));
            }
        }
    };
    let source = match content {
        Content::Text(text) => Arc::new(text.into_bytes()),
        Content::Of(version) => source(shared, tree, &version).await?,
    };
    let change = Change { base, target: Target::File { path: path.clone(), attributes, source } };
    let written = shared.save_unrecorded(vec![change]).await?.remove(0)?;
    let (version, file) = (written.version, written.file);
    Ok(Some(Item { path, version, file, deleted: false, renamed_from: None }))
}

async fn source(shared: &Shared, tree: &Arc<Tree>, version: &Revision) -> Result<Arc<dyn Source>> {
    content::sources(shared, tree, &[version]).await?.remove(0)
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
