//! Pickup shares and shards of blobs that decrypt, and are not what was split.

#![no_main]

use cranny_format::{
    decode,
    layout::{Pieces, SHARDS},
    limits::HOMES_MAX,
    pickup::Share,
};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(shares) = decode::<Vec<Share>>(input) {
        (1..=HOMES_MAX).for_each(|homes| drop(Share::combine(&shares, homes)));
    }
    if let Ok(mut pieces) = decode::<Pieces>(input) {
        pieces.retain(|rank, _| *rank < SHARDS.sites);
        SHARDS.join(&pieces, |_| false);
    }
});
