use std::path::PathBuf;

use cranny_api::{Request, upkeep::Check};

/// Read and verify every copy of everything that a space stores
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Replace missing and corrupt copies from good ones
    #[arg(long)]
    repair: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Check(Check { folder: self.folder.into(), repair: self.repair })
    }
}
