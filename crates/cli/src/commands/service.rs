use std::io::{self, Write};

use anyhow::{Context, Result};

use crate::Globals;

/// Print a systemd unit that keeps `cranny run` running
///
/// Save it as ~/.config/systemd/user/cranny.service, then run `systemctl --user enable --now cranny`.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args, globals: &Globals) -> Result<()> {
    let template = include_str!("../../systemd/cranny.service");
    let program = std::env::current_exe().context("cannot find this program's path")?;
    let home = std::path::absolute(globals.home()?)?;
    let [program, home] = [program, home].map(|path| quote(&path.to_string_lossy()));
    let unit =
        template.replace("@CRANNY@", &format!("{program} --home {}", home.replace('$', "$$")));
    Ok(io::stdout().write_all(unit.as_bytes())?)
}

/// One word of a systemd command line.
fn quote(word: &str) -> String {
    let escaped = word.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    format!("\"{}\"", escaped.replace('%', "%%"))
}
