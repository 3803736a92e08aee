use std::path::PathBuf;

use cranny_api::{
    Request, When,
    past::{self, Exposure},
};

use crate::when;

/// Report what a lost device could have held, and what it changed
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    lost: Lost,
    /// When it went missing: 3h (ago), yesterday, 14:30 or 2027-01-31
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    since: Option<When>,
    /// Name every file that it could have held or has deleted
    #[arg(long)]
    pub list: bool,
}

/// The options that `exposure` and `undo` share.
#[derive(clap::Args)]
pub struct Lost {
    /// The device, as `cranny devices` names it
    device: String,
    /// Only in this space; may be repeated
    #[arg(long = "space", value_name = "FOLDER")]
    spaces: Vec<PathBuf>,
    /// Date its changes by its own clock, not by when others first saw them. A thief can backdate
    #[arg(long)]
    trust_its_clock: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Exposure(Exposure { lost: self.lost.into(), since: self.since })
    }
}

impl From<Lost> for past::Lost {
    fn from(Lost { device, spaces, trust_its_clock }: Lost) -> Self {
        Self { device, spaces: spaces.into_iter().map(Into::into).collect(), trust_its_clock }
    }
}
