use std::path::PathBuf;

use cranny_api::{
    Request,
    files::{Deletions, Verdict},
};

/// List, confirm or undo the deletions, overwrites and old copies that Cranny is holding back
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Delete or overwrite the files on every device
    #[arg(long, conflicts_with = "undo")]
    confirm: bool,
    /// Fetch the files again, in place of whatever overwrote them
    #[arg(long)]
    undo: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let verdict =
            self.confirm.then_some(Verdict::Confirm).or(self.undo.then_some(Verdict::Undo));
        Request::Deletions(Deletions {
            folder: self.folder.into(),
            verdict,
            shown: None,
            digest: None,
        })
    }
}
