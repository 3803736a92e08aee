use anyhow::Result;
use cranny_api::{
    Text,
    files::{Follow, Reply},
};
use cranny_format::DocPath;

use super::ls::warn_if_empty;
use crate::{
    context::Context,
    passes::{self, check_placed},
};

pub async fn run(args: Follow, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&args.path).await?;
    cx.catch_up(&session).await?;
    let followed = cx.retry(|| session.folder.follow(path.as_ref()));
    cx.showing(|| passes::progress(&session), followed).await?;
    let is_followed = |other: &DocPath| path.as_ref().is_none_or(|path| other.is_within(path));
    check_placed(&session, &session.folder.status(), is_followed)?;
    cx.reply(Reply::Following { typed: args.path, path: path.as_ref().map(Text::of) });
    path.map_or(Ok(()), |path| warn_if_empty(&session, &path, cx))
}
