use cranny_api::{Request, org::Fleet};

/// List an organisation's devices, and what is wrong with each
///
/// Only an operator may. A running device reports hourly, and any other at each `cranny sync`.
#[derive(clap::Args)]
pub struct Args {
    /// List the attached spaces instead, and whether each has a running admin
    #[arg(long)]
    spaces: bool,
}

impl Args {
    pub fn request(self) -> Request {
        Request::Fleet(Fleet { devices: !self.spaces, spaces: self.spaces })
    }
}
