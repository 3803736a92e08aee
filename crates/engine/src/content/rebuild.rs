//! Makes one blob again from the files whose chunks it holds.

use std::{ops::Range, sync::Arc};

use cranny_format::{
    DocPath,
    document::{BlobId, Chunk},
};

use super::codec::Encoder;
use crate::LocalFiles;

/// A chunk's place in a local file, and in an upload's stream.
#[derive(Clone)]
pub(crate) struct Extent {
    path: Arc<DocPath>,
    file_offset: u64,
    size: u32,
    span: Range<u64>,
}

impl Extent {
    pub fn new(path: Arc<DocPath>, file_offset: u64, chunk: &Chunk) -> Self {
        Self { path, file_offset, size: chunk.size, span: chunk.span() }
    }

    /// Fills `buffer` with the stream's bytes from `start`, which lie within this chunk.
    fn read(
        &self,
        files: &dyn LocalFiles,
        start: u64,
        buffer: &mut [u8],
        encoder: &mut Encoder,
    ) -> Option<()> {
        let skip = start - self.span.start;
        if self.span.end - self.span.start == u64::from(self.size) {
            return files.read_at(&self.path, self.file_offset + skip, buffer).ok();
        }
        let mut plain = vec![0; self.size as usize];
        files.read_at(&self.path, self.file_offset, &mut plain).ok()?;
        let stored = encoder.encode(plain.into());
        buffer.copy_from_slice(stored.get(skip as usize..skip as usize + buffer.len())?);
        Some(())
    }
}

/// The `size` bytes of a blob, if `extents` leave no gap but the padding that ends an upload. The
/// caller must check them.
pub(crate) fn rebuild(
    files: &dyn LocalFiles,
    blob: BlobId,
    size: u64,
    is_last: bool,
    mut extents: Vec<Extent>,
) -> Option<Vec<u8>> {
    let base = u64::from(blob.index) << blob.upload.shift;
    extents.sort_by_key(|extent| extent.span.start);
    let (mut parts, mut reached) = (Vec::new(), base);
    for extent in &extents {
        let end = extent.span.end.min(base + size);
        if extent.span.start > reached {
            return None;
        } else if end > reached {
            parts.push((extent, reached..end));
            reached = end;
        }
    }
    if reached < base + size && !is_last {
        return None;
    }
    let (mut plain, mut encoder) = (vec![0; size as usize], Encoder::new());
    for (extent, span) in parts {
        let buffer = &mut plain[(span.start - base) as usize..(span.end - base) as usize];
        extent.read(files, span.start, buffer, &mut encoder)?;
    }
    Some(plain)
}
