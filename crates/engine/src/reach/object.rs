//! The two kinds of name. Either can be fetched, but a blob's is put only with a pass, and deleted only with a proof.

use std::collections::BTreeMap;

use bytes::Bytes;
use cranny_format::{Name, StoreId, layout::BlobName};

use super::Reach;
use crate::{
    Overwrite, Receipt, Result, Traffic,
    blobs::{Pass, Piece, Proof},
};

/// What a request is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Object {
    Record(Name),
    Blob(BlobName),
}

/// A name of either kind.
pub(crate) trait Named: Into<Object> + Copy + Send + Sync + 'static {}

impl<T: Into<Object> + Copy + Send + Sync + 'static> Named for T {}

impl From<Name> for Object {
    fn from(name: Name) -> Self {
        Self::Record(name)
    }
}

impl From<BlobName> for Object {
    fn from(name: BlobName) -> Self {
        Self::Blob(name)
    }
}

impl Object {
    pub fn record(self) -> Option<Name> {
        if let Self::Record(name) = self { Some(name) } else { None }
    }

    pub fn blob(self) -> Option<BlobName> {
        if let Self::Blob(name) = self { Some(name) } else { None }
    }

    /// Takes its entry out of a map of the plain names that an earlier release has recorded.
    pub fn take_from<T>(self, map: &mut BTreeMap<Name, T>) -> Option<T> {
        map.remove(&self.name())
    }

    /// Its name on the stores, for a user who has to find it there.
    pub fn to_show(self) -> String {
        self.name().to_string()
    }

    pub(super) fn name(self) -> Name {
        match self {
            Self::Record(name) => name,
            Self::Blob(name) => name.on_the_wire(),
        }
    }
}

impl Reach {
    /// What a store's acknowledgement of a put proves.
    pub fn receipt(&self, store: StoreId) -> Receipt {
        self.client(store).map_or(Receipt::Sure, |client| client.receipt())
    }

    /// Puts a piece of a blob [patiently](Self::put_patiently). Where a failed put can harm a copy that is
    /// there, it is not repeated: the caller must see it fail, and watch that blob.
    pub async fn put_piece(
        &self,
        pass: &Pass,
        store: StoreId,
        bytes: Bytes,
        traffic: Traffic,
        note_failure: &(dyn Fn() + Sync),
    ) -> Result<()> {
        let cover = pass.cover().clone();
        let cover = if self.overwrite(store) == Overwrite::Whole { cover } else { cover.once() };
        let place = (store, pass.name().on_the_wire());
        self.put_patiently(&cover, place, bytes, traffic, note_failure).await
    }

    /// Deletes a piece of a blob. It [erases](Self::erase) one whose deletion `is_final`.
    #[boxed]
    pub async fn delete_piece(&self, proof: &Proof, piece: Piece, is_final: bool) -> Result<()> {
        assert!(proof.covers(piece.1), "a blob's name is deleted only with a proof for it");
        let (store, name) = (piece.0, piece.1.on_the_wire());
        match is_final {
            true => self.erase(store, name, Traffic::Move).await,
            false => self.delete(store, name, Traffic::Move).await,
        }
    }
}
