//! Which files hold ignore rules, by their names. Nothing here does I/O.

/// The file that holds this device's own rules for its folder and all below that.
pub const IGNORE_FILE: &str = ".crannyignore";

/// What editors and people add to the name of a copy that is not meant to count.
const SPARE_ENDINGS: [&str; 13] = [
    "~",
    "___",
    ".bak",
    ".backup",
    ".old",
    ".orig",
    ".save",
    ".tmp",
    ".swp",
    ".swo",
    ".swx",
    ".off",
    ".disabled",
];

/// What a file that is named like [`IGNORE_FILE`] counts for. None of them syncs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Naming {
    Proper,
    /// It was meant for one, so what it names is kept back and listed.
    Mistaken,
    /// It is a backup or a conflict copy of one.
    Spare,
}

impl Naming {
    pub fn of(path: &str) -> Option<Self> {
        let name = split(path).1;
        let bare = name.trim_matches([' ', '"', '\'']);
        let after_dot = bare.strip_prefix(['.', '_']);
        let rest = after(after_dot.unwrap_or(bare), "cranny")?;
        let rest = after(rest.trim_start_matches(['-', '_', '.', ' ']), "ignore")?.to_lowercase();
        if name == IGNORE_FILE {
            Some(Self::Proper)
        } else if after_dot.is_none() {
            // With any other ending, it may be a document about such files.
            ["", ".txt"].contains(&&*rest).then_some(Self::Mistaken)
        } else if SPARE_ENDINGS.iter().any(|it| rest.ends_with(it)) || rest.contains(".conflict-") {
            Some(Self::Spare)
        } else {
            Some(Self::Mistaken)
        }
    }
}

/// Whether a file at this path is read for rules.
pub fn holds_rules(path: &str) -> bool {
    matches!(Naming::of(path), Some(Naming::Proper | Naming::Mistaken))
}

/// A path's folder with its slash, which is empty at the top, and its last name.
pub(super) fn split(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

/// The folders above a path in that spelling, from the top on.
pub(super) fn folders_above(path: &str) -> impl Iterator<Item = &str> {
    [""].into_iter().chain(path.match_indices('/').map(|(slash, _)| &path[..=slash]))
}

fn after<'a>(text: &'a str, word: &str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(word.len())?;
    start.eq_ignore_ascii_case(word).then_some(rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slips_count_and_backups_and_documents_do_not() {
        for (names, naming) in [
            (".crannyignore|a/.crannyignore", Some(Naming::Proper)),
            (
                ".crannyignore.txt|crannyignore|CrannyIgnore.TXT|.cranny-ignore|.crannyignore |.crannyignore (1)",
                Some(Naming::Mistaken),
            ),
            (
                ".crannyignore~|.crannyignore.swp|.crannyignore.conflict-1a2b3c4d",
                Some(Naming::Spare),
            ),
            (".gitignore|crannyignore.md|cranny|._.crannyignore|.crannyignore/a", None),
        ] {
            names.split('|').for_each(|name| assert_eq!(Naming::of(name), naming, "{name}"));
        }
    }
}
