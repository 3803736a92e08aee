use anyhow::Result;
use cranny_api::{
    Text,
    mount::{Change, Mount, Mounted, Pin, Reply, Salvage, Unmount},
};
use cranny_device::{Session, Slot, resolve};
use cranny_format::{code::Kit, keys::DeviceKeys};
use cranny_mount::{CACHE_BYTES_MIN, Places, Salvaged, Withdrawal};

use crate::{
    codes,
    context::Context,
    failure::{Failure, Kind},
    words,
};

pub async fn mount(args: Mount, cx: &Context) -> Result<()> {
    if args.cache_bytes.is_some_and(|bytes| bytes < CACHE_BYTES_MIN) {
        let why = format!("give a cache of at least {}", words::size(CACHE_BYTES_MIN));
        return Err(Failure::new(Kind::Usage, why).into());
    }
    cx.whole_slot(&args.folder)?;
    if !cx.is_running() {
        let failure = Failure::error("a mount needs `cranny run`, which is not running");
        return Err(failure.hint("Start it, or see `cranny service`.").into());
    }
    if !cx.shared().settings.is_daemon {
        let why =
            "`cranny run` is inside another command's process, whose end would close the mount";
        return Err(Failure::unfinished(why).hint("Try again once that command has ended.").into());
    }
    let session = cx.whole_session(&args.folder).await?;
    cranny_mount::Mount::clear_dead(&cx.path(&args.dir))?;
    let dir = resolve(&cx.path(&args.dir))?;
    cx.device().check_mount_point(&dir, session.slot)?;
    cx.catch_up(&session).await?;
    cx.retry(|| session.mount.attach(dir.clone(), args.cache_bytes, args.offline_for)).await?;
    tell_of(&session, cx);
    let selection = session.folder.selection();
    let follows = selection.by_default() || selection.rules().any(|(_, is_kept)| is_kept);
    if follows || session.folder.status().files > 0 {
        cx.reply(Reply::KeepsPlainText(session.root().into()));
    }
    Ok(())
}

pub async fn unmount(Unmount { dir: typed, force }: Unmount, cx: &Context) -> Result<()> {
    let was_dead = cranny_mount::Mount::clear_dead(&cx.path(&typed))?;
    let (dir, mut failures) = (resolve(&cx.path(&typed))?, Vec::new());
    let mut slots = cx.slots(None)?;
    slots.sort_by_key(|slot| cx.device().open_session(slot.id).is_none());
    // Only a space's own database says where it is mounted.
    for slot in slots.iter().filter(|slot| slot.is_in_use()) {
        match cx.open(slot).await {
            Ok(session) if session.mount.dir().as_ref() == Some(&dir) => {
                let detached = session.mount.detach(force).await;
                detached.map_err(|error| match error.is_waiting() {
                    true => Failure::from(&error).hint("Close it, or add --force."),
                    false => Failure::from(&error),
                })?;
                cx.reply(Reply::Unmounted(dir.into()));
                return Ok(());
            }
            opened => failures.extend(opened.err()),
        }
    }
    let unknown = || Failure::error(format!("no space is mounted at {}", words::path(&dir)));
    match Failure::worst(failures) {
        None if was_dead => cx.reply(Reply::Unmounted(dir.into())),
        failure => {
            Err(failure.unwrap_or_else(|| unknown().hint("`cranny status` lists the mounts.")))?
        }
    }
    Ok(())
}

pub async fn pin(Pin { path: typed, is_pinned }: Pin, cx: &Context) -> Result<()> {
    let (session, path) = cx.locate(&typed).await?;
    if is_pinned {
        cx.catch_up(&session).await?;
        if let Some(path) = &path
            && !session.has_anything_at(path)?
        {
            return Err(Failure::error(format!("the space has nothing at {typed}")).into());
        }
        cx.retry(|| session.mount.pin(path.clone())).await?;
    } else {
        session.mount.unpin(path).await?;
    }
    tell_of(&session, cx);
    Ok(())
}

pub async fn salvage(args: Salvage, cx: &Context) -> Result<()> {
    let text = cx.read_text(&args.kit_file).await?;
    let kits = Kit::read_all(&text).map_err(|error| codes::refusal("kit", &text, error))?;
    let (old_home, into) = (cx.path(&args.old_home), resolve(&cx.path(&args.into))?);
    let (device, keys, place) =
        (cx.device().clone(), DeviceKeys::new(kits[0].secret.clone()), into.clone());
    let salvaged = tokio::task::spawn_blocking(move || device.salvage(&old_home, &keys, &place));
    let (mut files, mut failed) = (0, 0);
    for (path, outcome) in salvaged.await?? {
        files += u64::from(matches!(outcome, Salvaged::File(_)));
        failed += u64::from(matches!(outcome, Salvaged::Failed(_)));
        let change = match outcome {
            Salvaged::File(size) => Change::File(size),
            Salvaged::Folder => Change::Folder,
            Salvaged::Moved => Change::Moved,
            Salvaged::Removed => Change::Removed,
            Salvaged::Failed(why) => Change::Failed(Text(why)),
        };
        cx.reply(Reply::Salvaged { path: Text::of(path), change });
    }
    cx.reply(Reply::SalvageDone { files, into: into.into() });
    if failed > 0 {
        let failure =
            Failure::error(format!("{} could not be written", words::count(failed, "file")));
        return Err(failure
            .hint("The old home is unchanged. Mend the cause, and try again.")
            .into());
    }
    Ok(())
}

/// Says how a space is mounted, if it is.
fn tell_of(session: &Session, cx: &Context) {
    let Some(it) = session.mount.status() else { return };
    cx.reply(Reply::Mounted(Mounted {
        folder: session.root().into(),
        dir: it.dir.into(),
        is_mounted: it.is_mounted,
        cached_bytes: it.cached_bytes,
        cache_limit: it.cache_limit,
        offline_for: it.offline_for,
        pins: it.pins.into_iter().map(|pin| pin.map(Text::of).unwrap_or_default()).collect(),
        pinned_bytes: it.pinned.bytes,
        has_pinned: it.has_pinned,
    }));
}

/// The part of `status` about these spaces' mounts, and about changes that no open space can save.
pub fn report(slots: &[Slot], cx: &Context) -> Result<()> {
    let (device, home) = (cx.device(), cx.device().home());
    let open =
        |slot: &Slot| device.open_session(slot.id).filter(|it| it.space.check_running().is_ok());
    slots.iter().filter_map(open).for_each(|session| tell_of(&session, cx));
    let saving = Vec::from_iter(
        device.slots()?.iter().filter_map(open).map(|it| home.mount_places(it.slot)),
    );
    for spool in Places::unsaved_in(home.dir()) {
        if !saving.iter().any(|places| places.owns(&spool)) {
            cx.reply(Reply::Unsaved { home: home.dir().into(), spool: spool.into() });
        }
    }
    Ok(())
}

/// Saves the changes of a space's mount, and fails if any is left.
pub async fn save(slot: &Slot, session: &Session, cx: &Context) -> Result<(), Failure> {
    cx.retry(|| session.mount.sync()).await?;
    if let Some(it) = session.mount.skipped().map_err(|it| Failure::from(&it))?.first() {
        let why = format!(
            "only the mount of {} has {:?}: {}",
            words::path(slot.folder()),
            it.path,
            it.reason
        );
        let hint = "Nothing was removed. Do that, or move the file off this device. `cranny status` lists all such.";
        return Err(Failure::error(why).hint(hint));
    }
    check_saved(slot, cx)
}

/// Keeps programs from the mount of a space that is about to be left, and then fails unless all their
/// changes are saved. The mount is back once the result is dropped, if the space is still here.
pub async fn withdraw(
    slot: &Slot,
    is_offline: bool,
    cx: &Context,
) -> Result<Option<Withdrawal>, Failure> {
    let Some(session) = cx.device().open_session(slot.id) else {
        return check_saved(slot, cx).map(|()| None);
    };
    let check = || async {
        if is_offline { check_saved(slot, cx) } else { save(slot, &session, cx).await }
    };
    // A refusal now leaves open files as they are.
    check().await?;
    let withdrawal = cx.retry(|| session.mount.withdraw()).await?;
    check().await.map(|()| Some(withdrawal))
}

/// Fails if leaving a space would leave changes behind that only `salvage` can open.
pub fn check_saved(slot: &Slot, cx: &Context) -> Result<(), Failure> {
    if !cx.device().home().mount_places(slot.id).has_unsaved() {
        return Ok(());
    }
    let why = format!("the mount of {} has changes that no store has", words::path(slot.folder()));
    Err(Failure::unfinished(why).hint(
        "Nothing was removed. Run `cranny sync` first. With --force, only `cranny salvage` can open them.",
    ))
}
