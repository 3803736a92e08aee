use std::path::PathBuf;

use cranny_api::{Request, travel::Forget};

/// Stop syncing a space on this device, and destroy its keys here. The files stay
///
/// It also clears away a space from which this device was revoked. Others still list this device
/// until it is revoked.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// Go ahead even if only the recovery kit could let this device back in, or if that cannot be
    /// checked
    #[arg(long)]
    force: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Forget(Forget { folder: self.folder.into(), force: self.force })
    }
}
