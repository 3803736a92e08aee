//! Giving way to a small save on a link with a deep queue.
//!
//! A single large blob fills such a queue, and each of a save's round trips then takes seconds. Stores
//! serve no ranges, so the only way to empty it is to send nothing new, and to drop what is coming.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

use crate::Space;

/// A small save that has taken this long has the right of way, and loses it after that long.
const LATE: std::ops::Range<Duration> = Duration::from_secs(4)..Duration::from_secs(30);

/// A queue of this length is deep.
const QUEUE_MAX: Duration = Duration::from_millis(1500);

/// A blob gives way for no longer than this from the first time, so that it gets through in the end.
const COURTESY: Duration = Duration::from_secs(30);

const LOOK_PAUSE: Duration = Duration::from_millis(500);

/// When each small save that is under way began.
#[derive(Default)]
pub(super) struct SmallSaves(Arc<Mutex<Vec<Duration>>>);

/// Counts a save among those until it is dropped.
pub(super) struct SmallSave(Arc<Mutex<Vec<Duration>>>, Duration);

impl SmallSaves {
    pub fn add(&self, now: Duration) -> SmallSave {
        self.0.lock().push(now);
        SmallSave(self.0.clone(), now)
    }
}

impl Drop for SmallSave {
    fn drop(&mut self) {
        let mut all = self.0.lock();
        let at = all.iter().position(|began| *began == self.1).expect("it was added");
        all.swap_remove(at);
    }
}

pub(super) fn is_queue_deep(space: &Space) -> bool {
    space.reach.time_queued() > QUEUE_MAX
}

fn has_late_save(space: &Space) -> bool {
    let now = space.now();
    space.freight.small_saves.0.lock().iter().any(|it| LATE.contains(&now.saturating_sub(*it)))
}

/// One slow renewal of the lease is enough here, since the queue empties between blobs.
fn is_needed(space: &Space) -> bool {
    let reach = &space.reach;
    has_late_save(space)
        && reach.round_trip().saturating_sub(reach.quickest_round_trip()) > QUEUE_MAX
}

async fn stand_by(space: &Space, until: Duration) {
    while has_late_save(space) && space.now() < until {
        space.clock().sleep(LOOK_PAUSE).await;
    }
}

/// Waits before a blob of a large transfer sets out, if the way is needed.
pub(super) async fn give(space: &Space) {
    if is_needed(space) {
        stand_by(space, space.now() + COURTESY).await;
    }
}

/// Fetches a blob of a large transfer, and starts that over if the way is needed meanwhile.
pub(super) async fn get_politely<F: Future>(space: &Space, get: impl Fn() -> F) -> F::Output {
    let mut until = None;
    loop {
        let needed = async {
            while !is_needed(space) || until.is_some_and(|until| until <= space.now()) {
                space.clock().sleep(LOOK_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = needed => {}
            outcome = get() => return outcome,
        }
        stand_by(space, *until.get_or_insert(space.now() + COURTESY)).await;
    }
}
