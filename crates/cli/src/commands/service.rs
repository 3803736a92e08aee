use std::{
    env,
    io::{self, Write},
    net::SocketAddr,
};

use anyhow::{Context, Result};
use cranny_platform::process;
use cranny_store::is_withheld_from_rclone;

use crate::{Globals, metrics};

/// The variables that name the certificates to trust, and rclone's settings.
const PLACES: [&str; 3] = ["SSL_CERT_FILE", "SSL_CERT_DIR", "RCLONE_CONFIG"];

/// Those by which rclone, and the password of its settings, are found.
const PROGRAMS: [&str; 2] = ["PATH", "RCLONE_PASSWORD_COMMAND"];

/// Print a systemd unit that keeps `cranny run` running
///
/// Save it as ~/.config/systemd/user/cranny.service, then run `systemctl --user enable --now cranny`.
/// It includes what a service would not inherit: your proxy settings, PATH, SSL_CERT_FILE,
/// SSL_CERT_DIR, RCLONE_CONFIG and RCLONE_PASSWORD_COMMAND.
#[derive(clap::Args)]
pub struct Args {
    /// For a server: start at boot as this user, with nobody logged in. Save it as
    /// /etc/systemd/system/cranny.service, and leave out `--user`
    #[arg(long)]
    system: bool,
    /// Pass this to `cranny run --metrics`
    #[arg(long, value_name = "ADDR", value_parser = metrics::address)]
    metrics: Option<SocketAddr>,
}

pub fn run(args: Args, globals: &Globals) -> Result<()> {
    let template = include_str!("../../systemd/cranny.service");
    let program = env::current_exe().context("cannot find this program's path")?;
    let home = std::path::absolute(globals.home()?)?;
    let [program, home] = [program, home].map(|path| quote(&path.to_string_lossy()));
    let mut settings = cranny_store::proxy_settings();
    settings.extend(PLACES.into_iter().filter_map(|name| Some((name.into(), full_paths(name)?))));
    settings.extend(PROGRAMS.into_iter().filter_map(|it| Some((it.into(), env::var(it).ok()?))));
    warn_of_left_out(|name| settings.contains_key(name));
    let set = |(name, value)| format!("Environment={}\n", quote(&format!("{name}={value}")));
    let options = args.metrics.map(|it| format!(" --metrics {}", quote(&it.to_string())));
    let mut unit = template
        .replace("@CRANNY@ run", &format!("@CRANNY@ run{}", options.unwrap_or_default()))
        .replace("@ENVIRONMENT@\n", &settings.into_iter().map(set).collect::<String>())
        .replace("@CRANNY@", &format!("{program} --home {}", home.replace('$', "$$")));
    if args.system {
        unit = unit
            .replace(
                "[Unit]\n",
                "[Unit]\nWants=network-online.target\nAfter=network-online.target\n",
            )
            .replace("[Service]\n", &format!("[Service]\nUser={}\n", process::user_id()))
            .replace("WantedBy=default.target", "WantedBy=multi-user.target");
    }
    Ok(io::stdout().write_all(unit.as_bytes())?)
}

/// A variable's paths, as they would be found from any directory.
fn full_paths(name: &str) -> Option<String> {
    let value = env::var_os(name)?;
    let full = env::split_paths(&value).map(|path| std::path::absolute(&path).unwrap_or(path));
    env::join_paths(full).ok()?.into_string().ok()
}

/// rclone's other variables may hold passwords, which do not belong in a unit.
fn warn_of_left_out(is_included: impl Fn(&str) -> bool) {
    let mut names = Vec::from_iter(env::vars_os().filter_map(|(name, _)| name.into_string().ok()));
    names
        .retain(|it| it.starts_with("RCLONE_") && !is_included(it) && !is_withheld_from_rclone(it));
    names.sort();
    if !names.is_empty() {
        eprintln!(
            "Warning: The unit leaves out {}, which may be secret. If a store needs one, put that \
             setting in `rclone config`, or add it with `systemctl --user edit cranny`.",
            names.join(", ").escape_debug()
        );
    }
}

/// One word of a systemd command line.
fn quote(word: &str) -> String {
    let escaped = word.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    format!("\"{}\"", escaped.replace('%', "%%"))
}
