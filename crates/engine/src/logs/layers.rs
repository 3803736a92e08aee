//! Fetching an archive's layers. Each closing adds one, so an old space has hundreds of small ones.

use std::sync::Arc;

use cranny_format::{
    FormatError,
    checkpoint::{Layer, Page},
    limits::RECORD_BYTES_MAX,
};
use futures::{
    FutureExt, StreamExt,
    stream::{self, BoxStream, FuturesOrdered},
};

use crate::{
    Result, Sink, Space,
    blobs::Transfer,
    content::{self, Buffer, Wanted},
    tasks::try_concurrently,
};

/// A layer is held in memory while it is written or read. Smaller ones are read together up to this size.
const LAYER_BYTES: usize = 16 << 20;
const LAYERS_AT_ONCE: usize = 128;

struct Discard;

impl Sink for Discard {
    fn write_at(&self, _: u64, _: &[u8]) -> std::io::Result<()> {
        Ok(())
    }
}

fn size_of(pages: &[&Page]) -> u64 {
    pages.iter().map(|page| page.content.size()).sum()
}

impl Space {
    /// Fetches some pages of each layer, and gives them in order.
    pub(super) fn fetch_layers<'a>(
        &'a self,
        wanted: Vec<(&'a Layer, Vec<&'a Page>)>,
    ) -> BoxStream<'a, (&'a Layer, Result<Vec<Vec<u8>>>)> {
        let (mut batches, mut batch, mut bytes) = (Vec::new(), FuturesOrdered::new(), 0);
        for (layer, pages) in wanted.into_iter().filter(|(_, pages)| !pages.is_empty()) {
            bytes += size_of(&pages);
            if bytes > LAYER_BYTES as u64 || batch.len() == LAYERS_AT_ONCE {
                batches.push(std::mem::take(&mut batch));
                bytes = size_of(&pages);
            }
            batch.push_back(async move { (layer, self.fetch_pages(layer, &pages).await) }.boxed());
        }
        batches.push(batch);
        stream::iter(batches).flatten().boxed()
    }

    /// Reads every page of these layers, and keeps none. So it can read many at once, however large.
    #[boxed]
    pub(super) async fn verify_layers(&self, layers: Vec<&Layer>) -> Result<()> {
        let reads = Vec::from_iter(layers.into_iter().map(|layer| {
            async move {
                self.load_pages(layer, &Vec::from_iter(&layer.pages), |_| Arc::new(Discard)).await
            }
            .boxed()
        }));
        try_concurrently(LAYERS_AT_ONCE, reads).boxed().await.map(drop)
    }

    #[boxed]
    pub(super) async fn fetch_pages(&self, layer: &Layer, pages: &[&Page]) -> Result<Vec<Vec<u8>>> {
        let buffers = self.load_pages(layer, pages, Buffer::new).await?;
        Ok(buffers.iter().map(|buffer| buffer.take()).collect())
    }

    async fn load_pages<S: Sink + 'static>(
        &self,
        layer: &Layer,
        pages: &[&Page],
        sink: fn(u64) -> Arc<S>,
    ) -> Result<Vec<Arc<S>>> {
        if size_of(pages) > 2 * RECORD_BYTES_MAX as u64 {
            return Err(FormatError::TooLarge.into());
        }
        let sinks: Vec<_> = pages.iter().map(|page| sink(page.content.size())).collect();
        let wanted = pages.iter().zip(&sinks).map(|(page, sink)| Wanted {
            content: page.content.clone(),
            have: None,
            sink: sink.clone(),
        });
        let (wanted, transfer) = (wanted.collect(), Transfer::of_archive(self, &layer.uploads));
        let results = content::load(&self.runtime(), &self.content_key(), &transfer, wanted).await;
        results.into_iter().collect::<Result<()>>().map(|()| sinks)
    }
}
