//! Where an edition's bytes come from: the keeper's own file if that has them, and else the stores.

use std::sync::Arc;

use cranny_format::{VersionId, document::Chunk, pickup::Ticket};

use super::Kept;
use crate::{Result, Source, Space, VersionRef, content::offload};

impl Space {
    /// Reads chunks that lie at `offset` of a version. The stores may have left some to a lender that is off.
    #[boxed]
    pub(super) async fn read_for_link(
        &self,
        file: Option<Arc<dyn Source>>,
        offset: u64,
        chunks: &[Chunk],
    ) -> Result<Vec<u8>> {
        let Some(file) = file else { return self.read_chunks(chunks).await };
        let (key, wanted) = (self.content_key(), chunks.to_vec());
        let read = move || {
            let mut bytes = Vec::new();
            for chunk in wanted {
                let start = bytes.len();
                bytes.resize(start + chunk.size as usize, 0);
                file.read_at(offset + start as u64, &mut bytes[start..]).ok()?;
                (key.hash(&bytes[start..]) == chunk.id).then_some(())?;
            }
            Some(bytes)
        };
        match offload(&self.runtime(), read).await {
            Some(bytes) => Ok(bytes),
            None => self.read_chunks(chunks).await,
        }
    }

    /// Has a following link show nothing in place of a text that `unreadable` has replaced.
    #[boxed]
    pub(super) async fn withdraw_edition(
        &self,
        kept: &Kept,
        ticket: &Ticket,
        unreadable: VersionRef,
    ) -> Result<()> {
        let head = self.read_head(ticket).await?.filter(|head| head.parts.is_some());
        let Some(head) = head.filter(|_| kept.followed().is_some()) else { return Ok(()) };
        let hash_of = |id| {
            let row = self.version_row(VersionRef { id, ..unreadable });
            row.map(|row| row.content().map(|it| it.hash))
        };
        if hash_of(head.version)? == hash_of(unreadable.id)? {
            return Ok(());
        }
        self.put_edition(ticket, VersionRef { doc: kept.doc, id: VersionId::default() }).await
    }
}
