use std::path::PathBuf;

use cranny_api::{Request, browse::ListDeleted, files::Ls};

/// List every document, fetched or not, as of the last sync
#[derive(clap::Args)]
pub struct Args {
    /// The space, or a folder in it
    folder: PathBuf,
    /// List instead the deleted files that `cranny restore` can bring back, latest first
    #[arg(long)]
    deleted: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let folder = self.folder.into();
        match self.deleted {
            true => Request::ListDeleted(ListDeleted {
                folder,
                words: String::new(),
                limit: None,
                all: false,
            }),
            false => Request::Ls(Ls { folder }),
        }
    }
}
