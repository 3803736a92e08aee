//! Small objects that ask for a great deal of memory.
//!
//! This is one test in a program of its own, since it measures the whole process's heap.

use cranny_format::{
    FormatError, decode, encode,
    envelope::Place,
    keys::Secret,
    limits::RECORD_BYTES_MAX,
    manifest::{Fact, LogEntry, Manifest},
};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// Checks that `parse` fails as expected, within `allowed` bytes of heap.
fn check<T>(expected: FormatError, allowed: usize, parse: impl FnOnce() -> Result<T, FormatError>) {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    assert_eq!(parse().err(), Some(expected));
    let used = HEAP.peak_usage() - before;
    assert!(used <= allowed, "{used} bytes used, of {allowed} allowed");
}

/// An encoded list of `count` copies of an encoded item.
fn list(item: &[u8], count: usize) -> Vec<u8> {
    [encode(&count), item.repeat(count)].concat()
}

#[test]
fn bombs_are_refused_in_bounded_memory() {
    let place = Place::derive(&Secret::from_bytes([0; 32]), "bomb", &());
    let zeros = bytes::Bytes::from(vec![0; RECORD_BYTES_MAX]);
    let compressed = place.seal(&zeros, &mut rand::rng());
    assert!(compressed.len() < 8 << 10);
    check(FormatError::TooLarge, 64 << 10, || place.open::<bytes::Bytes>(compressed));

    let endless = encode(&u64::MAX);
    check(FormatError::Malformed, 2 << 20, || decode::<Vec<Fact>>(&endless));
    check(FormatError::Malformed, 2 << 20, || decode::<bytes::Bytes>(&endless));

    // As many of the shortest items as fit in a record, each far larger in memory than stored.
    let count = RECORD_BYTES_MAX / 2 - 1000;
    let empty_signed = encode(&("", ""));
    let entry = [encode(&("", vec![0u8; 64])), list(&empty_signed, count)].concat();
    check(FormatError::Malformed, 2 << 20, || decode::<LogEntry>(&entry));

    let with_facts = |facts: Vec<u8>| {
        let header = ([0u8; 16], 1u64, [0u8; 20], (0u32, [0u8; 8]), 0u64, 0u64, "");
        [encode(&header), facts, encode(&None::<()>)].concat()
    };
    let fact = encode(&Fact::Revoke([].into()));
    assert_eq!(decode::<Manifest>(&with_facts(list(&fact, 9))).unwrap().facts.len(), 9);
    let manifest = with_facts(list(&fact, count));
    check(FormatError::Malformed, RECORD_BYTES_MAX, || decode::<Manifest>(&manifest));
}
