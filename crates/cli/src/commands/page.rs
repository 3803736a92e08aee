use std::{env, fs, path::PathBuf};

use anyhow::{Context, Result};
use cranny_api::{
    Failure, Request,
    links::{Page, Reply},
};

use super::site;
use crate::{Globals, render::Printer, words};

/// Where the packages put the page, from the program's directory.
const INSTALLED: &str = "../share/cranny/page.html";

/// Name the web page that opens links and uses cards, or the site on which browsers also join
///
/// The page is one file. The site is a directory that includes it, and its address ends in a slash. Put
/// either on a web server of your own that is no store, and name its address here. Whoever can change it
/// there can read every link and card that is opened on it, and takes over each browser that has joined
/// there. With no URL, this shows each space's page.
#[derive(clap::Args)]
pub struct Args {
    /// Its address, such as https://example.org/cranny.html. Only an admin can name it
    url: Option<String>,
    /// Only for this space
    #[arg(long, value_name = "FOLDER")]
    space: Option<PathBuf>,
    /// Write the page to this file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["url", "space"])]
    write: Option<PathBuf>,
    /// Serve the site on this port of 127.0.0.1 until stopped, to try it
    #[arg(long, value_name = "PORT", group = "of_site", conflicts_with_all = ["url", "space", "write"])]
    serve: Option<u16>,
    /// Compare the site at this address with this release's, file by file
    #[arg(long, value_name = "URL", group = "of_site", conflicts_with_all = ["url", "space", "write"])]
    check: Option<String>,
    /// Take the site from this directory, and not the installed one
    #[arg(long, value_name = "DIR", requires = "of_site")]
    site: Option<PathBuf>,
}

impl Args {
    /// Runs it, if in this form it needs no home.
    pub fn run_alone(&self, globals: &Globals) -> Option<Result<()>> {
        let dir = self.site.as_deref();
        (self.write.as_ref().map(|file| write(file, globals)))
            .or_else(|| Some(site::serve(self.serve?, dir, globals)))
            .or_else(|| Some(site::check(self.check.as_ref()?, dir, globals)))
    }

    pub fn request(self) -> Request {
        Request::Page(Page { url: self.url, folder: self.space.map(Into::into) })
    }
}

fn write(file: &std::path::Path, globals: &Globals) -> Result<()> {
    let installed = env::current_exe()?.with_file_name(INSTALLED);
    let page = fs::read(&installed).map_err(|error| {
        Failure::error(format!("cannot read the page, {}: {error}", words::path(&installed))).hint(
            "The packages have it, and `cargo install` does not. \
             In Cranny's source, `packaging/page FILE` builds it.",
        )
    })?;
    fs::write(file, page).with_context(|| format!("cannot write {}", words::path(file)))?;
    let mut printer = Printer::new(globals.json, false);
    printer.reply(Reply::PageWritten(file.into()).into());
    printer.flush();
    Ok(())
}
