//! Which file system a path is on.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

/// Changes when another file system is mounted at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MountId(u64);

/// A mounted file system.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mount {
    /// Its type, such as `ext4`, `nfs4` or `fuse.rclone`.
    pub kind: String,
    /// Its options, with commas between them.
    pub options: String,
}

impl MountId {
    /// The file system that `path` is on.
    pub fn of(path: &Path) -> io::Result<Self> {
        Ok(Self(fs::metadata(path)?.dev()))
    }

    /// Its type and options. Both are empty if the system does not list it, as with a subvolume.
    pub fn describe(self) -> Mount {
        let device =
            format!("{}:{}", rustix::fs::major(self.0 as _), rustix::fs::minor(self.0 as _));
        let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
        find(&String::from_utf8_lossy(&table), &device).unwrap_or_default()
    }
}

fn find(table: &str, device: &str) -> Option<Mount> {
    let line = table.lines().find(|line| line.split(' ').nth(2) == Some(device))?;
    let mut fields = line.split_once(" - ")?.1.split(' ');
    Some(Mount { kind: fields.next()?.into(), options: fields.nth(1)?.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_is_found_by_its_device() {
        let table = "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n\
                     41 22 0:53 / /mnt/a\\040b rw shared:7 - nfs4 nas:/x rw,acdirmax=9\n";
        let nfs = Mount { kind: "nfs4".into(), options: "rw,acdirmax=9".into() };
        assert_eq!([find(table, "0:53"), find(table, "0:5")], [Some(nfs), None]);
    }
}
