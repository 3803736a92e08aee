use cranny_api::Request;

/// Watch and sync every space until stopped
///
/// Other commands work beside it. It prints a line for each event. Unless they go to a terminal,
/// the lines name no file and no folder, so that they are safe to keep in a log. In a login session it
/// drops its keys before the computer sleeps, as `cranny lock` does.
#[derive(clap::Args)]
pub struct Args {
    /// Name files and folders even when not printing to a terminal
    #[arg(long)]
    pub show_names: bool,
    /// Go on even while this device has no name, or is revoked from every space
    #[arg(long)]
    stay: bool,
}

impl Args {
    pub fn request(self) -> Request {
        if self.stay { Request::Stay } else { Request::Run }
    }
}
