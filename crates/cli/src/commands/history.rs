use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::{context::Context, words};

/// List the kept versions of a file, newest first
///
/// It follows the file through renames, and works for deleted files too.
#[derive(clap::Args)]
pub struct Args {
    /// The file
    file: PathBuf,
    /// Include other files that once had this name
    #[arg(long)]
    all: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate_file(&args.file).await?;
    cx.catch_up(&session).await?;
    let roster = session.space.devices();
    for one in session.folder.history(&path, args.all).await? {
        let author = words::device_in(&roster, one.author);
        let size = one.file.map(|file| file.size);
        let what = match (&one.path, size) {
            (None, _) => "deleted".to_owned(),
            (Some(_), None) => "folder".to_owned(),
            (Some(_), Some(size)) => words::size(size),
        };
        let name = one.path.as_ref().filter(|then| **then != path);
        let name = name.map(|then| format!("  as {}", words::safe(then))).unwrap_or_default();
        let current = if one.live && one.path.is_some() { "  (current)" } else { "" };
        let (id, time) = (one.version.id, words::moment(one.time));
        cx.say(
            json!({
                "version": id.to_string(),
                "path": one.path,
                "size": size,
                "deleted": one.path.is_none(),
                "current": one.live,
                "time": one.time,
                "author": author,
            }),
            format!("{id:.8}  {time}  {what:>9}  {author}{name}{current}"),
        );
    }
    Ok(())
}
