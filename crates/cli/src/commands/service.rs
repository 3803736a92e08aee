use std::{
    env,
    io::{self, Write},
};

use anyhow::{Context, Result};

use crate::Globals;

/// Names the certificates to trust in place of the system's.
const TRUST_ROOTS: &str = "SSL_CERT_FILE";

/// Print a systemd unit that keeps `cranny run` running
///
/// Save it as ~/.config/systemd/user/cranny.service, then run `systemctl --user enable --now cranny`.
/// It includes your proxy settings and SSL_CERT_FILE, which a service would not inherit.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args, globals: &Globals) -> Result<()> {
    let template = include_str!("../../systemd/cranny.service");
    let program = env::current_exe().context("cannot find this program's path")?;
    let home = std::path::absolute(globals.home()?)?;
    let [program, home] = [program, home].map(|path| quote(&path.to_string_lossy()));
    let mut settings = cranny_store::proxy_settings();
    settings.extend(env::var(TRUST_ROOTS).map(|file| (TRUST_ROOTS.to_owned(), file)));
    let set = |(name, value)| format!("Environment={}\n", quote(&format!("{name}={value}")));
    let unit = template
        .replace("@ENVIRONMENT@\n", &settings.into_iter().map(set).collect::<String>())
        .replace("@CRANNY@", &format!("{program} --home {}", home.replace('$', "$$")));
    Ok(io::stdout().write_all(unit.as_bytes())?)
}

/// One word of a systemd command line.
fn quote(word: &str) -> String {
    let escaped = word.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    format!("\"{}\"", escaped.replace('%', "%%"))
}
