//! Plays the thief against a device's home.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cranny_crack::{
    Borrower, Damage, Kind, Loot, Reach, Report, StolenHome, Takings, Vandalism, crack,
    loot_of_card, spoil_card, vandalise,
};
use cranny_device::SystemRuntime;
use cranny_format::{card::Card, decode, encode};
use cranny_store::Connector;
use serde_json::{Value, json};

/// Tries everything that a stolen disk allows, and reports what it got
///
/// It ignores leases and notices, and follows every key, name and credential that it finds. The
/// last line is a JSON report. A revocation holds if "gains" and "unanswered" are both 0.
#[derive(clap::Args)]
pub struct Args {
    /// A device's home directory. It is copied first, and never changed
    #[arg(required_unless_present = "card")]
    home: Option<PathBuf>,
    /// Start from this card alone, and from no disk
    #[arg(long, exclusive = true)]
    card: Option<Card>,
    /// The device file's passphrase, if it has one
    #[arg(long)]
    passphrase: Option<String>,
    /// Also use the live keys that an earlier run saved to this file
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    /// Save every key and name found to this file, in the clear
    #[arg(long, value_name = "FILE")]
    save_keys: Option<PathBuf>,
    /// Fetch no document's content
    #[arg(long)]
    keys_only: bool,
    /// Then borrow and fetch from the lenders for up to this long, and at last take all that they
    /// will lend without a true receipt
    #[arg(long, value_name = "T", value_parser = humantime::parse_duration)]
    borrow: Option<Duration>,
    /// Then delete, overwrite and replay the names found. This destroys data in the stores
    #[arg(long)]
    vandal: bool,
    /// The share of names that the vandal hits
    #[arg(long, requires = "vandal", default_value_t = 1.0)]
    vandal_share: f64,
    /// Decides what the vandal does to each name
    #[arg(long, requires = "vandal", default_value_t = 0)]
    seed: u64,
}

/// Cracks the home and prints the report.
pub fn run(args: Args) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    if let Some(card) = &args.card {
        println!("{}", summary(&runtime.block_on(crack_card(card)), &[], &[]));
        return Ok(ExitCode::SUCCESS);
    }
    let path = args.home.unwrap_or_default();
    let home = StolenHome::copy(&path, args.passphrase.as_deref())
        .with_context(|| format!("cannot read the home {}", path.display()))?;
    let mut loot = args.keys.as_deref().map(load_keys).transpose()?.unwrap_or_default();
    let reach = if args.keys_only { Reach::Keys } else { Reach::Everything };
    let (reports, loans, damage) = runtime.block_on(async {
        let connector = Connector::new();
        let reports = home.crack(&mut loot, &connector, reach).await;
        let mut loans = Vec::new();
        for (loot, time) in loot.iter_mut().zip(args.borrow.iter().cycle()) {
            loans.push(borrow(loot, &connector, *time, args.seed).await);
        }
        let plan =
            Vandalism { seed: args.seed, share: args.vandal_share, blobs: true, pickups: true };
        let mut damage = Vec::new();
        for loot in loot.iter().filter(|_| args.vandal) {
            damage.push(vandalise(loot, &connector, plan).await);
        }
        if let Some(stub) = home.stub.as_ref().filter(|_| args.vandal) {
            spoil_card(stub, &loot, &connector).await;
        }
        (reports, loans, damage)
    });
    if let Some(path) = &args.save_keys {
        save_keys(path, &loot).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let (mut line, mounts) = (summary(&reports, &loans, &damage), home.open_mounts(&loot));
    line["cached_blobs_opened"] = json!(mounts.iter().map(|it| it.blobs).sum::<usize>());
    line["spools_opened"] = json!(mounts.iter().map(|it| it.spools).sum::<usize>());
    println!("{line}");
    Ok(ExitCode::SUCCESS)
}

async fn crack_card(card: &Card) -> Vec<Report> {
    let (connector, mut reports) = (Connector::new(), Vec::new());
    for mut loot in loot_of_card(card, &connector).await {
        reports.push(crack(&mut loot, &connector, None, Reach::Everything).await);
    }
    reports
}

async fn borrow(loot: &mut Loot, connector: &Connector, time: Duration, seed: u64) -> Takings {
    let (runtime, began) = (SystemRuntime::new(), Instant::now());
    let mut borrower = Borrower::new(connector, &runtime, seed);
    loop {
        let (before, is_early) = (borrower.takings.lent, began.elapsed() < time);
        borrower.round(loot, if is_early { 1.0 } else { 0.0 }).await;
        if borrower.takings.lent == before {
            return borrower.takings;
        }
    }
}

fn load_keys(path: &Path) -> Result<Vec<Loot>> {
    let load = || anyhow::Ok(decode(&fs::read(path)?)?);
    load().with_context(|| format!("cannot read the keys in {}", path.display()))
}

/// Writes a file that only its owner can read.
fn save_keys(path: &Path, loot: &[Loot]) -> Result<()> {
    let path = std::path::absolute(path)?;
    let mut file = tempfile::NamedTempFile::new_in(path.parent().context("it is not a file")?)?;
    file.write_all(&encode(loot))?;
    file.persist(path)?;
    Ok(())
}

fn summary(reports: &[Report], loans: &[Takings], damage: &[Damage]) -> Value {
    let sum = |count: fn(&Report) -> u64| reports.iter().map(count).sum::<u64>();
    let mut gains_by_kind = BTreeMap::new();
    for gain in reports.iter().flat_map(Report::gains) {
        *gains_by_kind.entry(gain.kind).or_insert(0) += 1;
    }
    let grants = reports.iter().flat_map(Report::gains).filter(|gain| gain.kind == Kind::Grant);
    let grants = BTreeSet::from_iter(grants.map(|gain| gain.name.to_string()));
    let documents = reports.iter().flat_map(|report| &report.documents).map(|document| {
        let blake3 = blake3::Hash::from(document.blake3).to_string();
        json!({"path": document.path, "size": document.size, "blake3": blake3})
    });
    json!({
        "spaces": reports.len(),
        "pickup_opened": reports.iter().any(|report| report.pickup_opened),
        "database_opened": reports.iter().any(|report| report.database_opened),
        "epochs": sum(|report| report.epochs.len() as u64),
        "titles": sum(|report| report.titles.len() as u64),
        "requests": sum(|report| report.requests),
        "unanswered": sum(|report| report.unanswered.len() as u64),
        "served": sum(|report| report.served.len() as u64),
        "gains": sum(|report| report.gains().count() as u64),
        "gains_by_kind": gains_by_kind,
        "grants_gained": grants,
        "served_again": sum(|it| it.served.iter().filter(|it| it.kind == Kind::Lent && !it.fresh).count() as u64),
        "loans": loans,
        "documents": documents.collect::<Vec<_>>(),
        "damage": damage,
    })
}
