//! Each stored object is deleted, and then spoiled, in turn. Either a check objects and a repair mends
//! it, or nobody needed it: the kit and a sleeper get every file.

use std::{collections::BTreeSet, io, sync::Arc};

use cranny_engine::{Check, LocalFiles, Space};
use cranny_format::{
    DeviceTag, DocPath, Name,
    enrolment::{Profile, Role::*},
};
use cranny_sim::{Action, Cluster, Node, Setup, Verb, simulate};
use rand::RngExt;

use crate::script::*;

/// One is archived, one is in an older epoch's log, and two are in the newest.
const FILES: [(&str, usize); 4] = [("a", 100_000), ("b", 200), ("c", 300), ("d", 400)];

/// The admin's folder.
struct Files;

impl LocalFiles for Files {
    fn has(&self, _: &DocPath, _: u64) -> bool {
        true
    }

    fn read_at(&self, path: &DocPath, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (_, size) = FILES.iter().find(|(name, _)| *name == path.as_str()).unwrap();
        buffer.copy_from_slice(&noise(*size)[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

/// An admin that is not running, and a device that has slept through two changes of keys.
async fn scene(cluster: &Cluster) -> (Node, Node) {
    let (admin, [sleeper, lost, other]) = team(cluster, [Writer; 3]).await;
    let write = async |(path, size)| admin.write(path, noise(size)).await.unwrap();
    sleeper.go_away();
    other.go_away();
    write(FILES[0]).await;
    revoke(&admin, &lost).await;
    write(FILES[1]).await;
    admin.crash();
    admin.start_idle();
    let space = admin.opened().await.unwrap();
    space.use_local_files(|| Some(Arc::new(Files)));
    space.set_role(other.id(), Admin).unwrap();
    admin.insist(async |space| space.tend().await).await.unwrap();
    write(FILES[2]).await;
    write(FILES[3]).await;
    cluster.world().sleep(secs(10)).await;
    (admin, sleeper)
}

async fn check(admin: &Node, repair: bool) -> Check {
    admin.insist(async |space| space.check(repair).await).await.unwrap()
}

fn is_clean(check: &Check) -> bool {
    check.bad_copies == check.repaired && check.unchecked == 0 && check.damaged.is_empty()
}

async fn reads_all(space: &Space) -> cranny_engine::Result<bool> {
    space.refresh().await?;
    for (path, size) in FILES {
        let Some(entry) = space.entry(&path.parse()?)? else { return Ok(false) };
        if space.read(entry.version).await? != noise(size) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether the kit alone brings back every file.
async fn kit_works(cluster: &Cluster) -> bool {
    let (process, kit) = (cluster.world().add_machine().boot(), cluster.kit());
    let profile = Profile { device: "new".into(), member: "ana".into(), tag: DeviceTag([9; 8]) };
    let env = process.env();
    let read =
        process.run(async move { reads_all(&Space::recover(env, profile, kit).await?).await });
    matches!(tokio::time::timeout(secs(600), read).await, Ok(Some(Ok(true))))
}

/// Harms the object of this rank on every store. Returns whether there is one, and a check objects.
fn harm(seed: u64, stores: usize, rank: usize, spoils: bool) -> Option<bool> {
    simulate(seed, async |world| {
        let cluster = Cluster::create(&world, Setup { stores, ..setup() }).await;
        let (admin, sleeper) = Box::pin(scene(&cluster)).await;
        let mut names = BTreeSet::<Name>::new();
        names.extend(world.stores().iter().flat_map(|store| store.backup().into_keys()));
        // A pickup that is gone from every store cuts its device off, as it is meant to.
        names.retain(|name| ![shares(&admin), shares(&sleeper)].concat().contains(name));
        let name = names.into_iter().nth(rank)?;
        for store in world.stores() {
            if spoils { store.corrupt(name) } else { store.poke(name, None) }
        }
        world.sleep(STALENESS).await;
        let case = format!("seed {seed}, {stores} stores, object {rank}, spoiled: {spoils}");
        let objects = !is_clean(&check(&admin, false).await);
        if objects {
            let repair = check(&admin, true).await;
            assert!(is_clean(&repair), "{case}: {repair:?}");
            let after = check(&admin, false).await;
            assert!(is_clean(&after), "{case}: {after:?}");
        }
        admin.go_away();
        world.sleep(STALENESS).await;
        sleeper.revive();
        sleeper.opened().await.unwrap();
        let read = sleeper.insist(async |space| reads_all(&space).await).await;
        assert_eq!(read, Ok(true), "{case}: the sleeper misses files; a check objected: {objects}");
        sleeper.go_away();
        assert!(Box::pin(kit_works(&cluster)).await, "{case}: the kit fails; objected: {objects}");
        Some(objects)
    })
}

fn harm_each(stores: usize, spoils: bool) {
    for seed in seeds(1) {
        let verdicts = Vec::from_iter((0..).map_while(|rank| harm(seed, stores, rank, spoils)));
        assert!(verdicts.iter().filter(|objects| **objects).count() > 10, "{verdicts:?}");
    }
}

#[test]
fn deleted_from_the_only_store() {
    harm_each(1, false);
}

#[test]
fn spoiled_on_the_only_store() {
    harm_each(1, true);
}

#[test]
fn deleted_from_three_stores() {
    harm_each(3, false);
}

#[test]
fn spoiled_on_three_stores() {
    harm_each(3, true);
}

#[test]
fn disks_are_replaced_in_turn_though_a_repairs_puts_fail_now_and_then() {
    for seed in seeds(2) {
        simulate(seed, async |world| {
            let cluster = Cluster::create(&world, setup()).await;
            let (admin, _) = Box::pin(scene(&cluster)).await;
            let (mut rng, mut failed) = (world.fork_rng(), BTreeSet::new());
            let action = Action::Fail(cranny_engine::StoreErrorKind::Unreachable);
            let failures = on(&cluster, action, (&admin, Verb::Put), move |it| {
                (is_move(it) || it.traffic == cranny_engine::Traffic::Repair)
                    && rng.random_bool(0.2)
                    && failed.insert(it.name)
            });
            for store in world.stores() {
                store.wipe();
                world.sleep(STALENESS).await;
                let repair = check(&admin, true).await;
                assert!(is_clean(&repair) && repair.repaired > 0, "{repair:?}");
                assert!(is_clean(&check(&admin, false).await));
            }
            assert!(!failures.caught().is_empty());
            admin.go_away();
            assert!(Box::pin(kit_works(&cluster)).await);
        });
    }
}

#[test]
fn an_admin_asks_for_a_signpost_once_another_admins_grants_may_be_gone() {
    play(setup(), async |cluster| {
        let (founder, [deputy]) = team(cluster, [Admin]).await;
        let laptop = cluster.join(&founder, Writer).await;
        revoke(&founder, &laptop).await;
        assert!(is_clean(&check(&deputy, true).await));
        assert_eq!(deputy.space().kit_doubts(), Ok(0));
        assert_eq!(deputy.space().other_issuers(), [founder.id()]);
        founder.crash();
        cluster.store(0).wipe();
        cluster.world().sleep(STALENESS).await;
        assert!(is_clean(&check(&deputy, true).await));
        assert!(deputy.space().kit_doubts().unwrap() > 0);
    });
}

/// A replay's checker knows a blob by its requests' label, and demands the deletion of no other object.
#[test]
fn a_repair_labels_no_blob_as_a_control_object() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, setup()).await;
        let (admin, []) = team(cluster, []).await;
        let saved = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        admin.write("plan", noise(100_000)).await.unwrap();
        world.sleep(STALENESS).await;
        let blobs = named(saved.caught().iter().map(|it| it.name).collect::<Vec<_>>());
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), blobs);
        for store in world.stores() {
            saved.caught().iter().for_each(|it| store.poke(it.name, None));
            world.sleep(STALENESS).await;
            check(&admin, true).await;
        }
        assert!(!puts.caught().is_empty() && puts.caught().iter().all(is_move));
    });
}
