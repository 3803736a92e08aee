//! Names, for the messages of failures.

use cranny_engine::DeviceInfo;
use cranny_format::DeviceId;
pub use cranny_words::*;

use crate::describe;

/// The name of a device in `roster`, or else its id.
pub fn device_in(roster: &[DeviceInfo], id: DeviceId) -> String {
    describe::name_in(roster, id).to_string()
}
