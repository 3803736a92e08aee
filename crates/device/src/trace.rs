//! Turning the engine's diagnostic log on.

use std::{env, io};

use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    fmt,
    prelude::*,
};

/// Sends the engine's log to standard error, if `CRANNY_LOG` is set to anything but 0 or nothing.
///
/// No setting lets other crates' lines through: an HTTP client's name objects and credentials.
pub fn start_log() {
    if env::var_os("CRANNY_LOG").is_some_and(|value| !value.is_empty() && value != "0") {
        let lines = fmt::layer().with_writer(io::stderr).with_target(false);
        let only = Targets::new().with_target("cranny_engine::trace", LevelFilter::INFO);
        // A closed standard error must not stop a revocation.
        tracing_subscriber::registry().with(lines.log_internal_errors(false)).with(only).init();
    }
}
