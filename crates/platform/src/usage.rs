//! What a process has used, for benchmarks.

use std::{fs, time::Duration};

use rustix::param::{clock_ticks_per_second, page_size};

/// What a process has used so far.
pub struct Usage {
    /// Its processor time, in and out of the kernel.
    pub cpu: Duration,
    /// The memory that it has resident now.
    pub resident_bytes: u64,
}

/// What the process with this id has used, if it lives and the system tells.
pub fn of(process: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    // The fields are counted from the one after the program's name, which may hold spaces.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |index: usize| fields.get(index)?.parse::<u64>().ok();
    Some(Usage {
        cpu: Duration::from_secs(field(11)? + field(12)?) / clock_ticks_per_second() as u32,
        resident_bytes: field(21)? * page_size() as u64,
    })
}

/// The most memory that it has had resident at once.
pub fn peak_bytes(process: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let kibibytes = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}
