use std::path::PathBuf;

use cranny_api::{Request, people::Devices};

/// List who is in a space, with each device's role, state and last activity
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
    /// Say that all of these belong, so that `cranny status` stops pointing any out
    #[arg(long)]
    checked: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Devices(Devices {
            folder: self.folder.map(Into::into),
            checked: self.checked,
            shown: None,
            is_hasty: false,
        })
    }
}
