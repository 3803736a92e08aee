use std::{path::PathBuf, time::Duration};

use cranny_api::{
    Request, Role,
    invites::{CancelInvite, Invite, ListInvites},
};

use crate::when;

/// Print a code that lets one more device into a space
///
/// The code works once, and holds the stores' credentials: send it over a channel that you trust.
/// Only an admin's device lets a new one in, so an invite from any other waits for one to sync.
/// If this device is lost, its revocation waits for the invites that are still unused.
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// The new device may also invite and revoke others
    #[arg(long, conflicts_with = "read_only")]
    admin: bool,
    /// The new device may not change anything
    #[arg(long)]
    read_only: bool,
    /// The new device is your own. It gets this device's role unless you give another
    #[arg(long)]
    mine: bool,
    /// The new device is this existing member's, as after a journey. Give their name, or the id of one
    /// of their devices. Only an admin may
    #[arg(long, value_name = "NAME", conflicts_with_all = ["mine", "list", "cancel"])]
    member: Option<String>,
    /// Only this person of the space's organisation can use it. If she is in already, her devices are
    /// one member
    #[arg(long, value_name = "NAME", conflicts_with_all = ["mine", "member", "list", "cancel"])]
    person: Option<String>,
    /// How long the code can be used
    #[arg(long, value_name = "T", value_parser = when::duration, default_value = "1d")]
    valid_for: Duration,
    /// Print it as a link and a QR code, for a browser on a phone or any computer. The space must name
    /// a site with `cranny page`. Only --admin then makes an admin
    #[arg(long, conflicts_with_all = ["list", "cancel"])]
    web: bool,
    /// List every device's unused invites instead
    #[arg(long, conflicts_with_all = ["admin", "read_only", "mine", "valid_for"])]
    list: bool,
    /// End the unused invite with this id instead
    #[arg(long, value_name = "ID", conflicts_with_all = ["admin", "read_only", "mine", "valid_for", "list"])]
    cancel: Option<String>,
}

impl Args {
    pub fn request(self) -> Request {
        let folder = self.folder.into();
        let role = self.admin.then_some(Role::Admin).or(self.read_only.then_some(Role::ReadOnly));
        match self.cancel {
            Some(id) => Request::CancelInvite(CancelInvite { folder, id }),
            None if self.list => Request::ListInvites(ListInvites { folder }),
            None => Request::Invite(Invite {
                folder,
                role,
                mine: self.mine,
                member: self.member,
                person: self.person,
                valid_for: self.valid_for,
                web: self.web,
            }),
        }
    }
}
