//! Keeping a process's memory small, and off the disk.

use std::{fs, io, path::Path};

use rustix::{
    mm,
    process::{self, Resource, Rlimit, setrlimit},
};

pub use crate::allocator::Allocator;

/// Tunes the system's allocator. A program that uses [`Allocator`] calls this first.
pub fn share_pools() {
    crate::allocator::share_pools();
}

/// Gives freed memory back to the system. Bursts of work would otherwise set a process's size.
pub fn release_freed() {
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
    // A core handler that reads from a pipe ignores the limit above, but not this.
    process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable)?;
    let has_proc = Path::new("/proc/meminfo").exists();
    if !may_swap_to_disk(fs::read_to_string("/proc/swaps"), has_proc) {
        return Ok(Swap::Safe);
    }
    // Under a finite limit, locking future pages would make allocations fail.
    let unlimited = Rlimit { current: None, maximum: None };
    let all = mm::MlockAllFlags::CURRENT | mm::MlockAllFlags::FUTURE;
    let locked = setrlimit(Resource::Memlock, unlimited)
        .and_then(|()| mm::mlockall(all | mm::MlockAllFlags::ONFAULT));
    Ok(if locked.is_ok() || swap_is_forbidden() { Swap::Safe } else { Swap::Possible })
}

/// Whether `/proc/swaps` lists anything but compressed memory, or is hidden. A kernel that cannot
/// swap has the rest of `/proc`, and no such file.
fn may_swap_to_disk(table: io::Result<String>, has_proc: bool) -> bool {
    match table {
        Ok(table) => table.lines().skip(1).any(|line| !line.starts_with("/dev/zram")),
        Err(error) => error.kind() != io::ErrorKind::NotFound || !has_proc,
    }
}

/// Whether this process's control group may not swap, as under `MemorySwapMax=0`.
fn swap_is_forbidden() -> bool {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    groups.lines().filter_map(|line| line.strip_prefix("0::")).any(|group| {
        let limit = fs::read_to_string(format!("/sys/fs/cgroup{group}/memory.swap.max"));
        limit.is_ok_and(|limit| limit.trim() == "0")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_swap_on_a_disk_counts() {
        let header = "Filename Type Size Used Priority\n";
        let swaps_to_disk = |table: &str| may_swap_to_disk(Ok(table.into()), true);
        assert!(!swaps_to_disk(header));
        assert!(!swaps_to_disk(&format!("{header}/dev/zram0 partition 8 0 100\n")));
        assert!(swaps_to_disk(&format!("{header}/swapfile file 8 0 -2\n")));
    }

    #[test]
    fn a_hidden_table_may_list_swap() {
        assert!(may_swap_to_disk(Err(io::ErrorKind::PermissionDenied.into()), true));
        assert!(may_swap_to_disk(Err(io::ErrorKind::NotFound.into()), false));
        assert!(!may_swap_to_disk(Err(io::ErrorKind::NotFound.into()), true));
    }
}
