//! Starts each target's corpus from well-formed samples.

#[allow(dead_code)]
#[path = "../../crates/format/tests/format/samples.rs"]
mod samples;

use std::{fs, io, path::Path};

use cranny_format::{
    Signed,
    code::{Kit, Signpost},
    encode,
    enrolment::Welcome,
    envelope::wrap,
    epoch::Grant,
    layout::Pieces,
    link::Link,
    pickup::Share,
};
use samples::*;

fn main() -> io::Result<()> {
    let (to, signer, warden) = (laptop().id(), admin().identity(), None);
    let grant = Grant { to, number: 2, offer: Some(offer()) };
    let welcome =
        Welcome { to, tips: vec![epoch()], member_key: member_key(), warden, seen: vector() };
    write(
        "records",
        [
            encode(&(0u8, manifest())),
            encode(&(1u8, archive_page())),
            encode(&(2u8, epoch())),
            encode(&(3u8, welcome)),
            encode(&(4u8, log_entry())),
            encode(&(5u8, signer, Signed::new(&grant, space(), &admin()))),
            encode(&(6u8, "desk/scoop.txt")),
            encode(&(7u8, grant)),
        ],
    )?;

    let (place, wrap_key) = (epoch_key().bell(), laptop().wrap_key());
    let packed = zstd::bulk::compress(&encode(&log_entry()), 1)?;
    write(
        "envelopes",
        [
            [&[0], &place.seal_bytes(TEXT, &mut rng())[..]].concat(),
            [&[1], &wrap(&wrap_key, place.name, &(), &mut rng()).unwrap()[..]].concat(),
            [&[2], &(packed.len() as u32).to_le_bytes()[..], &[1], &packed].concat(),
            [&[3], &wrap_key.0[..]].concat(),
            encode(&(4u8, sealed_ticket())),
        ],
    )?;

    let shards: Pieces = (3..8).map(|rank| (rank, TEXT.into())).collect();
    write("shares", [encode(&Share::split(&secret("laptop"), 3, &mut rng())), encode(&shards)])?;

    let kit = Kit {
        secret: secret("kit"),
        signpost: Signpost { space: space(), issuer: signer, number: 1, homes: vec![store()] },
    };
    let link = Link { key: ticket().link_key(), signer, stores: vec![store()] };
    write("codes", [kit.to_string().into(), link.to_string().into(), encode(&kit), encode(&link)])
}

fn write(target: &str, inputs: impl IntoIterator<Item = Vec<u8>>) -> io::Result<()> {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus)?;
    let mut inputs = inputs.into_iter().enumerate();
    inputs.try_for_each(|(index, input)| fs::write(corpus.join(format!("seed-{index}")), input))
}
