//! Keeping chosen files in the cache.

use std::collections::BTreeSet;

use cranny_engine::{Entry, FileInfo, VersionRef, databases::bond_in};
use cranny_format::{DocPath, document::BlobId};
use futures::{StreamExt, stream};

use super::{Need, Reader, cache::room_for};
use crate::{
    error::{Result, errno},
    tasks::offload,
};

const FETCHES_AT_ONCE: usize = 16;

/// What the pins come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pinned {
    /// The files that they cover.
    pub files: u64,
    /// The room that those take in the cache, with whatever shares their blobs.
    pub bytes: u64,
}

impl Reader {
    /// What these pins come to, and as many of their blobs as fit into `limit`. It may block for seconds.
    pub fn measure(
        &self,
        pins: &BTreeSet<Option<DocPath>>,
        limit: u64,
    ) -> Result<(Pinned, Vec<BlobId>)> {
        let (mut pinned, mut seen, mut fitting) = (Pinned::default(), BTreeSet::new(), Vec::new());
        let is_outermost =
            |pin: &&Option<DocPath>| !pins.iter().any(|it| it != *pin && covers(it, pin));
        for pin in pins.iter().filter(is_outermost) {
            for entry in self.space.entries(pin.as_ref()) {
                let entry = entry?;
                if entry.file.is_none() {
                    continue;
                }
                pinned.files += 1;
                for chunk in self.space.chunks_of(entry.version)? {
                    for blob in self.nearest(chunk)?.blobs().filter(|blob| seen.insert(*blob)) {
                        pinned.bytes += room_for(self.space.size_of_blob(blob)?);
                        fitting.extend((pinned.bytes <= limit).then_some(blob));
                    }
                }
            }
        }
        Ok((pinned, fitting))
    }

    pub fn is_failing(&self) -> bool {
        self.blobs.is_failing()
    }

    pub fn missing_blob(&self, version: VersionRef) -> Result<Option<BlobId>> {
        for chunk in self.space.chunks_of(version)? {
            if let Some(blob) = self.nearest(chunk)?.blobs().find(|blob| !self.blobs.has(*blob)) {
                return Ok(Some(blob));
            }
        }
        Ok(None)
    }

    /// The last version of a pinned file that is all here, if the present one is not. A database that has
    /// a log has none.
    pub fn stand_in(&self, entry: &Entry) -> Result<Option<Entry>> {
        let is_alone =
            |file: Option<FileInfo>| file.is_some_and(|it| bond_in(it.attributes).is_none());
        let is_pinned = self.pins.lock().iter().any(|pin| covers(pin, &Some(entry.path.clone())));
        if !is_pinned || !is_alone(entry.file) || self.missing_blob(entry.version)?.is_none() {
            return Ok(None);
        }
        let (mut earlier, mut ids) =
            (self.space.history(entry.version.doc)?, vec![entry.version.id]);
        while let Some(at) = earlier.iter().position(|it| ids.contains(&it.version.id)) {
            let it = earlier.swap_remove(at);
            if is_alone(it.file) && self.missing_blob(it.version)?.is_none() {
                return Ok(Some(Entry {
                    version: it.version,
                    file: it.file,
                    twins: Vec::new(),
                    ..entry.clone()
                }));
            }
            ids.extend(it.parents);
        }
        Ok(None)
    }

    /// Fails if what is missing of a version cannot be had now.
    #[boxed]
    pub async fn check_reach(&self, version: VersionRef) -> Result<()> {
        let Some(blob) = self.missing_blob(version)? else { return Ok(()) };
        Ok(self.blobs.fetch(blob, Need::Now).await?)
    }

    /// Fetches these blobs, and has them survive a power cut.
    #[boxed]
    pub async fn pin_all(&self, blobs: Vec<BlobId>) -> Result<()> {
        let runtime = self.space.runtime();
        let secure = || {
            let (cache, blobs, space) = (self.cache().clone(), blobs.clone(), self.space.clone());
            let secure = move |blob: BlobId| cache.secure(blob, space.size_of_blob(blob)?);
            offload(&runtime, move || Ok(blobs.iter().filter(|it| secure(**it).is_err()).count()))
        };
        // That also removes what an earlier power cut has spoiled.
        if secure().await? == 0 {
            return Ok(());
        }
        let fetched = self.fetch_all(blobs.clone()).await;
        fetched.and(if secure().await? == 0 { Ok(()) } else { Err(errno(libc::EIO)) })
    }

    /// Brings these blobs to the disk. One that cannot be had holds up no other.
    #[boxed]
    pub async fn fetch_all(&self, mut blobs: Vec<BlobId>) -> Result<()> {
        blobs.retain(|blob| !self.cache().has(*blob));
        let fetches = stream::iter(blobs.clone()).map(|blob| self.blobs.fetch(blob, Need::Pin));
        let outcomes: Vec<_> = fetches.buffer_unordered(FETCHES_AT_ONCE).collect().await;
        outcomes.into_iter().collect::<cranny_engine::Result<()>>()?;
        blobs.iter().all(|blob| self.cache().has(*blob)).then_some(()).ok_or(errno(libc::ENOSPC))
    }
}

/// Whether `path` is `pin` or lies below it. `None` is the whole space.
pub fn covers(pin: &Option<DocPath>, path: &Option<DocPath>) -> bool {
    pin.as_ref().is_none_or(|pin| path.as_ref().is_some_and(|path| path.is_within(pin)))
}
