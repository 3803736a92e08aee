//! Attacks on stored bytes: altered, swapped, replaced or huge objects.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use cranny_engine::{Error, Event};
use cranny_format::{document::Body, enrolment::Role};
use cranny_sim::{Action, Node};

use super::scene::*;

#[test]
fn no_other_format_version_is_accepted() {
    for version in [0, 2] {
        attack(async |scene| {
            let (_, blobs) = scene.write_large("film", 100_000).await;
            let (name, bytes) = &blobs[0];
            scene.plant(*name, [&[version], &bytes[1..]].concat().into());
            scene.world.sleep(Duration::from_secs(2)).await;
            assert_eq!(scene.try_read("film").await, Err(Error::Missing));
        });
    }
}

#[test]
fn one_store_that_alters_everything_is_reported_and_stepped_past() {
    attack(async |scene| {
        let (bytes, _) = scene.write_large("film", 5_000_000).await;
        let hostile = scene.cluster.store(0);
        let mut events = scene.reader.space().subscribe();
        hostile.backup().into_keys().for_each(|name| hostile.corrupt(name));
        scene.world.sleep(Duration::from_secs(2)).await;

        assert_eq!(scene.try_read("film").await, Ok(bytes));
        scene.reader.call(async |space| space.check(false).await).await.unwrap();
        let blamed =
            std::iter::from_fn(|| events.try_recv().ok()).filter_map(|event| match event {
                Event::Tampering(url) => Some(url),
                _ => None,
            });
        assert_eq!(blamed.collect::<BTreeSet<_>>(), [hostile.spec().url].into());
        scene.cluster.settle().await;
    });
}

#[test]
fn a_files_pieces_cannot_be_swapped_cut_or_altered() {
    type Change = fn(&Bytes, &Bytes) -> Bytes;
    let changes: [Change; 4] = [
        |_, other| other.clone(),
        |own, _| own.slice(..own.len() / 2),
        |own, other| [&own[..1000], &other[1000..]].concat().into(),
        |_, _| Bytes::new(),
    ];
    for change in changes {
        attack(async |scene| {
            let (_, blobs) = scene.write_large("film", 20_000_000).await;
            let [(first, a), (second, b), ..] = &blobs[..] else { panic!("too few blobs") };
            scene.tamper(|objects| {
                objects.extend([(*first, change(a, b)), (*second, change(b, a))])
            });
            assert_eq!(scene.try_read("film").await, Err(Error::Missing));
        });
    }
}

#[test]
fn content_cannot_be_replaced_even_with_the_epoch_key() {
    attack(async |scene| {
        let Body::File(content, _) = scene.real_body() else { panic!("it is a file") };
        let place = scene.leak().1.blob(content.chunks[0].blobs().next().unwrap());
        let forged = place.seal_bytes(&TEXT.to_ascii_uppercase(), &mut scene.rng);
        scene.tamper(|objects| assert!(objects.insert(place.name, forged.clone()).is_some()));
        assert_eq!(scene.try_read(PATH).await, Err(Error::Missing));
    });
}

#[test]
fn huge_garbage_at_every_name_is_read_a_few_at_a_time() {
    attack(async |scene| {
        let mut silent = Vec::new();
        for _ in 0..12 {
            let node = scene.cluster.join(&scene.admin, Role::ReadOnly).await;
            node.crash();
            silent.push(node);
        }
        scene.reader.start_idle();
        scene.reader.opened().await.unwrap();
        let (key, garbage) = (scene.leak().1, Bytes::from(vec![1; 1 << 20]));
        let next = |node: &Node| {
            key.log(node.id(), scene.admin.space().heads().get(&node.id()).map_or(0, |n| *n))
        };
        let names: BTreeSet<_> = silent.iter().map(|node| next(node).name).collect();
        scene.admin.crash();
        names.iter().for_each(|name| scene.plant(*name, garbage.clone()));
        scene.world.sleep(Duration::from_secs(2)).await;

        // The first get of each name allows little. Those that allow more are held, and counted.
        let mut asked = BTreeSet::new();
        let large = scene.world.rule(Action::Hold, move |request| {
            names.contains(&request.name) && !asked.insert((request.store, request.name))
        });
        let reader = scene.reader.clone();
        scene.world.spawn(async move { drop(reader.sync().await) });
        scene.world.sleep(Duration::from_secs(3)).await;
        let in_flight: BTreeSet<_> = large.caught().iter().map(|request| request.name).collect();
        assert_eq!(in_flight.len(), 4);
        large.release();
        assert_eq!(scene.paths(&scene.reader).await, [PATH]);
    });
}
