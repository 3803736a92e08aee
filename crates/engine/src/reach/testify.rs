//! Putting the testimony of a device whose pickup the stores have lost.

use crate::{Result, Traffic, tasks::concurrently};
use cranny_format::limits::SMALL_RECORD_BYTES_MAX;

use super::Reach;

const REQUESTS_AT_ONCE: usize = 24;

impl Reach {
    /// Puts each testimony on this disk, if a store shows an earlier pickup. A cut-off leaves none.
    ///
    /// No lease covers this, since the device can get none. What fails is tried again later.
    #[boxed]
    pub(super) async fn testify(&self) -> Result<()> {
        let all = self.env.disk.testimonies()?;
        let earlier = Vec::from_iter(all.iter().skip(1).flat_map(|it| it.shares.clone()));
        let looks = earlier.into_iter().map(|(store, name)| {
            self.get_unleased(store, name, SMALL_RECORD_BYTES_MAX, Traffic::Lease)
        });
        if !concurrently(REQUESTS_AT_ONCE, looks).await.iter().any(|it| matches!(it, Ok(Some(_)))) {
            return Ok(());
        }
        self.rare("a device that was shut out left its testimony");
        let mut puts = Vec::new();
        for testimony in &all {
            for client in testimony.shares.iter().filter_map(|(store, _)| self.client(*store).ok())
            {
                let (name, bytes) = (testimony.name, testimony.bytes.clone());
                puts.push(async move { client.put(name, bytes, Traffic::Lease).await });
            }
        }
        concurrently(REQUESTS_AT_ONCE, puts).await;
        Ok(())
    }
}
