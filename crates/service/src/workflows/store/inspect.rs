//! What stores can promise, and how a space's stores stand.

use std::time::Duration;

use anyhow::Result;
use cranny_api::{
    Confirmation, Progress, Text,
    stores::{CheckStores, Job, ListStores, Listed, Reply},
};
use cranny_engine::Space;
use cranny_format::epoch::{StoreSpec, StoreState};
use cranny_store::{
    Connector,
    probe::{self, Flaw, Report},
};
use futures::future::join_all;

use super::{Age, carry_out, try_stores, typed_store};
use crate::{context::Context, describe, failure::Failure, words};

pub async fn check(args: CheckStores, cx: &Context) -> Result<()> {
    let mut others = Vec::from_iter(&args.urls);
    for folder in args.folders.iter().filter(|_| !args.urls.is_empty()) {
        let stores = active_stores(&cx.session(folder).await?.space);
        others.retain(|url| stores.iter().all(|store| store.url != **url));
    }
    let stores = others.into_iter().map(|url| Ok((typed_store(url, cx)?, args.staleness)));
    let outcomes = try_fully(stores.collect::<Result<Vec<_>>>()?, Age::MayBeNew, cx).await?;
    let mut failures: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
    for folder in &args.folders {
        failures.extend(check_space(folder, &args.urls, args.staleness, cx).await?);
    }
    let Some(worst) = Failure::worst(failures.clone()) else { return Ok(()) };
    for other in failures.iter().filter(|other| other.message != worst.message) {
        cx.reply(Reply::AlsoFailed(other.0.clone()));
    }
    Err(worst.into())
}

/// Tries stores as a device and as a browser would, and tells what it finds.
async fn try_fully(
    stores: Vec<(StoreSpec, Option<Duration>)>,
    age: Age,
    cx: &Context,
) -> Result<Vec<Result<Report, Failure>>> {
    let (mut outcomes, connector) = (try_stores(stores, age, cx).await?, Connector::new());
    let trials = Vec::from_iter(outcomes.iter_mut().flatten().map(|report| async {
        report.browsers =
            probe::try_browsers(&connector, &report.spec, probe::ANY_ORIGIN).await.ok();
    }));
    cx.showing(|| Progress::TryingStores, join_all(trials)).await;
    outcomes.iter().flatten().for_each(|report| cx.reply(Reply::Tried(describe::trial(report))));
    Ok(outcomes)
}

fn active_stores(space: &Space) -> Vec<StoreSpec> {
    space.stores().into_iter().filter(|store| store.state == StoreState::Active).collect()
}

/// Refuses a bound that was given for a whole space, and would lower that of a store unlike the others.
/// A probe cannot show that safe, since some stores are late only now and then.
fn refuse_one_bound_for_all(tried: &[(&StoreSpec, Option<&Report>)]) -> Result<()> {
    let is_fresh = |report: &Option<&Report>| report.is_some_and(|it| it.is_consistent);
    // The bound may be meant for one that could not be tried.
    let has_fresh = tried.iter().any(|(_, report)| report.is_none() || is_fresh(report));
    let doubtful = tried.iter().find(|(old, report)| {
        report.is_some_and(|it| it.spec.staleness < old.staleness)
            && !is_fresh(report)
            && (old.content_only || has_fresh)
    });
    let Some((store, _)) = doubtful else { return Ok(()) };
    let (url, bound) = (words::safe(&store.url), store.staleness.as_secs());
    let message = format!(
        "--staleness would also lower the bound of {url}, which may be up to {bound} s late. Nothing was changed"
    );
    let hint = "Name the stores that it is meant for, as `cranny store list` shows them: \
                `cranny store check FOLDER URL --staleness T`.";
    Err(Failure::error(message).hint(hint).into())
}

/// Tries a space's stores. A `staleness` is for those that are `named`, or for all if none is.
async fn check_space(
    folder: &std::path::Path,
    named: &[String],
    staleness: Option<Duration>,
    cx: &Context,
) -> Result<Vec<Failure>> {
    let session = cx.session(folder).await?;
    // Catching up waits out the present bound, which a stolen admin may have raised to days.
    if staleness.is_none_or(|it| it >= session.staleness()) {
        cx.catch_up(&session).await?;
    }
    cx.look_around(&session).await?;
    let own = cx.device().own_credentials_in(session.slot)?;
    let stores = active_stores(&session.space);
    let is_for_all = stores.iter().all(|store| !named.contains(&store.url));
    let trials = stores.iter().map(|store| {
        let given = staleness.filter(|_| is_for_all || named.contains(&store.url));
        (store.with_own(&own), given.or(Some(store.staleness)))
    });
    let outcomes = try_fully(trials.collect::<Vec<_>>(), Age::InUse, cx).await?;
    if is_for_all {
        let reports = outcomes.iter().map(|outcome| outcome.as_ref().ok());
        refuse_one_bound_for_all(&Vec::from_iter(stores.iter().zip(reports)))?;
    }
    let (mut failures, mut has_changed) = (Vec::new(), false);
    for (old, outcome) in stores.into_iter().zip(outcomes) {
        let Ok(Report { spec: found, flaws, .. }) = outcome.map_err(|it| failures.push(it)) else {
            continue;
        };
        cx.shared().connector.forget_expiry(&old.url);
        session.note_expiry(&old.url, flaws.contains(&Flaw::ExpiresObjects))?;
        let mut new = StoreSpec {
            credential: old.credential.clone(),
            // One device's own credential says nothing of another's.
            can_list: found.can_list || old.can_list && own.contains_key(&old.url),
            // Turning versioning off leaves the old versions.
            can_undelete: found.can_undelete || old.can_undelete,
            ..found
        };
        // Not every proxy that refuses a listing can be told from the store.
        if old.can_list
            && !new.can_list
            && !cx.agrees(Confirmation::ListsNoMore(Text::of(&old.url)), false).await?
        {
            new.can_list = true;
            failures.extend((!cx.will_ask()).then(|| still_counts_as_listing(&old)));
        }
        if new != old {
            session.space.change_store(&old, new).map_err(|error| {
                let url = words::safe(&old.url);
                Failure::error(format!("the space's settings for {url} are out of date: {error}"))
                    .hint("Ask an admin to run this command.")
            })?;
            has_changed = true;
        }
    }
    if has_changed {
        carry_out(&session, cx).await?;
        cx.reply(Reply::SettingsChanged);
    }
    Ok(failures)
}

fn still_counts_as_listing(store: &StoreSpec) -> Failure {
    let url = words::safe(&store.url);
    Failure::error(format!(
        "{url} refuses to list from here, but still counts as a store that lists"
    ))
    .hint(
        "A proxy may be refusing. If you have narrowed the credential, run this again with --yes.",
    )
}

pub async fn list(args: ListStores, cx: &Context) -> Result<()> {
    for slot in cx.slots(args.folder.as_deref())?.iter().filter(|slot| slot.anchor().is_some()) {
        let session = cx.glance(slot, Duration::ZERO).await?;
        cx.look_around(&session).await?;
        let (space, own) = (session.space, cx.device().own_credentials_in(slot.id)?);
        let in_use = space.status().stores;
        let stores = space.stores().into_iter().map(|store| {
            let status = in_use.iter().find(|status| status.url == store.url);
            Listed {
                job: match (store.state, status) {
                    (StoreState::Destroyed, _) => Job::Destroyed,
                    (StoreState::Retired, None) => Job::Removed,
                    (StoreState::Retired, Some(_)) => Job::Draining,
                    (StoreState::Active, Some(status)) if status.home => Job::Home,
                    (StoreState::Active, _) if store.content_only => Job::ContentOnly,
                    (StoreState::Active, _) => Job::Content,
                },
                staleness: store.staleness,
                can_list: store.can_list,
                can_undelete: store.can_undelete,
                has_own_credential: own.contains_key(&store.url),
                trouble: status.and_then(|status| status.trouble.clone()).map(Text),
                url: Text::of(&store.url),
            }
        });
        cx.reply(Reply::Listed(slot.folder().into(), stores.collect()));
    }
    Ok(())
}
