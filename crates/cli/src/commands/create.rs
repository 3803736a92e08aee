use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cranny_engine::NewSpace;
use cranny_store::probe;
use serde_json::json;

use super::store::typed_store_for;
use crate::{context::Context, failure::Failure, when, words};

/// Make a folder a space, and print its recovery kit
///
/// Credentials are read once from CRANNY_STORE_TOKEN, or from AWS_ACCESS_KEY_ID and
/// AWS_SECRET_ACCESS_KEY, and then kept. Nothing is uploaded until `cranny sync` or `cranny run`.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to share. It may already hold files
    folder: PathBuf,
    /// A store: http(s)://HOST:PORT/PREFIX, s3://BUCKET/PREFIX?endpoint=URL&region=R,
    /// webdav+https://HOST/PATH or file:///DIR. Give three or more to outlast the loss of one
    #[arg(long = "store", value_name = "URL", required = true)]
    stores: Vec<String>,
    /// How old a store's answer may be [default: found by trying each store]
    #[arg(long, value_name = "T", value_parser = when::staleness)]
    staleness: Option<Duration>,
    /// How long a device may work before it checks again that it is not revoked [default: 2s, or
    /// more on a slow link]
    #[arg(long, value_name = "T", value_parser = when::lease)]
    lease: Option<Duration>,
    /// How long to keep old versions
    #[arg(long, value_name = "T", value_parser = when::duration, default_value = "30d")]
    history: Duration,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let folder = cx.path(&args.folder);
    cx.device().check_unused(&folder)?;
    let specs =
        args.stores.iter().map(|url| typed_store_for(&folder, url, cx)).collect::<Result<_>>()?;
    let connector = cranny_store::Connector::new();
    let probed = probe::prepare(&connector, specs, args.staleness);
    let reports = cx
        .showing(|| "Trying each store".to_owned(), probed)
        .await
        .map_err(|error| Failure::from(error).hint("No space was created."))?;
    for report in reports.iter().filter(|report| report.needs_attention()) {
        cx.warn(report.to_string());
    }
    let lease = args.lease.unwrap_or_else(|| probe::lease_for(&reports));
    let stores = reports.into_iter().map(|report| report.spec).collect();
    let new = NewSpace { stores, lease, history: args.history };
    let (session, kit) = cx.retry(|| cx.device().create(&folder, new.clone())).await?;
    cx.explain(format!(
        "{} is now a space. This is its recovery kit:\n",
        words::path(session.root())
    ));
    cx.say(json!({"recovery_kit": kit.to_string()}), kit.to_string());
    if let Err(error) = cx.let_output_drain().await {
        // The kit cannot be shown later, and a space without one is a trap.
        cx.device().forget(session.slot).await?;
        let failure = Failure::error(format!("cannot print the recovery kit: {error}"));
        return Err(failure.hint("No space was created.").into());
    }
    cx.explain(
        "\nPrint it or write it down, and keep it away from this device. It is not shown again.\n\
         It restores the space if every device is lost, and whoever holds it can read everything.",
    );
    if !cx.is_running() {
        cx.explain(
            "Next, run `cranny sync` to save the folder, or `cranny run` to keep it in step.",
        );
    }
    Ok(())
}
