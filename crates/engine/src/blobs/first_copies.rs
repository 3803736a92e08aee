//! Whether a vault may have lost a blob, for a device that cannot read it and has deleted its first copy.
//!
//! It puts a token on the homes before that deletion, which only a restore can take. The newest commit
//! shows an earlier restore, but any admin may put that back.

use std::collections::BTreeSet;

use bytes::Bytes;
use cranny_format::{Hash, Name, document::BlobId, encode, layout::BlobName};

use crate::{
    Result, Space, Traffic,
    reach::{Cover, Need},
};

impl Space {
    /// Says whether the homes took it. Full ones must not hold up the deletions that make room.
    pub(super) async fn put_token_of(&self, blob: BlobId) -> Result<bool> {
        let (top, name, bytes) = (self.top(), self.token_of(blob), Bytes::from_static(&[0]));
        match self.reach.put_quorum(&Cover::READ_LEASE, &top.stratum.homes, name, bytes).await {
            Err(error) if error.is_full() => Ok(false),
            put => put.map(|_| true),
        }
    }

    /// One that stays on a store that is out does no harm.
    pub(super) async fn delete_token_of(&self, blob: BlobId) {
        let (mut homes, name) = (self.top().stratum.homes.clone(), self.token_of(blob));
        homes.retain(|home| !self.reach.is_shunned(*home));
        let _ = self.reach.delete_all(&homes, name, Traffic::Control).await;
    }

    /// Whether a common name is among those that a blob has `left`, and the homes show a restore.
    #[boxed]
    pub(super) async fn may_have_gone_back(
        &self,
        blob: BlobId,
        left: &BTreeSet<BlobName>,
        has_token: bool,
    ) -> Result<bool> {
        if !left.iter().any(|it| self.is_common(*it)) {
            return Ok(false);
        }
        let top = &self.top();
        let lack = |name| async move {
            let found =
                self.reach
                    .find(&top.stratum.homes, name, Need::Quorum, Traffic::Control, |_| Some(()));
            found.await.map(|it| it.values.is_empty())
        };
        Ok(self.with(|state| !state.restores.unfilled.is_empty())
            || has_token && lack(self.token_of(blob)).await?
            || lack(top.stratum.key.commit().name).await?
                && self.leases.recheck_epoch().await?.epoch.id() == top.id())
    }

    fn token_of(&self, blob: BlobId) -> Name {
        let hash = Hash::of(&encode(&blob));
        self.keys.trial(Name(std::array::from_fn(|at| hash.0[at]))).name
    }
}
