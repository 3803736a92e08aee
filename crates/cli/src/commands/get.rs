use std::path::PathBuf;

use cranny_api::{Request, files::Get};

/// Fetch a file or folder to its place. It then stays in step until evicted
#[derive(clap::Args)]
pub struct Args {
    /// Where it belongs, such as newsroom/archive/notes.txt
    file: PathBuf,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Get(Get { file: self.file.into() })
    }
}
