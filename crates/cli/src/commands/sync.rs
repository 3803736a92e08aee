use std::path::PathBuf;

use cranny_api::{Request, status::SyncOnce};

/// Save local changes and fetch everyone else's, once
///
/// It also lets in devices that are waiting to join, and carries on with revocations.
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
    /// Read every file, to find edits that kept its size and time, as they can on FAT or tmpfs
    #[arg(long)]
    verify: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::SyncOnce(SyncOnce { folder: self.folder.map(Into::into), verify: self.verify })
    }
}
