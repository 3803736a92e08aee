use std::path::PathBuf;

use clap::builder::NonEmptyStringValueParser;
use cranny_api::{Request, When, past::Restore};

use crate::when;

/// Bring back an earlier version, a deleted file, or a folder as it was
///
/// With no option, a deleted file comes back as it last was. What is there now stays in the
/// history, so a restore can itself be taken back.
#[derive(clap::Args)]
pub struct Args {
    /// The file or, with --at, a folder or the whole space
    path: PathBuf,
    /// The version, as `cranny history` shows it
    #[arg(long, value_name = "V", conflicts_with = "at", value_parser = NonEmptyStringValueParser::new())]
    version: Option<String>,
    /// The moment to go back to: 3h (ago), yesterday, 14:30 or 2027-01-31
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    at: Option<When>,
    /// Also delete the files that were added since
    #[arg(long, requires = "at")]
    remove_newer: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let Self { path, version, at, remove_newer } = self;
        Request::Restore(Restore { path: path.into(), version, at, remove_newer, over: None })
    }
}
