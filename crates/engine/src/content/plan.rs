//! Decides which files share an upload, and in what steps they are read.

use super::{LARGE_SHIFT, SMALL_SHIFT};

/// Files are read and hashed in segments of this size, several at once.
pub(super) const SEGMENT_BYTES: u64 = 4 << 20;

/// From this size a file has an upload to itself, so that deleting it frees whole blobs.
const LARGE_FILE_BYTES: u64 = 16 << 20;

/// The most bytes of small files in one upload. It keeps each upload's record small.
const SHARED_BYTES_MAX: u64 = 1 << 30;

/// The most files read in one step: enough to hide the hop to a worker, few enough to use them all.
const BATCH_FILES_MAX: usize = 128;

/// The files of one upload.
pub(super) struct Group {
    shift: u8,
    bytes: u64,
    /// Each file's position among the items, and its size.
    files: Vec<(usize, u64)>,
}

/// One segment of one file.
#[derive(Clone, Copy)]
pub(super) struct Span {
    /// The upload's position among the groups.
    pub group: usize,
    /// The file's position among the items.
    pub item: usize,
    /// Where the segment starts.
    pub offset: u64,
    /// Its length.
    pub length: usize,
    /// Whether the file ends with it.
    pub last: bool,
}

impl Group {
    /// The shift and the most blobs that the upload can need. Compression never adds bytes.
    pub fn reservation(&self) -> (u8, u32) {
        (self.shift, self.bytes.div_ceil(1 << self.shift).max(1) as u32)
    }
}

impl Span {
    /// Whether this is all of the file.
    pub fn is_whole(&self) -> bool {
        self.offset == 0 && self.last
    }
}

/// Groups files, given by position and size. Small ones keep their order, as neighbours tend to be
/// fetched together.
pub(super) fn groups(files: impl Iterator<Item = (usize, u64)>) -> Vec<Group> {
    let mut shared: Vec<Group> = Vec::new();
    let mut large = Vec::new();
    for (item, size) in files {
        let alone = |shift| Group { shift, bytes: size, files: vec![(item, size)] };
        match shared.last_mut() {
            _ if size >= LARGE_FILE_BYTES => large.push(alone(LARGE_SHIFT)),
            Some(group) if group.bytes + size <= SHARED_BYTES_MAX => {
                group.bytes += size;
                group.files.push((item, size));
            }
            _ => shared.push(alone(SMALL_SHIFT)),
        }
    }
    shared.extend(large);
    shared
}

/// Every segment in upload order, gathered into steps of at most a segment's worth of bytes.
pub(super) fn batches(groups: &[Group]) -> Vec<Vec<Span>> {
    let mut batches: Vec<Vec<Span>> = Vec::new();
    let mut room = 0;
    for (group, Group { files, .. }) in groups.iter().enumerate() {
        for &(item, size) in files {
            // An empty file still has one segment, which gives it its hash.
            for offset in (0..size.max(1)).step_by(SEGMENT_BYTES as usize) {
                let length = (size - offset).min(SEGMENT_BYTES);
                let last = offset + length == size;
                let span = Span { group, item, offset, length: length as usize, last };
                match batches.last_mut() {
                    Some(batch) if length <= room && batch.len() < BATCH_FILES_MAX => {
                        batch.push(span);
                    }
                    _ => {
                        batches.push(vec![span]);
                        room = SEGMENT_BYTES;
                    }
                }
                room -= length;
            }
        }
    }
    batches
}
