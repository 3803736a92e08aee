use std::path::PathBuf;

use cranny_api::{Request, spaces::Signpost};

/// Print a code that keeps the recovery kit working. Keep it with the kit
///
/// A command that changes where keys are kept, or a credential, prints one itself, and `cranny status` says
/// when another is due. It holds those stores' credentials and no key to any document.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Signpost(Signpost { folder: self.folder.into() })
    }
}
