use cranny_api::{Request, When, past::Undo};

use super::exposure::Lost;
use crate::when;

/// Take back what a lost device changed since it went missing
///
/// Its edits, renames, deletions and new files are all reversed, and stay in the history. A file
/// that someone else has changed since is left alone, and named. So is a change that it dates before
/// the loss and that this device first saw after, since that may be honest work.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    lost: Lost,
    /// When it went missing: 3h (ago), yesterday, 14:30 or 2027-01-31
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    since: When,
    /// Also take back the changes that it dates earlier, if this device first saw them after that
    #[arg(long, conflicts_with = "trust_its_clock")]
    distrust_its_clock: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let Self { lost, since, distrust_its_clock } = self;
        Request::Undo(Undo { lost: lost.into(), since, distrust_its_clock })
    }
}
