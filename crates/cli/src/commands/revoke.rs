use std::path::PathBuf;

use cranny_api::{
    Request, When,
    revoke::{Goal, Revoke},
};

use crate::when;

/// Take a lost device, or a member, out of every space
///
/// It prints each state as it becomes true. Pending: nothing holds yet. Cut off: the device, and any
/// copy of its disk, can fetch nothing more. Done: nor can someone who took its keys while it was
/// running. In a space with keepers, those keys may still fetch older files that the device had
/// fetched already, until it is moved. If this command is stopped, `cranny run` or `cranny sync`
/// carries on.
#[derive(clap::Args)]
pub struct Args {
    /// A device's name, MEMBER/DEVICE, or an id from `cranny devices`
    #[arg(value_name = "DEVICE", required_unless_present = "members")]
    devices: Vec<String>,
    /// Remove a member with all their devices. Give their name, or the id of one. It can be repeated
    #[arg(long = "member", value_name = "NAME")]
    members: Vec<String>,
    /// When it went missing: now, 3h, yesterday or 2027-01-31. Devices that it let in since then are
    /// revoked with it, and are named first
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    since: Option<When>,
    /// The state to wait for
    #[arg(long, value_name = "STATE", default_value = "done")]
    until: Until,
    /// Revoke in this space only. It can be repeated
    #[arg(long = "space", value_name = "FOLDER")]
    spaces: Vec<PathBuf>,
    /// Do not let done wait for this device or invite, which an earlier try has named. A thief may then
    /// get what it stands for. It holds for every admin, and can be repeated
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
    /// Go ahead even if that leaves a space with no admin. Its recovery kit must then finish the job
    #[arg(long)]
    last_admin: bool,
}

impl Args {
    pub fn request(self) -> Request {
        let Self { devices, members, since, until, spaces, without, last_admin } = self;
        let until = match until {
            Until::CutOff => Goal::CutOff,
            Until::Done => Goal::Done,
            Until::Moved => Goal::Moved,
        };
        let spaces = spaces.into_iter().map(Into::into).collect();
        Request::Revoke(Revoke {
            devices,
            members,
            since,
            until,
            spaces,
            without,
            last_admin,
            ..Revoke::default()
        })
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Until {
    CutOff,
    Done,
    Moved,
}
