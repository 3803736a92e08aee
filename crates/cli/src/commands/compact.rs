use std::path::PathBuf;

use cranny_api::{Request, upkeep::Compact};

/// Free the room taken by versions that are past the history period
///
/// `cranny run` also does this now and then. Only an admin's device frees anything. A writer's
/// tells the admins what it no longer needs.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Compact(Compact { folder: self.folder.into() })
    }
}
