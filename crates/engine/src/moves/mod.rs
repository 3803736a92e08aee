//! Moving content under the newest key and deleting the old copies, shared among the devices that run.

mod assignment;
mod bundles;
mod clear;
mod hints;
mod pieces;
mod silent_admins;
mod volunteers;

use std::time::Duration;

use parking_lot::Mutex;

pub(crate) use self::{assignment::owner, bundles::in_bundles, pieces::piece_of};

/// What this run remembers of its part in a move.
#[derive(Default)]
pub(crate) struct Mover {
    /// When this device last reported on a job.
    reported_at: Mutex<Duration>,
    /// When it last looked for other admins' signs of life.
    watched_at: Mutex<Duration>,
}
