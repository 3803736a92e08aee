//! Turning the engine's diagnostic log on.

use std::{env, io};

use tracing_subscriber::{
    Layer, Registry,
    filter::{LevelFilter, Targets},
    fmt,
    layer::Identity,
    prelude::*,
};

/// Sends the engine's log to standard error, if `CRANNY_LOG` is set to anything but 0 or nothing.
///
/// No setting lets other crates' lines through: an HTTP client's name objects and credentials.
pub fn start_log() {
    if is_on() {
        start_log_with(Identity::new());
    }
}

/// The same, and hands `listener` each line in any case.
pub fn start_log_with(listener: impl Layer<Registry> + Send + Sync) {
    // A closed standard error must not stop a revocation.
    let lines = fmt::layer().with_writer(io::stderr).with_target(false).log_internal_errors(false);
    let only = Targets::new().with_target("cranny_engine::trace", LevelFilter::INFO);
    tracing_subscriber::registry().with(listener).with(is_on().then_some(lines)).with(only).init();
}

fn is_on() -> bool {
    env::var_os("CRANNY_LOG").is_some_and(|value| !value.is_empty() && value != "0")
}
