use std::path::PathBuf;

use cranny_api::{Request, files::Ls};

/// List every document, fetched or not, as of the last sync
#[derive(clap::Args)]
pub struct Args {
    /// The space, or a folder in it
    folder: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Ls(Ls { folder: self.folder.into() })
    }
}
