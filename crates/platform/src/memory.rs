//! Keeping a process's memory small, and off the disk.

#[cfg(not(target_os = "linux"))]
pub use std::alloc::System as Allocator;
#[cfg(target_os = "linux")]
use std::fs;
use std::io;

use rustix::process::{Resource, Rlimit, setrlimit};

#[cfg(target_os = "linux")]
pub use crate::allocator::Allocator;

/// Tunes the system's allocator. A program that uses [`Allocator`] calls this first.
pub fn share_pools() {
    #[cfg(target_os = "linux")]
    crate::allocator::share_pools();
}

/// Gives freed memory back to the system. Bursts of work would otherwise set a process's size.
pub fn release_freed() {
    #[cfg(target_os = "linux")]
    crate::allocator::trim();
}

/// Whether this process's memory can end up on the disk in the clear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Swap {
    /// There is no swap on a disk, or this process cannot be swapped.
    Safe,
    /// Pages may be swapped out. That is safe only if the swap is encrypted.
    Possible,
}

/// Keeps this process's memory off the disk: no core dumps, and no swap where the system allows.
pub fn guard() -> io::Result<Swap> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    #[cfg(target_os = "linux")]
    {
        use rustix::{mm, process};

        // A core handler that reads from a pipe ignores the limit above, but not this.
        process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable)?;
        if swaps_to_disk(&fs::read_to_string("/proc/swaps").unwrap_or_default()) {
            // Under a finite limit, locking future pages would make allocations fail.
            let unlimited = Rlimit { current: None, maximum: None };
            let all = mm::MlockAllFlags::CURRENT | mm::MlockAllFlags::FUTURE;
            let locked = setrlimit(Resource::Memlock, unlimited)
                .and_then(|()| mm::mlockall(all | mm::MlockAllFlags::ONFAULT));
            if locked.is_err() && !swap_is_forbidden() {
                return Ok(Swap::Possible);
            }
        }
    }
    Ok(Swap::Safe)
}

/// Whether `/proc/swaps` lists anything but compressed memory.
#[cfg(target_os = "linux")]
fn swaps_to_disk(table: &str) -> bool {
    table.lines().skip(1).any(|line| !line.starts_with("/dev/zram"))
}

/// Whether this process's control group may not swap, as under `MemorySwapMax=0`.
#[cfg(target_os = "linux")]
fn swap_is_forbidden() -> bool {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    groups.lines().filter_map(|line| line.strip_prefix("0::")).any(|group| {
        let limit = fs::read_to_string(format!("/sys/fs/cgroup{group}/memory.swap.max"));
        limit.is_ok_and(|limit| limit.trim() == "0")
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_swap_on_a_disk_counts() {
        let header = "Filename Type Size Used Priority\n";
        assert!(!swaps_to_disk(header));
        assert!(!swaps_to_disk(&format!("{header}/dev/zram0 partition 8 0 100\n")));
        assert!(swaps_to_disk(&format!("{header}/swapfile file 8 0 -2\n")));
    }
}
