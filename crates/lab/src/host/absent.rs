//! Devices that join a space and never run, like laptops that stay shut.
//!
//! Each still costs the others a roster entry, a log to sweep and a grant in every rotation.

use std::sync::Arc;

use anyhow::Result;
use cranny_device::{Device, Options, SystemRuntime};
use cranny_folder::Selection;
use cranny_format::code::Invite;
use cranny_store::Connector;

use super::{Host, tenant::retry};

/// Joins as a new device, and throws its disk away.
pub(super) async fn join(host: &Host, invite: Invite) -> Result<()> {
    let disk = tempfile::tempdir_in(&host.config.disks)?;
    let options = Options::new(Arc::new(SystemRuntime::new()), Arc::new(Connector::new()));
    let (device, folder) =
        (Device::open(&disk.path().join("home"), options)?, disk.path().join("folder"));
    device.init("absent", "absent")?;
    let session =
        retry(|| device.join(invite.clone(), &folder, Selection::only(Vec::new()))).await?;
    session.space.close().await;
    Ok(())
}
