//! Serving the browser's site to try it, and comparing a host's copy. Neither needs a home.

use std::{
    env,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use cranny_api::{Failure, Text, links::Reply};
use cranny_page::Site;
use tokio::net::TcpListener;

use crate::{Globals, render::Printer, words};

/// Where the packages put the site, from the program's directory.
const INSTALLED: &str = "../share/cranny/app";

pub fn serve(port: u16, dir: Option<&Path>, globals: &Globals) -> Result<()> {
    let site = read(dir)?;
    until_timeout(globals, async {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        say(Reply::SiteServed(format!("http://{}/", listener.local_addr()?)), globals);
        Ok(site.serve(listener).await?)
    })
}

pub fn check(url: &str, dir: Option<&Path>, globals: &Globals) -> Result<()> {
    let (Site(files), top) = (read(dir)?, url.trim_end_matches("index.html").trim_end_matches('/'));
    until_timeout(globals, async {
        let mut others = Vec::new();
        for (path, own) in &files {
            // A browser asks for the first page by its folder.
            let url = format!("{top}/{}", if path == "index.html" { "" } else { path });
            let hosted = cranny_store::probe::hosted_file(&url, own.len() + 1).await;
            let hosted =
                hosted.map_err(|it| Failure::unfinished(format!("cannot fetch {url}: {it}")))?;
            others.extend((hosted.as_ref() != Some(own)).then_some(path));
        }
        let Some(first) = others.first() else {
            say(Reply::SiteMatches { url: Text::of(url), files: files.len() }, globals);
            return Ok(());
        };
        let differ = format!("{} of {} files, such as {first}", others.len(), files.len());
        Err(Failure::error(format!("{url} differs from this release's site in {differ}"))
            .hint("Unless it has another release, revoke each browser that has opened it since it changed.")
            .into())
    })
}

fn read(dir: Option<&Path>) -> Result<Site> {
    let dir = dir.map(PathBuf::from).unwrap_or(env::current_exe()?.with_file_name(INSTALLED));
    Ok(Site::read(&dir).map_err(|error| {
        Failure::error(format!("cannot read the site, {}: {error}", words::path(&dir))).hint(
            "The packages have it, and `cargo install` does not. \
             In Cranny's source, `packaging/app DIR` builds it for --site DIR.",
        )
    })?)
}

fn until_timeout(globals: &Globals, work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match globals.timeout {
            Some(time) => {
                tokio::time::timeout(time, work).await.map_err(|_| Failure::timed_out())?
            }
            None => work.await,
        }
    })
}

fn say(reply: Reply, globals: &Globals) {
    let mut printer = Printer::new(globals.json, false);
    printer.reply(reply.into());
    printer.flush();
}
