//! Keeping what a colleague saves from running on this computer unasked. Nothing here does I/O.
//!
//! Git runs a repository's hooks, and the commands in its settings, at a mere `git status` or a
//! shell's prompt. So hooks arrive without the right to run, and settings arrive only if each new
//! line is known to be harmless.

use std::collections::BTreeSet;

use cranny_format::{DocPath, document::Attributes};

/// Settings larger than this are refused unread.
pub const SETTINGS_BYTES_MAX: u64 = 1 << 20;

/// Git runs the files of these names in whichever folder `core.hooksPath` gives. Only a push to the
/// repository runs `update`, which is left out since many other programs have that name.
const GIT_HOOKS: &str = "applypatch-msg pre-applypatch post-applypatch pre-commit pre-merge-commit \
                         prepare-commit-msg commit-msg post-commit pre-rebase post-checkout post-merge \
                         pre-push pre-receive proc-receive post-receive post-update \
                         reference-transaction push-to-checkout pre-auto-gc post-rewrite \
                         sendemail-validate fsmonitor-watchman post-index-change p4-changelist \
                         p4-prepare-changelist p4-post-changelist p4-pre-submit";

/// What a rebase that was left half done has yet to do.
const REBASE_LIST: &str = "git-rebase-todo";

/// Its commands that run no program.
const HARMLESS_STEPS: &str = "pick p reword r edit e squash s fixup f break b drop d label l reset t merge m update-ref u noop";

const UNKNOWN_HEADING: &str = "?";

/// The keys that name no program, by section.
const HARMLESS_KEYS: [(&str, &str); 13] = [
    (
        "core",
        "repositoryformatversion filemode bare logallrefupdates ignorecase precomposeunicode \
         symlinks autocrlf eol safecrlf quotepath sparsecheckout sparsecheckoutcone",
    ),
    ("remote", "url pushurl fetch push tagopt prune mirror gh-resolved"),
    ("branch", "remote pushremote merge rebase description vscode-merge-base"),
    ("user", "name email"),
    ("extensions", "objectformat refstorage worktreeconfig"),
    ("init", "defaultbranch"),
    ("pull", "rebase ff"),
    ("push", "default autosetupremote"),
    ("fetch", "prune"),
    ("submodule", "url active"),
    ("lfs", "repositoryformatversion"),
    ("paths", "default default-push"),
    ("ui", "username"),
];

/// How the names of Git's sections that can name a program begin. Any folder can be a repository, so
/// a file called `config` that has one of these is taken for its settings.
const GIT_SECTIONS: &str = "alias browser core credential diff filter gc gpg guitool hook imap include \
                            instaweb interactive lfs man merge pager protocol remote sendemail \
                            sequence submodule tar trailer uploadpack url";

/// The time and permissions that an arriving file gets.
pub fn attributes(path: &DocPath, Attributes { modified_ns, mode, .. }: Attributes) -> Attributes {
    let path = path.as_str().to_lowercase();
    let mut parts = path.rsplit('/');
    let name = parts.next().unwrap_or_default();
    let is_hook = parts.any(|part| part == "hooks") || GIT_HOOKS.split(' ').any(|it| it == name);
    // Nor may it let other accounts here change what this device then signs.
    let denied = if is_hook || name.ends_with(".desktop") { 0o113 } else { 0o002 };
    Attributes { modified_ns, mode: mode & !denied, bond: None }
}

/// The same for bytes that this device already has at `from`, with the permissions `own`. If only
/// the folders above them change, they keep what right to run they have here.
pub fn moved_attributes(from: &DocPath, own: u16, to: &DocPath, saved: Attributes) -> Attributes {
    let role = |path: &DocPath| {
        let parts = Vec::from_iter(path.as_str().split('/'));
        let first = parts.iter().position(|it| it.eq_ignore_ascii_case("hooks"));
        let is_gits = parts.iter().any(|it| it.eq_ignore_ascii_case(".git"));
        (is_gits, parts[first.unwrap_or(parts.len() - 1)..].join("/"))
    };
    let vetted = attributes(to, saved);
    let kept = if role(from) == role(to) { own & saved.mode & 0o111 } else { 0 };
    Attributes { mode: vetted.mode | kept, ..vetted }
}

/// Whether a file at this path may hold commands for a version control program.
pub fn may_be_settings(path: &DocPath) -> bool {
    ["config", "config.worktree", "hgrc", "hgrc-not-shared", REBASE_LIST]
        .iter()
        .any(|it| path.file_name().eq_ignore_ascii_case(it))
}

/// Whether a file may be moved between these paths without being read.
pub fn may_move(from: &DocPath, to: &DocPath) -> bool {
    !may_be_settings(to) || from.file_name() == to.file_name()
}

/// Whether new settings hold nothing that could run a program, beyond what the old ones held.
pub fn are_harmless(path: &DocPath, new: &[u8], old: &[u8]) -> bool {
    let [new, old] = [new, old].map(String::from_utf8_lossy);
    if path.file_name().eq_ignore_ascii_case(REBASE_LIST) {
        return doubtful_steps(&new).is_subset(&doubtful_steps(&old));
    }
    let lowercase = new.to_lowercase();
    let is_gits = GIT_SECTIONS.split(' ').any(|section| lowercase.contains(&format!("[{section}")));
    let is_settings = is_gits || path.file_name().to_lowercase().starts_with("hgrc");
    !is_settings || doubtful_lines(&new).is_subset(&doubtful_lines(&old))
}

/// A file's lines as Git reads them. To Mercurial a carriage return ends one too.
fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().map(|line| line.trim_matches([' ', '\t']))
}

/// Whether programs may differ on where a line ends.
fn has_control(line: &str) -> bool {
    line.contains(|it: char| it.is_control() && it != '\t')
}

/// Each line of a rebase's list that is not plainly a harmless command.
fn doubtful_steps(text: &str) -> BTreeSet<&str> {
    let is_harmless = |line: &str| {
        let command = line.split([' ', '\t']).next().unwrap_or_default();
        line.is_empty()
            || line.starts_with('#')
            || HARMLESS_STEPS.split(' ').any(|it| it == command)
    };
    lines(text).filter(|line| has_control(line) || !is_harmless(line)).collect()
}

/// Each line that is not plainly a harmless setting, with the heading above it.
fn doubtful_lines(text: &str) -> BTreeSet<(&str, &str)> {
    let (mut heading, mut doubtful, mut is_joined) = ("", BTreeSet::new(), false);
    for line in lines(text) {
        // Such a line may begin a section or only seem to, so nothing below it passes for harmless.
        if std::mem::replace(&mut is_joined, line.ends_with('\\')) || has_control(line) {
            doubtful.insert((heading, line));
            heading = UNKNOWN_HEADING;
            continue;
        }
        let inside = line.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
        let is_harmless = match (inside, line.split_once('=')) {
            // This joins lines, and hides quotes.
            _ if line.contains('\\') => false,
            _ if line.is_empty() || line.starts_with(['#', ';']) => true,
            (Some(inside), _) => {
                heading = inside;
                !inside.contains(['[', ']'])
            }
            (None, Some((key, value))) => {
                let section = heading.split(' ').next().unwrap_or_default();
                let is_listed = |(name, keys): &(&str, &str)| {
                    name.eq_ignore_ascii_case(section)
                        && keys.split(' ').any(|it| it.eq_ignore_ascii_case(key.trim()))
                };
                // An address like `ext::sh` names a program.
                HARMLESS_KEYS.iter().any(is_listed) && !value.contains("::")
            }
            (None, None) => false,
        };
        doubtful.extend((!is_harmless).then_some((heading, line)));
        if !is_harmless && line.trim_start_matches('\u{feff}').starts_with('[') {
            heading = line;
        }
    }
    doubtful
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_that_could_run_a_program_are_told_from_the_usual_ones() {
        let passes = |path: &str, new: &str, old: &str| {
            are_harmless(&path.parse().unwrap(), new.as_bytes(), old.as_bytes())
        };
        let usual = "[core]\n\tbare = false\n[remote \"origin\"]\n\turl = git@example.org:a.git\n";
        assert!(passes(".git/config", usual, ""));
        assert!(passes("ssh/config", "Host desk\n  User ana\n", ""));
        for line in [
            "[core]\nfsmonitor = ./x",
            "[CORE]\nHooksPath=x",
            "[user][core] pager = x",
            "[core] editor = x ;[user]",
            "[include]\npath = ../x",
            "[remote \"a\"]\nurl = ext::x",
            "[alias]\nst = !x",
        ] {
            let text = format!("{usual}{line}\n");
            assert!(
                !passes(".git/config", &text, usual) && !passes("bare/config", line, ""),
                "{line}"
            );
            assert!(passes(".git/config", &format!("{text}[user]\nname = Ana"), &text), "{line}");
        }
        assert!(passes(".git/config", &usual.replace('\n', "\r\n"), ""));
        assert!(!passes(".git/config", "[pager]\n# \r[remote \"a\"]\nfetch = x", ""));
        assert!(!passes(".hg/hgrc", "# \r[hooks]\rupdate = x", ""));
        // What the user has accepted must not serve to hide a heading.
        for own in ["[pager]\nlog = less \\\n", "[remote \"a\"]\n[pager] log = less\n"] {
            let heading = if own.contains('\\') { "[remote \"a\"]\n" } else { "" };
            assert!(!passes(".git/config", &format!("{own}{heading}fetch = x"), own), "{own}");
        }
        let list = ".git/rebase-merge/git-rebase-todo";
        assert!(passes(list, "pick 1a2b exec\n\n# x, exec\n", ""));
        assert!(["exec x", " x\ty"].iter().all(|it| !passes(list, it, "") && passes(list, it, it)));
        assert!(!passes(".hg/hgrc", "[extensions]\nx = x.py", ""));
    }
}
