//! What a process has used, for benchmarks.

use std::{fs, time::Duration};

use rustix::param::{clock_ticks_per_second, page_size};

/// What a process has used so far.
pub struct Usage {
    /// Its processor time, in and out of the kernel.
    pub cpu: Duration,
    /// The memory that it has resident now.
    pub resident_bytes: u64,
    /// The bytes that it has had written to disks. Those in memory count for nothing.
    pub written_bytes: u64,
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
        written_bytes: number_in(process, "io", "write_bytes:").unwrap_or(0),
    })
}

/// The most memory that it has had resident at once.
pub fn peak_bytes(process: u32) -> Option<u64> {
    number_in(process, "status", "VmHWM:").map(|kibibytes| kibibytes << 10)
}

/// How many files and sockets it has open.
pub fn descriptors(process: u32) -> Option<usize> {
    Some(fs::read_dir(format!("/proc/{process}/fd")).ok()?.count())
}

/// The number after the first `label` in one of the files that describe a process.
fn number_in(process: u32, file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{process}/{file}")).ok()?;
    text.split_once(label)?.1.split_whitespace().next()?.parse().ok()
}
