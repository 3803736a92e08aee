//! What stores can promise, and how a space's stores stand.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_format::epoch::{StoreSpec, StoreState};
use serde_json::json;

use super::{Age, carry_out, try_stores, typed_store};
use crate::{context::Context, failure::Failure, when, words};

/// Try stores with a few small objects, and say what each can promise
///
/// Given a space, it tries all its stores, and updates the space if their powers have changed.
#[derive(clap::Args)]
pub struct Check {
    /// A store's URL, or a space's folder
    #[arg(value_name = "URL|FOLDER", required = true)]
    targets: Vec<String>,
    /// How old a store's answer may be. For a space, this changes the setting
    #[arg(long, value_name = "T", value_parser = when::staleness)]
    staleness: Option<Duration>,
}

/// List stores with their roles, settings and health
#[derive(clap::Args)]
pub struct List {
    /// The space [default: all]
    folder: Option<PathBuf>,
}

pub async fn check(args: Check, cx: &Context) -> Result<()> {
    let is_url = |target: &&String| target.contains("://") || target.starts_with("rclone:");
    let (urls, folders): (Vec<_>, Vec<_>) = args.targets.iter().partition(is_url);
    let stores = urls.into_iter().map(|url| Ok((typed_store(url, cx)?, args.staleness)));
    let outcomes = try_stores(stores.collect::<Result<Vec<_>>>()?, Age::MayBeNew, cx).await?;
    let mut failures: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
    for folder in folders {
        failures.extend(check_space(folder.as_ref(), args.staleness, cx).await?);
    }
    let Some(worst) = Failure::worst(failures.clone()) else { return Ok(()) };
    for other in failures.iter().filter(|other| other.message != worst.message) {
        cx.warn(words::sentence(&words::safe(&other.message)));
    }
    Err(worst.into())
}

async fn check_space(
    folder: &std::path::Path,
    staleness: Option<Duration>,
    cx: &Context,
) -> Result<Vec<Failure>> {
    let session = cx.session(folder).await?;
    // Catching up waits out the present bound, which a stolen admin may have raised to days.
    if staleness.is_none_or(|it| it >= session.staleness()) {
        cx.catch_up(&session).await?;
    }
    cx.look_around(&session).await?;
    let own = cx.device().own_credentials()?;
    let mut stores = session.space.stores();
    stores.retain(|store| store.state == StoreState::Active);
    let trials =
        stores.iter().map(|store| (store.with_own(&own), staleness.or(Some(store.staleness))));
    let outcomes = try_stores(trials.collect::<Vec<_>>(), Age::InUse, cx).await?;
    let (mut failures, mut has_changed) = (Vec::new(), false);
    for (old, outcome) in stores.into_iter().zip(outcomes) {
        let Ok(found) = outcome.map(|report| report.spec).map_err(|failure| failures.push(failure))
        else {
            continue;
        };
        let new = StoreSpec {
            credential: old.credential.clone(),
            // One device's own credential says nothing of another's.
            can_list: found.can_list || old.can_list && own.contains_key(&old.url),
            // Turning versioning off leaves the old versions.
            can_undelete: found.can_undelete || old.can_undelete,
            ..found
        };
        if new != old {
            session.space.set_store(new).map_err(|error| {
                let url = words::safe(&old.url);
                Failure::error(format!("the space's settings for {url} are out of date: {error}"))
                    .hint("Ask an admin to run this command.")
            })?;
            has_changed = true;
        }
    }
    if has_changed {
        carry_out(&session, cx).await?;
        cx.explain("The space now uses these settings.");
    }
    Ok(failures)
}

pub async fn list(args: List, cx: &Context) -> Result<()> {
    let own = cx.device().own_credentials()?;
    for slot in cx.slots(args.folder.as_deref())?.iter().filter(|slot| slot.anchor().is_some()) {
        let session = cx.glance(slot, Duration::ZERO).await?;
        cx.look_around(&session).await?;
        let space = session.space;
        let (folder, in_use) = (words::path(slot.folder()), space.status().stores);
        cx.explain(format!("{folder}:"));
        for store in space.stores() {
            let status = in_use.iter().find(|status| status.url == store.url);
            let (role, job) = match (store.state, status) {
                (StoreState::Destroyed, _) => ("destroyed", "destroyed"),
                (StoreState::Retired, None) => ("removed", "removed"),
                (StoreState::Retired, Some(_)) => ("draining", "being emptied"),
                (StoreState::Active, Some(status)) if status.home => {
                    ("home", "holds keys and files")
                }
                (StoreState::Active, _) => ("content", "holds files"),
            };
            let trouble = status.and_then(|status| status.trouble.as_ref());
            let is_own = own.contains_key(&store.url);
            let notes = [
                Some(format!(
                    "{job}, answers may be {} old",
                    humantime::format_duration(store.staleness)
                )),
                store.can_list.then(|| "can list".to_owned()),
                store.can_undelete.then(|| "can undelete".to_owned()),
                is_own.then(|| "own credential".to_owned()),
                trouble.map(|trouble| format!("FAILING: {trouble}")),
            ];
            let notes = notes.into_iter().flatten().collect::<Vec<_>>().join(", ");
            let json = json!({
                "folder": folder,
                "url": store.url,
                "role": role,
                "staleness_s": store.staleness.as_secs_f64(),
                "can_list": store.can_list,
                "can_undelete": store.can_undelete,
                "own_credential": is_own,
                "trouble": trouble,
            });
            cx.say(json, words::safe(format!("  {}  {notes}", store.url)));
        }
    }
    Ok(())
}
