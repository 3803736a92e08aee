//! Merging text that people read. Nothing here does I/O.
//!
//! Two edits to different lines of code or data can each be sound and together be broken, and no
//! rule for lines can tell. So only prose is merged, and for anything else both sides are kept.

use std::collections::HashMap;

use cranny_format::DocPath;

const EXTENSIONS: [&str; 10] =
    ["txt", "text", "md", "markdown", "mdown", "rst", "adoc", "asciidoc", "org", "fountain"];

/// Names that are prose with no extension.
const BARE_NAMES: [&str; 6] = ["readme", "notes", "todo", "changelog", "news", "minutes"];

/// Names that programs read, for all their extension.
const DATA_NAMES: [&str; 6] =
    ["cmakelists", "requirements", "constraints", "robots", "ads", "security"];

/// Whether the name is one that prose has.
pub fn has_prose_name(path: &DocPath) -> bool {
    let name = path.file_name().to_lowercase();
    let is_prose = match name.rsplit_once('.') {
        Some((stem, "txt")) => !DATA_NAMES.iter().any(|data| stem.split('-').next() == Some(data)),
        Some((_, extension)) => EXTENSIONS.contains(&extension),
        None => BARE_NAMES.contains(&&*name),
    };
    is_prose && !path.as_str().split('/').any(|part| part == ".git")
}

/// The bytes as text, unless they are binary.
pub fn as_text(bytes: Vec<u8>) -> Option<String> {
    String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'))
}

/// Both sides' changes, if they are to different lines and at most one touches data in the text.
pub fn merge(base: &str, ours: &str, theirs: &str) -> Option<String> {
    let merged = diffy::merge(base, ours, theirs).ok()?;
    if !keeps_counts([base, ours, theirs, &merged]) {
        return None;
    }
    let [was, our_data, their_data, is] = [base, ours, theirs, &merged].map(data_lines);
    let expected = if our_data == was { &their_data } else { &our_data };
    ((their_data == was || their_data == *expected) && is == *expected).then_some(merged)
}

/// Whether the merge, which comes last, has each line as often as both sides' changes make it. To a
/// merge of lines a move is a deletion and an insertion, and it lets the other side share the deletion.
fn keeps_counts(texts: [&str; 4]) -> bool {
    let mut counts = HashMap::<_, [i64; 4]>::new();
    for (at, text) in texts.into_iter().enumerate() {
        for line in text.lines().filter(|line| !line.trim().is_empty()) {
            counts.entry(line).or_default()[at] += 1;
        }
    }
    counts.into_values().all(|[was, ours, theirs, is]| {
        let (ours, theirs) = (ours - was, theirs - was);
        // What both have added, or both removed, may be one change.
        let shared = if ours * theirs > 0 { ours.abs().min(theirs.abs()) } else { 0 };
        (is - was - ours - theirs).abs() <= shared
    })
}

/// The lines that a program may read: front matter and fenced blocks, or all of a text that begins
/// like a script, JSON or XML.
fn data_lines(text: &str) -> Vec<&str> {
    let start = text.trim_start_matches('\u{feff}').trim_start();
    let is_bracketed = |(open, close)| start.starts_with(open) && start.trim_end().ends_with(close);
    if start.starts_with("#!") || [('{', '}'), ('[', ']'), ('<', '>')].into_iter().any(is_bracketed)
    {
        return text.lines().collect();
    }
    let (mut data, mut closer) = (Vec::new(), None);
    for (number, line) in start.lines().enumerate() {
        let fences = if number == 0 { &["---", "+++", "```", "~~~"][..] } else { &["```", "~~~"] };
        let was_inside = closer.is_some();
        closer = match closer {
            Some(fence) if line.trim_start().starts_with(fence) => None,
            None => fences.iter().copied().find(|fence| line.trim_start().starts_with(fence)),
            open => open,
        };
        data.extend((was_inside || closer.is_some()).then_some(line));
    }
    data
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_prose_is_named_so() {
        let is_prose = |name| has_prose_name(&DocPath::new(name).unwrap());
        assert!(["a/story.md", "Notes.TXT", "README"].into_iter().all(is_prose));
        let others = ["a.toml", "a.json", "a.svg", "a.csv", "a.py", "Makefile", "CMakeLists.txt"];
        assert!(!others.into_iter().chain([".git/notes"]).any(is_prose));
    }

    #[test]
    fn a_moved_line_is_neither_brought_back_nor_doubled() {
        let text = |lines: &str| String::from_iter(lines.chars().flat_map(|line| [line, '\n']));
        let merged = |ours, theirs| merge(&text("abcXdef"), &text(ours), &text(theirs));
        assert_eq!(merged("abcdef", "Xabcdef"), None);
        assert_eq!(merged("Xabcdef", "abcdef"), None);
        assert_eq!(merged("Xabcdef", "abcdefX"), None);
        assert_eq!(merged("Xabcdef", "abcXdeF"), Some(text("XabcdeF")));
        assert_eq!(merged("Abcdef", "abcdeF"), Some(text("AbcdeF")));
    }

    #[test]
    fn data_inside_prose_takes_changes_from_one_side_only() {
        for (open, close) in [("+++", "+++\ntext"), ("text\n```", "```"), ("{", "}")] {
            let text = |first, last| format!("{open}\n{first}a\nb\nc\nd\n{last}{close}\n");
            assert_eq!(
                merge(&text("", ""), &text("key\n", ""), &text("", "key\n")),
                None,
                "{open}"
            );
        }
        let text = |title, end| format!("---\n{title}\n---\none\ntwo\n{end}\n");
        let merged = merge(&text("a", "x"), &text("b", "x"), &text("a", "y"));
        assert_eq!(merged, Some(text("b", "y")));
    }
}
