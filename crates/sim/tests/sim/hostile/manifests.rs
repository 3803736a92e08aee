//! Attacks on the record of changes: edited, moved, planted or withheld manifests.

use std::time::Duration;

use bytes::Bytes;
use cranny_format::{
    Signed, decode,
    document::{Body, Node as Placed},
    encode,
    enrolment::Role,
    manifest::Fact,
};

use super::scene::*;

#[test]
fn a_name_or_a_time_cannot_be_changed_even_with_the_epoch_key() {
    let changes: [fn(&mut Placed); 2] = [
        |node| node.path = "public/draft.txt".parse().unwrap(),
        |node| {
            let Body::File(_, attributes) = &mut node.body else { panic!("it is a file") };
            attributes.modified_ns += 1;
        },
    ];
    for change in changes {
        attack(async |scene| {
            scene.reader.crash();
            scene.admin.write("private/draft.txt", TEXT).await.unwrap();
            scene.world.sleep(Duration::from_secs(1)).await;
            scene.admin.crash();
            let signed = scene.last_entry(&scene.admin).unwrap().manifest;
            let mut manifest = signed.unverified().unwrap();
            for fact in &mut manifest.facts {
                if let Fact::Version(version) = fact {
                    change(version.node.as_mut().unwrap());
                }
            }
            assert_ne!(Ok(&manifest), signed.unverified().as_ref());
            let (_, signature): (Bytes, Bytes) = decode(&encode(&signed)).unwrap();
            scene.plant_manifest(decode(&encode(&(encode(&manifest), signature))).unwrap());
            // This tells the checkers that the stores have lost the real entry.
            scene.tamper(|_| {});

            scene.reader.start();
            scene.reader.opened().await.unwrap();
            assert_eq!(scene.paths(&scene.reader).await, [PATH]);
        });
    }
}

#[test]
fn a_manifest_cannot_be_moved_to_another_place_even_with_the_epoch_key() {
    attack(async |scene| {
        let old = scene.last_entry(&scene.admin).unwrap();
        scene.admin.delete(PATH).await.unwrap();
        scene.reader.sync().await.unwrap();
        scene.admin.crash();
        let heads = scene.reader.space().heads();
        let position = scene.next_manifest(&scene.admin, Vec::new()).position;
        let place = scene.leak().1.log(scene.admin.id(), position);
        let sealed = place.seal(&old, &mut scene.rng);
        scene.plant(place.name, sealed);

        assert_eq!(scene.paths(&scene.reader).await, [""; 0], "a deleted file came back");
        assert_eq!(scene.reader.space().heads()[&scene.admin.id()], heads[&scene.admin.id()]);
    });
}

#[test]
fn no_file_or_folder_can_be_planted_even_with_a_members_keys() {
    attack(async |scene| {
        let (space, insider) = (scene.reader.space().id(), scene.leak().0.device_keys().unwrap());
        let file = scene.real_body();
        let facts =
            vec![scene.new_node("evidence.txt", file), scene.new_node("plans", Body::Folder)];
        // The reader needs a log to continue.
        scene.reader.space().note_holding([None]).unwrap();
        scene.reader.sync().await.unwrap();
        let witness = scene.cluster.join(&scene.admin, Role::ReadOnly).await;
        scene.world.sleep(A_WHILE).await;
        scene.admin.crash();
        scene.reader.crash();

        for author in [scene.admin.clone(), scene.reader.clone()] {
            let manifest = scene.next_manifest(&author, facts.clone());
            scene.plant_manifest(Signed::new(&manifest, space, &insider));
        }
        assert_eq!(scene.paths(&witness).await, [PATH]);
    });
}

#[test]
fn stores_that_roll_back_move_no_view_back() {
    attack(async |scene| {
        let earlier: Vec<_> = scene.world.stores().iter().map(|store| store.backup()).collect();
        scene.admin.delete(PATH).await.unwrap();
        scene.admin.write("later.txt", TEXT).await.unwrap();
        scene.reader.sync().await.unwrap();
        scene.admin.crash();
        scene.reader.crash();
        scene.world.stores().iter().zip(earlier).for_each(|(store, disk)| store.restore(disk));

        scene.reader.start();
        scene.reader.opened().await.unwrap();
        scene.reader.call(async |space| space.refresh().await).await.unwrap();
        assert!(scene.reader.entry(PATH).is_none() && scene.reader.entry("later.txt").is_some());
    });
}
