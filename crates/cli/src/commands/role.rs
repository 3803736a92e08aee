use std::path::PathBuf;

use cranny_api::{Request, Role, people::SetRole};

/// Change what a device, or all of a member's devices, may do in a space
#[derive(clap::Args)]
pub struct Args {
    /// The space
    folder: PathBuf,
    /// The device, as `cranny devices` shows it
    who: String,
    /// The new role
    role: RoleName,
    /// WHO is a member, or the id of one of their devices: change all their devices
    #[arg(long)]
    member: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleName {
    Admin,
    Writer,
    ReadOnly,
}

impl From<RoleName> for Role {
    fn from(name: RoleName) -> Self {
        match name {
            RoleName::Admin => Self::Admin,
            RoleName::Writer => Self::Writer,
            RoleName::ReadOnly => Self::ReadOnly,
        }
    }
}

impl Args {
    pub fn request(self) -> Request {
        let Self { folder, who, role, member } = self;
        Request::SetRole(SetRole { folder: folder.into(), who, role: role.into(), member })
    }
}
