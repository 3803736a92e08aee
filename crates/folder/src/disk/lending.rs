//! Lends the folder's files to the engine, which can then move old data without downloading it.

use std::io;

use cranny_engine::LocalFiles;
use cranny_format::DocPath;
use cranny_platform::files;

use super::{Local, Tree};

impl LocalFiles for Tree {
    fn has(&self, path: &DocPath, size: u64) -> bool {
        matches!(self.look(path), Local::File(stamp) if stamp.size == size)
    }

    fn read_at(&self, path: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Local::File(stamp) = self.look(path) else {
            return Err(io::ErrorKind::NotFound.into());
        };
        files::read_at(&self.open_file(path, &stamp).map_err(io::Error::other)?, offset, buffer)
    }
}
