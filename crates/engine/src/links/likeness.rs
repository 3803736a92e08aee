//! Whether one file was made from another, to judge by what they say. Nothing here does I/O.

use std::{borrow::Cow, collections::HashSet};

use super::office;
use crate::Likeness;

/// About how many runs stand for a large file.
const RUNS: usize = 1 << 18;

/// How `new` compares with `old`. It is unlike that if it was rather made from one of the `rivals`.
pub fn compare(new: &[u8], old: &[u8], rivals: &[Vec<u8>]) -> Likeness {
    // These show nothing that the old one did not.
    if new.is_empty() || new == old {
        return Likeness::Kindred;
    }
    // Its text cannot be told from its fonts and pictures. A note on it is appended.
    if new.starts_with(b"%PDF-") && !new.starts_with(old) {
        return Likeness::Unlike;
    }
    let (new, old) = (substance(new), substance(old));
    let scale = new.len().max(old.len());
    let (in_new, in_old) = (runs(&new, scale), runs(&old, scale));
    let is_source = |rival: &Vec<u8>| {
        let rival = substance(rival);
        let in_rival = runs(&rival, scale);
        let peculiar = &in_rival - &in_old;
        is_mostly(in_new.intersection(&in_rival).count(), in_new.len().min(in_rival.len()))
            && 4 * in_new.intersection(&peculiar).count() > peculiar.len()
    };
    let common = in_new.intersection(&in_old).count();
    if rivals.iter().any(is_source) {
        Likeness::Unlike
    } else if 5 * common > 4 * in_new.len().max(in_old.len()) {
        Likeness::Close
    } else if is_mostly(common, in_new.len().min(in_old.len()))
        || !old.is_empty() && new.starts_with(&old)
        || old.starts_with(&new)
    {
        Likeness::Kindred
    } else {
        Likeness::Unlike
    }
}

fn is_mostly(part: usize, whole: usize) -> bool {
    part > 0 && 2 * part >= whole
}

/// A file without the styles and markup that unrelated ones have in common, if anything else is in it.
fn substance(file: &[u8]) -> Cow<'_, [u8]> {
    let is_markup = file.trim_ascii_start().starts_with(b"<");
    let body = office::body(file).map_or(Cow::Borrowed(file), Cow::Owned);
    if !is_markup && matches!(body, Cow::Borrowed(_)) {
        return body;
    }
    let after_tag = |piece| <[u8]>::splitn(piece, 2, |byte| *byte == b'>').nth(1);
    let pieces = body.split(|byte| *byte == b'<').filter_map(after_tag);
    let text = Vec::from_iter(pieces.flat_map(<[u8]>::trim_ascii).copied());
    if text.is_empty() { body } else { Cow::Owned(text) }
}

/// Runs of bytes that are too long for unrelated texts of this `scale` to share many. Those of a large
/// text are sampled by their content, so an insertion changes few.
fn runs(text: &[u8], scale: usize) -> HashSet<&[u8]> {
    let length = match scale {
        ..256 => 4,
        256..4096 => 8,
        _ => 16,
    };
    let stride = (scale / RUNS).max(1) as u64;
    let mix = |sum: u64, byte: &u8| (sum ^ u64::from(*byte)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let is_chosen = |run: &&[u8]| (run.iter().fold(0, mix) >> 32) % stride == 0;
    let mut runs = HashSet::new();
    for run in text.windows(length).filter(is_chosen) {
        if runs.insert(run) && runs.len() == 8 * RUNS {
            break;
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPORT: &str = "The harbour contract was rigged, says a source at the town hall.\n";
    const SECRET: &str = "She is the deputy mayor, and can be called on Mondays.\n";

    fn follows(new: &str, old: &str, rivals: &[&str]) -> bool {
        let rivals = Vec::from_iter(rivals.iter().map(|it| it.as_bytes().to_vec()));
        compare(new.as_bytes(), old.as_bytes(), &rivals) != Likeness::Unlike
    }

    #[test]
    fn edits_are_like_their_originals_and_other_texts_are_not() {
        assert!(follows("Meet at 6pm\n", "Meet at 5pm\n", &[]));
        assert!(follows(&format!("{SECRET}{REPORT}{SECRET}"), REPORT, &[]));
        assert!(follows(&REPORT[20..], REPORT, &[]) && follows("a\nb\n", "a\n", &[]));
        assert!(!follows(SECRET, REPORT, &[]) && !follows(SECRET, "", &[]));
    }

    #[test]
    fn markup_and_fonts_prove_nothing() {
        let tags = Vec::from_iter((0..99).map(|n| format!("<meta name='{n}'>"))).concat();
        let page = |text| format!("<html>{tags}<p>{text}</p></html>");
        assert!(!follows(&page(SECRET), &page(REPORT), &[]));
        assert!(follows(&page(&REPORT[9..]), &page(REPORT), &[]));
        assert!(!follows(&format!("%PDF-{tags}{SECRET}"), &format!("%PDF-{tags}{REPORT}"), &[]));
    }

    #[test]
    fn a_fuller_draft_is_told_from_an_edit() {
        let draft = format!("{REPORT}{SECRET}");
        assert!(!follows(&format!("{draft}Call her.\n"), REPORT, &[&draft]));
        assert!(follows(&format!("{REPORT}More soon.\n"), REPORT, &[&draft, REPORT, SECRET]));
    }
}
