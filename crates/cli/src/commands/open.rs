use std::{
    fs::File,
    io,
    path::{self, Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use cranny_device::SystemRuntime;
use cranny_engine::{Error, Sink, open_link};
use cranny_format::link::Link;
use cranny_platform::{files, process::stop_requested};
use cranny_store::Connector;
use serde_json::json;

use crate::{
    Globals, codes,
    context::timed_out,
    failure::{Failure, Kind},
    terminal, words,
};

/// Fetch the file that a link shows. It needs no device and keeps nothing else
#[derive(clap::Args)]
pub struct Args {
    /// The link, or - to read it from standard input
    link: String,
    /// Where to put the file. One that is there is replaced
    outfile: PathBuf,
}

struct Output<'a>(&'a File);

impl Sink for Output<'_> {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        files::write_at(self.0, offset, bytes)
    }
}

pub fn run(args: Args, globals: &Globals) -> Result<()> {
    let text = match &args.link[..] {
        "-" => String::from_utf8_lossy(&terminal::read_code_file("-".as_ref())?).into_owned(),
        _ => args.link,
    };
    let link: Link = codes::parse("link", &text)?;
    let cannot_write = || format!("cannot write {:?}", args.outfile);
    let target = path::absolute(&args.outfile).with_context(cannot_write)?;
    // A pipe or a device would be replaced, not written to.
    if target.metadata().is_ok_and(|found| !found.is_file()) || args.outfile == Path::new("-") {
        let failure = Failure::new(Kind::Usage, format!("{:?} names no file", args.outfile));
        return Err(failure.hint("A link carries no name, so give the file one.").into());
    }
    // The file appears whole or not at all.
    let mut builder = tempfile::Builder::new();
    let partial = builder.prefix(".cranny-open-").tempfile_in(target.parent().unwrap_or(&target));
    let partial = partial.with_context(cannot_write)?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let size = runtime.block_on(async {
        let (connector, output) = (Connector::new(), Output(partial.as_file()));
        let opened = open_link(Arc::new(SystemRuntime::new()), &connector, &link, &output);
        tokio::select! {
            () = stop_requested()? => Err(Failure::unfinished("interrupted").into()),
            opened = tokio::time::timeout(globals.timeout.unwrap_or(Duration::MAX), opened) => {
                explain(opened.map_err(|_| timed_out())?)
            }
        }
    })?;
    partial
        .as_file()
        .set_len(size)
        .and_then(|()| partial.as_file().sync_all())
        .with_context(cannot_write)?;
    partial.persist(&target).with_context(cannot_write)?;

    let path = args.outfile.to_string_lossy();
    terminal::print(&match globals.json {
        true => json!({"path": path, "size": size}).to_string(),
        false => format!("Fetched {}.", words::safe(path)),
    });
    Ok(())
}

fn explain(opened: Result<u64, Error>) -> Result<u64> {
    match opened {
        Err(Error::Missing) => {
            Err(Failure::error("the link's copy is damaged, or is being replaced")
                .hint("Try again. If that fails, ask its sender to run `cranny share` again.")
                .into())
        }
        other => Ok(other?),
    }
}
