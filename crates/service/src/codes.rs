//! Codes as people paste them.

use std::str::FromStr;

use cranny_format::{FormatError, code::mentions_code};

use crate::failure::Failure;

/// Each kind of code that starts something, and the command that takes it.
const USES: [(&str, &str); 6] = [
    ("invite", "cranny join CODE FOLDER"),
    ("pair", "cranny pair CODE"),
    ("link", "cranny open CODE OUTFILE"),
    ("card", "cranny card use CODE"),
    ("org", "cranny org join CODE"),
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
