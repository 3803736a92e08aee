use std::{
    env,
    path::{self, Path},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use cranny_api::{
    Failure, Kind, Reply, Request,
    desktop::{self, Ui},
};
use cranny_platform::desktop::detach;
use cranny_service::PageSwitch;
use tokio::time::{sleep, timeout};

use crate::{
    Globals,
    local_page::{LocalPage, open_in_browser},
    render::Printer,
    terminal, unattended,
};

/// With no `--timeout`, how long `cranny run` may take to answer.
const PATIENCE: Duration = Duration::from_secs(30);

const POLL: Duration = Duration::from_millis(20);

/// Open Cranny's page in your browser
///
/// `cranny run` serves it, to you alone and on this computer alone, and is started if need be. The page
/// can also set a new device up. With --json, this only prints the address.
#[derive(clap::Args)]
pub struct Args {
    /// Stop serving the page, and end its address. Syncing goes on
    #[arg(long)]
    off: bool,
}

pub fn run(Args { off }: Args, globals: &Globals) -> Result<()> {
    let home = path::absolute(globals.home()?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut obstacle = Failure::unfinished("`cranny run` does not answer")
        .hint("Stop it, or restart its service, and try again.");
    let patience = globals.timeout.unwrap_or(PATIENCE);
    let switched = async { timeout(patience, switch(&home, off, &mut obstacle)).await };
    let url = runtime.block_on(switched).map_err(|_| obstacle)??;
    let mut out = Printer::new(globals.json, false);
    out.reply(desktop::Reply::Page { url: url.clone() }.into());
    out.finish()?;
    if let Some(Err(error)) = url.filter(|_| !globals.json).map(|_| open_in_browser(&home)) {
        terminal::tell(&format!(
            "Open that in a browser yourself, since xdg-open cannot start: {error}."
        ));
    }
    Ok(())
}

/// Asks until `cranny run` answers, and meanwhile notes what stands in the way.
async fn switch(home: &Path, off: bool, obstacle: &mut Failure) -> Result<Option<String>> {
    let mut started: Option<Child> = None;
    loop {
        let has_ended = started.as_mut().map(Child::try_wait).transpose()?.flatten().is_some();
        let mut page = None;
        let hear = |reply| {
            if let Reply::Desktop(desktop::Reply::Page { url }) = reply {
                page = url;
            }
        };
        match unattended::ask(home, Request::Ui(Ui { off }), hear).await {
            Some(Err(failure)) if failure.kind == Kind::Unfinished => *obstacle = failure,
            Some(outcome) => return Ok(outcome.map(|()| page)?),
            None if off => return Ok(LocalPage::new(home).turn_off().map(|()| None)?),
            None if started.is_none() => started = Some(start(home)?),
            None if has_ended => {
                let failure = Failure::error("`cranny run` stopped as soon as it was started");
                return Err(failure.hint("Run it in a terminal to see why.").into());
            }
            None => {}
        }
        sleep(POLL).await;
    }
}

fn start(home: &Path) -> Result<Child> {
    let mut run = Command::new(env::current_exe().context("cannot find this program's path")?);
    detach(&mut run).arg("--home").arg(home).args(["run", "--stay"]).stderr(Stdio::null());
    run.spawn().context("cannot start `cranny run`")
}
