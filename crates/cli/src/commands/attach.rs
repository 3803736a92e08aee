use std::path::PathBuf;

use cranny_api::{Request, spaces::Attach};

/// Sync a space's folder again after it was moved, emptied or replaced
///
/// Files that are there are kept, and those that are missing are fetched again. Nothing is deleted
/// on other devices.
#[derive(clap::Args)]
pub struct Args {
    /// Where the space's files are to be
    folder: PathBuf,
    /// Where they were, if that has changed
    #[arg(long, value_name = "OLD")]
    from: Option<PathBuf>,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Attach(Attach { folder: self.folder.into(), from: self.from.map(Into::into) })
    }
}
