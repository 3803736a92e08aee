use std::path::PathBuf;

use cranny_api::{Request, upkeep::Upgrade};

/// Raise a space that an earlier version made to the newest stored format
///
/// An admin's first `sync` or `run` with this version does the same unasked. A device with an earlier
/// version then stops syncing and cannot revoke, and keeps its changes until it is updated. No content
/// moves, and links and the recovery kit keep working. This installs no program.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Upgrade(Upgrade { folder: self.folder.into() })
    }
}
