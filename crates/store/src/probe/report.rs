//! What a probe found, in plain words.

use std::{fmt, time::Duration};

use cranny_format::epoch::StoreSpec;
use humantime::format_duration;

use super::{Provider, policy};

/// What a store can promise. It displays as a few lines for a user.
#[derive(Clone, Debug)]
pub struct Report {
    /// The store, with safe settings.
    pub spec: StoreSpec,
    /// The median time of a get.
    pub round_trip: Duration,
    /// The oldest answer seen.
    pub staleness_seen: Duration,
    /// Whether it asked for fewer requests during the probe.
    pub throttled: bool,
    /// Whether it may ignore a delete that closely follows a put.
    pub ignores_early_deletes: bool,
    pub(super) declared_staleness: Option<Duration>,
    pub(super) provider: Provider,
    /// The same for stores that fail together.
    pub(super) server: String,
}

impl Report {
    /// Whether there is anything in it that a user must not miss.
    pub fn needs_attention(&self) -> bool {
        self.spec.can_list || self.spec.can_undelete || self.was_raised()
    }

    fn was_raised(&self) -> bool {
        self.declared_staleness.is_some_and(|declared| declared < self.spec.staleness)
    }

    fn staleness(&self) -> String {
        let (seen, bound) =
            (self.staleness_seen.as_secs_f64(), format_duration(self.spec.staleness));
        if self.was_raised() {
            format!(
                "It gave an answer {seen:.1}s old, more than declared, so Cranny allows {bound}."
            )
        } else if seen > 0.0 {
            format!("It gave answers up to {seen:.1}s old. Cranny allows for {bound}.")
        } else if self.declared_staleness.is_some() || self.provider.is_strongly_consistent() {
            format!("Every answer was up to date. Cranny allows for answers {bound} old.")
        } else {
            format!(
                "Every answer was up to date, but Cranny allows for answers {bound} old. If it never \
                 gives old answers, --staleness 0s is faster."
            )
        }
    }

    fn revocation(&self) -> &'static str {
        match (self.spec.can_undelete, self.spec.can_list) {
            (true, _) => {
                "Its credential can bring back deleted objects. A revocation is `done` only once you \
                 cancel the lost device's credential, and if this is a home store, `cut off` waits \
                 for that too."
            }
            (false, true) => {
                "Its credential can list objects. A revocation is `done` only once you cancel the \
                 lost device's credential."
            }
            (false, false) => {
                "Its credential can neither list objects nor bring back deleted ones, so a \
                 revocation needs nothing from you."
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let url = &self.spec.url;
        let is_too_strong = self.spec.can_list || self.spec.can_undelete;
        let notes = [
            Some(self.staleness()),
            Some(self.revocation().to_owned()),
            is_too_strong.then(|| policy(url)).flatten(),
            self.throttled.then(|| "It limits requests, so a busy space will be slow.".to_owned()),
            self.ignores_early_deletes
                .then(|| "It may ignore an early delete, so Cranny sends each twice.".to_owned()),
            self.provider.caveat().map(str::to_owned),
        ];
        write!(f, "{url} works, and answers in {} ms.", self.round_trip.as_millis())?;
        notes
            .iter()
            .flatten()
            .flat_map(|note| note.lines())
            .try_for_each(|line| write!(f, "\n  {line}"))
    }
}
