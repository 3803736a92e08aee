//! The environment variables that hold secrets, which no other process may inherit.

use std::process::Command;

/// Only this program reads these.
const OWN: [&str; 5] = [
    "CRANNY_PASSPHRASE",
    "CRANNY_NEW_PASSPHRASE",
    "CRANNY_CHECK_IN_WORDS",
    "CRANNY_STORE_TOKEN",
    "CRANNY_WEBDAV_PASSWORD",
];

/// Variables that begin so may be what a user's rclone signs in with.
const RCLONES: [&str; 2] = ["AWS_", "RCLONE_"];

/// Whether a variable holds a secret of this program's own.
pub fn is_secret(name: &str) -> bool {
    OWN.contains(&name)
}

/// Keeps this program's own secrets from a process that is rclone, or may start it.
pub fn withhold_own(command: &mut Command) -> &mut Command {
    OWN.iter().fold(command, Command::env_remove)
}

/// Keeps every secret from a process.
pub fn withhold(command: &mut Command) -> &mut Command {
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    let theirs = names.filter(|name| RCLONES.iter().any(|start| name.starts_with(start)));
    theirs.fold(withhold_own(command), Command::env_remove)
}
