//! Revocation, layer by layer: the request, the cut-off, the drain, and the look that ends a [move](crate::moves).

mod along;
mod another_look;
mod asking;
mod batches;
mod cut_off;
mod cutter;
mod drain;
mod ending;
mod evidence;
mod exceptions;
mod finish;
mod full_look;
mod hearsay;
mod hidden;
mod issuers;
mod latecomers;
mod looker;
mod names;
mod orders;
mod pleas;
mod precedence;
mod read_back;
mod recent;
mod records;
mod request;
mod roll_call;
mod sleepers;
mod third_home;
mod unchecked;
mod undated;
mod witnesses;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{DeviceId, epoch::EpochId};
use parking_lot::Mutex;

pub(crate) use self::batches::Subject;
pub use self::orders::OrderHold;
use crate::Error;

/// How far this run has come with each layer.
#[derive(Default)]
pub(crate) struct Revoker {
    /// Devices whose cut-off is under way, with why it last failed.
    cutting: Mutex<BTreeMap<DeviceId, Option<Error>>>,
    /// The devices that this run has cleared off every home store, and has yet to [tell of](issuers).
    cleared: Mutex<BTreeSet<DeviceId>>,
    /// The admins whose word on their grants this run waits for no longer, each with the device that it is about.
    given_up: Mutex<BTreeSet<(DeviceId, DeviceId)>>,
    /// For each draining epoch, the revoked devices that may have got no grant of it.
    stragglers: Mutex<BTreeMap<EpochId, BTreeSet<DeviceId>>>,
    /// When this admin is next to look for the devices that are marked absent.
    roll_due: Mutex<Duration>,
    emptied_since: latecomers::EmptiedSince,
    listings: batches::Listings,
    pace: asking::Pace,
    recent: recent::Recent,
    /// The latest job whose look has grown old while a helper's report was missing.
    unreported: Mutex<Option<EpochId>>,
}

impl Revoker {
    /// Makes the next look for absent devices due.
    pub fn call_roll_again(&self) {
        *self.roll_due.lock() = Duration::ZERO;
    }

    /// Why each cut-off that is held up last failed.
    pub fn cut_off_troubles(&self) -> BTreeMap<DeviceId, Error> {
        let cutting = self.cutting.lock();
        cutting.iter().filter_map(|(device, trouble)| Some((*device, trouble.clone()?))).collect()
    }

    /// Returns false if that cut-off is under way already.
    fn begin_cutting(&self, device: DeviceId) -> bool {
        let mut cutting = self.cutting.lock();
        !cutting.contains_key(&device) && cutting.insert(device, None).is_none()
    }
}
