//! All of a device's spaces in a few words: those of the one that stands worst.

use cranny_api::{
    desktop::Standing,
    status::{Report, State},
};
use cranny_words::count;

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tone {
    Good,
    Unknown,
    Busy,
    Warning,
    Bad,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Summary {
    pub tone: Tone,
    pub words: String,
}

impl Summary {
    pub fn of(standing: Option<Standing>, reports: &[Report]) -> Self {
        let unknown = |words: &str| Self { tone: Tone::Unknown, words: words.to_owned() };
        let (tone, words) = match (standing, reports.iter().map(verdict).max()) {
            (Some(Standing::Unnamed), _) => return unknown("Not set up"),
            (Some(Standing::Locked), _) => return unknown("Locked"),
            (_, Some(worst)) => worst,
            (Some(Standing::Ready { spaces, .. }), None) if spaces.is_empty() => {
                return unknown("No spaces");
            }
            (_, None) => return unknown("Checking"),
        };
        let words = match reports.iter().filter(|it| verdict(it).1 == words).count() {
            alike if alike == reports.len() => words.to_owned(),
            alike => format!("{words}, in {alike} of {}", count(reports.len(), "space")),
        };
        Self { tone, words }
    }
}

/// Each state has the name that the command gives it.
fn verdict(report: &Report) -> (Tone, &'static str) {
    let has_unread = report.open.as_ref().is_some_and(|open| open.unread_bytes > 0);
    match report.state {
        State::InSync | State::Fetching if has_unread => (Tone::Unknown, "Partly checked"),
        State::InSync | State::Fetching => (Tone::Good, "Safe"),
        State::Unchecked => (Tone::Unknown, "Not checked"),
        State::Joining => (Tone::Busy, "Joining"),
        State::Queued if report.trouble.is_none() => (Tone::Busy, "Not saved yet"),
        State::Queued => (Tone::Bad, "Not saved yet"),
        State::NeedsAttention => (Tone::Warning, "Needs attention"),
        State::Offline => (Tone::Warning, "Not up to date"),
        State::Stopped => (Tone::Bad, "Stopped"),
        State::Revoked => (Tone::Bad, "Revoked"),
    }
}
