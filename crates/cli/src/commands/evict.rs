use std::path::PathBuf;

use cranny_api::{Request, files::Evict};

/// Remove the local copy of a file or folder, and stop following it
///
/// The space keeps it, and `cranny get` brings it back. Each file is read back from the stores first.
/// One with unsaved changes, or that the stores have lost, stays.
#[derive(clap::Args)]
#[command(visible_alias = "unfollow")]
pub struct Args {
    /// The file, the subfolder or the whole space
    path: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Evict(Evict { path: self.path.into() })
    }
}
