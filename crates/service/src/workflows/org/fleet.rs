//! Every device and space of an organisation, by their latest reports.

use anyhow::Result;
use cranny_api::{
    Progress, Text,
    org::{Device, Fleet, Reply, Report, Space},
};
use cranny_org::{DeviceRow, Health, SpaceRow};

use super::{open_office, warn_of_rekey};
use crate::context::Context;

/// A laptop may be off for a weekend.
const STALE_SECONDS: u64 = 3 * 86_400;
const ROWS_AT_ONCE: usize = 2000;

pub async fn run(args: Fleet, cx: &Context) -> Result<()> {
    let office = open_office(cx).await?;
    warn_of_rekey(&office, cx);
    let desk =
        cx.showing(|| Progress::ReadingReports, cx.retry(|| cx.device().sweep(&office))).await?;
    let rows = args.devices.then(|| desk.devices()).into_iter().flatten();
    let devices = Vec::from_iter(rows.map(|it| device(it, cx.now())));
    let spaces = args.spaces.then(|| Vec::from_iter(desk.spaces().into_iter().map(space)));
    // A slow reader must not hold an order up.
    drop(desk);
    for some in devices
        .chunks(ROWS_AT_ONCE)
        .chain(devices.is_empty().then_some(&[][..]))
        .filter(|_| args.devices)
    {
        cx.reply(Reply::Devices(some.to_vec()));
        cx.let_output_drain().await?;
    }
    spaces.into_iter().for_each(|it| cx.reply(Reply::Spaces(it)));
    Ok(())
}

fn device(row: DeviceRow<'_>, now: u64) -> Device {
    let report = |(at, health): (u64, &Health)| Report {
        at,
        is_stale: now >= at.saturating_add(STALE_SECONDS),
        release: Text::of(&health.release),
        is_outdated: numbers(&health.release) < numbers(env!("CARGO_PKG_VERSION")),
        is_running: health.is_running,
        unsaved_s: health.unsaved_since.map_or(0, |since| at.saturating_sub(since).max(1)),
        is_failing: health.failing_since.is_some(),
        has_card: health.has_card,
        has_passphrase: health.has_passphrase,
    };
    Device {
        person: Text::of(row.person),
        name: row.device.map(|(name, _)| Text::of(name)),
        tag: row.device.map(|(_, tag)| tag.to_string()),
        is_ordered_out: row.is_ordered_out,
        report: row.report.map(report),
    }
}

fn space(SpaceRow { label, counts, admins: reporters }: SpaceRow) -> Space {
    let [devices, admins, unnamed] = counts.map_or([None; 3], |it| it.map(Some));
    let reporters = reporters.into_iter().map(|(name, runs)| (Text(name), runs)).collect();
    Space { space: label.to_string(), devices, admins, unnamed, reporters }
}

fn numbers(release: &str) -> Vec<u64> {
    release.split(['.', '-']).map_while(|it| it.parse().ok()).collect()
}
