use std::{path::PathBuf, time::Duration};

use cranny_api::{
    Failure, Kind, Request,
    links::{Share, ShareOnWeb},
};

use crate::when;

/// Make a read-only link to a file or a folder, for someone outside the space
///
/// The link shows the file as it is now, and opens nothing else. Sharing the file again updates the
/// same link, for all who hold it, and mends it if a holder has damaged it. The link holds the space's
/// credential for one store. It stops while the file is deleted, and lasts until `cranny unshare`, or
/// until an admin's device or one of yours is revoked.
///
/// With --web it opens in any browser, on the page that `cranny page` names. Such a link can also show a
/// folder, holds no credential, and expires. It is never updated: sharing again makes another.
#[derive(clap::Args)]
pub struct Args {
    /// The file, or with --web a folder, of at most 1 GiB
    file: PathBuf,
    /// Show whatever anyone saves at this path from now on, even another file
    #[arg(long)]
    follow: bool,
    #[arg(long, hide = true)]
    follow_moves: bool,
    /// Outlast the loss of a store. The link then holds the credentials of up to three
    #[arg(long)]
    redundant: bool,
    /// Make a link that opens in a browser
    #[arg(long, conflicts_with_all = ["follow", "redundant"])]
    web: bool,
    /// How long that link lasts, up to 90d
    #[arg(long, requires = "web", value_name = "TIME", default_value = "7d", value_parser = when::duration)]
    expires: Duration,
    /// Let that link hold a store's credential, if no store can presign
    #[arg(long, requires = "web")]
    with_key: bool,
}

impl Args {
    /// Refuses an option of earlier releases.
    pub fn check(&self) -> Result<(), Failure> {
        if self.follow_moves {
            return Err(Failure::new(Kind::Usage, "--follow-moves has been removed")
            .hint(
                "Leave it out: the link then shows this version wherever the file moves, and another \
                 `cranny share` updates it. With --follow it shows whatever is saved at this path.",
            ));
        }
        Ok(())
    }

    pub fn request(self) -> Request {
        let Self { file, follow, redundant, web, expires, with_key, .. } = self;
        match web {
            true => Request::ShareOnWeb(ShareOnWeb {
                path: file.into(),
                life: expires,
                with_key,
                shown: None,
            }),
            false => Request::Share(Share {
                file: file.into(),
                follow,
                redundant,
                only: None,
                shown: None,
            }),
        }
    }
}
