//! What an operator learns by looking.

use std::collections::BTreeSet;

use cranny_crack::Needles;
use cranny_engine::Stage;

use super::scene::*;

#[test]
fn stores_hold_nothing_in_the_clear_and_no_salt_twice() {
    attack(async |scene| {
        scene.admin.write("copy-of-the-same-text.txt", TEXT).await.unwrap();
        let mut objects = scene.cluster.store(0).backup();
        scene.admin.revoke(&scene.reader).await.unwrap();
        scene.admin.reach(&scene.reader, Stage::Done).await;
        objects.extend(scene.cluster.store(0).backup());

        let loot = scene.admin.steal_keys().unwrap();
        let mut needles = Needles::default();
        needles.keys(&loot).titles(&loot).add("content", TEXT).add("device", &scene.admin.id().0);
        let disk: Vec<u8> = objects.values().flatten().copied().collect();
        assert_eq!(needles.scan(&disk), BTreeSet::new());
        let salts: BTreeSet<_> = objects.values().map(|object| object.slice(1..17)).collect();
        assert_eq!(salts.len(), objects.len());
    });
}

#[test]
fn blob_sizes_do_not_tell_apart_files_of_about_one_size() {
    attack(async |scene| {
        let mut patterns = BTreeSet::new();
        for extra in [0, 1000, 5000] {
            let (_, blobs) = scene.write_large(&format!("leak-{extra}"), 9_000_000 + extra).await;
            let mut sizes: Vec<_> = blobs.iter().map(|(_, bytes)| bytes.len()).collect();
            sizes.sort_unstable();
            assert!(sizes.iter().sum::<usize>() > 9_000_000);
            patterns.insert(sizes);
        }
        assert_eq!(patterns.len(), 1, "{patterns:?}");
    });
}
