//! The folder's half of its age: a small file in the client's directory, which a copy takes along.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    time::SystemTime,
};

use cranny_format::{DocPath, decode, encode};
use cranny_platform::{
    directory::{Directory, Node},
    files,
};
use serde::{Deserialize, Serialize};

use super::{Tree, Trouble, marker::OWNER_FILE};

const AGE_FILE: &str = "age";

/// The name of a file that is to take its place.
const NEXT_FILE: &str = "next-age";

/// FAT keeps times no closer than this.
const COARSE_TICK_NS: i64 = 2_000_000_000;

/// Stands for one state of a folder. One that has never been dated has all zeros.
pub type Age = [u8; 16];

/// What a folder says of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Dating {
    pub age: Age,
    /// If the folder is a copy, when its original was last dated.
    pub copied_from_ns: Option<i64>,
    /// When the copy was made, if that was plainly later. Some disks give new inodes at every mount.
    pub copied_at_ns: Option<i64>,
    /// The time that the marker was given, if a copy has not kept its own. It has then kept no file's.
    pub retimed_ns: Option<i64>,
    /// When it was dated, and when something else than a dating last changed it.
    rewritten_ns: Option<(i64, i64)>,
}

impl Dating {
    /// What it says to an index that accepts these `ages`. A backup that is written over the folder
    /// keeps the marker's inode, and is a copy all the same.
    pub fn beside(self, ages: &[Age]) -> Self {
        let (from, at) = self.rewritten_ns.filter(|_| !ages.contains(&self.age)).unzip();
        Self {
            copied_from_ns: self.copied_from_ns.or(from),
            copied_at_ns: self.copied_at_ns.or(at),
            ..self
        }
    }
}

/// It has one size, so that it is rewritten in place: in one sector, and on a full disk too.
#[derive(Serialize, Deserialize)]
struct Stored {
    age: Age,
    written_ns: [u8; 8],
    /// The inode and time of birth of the file that this was written to.
    file: [[u8; 8]; 2],
}

impl Tree {
    pub fn dating(&self) -> Result<Dating, Trouble> {
        Ok(read(&self.client)?)
    }

    /// Describes the folder at a path.
    pub fn folder_at(&self, path: &DocPath) -> Result<Node, Trouble> {
        Ok(self.descend(Some(path), false)?.node()?)
    }

    /// Gives the folder a new age, durably.
    pub fn date(&self, age: Age) -> Result<(), Trouble> {
        let file = match self.client.open_to_write(AGE_FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.client.create_private_file(AGE_FILE)?
            }
            opened => opened?,
        };
        let node = Node::of(&file)?;
        if node.is_linked {
            return Ok(self.date_apart(age)?);
        }
        // Its name first: a run that finds it written must be able to count on that.
        if node.size == 0 {
            self.client.flush()?;
        }
        Ok(write(&file, node, age)?)
    }

    /// Dates a new file, so that a snapshot that shares the present one keeps its own age.
    fn date_apart(&self, age: Age) -> io::Result<()> {
        let _ = self.client.remove_file(NEXT_FILE);
        let file = self.client.create_private_file(NEXT_FILE)?;
        write(&file, Node::of(&file)?, age)?;
        self.client.respell(NEXT_FILE, AGE_FILE)?;
        self.client.flush()
    }
}

fn write(file: &File, node: Node, age: Age) -> io::Result<()> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64;
    let stored = Stored { age, written_ns: now.to_le_bytes(), file: identify(node) };
    files::overwrite(file, &encode(&stored))
}

/// Whether the marker's time is later than a dating can have left it. Writing the age may take a
/// while, but the owner was written before any.
fn is_retimed(client: &Directory, modified_ns: i64, written_ns: i64) -> bool {
    let is_later = |owner: Node| {
        let tick_ns = if owner.modified_ns % 1_000_000 == 0 { COARSE_TICK_NS } else { 0 };
        owner.modified_ns.min(modified_ns) > written_ns.saturating_add(tick_ns)
    };
    modified_ns > written_ns.saturating_add(COARSE_TICK_NS)
        || client.stat(OWNER_FILE).is_ok_and(is_later)
}

fn read(client: &Directory) -> io::Result<Dating> {
    let file = match client.open_file(AGE_FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Dating::default()),
        opened => opened?,
    };
    let node = Node::of(&file)?;
    let (found, mut bytes) = (identify(node), Vec::new());
    let made_ns = if node.born_ns == 0 { node.changed_ns - COARSE_TICK_NS } else { node.born_ns };
    file.take(512).read_to_end(&mut bytes)?;
    // A crash may have come between making the file and writing it.
    Ok(decode(&bytes).map_or_else(
        |_| Dating::default(),
        |Stored { age, written_ns, file }| Dating {
            age,
            copied_from_ns: (file != found).then_some(i64::from_le_bytes(written_ns)),
            copied_at_ns: (file != found && made_ns > i64::from_le_bytes(written_ns))
                .then_some(made_ns),
            retimed_ns: Some(node.modified_ns)
                .filter(|it| is_retimed(client, *it, i64::from_le_bytes(written_ns))),
            rewritten_ns: Some((i64::from_le_bytes(written_ns), node.changed_ns)).filter(
                |(dated, changed)| {
                    *changed > node.modified_ns.min(dated.saturating_add(COARSE_TICK_NS))
                },
            ),
        },
    ))
}

fn identify(node: Node) -> [[u8; 8]; 2] {
    [node.inode.to_le_bytes(), node.born_ns.to_le_bytes()]
}
