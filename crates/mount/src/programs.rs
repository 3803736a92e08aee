//! Which program is behind a request, as far as that tells what its user has seen.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};

/// A shell holds no document. It writes what its user made of what other programs showed her.
const SHELLS: &str = "sh bash dash zsh fish ksh";

/// These read files without showing them. A name with a star stands for all that begin so. Stored
/// numbers go by the order, so new names come last.
const SEARCHERS: &str = "grep egrep fgrep rg ag ack ugrep git file wc cksum md5sum sha1sum sha256sum \
                         sha512sum b3sum sync tar restic borg clam* tracker-* localsearch* baloo* \
                         recoll* tumblerd evince-thumb* totem-video-th* gdk-pixbuf-th* ffmpegthumb*";

/// A process, or every run of one searcher. It serves as the handle of the files that it opens.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program(pub u64);

impl Program {
    /// One of which nothing is known.
    const ANY: Self = Self(0);

    const FIRST_SEARCHER: u64 = 1 << 32;

    pub fn of_thread(thread: u32) -> Self {
        let status = fs::read(format!("/proc/{thread}/status")).unwrap_or_default();
        let status = String::from_utf8_lossy(&status);
        let field = |name| status.lines().find_map(|line| Some(line.strip_prefix(name)?.trim()));
        Self::named(
            field("Name:").unwrap_or_default(),
            field("Tgid:").and_then(|it| it.parse().ok()),
        )
    }

    fn named(name: &str, process: Option<u32>) -> Self {
        let fits = |it: &str| it.strip_suffix('*').map_or(it == name, |it| name.starts_with(it));
        match (SEARCHERS.split(' ').position(fits), process) {
            (Some(at), _) => Self(Self::FIRST_SEARCHER + at as u64),
            (_, Some(process)) if !SHELLS.split(' ').any(fits) => Self(process.into()),
            _ => Self::ANY,
        }
    }

    pub fn is_searcher(self) -> bool {
        self.0 >= Self::FIRST_SEARCHER
    }

    /// Whether it may hold a version in its memory, and write that back later.
    pub fn is_process(self) -> bool {
        self != Self::ANY && !self.is_searcher()
    }

    pub fn has_ended(self) -> bool {
        self.is_process() && !Path::new(&format!("/proc/{}", self.0)).exists()
    }
}
