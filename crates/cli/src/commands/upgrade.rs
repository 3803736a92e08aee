use std::path::PathBuf;

use cranny_api::{Request, upkeep::Upgrade};

/// Raise a space that an earlier version made to the newest stored format
///
/// This installs no program. First install this version on the space's devices: an earlier one
/// stops syncing and cannot revoke, and keeps its changes until it is replaced. Only an admin can
/// upgrade, and it cannot be undone. No content moves, and links and the recovery kit keep working.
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
