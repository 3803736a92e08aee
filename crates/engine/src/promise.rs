//! The time within which every running device sees a save.

use std::time::Duration;

/// Every device sees a saved write within this long.
pub(crate) const PROMISE: Duration = Duration::from_secs(30);

/// How long a single look must wait, to show all that a running device is promised to. Reading
/// takes time too, and so does a link's keeper, so most of the 30 s are left for those.
pub(crate) fn wait_for_promise(staleness: Duration) -> Duration {
    staleness.saturating_sub(PROMISE / 3)
}
