//! Which program is behind a request, as far as that tells what its user has seen.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};

/// A shell holds no document. It writes what its user made of what other programs showed her.
const SHELLS: &str = "sh bash dash zsh fish ksh";

/// These read files without showing them. A name with a star stands for all that begin so. Stored
/// numbers go by the order, so new names come last.
const SEARCHERS: &str = "grep egrep fgrep rg ag ack ugrep git file wc cksum md5sum sha1sum sha256sum \
                         sha512sum b3sum sync tar restic borg clam* tracker-* localsearch* baloo* \
                         recoll* tumblerd evince-thumb* totem-video-th* gdk-pixbuf-th* ffmpegthumb* \
                         rsync rclone duplicity kopia rdiff-backup bsdtar cpio zip 7z*";

/// The options with which `grep` passes lines on as they are.
const FILTER_OPTIONS: &[u8] = b"EFPaeivwx";

/// Whether a `grep` is making a new text out of one file, as in `grep -v old list > new`.
fn is_filtering(thread: u32) -> bool {
    let line = fs::read(format!("/proc/{thread}/cmdline")).unwrap_or_default();
    let words = line.split(|byte| *byte == 0).skip(1).filter(|word| !word.is_empty());
    let (options, operands): (Vec<_>, Vec<_>) = words.partition(|word| word[0] == b'-');
    let letters = Vec::from_iter(options.iter().flat_map(|word| &word[1..]).copied());
    let output = fs::read_link(format!("/proc/{thread}/fd/1"));
    let fills_file = output.is_ok_and(|it| it.is_absolute() && !it.starts_with("/dev"));
    operands.len() == 2
        && letters.iter().all(|letter| FILTER_OPTIONS.contains(letter))
        && (fills_file || letters.contains(&b'v'))
}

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
        let process = field("Tgid:").and_then(|it| it.parse().ok());
        // A worker thread may have a name of its own.
        let main = process.filter(|it| *it != thread);
        let name = main.and_then(|it| fs::read_to_string(format!("/proc/{it}/comm")).ok());
        match name.as_deref().or(field("Name:")).unwrap_or_default().trim() {
            "grep" if is_filtering(thread) => Self::ANY,
            name => Self::named(name, process),
        }
    }

    fn named(name: &str, process: Option<u32>) -> Self {
        let fits = |it: &str| it.strip_suffix('*').map_or(it == name, |it| name.starts_with(it));
        match (SEARCHERS.split(' ').position(fits), process) {
            (Some(at), _) => Self(Self::FIRST_SEARCHER + at as u64),
            (_, Some(process)) if !SHELLS.split(' ').any(fits) => Self(process.into()),
            _ => Self::ANY,
        }
    }

    /// Whether it is Git, which replaces only what it has stored unless it is told otherwise.
    pub fn is_git(self) -> bool {
        self == Self::named("git", None)
    }

    /// Whether it is a searcher whose reading counts for nothing. What it writes owes nothing to that.
    pub fn is_blind(self) -> bool {
        self.is_searcher() && !self.is_git()
    }

    pub fn is_searcher(self) -> bool {
        self.0 >= Self::FIRST_SEARCHER
    }

    /// Whether it may hold a version in its memory, and write that back later.
    pub fn is_process(self) -> bool {
        self != Self::ANY && !self.is_searcher()
    }

    /// Whether it has a file at this path open for writing, in a mount that is gone. No mount is asked.
    pub fn writes_in_closed_mount(self, path: &str) -> bool {
        let read = |name: &str| fs::read_to_string(format!("/proc/{}/{name}", self.0));
        let is_in_closed_mount = |descriptor: &str| {
            let info = read(&format!("fdinfo/{descriptor}")).ok()?;
            let field = |name| info.lines().find_map(|line| Some(line.strip_prefix(name)?.trim()));
            let (flags, mount) =
                (i32::from_str_radix(field("flags:")?, 8).ok()?, field("mnt_id:")?);
            let mounts = read("mountinfo").ok()?;
            Some(
                flags & libc::O_ACCMODE != libc::O_RDONLY
                    && mounts.lines().all(|line| line.split(' ').next() != Some(mount)),
            )
        };
        fs::read_dir(format!("/proc/{}/fd", self.0)).into_iter().flatten().flatten().any(|it| {
            let target = fs::read_link(it.path()).unwrap_or_default();
            target.to_string_lossy().trim_end_matches(" (deleted)").ends_with(&format!("/{path}"))
                && is_in_closed_mount(&it.file_name().to_string_lossy()) == Some(true)
        })
    }

    pub fn has_ended(self) -> bool {
        self.is_process() && !Path::new(&format!("/proc/{}", self.0)).exists()
    }
}
