use std::path::PathBuf;

use cranny_api::{
    Request,
    spaces::{self, Join},
};

/// Enter a space with an invite
///
/// This waits until the inviter's `cranny run` or `cranny sync` lets this device in. If the inviter
/// is no admin, an admin's device must run one of those too. Files already in the folder are kept
/// and shared, so it is also the way back for a device that was cloned or lost its keys. Untouched
/// copies of what the space has since changed, moved or deleted follow suit.
#[derive(clap::Args)]
pub struct Args {
    /// The code that `cranny invite` printed, or - to read it from standard input
    invite: String,
    /// Where the space's files go
    folder: PathBuf,
    #[command(flatten)]
    keep: Keep,
}

/// How much of a space a new device keeps.
#[derive(clap::Args)]
pub struct Keep {
    /// Keep only this subfolder or file of the space here. It can be repeated
    #[arg(long, value_name = "PATH")]
    only: Vec<String>,
    /// Keep no files here until `cranny get` asks for one
    #[arg(long, conflicts_with = "only")]
    names_only: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Join(Join {
            invite: self.invite,
            folder: self.folder.into(),
            keep: self.keep.chosen(),
        })
    }
}

impl Keep {
    /// What the options ask for, unless none was given.
    pub fn chosen(self) -> Option<spaces::Keep> {
        (self.names_only || !self.only.is_empty()).then_some(spaces::Keep { only: self.only })
    }
}
