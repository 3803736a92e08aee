use std::{path::PathBuf, time::Duration};

use cranny_api::{Request, upkeep::Keeper};

use crate::when;

/// Make this machine a keeper of a space, with an invite from `cranny invite --admin`
///
/// A keeper is an admin's device that stays on. It lets devices in and changes the keys while every
/// other admin sleeps. It also moves older files into a vault and lends them out, so that `done`
/// moves only recent work, however large or old the space is. It holds no files.
///
/// A keeper can read the whole space. `done` waits for every keeper, and losing one moves everything,
/// so choose a machine that does not travel. Two are better than one. `done` then asks again only for
/// what was stored since the last move, or deleted in the last 16 minutes. It misses older files if a
/// store gets back just a part of a backup, or carries out a put later than that.
///
/// A device that is in the space already becomes a keeper with `cranny lender on`.
#[derive(clap::Args)]
pub struct Args {
    /// The code that `cranny invite --admin` printed, or - to read it from standard input
    invite: String,
    /// Where the space's folder goes. It stays empty
    folder: PathBuf,
    /// A text file that holds the recovery kit, or - to read it from standard input
    #[arg(long, value_name = "FILE")]
    kit_file: PathBuf,
    /// How old content must be before it is vaulted. Under 2m, a fresh save can depend on a keeper
    #[arg(long, value_name = "T", default_value = "2m", value_parser = when::duration)]
    after: Duration,
}

impl Args {
    pub fn request(self) -> Request {
        let Self { invite, folder, kit_file, after } = self;
        Request::Keeper(Keeper { invite, folder: folder.into(), kit_file: kit_file.into(), after })
    }
}
