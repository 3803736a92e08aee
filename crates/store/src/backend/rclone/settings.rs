//! Keeps a user's rclone settings from weakening a put or a delete.

use std::collections::BTreeMap;

use tokio::process::Command;

/// With any other value, a remote of this kind acknowledges a put that the drive does not have yet.
const FOR_PUTS: [(&str, &str, &str); 3] = [
    ("cache", "tmp_upload_path", ""),
    ("dropbox", "batch_mode", "sync"),
    ("gphotos", "batch_mode", "sync"),
];

/// These pass a drive's trash by.
const FOR_DELETES: [(&str, &str, &str); 10] = [
    ("b2", "hard_delete", "true"),
    ("drime", "hard_delete", "true"),
    ("drive", "use_trash", "false"),
    ("jottacloud", "hard_delete", "true"),
    ("mega", "hard_delete", "true"),
    ("onedrive", "hard_delete", "true"),
    ("pikpak", "use_trash", "false"),
    ("quatrix", "hard_delete", "true"),
    ("sugarsync", "hard_delete", "true"),
    ("yandex", "hard_delete", "true"),
];

/// A remote's own ways to turn on what makes rclone skip a put that it acknowledges.
pub(super) const SKIPPING: [&str; 2] = ["global.dry_run", "global.interactive"];

/// These make rclone skip a put that it acknowledges, divert one of its standard streams or refuse a log level.
const UNWANTED_VARIABLES: [&str; 10] = [
    "JOURNAL_STREAM",
    "RCLONE_DRY_RUN",
    "RCLONE_INTERACTIVE",
    "RCLONE_LOG_FILE",
    "RCLONE_LOG_LEVEL",
    "RCLONE_LOG_SYSTEMD",
    "RCLONE_PROGRESS",
    "RCLONE_QUIET",
    "RCLONE_SYSLOG",
    "RCLONE_VERBOSE",
];

/// The options of `rclone serve`, which a user may have set for a server of her own.
const SERVER_OPTIONS: [&str; 20] = [
    "ADDR",
    "ALLOW_ORIGIN",
    "APPEND_ONLY",
    "BASEURL",
    "CACHE_OBJECTS",
    "CERT",
    "CLIENT_CA",
    "HTPASSWD",
    "KEY",
    "MAX_HEADER_BYTES",
    "MIN_TLS_VERSION",
    "PASS",
    "PRIVATE_REPOS",
    "REALM",
    "SALT",
    "SERVER_READ_TIMEOUT",
    "SERVER_WRITE_TIMEOUT",
    "STDIO",
    "USER",
    "USER_FROM_HEADER",
];

/// Whether a variable is kept from rclone. Its remote control and its metrics would each open a port.
pub fn is_withheld_from_rclone(name: &str) -> bool {
    let is_for_a_server = |option: &str| {
        SERVER_OPTIONS.contains(&option)
            || matches!(option.split('_').next(), Some("RC" | "METRICS"))
    };
    UNWANTED_VARIABLES.contains(&name) || name.strip_prefix("RCLONE_").is_some_and(is_for_a_server)
}

/// Overrides the settings of every remote, wrapped ones included.
///
/// Options would not do: rclone ignores one that repeats its default, and an older one stops at any
/// that it does not know. Only a variable that names a remote goes before these, so those are removed.
pub(super) fn pin(command: &mut Command) {
    cranny_platform::secrets::withhold_own(command.as_std_mut());
    let variables = || std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in variables().filter(|name| is_withheld_from_rclone(name)) {
        command.env_remove(name);
    }
    let of_remotes = Vec::from_iter(variables().filter(|name| name.starts_with("RCLONE_CONFIG_")));
    for (kind, key, value) in FOR_PUTS.into_iter().chain(FOR_DELETES) {
        let ending = format!("_{key}").to_uppercase();
        for name in of_remotes.iter().filter(|name| name.ends_with(&ending)) {
            command.env_remove(name);
        }
        command.env(format!("RCLONE_{}{ending}", kind.to_uppercase()), value);
    }
}

/// The option of a connection string that has puts acknowledged early, if any. Nothing overrides those.
pub(super) fn hasty_option<'a>(kind: &str, options: &BTreeMap<&'a str, String>) -> Option<&'a str> {
    let is_hasty = |key: &str, value: &str| {
        SKIPPING.contains(&key)
            || FOR_PUTS.iter().any(|pin| (pin.0, pin.1) == (kind, key) && pin.2 != value)
    };
    options.iter().find(|(key, value)| is_hasty(key, value)).map(|(key, _)| *key)
}
