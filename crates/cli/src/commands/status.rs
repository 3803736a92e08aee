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
    /// For monitors: exit 0 only if all is saved and up to date, and `cranny run` is going. It
    /// exits 75 for what should pass by itself, and looks at a folder of any size
    #[arg(long)]
    check: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let status = Status { folder: self.folder.map(Into::into), look: self.look };
        if self.check { Request::StatusCheck(status) } else { Request::Status(status) }
    }
}
