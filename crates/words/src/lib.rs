//! Sizes, spans and other people's text, as people read them.

use std::{fmt::Display, path::Path, time::Duration};

use bytesize::ByteSize;

/// Text from another person, with nothing in it that could steer a terminal, forge a line, or make
/// two names look the same without showing. Joiners stay: many scripts need them.
pub fn safe(text: impl Display) -> String {
    let reorders = |c| matches!(c, '\u{61c}' | '\u{200e}'..='\u{200f}' | '\u{2028}'..='\u{202e}');
    let hides = |c| matches!(c, '\u{ad}' | '\u{200b}' | '\u{2060}'..='\u{206f}' | '\u{feff}');
    let mut safe = String::new();
    for c in text.to_string().chars() {
        if c.is_control() || reorders(c) || hides(c) {
            safe.extend(c.escape_default())
        } else {
            safe.push(c)
        }
    }
    safe
}

/// A local path, made [`safe`].
pub fn path(path: &Path) -> String {
    safe(path.display())
}

/// A clause as a sentence. A path that begins it keeps its spelling.
pub fn sentence(clause: &str) -> String {
    let clause = clause.trim_end_matches('.');
    if clause.split(' ').next().is_some_and(|word| word.contains(['/', '.'])) {
        return format!("{clause}.");
    }
    let mut letters = clause.chars();
    let first = letters.next().into_iter().flat_map(char::to_uppercase);
    first.chain(letters).chain(['.']).collect()
}

/// `1 file`, `2 files`.
pub fn count(count: impl TryInto<u64>, noun: &str) -> String {
    match count.try_into().unwrap_or(u64::MAX) {
        1 => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    }
}

/// `980 B`, `1.2 MB`.
pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// A length of time in its largest unit: `40 seconds`, `3 days`.
pub fn span(duration: Duration) -> String {
    let seconds = duration.as_secs();
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (unit, name) =
        units.into_iter().find(|(unit, _)| seconds >= 2 * unit).unwrap_or((1, "second"));
    count(seconds / unit, name)
}

/// A moment, given in seconds from 1970, as the command line takes it.
pub fn moment_in(zone: jiff::tz::TimeZone, moment: u64) -> String {
    let time =
        moment.try_into().ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    let local = time.unwrap_or(jiff::Timestamp::MAX).to_zoned(zone);
    local.strftime("%F %T").to_string()
}

/// A word that a shell takes as it stands.
pub fn quoted(word: &str) -> String {
    match word.chars().all(|c| c.is_alphanumeric() || "/:._-+".contains(c)) {
        true => word.to_owned(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

/// The code in short groups and lines, for copying by hand. Parsing ignores the gaps.
pub fn for_paper(code: &str) -> String {
    let (kind, body) = code.split_at(code.rfind('-').map_or(0, |dash| dash + 1));
    let groups: Vec<_> = body.as_bytes().chunks(5).map(String::from_utf8_lossy).collect();
    groups.chunks(10).fold(kind.to_owned(), |text, line| text + "\n" + &line.join(" "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sentence_keeps_the_spelling_of_a_path() {
        assert_eq!(sentence("desk/a.txt has to wait"), "desk/a.txt has to wait.");
        assert_eq!(sentence("it has to wait."), "It has to wait.");
    }

    #[test]
    fn names_cannot_steer_a_terminal() {
        assert_eq!(safe("a\x1b[2J\nb\u{202e}é"), r"a\u{1b}[2J\nb\u{202e}é");
        assert_eq!(safe("lap\u{200b}top\u{2066}"), r"lap\u{200b}top\u{2066}");
    }
}
