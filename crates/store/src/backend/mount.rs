//! What a mount's cache does to a directory store.
//!
//! No probe can see it, since a probe reads through the same cache. Each device mounts the
//! directory in its own way, so each judges its own mount.

use std::{io, path::Path, time::Duration};

use cranny_platform::mounts::{Mount, MountId};

/// How old the answers of a directory may be on this device, or why it cannot be a store at all.
/// The directory need not exist yet. This may block.
pub(crate) fn staleness_of(directory: &Path) -> Result<Duration, String> {
    let mount = directory.ancestors().find_map(|path| MountId::of(path).ok());
    mount.map_or(Ok(Duration::ZERO), |mount| staleness(&mount.describe()))
}

/// Fails unless a mount's answers are never older than `allowed`.
pub(super) fn check(mount: &Mount, allowed: Duration) -> io::Result<()> {
    match staleness(mount).map_err(io::Error::other)? {
        bound if bound <= allowed => Ok(()),
        bound => Err(io::Error::other(format!(
            "this device's {} mount may give answers {} s old, and the space allows for {} s: mount \
             it with the option actimeo=0",
            mount.kind,
            bound.as_secs(),
            allowed.as_secs()
        ))),
    }
}

fn staleness(Mount { kind, options }: &Mount) -> Result<Duration, String> {
    let value = |name| options.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
    let has = |option| options.split(',').any(|it| it == option);
    let seconds = |name, default| {
        Duration::from_secs(value(name).and_then(|it| it.parse().ok()).unwrap_or(default))
    };
    let unfit = |remedy| {
        Err(format!(
            "it is on a {kind} mount, which may say that it has saved or deleted what its server \
             has not. {remedy}"
        ))
    };
    // `fuseblk` is a disk of this machine's, and so is not among these.
    match kind.split('.').next().unwrap_or_default() {
        "fuse" | "coda" => unfit("Name the server itself, as in rclone:REMOTE:FOLDER"),
        "nfs" | "nfs4" if has("noac") => Ok(Duration::ZERO),
        // A name counts as absent for as long as its directory's attributes are kept.
        "nfs" | "nfs4" => Ok(seconds("acdirmax", 60).max(seconds("acregmax", 60))),
        "cifs" | "smb3" if has("cache=loose") || has("nostrictsync") => {
            unfit("Mount it without the options cache=loose and nostrictsync")
        }
        "cifs" | "smb3" => Ok(match value("actimeo") {
            Some(_) => seconds("actimeo", 1),
            None => seconds("acdirmax", 1).max(seconds("acregmax", 1)),
        }),
        "9p" if value("cache").is_some_and(|cache| !["none", "0x0"].contains(&cache)) => {
            unfit("Mount it with the option cache=none")
        }
        _ => Ok(Duration::ZERO),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mount(kind: &str, options: &str) -> Mount {
        Mount { kind: kind.into(), options: options.into() }
    }

    #[test]
    fn a_caching_mount_gets_a_bound_or_is_refused() {
        for (kind, options, seconds) in [
            ("ext4", "rw", Some(0)),
            ("fuseblk", "rw", Some(0)),
            ("nfs4", "rw,vers=4.2", Some(60)),
            ("nfs", "rw,acregmax=3,acdirmax=90", Some(90)),
            ("nfs4", "rw,acregmin=0,acregmax=0,acdirmin=0,acdirmax=0", Some(0)),
            ("cifs", "rw,cache=strict,actimeo=7", Some(7)),
            ("cifs", "rw,cache=loose,actimeo=1", None),
            ("9p", "rw,cache=loose", None),
            ("fuse.rclone", "rw", None),
            ("fuse", "rw", None),
        ] {
            let bound = staleness(&mount(kind, options)).ok();
            assert_eq!(bound, seconds.map(Duration::from_secs), "{kind} {options}");
        }
    }

    #[test]
    fn a_device_whose_mount_is_staler_than_the_space_allows_does_not_use_it() {
        let nfs = mount("nfs4", "rw");
        assert!(check(&nfs, Duration::from_secs(60)).is_ok());
        assert!(check(&nfs, Duration::from_secs(5)).unwrap_err().to_string().contains("actimeo"));
    }
}
