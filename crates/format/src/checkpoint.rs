//! Checkpoints: what an admin found in the logs of closed epochs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Hash, Signed,
    document::{Content, Upload, UploadId},
    encoding::at_most,
    epoch::EpochId,
    keys::Identity,
    limits::MANIFEST_FACTS_MAX,
    manifest::{Fact, Manifest, Vector},
};

/// The end of a device's chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The highest sequence number.
    pub sequence: u64,
    /// That manifest's hash.
    pub hash: Hash,
}

/// Closes every ancestor of one epoch, and stands in for their logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// The epoch whose ancestors are closed.
    pub below: EpochId,
    /// The chains that the layers hold.
    pub heads: BTreeMap<DeviceId, Head>,
    /// For each chain that the closer knows to have forked, the highest sequence at which it did.
    /// Up to there the layers may hold only some of the manifests that others have read.
    pub forked: Vector,
    /// The archive, oldest first. A closing adds one layer to those of the closings before it.
    pub layers: Vec<Layer>,
    /// The length of each log that may still be stored. Open ones are listed too, so that a later
    /// closer knows of entries beyond one that a thief has erased.
    pub logs: BTreeMap<EpochId, Vector>,
    /// The closings that this one replaces.
    pub replaces: Vec<Hash>,
    /// Layers that it rewrote. They are kept until the next closing, in case a concurrent one
    /// still lists them.
    pub retired: Vec<UploadId>,
}

/// A run of pages, stored like a document's content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    /// The uploads that hold the pages.
    pub uploads: Vec<Upload>,
    /// The pages, in the order in which they apply.
    pub pages: Vec<Page>,
}

/// An encoded list of [`Record`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Its bytes.
    pub content: Content,
    /// The highest sequence of each device in it. A reader that has these skips the page.
    pub covers: Vector,
}

/// A manifest in an archive. The closing's signature stands in for its author's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Who signed it.
    pub author: DeviceId,
    /// Its sequence number and hash.
    pub head: Head,
    /// The author's wall time in seconds from 1970.
    pub time: u64,
    /// When the closing admin first saw it, by that admin's wall clock.
    pub seen_at: u64,
    /// What it says, less what compaction has since made moot.
    #[serde(deserialize_with = "at_most::<MANIFEST_FACTS_MAX, _, _>")]
    pub facts: Vec<Fact>,
    /// The manifest itself, if it has membership facts. Those are taken only from here, so that a
    /// stolen admin cannot put an enrolment in another device's mouth.
    pub proof: Option<(Identity, Signed<Manifest>)>,
}

impl Closing {
    /// Whether every size in it is within the format's limits.
    pub fn is_valid(&self) -> bool {
        self.layers.iter().all(|layer| {
            layer.uploads.iter().all(Upload::is_valid)
                && layer.pages.iter().all(|page| page.content.is_valid())
        })
    }
}
