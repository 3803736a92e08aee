//! Codes as people paste, scan and copy them.

use std::str::FromStr;

use cranny_format::{FormatError, code::mentions_code};
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};

use crate::failure::Failure;

/// Each kind of code that starts something, and the command that takes it.
const USES: [(&str, &str); 4] = [
    ("invite", "cranny join CODE FOLDER"),
    ("pair", "cranny pair CODE"),
    ("link", "cranny open CODE OUTFILE"),
    ("kit", "cranny recover FOLDER --kit-file FILE"),
];

/// Finds a code of the given kind in `text`.
pub fn parse<T: FromStr<Err = FormatError>>(kind: &str, text: &str) -> Result<T, Failure> {
    text.parse().map_err(|error| refusal(kind, text, error))
}

/// Says why `text` is no code of the given kind, and what to do about it.
pub fn refusal(kind: &str, text: &str, error: FormatError) -> Failure {
    let other = USES.iter().find(|(other, _)| mentions_code(other, text));
    match other.filter(|_| !mentions_code(kind, text)) {
        Some((other, usage)) => Failure::error(format!("that is a cranny-{other} code"))
            .hint(format!("It goes with `{usage}`.")),
        None => Failure::error(format!("that is not one whole {kind} code: {error}")).hint(format!(
            "Check it from \"cranny-{kind}-\" on. Case, spaces and line breaks do not matter, but \
             on a command line they need quotes around them."
        )),
    }
}

/// The code as text for a terminal, in black on white whatever the terminal's own colours.
pub fn qr(code: &str, columns: usize) -> Option<String> {
    // Capitals fit QR's alphanumeric mode, which is a third smaller. Parsing ignores case.
    let qr = QrCode::with_error_correction_level(code.to_ascii_uppercase(), EcLevel::L).ok()?;
    let picture = qr.render::<Dense1x2>().build();
    let width = picture.lines().next()?.chars().count();
    if width > columns {
        return Some(format!("(A window {width} columns wide would also show a QR code.)"));
    }
    Some(picture.lines().map(|line| format!("\x1b[30;107m{line}\x1b[0m\n")).collect())
}

/// A code to keep: for a camera and a pen in a terminal of this width, and otherwise on one line.
pub fn as_shown(code: &str, columns: Option<usize>) -> String {
    let Some(columns) = columns else { return code.to_owned() };
    qr(code, columns).map(|picture| picture + "\n").unwrap_or_default() + &for_paper(code)
}

/// The code in short groups and lines, for copying by hand. Parsing ignores the gaps.
pub fn for_paper(code: &str) -> String {
    let (kind, body) = code.split_at(code.rfind('-').map_or(0, |dash| dash + 1));
    let groups: Vec<_> = body.as_bytes().chunks(5).map(String::from_utf8_lossy).collect();
    groups.chunks(10).fold(kind.to_owned(), |text, line| text + "\n" + &line.join(" "))
}
