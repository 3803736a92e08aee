//! Telling a document from what ransomware or a failing disk makes of it.

use cranny_engine::{Result, Space, VersionRef};
use cranny_format::DocPath;

/// How much of a file's start is judged, and the least that can be.
pub const SAMPLE_BYTES: u64 = 4096;
const SAMPLE_BYTES_MIN: usize = 16;

/// At how many places the rest of a file is judged, and by how much at each.
const PLACES: u64 = 16;
const PLACE_BYTES: u64 = 1024;

/// Less than this may well be a key or a digest.
const ENCODED_BYTES_MIN: usize = 256;

/// Text shorter than this may not compress, so that says nothing about it.
const COMPRESSIBLE_BYTES_MIN: u64 = 256;

/// Encrypting a file in place adds at most this, for padding and a key.
const GROWTH_BYTES_MAX: u64 = 4096;

/// What the ends of ZIP, PDF and PNG files hold.
const END_MARKS: [&[u8]; 3] = [b"PK\x05\x06", b"%%EOF", b"IEND"];

/// A gzip file ends with its unpacked size. Noise ends with so small a number once in 64 times.
const UNPACKED_BYTES_MAX: u64 = 64 << 20;

/// Formats that look like noise but for their first bytes: their extensions, and marks with offsets.
const PACKED_FORMATS: [(&str, usize, &[u8]); 10] = [
    ("docx xlsx pptx odt ods odp epub pages numbers zip", 0, b"PK"),
    ("jpg jpeg", 0, b"\xff\xd8\xff"),
    ("png", 0, b"\x89PNG"),
    ("gif", 0, b"GIF8"),
    ("pdf", 0, b"%PDF"),
    ("mp4 m4a mov heic", 4, b"ftyp"),
    ("wav webp avi", 0, b"RIFF"),
    ("flac", 0, b"fLaC"),
    ("ogg opus", 0, b"OggS"),
    ("gz tgz", 0, b"\x1f\x8b"),
];

/// The saved version that a file would replace.
#[derive(Clone, Copy)]
pub struct Parent<'a> {
    /// Its path, which the file may have left.
    pub path: &'a DocPath,
    /// The version.
    pub version: VersionRef,
    /// Its size.
    pub size: u64,
}

/// Whether a changed file is noise, zeros or nothing, and its parent was not. `read` gives so many bytes
/// from an offset. Of the space it asks only the catalogue.
pub fn destroys(
    space: &Space,
    parent: Parent<'_>,
    size: u64,
    read: impl Fn(u64, u64) -> Vec<u8>,
) -> Result<bool> {
    if parent.size == 0 || size == 0 {
        return Ok(parent.size > 0);
    }
    let head = read(0, size.min(SAMPLE_BYTES));
    if is_noise(&head) {
        return Ok(parent.size < COMPRESSIBLE_BYTES_MIN
            || has_packed_format(parent.path)
            || space.starts_compressed(parent.version)?);
    }
    let places = places(size).filter(|(_, bytes)| *bytes > 0);
    let samples = Vec::from_iter(places.map(|(offset, bytes)| read(offset, bytes)));
    if head.len() >= SAMPLE_BYTES_MIN && is_blank(&head) && samples.iter().all(|it| is_blank(it)) {
        return Ok(has_lost_start(space, parent, size, read));
    }
    let old_share = space.compressed_size(parent.version)? as f64 / parent.size as f64;
    if old_share == 0.0 || has_turned(&head, &samples, size, old_share) {
        return Ok(old_share > 0.0);
    }
    // A photograph looked like noise before. But no edit changes all of one and keeps its size.
    let growth = size.checked_sub(parent.size).filter(|it| *it <= GROWTH_BYTES_MAX);
    let noise = Vec::from_iter(samples.iter().filter(|it| is_noise(it)));
    let Some(growth) = growth.filter(|_| noise.len() * 2 > samples.len()) else { return Ok(false) };
    let end = read(size - PLACE_BYTES, PLACE_BYTES);
    Ok(!has_structure(&noise, &end)
        && !is_gzip(&head, &end, size)
        && is_all_new(space, parent, growth, read)?)
}

/// Whether these bytes are all zeros, as a failing disk leaves them.
pub fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

/// Whether a file has only zeros where its parent's first chunk had more. A sparse file that was edited has not.
fn has_lost_start(
    space: &Space,
    parent: Parent<'_>,
    size: u64,
    read: impl Fn(u64, u64) -> Vec<u8>,
) -> bool {
    let chunks = space.chunks_of(parent.version).unwrap_or_default();
    chunks.first().is_none_or(|first| {
        space.content_key().hash(&vec![0; first.size as usize]) != first.id
            && is_blank(&read(0, size.min(first.size.into())))
    })
}

/// Whether bytes that look like noise are a JPEG's, or a file ends as its format demands.
fn has_structure(noise: &[&Vec<u8>], end: &[u8]) -> bool {
    let escaped = noise.iter().flat_map(|it| it.windows(2)).filter(|pair| pair[0] == 0xff);
    let (stuffed, others): (Vec<_>, Vec<_>) = escaped.partition(|pair| pair[1] == 0);
    stuffed.len() > 4 * others.len()
        || END_MARKS.iter().any(|mark| end.windows(mark.len()).any(|it| it == *mark))
}

/// Whether a file begins as gzip does, and ends with a size that it may well unpack to.
fn is_gzip(head: &[u8], end: &[u8], size: u64) -> bool {
    let unpacked = end.last_chunk().map_or(0, |it| u32::from_le_bytes(*it).into());
    head.starts_with(b"\x1f\x8b") && (size / 2..=UNPACKED_BYTES_MAX).contains(&unpacked)
}

/// Whether a file lacks its parent's first, middle and last chunk, also where a longer tag would
/// have pushed them. Of a single chunk that proves little, so it counts only for a packed format.
fn is_all_new(
    space: &Space,
    parent: Parent<'_>,
    growth: u64,
    read: impl Fn(u64, u64) -> Vec<u8>,
) -> Result<bool> {
    let (chunks, key) = (space.chunks_of(parent.version)?, space.content_key());
    let is_kept = |at: usize| {
        let offset: u64 = chunks[..at].iter().map(|it| u64::from(it.size)).sum();
        let is_at = |offset| key.hash(&read(offset, chunks[at].size.into())) == chunks[at].id;
        is_at(offset) || growth > 0 && is_at(offset + growth)
    };
    Ok(match chunks.len() {
        0 => has_packed_format(parent.path),
        1 => has_packed_format(parent.path) && !is_kept(0),
        count => ![count / 2, count - 1, 0].into_iter().any(is_kept),
    })
}

/// Where to take samples of what follows a file's start, and how many bytes at each place.
fn places(size: u64) -> impl Iterator<Item = (u64, u64)> {
    let rest = size.saturating_sub(SAMPLE_BYTES);
    let count = (rest / PLACE_BYTES).clamp(1, PLACES);
    // Ransomware that skips every other block must not fall in step with these.
    let (stride, bytes) = (rest / count, rest.min(PLACE_BYTES));
    let offset = move |at: u64| at * stride + (stride - bytes) * (at * 7 % PLACES) / PLACES;
    (0..count).map(move |at| (SAMPLE_BYTES + offset(at), bytes))
}

/// Whether a file that does not start with noise holds much more of it than its last version can
/// have. That one shrank to `old_share` of its size when it was compressed.
fn has_turned(head: &[u8], samples: &[Vec<u8>], size: u64, old_share: f64) -> bool {
    let samples = samples.iter().filter(|sample| sample.len() >= SAMPLE_BYTES_MIN);
    let in_rest =
        samples.clone().map(|it| density(it)).sum::<f64>() / samples.count().max(1) as f64;
    let head_share = head.len() as f64 / size as f64;
    let share = density(head) * head_share + in_rest * (1.0 - head_share);
    // Text that goes on as noise is no kind of document, however short the noise.
    let breaks_off = is_text(head) && in_rest == 1.0 && old_share < 0.7;
    breaks_off || share > 0.3 && share > old_share * 1.25
}

/// How many bytes of chance each of these bytes holds, if they are noise or its spelling in text.
fn density(bytes: &[u8]) -> f64 {
    let letters = Vec::from_iter(bytes.iter().copied().filter(|byte| !b"\r\n".contains(byte)));
    let is_spelled = |in_alphabet: fn(&u8) -> bool, alphabet| {
        letters.len() >= ENCODED_BYTES_MIN
            && letters.iter().all(in_alphabet)
            && is_varied(&letters, alphabet)
    };
    match bytes {
        _ if is_noise(bytes) => 1.0,
        _ if is_spelled(|it| it.is_ascii_alphanumeric() || b"+/-_=".contains(it), 64) => 0.75,
        _ if is_spelled(u8::is_ascii_hexdigit, 16) => 0.5,
        _ => 0.0,
    }
}

fn has_packed_format(path: &DocPath) -> bool {
    let extension = path.file_name().rsplit_once('.').map(|(_, it)| it.to_lowercase());
    let mut known = PACKED_FORMATS.iter().flat_map(|(extensions, ..)| extensions.split(' '));
    extension.is_some_and(|extension| known.any(|it| it == extension))
}

/// Whether these bytes are neither text nor a known format, and as varied as chance.
pub fn is_noise(bytes: &[u8]) -> bool {
    let is_marked = |(_, at, mark): &(_, usize, &[u8])| bytes[*at..].starts_with(mark);
    bytes.len() >= SAMPLE_BYTES_MIN
        && !is_text(bytes)
        && !PACKED_FORMATS.iter().any(is_marked)
        && is_varied(bytes, 256)
}

fn is_text(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).map_or_else(|cut| cut.error_len().is_none(), |_| true)
}

fn is_varied(bytes: &[u8], alphabet: usize) -> bool {
    let mut counts = [0usize; 256];
    bytes.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
    // By chance, one pair of positions in `alphabet` holds equal bytes. In prose it is one in 15.
    let equal_pairs: usize = counts.iter().map(|count| count * count.saturating_sub(1)).sum();
    equal_pairs <= bytes.len() * (bytes.len() - 1) * 2 / alphabet + bytes.len() / 4
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::noise;

    #[test]
    fn a_sound_photograph_or_archive_shows_its_structure() {
        let chance = noise(1, 16_000);
        let stuff = |byte: &u8| if *byte == 0xff { vec![0xff, 0] } else { vec![*byte] };
        assert!(has_structure(&[&chance.iter().flat_map(stuff).collect()], &chance));
        assert!(has_structure(&[&chance], b"..PK\x05\x06.."));
        assert!(!has_structure(&[&chance], &chance));
    }

    #[test]
    fn noise_is_told_from_text_in_any_encoding_and_from_packed_formats() {
        assert!([64, 500, 4096].into_iter().all(|size| is_noise(&noise(1, size))));
        let latin = b"le t\xe9moin a parl\xe9 hier soir, pr\xe8s de la gare. ".repeat(4);
        let jpeg = [&b"\xff\xd8\xff"[..], &noise(1, 4000)].concat();
        assert!(![&latin[..], &jpeg, "\u{8a9e}".repeat(50).as_bytes()].into_iter().any(is_noise));
    }
}
