//! Starts each target's corpus from well-formed samples.

#[allow(dead_code)]
#[path = "../../crates/format/tests/format/samples/mod.rs"]
mod samples;

use std::{fs, io, path::Path};

use cranny_format::{
    Signed,
    chain::{Change, Record, Rotation},
    code::{Kit, Signpost},
    encode,
    enrolment::Role,
    envelope::wrap,
    epoch::EpochId,
    layout::Pieces,
    link::Link,
    pickup::Share,
};
use samples::{chain::second_terms, *};

fn main() -> io::Result<()> {
    let (signer, grant) = (admin().identity(), chain::grant());
    write(
        "records",
        [
            encode(&(0u8, manifest())),
            encode(&(1u8, archive_page())),
            encode(&(2u8, epoch())),
            encode(&(3u8, chain::welcome())),
            encode(&(4u8, log_entry())),
            encode(&(5u8, signer, Signed::new(&grant, space(), &admin()))),
            encode(&(6u8, "desk/scoop.txt")),
            encode(&(7u8, grant)),
            encode(&(17u8, chain::message())),
            encode(&(18u8, former::epoch())),
            encode(&(19u8, former::grant())),
            encode(&(20u8, former::welcome())),
        ],
    )?;

    let step = |signed: &Signed<_>| {
        let Record { change, .. } = signed.unverified().unwrap();
        (0u8, change)
    };
    let steps = Vec::from_iter(chain::records().iter().map(step));
    // The laptop becomes an admin, and then each of the two revokes the other.
    let rotate = |signer: u8, depth, rotation| {
        (signer, Change::Rotate(Rotation { epoch: EpochId { depth, tag: [0; 8] }, ..rotation }))
    };
    let roles = [(laptop().id(), Role::Admin)].into();
    let shared = [steps[0].clone(), rotate(0, 1, Rotation { roles, ..Rotation::default() })];
    let revoke =
        |id| Rotation { revoke: [(id, [laptop().id()].into())].into(), ..Rotation::default() };
    let feud = [[rotate(0, 2, revoke(laptop().id()))], [rotate(1, 3, revoke(admin().id()))]];
    write(
        "chains",
        [
            encode(&(0u8, chain::commit())),
            encode(&(0u8, second_terms(), chain::upgraded())),
            encode(&(1u8, second_terms(), false, &steps[..1], [&steps[1..], &steps[4..]].to_vec())),
            encode(&(1u8, second_terms(), true, &steps[5..], [&steps[2..]].to_vec())),
            encode(&(1u8, second_terms(), false, &shared[..], Vec::from(feud.map(Vec::from)))),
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
