//! What a probe found, in plain words.

use std::{fmt, time::Duration};

use cranny_format::epoch::StoreSpec;
use humantime::format_duration;

use super::{Browsers, Flaw, Provider, policy};
use crate::address::STALENESS_DEFAULT;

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
    /// Whether it can be listed with no credential at all.
    pub lists_openly: bool,
    /// Whether its deleted objects can be read so.
    pub undeletes_openly: bool,
    /// Whether the credential is of a kind that expires.
    pub is_temporary: bool,
    /// What is wrong with it that only whoever runs it can mend.
    pub flaws: Vec<Flaw>,
    /// What a web page can do with it, if that was tried.
    pub browsers: Option<Browsers>,
    /// How long this device's mount of it keeps answers.
    pub(super) cached: Duration,
    /// Whether its provider or its server says that it is never stale.
    pub is_consistent: bool,
    pub(super) declared_staleness: Option<Duration>,
    pub(super) provider: Provider,
    /// The same for stores that fail together.
    pub(super) server: String,
}

impl Report {
    /// Whether there is anything in it that a user must not miss.
    pub fn needs_attention(&self) -> bool {
        self.spec.can_list
            || self.spec.can_undelete
            || self.was_raised()
            || self.is_temporary
            || !self.flaws.is_empty()
            || self.cached > STALENESS_DEFAULT
    }

    fn was_raised(&self) -> bool {
        self.declared_staleness.is_some_and(|declared| declared < self.spec.staleness)
    }

    fn staleness(&self) -> String {
        let (seen, bound) =
            (self.staleness_seen.as_secs_f64(), format_duration(self.spec.staleness));
        if self.cached > self.staleness_seen {
            format!(
                "This device's mount of it may give answers {} old, so Cranny allows {bound}. \
                 Mounting it with the option actimeo=0 on every device is faster.",
                format_duration(self.cached)
            )
        } else if self.was_raised() {
            format!(
                "It gave an answer {seen:.1}s old, more than declared, so Cranny allows {bound}."
            )
        } else if seen > 0.0 {
            format!("It gave answers up to {seen:.1}s old. Cranny allows for {bound}.")
        } else if self.is_consistent && !self.spec.staleness.is_zero() {
            format!(
                "Every answer was up to date. Cranny allows for answers {bound} old, but this store \
                 never gives old ones, so --staleness 0s is faster."
            )
        } else if self.declared_staleness.is_some() || self.is_consistent {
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
                 cancel the lost device's credential, and if this store holds devices' keys, `cut off` waits \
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
            self.lists_openly.then(|| OPEN_LISTING.to_owned()),
            self.undeletes_openly.then(|| OPEN_VERSIONS.to_owned()),
            is_too_strong.then(|| policy(url)).flatten(),
            self.is_temporary.then(|| TEMPORARY.to_owned()),
            self.throttled.then(|| "It limits requests, so a busy space will be slow.".to_owned()),
            self.ignores_early_deletes
                .then(|| "It may ignore an early delete, so Cranny sends each twice.".to_owned()),
            self.provider.caveat().map(str::to_owned),
            self.browsers.map(|it| it.advice(url)),
        ];
        write!(f, "{url} works, and answers in {} ms.", self.round_trip.as_millis())?;
        let lines = notes.iter().flatten().flat_map(|note| note.lines());
        let flaws = self.flaws.iter().map(|flaw| explain(*flaw));
        lines.chain(flaws).try_for_each(|line| write!(f, "\n  {line}"))
    }
}

const OPEN_LISTING: &str = "Anyone can list it, with no credential. Turn that off at the provider: \
    until then, cancelling a credential does not finish a revocation.";

const OPEN_VERSIONS: &str = "Anyone can read its deleted objects, with no credential. Turn public \
    access off at the provider: until then, no device can be cut off there.";

const TEMPORARY: &str = "Its credential has a session token, so it will expire, and every device \
    that has it will then lose this store. Before that, put a lasting key in the environment and run \
    `cranny store credential FOLDER URL`.";

fn explain(flaw: Flaw) -> &'static str {
    match flaw {
        Flaw::AcknowledgesEarly => {
            "Its server says that an object is saved before its disk has it, so a power cut there \
             can lose the last half minute. Have the server's disk mounted with the option `sync`, \
             or use three stores that cannot lose power together."
        }
        Flaw::WritesInPlace => {
            "It may write straight over an object, so a save that is interrupted can spoil the \
             copy that was there. Use it only as one of three stores."
        }
        Flaw::ExpiresObjects => {
            "A lifecycle rule there deletes objects as they expire, and so will delete the space. \
             Remove that rule now, or keep it off this prefix."
        }
        Flaw::KeepsNamesakes => {
            "It may keep two objects of one name, and serve the older. Cranny deletes them all, but \
             news can come late: `rclone dedupe newest` mends that."
        }
    }
}
