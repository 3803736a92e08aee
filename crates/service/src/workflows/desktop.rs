use anyhow::{Context as _, Result};
use cranny_api::{
    LocalPath, Text,
    desktop::{About, LocalFolder, Reply, Standing, Ui},
};
use cranny_device::{Error, Session};
#[cfg(unix)]
use cranny_platform::desktop;

use crate::{context::Context, failure::Failure, words};

#[cfg(unix)]
pub async fn ui(Ui { off }: Ui, cx: &Context) -> Result<()> {
    let switch = cx.shared().settings.page.as_ref().ok_or_else(|| {
        Failure::unfinished(
            "another command has this device, so `cranny run` cannot serve the page",
        )
        .hint("Let that command end, and try again.")
    })?;
    let url = if off { switch.turn_off().map(|()| None) } else { switch.turn_on().map(Some) };
    cx.reply(Reply::Page { url: url.context("cannot switch the page")? });
    Ok(())
}

pub async fn about(cx: &Context) -> Result<()> {
    let standing = match cx.device().profile() {
        Err(Error::Unnamed | Error::Damaged(_)) => Standing::Unnamed,
        Err(Error::Locked) => Standing::Locked,
        Err(error) => return Err(error.into()),
        Ok(profile) => Standing::Ready {
            device: Text(profile.device),
            member: Text(profile.member),
            spaces: cx.slots(None)?.iter().map(|slot| slot.folder().into()).collect(),
            open_to_old_copies: cx
                .slots(None)?
                .iter()
                .filter(|slot| cx.device().has_old_copies(slot.id))
                .map(|slot| slot.folder().into())
                .collect(),
            has_abandoned_keys: cx.device().has_abandoned_keys()?
                || !cx.device().unspent_invites()?.is_empty(),
            leftovers: cx.device().leftovers()?.iter().map(|it| it.folder().into()).collect(),
        },
    };
    let has_unsaved = |session: &Session| {
        let files = session.with_unsaved(session.folder.status());
        files.queued > files.unsaved_deletions()
    };
    let slots =
        if matches!(standing, Standing::Ready { .. }) { cx.slots(None)? } else { Vec::new() };
    let unsaved = slots.iter().filter_map(|it| cx.device().open_session(it.id)).filter(has_unsaved);
    #[cfg(unix)]
    let proxies = cranny_store::proxy_settings().into_iter().collect();
    // The browser chooses its proxy.
    #[cfg(target_family = "wasm")]
    let proxies = Vec::new();
    cx.reply(Reply::About(Box::new(About {
        unsaved: unsaved.map(|session| session.root().into()).collect(),
        has_passphrase: standing != Standing::Unnamed && cx.device().home().has_passphrase()?,
        has_directories: cx.device().home().has_directories(),
        standing,
        is_running: cx.is_running(),
        user_home: cx.env("HOME").map(|home| cx.path(home.as_ref()).into()),
        release: env!("CARGO_PKG_VERSION").into(),
        proxies,
    })));
    Ok(())
}

#[cfg(unix)]
pub async fn subfolders(LocalFolder { folder }: LocalFolder, cx: &Context) -> Result<()> {
    let entries = cx.path(&folder).read_dir().with_context(|| format!("cannot list {folder}"))?;
    let folders = entries.flatten().map(|entry| entry.path()).filter(|path| path.is_dir());
    let mut folders = Vec::from_iter(folders.map(LocalPath::from));
    folders.sort();
    cx.reply(Reply::Subfolders(folders));
    Ok(())
}

#[cfg(unix)]
pub async fn reveal(LocalFolder { folder }: LocalFolder, cx: &Context) -> Result<()> {
    let folder = cx.path(&folder);
    // Opening a file would run whatever its author's choice of name calls for.
    anyhow::ensure!(folder.is_dir(), "{} is no folder on this device", words::path(&folder));
    desktop::open(folder.join("").as_os_str()).context("cannot start the file manager")
}
