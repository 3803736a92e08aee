//! Moving content under the newest key and deleting the old copies, shared among the devices that run.

mod assignment;
mod bundles;
mod clear;
mod hearing;
mod hints;
mod pieces;
mod relief;
mod silent_admins;
mod volunteers;

use std::time::Duration;

use cranny_format::epoch::EpochId;
use parking_lot::Mutex;

pub(crate) use self::{bundles::in_bundles, pieces::piece_of};

/// What this run remembers of its part in a move.
#[derive(Default)]
pub(crate) struct Mover {
    unbundled: bundles::Unbundled,
    /// When this device last reported on a job.
    reported_at: Mutex<Duration>,
    /// The latest of its own jobs of which it has told the other admins that every piece is deleted.
    told_swept: Mutex<Option<EpochId>>,
    /// How much the others had reported of a job when this admin last counted.
    last_reported: Mutex<Option<(EpochId, usize)>>,
    /// When it last looked for other admins' signs of life.
    watched_at: Mutex<Duration>,
}
