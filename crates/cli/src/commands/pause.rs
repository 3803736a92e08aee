use std::path::PathBuf;

use cranny_api::{Request, upkeep::Pause};

/// Stop saving and fetching files on this device, until `cranny resume`
///
/// Transfers go on later from where they were. Revocations and admissions are not paused.
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Pause(Pause { folder: self.folder.map(Into::into), is_paused: true })
    }
}
