//! Bundles: uploads that hold the bytes of many small ones, so that a move costs by bytes and not by count.

use serde::{Deserialize, Serialize};

use crate::{
    document::{BlobId, Chunk, UploadId},
    encoding::at_most,
    epoch::EpochId,
};

/// A bundle's blobs hold `1 << BUNDLE_SHIFT` bytes, which is what fetching one member costs.
pub const BUNDLE_SHIFT: u8 = 19;

/// The most members of one bundle.
pub const MEMBERS_MAX: usize = 8192;

/// Says that some uploads of one blob each are read from another from now on. Their own names are deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// The upload that holds them.
    pub upload: UploadId,
    /// The epoch in which it was made. No move puts a member in that one or a later one.
    pub epoch: EpochId,
    /// One more than that of any bundle which it takes a member from.
    pub rank: u32,
    /// Each member and its size, end to end. One that would not fit in a blob begins the next.
    #[serde(deserialize_with = "at_most::<MEMBERS_MAX, _, _>")]
    pub members: Vec<(UploadId, u32)>,
}

/// Where a bundle holds one member. Of several, every device uses the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    /// The bundle's epoch.
    pub epoch: EpochId,
    /// The bundle's rank.
    pub rank: u32,
    /// The bundle's upload.
    pub upload: UploadId,
    /// Where the member starts in that upload's stream.
    pub offset: u64,
    /// The member's size.
    pub size: u32,
}

impl Bundle {
    /// Each member's place.
    pub fn slots(&self) -> impl Iterator<Item = (UploadId, Slot)> {
        let Self { upload, epoch, rank, .. } = *self;
        let offsets = offsets(self.members.iter().map(|(_, size)| *size));
        let slot =
            move |(&(member, size), offset)| (member, Slot { epoch, rank, upload, offset, size });
        self.members.iter().zip(offsets).map(slot)
    }

    /// Whether every member fits in a blob, and none could be a bundle itself.
    pub fn is_valid(&self) -> bool {
        let is_valid = |(member, size): &(UploadId, u32)| {
            member.is_valid()
                && member.shift > BUNDLE_SHIFT
                && (1..=1 << BUNDLE_SHIFT).contains(size)
        };
        self.upload.shift == BUNDLE_SHIFT && self.members.iter().all(is_valid)
    }
}

/// Where members of these sizes start in a bundle's stream.
pub fn offsets(sizes: impl Iterator<Item = u32>) -> impl Iterator<Item = u64> {
    sizes.scan(0, |end: &mut u64, size| {
        let next_blob = end.next_multiple_of(1 << BUNDLE_SHIFT);
        let start = if *end + u64::from(size) > next_blob { next_blob } else { *end };
        *end = start + u64::from(size);
        Some(start)
    })
}

impl Slot {
    /// The blob that holds the member.
    pub fn blob(&self) -> BlobId {
        self.upload.blob((self.offset >> BUNDLE_SHIFT) as u32)
    }

    /// The member's bytes within that blob.
    pub fn span(&self) -> std::ops::Range<usize> {
        let start = (self.offset % (1 << BUNDLE_SHIFT)) as usize;
        start..start + self.size as usize
    }

    /// One of the member's chunks, as a chunk of the bundle.
    pub fn relocate(&self, chunk: Chunk) -> Chunk {
        Chunk { upload: self.upload, offset: self.offset + chunk.offset, ..chunk }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_member_lies_in_two_blobs() {
        let blob = 1 << BUNDLE_SHIFT;
        let sizes = [4096, blob - 4096, 10, blob - 9, 9];
        let starts = [0, 4096, blob, 2 * blob, 3 * blob - 9].map(u64::from);
        assert_eq!(Vec::from_iter(offsets(sizes.into_iter())), starts);
    }
}
