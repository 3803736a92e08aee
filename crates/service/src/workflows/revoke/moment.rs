//! What `--since now` means: the moment at which the command was given.
//!
//! A space dates a device from when it first saw it. So the moment must lie after the first sight of all that
//! were let in earlier, which may come only with this command's look at the news.

use std::collections::BTreeSet;

use cranny_api::When;
use cranny_device::{Request, Session};
use cranny_format::DeviceId;

pub struct Moment {
    /// When the command was given, if it says "now".
    typed_at: Option<u64>,
    /// The devices that were let in by then.
    earlier: BTreeSet<DeviceId>,
}

impl Moment {
    pub fn new(since: Option<When>, now: u64) -> Self {
        Self { typed_at: matches!(since, Some(When::Now)).then_some(now), earlier: BTreeSet::new() }
    }

    /// Takes in what a look from before the question has shown.
    pub fn see(&mut self, sessions: &[Session]) -> &Self {
        let Some(typed_at) = self.typed_at else { return self };
        for device in sessions.iter().flat_map(Session::everyone) {
            // A date that is still to come says only that its sponsor's clock is ahead.
            let meanwhile = typed_at + 1..=device.enrolled_at;
            if !device.claimed_enrolled_at.is_some_and(|it| meanwhile.contains(&it)) {
                self.earlier.insert(device.id);
            }
        }
        self
    }

    /// Gives requests the moment that spares the earlier devices, as far as it then spares no later one.
    pub fn date(&self, requests: &mut [Request], sessions: &[Session]) {
        let Some(typed_at) = self.typed_at else { return };
        let (mut last_earlier, mut first_later) = (typed_at, u64::MAX);
        for device in sessions.iter().flat_map(Session::everyone) {
            match device.enrolled_at <= typed_at || self.earlier.contains(&device.id) {
                true => last_earlier = last_earlier.max(device.enrolled_at),
                false => first_later = first_later.min(device.enrolled_at),
            }
        }
        let since = first_later.min(last_earlier.saturating_add(1));
        requests.iter_mut().for_each(|request| request.since = Some(since));
    }
}
