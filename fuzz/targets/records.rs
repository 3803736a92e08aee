//! Every record, as a device that holds the key could write it.

#![no_main]

use std::fmt::Debug;

use cranny_format::{
    DocPath, Signed, SpaceId,
    checkpoint::Record,
    decode,
    document::Content,
    encode,
    enrolment::{Answer, Request, Welcome},
    epoch::{Epoch, Grant, Report},
    former,
    limits::CHUNK_BYTES_MAX,
    link::Edition,
    manifest::{Fact, LogEntry, Manifest},
    news::{Board, Bulletin, Digest, Ring},
    pickup::{Anchor, Ticket},
};
use cranny_protocol::letter::Message;
use serde::{Serialize, de::DeserializeOwned};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((kind, bytes)) = input.split_first() else { return };
    match kind {
        0 => parse(bytes, check_manifest),
        1 => parse(bytes, |page: Vec<Record>| {
            page.iter().flat_map(|r| &r.facts).for_each(check_fact)
        }),
        2 => parse(bytes, |epoch: Epoch| check_epoch(&epoch)),
        3 => parse(bytes, |welcome: Welcome| welcome.epochs.iter().for_each(check_epoch)),
        4 => parse(bytes, |entry: LogEntry| {
            entry.manifest.unverified().into_iter().for_each(check_manifest)
        }),
        5 => parse(bytes, |(signer, signed): (_, Signed<Grant>)| {
            assert!(signed.verify(SpaceId::default(), &signer).is_err());
        }),
        6 => parse(bytes, |path: DocPath| check_path(&path)),
        7 => parse::<Grant>(bytes, drop),
        8 => parse::<Anchor>(bytes, drop),
        9 => parse::<Ticket>(bytes, drop),
        10 => parse::<Request>(bytes, drop),
        11 => parse::<Answer>(bytes, drop),
        12 => parse::<Ring>(bytes, drop),
        13 => parse::<Board>(bytes, drop),
        14 => parse::<Digest>(bytes, drop),
        15 => parse::<Edition>(bytes, drop),
        16 => parse::<Report>(bytes, drop),
        17 => parse::<Message>(bytes, drop),
        18 => parse(bytes, |epoch: former::Epoch| {
            check_epoch(&epoch.terms());
            epoch.endorsed_settings(epoch.terms().settings.space);
        }),
        19 => parse::<former::Grant>(bytes, drop),
        20 => parse::<former::Welcome>(bytes, drop),
        21 => parse::<Bulletin>(bytes, drop),
        _ => {}
    }
});

/// Whatever parses must survive a round trip.
fn parse<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8], check: impl Fn(T)) {
    if let Ok(record) = decode::<T>(bytes) {
        assert_eq!(decode::<T>(&encode(&record)).as_ref(), Ok(&record));
        check(record);
    }
}

fn check_manifest(manifest: Manifest) {
    manifest.role_needed();
    manifest.facts.iter().for_each(check_fact);
    if manifest.is_valid() {
        let layers = manifest.closing.iter().flat_map(|closing| &closing.layers);
        layers.flat_map(|layer| &layer.pages).for_each(|page| check_content(&page.content));
    }
}

fn check_fact(fact: &Fact) {
    if let (true, Fact::Version(version)) = (fact.is_valid(), fact) {
        version.content().into_iter().for_each(check_content);
        version.node.iter().for_each(|node| check_path(&node.path));
    }
}

/// Content that passes as valid must be safe to walk.
fn check_content(content: &Content) {
    for chunk in &content.chunks {
        let blobs_max = CHUNK_BYTES_MAX / chunk.upload.blob_size() + 2;
        assert!((1..=blobs_max).contains(&chunk.blobs().count()));
    }
}

fn check_path(path: &DocPath) {
    let mut parts = std::path::Path::new(path.as_str()).components();
    assert!(parts.all(|part| matches!(part, std::path::Component::Normal(_))));
    assert!(path.parent().is_none_or(|parent| path.is_within(&parent)));
}

fn check_epoch(epoch: &Epoch) {
    if epoch.is_valid() {
        assert!(epoch.strata().all(|stratum| !stratum.parents.contains(&stratum.id)));
    }
}
