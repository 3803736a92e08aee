use std::net::SocketAddr;

use cranny_api::Request;

use crate::metrics;

/// Watch and sync every space until stopped
///
/// Other commands work beside it. It prints a line for each event, such as a save, a store that fails,
/// or a device that joins or goes. Unless they go to a terminal,
/// the lines name no file, folder or person, so that they are safe to keep in a log. In a login session it
/// drops its keys before the computer sleeps, as `cranny lock` does.
#[derive(clap::Args)]
pub struct Args {
    /// Name files and folders even when not printing to a terminal
    #[arg(long)]
    pub show_names: bool,
    /// Go on even while this device has no name, or is revoked from every space
    #[arg(long)]
    stay: bool,
    /// Serve /metrics for Prometheus at HOST:PORT, or at PORT on this computer alone. It names no
    /// file, folder, device or store, and asks for no login
    #[arg(long, value_name = "ADDR", value_parser = metrics::address)]
    pub metrics: Option<SocketAddr>,
}

impl Args {
    pub fn request(self) -> Request {
        if self.stay { Request::Stay } else { Request::Run }
    }
}
