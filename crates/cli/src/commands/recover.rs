use std::path::PathBuf;

use cranny_api::{
    Request,
    spaces::{CheckKit, Recover},
};

use super::join::Keep;

/// Restore a space from its recovery kit, with this device as an admin
///
/// On a borrowed computer, add --names-only. That is enough to revoke a lost device.
#[derive(clap::Args)]
pub struct Args {
    /// Where the space's files go. Files already there are kept and shared
    #[arg(required_unless_present = "check")]
    folder: Option<PathBuf>,
    /// A text file that holds the kit and any signposts after it, or - to read it from standard input
    #[arg(long, value_name = "FILE")]
    kit_file: PathBuf,
    /// Only test that the kit works. It keeps nothing, and fetches no file and no name
    #[arg(long, conflicts_with_all = ["folder", "only", "names_only"])]
    check: bool,
    /// The kit has been used before, so wait for every home store: one may be alone in knowing that
    #[arg(long, conflicts_with = "check")]
    used_before: bool,
    #[command(flatten)]
    keep: Keep,
}

impl Args {
    pub fn request(self) -> Request {
        let (kit_file, keep, used_before) =
            (self.kit_file.into(), self.keep.chosen(), self.used_before);
        match self.folder {
            Some(folder) => {
                Request::Recover(Recover { folder: folder.into(), kit_file, keep, used_before })
            }
            None => Request::CheckKit(CheckKit { kit_file, folder: None }),
        }
    }
}
