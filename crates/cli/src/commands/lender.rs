use std::{path::PathBuf, time::Duration};

use cranny_api::{
    Request,
    upkeep::{LenderOff, LenderOn},
};

use crate::when;

/// Keep older files in a vault, so that a revocation need not move them
///
/// A keeper is an admin's device that is always on. It copies older content to names that no other
/// device knows, and lends those out on request. A revocation then moves only recent work and what
/// the lost device had borrowed. Losing a keeper moves everything, so choose one that does not travel.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make this device a keeper, or change the age from which it vaults
    ///
    /// `cranny run` then does the work. With no keeper left, this also gets the vault back.
    On {
        /// The space
        folder: PathBuf,
        /// A text file that holds the recovery kit, or - to read it from standard input
        #[arg(long, value_name = "FILE")]
        kit_file: PathBuf,
        /// How old content must be. Until then it needs no keeper, and a revocation moves it
        #[arg(long, value_name = "T", default_value = "1h", value_parser = when::duration)]
        after: Duration,
    },
    /// Stop lending. The last keeper first moves everything out of the vault
    ///
    /// If there are other keepers, one of them must be running.
    Off {
        /// The space
        folder: PathBuf,
    },
}

impl Args {
    pub fn request(self) -> Request {
        match self.action {
            Action::On { folder, kit_file, after } => Request::LenderOn(LenderOn {
                folder: folder.into(),
                kit_file: kit_file.into(),
                after,
            }),
            Action::Off { folder } => Request::LenderOff(LenderOff { folder: folder.into() }),
        }
    }
}
