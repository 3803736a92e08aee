use std::path::Path;

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Text,
    spaces::{CheckKit, IF_REFUSED, Recover, Reply},
};
use cranny_device::{Session, resolve};
use cranny_engine::{Error, Recovery, StoreErrorKind};
use cranny_folder::Selection;
use cranny_format::{code::Kit, epoch::StoreSpec};
use futures::future::OptionFuture;
use parking_lot::Mutex;

use crate::{
    codes,
    context::Context,
    describe,
    failure::{Failure, Kind},
    passes::{check_in_step, progress},
};

const IF_GONE: &str = "If that store is gone for good, run `cranny recover` in a terminal, with no \
                       --timeout, and say so when it asks.";

/// A store's URL, and how it fails.
type Outage = (String, StoreErrorKind);

/// The store for want of which the last attempt with a kit failed, and that kit's homes.
#[derive(Default)]
struct Obstacle(Mutex<Option<(Outage, Vec<StoreSpec>)>>);

impl Obstacle {
    fn note<T>(&self, kit: &Kit, outcome: cranny_device::Result<T>) -> cranny_device::Result<T> {
        let outage = outcome.as_ref().err().and_then(unreachable_store);
        *self.0.lock() = outage.map(|it| (it, kit.signpost.homes.clone()));
        outcome
    }

    fn take(&self) -> Option<Outage> {
        self.0.lock().take().map(|(outage, _)| outage)
    }

    /// Finishes once that store has been silent for too long, or else every home has. A silent majority is no
    /// reason to give up: the space may have left those stores since.
    async fn silence(&self, kit: &Kit, destroyed: &[String], cx: &Context) -> cranny_device::Error {
        let needed = || match &*self.0.lock() {
            Some(((url, _), homes)) if *homes == kit.signpost.homes => {
                vec![url.clone()]
            }
            _ => {
                let all = kit.signpost.homes.iter().map(|home| home.url.clone());
                all.filter(|url| !destroyed.contains(url)).collect()
            }
        };
        cx.silence_of(needed).await
    }

    /// Makes one attempt with a kit, within the timeout.
    async fn attempt<T>(
        &self,
        kit: &Kit,
        work: impl Future<Output = cranny_device::Result<T>>,
        cx: &Context,
    ) -> Option<cranny_device::Result<T>> {
        tokio::select! {
            biased;
            outcome = cx.within(work) => Some(self.note(kit, outcome?)),
            error = self.silence(kit, &[], cx) => Some(Err(error)),
        }
    }

    /// [`Context::retry`], for stores that no space of this device need have.
    async fn retry<T, F: Future<Output = cranny_device::Result<T>>>(
        &self,
        kit: &Kit,
        destroyed: &[String],
        attempt: impl Fn() -> F,
        cx: &Context,
    ) -> Result<T, Failure> {
        tokio::select! {
            biased;
            outcome = cx.retry(|| async { self.note(kit, attempt().await) }) => outcome,
            error = self.silence(kit, destroyed, cx) => Ok(self.note(kit, Err(error))?),
        }
    }
}

pub async fn run(args: Recover, cx: &Context) -> Result<()> {
    let only = super::join::kept_paths(args.keep)?;
    let obstacle = &Obstacle::default();
    let kit = read_kit(&args.kit_file, obstacle, cx).await?;
    let folder = cx.path(&args.folder);
    super::store::check_folder_for(&folder, &kit.signpost.homes, cx)?;
    let inside = resolve(&folder)?;
    let is_inside = resolve(&cx.path(&args.kit_file)).is_ok_and(|kit| kit.starts_with(inside));
    if is_inside && args.kit_file.as_os_str() != "-" {
        let failure = Failure::error("a kit in a synced folder would go to everyone there");
        return Err(failure.hint("Move its file out of the folder first.").into());
    }
    if let Some(session) = awaiting_answers(&kit, &folder, cx).await {
        return finish(&session, cx).await;
    }
    cx.confirm_adoption(&folder, kit.signpost.space).await?;
    let selection = match only {
        Some(paths) => Selection::only(paths),
        None if cx.will_ask() && !cx.is_told_yes(Confirmation::FetchAll).await? => {
            Selection::names_only()
        }
        None => Selection::all(),
    };
    let hears_every_home = args.used_before || may_miss_an_earlier_use(&kit, obstacle, cx).await?;
    let recovery = Recovery {
        hears_every_home,
        questions_admins: !cx.has_yes_to_all(),
        ..Recovery::default()
    };
    let earlier_start = cx.device().begin_recovery(kit.signpost.space)?;
    let session = enter(&kit, &folder, &selection, recovery, obstacle, cx).await?;
    if cx.device().end_recovery(&session, earlier_start)? {
        cx.reply(Reply::EarlierTryRevoked);
    }
    finish(&session, cx).await
}

/// The space at `folder`, if its recovery was stopped before each other admin was kept or revoked.
async fn awaiting_answers(kit: &Kit, folder: &Path, cx: &Context) -> Option<Session> {
    let slot = cx.device().slot_of(folder).ok();
    let slot = slot.filter(|it| it.space() == Some(kit.signpost.space))?;
    // Whatever fails here fails a new recovery too, or is mended by it.
    let session = cx.within(cx.device().session(slot.id)).await?.ok()?;
    cx.within(session.space.refresh()).await?.ok()?;
    let is_open = |(_, witness)| cx.will_ask() || witness == session.space.device();
    session.space.questioned_devices().into_iter().any(is_open).then_some(session)
}

/// All that follows the device's entry.
async fn finish(session: &Session, cx: &Context) -> Result<()> {
    super::store::check_logins(session, cx).await?;
    // Only the logs show its owner's other entries, whose cards must hear of it. The rest can take hours.
    cx.showing(|| progress(session), cx.within(session.space.read_saved())).await;
    super::card::own::cover(session, cx).await;
    review_admins(session, cx).await?;
    let fetched = cx.retry(|| session.folder.sync());
    let tell_operator = || super::org::member::tell_of_recovery(session, cx);
    let (synced, _) = futures::join!(cx.showing(|| progress(session), fetched), tell_operator());
    // The first reading may have failed.
    super::card::own::cover(session, cx).await;
    let synced = synced
        .map_err(|failure| failure.hint("Run `cranny sync` to finish."))
        .map(|files| check_in_step(session, &files));
    let is_whole = matches!(synced, Ok(Ok(())));
    cx.reply(Reply::Recovered { folder: session.root().into(), is_whole });
    let in_step = synced?;
    if session.has_unfinished_revocation() {
        cx.reply(Reply::CarryingOnRevocation);
        let carried = cx.retry(|| cx.device().carry_on_revocations(session));
        let carried = cx.showing(|| progress(session), carried).await;
        carried.map_err(|failure| failure.hint("Run `cranny sync` to finish the revocation."))?;
    }
    super::store::shed_shared(cx).await?;
    // The first try may have failed, or have come before the space was read.
    tell_operator().await?;
    Ok(in_step?)
}

/// Asks whether the kit has been used, if a recovery could go on without a home that may know of that.
async fn may_miss_an_earlier_use(kit: &Kit, obstacle: &Obstacle, cx: &Context) -> Result<bool> {
    if !cx.will_ask() {
        return Ok(false);
    }
    let looked = obstacle.attempt(kit, cx.device().kits_unheard_home(kit), cx);
    // Whatever fails here fails the recovery too, which says why.
    let Some(Ok(Some(url))) = cx.showing(|| Progress::TryingKitsStores, looked).await else {
        return Ok(false);
    };
    let question = Confirmation::FirstUseOfKit { unheard: Text(url) };
    Ok(!cx.is_told_yes(question).await?)
}

/// Asks which of the other admins stay, and cuts the rest off before anything is saved.
async fn review_admins(session: &Session, cx: &Context) -> Result<()> {
    if cx.has_yes_to_all() {
        session.space.waive_own_questions(|_| true)?;
    }
    let mut going = Vec::new();
    for admin in session.other_admins().iter().filter(|_| cx.will_ask()) {
        cx.reply_once(Reply::OtherAdmins);
        let question =
            Confirmation::AdminStays(Box::new(describe::dated_device(admin, &session.space)));
        match cx.is_told_yes(question).await? {
            true => session.space.waive_own_questions(|id| id == admin.id)?,
            false => going.push(admin.id),
        }
    }
    if !going.is_empty()
        && let Err(error) = super::revoke::cut_off(&going, session.root(), cx).await
    {
        cx.reply(Reply::AdminsNotCutOff(Failure::from(error).0));
    }
    Ok(())
}

async fn read_kit(file: &Path, obstacle: &Obstacle, cx: &Context) -> Result<Kit> {
    let text = cx.read_text(file).await?;
    let kits = Kit::read_all(&text).map_err(|error| codes::refusal("kit", &text, error))?;
    cx.check_proxy()?;
    Ok(choose(&kits, obstacle, cx).await.clone())
}

/// The latest of [`Kit::read_all`], unless its stores have no trace of it and an earlier one leads somewhere,
/// as after a restore. An outage is no reason to go back.
async fn choose<'a>(kits: &'a [Kit], obstacle: &Obstacle, cx: &Context) -> &'a Kit {
    let (likeliest, last, earlier) = (&kits[0], &kits[1], &kits[2..]);
    let tried = |kit| obstacle.attempt(kit, cx.device().try_kit(kit), cx);
    // With one of two homes silent, each later step would wait it out before the recovery failed.
    if (likeliest != last || likeliest.signpost.homes.len() == 2)
        && let Some(Ok(missing)) =
            obstacle.attempt(likeliest, cx.device().kits_missing_home(likeliest), cx).await
    {
        let _ = obstacle.note(likeliest, missing.map_or(Ok(()), Err));
        return likeliest;
    }
    let is_traceless = !earlier.is_empty()
        && matches!(tried(last).await, Some(Err(cranny_device::Error::Engine(it))) if it == Error::no_trace());
    for kit in earlier.iter().filter(|_| is_traceless) {
        if matches!(tried(kit).await, Some(Ok(_))) {
            cx.reply(Reply::EarlierSignpost);
            return kit;
        }
    }
    last
}

/// Recovers, and asks of each store that holds that up whether it is gone for good. No option answers
/// that: it cannot be undone, and the command line names no store.
async fn enter(
    kit: &Kit,
    folder: &Path,
    selection: &Selection,
    mut recovery: Recovery,
    obstacle: &Obstacle,
    cx: &Context,
) -> Result<Session> {
    loop {
        let attempt =
            || cx.device().recover_only(kit.clone(), folder, selection.clone(), &recovery);
        let entered = obstacle.retry(kit, &recovery.destroyed, attempt, cx);
        let entered = super::errands::replacing_entry(folder, entered, cx);
        let failure = match cx.showing(|| Progress::Recovering, entered).await {
            Ok(session) => return Ok(session),
            Err(failure) => if_outdated(failure),
        };
        let leaves_a_home = |(url, _): &(String, _)| {
            kit.signpost
                .homes
                .iter()
                .any(|home| home.url != *url && !recovery.destroyed.contains(&home.url))
        };
        let Some((url, kind)) = obstacle.take().filter(leaves_a_home) else {
            return Err(failure.into());
        };
        let refuses = kind == StoreErrorKind::Refused;
        let failure = if refuses { failure.and_hint(IF_REFUSED.into()) } else { failure };
        let question = Confirmation::RecoverWithout { url: Text::of(&url), refuses };
        if cx.timeout().is_some() || !cx.is_told_yes(question).await? {
            return Err(failure.and_hint(IF_GONE.into()).into());
        }
        recovery.destroyed.push(url);
    }
}

fn unreachable_store(error: &cranny_device::Error) -> Option<(String, StoreErrorKind)> {
    match error {
        cranny_device::Error::Engine(Error::Unavailable { url, cause })
            if matches!(
                cause.kind,
                StoreErrorKind::Unreachable | StoreErrorKind::Refused | StoreErrorKind::Rejected
            ) =>
        {
            Some((url.clone(), cause.kind))
        }
        _ => None,
    }
}

pub async fn check(args: CheckKit, cx: &Context) -> Result<()> {
    let obstacle = &Obstacle::default();
    let kit = &read_kit(&args.kit_file, obstacle, cx).await?;
    // The kit may be sound without the store that a recovery would need.
    obstacle.take();
    // A device that is in the space can also tell whether the kit keeps up with it.
    let slot = cx
        .slots(None)
        .unwrap_or_default()
        .into_iter()
        .find(|it| it.space() == Some(kit.signpost.space));
    if let Some(folder) = &args.folder
        && cx.whole_slot(folder)?.space() != Some(kit.signpost.space)
    {
        let failure =
            Failure::error(format!("that is another space's kit, and would not restore {folder}"));
        return Err(failure.hint("Each space has a kit of its own.").into());
    }
    let session =
        OptionFuture::from(slot.as_ref().map(|slot| cx.current(slot))).await.transpose()?;
    let present = session.as_ref().map(|it| it.space.status().epoch);
    let tried = obstacle.retry(kit, &[], || cx.device().try_kit(kit), cx);
    let reached = cx.showing(|| Progress::TryingKit, tried).await.map_err(if_outdated)?;
    session.map(|it| it.note_kit(true)).transpose()?;
    if reached < present {
        return Err(Failure::error("the kit does not lead to the space's present keys")
            .hint("Run `cranny signpost FOLDER`, and put what it prints after the kit.")
            .into());
    }
    let homes = obstacle.retry(kit, &[], || cx.device().try_kits_homes(kit), cx);
    cx.showing(|| Progress::TryingKitsStores, homes).await.map_err(|failure| {
        failure.and_hint(format!(
            "The kit is sound, but a recovery would wait for that store. {IF_GONE}"
        ))
    })?;
    let has_logins = cx.device().own_credentials().is_ok_and(|it| !it.is_empty());
    let needs_login = has_logins
        && !matches!(cx.within(cx.device().try_kit_alone(kit)).await, Some(Ok(it)) if it >= reached);
    cx.reply(Reply::KitWorks { folder: slot.map(|slot| slot.folder().into()), needs_login });
    if !needs_login {
        return Ok(());
    }
    Err(Failure::error("the kit got in only with this device's own login")
        .hint(
            "If the shared credential has changed, put the latest `cranny signpost` after the kit. \
             Otherwise keep a login with it: a new device needs `cranny store login URL` first.",
        )
        .into())
}

fn if_outdated(failure: Failure) -> Failure {
    if failure.kind != Kind::Unfinished {
        return failure;
    }
    failure.and_hint(
        "If the stores or their credentials have changed, put the latest signpost after the kit."
            .into(),
    )
}
