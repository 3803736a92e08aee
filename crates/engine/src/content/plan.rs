//! Decides which files share an upload, and in what steps they are read.

use super::SMALL_SHIFT;

/// Files are read and hashed in segments of this size, several at once.
pub(super) const SEGMENT_BYTES: u64 = 4 << 20;

/// From this size a file has an upload to itself, so that deleting it frees whole blobs.
const LARGE_FILE_BYTES: u64 = 16 << 20;

/// Files from this size, such as photos, share large blobs when there are enough to fill some.
pub(super) const MEDIUM_FILE_BYTES: u64 = 2 << 20;

/// The most bytes of files that share an upload. It keeps each upload's record small.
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

/// An upload to be made.
pub(crate) struct Reservation {
    pub shift: u8,
    /// The most blobs that it can need. Compression never adds bytes.
    pub blobs: u32,
    /// The position among the items of its only file, if it has just one.
    pub item: Option<usize>,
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
    pub fn reservation(&self) -> Reservation {
        let item = if let [(item, _)] = self.files[..] { Some(item) } else { None };
        Reservation {
            shift: self.shift,
            blobs: self.bytes.div_ceil(1 << self.shift).max(1) as u32,
            item,
        }
    }
}

impl Span {
    /// Whether this is all of the file.
    pub fn is_whole(&self) -> bool {
        self.offset == 0 && self.last
    }
}

/// Groups files, given by position and size. Those that share an upload keep their order, as
/// neighbours tend to be fetched together.
pub(super) fn groups(
    files: impl Iterator<Item = (usize, u64)>,
    large_shift: u8,
    stays_large: impl Fn(usize) -> bool,
) -> Vec<Group> {
    let (large, rest): (Vec<_>, Vec<_>) = files.partition(|(_, size)| *size >= LARGE_FILE_BYTES);
    let medium_sizes = rest.iter().map(|(_, size)| *size).filter(|size| *size >= MEDIUM_FILE_BYTES);
    let enough = medium_sizes.sum::<u64>() >= LARGE_FILE_BYTES;
    let (medium, small) = rest
        .into_iter()
        .partition(|(at, size)| stays_large(*at) || enough && *size >= MEDIUM_FILE_BYTES);
    let alone = large.into_iter().flat_map(|file| shared(vec![file], large_shift));
    shared(small, SMALL_SHIFT).into_iter().chain(shared(medium, large_shift)).chain(alone).collect()
}

fn shared(files: Vec<(usize, u64)>, shift: u8) -> Vec<Group> {
    let mut groups: Vec<Group> = Vec::new();
    for (item, size) in files {
        match groups.last_mut() {
            Some(group) if group.bytes + size <= SHARED_BYTES_MAX => {
                group.bytes += size;
                group.files.push((item, size));
            }
            _ => groups.push(Group { shift, bytes: size, files: vec![(item, size)] }),
        }
    }
    groups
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
