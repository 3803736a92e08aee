//! What can happen in a trace.

use anyhow::{Result, bail, ensure};
use cranny_format::DocPath;
use serde::{Deserialize, Serialize};

use super::{DeviceNo, Setup, StoreNo, check_seconds};

/// Something that happens at a set time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Seconds from the start. Events below 0 are loaded before the clock starts.
    pub t: f64,
    /// What happens.
    #[serde(flatten)]
    pub op: Op,
}

/// What a user does, or what goes wrong.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Op {
    /// Creates or replaces a file. Equal `size` and `seed` give equal, incompressible bytes.
    Write { device: DeviceNo, path: DocPath, size: u64, seed: u64 },
    /// Extends a file.
    Append { device: DeviceNo, path: DocPath, size: u64, seed: u64 },
    /// Overwrites part of a file in place.
    Edit { device: DeviceNo, path: DocPath, offset: u64, size: u64, seed: u64 },
    /// Extends a file as many editors do, by renaming a longer copy over it.
    Revise { device: DeviceNo, path: DocPath, size: u64, seed: u64 },
    /// Renames a file.
    Rename { device: DeviceNo, path: DocPath, to: DocPath },
    /// Deletes a file.
    Delete { device: DeviceNo, path: DocPath },
    /// Reads a file, fetching it on demand.
    Read { device: DeviceNo, path: DocPath },
    /// Keeps a file open for writing, as an editor or a database does, and writes nothing.
    HoldOpen { device: DeviceNo, path: DocPath, seconds: f64 },
    /// Cuts a device off from the stores. Its user keeps working.
    Offline { device: DeviceNo },
    /// Ends [`Op::Offline`].
    Online { device: DeviceNo },
    /// Sends SIGKILL to a device.
    Kill { device: DeviceNo },
    /// Sends SIGKILL to an admin as soon as its request is saved and it is handing out new keys.
    KillRotating { device: DeviceNo },
    /// Starts a killed device again.
    Restart { device: DeviceNo },
    /// Kills a device, and starts it again on the build under test.
    Upgrade { device: DeviceNo },
    /// Freezes a device or a store with its requests in flight.
    Pause {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        device: Option<DeviceNo>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        store: Option<StoreNo>,
        seconds: f64,
    },
    /// Copies a device's home and folder. The cracker gets the copy if the device is revoked.
    SnapshotDisk { device: DeviceNo },
    /// Puts the copy back while the device is killed.
    RestoreDisk { device: DeviceNo },
    /// Has `by` revoke `device`, as `revoke --since now` does.
    Revoke { by: DeviceNo, device: DeviceNo },
    /// Has `by` compact the space.
    Compact { by: DeviceNo },
    /// Has `by` run `check --repair`.
    Repair { by: DeviceNo },
    /// Has `by` invite a spare device, which joins.
    Join { by: DeviceNo, device: DeviceNo },
    /// Has a spare device enter with the recovery kit.
    Recover { device: DeviceNo },
    /// Has an admin run `lender on`.
    Lend { device: DeviceNo },
    /// Has it run `lender off`.
    Resign { device: DeviceNo },
    /// Has `by` run `store add` for a spare store.
    StoreAdd { by: DeviceNo, store: StoreNo },
    /// Has `by` run `store remove`. The store is switched off `seconds` after that succeeds, and
    /// then declared destroyed, as that command asks for a home store.
    StoreRemove { by: DeviceNo, store: StoreNo, seconds: f64 },
    /// Has `by` run `store destroyed`.
    StoreDestroyed { by: DeviceNo, store: StoreNo },
    /// Makes a link to a file.
    Share { device: DeviceNo, path: DocPath },
    /// Ends the links that were made at a path.
    Unshare { device: DeviceNo, path: DocPath },
    /// Has an outsider open the links that were made at a path.
    Open { path: DocPath },
    /// Sends SIGKILL to a store.
    StoreDown { store: StoreNo },
    /// Starts a store again.
    StoreUp { store: StoreNo },
    /// Empties a store that is down.
    StoreWipe { store: StoreNo },
    /// Copies a store's disk.
    StoreSnapshot { store: StoreNo },
    /// Puts the copy back while the store is down.
    StoreRestore { store: StoreNo },
    /// A store takes requests and never answers them.
    StoreSilent { store: StoreNo, seconds: f64 },
    /// A store answers 503 with `Retry-After`: to one device or to all, and maybe only to uploads.
    StoreBusy {
        store: StoreNo,
        seconds: f64,
        retry_after_s: u32,
        #[serde(default)]
        uploads_only: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        device: Option<DeviceNo>,
    },
    /// A store serves the devices `rate` requests a second in all, and answers 429 to the rest.
    StoreRationed { store: StoreNo, seconds: f64, rate: u32 },
    /// A store answers 507 to every put.
    StoreFull { store: StoreNo, seconds: f64 },
    /// Kills for a time every device that is relaying news just then. One that shares its process
    /// is cut off from the stores instead, which no other device can tell apart.
    KillRelays { seconds: f64 },
    /// Nothing. It makes a trace last until its time.
    Wait,
}

impl Event {
    pub(super) fn check(&self, setup: &Setup) -> Result<()> {
        check_seconds(self.t.abs())?;
        match self.op {
            Op::Pause { device, store, .. } if device.is_some() == store.is_some() => {
                bail!("a pause names either a device or a store")
            }
            Op::StoreBusy { seconds, device, .. } => {
                check_seconds(seconds)?;
                device.map_or(Ok(()), |device| setup.check_device(device))?;
            }
            Op::Pause { seconds, .. }
            | Op::HoldOpen { seconds, .. }
            | Op::StoreSilent { seconds, .. }
            | Op::StoreRationed { seconds, .. }
            | Op::StoreFull { seconds, .. }
            | Op::KillRelays { seconds }
            | Op::StoreRemove { seconds, .. } => check_seconds(seconds)?,
            Op::Join { device, .. } | Op::Recover { device } if device < setup.first_devices() => {
                bail!("device {device} is not a spare")
            }
            Op::Join { by, .. } => setup.check_device(by)?,
            Op::Revoke { device, .. } => setup.check_device(device)?,
            _ => {}
        }
        if let Some(store) = self.op.store() {
            ensure!(store < setup.stores, "there is no store {store}");
        }
        self.op.device().map_or(Ok(()), |device| setup.check_device(device))
    }
}

impl Op {
    /// The device on which this happens. Replay keeps each device's order.
    pub fn device(&self) -> Option<DeviceNo> {
        match *self {
            Self::Write { device, .. }
            | Self::Append { device, .. }
            | Self::Edit { device, .. }
            | Self::Rename { device, .. }
            | Self::Delete { device, .. }
            | Self::Read { device, .. }
            | Self::HoldOpen { device, .. }
            | Self::Offline { device }
            | Self::Online { device }
            | Self::Kill { device }
            | Self::KillRotating { device }
            | Self::Restart { device }
            | Self::Upgrade { device }
            | Self::SnapshotDisk { device }
            | Self::RestoreDisk { device }
            | Self::Share { device, .. }
            | Self::Unshare { device, .. }
            | Self::Join { device, .. }
            | Self::Recover { device }
            | Self::Lend { device }
            | Self::Resign { device }
            | Self::StoreAdd { by: device, .. }
            | Self::StoreRemove { by: device, .. }
            | Self::StoreDestroyed { by: device, .. }
            | Self::Repair { by: device }
            | Self::Revoke { by: device, .. }
            | Self::Compact { by: device } => Some(device),
            Self::Pause { device, .. } => device,
            _ => None,
        }
    }

    /// The store to which this happens.
    pub fn store(&self) -> Option<StoreNo> {
        match *self {
            Self::StoreDown { store }
            | Self::StoreUp { store }
            | Self::StoreWipe { store }
            | Self::StoreSnapshot { store }
            | Self::StoreSilent { store, .. }
            | Self::StoreBusy { store, .. }
            | Self::StoreRationed { store, .. }
            | Self::StoreFull { store, .. }
            | Self::StoreAdd { store, .. }
            | Self::StoreRemove { store, .. }
            | Self::StoreDestroyed { store, .. }
            | Self::StoreRestore { store } => Some(store),
            Self::Pause { store, .. } => store,
            _ => None,
        }
    }

    /// Whether this signals its device's process, which therefore must hold no other device.
    pub fn signals_device(&self) -> bool {
        matches!(
            self,
            Self::Kill { .. }
                | Self::KillRotating { .. }
                | Self::Upgrade { .. }
                | Self::SnapshotDisk { .. }
                | Self::Pause { device: Some(_), .. }
        )
    }
}
