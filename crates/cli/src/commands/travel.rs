use std::path::PathBuf;

use cranny_api::{Request, travel::Travel};

/// Before a border: remove spaces' files, names and keys from this device
///
/// It first saves what is queued and checks that every local file is safely stored, and it removes
/// nothing that is not. It succeeds only if nothing is left in the folders. Afterwards, `cranny pair`
/// or an invite from another device lets this one back in. The device is not revoked: if it is taken
/// all the same, revoke it as usual.
#[derive(clap::Args)]
pub struct Args {
    /// The spaces to remove [default: all of them]
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Go ahead even if only the recovery kit could let this device back in, a revocation needs it, or
    /// some of its keys may stay in the stores
    #[arg(long)]
    force: bool,
    /// Also delete what never synced, such as editors' swap and backup files. It is nowhere else
    #[arg(long)]
    delete_unsynced: bool,
    /// Use no connection. Stored copies go unchecked, and this device's keys stay in the stores
    /// until you revoke it from another
    #[arg(long)]
    offline: bool,
    /// Say that this device is revoked from each space that it left without destroying its keys, and that the invites which it gave up are cancelled
    #[arg(long)]
    revoked: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let Self { folders, force, delete_unsynced, offline, revoked } = self;
        let folders = folders.into_iter().map(Into::into).collect();
        Request::Travel(Travel { folders, force, delete_unsynced, offline, revoked })
    }
}
