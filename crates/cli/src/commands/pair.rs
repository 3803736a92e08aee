use std::path::PathBuf;

use cranny_api::{Request, pairing::Pair};

use super::role::RoleName;

/// Bring all your spaces to another of your devices, later ones too
///
/// Run it with no code on a device that has the spaces, and with that code on the new one. Both
/// then show six words, and nothing is shared until you confirm that they match. The new device
/// asks too, before any space of its own goes the other way. In a space where the old
/// device is no admin, an admin's device must be online.
#[derive(clap::Args)]
pub struct Args {
    /// The code that the other device shows, or - to read it from standard input
    code: Option<String>,
    /// Where spaces from the other device go, each in its own folder [default: ~/Cranny]
    #[arg(long, value_name = "DIR")]
    into: Option<PathBuf>,
    /// Keep none of those spaces' files here until `cranny get` asks for one
    #[arg(long)]
    names_only: bool,
    /// The other device's role in this one's spaces, at most this one's own. Keep admin off devices
    /// that travel [default: writer for the new device, admin for the one that shows the code]
    #[arg(long)]
    role: Option<RoleName>,
    /// Show the code as a link, for a browser on a phone or any computer. Every space must name the
    /// same site with `cranny page`
    #[arg(long, conflicts_with = "code")]
    web: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let Self { code, into, names_only, role, web } = self;
        Request::Pair(Pair {
            code,
            into: into.map(Into::into),
            names_only,
            role: role.map(Into::into),
            web,
        })
    }
}
