//! The SQL behind a [`super::Database`].

use std::path::Path;

use bytes::Bytes;
use cranny_engine::{Batch, DiskError, Row};
use cranny_format::{decode, encode, keys::Secret};
use cranny_platform::files;
use data_encoding::HEXLOWER;
use rusqlite::{Connection, ErrorCode, OptionalExtension};
use zeroize::Zeroizing;

use super::{
    filter::{self, Filter},
    gaps::Gaps,
    overlay::Change,
};

/// Longer values live in their own table. SQLite reads the whole of an overflowing row to compare
/// its key, so one manifest in the tree would slow every lookup that passes it.
const INLINE_BYTES_MAX: usize = 800;

/// The order matters: the cipher settings precede the first read, and exclusive locking precedes
/// the log so that SQLite needs no shared-memory file.
const SETUP: &str = "
    PRAGMA cipher_log_level = NONE;
    PRAGMA cipher_hmac_algorithm = HMAC_SHA256;
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA synchronous = NORMAL;
    PRAGMA journal_mode = WAL;
    PRAGMA journal_size_limit = 1500000;
    PRAGMA temp_store = MEMORY;
    PRAGMA secure_delete = OFF;
    BEGIN;
    CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS large (key BLOB NOT NULL UNIQUE, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS journal (id INTEGER PRIMARY KEY, batch BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS filter (keys INTEGER NOT NULL, bits BLOB NOT NULL);
    COMMIT;
";

/// The page cache is this share of the file: enough for the tree's inner pages, so that a lookup
/// decrypts one leaf at most.
const PAGES_PER_CACHED_PAGE: i64 = 16;

const PAGE_BYTES: usize = 4096;

/// The least and most pages to cache.
const CACHED_PAGES: (i64, i64) = (128, 8192);

/// A batch lies together if, of this many pairs of neighbours in it, the tree parts at most a few.
const PAIRS_SAMPLED: usize = 32;
const PAIRS_PARTED_MAX: usize = 2;

/// A batch of this size or more is compressed in the journal. Its rows repeat the same few ids.
const PACKED_BYTES_MIN: usize = 2 * PAGE_BYTES;

/// How a compressed batch begins. In a plain one this would announce a key longer than any.
const PACKED_MAGIC: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

/// The tree of rows and the journal of batches that it does not hold yet.
pub(super) struct Tables {
    connection: Connection,
    filter: Filter,
    /// Whether the file has the filter. If not, the next open makes it again from the keys.
    is_filter_saved: bool,
    gaps: Gaps,
    /// Whether SQLite is set to sync each commit.
    syncing: bool,
    log_pages: i64,
    /// The size of the file after the latest fold.
    pub(super) bytes: usize,
}

impl Tables {
    pub(super) fn open(path: &Path, key: &Secret) -> Result<Self, DiskError> {
        let failed = |error| DiskError(format!("cannot create the database: {error}"));
        let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(".".as_ref());
        let is_new = !path.exists();
        if is_new {
            std::fs::create_dir_all(dir).map_err(failed)?;
            files::private_file().open(path).map_err(failed)?;
        }
        // SQLite lets other threads in before SQLCipher has started, and their keys are then refused.
        static STARTED: std::sync::Once = std::sync::Once::new();
        STARTED.call_once(|| drop(Connection::open_in_memory()));
        let connection = Connection::open(path).map_err(explain)?;
        // A raw key skips the 130 ms that SQLCipher would spend stretching a passphrase.
        let hex = Zeroizing::new(HEXLOWER.encode(key.expose()));
        let pragma = Zeroizing::new(["PRAGMA key = \"x'", &hex, "'\""].concat());
        connection.execute_batch(&pragma).map_err(|_| DiskError("SQLCipher is missing".into()))?;
        connection.execute_batch(SETUP).map_err(explain)?;
        if is_new {
            files::sync_dir(dir).map_err(failed)?;
        }
        let read = |row: &rusqlite::Row| {
            Ok(Filter { keys: row.get::<_, u32>(0)? as usize, bits: row.get(1)? })
        };
        let filter = connection.query_row("SELECT keys, bits FROM filter", [], read).optional();
        let filter = filter.map_err(explain)?;
        let is_filter_saved = filter.is_some() || is_new;
        let filter = filter.map_or_else(|| make_filter(&connection, 0), Ok).map_err(explain)?;
        let gaps = Gaps::default();
        let bytes = size_cache(&connection).map_err(explain)?;
        Ok(Self { connection, filter, is_filter_saved, gaps, syncing: false, log_pages: 0, bytes })
    }

    /// Hands over each batch of the journal, oldest first.
    pub(super) fn replay(&self, mut apply: impl FnMut(Batch)) -> Result<(), DiskError> {
        let query = self.connection.prepare("SELECT batch FROM journal ORDER BY id");
        let mut query = query.map_err(explain)?;
        for bytes in query.query_map([], |row| row.get::<_, Vec<u8>>(0)).map_err(explain)? {
            let damaged = |error| DiskError(format!("the database's journal is damaged: {error}"));
            let mut bytes = bytes.map_err(explain)?;
            if bytes.starts_with(&PACKED_MAGIC) {
                bytes = zstd::decode_all(&bytes[..]).map_err(|error| damaged(error.to_string()))?;
            }
            let rows: Vec<(Bytes, Option<Bytes>)> =
                decode(&bytes).map_err(|error| damaged(error.to_string()))?;
            apply(
                rows.into_iter().map(|(key, value)| (key.into(), value.map(Vec::from))).collect(),
            );
        }
        Ok(())
    }

    pub(super) fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        if !self.filter.may_hold(key) || self.gaps.contains(key) {
            return Ok(None);
        }
        let sql = "SELECT key, value FROM rows WHERE key >= ? ORDER BY key LIMIT 1";
        let read = |row: &rusqlite::Row| Ok((row.get::<_, Vec<u8>>(0)?, row.get(1)?));
        let query = self.connection.prepare_cached(sql);
        match query.and_then(|mut it| it.query_row([key], read).optional()).map_err(explain)? {
            Some((found, value)) if found == key => {
                self.resolve(key, value).map(Some).map_err(explain)
            }
            next => {
                self.gaps.add(key, next.map(|(next, _)| next));
                Ok(None)
            }
        }
    }

    /// Visits the rows from `start` to before `end`, for as long as `visit` wants more.
    pub(super) fn scan(
        &self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(Row) -> bool,
    ) -> Result<(), DiskError> {
        let sql = "SELECT key, value FROM rows WHERE key >= ? AND key < ? ORDER BY key";
        let mut query = self.connection.prepare_cached(sql).map_err(explain)?;
        let read = |row: &rusqlite::Row| {
            let key: Vec<u8> = row.get(0)?;
            let value = self.resolve(&key, row.get(1)?)?;
            Ok((key, value))
        };
        for row in query.query_map([start, end], read).map_err(explain)? {
            if !visit(row.map_err(explain)?) {
                break;
            }
        }
        Ok(())
    }

    /// Lets the log grow to about this size before it is copied into the main file.
    ///
    /// The journal's pages are reused by the fold, so copying them any earlier is wasted.
    pub(super) fn allow_log(&mut self, bytes: usize) -> Result<(), DiskError> {
        let pages = (bytes / PAGE_BYTES).next_power_of_two() as i64;
        if std::mem::replace(&mut self.log_pages, pages) != pages {
            self.connection.pragma_update(None, "wal_autocheckpoint", pages).map_err(explain)?;
        }
        Ok(())
    }

    /// Adds a batch to the journal. Syncing the log for it also syncs all earlier commits.
    pub(super) fn append(&mut self, batch: &Batch, durable: bool) -> Result<(), DiskError> {
        self.set_syncing(durable)?;
        let rows = batch.iter().map(|(key, value)| (Raw(key), value.as_deref().map(Raw)));
        let insert = self.connection.prepare_cached("INSERT INTO journal (batch) VALUES (?)");
        let mut bytes = encode(&rows.collect::<Vec<_>>());
        if bytes.len() >= PACKED_BYTES_MIN {
            // Ids and hashes do not shrink, so the levels that only look for repeats do as well.
            bytes = zstd::bulk::compress(&bytes, -1).unwrap_or(bytes);
        }
        insert.and_then(|mut insert| insert.execute([&bytes])).map(drop).map_err(explain)
    }

    /// Whether few of a batch's rows would have rows of the tree between them and the next.
    pub(super) fn lie_together(&self, batch: &Batch) -> Result<bool, DiskError> {
        let sql = "SELECT 1 FROM rows WHERE key > ? AND key < ?";
        let mut query = self.connection.prepare_cached(sql).map_err(explain)?;
        let pairs = batch.keys().zip(batch.keys().skip(1));
        let mut parted = 0;
        for pair in pairs.step_by(batch.len().div_ceil(PAIRS_SAMPLED).max(1)) {
            parted += usize::from(query.exists(pair).map_err(explain)?);
            if parted > PAIRS_PARTED_MAX {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Applies changes to the tree in order and empties the journal, atomically. They must begin
    /// with the journal's own.
    pub(super) fn fold<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        durable: bool,
    ) -> Result<(), DiskError> {
        self.set_syncing(durable)?;
        self.gaps = Gaps::default();
        let transaction = self.connection.unchecked_transaction().map_err(explain)?;
        // Emptying the journal first lets the tree grow into its pages.
        transaction.execute("DELETE FROM journal", []).map_err(explain)?;
        if extend_filter(&transaction, &mut self.filter, changes.clone()).map_err(explain)? {
            self.is_filter_saved = false;
        }
        if !self.is_filter_saved {
            transaction.execute("DELETE FROM filter", []).map_err(explain)?;
        }
        write_rows(&transaction, changes).map_err(explain)?;
        // Nothing may fail after the commit, since an error means that no batch was applied.
        self.bytes = size_cache(&transaction).map_err(explain)?;
        transaction.commit().map_err(explain)
    }

    /// Stores the filter, which is too large to write with every batch.
    pub(super) fn save_filter(&mut self) -> Result<(), DiskError> {
        if !self.is_filter_saved {
            self.set_syncing(false)?;
            let sql = "INSERT OR REPLACE INTO filter (rowid, keys, bits) VALUES (1, ?, ?)";
            let row = (self.filter.keys as i64, &self.filter.bits);
            self.connection.execute(sql, row).map_err(explain)?;
            self.is_filter_saved = true;
        }
        Ok(())
    }

    fn set_syncing(&mut self, durable: bool) -> Result<(), DiskError> {
        if self.syncing != durable {
            let level = if durable { "FULL" } else { "NORMAL" };
            self.connection.pragma_update(None, "synchronous", level).map_err(explain)?;
            self.syncing = durable;
        }
        Ok(())
    }

    fn resolve(&self, key: &[u8], inline: Option<Vec<u8>>) -> rusqlite::Result<Vec<u8>> {
        let Some(value) = inline else {
            let query = self.connection.prepare_cached("SELECT value FROM large WHERE key = ?");
            return query?.query_row([key], |row| row.get(0));
        };
        Ok(value)
    }
}

/// Fits the cache to the file, and returns the file's size.
fn size_cache(connection: &Connection) -> rusqlite::Result<usize> {
    let pages: i64 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    let cached = (pages / PAGES_PER_CACHED_PAGE).clamp(CACHED_PAGES.0, CACHED_PAGES.1);
    connection.pragma_update(None, "cache_size", cached).map(|()| pages as usize * PAGE_BYTES)
}

/// Adds the changes' keys, and says whether the filter changed. If the fold then fails, the filter
/// merely passes a few more keys.
fn extend_filter<'a>(
    connection: &Connection,
    filter: &mut Filter,
    changes: impl Iterator<Item = Change<'a>> + Clone,
) -> rusqlite::Result<bool> {
    if filter.passes_all() {
        return Ok(false);
    }
    let keys = || changes.clone().filter_map(|(key, value)| value.and(Some(key)));
    let new_keys = keys().filter(|key| !filter.may_hold(key)).count();
    if new_keys == 0 {
        return Ok(false);
    }
    if !filter.has_room_for(new_keys) {
        *filter = make_filter(connection, keys().count())?;
    }
    keys().for_each(|key| filter.add(key));
    Ok(true)
}

/// A filter of the tree's keys, with room for `more`.
fn make_filter(connection: &Connection, more: usize) -> rusqlite::Result<Filter> {
    // Deleted keys stay in a filter, so only the tree knows how many there are.
    let sql = "SELECT count(*) FROM (SELECT 1 FROM rows LIMIT ?)";
    let keys: u32 = connection.query_row(sql, [filter::KEYS_MAX as u32 + 1], |row| row.get(0))?;
    let mut filter = Filter::sized_for(keys as usize + more);
    if filter.passes_all() {
        return Ok(filter);
    }
    let mut query = connection.prepare("SELECT key FROM rows")?;
    let mut rows = query.query([])?;
    while let Some(row) = rows.next()? {
        filter.add(row.get_ref(0)?.as_blob()?);
    }
    Ok(filter)
}

fn write_rows<'a>(
    connection: &Connection,
    changes: impl Iterator<Item = Change<'a>>,
) -> rusqlite::Result<()> {
    let mut put = connection.prepare("INSERT OR REPLACE INTO rows VALUES (?, ?)")?;
    let mut delete = connection.prepare("DELETE FROM rows WHERE key = ?")?;
    let mut put_large = connection.prepare("INSERT INTO large VALUES (?, ?)")?;
    let mut delete_large = connection.prepare("DELETE FROM large WHERE key = ?")?;
    let mut next_large = connection.prepare("SELECT min(key) FROM large WHERE key > ?")?;
    // While the changes are in key order, most skip the lookup in `large`.
    let mut previous: &[u8] = &[];
    let mut large: Option<Vec<u8>> = Some(Vec::new());
    for (key, value) in changes {
        let went_back = key <= std::mem::replace(&mut previous, key);
        if went_back || large.as_deref().is_some_and(|large| large <= key) {
            delete_large.execute([key])?;
            large = next_large.query_row([key], |row| row.get(0))?;
        }
        match value {
            None => delete.execute([key])?,
            Some(value) if value.len() <= INLINE_BYTES_MAX => put.execute((key, value))?,
            Some(value) => {
                put.execute((key, None::<&[u8]>)).and(put_large.execute((key, value)))?
            }
        };
    }
    Ok(())
}

/// Bytes that serialize in one copy, not one by one.
struct Raw<'a>(&'a [u8]);

impl serde::Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

fn explain(error: rusqlite::Error) -> DiskError {
    DiskError(match error.sqlite_error_code() {
        Some(ErrorCode::NotADatabase) => "the database is damaged or has another key".to_owned(),
        Some(ErrorCode::DiskFull) => "the disk that holds the database is full".to_owned(),
        _ => format!("the database failed: {error}"),
    })
}
