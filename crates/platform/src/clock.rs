//! The clock that leases go by.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Time since boot, counting suspend. A lease must lapse while the lid is closed.
pub fn time_since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: ClockId = ClockId::Boottime;
    // On macOS and OpenBSD the monotonic clock keeps counting during sleep.
    #[cfg(not(target_os = "linux"))]
    const CLOCK: ClockId = ClockId::Monotonic;
    clock_gettime(CLOCK).try_into().expect("time since boot is not negative")
}
