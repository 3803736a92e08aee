use std::path::PathBuf;

use cranny_api::{Request, upkeep::Pause};

/// Go on saving and fetching files after `cranny pause`
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Pause(Pause { folder: self.folder.map(Into::into), is_paused: false })
    }
}
