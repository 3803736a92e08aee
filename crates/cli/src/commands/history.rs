use std::path::PathBuf;

use cranny_api::{Request, past::History};

/// List the kept versions of a file, newest first
///
/// It follows the file through renames, and works for deleted files too.
#[derive(clap::Args)]
pub struct Args {
    /// The file
    file: PathBuf,
    /// Include other files that once had this name
    #[arg(long)]
    all: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::History(History { file: self.file.into(), all: self.all })
    }
}
