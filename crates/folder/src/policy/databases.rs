//! Telling a database's files from others, by their names and first bytes.

use cranny_format::DocPath;

/// Enough of a file's start to tell its kind.
pub const HEAD_BYTES: u64 = 16;

/// The database of which a path may be SQLite's index. That is rebuilt at each opening, and never syncs.
pub fn indexed_by(path: &DocPath) -> Option<DocPath> {
    DocPath::new(path.as_str().strip_suffix("-shm")?).ok()
}

/// Whether a file begins as the main file of SQLite or DuckDB does.
pub fn is_database(head: &[u8]) -> bool {
    head.starts_with(b"SQLite format 3\0") || head.get(8..12) == Some(b"DUCK")
}

/// Whether a file begins as SQLite's two kinds of log do once they hold something. An encrypted
/// database has no mark of its own, so these give it away.
pub fn is_log(head: &[u8]) -> bool {
    head.starts_with(b"\x37\x7f\x06") || head.starts_with(b"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7")
}

/// Whether a log may hold rows. One whose head could not be read may hold anything.
pub fn is_filled(size: u64, head: &[u8]) -> bool {
    size > 0 && (head.is_empty() || head.iter().any(|byte| *byte != 0))
}
