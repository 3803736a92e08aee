//! Telling whether a file changed without reading it.

use std::time::{Duration, SystemTime};

use cranny_format::document::Attributes;
use cranny_platform::directory::Node;
use serde::{Deserialize, Serialize};

/// Kernels advance file times in ticks of up to 10 ms.
const FINE_TICK: Duration = Duration::from_millis(12);

/// FAT keeps times to 2 s, and some other disks to 1 s or 10 ms.
const COARSE_TICK: Duration = Duration::from_secs(2);

/// What the file system says about a file. Any write changes it, even one that restores the size
/// and modification time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub inode: u64,
    /// When the inode was made, or 0 if the disk does not say. Inode numbers alone are reused.
    pub born_ns: i64,
    pub size: u64,
    pub modified_ns: i64,
    /// When the inode last changed. No program can set this.
    pub changed_ns: i64,
    pub mode: u16,
}

/// What a rename leaves of a stamp, and no other file has.
pub type FileId = (u64, i64, u64);

impl From<Node> for Stamp {
    fn from(Node { inode, born_ns, size, modified_ns, changed_ns, mode, .. }: Node) -> Self {
        Self { inode, born_ns, size, modified_ns, changed_ns, mode }
    }
}

impl Stamp {
    /// The parts that sync.
    pub fn attributes(&self) -> Attributes {
        Attributes { modified_ns: self.modified_ns, mode: self.mode, bond: None }
    }

    /// Whether both stamps are of one file, whatever was written to it in between.
    pub fn is_same_file(&self, other: &Self) -> bool {
        (self.inode, self.born_ns) == (other.inode, other.born_ns)
    }

    /// A time at which the file, or what it holds, was there already. A move between disks gives a
    /// new time of birth, and some disks keep none.
    pub fn made_ns(&self) -> i64 {
        if self.born_ns == 0 { self.modified_ns } else { self.born_ns.min(self.modified_ns) }
    }

    /// Whether this file was there before the one that it replaces last changed. An editor makes its
    /// new file afterwards, though it may give it the old one's time.
    pub fn predates(&self, old: &Self) -> bool {
        let is_coarse = self.born_ns == 0 && self.modified_ns % 1_000_000_000 == 0;
        let slack_ns = if is_coarse { COARSE_TICK.as_nanos() as i64 } else { 0 };
        match self.modified_ns == old.modified_ns {
            true => (1..old.changed_ns).contains(&self.born_ns),
            false => self.made_ns().saturating_add(slack_ns) < old.changed_ns,
        }
    }

    /// Where a disk keeps no time of birth, this changes with every write.
    pub fn id(&self) -> FileId {
        match self.born_ns {
            0 => (self.inode, self.modified_ns, self.size),
            born_ns => (self.inode, born_ns, 0),
        }
    }

    /// Whether at most a rename lies between the two stamps.
    pub fn is_unwritten_since(&self, other: &Self) -> bool {
        self.is_same_file(other) && (self.size, self.modified_ns) == (other.size, other.modified_ns)
    }

    /// Waits until a further write would get a later time. Without this, a write in the same tick
    /// as the last could go unnoticed for ever.
    ///
    /// Returns `false` if the disk's ticks are too long to wait for.
    pub fn wait_until_telling(&self) -> bool {
        if self.tick() == COARSE_TICK {
            return self.is_telling();
        }
        std::thread::sleep(FINE_TICK.saturating_sub(self.age()));
        true
    }

    /// Whether that is so already.
    pub fn is_telling(&self) -> bool {
        self.age() > self.tick()
    }

    fn tick(&self) -> Duration {
        if self.changed_ns % 10_000_000 == 0 { COARSE_TICK } else { FINE_TICK }
    }

    fn age(&self) -> Duration {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        now.abs_diff(Duration::from_nanos(self.changed_ns.max(0) as u64))
    }
}
