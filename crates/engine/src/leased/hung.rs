//! Puts that were given up and may still land: a connection can deliver one minutes later, after
//! both the move and the litter have deleted its name.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{StoreId, epoch::EpochId};
use parking_lot::Mutex;

use crate::{
    Space,
    leases::EpochLease,
    reach::{Named, Object},
};

/// A name is deleted again this long after its put failed, and then each time that age has doubled.
const FIRST_AGE: Duration = Duration::from_secs(30);
/// Linux gives a connection up after about 15 minutes of retransmission.
pub(crate) const LAST_AGE: Duration = Duration::from_secs(16 * 60);

/// The puts of this run that may still land. Their litter stays on record, so the next run deletes them once more.
#[derive(Default)]
pub(crate) struct HungPuts(Mutex<BTreeMap<(Object, Vec<StoreId>), HungPut>>);

/// One such put.
struct HungPut {
    epoch: EpochId,
    failed_at: Duration,
    /// The age at which its name is next due.
    age: Duration,
    /// Whether the litter has deleted its name.
    is_swept: bool,
}

impl HungPuts {
    /// Whether a name has been deleted once, and is left to these sweeps for the rest of this run.
    pub(crate) fn is_swept(&self, name: Object) -> bool {
        self.0.lock().iter().any(|((other, _), put)| *other == name && put.is_swept)
    }

    /// Notes that a name has been deleted, and returns whether a put of it may still land.
    pub(crate) fn note_swept(&self, name: Object) -> bool {
        let mut puts = self.0.lock();
        let puts = puts.iter_mut().filter(|((other, _), _)| *other == name);
        puts.map(|(_, put)| put.is_swept = true).count() > 0
    }

    /// The copies that are to be deleted again now, each with its epoch.
    pub(crate) fn take_due(&self, now: Duration) -> Vec<(EpochId, (Object, Vec<StoreId>))> {
        let mut due = Vec::new();
        self.0.lock().retain(|copies, put| {
            // A put may have failed since `now` was read.
            let age = now.saturating_sub(put.failed_at);
            if age < put.age {
                return true;
            }
            due.push((put.epoch, copies.clone()));
            put.age = LAST_AGE.min(2 * age);
            age < LAST_AGE
        });
        due
    }

    pub(crate) fn next_due(&self) -> Option<Duration> {
        self.0.lock().values().map(|it| it.failed_at + it.age).min()
    }
}

impl Space {
    /// Remembers a put that has failed, if it hung until its lease ran out.
    pub(crate) fn note_failed_put(
        &self,
        lease: &EpochLease,
        name: impl Named,
        stores: Vec<StoreId>,
    ) {
        let failed_at = self.now();
        if failed_at >= lease.until {
            let put =
                HungPut { epoch: lease.epoch.id(), failed_at, age: FIRST_AGE, is_swept: false };
            self.hung_puts.0.lock().insert((name.into(), stores), put);
            self.reach.wake_duties();
        }
    }
}
