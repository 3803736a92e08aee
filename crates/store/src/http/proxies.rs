//! The environment's proxy settings.

use std::{collections::BTreeMap, env};

/// The variables that say how to reach stores. Each is also read in capitals.
const VARIABLES: [&str; 4] = ["all_proxy", "http_proxy", "https_proxy", "no_proxy"];

/// This process's proxy variables by their lower-case names, or nothing if it has no proxy.
pub fn proxy_settings() -> BTreeMap<String, String> {
    let read = |name: &str| {
        let values = [name, &name.to_uppercase()].map(env::var);
        let value = values.into_iter().flatten().find(|value| !value.is_empty())?;
        // GNOME writes a SOCKS5 proxy in this way.
        let socks = value.strip_prefix("socks://").map(|rest| format!("socks5://{rest}"));
        Some((name.to_owned(), socks.unwrap_or(value)))
    };
    let settings: BTreeMap<_, _> = VARIABLES.into_iter().filter_map(read).collect();
    if settings.keys().all(|name| name == "no_proxy") { BTreeMap::new() } else { settings }
}
