//! Unpacking what people wrote in an office file, which is a zip archive. Nothing here does I/O.

use miniz_oxide::inflate::decompress_to_vec_with_limit;

use crate::COMPARED_BYTES_MAX;

/// How the names of the members begin that hold text and cells, in Office Open XML and OpenDocument.
const BODIES: [&str; 7] = [
    "word/document",
    "word/footnotes",
    "word/comments",
    "xl/sharedStrings",
    "xl/worksheets/sheet",
    "ppt/slides/slide",
    "content.xml",
];

/// The XML of those members, unless this is no sound office file or is too large.
pub fn body(file: &[u8]) -> Option<Vec<u8>> {
    file.strip_prefix(b"PK\x03\x04")?;
    let number = |at: usize, bytes: usize| {
        let field = file.get(at..)?.get(..bytes)?;
        Some(field.iter().rev().fold(0, |sum, byte| sum << 8 | usize::from(*byte)))
    };
    let end = file.windows(4).rposition(|it| it == b"PK\x05\x06")?;
    let (mut entry, mut body) = (number(end + 16, 4)?, Vec::new());
    for _ in 0..number(end + 10, 2)? {
        let name = file.get(entry + 46..)?.get(..number(entry + 28, 2)?)?;
        if BODIES.iter().any(|it| name.starts_with(it.as_bytes())) {
            let header = number(entry + 42, 4)?;
            let start = header + 30 + number(header + 26, 2)? + number(header + 28, 2)?;
            let packed = file.get(start..)?.get(..number(entry + 20, 4)?)?;
            let room = (COMPARED_BYTES_MAX as usize).checked_sub(body.len())?;
            match number(entry + 10, 2)? {
                0 => body.extend(packed),
                8 => body.extend(decompress_to_vec_with_limit(packed, room).ok()?),
                _ => return None,
            }
        }
        entry += 46 + name.len() + number(entry + 30, 2)? + number(entry + 32, 2)?;
    }
    (!body.is_empty()).then_some(body)
}
