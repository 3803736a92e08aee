use cranny_api::{Request, device::Passphrase};

/// Set, change or remove the passphrase on this device's keys
///
/// With one, whoever takes this device while it is off or locked cannot reach its spaces. Setting
/// one needs the stores, to make earlier copies of the keys worthless, in backups too. Files already
/// fetched are not covered: encrypt the disk for those. Scripts give the new passphrase in
/// CRANNY_NEW_PASSPHRASE, and the present one in CRANNY_PASSPHRASE.
#[derive(clap::Args)]
pub struct Args {
    /// Go back to having none
    #[arg(long)]
    remove: bool,
    /// Say that this device is revoked from each space that it left without destroying its keys, and that the invites which it gave up are cancelled
    #[arg(long, conflicts_with = "remove")]
    revoked: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Passphrase(Passphrase { remove: self.remove, revoked: self.revoked })
    }
}
