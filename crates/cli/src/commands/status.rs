use std::path::PathBuf;

use cranny_api::{Request, status::Status};

/// Say whether your work is safe, and what needs attention
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
    /// Look for unsaved changes even in a folder of more than 100,000 files
    #[arg(long)]
    look: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Status(Status { folder: self.folder.map(Into::into), look: self.look })
    }
}
