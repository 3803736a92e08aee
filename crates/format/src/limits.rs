//! Size limits, each with its reason.

use std::time::Duration;

/// The largest control object, sealed or opened. It bounds what a hostile store can make a reader
/// allocate.
pub const RECORD_BYTES_MAX: usize = 64 << 20;

/// The most that a writer puts in one control object. The rest of [`RECORD_BYTES_MAX`] is room for padding, and for the
/// empty manifests that carry a log entry into later epochs.
pub const WRITTEN_BYTES_MAX: usize = RECORD_BYTES_MAX / 8 * 7;

/// The largest manifest. The rest of a log entry is room for those that it carries.
pub const MANIFEST_BYTES_MAX: usize = RECORD_BYTES_MAX / 2;

/// The largest remark. Every device holds them all in memory.
pub const REMARK_BYTES_MAX: usize = 64 << 10;

/// The most devices that one remark lists, with room for its other fields.
pub const REMARK_DEVICES_MAX: usize = 4000;

/// The largest pickup share, notice or bell. These are read constantly and hold a few fields.
pub const SMALL_RECORD_BYTES_MAX: usize = 4 << 10;

/// The largest forward. It describes three stores, whose credentials can be long.
pub const FORWARD_BYTES_MAX: usize = 1 << 20;

/// The largest file. Its chunk list must fit in one manifest.
pub const FILE_BYTES_MAX: u64 = 256 << 30;

/// The largest chunk before compression. It bounds the cost of a small edit to a large file.
pub const CHUNK_BYTES_MAX: usize = 2 << 20;

/// The largest blob is `1 << BLOB_SHIFT_MAX` bytes. Stores offer no ranges, so it is read whole.
pub const BLOB_SHIFT_MAX: u8 = 24;

/// The most blobs in one upload. It bounds the names that a reservation makes others sweep.
pub const UPLOAD_BLOBS_MAX: u32 = 1 << 18;

/// The most blobs that one device may have reserved for uploads that it has not finished. A few
/// bytes reserve any number, and a move must try the name of each.
pub const UNFINISHED_BLOBS_MAX: u64 = 1 << 18;

/// The most facts in one manifest. A fact can take 2 bytes stored and over 100 in memory, so the
/// size of a record does not bound them well enough.
pub const MANIFEST_FACTS_MAX: usize = 1 << 18;

/// The most home stores. Quorums and pickup shares are built for one to three.
pub const HOMES_MAX: usize = 3;

/// The longest read lease. A cut-off waits out the lease that its target declared, so without a
/// limit a thief could put it off for ever.
pub const LEASE_MAX: Duration = Duration::from_secs(120);

/// The read lease of a device that has raised its slow flag. A request that takes much longer fails
/// anyway.
pub const SLOW_LEASE: Duration = Duration::from_secs(16);

/// The longest staleness bound or epoch lease. It keeps sums of waits from overflowing.
pub const WAIT_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

/// The longest document path in bytes, as on Linux.
pub const PATH_BYTES_MAX: usize = 4096;

/// The longest part of a path in bytes, as on common file systems.
pub const PATH_PART_BYTES_MAX: usize = 255;

/// The longest invite, kit or link that is parsed, in bytes.
pub const CODE_BYTES_MAX: usize = 64 << 10;

/// A link's copy of its document is cut into parts of this size, each held in memory whole.
pub const LINK_PART_BYTES: usize = 8 << 20;

/// The most parts in a link's copy. Ending a link deletes every name that it could have used.
pub const LINK_PARTS_MAX: usize = 128;
