//! `store` tries stores ([`inspect`]), changes which a space uses ([`membership`]), and manages
//! their [`credentials`].

mod credentials;
mod inspect;
mod membership;

use std::{path::Path, time::Duration};

use anyhow::Result;
use cranny_device::{Session, resolve};
use cranny_format::epoch::StoreSpec;
use cranny_store::probe::{self, Report};
use futures::future::join_all;
use serde_json::json;

pub use self::{credentials::instructions, membership::last_step};
use crate::{
    context::Context,
    failure::{Failure, Kind},
    words,
};

/// Try, list, add and remove stores, and manage their credentials
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Check(inspect::Check),
    List(inspect::List),
    Add(membership::Add),
    #[command(visible_alias = "drain")]
    Remove(membership::Remove),
    Destroyed(membership::Destroyed),
    Credential(credentials::Replace),
    Login(credentials::Login),
    Cancelled(credentials::Cancelled),
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    match args.action {
        Action::Check(args) => inspect::check(args, cx).await,
        Action::List(args) => inspect::list(args, cx).await,
        Action::Add(args) => membership::add(args, cx).await,
        Action::Remove(args) => membership::remove(args, cx).await,
        Action::Destroyed(args) => membership::destroyed(args, cx).await,
        Action::Credential(args) => credentials::replace(args, cx).await,
        Action::Login(args) => credentials::login(args, cx).await,
        Action::Cancelled(args) => credentials::cancelled(args, cx).await,
    }
}

/// The store at a typed URL, with the credential from the URL or the user's environment.
pub fn typed_store(url: &str, cx: &Context) -> Result<StoreSpec, Failure> {
    cx.check_proxy()?;
    let spec = cranny_store::spec_from_vars(url, |name| cx.env(name));
    spec.map_err(|error| Failure::new(Kind::Usage, error))
}

/// A [`typed_store`] for the space in `folder`. One inside the folder would sync its own objects,
/// and grow without end.
pub fn typed_store_for(folder: &Path, url: &str, cx: &Context) -> Result<StoreSpec> {
    let spec = typed_store(url, cx)?;
    if let Some(directory) = cranny_store::directory_of(&spec.url)
        && resolve(&directory)?.starts_with(resolve(folder)?)
    {
        let failure = Failure::error(format!("the store {} is inside the folder", spec.url));
        return Err(failure.hint("Choose a directory outside it.").into());
    }
    Ok(spec)
}

/// Opens a space, and finds its store at a typed URL.
async fn locate(folder: &Path, url: &str, cx: &Context) -> Result<(Session, StoreSpec)> {
    let id = cranny_store::id_of(url).map_err(|error| Failure::new(Kind::Usage, error))?;
    let session = cx.session(folder).await?;
    let find = || session.space.stores().into_iter().find(|store| store.id == id);
    if find().is_none() {
        cx.catch_up(&session).await?;
    }
    let unknown = Failure::error("this space has no store at that URL");
    let store = find().ok_or_else(|| unknown.hint("`cranny store list` lists them."))?;
    Ok((session, store))
}

/// Probes stores side by side, each with its declared staleness, and prints what they can promise.
async fn try_stores(
    stores: impl IntoIterator<Item = (StoreSpec, Option<Duration>)>,
    cx: &Context,
) -> Vec<Result<Report, Failure>> {
    let connector = cranny_store::Connector::new();
    let probes =
        stores.into_iter().map(|(spec, staleness)| probe::probe(&connector, spec, staleness));
    let outcomes = cx.showing(|| "Trying each store".to_owned(), join_all(probes)).await;
    for report in outcomes.iter().flatten() {
        let json = json!({
            "url": report.spec.url,
            "staleness_s": report.spec.staleness.as_secs_f64(),
            "staleness_seen_s": report.staleness_seen.as_secs_f64(),
            "round_trip_s": report.round_trip.as_secs_f64(),
            "can_list": report.spec.can_list,
            "can_undelete": report.spec.can_undelete,
            "lists_openly": report.lists_openly,
            "temporary_credential": report.is_temporary,
            "flaws": report.flaws,
            "throttled": report.throttled,
            "policy": probe::policy(&report.spec.url),
        });
        cx.say(json, report.to_string().lines().map(words::safe).collect::<Vec<_>>().join("\n"));
    }
    outcomes.into_iter().map(|outcome| Ok(outcome?)).collect()
}

async fn try_store(
    spec: StoreSpec,
    staleness: Option<Duration>,
    cx: &Context,
) -> Result<StoreSpec> {
    Ok(try_stores([(spec, staleness)], cx).await.remove(0)?.spec)
}

/// Gives the space a new description of a store, and waits until the other devices can see it.
async fn restate(session: &Session, spec: StoreSpec, cx: &Context) -> Result<()> {
    session.space.set_store(spec)?;
    carry_out(session, cx).await
}

/// Changes the keys, and moves whatever that calls for.
async fn carry_out(session: &Session, cx: &Context) -> Result<()> {
    let progress = || match session.space.status().moving {
        Some(moving) => format!("Moving data: {}", words::moving(&moving)),
        None => "Telling the other devices".to_owned(),
    };
    let tended = cx.showing(progress, cx.retry(|| session.space.tend())).await;
    // The change may hold already, even if data is still moving.
    super::signpost::show_if_owed(session, cx).await?;
    let remembered = "The change is remembered. `cranny sync` or `cranny run` will finish it.";
    Ok(tended.map_err(|failure| failure.hint(remembered))?)
}

/// A space and its store, as a command line names them.
fn place(session: &Session, store: &StoreSpec) -> String {
    format!("{} {}", quoted(&session.root().to_string_lossy()), quoted(&store.url))
}

/// A word that a shell takes as it stands.
fn quoted(word: &str) -> String {
    match word.chars().all(|c| c.is_alphanumeric() || "/:._-+".contains(c)) {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

impl From<probe::ProbeError> for Failure {
    fn from(error: probe::ProbeError) -> Self {
        Self::new(if error.is_transient() { Kind::Unfinished } else { Kind::Error }, error)
    }
}
