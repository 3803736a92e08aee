use std::{
    fs::File,
    io,
    path::{self, Path},
    sync::Arc,
};

use anyhow::{Context as _, Result};
use cranny_api::links::{Open, Reply};
use cranny_device::SystemRuntime;
use cranny_engine::{Error, Sink};
use cranny_format::link::Link;
use cranny_platform::files;
use cranny_store::Connector;

use crate::{
    codes,
    failure::{Failure, Kind},
};

struct Output<'a>(&'a File);

impl Sink for Output<'_> {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        files::write_at(self.0, offset, bytes)
    }
}

/// Fetches the file that a link shows. It needs no home, and so no [`crate::Host`].
pub async fn open_link(args: Open) -> Result<Reply, cranny_api::Failure> {
    let size = fetch(&args.link, &args.outfile).await.map_err(|error| Failure::from(error).0)?;
    Ok(Reply::Opened { outfile: args.outfile, size })
}

async fn fetch(link: &str, outfile: &Path) -> Result<u64> {
    let link: Link = codes::parse("link", link)?;
    let cannot_write = || format!("cannot write {outfile:?}");
    let target = path::absolute(outfile).with_context(cannot_write)?;
    // A pipe or a device would be replaced, not written to.
    if target.metadata().is_ok_and(|found| !found.is_file()) || outfile == Path::new("-") {
        let failure = Failure::new(Kind::Usage, format!("{outfile:?} names no file"));
        return Err(failure.hint("A link carries no name, so give the file one.").into());
    }
    // The file appears whole or not at all.
    let mut builder = tempfile::Builder::new();
    let partial = builder.prefix(".cranny-open-").tempfile_in(target.parent().unwrap_or(&target));
    let partial = partial.with_context(cannot_write)?;

    let (connector, output) = (Connector::new(), Output(partial.as_file()));
    let opened =
        cranny_engine::open_link(Arc::new(SystemRuntime::new()), &connector, &link, &output);
    let size = explain(opened.await)?;
    partial
        .as_file()
        .set_len(size)
        .and_then(|()| partial.as_file().sync_all())
        .with_context(cannot_write)?;
    partial.persist(&target).with_context(cannot_write)?;
    Ok(size)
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
