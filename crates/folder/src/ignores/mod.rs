//! Paths that never sync, in gitignore syntax.
//!
//! Any folder may have a rule file. Each is asked by itself, and the strictest answer counts, so none
//! publishes what another keeps back. Walks report the ones that are not known yet.

#[cfg(unix)]
mod files;
#[cfg(unix)]
mod foreign;
#[cfg(unix)]
mod former;
#[cfg(unix)]
mod lingering;
mod naming;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    path::Path,
    sync::LazyLock,
};

use cranny_engine::without_conflict_mark;

pub use self::naming::{IGNORE_FILE, holds_rules};
use self::naming::{Naming, folders_above, split};
#[cfg(unix)]
pub use self::{
    files::{deleted, keep_changing, last_paths, put_back},
    foreign::Foreign,
    former::FormerRules,
    lingering::{Lingering, Vigil, last_change},
};
use crate::{
    SkipReason,
    rules::{Rules, Word},
};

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

/// What programs that copy or download add to a name until its file is whole.
const TRANSIT_ENDINGS: [&str; 8] =
    ["filepart", "part", "partial", "download", "opdownload", "!qB", "tmp", "temp"];

/// An office program's lock file holds just a user's name, in 162 or 165 bytes.
const OFFICE_LOCK_BYTES: RangeInclusive<u64> = 162..=165;

/// What macOS keeps beside a file on a disk with no attributes, unless they are many.
const APPLE_DOUBLE_BYTES: u64 = 4096;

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
    /// The same for a rule in a file with a mistaken name.
    Mistaken,
    Ignored,
}

/// The user's rules, which outrank the defaults.
#[derive(Default)]
pub struct Ignores {
    /// All files in one text: the proper one at the top, and then each other's path and text after NULs.
    text: String,
    /// By their folders.
    files: BTreeMap<String, Vec<RuleFile>>,
    /// The paths of the rule files that came from the space, and do not count.
    foreign: BTreeSet<String>,
}

struct RuleFile {
    path: String,
    text: String,
    is_proper: bool,
    rules: Rules,
}

impl Ignores {
    /// What [`Self::parse`] makes these rules from.
    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn parse(text: String, root: &Path) -> Self {
        let mut all = Self::default();
        sections(&text).for_each(|(path, text)| all.add(path, text, root));
        all
    }

    /// Whether the rule file at a path has been taken into account.
    pub fn knows(&self, path: &str) -> bool {
        self.text_at(path).is_some() || self.foreign.contains(path)
    }

    /// Whether a rule keeps this very path back.
    pub fn names(&self, path: &str, is_folder: bool) -> bool {
        self.verdict(path, is_folder) != Verdict::Synced
    }

    /// Whether a rule keeps back this path or a folder above it.
    pub fn covers(&self, path: &str, is_folder: bool) -> bool {
        self.verdicts(path, is_folder).any(|verdict| verdict != Verdict::Synced)
    }

    /// Why a path that is kept back is to be listed, if that may not be what the user meant.
    pub fn doubt(&self, path: &str, is_folder: bool) -> Option<SkipReason> {
        match self.verdicts(path, is_folder).max()? {
            _ if self.foreign.contains(path) => Some(SkipReason::ForeignRules),
            Verdict::Doubted => Some(SkipReason::NearlyIgnored),
            Verdict::Mistaken if self.knows(path) => Some(SkipReason::MisnamedRules),
            Verdict::Mistaken => Some(SkipReason::InMisnamedRules),
            Verdict::Synced | Verdict::Ignored => None,
        }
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
        is_odd && size > 0 && self.words(path, false).all(|(_, word)| word.leaves_out.is_none())
    }

    fn add(&mut self, path: &str, text: &str, root: &Path) {
        match path {
            IGNORE_FILE => self.text.insert_str(0, text),
            _ => self.text.extend(["\0", path, "\0", text]),
        }
        let (folder, name) = split(path);
        let from_home = |home| Some(Path::new("~").join(root.strip_prefix(home).ok()?));
        let tops =
            [Some(root.into()), root.canonicalize().ok(), std::env::home_dir().and_then(from_home)];
        let tops = tops.into_iter().flatten().map(|top| top.join(folder).display().to_string());
        // A rule in a subfolder may also be written as if it stood at the top.
        let tops = tops.chain(["", "/", "./"].map(|start| format!("{start}{folder}")));
        let tops = tops.map(|top| top.trim_end_matches('/').to_owned());
        let rules = Rules::parse(text, &Vec::from_iter(tops));
        let (path, text, is_proper) = (path.into(), text.into(), name == IGNORE_FILE);
        self.files.entry(folder.into()).or_default().push(RuleFile {
            path,
            text,
            is_proper,
            rules,
        });
    }

    pub(crate) fn text_at(&self, path: &str) -> Option<&str> {
        let found = self.files.get(split(path).0)?.iter().find(|file| file.path == path);
        found.map(|file| &*file.text)
    }

    /// Those of all rule files that it [knows](Self::knows).
    pub(crate) fn paths(&self) -> impl Iterator<Item = String> {
        self.files.values().flatten().map(|file| &file.path).chain(&self.foreign).cloned()
    }

    /// What each rule file above a path says of it.
    fn words(&self, path: &str, is_folder: bool) -> impl Iterator<Item = (&RuleFile, Word)> {
        folders_above(path).flat_map(move |folder| {
            let files = self.files.get(folder).into_iter().flatten();
            files.map(move |file| (file, file.rules.word(&path[folder.len()..], is_folder)))
        })
    }

    /// The verdicts on a path and on the folders above it.
    fn verdicts(&self, path: &str, is_folder: bool) -> impl Iterator<Item = Verdict> {
        let above = path.match_indices('/').map(move |(end, _)| self.verdict(&path[..end], true));
        above.chain([self.verdict(path, is_folder)])
    }

    /// A file in transit is kept back with the one that it will be, unless a rule takes it back.
    fn verdict(&self, path: &str, is_folder: bool) -> Verdict {
        let is_allowed = || {
            let mut words = self.words(path, false);
            words.any(|(file, word)| file.is_proper && word.leaves_out == Some(false))
        };
        let later = self.verdict_in_transit(path).max(self.verdict_without_ending(path));
        let later = later.filter(|_| !is_folder && !is_allowed());
        self.verdict_on_name(path, is_folder).max(later.unwrap_or(Verdict::Synced))
    }

    /// A conflict copy is kept back with its original.
    fn verdict_on_name(&self, path: &str, is_folder: bool) -> Verdict {
        match Naming::of(path).filter(|_| !is_folder) {
            Some(Naming::Mistaken) if self.knows(path) => return Verdict::Mistaken,
            Some(_) => return Verdict::Ignored,
            None => {}
        }
        let (mut own, mut is_allowed) = (Verdict::Synced, false);
        for (file, Word { leaves_out, is_near }) in self.words(path, is_folder) {
            is_allowed |= file.is_proper && leaves_out == Some(false);
            own = own.max(match (file.is_proper, leaves_out == Some(true), is_near) {
                (_, false, false) => Verdict::Synced,
                (false, ..) => Verdict::Mistaken,
                (true, true, _) => Verdict::Ignored,
                (true, false, true) => Verdict::Doubted,
            });
        }
        let by_default =
            || DEFAULTS[usize::from(is_folder)].word(for_defaults(path), is_folder).leaves_out;
        if own == Verdict::Ignored || !is_allowed && by_default() == Some(true) {
            return Verdict::Ignored;
        }
        let original = without_conflict_mark(path).filter(|_| !is_folder);
        original.map_or(own, |original| own.max(self.verdict_on_name(&original, false)))
    }

    /// The verdict on `NAME`, if this is `NAME.part` or the like, or rclone's `NAME.1a2b3c4d.partial`.
    fn verdict_without_ending(&self, path: &str) -> Option<Verdict> {
        let (folder, name) = split(path);
        let (name, _) = name.rsplit_once('.').filter(|it| TRANSIT_ENDINGS.contains(&it.1))?;
        let is_drawn = |it: &str| it.len() == 8 && it.bytes().all(|it| it.is_ascii_alphanumeric());
        let shorter = name.rsplit_once('.').filter(|it| is_drawn(it.1)).map(|it| it.0);
        let names = [name].into_iter().chain(shorter).filter(|name| !name.is_empty());
        names.map(|name| self.verdict_on_name(&format!("{folder}{name}"), false)).max()
    }

    /// The verdict on `NAME` and `.NAME`, if this is the `.NAME.XXXXXX` that rsync writes first.
    fn verdict_in_transit(&self, path: &str) -> Option<Verdict> {
        let (folder, name) = split(path);
        let (name, drawn) = name.strip_prefix('.')?.rsplit_once('.')?;
        let has_capital = drawn.bytes().any(|it| it.is_ascii_uppercase());
        let is_drawn = drawn.len() == 6 && drawn.bytes().all(|it| it.is_ascii_alphanumeric());
        // A person may have chosen it, as in `.env.sample`, `.env.Docker` or `.env.SAMPLE`.
        let is_mixed = drawn.bytes().skip(1).any(|it| it.is_ascii_uppercase())
            && drawn.bytes().any(|it| it.is_ascii_lowercase());
        let most = if is_mixed { Verdict::Ignored } else { Verdict::Doubted };
        (is_drawn && !name.is_empty() && (has_capital || name.contains('.'))).then(|| {
            let [plain, hidden] =
                ["", "."].map(|dot| self.verdict_on_name(&format!("{folder}{dot}{name}"), false));
            plain.max(hidden).min(most)
        })
    }
}

/// Whether a folder with no rules of its own keeps a path back.
pub fn is_ignored_by_default(path: &str, is_folder: bool) -> bool {
    Ignores::default().covers(path, is_folder)
}

/// As much of a path as the default rules go by: outside `.git`, its name and whether that is at the
/// top. Matching all of a deep one would take long.
fn for_defaults(path: &str) -> &str {
    let parent = path.rmatch_indices('/').nth(1).filter(|_| !path.contains(".git"));
    parent.map_or(path, |(slash, _)| &path[slash + 1..])
}

/// The path and text of each rule file in an [`Ignores::text`].
fn sections(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut parts = text.split('\0');
    let top = parts.next().filter(|text| !text.is_empty()).map(|text| (IGNORE_FILE, text));
    top.into_iter().chain(std::iter::from_fn(move || parts.next().zip(parts.next())))
}

#[cfg(test)]
mod tests {
    use super::*;

    pub fn parse(text: &str) -> Ignores {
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
    fn a_deeper_file_counts_from_its_folder_and_publishes_nothing_that_a_higher_one_ignores() {
        let ignores = parse("*.wav\n!*.txt\0a/.crannyignore\0/names.txt\n!*.wav\n!*~\na/slip");
        for path in ["a/names.txt", "a/tape.wav", "a/slip", "b~", "b/.crannyignore"] {
            assert!(ignores.covers(path, false), "{path}");
        }
        for path in ["names.txt", "a/b/names.txt", "ab/names.txt", "a/b~", "a/.gitignore"] {
            assert!(!ignores.covers(path, false), "{path}");
        }
        assert_eq!(ignores.doubt("a/slip", false), Some(SkipReason::NearlyIgnored));
    }

    #[test]
    fn a_file_in_transit_is_kept_back_with_its_later_name() {
        let ignores = parse("*.wav\n/a/keys\n!kept.wav.tmp");
        for path in ["a.wav.filepart", "a.wav.part", "a.wav.1a2b3c4d.partial", "a/keys.tmp"] {
            assert!(ignores.covers(path, false), "{path}");
        }
        for path in ["a.txt.part", "keys.tmp", "a.wav.txt", "kept.wav.tmp", "a.wav.part/b", ".tmp"]
        {
            assert!(!ignores.covers(path, false), "{path}");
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
