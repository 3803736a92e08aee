//! A home in the origin's private file system.
//!
//! Only SQLite uses that without waiting, through a pool of open handles. So each space's database is a file
//! of the pool, and the home's other files are rows of one plain database there.

use std::{cell::Cell, io, path::Path, rc::Rc};

use cranny_device::{Care, HomeFiles, NO_DIRECTORIES};
use cranny_format::Hash;
use rusqlite::{Connection, OptionalExtension};
use send_wrapper::SendWrapper;
use sqlite_wasm_rs::{WasmOsCallback, vfs::VfsFilesManager};
use sqlite_wasm_vfs::sahpool::{OpfsSAHPoolCfgBuilder, OpfsSAHPoolUtil, install};

const HOME: &str = "/.home";

/// Deleted rows are overwritten, since they held keys.
const SCHEMA: &str = "
    PRAGMA secure_delete = ON;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS files (path TEXT PRIMARY KEY, bytes BLOB NOT NULL);
";

/// The handles that are kept beyond two for each file, which may come to have a log. A new space takes two.
///
/// The pool grows only at a start, since it can neither list nor remove a file while it does.
const SPARE_HANDLES: usize = 40;

/// The origin's storage. Clones share it.
#[derive(Clone)]
pub struct Storage(SendWrapper<Rc<Open>>);

struct Open {
    pool: OpfsSAHPoolUtil,
    rows: Connection,
    start: Hash,
    is_persistent: Cell<bool>,
}

impl Storage {
    /// Fails while another worker holds it, and where the browser keeps no files.
    pub async fn open() -> io::Result<Self> {
        let settings = OpfsSAHPoolCfgBuilder::new().directory("cranny").build();
        let pool = install::<WasmOsCallback>(&settings, true).await.map_err(failed)?;
        pool.ensure_capacity(2 * pool.len().map_err(failed)? + SPARE_HANDLES)
            .await
            .map_err(failed)?;
        let rows = Connection::open("home").map_err(failed)?;
        rows.execute_batch(SCHEMA).map_err(failed)?;
        let start = Hash::of(&cranny_browser::random());
        let storage = Self(SendWrapper::new(Rc::new(Open {
            pool,
            rows,
            start,
            is_persistent: false.into(),
        })));
        let mark = storage.dir().join(NO_DIRECTORIES);
        if storage.size(&mark).is_none() {
            storage.replace(&mark, &[], Care::Atomic)?;
        }
        Ok(storage)
    }

    /// Notes whether the browser has promised to keep it.
    pub fn set_persistent(&self, is_persistent: bool) {
        self.0.is_persistent.set(is_persistent);
    }
}

impl HomeFiles for Storage {
    fn dir(&self) -> &Path {
        HOME.as_ref()
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let sql = "SELECT bytes FROM files WHERE path = ?";
        let found = self.0.rows.query_row(sql, [text(path)?], |row| row.get(0)).optional();
        found.map_err(failed)?.ok_or(io::ErrorKind::NotFound.into())
    }

    fn size(&self, path: &Path) -> Option<u64> {
        let sql = "SELECT length(bytes) FROM files WHERE path = ?";
        let size = self.0.rows.query_row(sql, [path.to_str()], |row| row.get::<_, u32>(0));
        size.ok().map(u64::from)
    }

    /// Each statement is atomic and durable.
    fn replace(&self, path: &Path, bytes: &[u8], _: Care) -> io::Result<()> {
        let sql = "INSERT OR REPLACE INTO files VALUES (?, ?)";
        self.0.rows.execute(sql, (text(path)?, bytes)).map(drop).map_err(failed)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.rows.execute("DELETE FROM files WHERE path = ?", [text(path)?]).map_err(failed)?;
        self.0.pool.remove(text(path)?).map(drop).map_err(failed)
    }

    fn remove_all(&self, dir: &Path) -> io::Result<()> {
        self.paths()?
            .iter()
            .map(Path::new)
            .filter(|it| it.starts_with(dir))
            .try_for_each(|it| self.remove(it))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let name = |path: &String| {
            let path = Path::new(path);
            Some(path.file_name().filter(|_| path.parent() == Some(dir))?.to_str()?.to_owned())
        };
        Ok(self.paths()?.iter().filter_map(name).collect())
    }

    /// A browser only estimates it, and not at once.
    fn room(&self, _: &Path) -> Option<u64> {
        None
    }

    /// A profile can be copied whenever no worker runs, and nothing shows that. So each start differs.
    fn whereabouts(&self) -> Hash {
        self.0.start
    }

    fn may_be_evicted(&self) -> bool {
        !self.0.is_persistent.get()
    }
}

impl Storage {
    /// Those of the rows, and of the pool's files.
    fn paths(&self) -> io::Result<Vec<String>> {
        let mut query = self.0.rows.prepare("SELECT path FROM files").map_err(failed)?;
        let rows =
            query.query_map([], |row| row.get(0)).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        Ok([rows.map_err(failed)?, self.0.pool.names().map_err(failed)?].concat())
    }
}

fn text(path: &Path) -> io::Result<&str> {
    path.to_str().ok_or(io::ErrorKind::InvalidFilename.into())
}

fn failed(error: impl ToString) -> io::Error {
    io::Error::other(error.to_string())
}
