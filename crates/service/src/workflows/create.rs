use std::{
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use cranny_api::{
    Progress, org,
    spaces::{Create, LEASE_MIN, Reply},
};
use cranny_device::{Device, resolve};
use cranny_engine::NewSpace;
use cranny_format::{code::Kit, epoch::StoreSpec, limits::LEASE_MAX};
use cranny_platform::files;
use cranny_store::probe;
use tempfile::NamedTempFile;

use super::store::typed_store_for;
use crate::{
    context::Context,
    describe,
    failure::{Failure, Kind},
    passes, words,
};

/// What a new space is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Files,
    Office,
}

pub async fn run(args: Create, cx: &Context) -> Result<()> {
    make(args, Purpose::Files, cx).await?;
    if !cx.is_running() {
        cx.reply(Reply::NothingSavesYet);
    }
    Ok(())
}

/// Returns once the user has the kit.
pub async fn make(args: Create, purpose: Purpose, cx: &Context) -> Result<()> {
    if args.lease.is_some_and(|lease| !(LEASE_MIN..=LEASE_MAX).contains(&lease)) {
        return Err(Failure::new(
            Kind::Usage,
            format!("a lease lasts {LEASE_MIN:?} to {LEASE_MAX:?}"),
        )
        .into());
    }
    let folder = cx.path(&args.folder);
    cx.device().check_unused(&folder)?;
    let kit_file = args.kit_file.map(|file| KitFile::reserve(&file, &folder, cx)).transpose()?;
    let specs: Vec<StoreSpec> =
        args.stores.iter().map(|url| typed_store_for(&folder, url, cx)).collect::<Result<_>>()?;
    let declared = Vec::from_iter(specs.iter().filter(|it| it.can_undelete).map(|it| it.id));
    let connector = cranny_store::Connector::new();
    let in_use = super::store::stores_in_use(cx).await?;
    let probed = probe::prepare(&connector, specs, &in_use, args.staleness);
    let reports = cx
        .showing(|| Progress::TryingStores, probed)
        .await
        .map_err(|error| Failure::from(error).hint("No space was created."))?;
    for report in reports.iter().filter(|report| report.needs_attention()) {
        cx.reply(cranny_api::stores::Reply::NeedsAttention(describe::trial(report)));
    }
    let lease = args.lease.unwrap_or_else(|| probe::lease_for(&reports));
    let staleness = reports.iter().map(|report| report.spec.staleness).max().unwrap_or_default();
    let stores = Vec::from_iter(reports.into_iter().map(|report| report.spec));
    if purpose == Purpose::Office {
        Device::check_suit_an_organisation(&stores)?;
    }
    let new = NewSpace { stores, lease, history: args.history };
    let creating = cx.retry(|| cx.device().create(&folder, new.clone()));
    let (session, kit) = match staleness.is_zero() {
        true => creating.await?,
        false => cx.showing(|| passes::stale_stores(staleness), creating).await?,
    };
    // This may be dropped or killed while it waits for the user.
    session.note_kit(false)?;
    if purpose == Purpose::Office
        && let Err(failure) = cx.retry(|| cx.device().found_office(&session, &kit)).await
    {
        cx.device().forget(session.slot).await?;
        return Err(failure.hint("No office was created.").into());
    }
    cx.reply(Reply::Created(session.root().into()));
    let shown = kit_file.is_none().then(|| kit.to_string());
    match (purpose, shown) {
        (Purpose::Office, kit) => {
            cx.reply(org::Reply::Founded { org: session.space.id().to_string(), kit })
        }
        (Purpose::Files, kit) => kit.into_iter().for_each(|kit| cx.reply(Reply::Kit(kit))),
    }
    let handed = match kit_file {
        Some(file) => file.write(&kit, cx),
        None => cx.let_output_drain().await,
    };
    if let Err(error) = handed {
        // The kit cannot be shown later, and a space without one is a trap.
        cx.device().forget(session.slot).await?;
        let failure = Failure::error(format!("cannot hand over the recovery kit: {error:#}"));
        return Err(failure.hint("No space was created.").into());
    }
    session.note_kit(true)?;
    cx.reply(Reply::KitHandedOver);
    declared.into_iter().try_for_each(|store| session.space.declare_undelete(store))?;
    super::store::warn_unless_told(&session, cx).await;
    super::card::own::cover(&session, cx).await;
    if args.staleness.is_none() && !staleness.is_zero() {
        cx.reply(cranny_api::stores::Reply::SlowsSpace { staleness });
    }
    Ok(())
}

/// A file that is to hold the kit. It has a temporary name until it does.
struct KitFile {
    path: PathBuf,
    draft: NamedTempFile,
}

impl KitFile {
    fn reserve(typed: &Path, folder: &Path, cx: &Context) -> Result<Self> {
        let path = resolve(&cx.path(typed))?;
        if path.starts_with(resolve(folder)?) || cx.device().slot_of(&path).is_ok() {
            let failure = Failure::error("a kit in a synced folder would go to everyone there");
            return Err(failure.hint("Choose a place outside your spaces.").into());
        }
        anyhow::ensure!(!path.exists(), "{typed:?} exists, and may hold another space's kit");
        let draft = NamedTempFile::with_prefix_in(".cranny-kit-", path.parent().unwrap_or(&path));
        Ok(Self { draft: draft.with_context(|| format!("cannot write {typed:?}"))?, path })
    }

    fn write(mut self, kit: &Kit, cx: &Context) -> Result<()> {
        writeln!(self.draft, "{}", words::for_paper(&kit.to_string()))?;
        self.draft.as_file().sync_all()?;
        self.draft.persist_noclobber(&self.path)?;
        files::sync_dir(self.path.parent().unwrap_or(&self.path))?;
        cx.reply(Reply::KitFile(self.path.into()));
        Ok(())
    }
}
