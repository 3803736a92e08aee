//! Making a link that opens in a browser.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    links::{Reply, ShareOnWeb},
};
use cranny_device::Session;
use cranny_engine::{Entry, LinkTerms, Selection, Store, StoreErrorKind, Traffic};
use cranny_format::{
    DocPath, Name,
    epoch::StoreSpec,
    snapshot::{LIFE_MAX, WebLink},
};
use cranny_store::{Connector, Presigned, probe};

use super::{
    page,
    share::{is_folder, known_at, require_shown, saved_version},
};
use crate::{
    context::Context,
    failure::{Failure, Kind},
};

pub async fn run(args: ShareOnWeb, cx: &Context) -> Result<()> {
    if !(1..=LIFE_MAX).contains(&args.life.as_secs()) {
        let failure =
            Failure::new(Kind::Usage, "a link for a browser lasts from a second to 90 days");
        return Err(failure.hint("Give --expires a time such as 21d.").into());
    }
    let (session, path) = cx.locate_unsaved(&args.path).await?;
    let path = path.ok_or_else(|| {
        Failure::error("a link cannot show a whole space").hint("Name a file or a folder in it.")
    })?;
    #[cfg(unix)]
    let came = save_mounted(&session, &args.path, &path, cx).await?;
    #[cfg(target_family = "wasm")]
    let came = BTreeSet::new();
    let is_folder = is_folder(&session, &args.path, &path, cx)?;
    let selection = match is_folder {
        true => saved_folder(&session, &args.path, &path, &came, cx).await?,
        false => {
            let version =
                saved_version(&session, &args.path, &path, LinkTerms::default(), cx).await?.version;
            require_shown(&session, &path, version, args.shown.as_deref())?;
            refuse_if_ignored(&session, &path)?;
            session.space.select_file(version)?
        }
    };
    let (page, connector) = (page::of(&session)?, Connector::new());
    let origin = page.origin().ascii_serialization();
    let chosen = choose_store(&session, &connector, &origin, args.with_key);
    let (store, presigns) = cx.showing(|| Progress::TryingStores, chosen).await?;

    let expires = cx.now() + args.life.as_secs();
    let signer = Presigned::new(&connector, &store, expires).filter(|_| presigns);
    if let Some(signer) = &signer {
        require_in_time(signer).await?;
    }
    let permit = |name| signer.as_ref().map(|it| it.permit(name)).unwrap_or_default();
    let shared = cx.retry(|| session.space.share_snapshot(&selection, store.id, expires, &permit));
    let mut link = cx.showing(|| Progress::CopyingForLink, shared).await?;
    let credential = signer.as_ref().map_or(store.credential.clone(), Presigned::public_credential);
    link.stores = vec![StoreSpec { credential, ..store.clone() }];
    let link = WebLink { permit: permit(link.key.pass().name), link, expires };
    cx.reply(Reply::SharedOnWeb {
        link: format!("{page}#{link}"),
        path: Text::of(&path),
        files: is_folder.then(|| selection.count()),
        expires,
        credential_for: signer.is_none().then(|| Text::of(&store.url)),
    });
    Ok(())
}

/// Says which links a store's credential has made.
pub fn name_those_to_share_again(session: &Session, store: &StoreSpec, cx: &Context) {
    let links = session.space.links_on(store.id).into_iter();
    let paths = BTreeSet::from_iter(links.filter_map(|(link, _)| link.snapshot.and(link.path)));
    if !paths.is_empty() {
        cx.reply(Reply::ShareAgain(paths.iter().map(Text::of).collect()));
    }
}

/// Fails if by the store's clock the link would have expired already.
async fn require_in_time(signer: &Presigned) -> Result<(), Failure> {
    let name = Name(rand::random());
    let holder = signer.clone().holding([(name, signer.permit(name))].into());
    match holder.get(name, 0, Traffic::Control).await {
        Err(error) if error.kind == StoreErrorKind::Refused => {
            Err(Failure::error("by the store's clock, the link would have expired already")
                .hint("Check this computer's clock, or give --expires more time."))
        }
        _ => Ok(()),
    }
}

/// The space keeps an ignored file that the user has deleted, or has never been shown.
fn refuse_if_ignored(session: &Session, path: &DocPath) -> Result<()> {
    if !session.folder.keeps_back(path, false)? {
        return Ok(());
    }
    Err(Failure::error(format!("this device ignores {path}, but the link would show the space's"))
        .hint("Nothing was shared. Lift the rule and look at it, or share another folder.")
        .into())
}

/// Saves a mount's changes at or below a path, and gives what colleagues have saved there meanwhile.
#[cfg(unix)]
async fn save_mounted(
    session: &Session,
    typed: &Path,
    path: &DocPath,
    cx: &Context,
) -> Result<BTreeSet<DocPath>> {
    let (space, within) = (&session.space, Some(path.clone()));
    if !session.mount.has_unsaved(&within)? {
        return Ok(BTreeSet::new());
    }
    let before = space.entries(Some(path)).map(|it| it.map(|it| it.version.id));
    let before = before.collect::<Result<BTreeSet<_>, _>>()?;
    cx.save_mounted(session, typed, &within).await?;
    let mut came = space.entries(Some(path)).collect::<Result<Vec<_>, _>>()?;
    came.retain(|it| it.author != space.device() && !before.contains(&it.version.id));
    Ok(came.into_iter().map(|it| it.path).collect())
}

/// Saves a folder, and selects its files if they are what the user last saw. She has seen none that `came`.
async fn saved_folder(
    session: &Session,
    typed: &Path,
    path: &DocPath,
    came: &BTreeSet<DocPath>,
    cx: &Context,
) -> Result<Selection> {
    let (space, folder) = (&session.space, &session.folder);
    let entries = || space.entries(Some(path)).collect::<Result<Vec<Entry>, _>>();
    let mut seen = BTreeSet::new();
    let mut paths = BTreeSet::new();
    #[cfg(unix)]
    if folder.has_directory() {
        paths.extend(folder.changed_within(path).await?);
    }
    paths.extend(entries()?.into_iter().map(|it| it.path));
    for path in paths {
        seen.insert((known_at(session, typed, &path, cx).await?.hash, path));
    }
    cx.showing(|| Progress::SavingChanges, cx.retry(|| folder.sync_within(Some(path)))).await?;
    if folder.status().held_deletions > 0 {
        let failure =
            Failure::error("some deletions are held, and the link could show those files");
        return Err(failure.hint("Nothing was shared. `cranny deletions` settles them.").into());
    }
    let (mut entries, mut hidden) = (entries()?, BTreeSet::new());
    entries.retain(|it| hidden_part(path, &it.path).map(|part| hidden.insert(part)).is_none());
    if !hidden.is_empty() {
        cx.reply(Reply::HiddenLeftOut(hidden.iter().map(Text::of).collect()));
    }
    for Entry { path, file, .. } in entries.iter().filter(|it| it.file.is_some()) {
        refuse_if_ignored(session, path)?;
        // The stored version may hold the very words that the user has just taken out.
        if folder.has_unsaved_file(path)? {
            let failure = Failure::error(format!(
                "this device's {path} is not saved, and the space's may be older"
            ));
            return Err(failure
                .hint("It is held, skipped, ignored or still being written. Nothing was shared.")
                .into());
        }
        if came.contains(path) || !seen.contains(&(file.map(|file| file.hash), path.clone())) {
            let failure = Failure::error(format!("{path} has only just arrived or changed"));
            return Err(failure
                .hint("Nothing was shared. Look at the folder, and share it again.")
                .into());
        }
    }
    Ok(space.select_folder(path, entries)?)
}

/// The outermost hidden file or folder on the way from `folder` to `path`. No file manager shows it.
fn hidden_part(folder: &DocPath, path: &DocPath) -> Option<DocPath> {
    let way = std::iter::successors(Some(path.clone()), DocPath::parent);
    way.take_while(|it| it != folder).filter(|it| it.file_name().starts_with('.')).last()
}

/// The best store that a page from `origin` can read, and whether it presigns.
async fn choose_store(
    session: &Session,
    connector: &Connector,
    origin: &str,
    with_key: bool,
) -> Result<(StoreSpec, bool), Failure> {
    let (mut keyed, mut outage) = (None, None);
    for store in session.space.stores_for_links() {
        match session.space.may_hand_out(&store).await {
            Ok(true) => {}
            unfit => {
                outage = unfit.err().map(|it| Failure::from(anyhow::Error::from(it))).or(outage);
                continue;
            }
        }
        match probe::try_browsers(connector, &store, origin).await {
            Ok(found) if found.reads && found.presigns => return Ok((store, true)),
            Ok(found) if found.reads => keyed = keyed.or(Some(store)),
            Ok(_) => {}
            Err(error) => outage = Some(error.into()),
        }
    }
    match (keyed, outage) {
        (_, Some(error)) => Err(error),
        (Some(store), _) if with_key => Ok((store, false)),
        (Some(store), _) => Err(Failure::error(format!(
            "{} cannot presign, so the link would hold its credential",
            store.url
        ))
        .hint("Add a store that can, or allow that with --with-key.")),
        (None, _) => {
            Err(Failure::error("this space has no store from which a browser can open a link")
                .hint(
                    "It takes one that lets browsers in, and whose credential can neither list nor \
             undelete. `cranny store check FOLDER` says what each lacks.",
                ))
        }
    }
}
