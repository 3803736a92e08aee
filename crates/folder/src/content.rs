//! Reading a stored version's bytes in order to check them, or to save them again.

use std::{pin::pin, sync::Arc};

use cranny_engine::{Fetch, Revision, Source};
use futures::future::{Either, select};

use crate::{
    PAUSED, Result,
    disk::{FileSource, Local, Staged, Tree},
    folder::Shared,
    job::Meter,
    sealed::Sealed,
};

impl Shared {
    /// Fetches what is not to be placed in the folder. A pause ends that too.
    #[boxed]
    pub async fn fetch(&self, all: Vec<Fetch>) -> Result<Vec<cranny_engine::Result<()>>> {
        let paused = pin!(self.until(|it| it.transfers.is_paused));
        match select(paused, pin!(self.space.fetch(all))).await {
            Either::Left(_) => Err(cranny_engine::Error::Waiting(PAUSED).into()),
            Either::Right((results, _)) => Ok(results),
        }
    }
}

/// A source for each of these file versions: the local copy if there is one, or else a download.
#[boxed]
pub async fn sources(
    shared: &Shared,
    tree: &Arc<Tree>,
    versions: &[&Revision],
) -> Result<Vec<Result<Arc<dyn Source>>>> {
    let (mut sources, mut fetches, mut positions) = (Vec::new(), Vec::new(), Vec::new());
    for revision in versions {
        let source: Arc<dyn Source> = match local_copy(shared, tree, revision)? {
            Some(local) => Arc::new(local),
            None => {
                let file = Staged::new(tree.clone(), Default::default(), None);
                let size = revision.file.map_or(0, |it| it.size);
                let staged = Arc::new(Sealed::new(file, size, shared.space.runtime()));
                fetches.push(Fetch { version: revision.version, have: None, sink: staged.clone() });
                positions.push(sources.len());
                staged
            }
        };
        sources.push(Ok(source));
    }
    if !fetches.is_empty() {
        for (position, result) in positions.into_iter().zip(shared.fetch(fetches).await?) {
            if let Err(error) = result {
                sources[position] = Err(error.into());
            }
        }
    }
    Ok(sources)
}

fn local_copy(
    shared: &Shared,
    tree: &Arc<Tree>,
    revision: &Revision,
) -> Result<Option<FileSource>> {
    let (Some(path), Some(file)) = (&revision.path, revision.file) else { return Ok(None) };
    let copy = shared.index.record(path)?.and_then(|record| record.file).filter(|copy| {
        copy.trusted && copy.info.hash == file.hash && tree.look(path) == Local::File(copy.stamp)
    });
    let source =
        copy.map(|it| FileSource::new(tree.clone(), path.clone(), it.stamp, Meter::default()));
    let is_it = |it: &FileSource| {
        shared.trusts_stamp(tree, path) || it.hash(&shared.space.content_key()) == Ok(file.hash)
    };
    Ok(source.filter(is_it).map(FileSource::for_saving))
}
