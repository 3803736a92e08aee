//! Adds up the spaces' reports.

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::spaces::DOCUMENTS_PER_DEVICE;
use crate::{
    check::{self, Report},
    record::{Entry, Fact, Micros, Requests, SECOND},
    served::SpaceNo,
};

/// How one space fared.
#[derive(Serialize, Deserialize)]
pub(super) struct Outcome {
    space: SpaceNo,
    members: usize,
    /// Whether it ran to its end and every promise held.
    pub held: bool,
    findings: Vec<String>,
    /// When its trace started and stopped.
    ran: Option<(Micros, Micros)>,
    report: Report,
}

impl Outcome {
    /// Checks a space's record.
    pub fn new(space: SpaceNo, members: usize, record: &Result<Vec<Entry>>) -> Self {
        let entries = record.as_ref().map_err(|error| anyhow!("{error:#}"));
        let checked = entries.and_then(|entries| Ok((check::check(entries)?, span(entries))));
        let (held, findings, (report, ran)) = match checked {
            Ok(one) => (one.0.breaches().is_empty(), one.0.findings().collect(), one),
            Err(error) => (false, vec![format!("{error:#}")], Default::default()),
        };
        Self { space, members, held, findings, ran, report }
    }
}

/// The whole cooperative's figures. Requests are those made while every space was running.
pub(super) fn summary(outcomes: &[Outcome], stores: usize, requests: &[Entry]) -> Value {
    let spans = || outcomes.iter().filter_map(|outcome| outcome.ran);
    let from = (spans().map(|span| span.0).max().unwrap_or(0) / SECOND + 1) * SECOND;
    let to = spans().map(|span| span.1).min().unwrap_or(0) / SECOND * SECOND;
    let mut made = Requests::default();
    for entry in requests.iter().filter(|entry| (from..to).contains(&entry.t)) {
        if let Fact::Requests(requests) = &entry.fact {
            made.add(requests);
        }
    }
    let reports = || outcomes.iter().map(|outcome| &outcome.report);
    let sum = |count: fn(&Report) -> u64| reports().map(count).sum::<u64>();
    let worst = |wait: fn(&Report) -> f64| reports().map(wait).fold(0.0, f64::max);
    let devices = sum(|report| report.devices.into());
    let mean = |each: fn(&Report) -> f64| {
        reports().map(|one| each(one) * f64::from(one.devices)).sum::<f64>() / devices as f64
    };
    let together_s = ((to - from) / SECOND).max(0);
    let rate = |count: u64| count as f64 / devices as f64 / together_s as f64;
    json!({
        "spaces": outcomes.len(),
        "spaces_failed": outcomes.iter().filter(|outcome| !outcome.held).count(),
        "devices": devices,
        "members": outcomes.iter().map(|outcome| outcome.members).sum::<usize>(),
        "documents": devices * u64::from(DOCUMENTS_PER_DEVICE),
        "stores": stores,
        "together_s": together_s,
        "saved": sum(|report| report.saved),
        "sightings": sum(|report| report.sightings),
        "cracks": sum(|report| report.cracks),
        "spaces_revoking": reports().filter(|report| report.cut_off_s.max > 0.0).count(),
        "seen_max_s": worst(|report| report.seen_s.max),
        "cut_off_max_s": worst(|report| report.cut_off_s.max),
        "done_max_s": worst(|report| report.done_s.max),
        "gets_per_device_s": rate(made.control_gets),
        "puts_per_device_s": rate(made.control_writes),
        "content_requests_per_device_s": rate(made.content),
        "move_requests_per_device_s": rate(made.moves),
        "egress_bytes_per_device_s": rate(made.bytes_served),
        "memory_mb_per_device": mean(|report| report.memory_mb_per_device),
        "cores_per_device": mean(|report| report.cores_per_device),
    })
}

fn span(entries: &[Entry]) -> Option<(Micros, Micros)> {
    let start = entries.iter().find(|entry| matches!(entry.fact, Fact::Started(_)))?;
    let stop = entries.iter().find(|entry| entry.fact == Fact::Stopped)?;
    Some((start.t, stop.t))
}
