use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use cranny_api::{Failure, Reply, Request, desktop, links::Open};
use cranny_platform::process::{restart, stop_requested};
use cranny_service::open_link;

use crate::{Globals, render::Printer, terminal, unattended};

/// How long `cranny run` may take to answer.
const RUN_PATIENCE: Duration = Duration::from_secs(30);

/// Fetch the file that a link shows. It needs no device and keeps nothing else
#[derive(clap::Args)]
pub struct Args {
    /// The link, or - to read it from standard input
    link: String,
    /// Where to put the file. One that is there is replaced
    outfile: PathBuf,
}

pub fn run(args: Args, globals: &Globals) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    if let Ok(home) = globals.home()
        && cranny_store::proxy_settings().is_empty()
        && !wants_no_proxy()
        && let proxies @ [_, ..] = &runtime.block_on(proxies_of_run(&home))?[..]
    {
        return Err(restart(|next| next.envs(proxies.iter().cloned())).into());
    }
    let link = match &args.link[..] {
        "-" => String::from_utf8_lossy(&terminal::read_code_file("-".as_ref())?).into_owned(),
        _ => args.link,
    };
    let opened = open_link(Open { link, outfile: args.outfile.into() });
    let reply = runtime.block_on(async {
        tokio::select! {
            () = stop_requested().map_err(Failure::error)? => Err(Failure::unfinished("interrupted")),
            opened = tokio::time::timeout(globals.timeout.unwrap_or(Duration::MAX), opened) => {
                opened.map_err(|_| Failure::timed_out())?
            }
        }
    })?;
    let mut printer = Printer::new(globals.json, false);
    printer.reply(reply.into());
    printer.flush();
    Ok(())
}

/// The proxy variables of a `cranny run` on this home. A link's store must not see the user around those.
async fn proxies_of_run(home: &Path) -> Result<Vec<(String, String)>, Failure> {
    let mut proxies = Vec::new();
    let hear = |reply| {
        if let Reply::Desktop(desktop::Reply::About(about)) = reply {
            proxies = about.proxies;
        }
    };
    let asked =
        tokio::time::timeout(RUN_PATIENCE, unattended::ask(home, Request::About, hear)).await;
    let cure = "Stop it, or restart its service. Or choose here: set `all_proxy`, or `no_proxy='*'` for none.";
    let silent = Failure::unfinished("`cranny run` does not say which proxy it uses").hint(cure);
    let unknown = |failure| {
        Failure::error(format!("{failure}, and does not say which proxy it uses")).hint(cure)
    };
    asked.map_err(|_| silent)?.transpose().map_err(unknown)?;
    Ok(proxies)
}

fn wants_no_proxy() -> bool {
    ["no_proxy", "NO_PROXY"].iter().any(|name| std::env::var(name).is_ok_and(|hosts| hosts == "*"))
}
