//! Everything that a device needs from one particular operating system.
//!
//! Linux is the only system tested. A port supplies these functions, and nothing else in this
//! crate changes.

use std::{
    env,
    fs::{self, DirBuilder, File, OpenOptions},
    io,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::{
    process::{Resource, Rlimit, setrlimit},
    time::{ClockId, clock_gettime},
};

/// Time since boot, counting suspend. A lease must lapse while the lid is closed.
pub fn time_since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: ClockId = ClockId::Boottime;
    // On macOS and OpenBSD the monotonic clock keeps counting during sleep.
    #[cfg(not(target_os = "linux"))]
    const CLOCK: ClockId = ClockId::Monotonic;
    clock_gettime(CLOCK).try_into().expect("time since boot is not negative")
}

/// Where a device keeps its state unless told otherwise: `$XDG_STATE_HOME/cranny`.
///
/// It is state, not data: a copy restored from a backup is a clone of the device.
pub fn default_home() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    Some(state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("cranny"))
}

/// Creates a directory, if need be, that only this user can enter.
pub fn create_private_dir(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    // One that holds other things may be meant for other people too.
    if fs::metadata(dir)?.permissions().mode() & 0o077 != 0 && dir.read_dir()?.next().is_none() {
        fs::set_permissions(dir, PermissionsExt::from_mode(0o700))?;
    }
    Ok(())
}

/// Options that create a file that only this user can read.
pub fn private_file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).mode(0o600);
    options
}

/// Makes a directory's creations, renames and removals survive a power loss.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Gives freed memory back to the system. Bursts of work would otherwise set a process's size.
pub fn release_freed_memory() {
    #[cfg(target_os = "linux")]
    crate::memory::trim();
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
pub fn guard_memory() -> io::Result<Swap> {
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
