//! What is worth a notification, and when.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_api::{
    LocalPath, Stage,
    people::Cause,
    status::{Report, State},
};
use tokio::time::Instant;

/// Work that stays unsaved for this long is more than a hiccup.
const UNSAVED_PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Alert {
    Conflict,
    Held,
    Unsaved,
    Revocation(Stage),
    Revoked,
    KitUsed,
    CardUsed,
}

impl Alert {
    /// A title, and a line below it.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Conflict => {
                ("A file has two versions", "Both were kept. Open Cranny to compare them.")
            }
            Self::Held => {
                ("Changes are held back", "They may be an accident. Open Cranny to answer.")
            }
            Self::Unsaved => (
                "Your work may not be saved",
                "It has been so for five minutes. Open Cranny to see why.",
            ),
            Self::Revocation(Stage::Pending) => (
                "A revocation is pending",
                "That device may still fetch documents. Keep this one online.",
            ),
            Self::Revocation(Stage::CutOff) => {
                ("A device is cut off", "Its revocation is not done yet.")
            }
            Self::Revocation(Stage::Done) => {
                ("A revocation is done", "Open Cranny to see what was exposed.")
            }
            Self::Revoked => {
                ("This device is revoked from a space", "Its files stay, and no longer sync.")
            }
            Self::KitUsed => ("A recovery kit was used", "Open Cranny to see whom it let in."),
            Self::CardUsed => (
                "Someone did not check in",
                "This device is using their card. Open Cranny to see the outcome.",
            ),
        }
    }

    pub fn is_grave(self) -> bool {
        matches!(self, Self::Unsaved | Self::Revoked | Self::KitUsed | Self::CardUsed)
    }
}

/// What the user has been told of each space.
#[derive(Default)]
pub struct Alerts(BTreeMap<LocalPath, Told>);

#[derive(Default)]
struct Told {
    /// What held when the space was last open, each with the file or device that it is about.
    open: Option<BTreeSet<(Alert, String)>>,
    state: Option<Alert>,
    unsaved_since: Option<Instant>,
}

impl Alerts {
    /// What has come to hold since the last reports.
    pub fn news(&mut self, reports: &[Report], now: Instant) -> BTreeSet<Alert> {
        let mut news = BTreeSet::new();
        for report in reports {
            let told = self.0.entry(report.folder.clone()).or_default();
            news.extend(told.of_state(report.state, now));
            news.extend(told.of_details(report));
        }
        news
    }
}

impl Told {
    fn of_state(&mut self, state: State, now: Instant) -> Option<Alert> {
        let is_unsaved = matches!(state, State::Queued | State::Stopped);
        self.unsaved_since = is_unsaved.then(|| self.unsaved_since.unwrap_or(now));
        let alert = match self.unsaved_since {
            Some(since) => (now - since >= UNSAVED_PATIENCE).then_some(Alert::Unsaved),
            None => (state == State::Revoked).then_some(Alert::Revoked),
        };
        let before = std::mem::replace(&mut self.state, alert);
        alert.filter(|_| alert != before)
    }

    fn of_details(&mut self, report: &Report) -> Vec<Alert> {
        let Some(it) = &report.open else { return Vec::new() };
        let by_kit = it.notices.devices.iter().filter(|it| it.cause == Cause::Recovered);
        let mut all = BTreeSet::from_iter(by_kit.map(|it| (Alert::KitUsed, it.device.id.clone())));
        all.extend(it.conflicts.iter().map(|it| (Alert::Conflict, it.path.0.clone())));
        all.extend(it.revocations.iter().map(|it| (Alert::Revocation(it.stage), it.id.clone())));
        all.extend(
            (it.held_deletions + it.held_overwrites > 0).then(|| (Alert::Held, String::new())),
        );
        let news = all.iter().filter(|one| match &self.open {
            Some(before) => !before.contains(one),
            // The status lists finished revocations long after they were news.
            None => one.0 != Alert::Revocation(Stage::Done),
        });
        let news = news.map(|(alert, _)| *alert).collect();
        self.open = Some(all);
        news
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn work_that_stays_unsaved_is_told_once_in_each_spell() {
        let (mut alerts, start) = (Alerts::default(), Instant::now());
        let told = (0..20).filter(|minute| {
            let state = if [4, 12].contains(minute) { State::InSync } else { State::Queued };
            let folder = Path::new("/space").into();
            let report =
                Report { folder, state, is_running: true, queued: None, trouble: None, open: None };
            alerts
                .news(&[report], start + Duration::from_secs(60 * minute))
                .contains(&Alert::Unsaved)
        });
        assert_eq!(Vec::from_iter(told), [10, 18]);
    }
}
