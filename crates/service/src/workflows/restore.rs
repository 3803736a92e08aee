use std::collections::HashSet;

use anyhow::Result;
use cranny_api::{
    Text,
    past::{Reply, Restore},
};
use cranny_device::Session;
use cranny_folder::{Fate, Restored, Rewind};

use super::exposure::change;
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    passes::{check_placed, progress},
    words,
};

pub async fn run(args: Restore, cx: &Context) -> Result<()> {
    let (session, scope) = cx.locate_unsaved(&args.path).await?;
    let (folder, working) = (&session.folder, || progress(&session));
    let prepare = async {
        #[cfg(unix)]
        let mounted = session.mount.unsaved()?;
        #[cfg(target_family = "wasm")]
        let mounted = Vec::new();
        let outset = cx.retry(|| folder.outset(scope.as_ref(), &mounted));
        let outset = cx.showing(working, outset).await?;
        #[cfg(unix)]
        cx.save_mounted(&session, &args.path, &scope).await?;
        anyhow::Ok(outset)
    };
    let done = match (args.at, scope.clone()) {
        (Some(at), scope) => {
            let rewind =
                Rewind { scope, moment: at.seconds(cx.now()), remove_newer: args.remove_newer };
            let outset = prepare.await?;
            cx.showing(working, cx.retry(|| folder.rewind_from(&outset, rewind.clone()))).await?
        }
        (None, Some(path)) => {
            let (version, over) = (args.version.as_deref(), args.over.as_deref());
            let outset = prepare.await?;
            cx.showing(working, cx.retry(|| folder.restore_over(&outset, &path, version, over)))
                .await?
        }
        (None, None) => {
            return Err(Failure::new(Kind::Usage, "a whole space needs --at WHEN").into());
        }
    };
    #[cfg(unix)]
    if let Some(path) = scope
        && !done.restored.is_empty()
        && folder.ignores(&path)?
    {
        cx.reply(Reply::Ignored(Text::of(path)));
    }
    report(&session, &done, cx)
}

/// Says what was brought back, and fails if something could not be.
pub fn report(session: &Session, done: &Restored, cx: &Context) -> Result<()> {
    done.restored.iter().for_each(|path| cx.reply(Reply::Restored(Text::of(path))));
    done.removed.iter().for_each(|path| cx.reply(Reply::Removed(Text::of(path))));
    for one in &done.failed {
        cx.reply(Reply::NotRestored(Text::of(&one.path), describe::reason(&one.reason)));
    }
    for one in done.left_alone.iter().filter(|one| one.fate != Fate::InDoubt) {
        cx.reply(Reply::LeftAlone(change(one)));
    }
    if *done == Restored::default() {
        cx.reply(Reply::Unchanged);
    }
    anyhow::ensure!(
        done.failed.is_empty(),
        "{} could not be restored",
        words::count(done.failed.len(), "file")
    );
    let changed = HashSet::<_>::from_iter(done.restored.iter().chain(&done.removed));
    Ok(check_placed(session, &session.folder.status(), |path| changed.contains(path))?)
}
