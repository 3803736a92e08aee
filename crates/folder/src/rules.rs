//! Reading rules in gitignore syntax, as Git does and as their writer may have meant them.
//! Nothing here does I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};

use aho_corasick::AhoCorasick;
use gix_glob::{Pattern, pattern::Case, wildmatch::Mode};
use unicode_normalization::UnicodeNormalization;

const QUOTES: [char; 7] = ['"', '\'', '`', '\u{201c}', '\u{201d}', '\u{2018}', '\u{2019}'];

/// Characters that come along with pasted text, and show as nothing.
const INVISIBLE: [char; 5] = ['\u{200b}', '\u{200e}', '\u{200f}', '\u{2060}', '\u{feff}'];

/// A list of rules, of which the last that matches decides.
#[derive(Default)]
pub struct Rules {
    all: Vec<Rule>,
    /// It is built at the first use, since rules are often read only to be compared.
    sieve: OnceLock<Option<Sieve>>,
}

/// Finds the few rules that may match a path, by a text that each of their patterns needs.
struct Sieve {
    texts: AhoCorasick,
    /// The rules that need each of those.
    rules: Vec<Vec<usize>>,
    /// The rules that need none.
    others: Vec<usize>,
}

/// What rules say of a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Word {
    /// Whether the rule that decides leaves it out, if there is one.
    pub leaves_out: Option<bool>,
    /// Whether a later rule would leave it out but for a slip.
    pub is_near: bool,
}

struct Rule {
    exact: Vec<Pattern>,
    /// What it would be without the common slips, in the spelling of [`fold`].
    near: Vec<Pattern>,
}

impl Rules {
    /// `tops` are the ways to write the folder's own path.
    pub fn parse(text: &str, tops: &[String]) -> Self {
        let lines = text.trim_start_matches('\u{feff}').lines();
        // To Git, a lone carriage return is part of a name. To some editors it ends a line.
        let lines =
            lines.flat_map(|line| line.split('\r').filter(move |it| *it != line).chain([line]));
        let all = lines.filter_map(|line| Rule::parse(line, tops)).collect();
        Self { all, sieve: OnceLock::new() }
    }

    pub fn word(&self, path: &str, is_folder: bool) -> Word {
        match self.sieve.get_or_init(|| Sieve::of(&self.all)) {
            Some(sieve) => self.word_among(sieve.candidates(path).into_iter(), path, is_folder),
            None => self.word_among(0..self.all.len(), path, is_folder),
        }
    }

    fn word_among(
        &self,
        positions: impl DoubleEndedIterator<Item = usize>,
        path: &str,
        is_folder: bool,
    ) -> Word {
        let (mut folded, mut is_near) = (None, false);
        for rule in positions.rev().map(|at| &self.all[at]) {
            if let Some(pattern) = find(&rule.exact, path, is_folder) {
                return Word { leaves_out: Some(!pattern.is_negative()), is_near };
            }
            let folded = folded.get_or_insert_with(|| fold(path));
            is_near = is_near || find(&rule.near, folded, is_folder).is_some();
        }
        Word { leaves_out: None, is_near }
    }
}

impl Sieve {
    fn of(all: &[Rule]) -> Option<Self> {
        let mut by_text = BTreeMap::<_, Vec<_>>::new();
        for (at, rule) in all.iter().enumerate() {
            let texts = rule.exact.iter().chain(&rule.near).map(needed_text);
            for text in BTreeSet::from_iter(texts.map(<[u8]>::to_ascii_lowercase)) {
                by_text.entry(text).or_default().push(at);
            }
        }
        let others = by_text.remove(&[][..]).unwrap_or_default();
        let texts = AhoCorasick::builder().ascii_case_insensitive(true).build(by_text.keys());
        Some(Self { texts: texts.ok()?, rules: by_text.into_values().collect(), others })
    }

    /// Their positions, in order.
    fn candidates(&self, path: &str) -> Vec<usize> {
        let mut found = self.others.clone();
        let folded = (!path.is_ascii()).then(|| fold(path));
        for spelling in [path].into_iter().chain(folded.as_deref()) {
            for text in self.texts.find_overlapping_iter(spelling) {
                found.extend(&self.rules[text.pattern()]);
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}

/// The longest text that is surely in each path which a pattern matches. It may be empty.
fn needed_text(pattern: &Pattern) -> &[u8] {
    let text = &pattern.text[..];
    let before = text.split(|it| *it == b'[').next().unwrap_or_default();
    let after = text.rsplit(|it| *it == b']').next().unwrap_or_default();
    // A slash next to `**` may stand for nothing.
    let runs = [before, after].into_iter().flat_map(|it| it.split(|it| br"*?[]\/".contains(it)));
    runs.max_by_key(|run| run.len()).unwrap_or_default()
}

impl Rule {
    fn parse(line: &str, tops: &[String]) -> Option<Self> {
        let line = without_trailing_spaces(line);
        let bare = line.trim_matches(is_blank);
        if bare.is_empty() || line.starts_with('#') {
            return None;
        }
        // An editor and a disk may write one accent in different ways.
        let exact = compile([line.to_owned(), line.nfc().collect(), line.nfd().collect()]);
        let is_exclusion = !bare.starts_with(['!', '#']);
        let readings = if is_exclusion { readings(line, tops) } else { BTreeSet::new() };
        let near = compile(readings.iter().map(|it| fold(it)));
        Some(Self { exact, near: near.into_iter().filter(|it| !it.is_negative()).collect() })
    }
}

/// A line, and what it becomes when any of the common slips are taken back.
fn readings(line: &str, tops: &[String]) -> BTreeSet<String> {
    let from_top = |line: &str| {
        let rest = tops.iter().find_map(|top| line.strip_prefix(top)?.strip_prefix('/'));
        rest.map_or(line.to_owned(), |rest| format!("/{rest}"))
    };
    let before_comment = |line: &str| {
        let mut marks = line.match_indices('#').map(|(at, _)| &line[..at]);
        marks.find(|before| before.ends_with(is_blank)).unwrap_or(line).to_owned()
    };
    let mendings: [&dyn Fn(&str) -> String; 7] = [
        &before_comment,
        &|line| line.trim_matches(is_blank).to_owned(),
        &|line| line.trim_end_matches([',', ';']).to_owned(),
        &|line| line.trim_matches(QUOTES).to_owned(),
        &|line| line.replace('\\', "/").replace("//", "/"),
        &from_top,
        // As in `photos [raw]/`, which Git takes for a choice of three letters.
        &|line| line.replace('[', r"\["),
    ];
    let mut all = BTreeSet::from([line.to_owned()]);
    for mend in mendings {
        all.extend(Vec::from_iter(all.iter().map(|line| mend(line))));
    }
    all
}

fn compile(lines: impl IntoIterator<Item = String>) -> Vec<Pattern> {
    // Git never matches `./private`, and here that slip would upload the folder.
    let anchored =
        |line: String| line.strip_prefix("./").map(|it| format!("/{it}")).unwrap_or(line);
    let lines = BTreeSet::from_iter(lines.into_iter().map(anchored));
    lines.iter().filter_map(|line| Pattern::from_bytes(line.as_bytes())).collect()
}

fn find<'a>(patterns: &'a [Pattern], path: &str, is_folder: bool) -> Option<&'a Pattern> {
    let (name_at, mode) = (path.rfind('/').map(|at| at + 1), Mode::NO_MATCH_SLASH_LITERAL);
    patterns.iter().find(|it| {
        it.matches_repo_relative_path(path.into(), name_at, Some(is_folder), Case::Sensitive, mode)
    })
}

/// One spelling for all those that differ in case, in accents' encoding or in the kind of space.
fn fold(text: &str) -> String {
    match text.is_ascii() {
        true => text.to_ascii_lowercase(),
        false => text.nfkc().flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect(),
    }
}

fn is_blank(character: char) -> bool {
    character.is_whitespace() || INVISIBLE.contains(&character)
}

/// Git drops the spaces at the end of a line, but for one that a backslash guards.
fn without_trailing_spaces(line: &str) -> &str {
    let kept = line.trim_end_matches(' ');
    let is_guarded = (kept.len() - kept.trim_end_matches('\\').len()) % 2 == 1;
    &line[..line.len().min(kept.len() + usize::from(is_guarded))]
}

#[cfg(test)]
mod tests {
    use std::{fs, process::Command};

    use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn random_rules_leave_out_just_what_git_does() {
        let names =
            ["a", "b", "ab", "A", "{a}", "{a,b}", "]", "-", "a ", "a\t", "[a]", "!a", "#a", "\\"];
        let parts = [
            "a",
            "b",
            "*",
            "**",
            "?",
            "/",
            "{a}",
            "{a,b}",
            "{",
            "[ab]",
            "[!a]",
            "[^b]",
            r"[\]]",
            "[a-c-e]",
            "[[:upper:]]",
            "[",
            "]",
            r"\",
            r"\ ",
            " ",
            "\t",
            "!",
            "#",
            r"\!",
            r"\[a]",
        ];
        let top = tempfile::tempdir().unwrap();
        let git = |args: &[&str]| {
            let mut git = Command::new("git");
            let output =
                cranny_platform::quirks::run(git.args(args).current_dir(top.path())).unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8(output.stdout).unwrap()
        };
        git(&["init", "-q"]);
        let folders = ["", "aa/", "ba/", "ba/aa/"];
        let paths =
            Vec::from_iter(folders.iter().flat_map(|it| names.map(|name| format!("{it}{name}"))));
        folders.iter().for_each(|it| fs::create_dir_all(top.path().join(it)).unwrap());
        paths.iter().for_each(|it| fs::write(top.path().join(it), "").unwrap());

        let mut rng = StdRng::seed_from_u64(1);
        for round in 0..600 {
            let mut line =
                |length| String::from_iter((0..length).map(|_| *parts.choose(&mut rng).unwrap()));
            let text = format!("{}\n{}\n", line(1 + round % 3), line(1 + round % 4));
            fs::write(top.path().join(".git/rules"), &text).unwrap();
            let listed = git(&["ls-files", "-oz", "-X", ".git/rules"]);
            let rules = Rules::parse(&text, &[]);
            for path in &paths {
                let above = path.match_indices('/').map(|(end, _)| (&path[..end], true));
                let mut words = above.chain([(&**path, false)]).map(|(it, is)| rules.word(it, is));
                let is_left_out = words.any(|word| word.leaves_out == Some(true));
                assert_eq!(
                    is_left_out,
                    !listed.split('\0').any(|it| it == path),
                    "{text:?} {path:?}"
                );
            }
        }
    }

    #[test]
    fn the_sieve_drops_no_rule_that_has_a_say() {
        let names =
            ["a", "B", "ab", "\u{e9}", "E\u{301}", "\u{212a}", "k", "]", "[", ".", " ", "/c/"];
        let marks = ["*", "**", "?", "/", "[ab]", "[!a]", "[]a]", r"\", r"[\]a]", "!", "'", "\n"];
        let (parts, mut rng) = ([names, marks].concat(), StdRng::seed_from_u64(1));
        let mut draw = |from: &[&str], length| {
            String::from_iter((0..length).map(|_| *from.choose(&mut rng).unwrap()))
        };
        let mut heard = 0;
        for round in 0..3000 {
            let text = format!("{}\n{}", draw(&parts, 1 + round % 5), draw(&parts, 1 + round % 3));
            let rules = Rules::parse(&text, &[]);
            for turn in 0..60 {
                let (path, is_folder) = (draw(&names, 1 + turn % 4), turn % 5 == 0);
                let path = path.trim_matches('/');
                let word = rules.word_among(0..rules.all.len(), path, is_folder);
                assert_eq!(rules.word(path, is_folder), word, "{text:?} {path:?}");
                heard += usize::from(word != Word::default());
            }
        }
        assert!(heard > 5000, "{heard}");
    }

    #[test]
    fn a_slip_is_near_until_a_later_rule_decides() {
        let tops = ["/home/ana/desk".to_owned()];
        for (text, folder) in [
            ("\t\"private/\"  # sources", "private"),
            ("\u{200b}private/\u{a0}", "private"),
            (r".\city\private", "city/private"),
            ("'/home/ana/desk/private',", "private"),
            ("TÉMOINS/", "te\u{301}moins"),
            ("private/", "Private"),
            ("photos [raw]/", "photos [raw]"),
        ] {
            let word = |text: &str, path| Rules::parse(text, &tops).word(path, true);
            assert_eq!(word(text, folder), Word { leaves_out: None, is_near: true }, "{text}");
            assert_eq!(word(text, "public"), Word::default(), "{text}");
            assert!(!word(&format!("{text}\n!*"), folder).is_near, "{text}");
        }
    }
}
