use std::{
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context as _, Result};
use cranny_device::resolve;
use cranny_engine::NewSpace;
use cranny_format::{code::Kit, epoch::StoreSpec};
use cranny_platform::files;
use cranny_store::probe;
use serde_json::json;
use tempfile::NamedTempFile;

use super::store::typed_store_for;
use crate::{codes, context::Context, failure::Failure, when, words};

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
    /// Write the recovery kit to this new file, as on a memory stick, and do not show it
    #[arg(long, value_name = "FILE")]
    kit_file: Option<PathBuf>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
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
    cx.explain(format!("{} is now a space.", words::path(session.root())));
    let handed = match kit_file {
        Some(file) => file.write(&kit, cx),
        None => show(&kit, cx).await,
    };
    if let Err(error) = handed {
        // The kit cannot be shown later, and a space without one is a trap.
        cx.device().forget(session.slot).await?;
        let failure = Failure::error(format!("cannot hand over the recovery kit: {error:#}"));
        return Err(failure.hint("No space was created.").into());
    }
    cx.explain(
        "\nPrint it or write it down, and keep it away from this device. It is not shown again.\n\
         It restores the space if every device is lost, and whoever holds it can read everything.\n\
         To test your copy, run `cranny recover --check --kit-file -` and type it in.",
    );
    declared.into_iter().try_for_each(|store| session.space.declare_undelete(store))?;
    super::store::warn_unless_told(&session, cx).await;
    if !cx.is_running() {
        cx.explain(
            "Next, run `cranny sync` to save the folder, or `cranny run` to keep it in step.",
        );
    }
    Ok(())
}

async fn show(kit: &Kit, cx: &Context) -> Result<()> {
    let code = kit.to_string();
    cx.explain("This is its recovery kit:\n");
    cx.say(json!({"recovery_kit": code}), codes::as_shown(&code, cx.columns()));
    cx.let_output_drain().await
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
        writeln!(self.draft, "{}", codes::for_paper(&kit.to_string()))?;
        self.draft.as_file().sync_all()?;
        self.draft.persist_noclobber(&self.path)?;
        files::sync_dir(self.path.parent().unwrap_or(&self.path))?;
        let path = words::path(&self.path);
        cx.say(json!({"kit_file": path}), format!("Its recovery kit is in {path}."));
        Ok(())
    }
}
