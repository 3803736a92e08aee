//! Names that are not UTF-8, as text.
//!
//! Each stray byte stands as one of the last 128 private-use characters, so that such a file can
//! have a path like any other, and gets its own name back on another disk.

use std::{
    borrow::Cow,
    ffi::{OsStr, OsString},
    os::unix::ffi::{OsStrExt, OsStringExt},
};

/// Plus a byte of 128 or more, this is the character that stands for it.
const STAND_INS: u32 = 0x10_ff00;

/// The text that stands for a name or a path.
pub fn as_text(name: &OsStr) -> Cow<'_, str> {
    name.to_str().map(Cow::from).unwrap_or_else(|| {
        let stand_in = |byte: &u8| char::from_u32(STAND_INS + u32::from(*byte));
        let chunks = name.as_bytes().utf8_chunks();
        chunks
            .flat_map(|it| it.valid().chars().chain(it.invalid().iter().filter_map(stand_in)))
            .collect()
    })
}

/// The name that is not UTF-8 for which this text stands, if there is one.
pub fn stood_for(text: &str) -> Option<OsString> {
    let byte =
        |c: char| u8::try_from(u32::from(c).checked_sub(STAND_INS)?).ok().filter(|b| *b > 127);
    if text.is_ascii() || !text.chars().any(|c| byte(c).is_some()) {
        return None;
    }
    let bytes = |c: char| byte(c).map_or_else(|| c.to_string().into_bytes(), |byte| vec![byte]);
    // Stand-ins that spell valid text would be a second name for another file.
    Some(OsString::from_vec(text.chars().flat_map(bytes).collect()))
        .filter(|it| as_text(it) == text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stray_bytes_come_back_and_nothing_else_is_respelled() {
        for bytes in [&b"caf\xe9"[..], b"\xff\xc3", b"\xc3\xa9\x80.txt"] {
            let name = OsStr::from_bytes(bytes);
            assert_eq!(stood_for(&as_text(name)).as_deref(), Some(name));
        }
        for text in ["caf\u{e9}", "\u{10ffc3}\u{10ffa9}", "\u{10ff2e}\u{10ff2e}"] {
            assert_eq!(stood_for(text), None);
        }
    }
}
