//! Reading the small uploads that a bundle holds.

use bytes::Bytes;
use cranny_format::document::{Chunk, Content};

use crate::{
    Result, Space,
    content::SMALL_SHIFT,
    state::{bundles, uploads::UploadRow},
};

/// A larger upload costs a move more in bytes than in requests.
const MEMBER_BYTES_MAX: u64 = 128 << 10;

impl UploadRow {
    /// Its size, if a bundle may hold it.
    pub(crate) fn size_as_member(&self) -> Option<u64> {
        let (size, _) = self.complete.as_ref().filter(|_| self.id.shift == SMALL_SHIFT)?;
        (1..=MEMBER_BYTES_MAX).contains(size).then_some(*size)
    }
}

impl Space {
    /// A member's own blob, if this one of its bundle's holds the bytes that the member's writer signed.
    pub(crate) fn cut_from_bundle(&self, member: &UploadRow, holder: &Bytes) -> Option<Bytes> {
        let plain = holder.get(member.slot?.span())?;
        let is_true = member.hash(0).is_none_or(|hash| self.content_key().hash(plain) == hash);
        is_true.then(|| holder.slice_ref(plain))
    }

    /// The same content as chunks of bundles, so that files which share one fetch it once. A bundle that
    /// is lost is left out, since a restored store may have its members under their own names.
    pub(crate) fn relocated(&self, mut content: Content) -> Result<Content> {
        for chunk in &mut content.chunks {
            *chunk = self.locate(*chunk)?;
        }
        Ok(content)
    }

    /// Where a chunk is to be fetched from now. That differs once its upload is in a bundle.
    pub fn locate(&self, chunk: Chunk) -> Result<Chunk> {
        Ok(match bundles::slot(&*self.db, chunk.upload)? {
            Some(slot) if !self.is_lost(slot.blob())? => slot.relocate(chunk),
            _ => chunk,
        })
    }
}
