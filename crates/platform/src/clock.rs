//! The clock that leases go by.

use std::{sync::LazyLock, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// A name that the system draws anew at each boot, if it has one.
pub fn boot_id() -> Option<&'static [u8]> {
    static ID: LazyLock<Option<Vec<u8>>> =
        LazyLock::new(|| std::fs::read("/proc/sys/kernel/random/boot_id").ok());
    ID.as_deref()
}

/// A name that the system keeps until it is installed anew, if it has one.
pub fn machine_id() -> Option<Vec<u8>> {
    let ids = ["/etc/machine-id", "/var/lib/dbus/machine-id"].map(std::fs::read);
    ids.into_iter().flatten().find(|id| id.len() >= 32)
}

/// Time since boot, counting suspend. A lease must lapse while the lid is closed.
pub fn time_since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("time since boot is not negative")
}

/// Time since boot, not counting suspend. It is slewed along with the wall clock, but never set.
pub fn time_awake() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("time awake is not negative")
}
