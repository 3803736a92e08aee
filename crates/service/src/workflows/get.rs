use anyhow::Result;
use cranny_api::{
    Text,
    files::{Get, Reply},
};

use crate::{
    context::Context,
    failure::{Failure, Kind},
    passes::progress,
};

pub async fn run(args: Get, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.file).await?;
    let path = path.ok_or_else(|| {
        Failure::new(Kind::Usage, "that is a whole space")
            .hint("Use `cranny follow` to keep all of it here.")
    })?;
    cx.catch_up(&session).await?;
    if !session.has_anything_at(&path)? {
        cx.retry(|| session.catch_up()).await?;
    }
    cx.showing(|| progress(&session), cx.retry(|| session.folder.get(&path))).await?;
    let size = session.space.entry(&path)?.and_then(|entry| entry.file).map(|file| file.size);
    cx.reply(Reply::Fetched { path: Text::of(path), size });
    Ok(())
}
