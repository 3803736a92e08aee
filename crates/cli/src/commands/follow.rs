use std::path::PathBuf;

use cranny_api::{Request, files::Follow};

/// Keep a subfolder, or the whole space, on this device from now on
#[derive(clap::Args)]
pub struct Args {
    /// The subfolder or the space
    path: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Follow(Follow { path: self.path.into() })
    }
}
