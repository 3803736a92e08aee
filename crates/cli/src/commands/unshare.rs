use std::path::PathBuf;

use cranny_api::{Request, links::Unshare};

/// End every link to a file or a folder
///
/// It says "done" only once no store can serve the link's copy. In an outage it stays pending, and
/// says whether `cranny run` or `cranny sync` will finish it. What a holder has already fetched, they keep.
#[derive(clap::Args)]
pub struct Args {
    /// The file, by its present path or by one that it had, or the folder as it was shared
    file: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Unshare(Unshare { file: self.file.into(), only: None })
    }
}
