//! Reading the small uploads that a bundle holds.

use bytes::Bytes;
use cranny_format::document::Content;

use crate::{
    Result, Space,
    state::{bundles, uploads::UploadRow},
};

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
            if let Some(slot) = bundles::slot(&*self.db, chunk.upload)?
                && !self.is_lost(slot.blob())?
            {
                *chunk = slot.relocate(*chunk);
            }
        }
        Ok(content)
    }
}
