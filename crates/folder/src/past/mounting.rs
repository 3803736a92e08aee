//! Telling a space that this device has mounted it, so that its loss can be assessed.
//!
//! A blob holds neighbouring files too, so no list of the files that were opened would be true.

use cranny_engine::{Result, Space};
use cranny_format::{
    DeviceId, Format,
    enrolment::Role,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Mounted;

impl Remark for Mounted {
    const KIND: Kind = Kind::new(120, Role::ReadOnly, Keep::All);

    type Subject = ();

    fn subject(&self) {}
}

/// Returns once that is saved. Format 2 can only say that the device may hold everything.
pub async fn declare_mount(space: &Space) -> Result<()> {
    match space.format() < Format::Three {
        true => space.declare_all().await,
        false => space.remark(&Mounted).await,
    }
}

/// Whether a device has ever said that it mounts a space.
pub fn has_mounted(space: &Space, device: DeviceId) -> bool {
    space.remarks::<Mounted>().iter().any(|said| said.author == device)
}
