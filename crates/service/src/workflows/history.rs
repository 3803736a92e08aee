use anyhow::Result;
use cranny_api::{
    Text,
    past::{History, Reply, Version},
};

use crate::{context::Context, describe};

pub async fn run(args: History, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate_file(&args.file).await?;
    cx.catch_up(&session).await?;
    let roster = session.space.devices();
    for one in session.folder.history(&path, args.all).await? {
        cx.reply(Reply::Version(Version {
            id: one.version.id.to_string(),
            is_renamed: one.path.as_ref().is_some_and(|then| *then != path),
            path: one.path.map(Text::of),
            size: one.file.map(|file| file.size),
            is_current: one.live,
            time: one.time,
            author: describe::name_in(&roster, one.author),
        }));
    }
    Ok(())
}
