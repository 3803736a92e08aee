//! Paths that never sync, in gitignore syntax.

use std::{
    fs,
    io::{self, Write},
    ops::RangeInclusive,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::LazyLock,
};

use cranny_engine::without_conflict_mark;
use cranny_platform::{clock::time_since_boot, directory::Directory, files};

use crate::{
    Error, Result, SkipReason,
    disk::{CLIENT_DIRECTORY, Tree},
    index::Index,
    latecomers,
    rules::Rules,
};

/// The file at the top of a folder that holds this device's own rules.
pub const IGNORE_FILE: &str = ".crannyignore";

/// The folders that systems keep for themselves.
const DEFAULT_FOLDER_RULES: &str = r"
.Spotlight-V100/
.fseventsd/
.Trashes/
.Trash-[0-9]*/
/lost+found/
$RECYCLE.BIN/
System Volume Information/
.cranny/
!**/.git/**
**/.git/objects/tmp_*/
";

/// Editor and system litter. Inside `.git`, any name may be a branch, so only locks are left out.
const DEFAULT_FILE_RULES: &str = r"
.DS_Store
._*
Thumbs.db
desktop.ini
*~
.*.sw[a-px]
.#*
\#*#
~$*
.~lock.*#
.goutputstream-*
*___jb_tmp___
*___jb_old___
*.crdownload
.nfs0*
.fuse_hidden*
!**/.git/**
**/.git/**/*.lock
**/.git/objects/**/tmp_*
";

/// An office program's lock file holds just a user's name, in 162 or 165 bytes.
const OFFICE_LOCK_BYTES: RangeInclusive<u64> = 162..=165;

/// What macOS keeps beside a file on a disk with no attributes, unless they are many.
const APPLE_DOUBLE_BYTES: u64 = 4096;

/// How long rules that keep changing hold up a survey, in waits. Then the folder pauses.
const REREADS_MAX: usize = 4;

/// A file that changed more seconds than this after its time of writing was not saved, but copied.
const SAVE_S_MAX: i64 = 2;

const NOT_UTF8: &str = "it is not UTF-8 text; save it again in that encoding";

/// For files, and for folders.
static DEFAULTS: LazyLock<[Rules; 2]> = LazyLock::new(|| {
    [DEFAULT_FILE_RULES, DEFAULT_FOLDER_RULES].map(|rules| Rules::parse(rules, &[]))
});

/// What becomes of a path, from the mildest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Synced,
    /// A rule nearly names it, so it is kept back and listed.
    Doubted,
    Ignored,
}

/// The user's rules, which outrank the defaults.
#[derive(Default)]
pub struct Ignores {
    text: String,
    own: Rules,
}

impl Ignores {
    /// Reads a folder's rules. A rule that cannot be read is an error, since going on without it
    /// would upload what the user meant to keep back.
    pub fn load(root: &Path) -> Result<Self> {
        let path = root.join(IGNORE_FILE);
        let text = match fs::read_to_string(&path) {
            Ok(text) if !text.contains('\0') => text,
            // A link to rules that are out of reach is not the same as no rules.
            Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => {
                return Ok(Self::default());
            }
            Err(error) if error.kind() != io::ErrorKind::InvalidData => {
                return Err(Error::io(&path, error));
            }
            _ => return Err(Error::io(&path, NOT_UTF8)),
        };
        Ok(Self::parse(text, root))
    }

    /// Reads the rules again. Changed ones count only if they are still the same after a `wait`: an
    /// editor empties the file or moves it aside to save it, and for that moment nothing is kept back.
    pub fn reload(&self, root: &Path, mut wait: impl FnMut()) -> Result<Self> {
        let mut last = Self::load(root)?;
        if self.text.is_empty() || last.text == self.text {
            return Ok(last);
        }
        for _ in 0..REREADS_MAX {
            wait();
            let now = Self::load(root)?;
            if now.text == last.text {
                return Ok(now);
            }
            last = now;
        }
        Err(Error::io(&root.join(IGNORE_FILE), "it keeps changing"))
    }

    /// Fails if these rules are new, and may be only a part of what their user wrote.
    pub fn check_whole(&self, index: &Index, tree: &Tree, root: &Path) -> Result<()> {
        let last = index.rules()?.pop().unwrap_or_default();
        if last.is_empty() || last == self.text {
            return Ok(());
        }
        let path = root.join(IGNORE_FILE);
        let found = fs::metadata(&path).ok();
        let age = found.as_ref().and_then(|it| it.modified().ok()?.elapsed().ok());
        let is_copy = |it: fs::Metadata| {
            let modified_ns =
                it.mtime().saturating_mul(1_000_000_000).saturating_add(it.mtime_nsec());
            let is_restored = latecomers::may_have_brought_rules(index, modified_ns)?;
            Ok::<_, Error>(is_restored || it.ctime() > it.mtime().saturating_add(SAVE_S_MAX))
        };
        let why = if tree.are_rules_being_written() {
            "a program is still writing it"
        } else if self.text.is_empty() && age.is_some_and(|age| age > time_since_boot()) {
            "it is empty, perhaps from a power cut; write the rules again, or delete it to have none"
        } else if may_uncover(&last, &self.text) && found.map_or(Ok(false), is_copy)? {
            "an older copy seems to have replaced it, and lacks some rules or allows more; check it, and save it again"
        } else {
            return Ok(());
        };
        Err(Error::Paused(Error::io(&path, why).to_string()))
    }

    /// Whether the folder still has these rules.
    pub fn are_current(&self, root: &Path) -> bool {
        Self::load(root).is_ok_and(|now| now.text == self.text)
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn parse(text: String, root: &Path) -> Self {
        let from_home = |home| Some(Path::new("~").join(root.strip_prefix(home).ok()?));
        let tops =
            [Some(root.into()), root.canonicalize().ok(), std::env::home_dir().and_then(from_home)];
        let tops =
            Vec::from_iter(tops.iter().flatten().map(|it| it.to_string_lossy().into_owned()));
        Self { own: Rules::parse(&text, &tops), text }
    }

    /// Whether a rule keeps this very path back.
    pub fn names(&self, path: &str, is_folder: bool) -> bool {
        self.verdict(path, is_folder) != Verdict::Synced
    }

    /// Whether a rule keeps back this path or a folder above it.
    pub fn covers(&self, path: &str, is_folder: bool) -> bool {
        self.verdicts(path, is_folder).any(|verdict| verdict != Verdict::Synced)
    }

    /// Why a path is to be listed, if it is kept back only by a rule that nearly names it.
    pub fn doubt(&self, path: &str, is_folder: bool) -> Option<SkipReason> {
        let verdict = self.verdicts(path, is_folder).max();
        (verdict == Some(Verdict::Doubted)).then_some(SkipReason::NearlyIgnored)
    }

    /// Whether a file that a rule names may be a document all the same: a person could have chosen
    /// its name, and what it would be the litter of is not there. `has_sibling` looks for a name.
    pub fn may_hide_document(
        &self,
        path: &str,
        size: u64,
        has_sibling: impl Fn(&str) -> bool,
    ) -> bool {
        let name = path.rsplit('/').next().unwrap_or(path);
        let is_odd = if name.starts_with("~$") {
            !OFFICE_LOCK_BYTES.contains(&size)
        } else if let Some(original) = name.strip_prefix("._") {
            size != APPLE_DOUBLE_BYTES && !has_sibling(original)
        } else if let Some(original) = name.strip_suffix('~') {
            // Numbered backups end like `.~1~`.
            !has_sibling(original.rsplit_once(".~").map_or(original, |(original, _)| original))
        } else {
            let original = name.strip_prefix('#').and_then(|rest| rest.strip_suffix('#'));
            original.is_some_and(|original| !has_sibling(original))
        };
        is_odd && size > 0 && self.own.word(path, false).leaves_out.is_none()
    }

    /// The verdicts on a path and on the folders above it.
    fn verdicts(&self, path: &str, is_folder: bool) -> impl Iterator<Item = Verdict> {
        let above = path.match_indices('/').map(move |(end, _)| self.verdict(&path[..end], true));
        above.chain([self.verdict(path, is_folder)])
    }

    /// A conflict copy is kept back with its original.
    fn verdict(&self, path: &str, is_folder: bool) -> Verdict {
        let word = self.own.word(path, is_folder);
        let by_default = || DEFAULTS[usize::from(is_folder)].word(path, is_folder).leaves_out;
        let own = match word.leaves_out.or_else(by_default) {
            Some(true) => Verdict::Ignored,
            _ if word.is_near => Verdict::Doubted,
            _ => Verdict::Synced,
        };
        let original = without_conflict_mark(path).filter(|_| !is_folder);
        original.map_or(own, |original| own.max(self.verdict(&original, false)))
    }
}

/// Whether new rules may send what the old ones kept back: a line is gone, or a `!` rule is new or
/// now follows a rule that outranked it.
fn may_uncover(old: &str, new: &str) -> bool {
    let after = |text, rule| Vec::from_iter(str::lines(text).rev().take_while(|it| *it != rule));
    let lacks = |text: &str, line| text.lines().all(|it| it != line);
    old.lines().any(|line| lacks(new, line))
        || new.lines().filter(|line| line.trim_start().starts_with('!')).any(|rule| {
            lacks(old, rule) || after(old, rule).iter().any(|it| !after(new, rule).contains(it))
        })
}

/// The rules that were last in force, if the folder has no file for them.
pub fn missing(index: &Index, root: &Path) -> Result<Option<String>> {
    let found = fs::symlink_metadata(root.join(IGNORE_FILE));
    let is_missing = found.is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    Ok(index.rules()?.pop().filter(|text| is_missing && !text.is_empty()))
}

/// Gives a folder that has been replaced the rules that it lacks. Like its other missing files, they
/// are not taken for deleted.
pub fn put_back(index: &Index, root: &Path) -> Result<()> {
    let Some(text) = missing(index, root)? else { return Ok(()) };
    let (draft, path) = (root.join(CLIENT_DIRECTORY).join("rules"), root.join(IGNORE_FILE));
    let write = || {
        let mut file = files::private_file().truncate(true).open(&draft)?;
        file.write_all(text.as_bytes())?;
        files::flush(&file)?;
        fs::rename(&draft, &path)?;
        Directory::open(root)?.flush()
    };
    write().map_err(|error| Error::Paused(Error::io(&path, error).to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Ignores {
        Ignores::parse(text.into(), Path::new("/desk"))
    }

    #[test]
    fn defaults_cover_litter_and_spare_git() {
        let ignores = Ignores::default();
        for path in ["a/.DS_Store", "a.txt~", ".a.swp", "~$a.doc", "p/.git/index.lock", "#a#"] {
            assert!(ignores.covers(path, false), "{path}");
        }
        for path in ["a.txt", "Cargo.lock", ".gitignore", ".git/HEAD", ".git/refs/heads/#1#"] {
            assert!(!ignores.covers(path, false), "{path}");
        }
    }

    #[test]
    fn rules_match_as_they_were_meant() {
        let ignores = parse("./private\nt\u{e9}moins/\ncafe\u{301}");
        for path in ["private/a", "te\u{301}moins/a", "t\u{e9}moins/a", "caf\u{e9}"] {
            assert!(ignores.covers(path, false), "{path}");
        }
        assert!(!ignores.covers("city/private", false));
    }

    #[test]
    fn rules_in_another_encoding_are_refused() {
        let root = tempfile::tempdir().unwrap();
        for bytes in [&b"a\0\n\0"[..], b"\xff\xfea\0", b"caf\xe9"] {
            fs::write(root.path().join(IGNORE_FILE), bytes).unwrap();
            assert!(Ignores::load(root.path()).err().unwrap().to_string().contains(NOT_UTF8));
        }
    }

    #[test]
    fn rules_hold_while_an_editor_saves_them() {
        let root = tempfile::tempdir().unwrap();
        let (root, before) = (root.path(), parse("sources/"));
        let save = || fs::write(root.join(IGNORE_FILE), "sources/\nbuild/").unwrap();
        assert!(before.reload(root, save).unwrap().covers("sources/a", false));
        fs::write(root.join(IGNORE_FILE), "").unwrap();
        assert!(before.reload(root, save).unwrap().covers("sources/a", false));
        fs::remove_file(root.join(IGNORE_FILE)).unwrap();
        assert!(!before.reload(root, || {}).unwrap().covers("sources/a", false));
    }

    #[test]
    fn a_broken_link_to_the_rules_is_refused() {
        let root = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("unmounted", root.path().join(IGNORE_FILE)).unwrap();
        assert!(Ignores::load(root.path()).is_err());
    }

    #[test]
    fn rules_uncover_by_what_they_lack_or_allow() {
        for (new, uncovers) in
            [("*\n!a\nb\nc", false), ("*\n!a", true), ("*\n!a\nb\n!c", true), ("*\nb\n!a", true)]
        {
            assert_eq!(may_uncover("*\n!a\nb", new), uncovers, "{new}");
        }
    }

    #[test]
    fn own_rules_outrank_the_defaults() {
        let ignores = parse("\u{feff}build/\r!*~\r\n");
        assert!(ignores.covers("a/build/out.o", false));
        assert!(!ignores.covers("a/build", false));
        assert!(!ignores.covers("a.txt~", false));
    }
}
