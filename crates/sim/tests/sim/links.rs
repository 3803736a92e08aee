//! Links to one document.

use std::{collections::BTreeSet, time::Duration};

use cranny_crack::{Needles, Vandalism};
use cranny_engine::{Error, LinkStage, LinkTerms, Stage, StoreErrorKind::Full};
use cranny_format::{
    Hash, Name, Signed, SpaceId,
    enrolment::Role,
    epoch::{StoreSpec, StoreState},
    keys::{DeviceKeys, Secret},
    limits::LINK_PART_BYTES,
    link::{Edition, Link},
};
use cranny_sim::{Action, Cluster, Node, Setup, Verb, World, simulate};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::script::{log_of, named, on};

const PATH: &str = "stories/the-mayors-accounts.txt";
/// Long enough for any keeper to take its turn.
const A_WHILE: Duration = Duration::from_secs(40);

/// An admin, a reporter whose link follows a path, and a colleague.
struct Scene {
    world: World,
    cluster: Cluster,
    admin: Node,
    sharer: Node,
    colleague: Node,
    link: Link,
}

fn with_link(test: impl AsyncFnOnce(&Scene)) {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup { stores: 4, ..Setup::default() }).await;
        let admin = cluster.node(0);
        let sharer = cluster.join(&admin, Role::Writer).await;
        let colleague = cluster.join(&admin, Role::Writer).await;
        sharer.write(PATH, "first draft").await.unwrap();
        let link = sharer.share_following(PATH).await.unwrap();
        colleague.sync().await.unwrap();
        admin.sync().await.unwrap();
        let scene = Scene { world, cluster, admin, sharer, colleague, link };
        test(&scene).await;
        scene.cluster.settle().await;
    });
}

impl Scene {
    /// What the link shows once all that has been put so far must show.
    async fn open(&self) -> Result<String, Error> {
        self.world.sleep(self.cluster.setup().profile.staleness).await;
        self.cluster.open_link(&self.link).await.map(|bytes| String::from_utf8(bytes).unwrap())
    }

    fn names(&self) -> BTreeSet<Name> {
        self.link.key.places().map(|place| place.name).collect()
    }

    fn copies(&self) -> usize {
        let (stores, names) = (self.world.stores(), self.names());
        stores.iter().flat_map(|store| names.iter().filter_map(|name| store.peek(*name))).count()
    }

    /// Waits until `node` says that the link has ended.
    async fn ended(&self, node: &Node, limit: Duration) -> bool {
        let doc = node.entry(PATH).unwrap().version.doc;
        self.world.until(limit, || node.space().unsharing(doc).is_none()).await
    }
}

#[test]
fn a_link_that_follows_shows_whatever_is_saved_at_its_path() {
    with_link(async |scene| {
        assert_eq!(scene.open().await.unwrap(), "first draft");
        for text in ["second draft", "", "third draft"] {
            scene.colleague.write(PATH, text).await.unwrap();
            scene.world.sleep(A_WHILE).await;
            assert_eq!(scene.open().await.unwrap(), text);
        }
        scene.colleague.rename(PATH, "final.txt").await.unwrap();
        scene.colleague.write("final.txt", "final").await.unwrap();
        scene.world.sleep(A_WHILE).await;
        assert!(scene.open().await.unwrap_err().to_string().contains("deleted"));
        scene.colleague.write(PATH, "another document").await.unwrap();
        scene.world.sleep(A_WHILE).await;
        assert_eq!(scene.open().await.unwrap(), "another document");

        scene.colleague.delete(PATH).await.unwrap();
        scene.world.sleep(A_WHILE).await;
        assert!(scene.open().await.unwrap_err().to_string().contains("deleted"));
    });
}

#[test]
fn an_admin_renews_a_link_whose_sharer_is_away() {
    with_link(async |scene| {
        scene.sharer.crash();
        scene.colleague.write(PATH, "second draft").await.unwrap();
        scene.world.sleep(A_WHILE).await;
        assert_eq!(scene.open().await.unwrap(), "second draft");
    });
}

#[test]
fn a_keeper_that_is_behind_does_not_move_a_link_back() {
    with_link(async |scene| {
        scene.admin.start_idle();
        scene.colleague.write(PATH, "second draft").await.unwrap();
        scene.admin.sync().await.unwrap();
        scene.colleague.write(PATH, "third draft").await.unwrap();
        scene.world.sleep(A_WHILE).await;
        let (names, admin) = (scene.names(), scene.admin.machine().id());
        let puts = scene.world.rule(Action::Watch, move |request| {
            (request.from, request.verb) == (admin, Verb::Put) && names.contains(&request.name)
        });
        scene.admin.call(async |space| space.tend().await).await.unwrap();
        assert!(puts.caught().is_empty());
        assert_eq!(scene.open().await.unwrap(), "third draft");
        scene.admin.start();
    });
}

#[test]
fn a_link_opens_without_waiting_out_staleness() {
    with_link(async |scene| {
        let staleness = scene.cluster.setup().profile.staleness;
        scene.world.sleep(staleness).await;
        let opened = tokio::time::timeout(staleness / 2, scene.cluster.open_link(&scene.link));
        assert_eq!(opened.await.unwrap().unwrap(), b"first draft");
    });
}

#[test]
fn a_file_of_several_parts_arrives_whole_with_a_store_out() {
    with_link(async |scene| {
        let mut bytes = vec![0; 2 * LINK_PART_BYTES + 5];
        StdRng::seed_from_u64(1).fill(&mut bytes[..]);
        scene.sharer.write(PATH, bytes.clone()).await.unwrap();
        assert_eq!(scene.sharer.share_following(PATH).await.unwrap(), scene.link);
        scene.cluster.store(3).stop();
        assert!(scene.cluster.open_link(&scene.link).await.unwrap() == bytes);
    });
}

#[test]
fn a_link_outlasts_the_revocation_of_a_device_that_could_not_know_it() {
    with_link(async |scene| {
        scene.admin.revoke(&scene.colleague).await.unwrap();
        scene.admin.reach(&scene.colleague, Stage::Done).await;
        scene.sharer.write(PATH, "second draft").await.unwrap();
        scene.world.sleep(A_WHILE).await;
        assert_eq!(scene.open().await.unwrap(), "second draft");
    });
}

#[test]
fn a_revocation_ends_the_links_that_the_lost_device_could_know_before_done() {
    for kind in ["the sharer", "another of the sharer's", "an admin", "a former admin"] {
        with_link(async |scene| {
            let (names, store) = (scene.names(), 3);
            let refusal =
                scene.world.rule(Action::Fail(cranny_engine::StoreErrorKind::Refused), move |r| {
                    (r.store, r.verb) == (store, Verb::Delete) && names.contains(&r.name)
                });
            let lost = match kind {
                "the sharer" => scene.sharer.clone(),
                "another of the sharer's" => {
                    scene.cluster.join_mine(&scene.sharer, Role::ReadOnly).await
                }
                "an admin" => scene.cluster.join(&scene.admin, Role::Admin).await,
                _ => {
                    for role in [Role::Admin, Role::Writer] {
                        scene.admin.space().set_role(scene.colleague.id(), role).unwrap();
                        scene.world.sleep(A_WHILE).await;
                    }
                    scene.colleague.clone()
                }
            };
            scene.admin.revoke(&lost).await.unwrap();
            scene.world.sleep(3 * A_WHILE).await;
            assert_eq!(scene.admin.stage(&lost), Some(Stage::CutOff), "{kind}");
            refusal.release();
            scene.admin.reach(&lost, Stage::Done).await;
            assert_eq!(scene.copies(), 0, "{kind}");

            // A link that is made afterwards is safe from that device, and stays.
            let link = scene.admin.share(PATH).await.unwrap();
            scene.world.sleep(A_WHILE).await;
            assert_eq!(scene.cluster.open_link(&link).await.unwrap(), b"first draft");
        });
    }
}

#[test]
fn unshare_is_pending_while_a_store_is_out_and_resumes_after_a_crash() {
    with_link(async |scene| {
        scene.cluster.store(3).stop();
        scene.sharer.unshare(PATH).await.unwrap();
        scene.sharer.crash();
        scene.sharer.start();
        scene.sharer.opened().await.unwrap();
        assert!(!scene.ended(&scene.sharer, A_WHILE).await);

        scene.cluster.store(3).start();
        assert!(scene.ended(&scene.sharer, A_WHILE).await);
        assert_eq!(scene.copies(), 0);
        assert!(scene.open().await.unwrap_err().to_string().contains("has ended"));
    });
}

#[test]
fn a_writer_that_is_no_keeper_can_have_a_link_ended() {
    with_link(async |scene| {
        scene.colleague.unshare(PATH).await.unwrap();
        assert!(scene.ended(&scene.colleague, A_WHILE).await);
        assert_eq!(scene.copies(), 0);
        assert_eq!(scene.colleague.space().links()[0].stage, LinkStage::Ended);
    });
}

#[test]
fn a_keeper_deletes_an_edition_that_it_put_after_the_link_ended() {
    for crashes in [false, true] {
        with_link(async |scene| {
            let names = scene.names();
            let held = scene.world.rule(Action::Hold, move |request| {
                request.verb == Verb::Put && names.contains(&request.name)
            });
            scene.sharer.write(PATH, "second draft").await.unwrap();
            held.wait_for(1).await;
            held.disarm();
            scene.sharer.machine().pause();
            scene.admin.unshare(PATH).await.unwrap();
            assert!(scene.ended(&scene.admin, A_WHILE).await);

            held.release();
            scene.world.sleep(Duration::from_secs(1)).await;
            assert!(scene.copies() > 0, "the put was meant to land late");
            if crashes {
                scene.sharer.crash();
            }
            scene.sharer.revive();
            scene.world.sleep(A_WHILE).await;
            assert_eq!(scene.copies(), 0);
        });
    }
}

#[test]
fn a_holder_can_spoil_the_link_and_cannot_forge_it() {
    with_link(async |scene| {
        let (key, mut rng) = (&scene.link.key, StdRng::seed_from_u64(1));
        let plant = |name, bytes: bytes::Bytes| {
            scene.world.stores().iter().for_each(|store| store.poke(name, Some(bytes.clone())));
        };
        // A keeper that ran would soon put the link back.
        let keepers = [scene.sharer.machine(), scene.admin.machine()];
        keepers.iter().for_each(|keeper| keeper.pause());
        for place in [key.part(0, 0), key.part(1, 0)] {
            plant(place.name, place.seal_bytes(b"a lie", &mut rng));
        }
        assert_eq!(scene.open().await, Err(Error::Missing));

        let version = scene.sharer.entry(PATH).unwrap().version.id;
        let edition = Edition { number: u64::MAX, version, parts: Some(vec![Hash::of(b"a lie")]) };
        let signed = Signed::new(&edition, SpaceId::default(), &DeviceKeys::new(key.0.clone()));
        plant(key.head().name, key.head().seal(&signed, &mut rng));
        let opened = scene.open().await;
        assert!(matches!(opened, Err(Error::Invalid(_))), "{opened:?}");
        keepers.iter().for_each(|keeper| keeper.resume());

        assert_eq!(scene.colleague.read(PATH).await.unwrap(), b"first draft");
        assert_eq!(scene.sharer.share_following(PATH).await.unwrap(), scene.link);
        assert_eq!(scene.open().await.unwrap(), "first draft");
    });
}

#[test]
fn a_link_holds_no_key_of_the_space_and_the_stores_hold_no_key_of_the_link() {
    with_link(async |scene| {
        let loot = scene.admin.steal_keys().unwrap();
        let head = scene.cluster.store(3).peek(scene.link.key.head().name).unwrap();
        let head: Signed<Edition> = scene.link.key.head().open(head).unwrap();
        let mut needles = Needles::default();
        needles.keys(&loot).names(&loot).titles(&loot).add("space", &scene.admin.space().id().0);
        assert_eq!(needles.scan(&cranny_format::encode(&(&scene.link, head))), BTreeSet::new());

        let mut needles = Needles::default();
        needles.add("key", Secret::expose(&scene.link.key.0)).add("content", b"first draft");
        for object in scene.world.stores().iter().flat_map(|store| store.backup().into_values()) {
            assert_eq!(needles.scan(&object), BTreeSet::new());
        }
    });
}

#[test]
fn no_link_carries_a_credential_that_can_list_or_undelete() {
    with_link(async |scene| {
        let spec = |index| scene.cluster.store(index).spec();
        scene.admin.write("other.txt", "other").await.unwrap();
        scene.admin.space().set_store(StoreSpec { can_list: true, ..spec(0) }).unwrap();
        scene.admin.space().set_store(StoreSpec { can_undelete: true, ..spec(3) }).unwrap();
        scene.world.sleep(A_WHILE).await;
        assert_eq!(scene.admin.share("other.txt").await.unwrap().stores, [spec(1), spec(2)]);

        for index in [1, 2] {
            scene.admin.space().set_store(StoreSpec { can_list: true, ..spec(index) }).unwrap();
        }
        scene.world.sleep(A_WHILE).await;
        assert!(matches!(scene.admin.share("other.txt").await, Err(Error::Forbidden(_))));
    });
}

#[test]
fn a_rewritten_archive_keeps_open_links_open_and_ended_ones_ended() {
    with_link(async |scene| {
        scene.sharer.write("other.txt", "other").await.unwrap();
        scene.sharer.share("other.txt").await.unwrap();
        scene.sharer.unshare(PATH).await.unwrap();
        assert!(scene.ended(&scene.sharer, A_WHILE).await);
        // Without its archive, the space must be restated from the admin's database.
        let before = scene.admin.space().status().epoch;
        scene.admin.space().set_role(scene.colleague.id(), Role::ReadOnly).unwrap();
        scene.world.sleep(A_WHILE).await;
        assert_ne!(scene.admin.space().status().epoch, before);
        let plan = Vandalism { seed: 1, share: 1.0, blobs: true, pickups: false };
        scene.colleague.vandalise(plan).await;
        scene.admin.revoke(&scene.colleague).await.unwrap();
        scene.admin.reach(&scene.colleague, Stage::Done).await;
        assert!(scene.cluster.rare_paths().contains_key("the archive was rewritten"));

        let newcomer = scene.cluster.join(&scene.admin, Role::ReadOnly).await;
        let links = newcomer.space().links();
        let stages: BTreeSet<_> = links.iter().map(|link| link.stage).collect();
        assert_eq!(stages, [LinkStage::Open, LinkStage::Ended].into());
        assert_eq!(links, scene.admin.space().links());
    });
}

#[test]
fn a_link_ends_on_stores_that_fail_one_request_in_ten() {
    with_link(async |scene| {
        scene.world.stores().iter().for_each(|store| store.tune(|it| it.failure_chance = 0.1));
        scene.sharer.unshare(PATH).await.unwrap();
        assert!(scene.ended(&scene.sharer, 2 * A_WHILE).await);
    });
}

#[test]
fn a_link_that_a_restored_store_brings_back_is_ended_again() {
    with_link(async |scene| {
        let store = scene.cluster.store(3);
        let backup = store.backup();
        scene.sharer.unshare(PATH).await.unwrap();
        assert!(scene.ended(&scene.sharer, A_WHILE).await);
        store.restore(backup);
        assert!(scene.copies() > 0);
        assert!(scene.world.until(Duration::from_secs(2 * 3600), || scene.copies() == 0).await);
    });
}

#[test]
fn a_part_that_lands_late_over_a_newer_one_is_mended() {
    with_link(async |scene| {
        scene.admin.crash();
        let (names, sharer) = (scene.names(), scene.sharer.machine().id());
        let mut failures = 0..scene.link.stores.len();
        let late = scene.world.rule(Action::Late, move |request| {
            (request.from, request.verb) == (sharer, Verb::Put)
                && names.contains(&request.name)
                && failures.next().is_some()
        });
        scene.sharer.write(PATH, "second draft").await.unwrap();
        scene.world.sleep(A_WHILE).await;
        // The sets of parts alternate, so the second edit from here uses the same names.
        for text in ["third draft", "fourth draft"] {
            scene.sharer.write(PATH, text).await.unwrap();
            scene.world.sleep(A_WHILE).await;
        }
        scene.sharer.start();
        late.release();
        scene.world.sleep(Duration::from_secs(5)).await;
        assert!(scene.open().await.is_err());
        scene.world.sleep(3 * A_WHILE).await;
        assert_eq!(scene.open().await.unwrap(), "fourth draft");
    });
}

#[test]
fn a_keeper_that_has_just_overwritten_a_newer_head_does_not_trust_a_stale_one() {
    with_link(async |scene| {
        let (head, sharer) = (scene.link.key.head().name, scene.sharer.machine().id());
        let held = scene.world.rule(Action::Hold, move |request| {
            (request.from, request.verb, request.name) == (sharer, Verb::Put, head)
        });
        scene.sharer.write(PATH, "second draft").await.unwrap();
        assert!(scene.world.until(A_WHILE, || !held.caught().is_empty()).await);
        scene.admin.sync().await.unwrap();
        scene.admin.write(PATH, "third draft").await.unwrap();
        for _ in 0..2 {
            scene.admin.share_following(PATH).await.unwrap();
        }
        scene.sharer.sync().await.unwrap();
        let _stale = scene.world.rule(Action::Stale, move |request| request.name == head);
        held.release();
        scene.world.sleep(A_WHILE).await;
        assert_eq!(scene.open().await.unwrap(), "third draft");
    });
}

#[test]
fn a_link_keeps_no_change_that_was_lost_before_it_was_saved() {
    with_link(async |scene| {
        let (sharer, refusal) = (&scene.sharer, Action::Fail(Full));
        let backup = sharer.snapshot();
        scene.admin.crash();
        let queued = on(&scene.cluster, refusal, (sharer, Verb::Put), named(log_of(sharer)));
        sharer.delete(PATH).await.unwrap_err();
        scene.world.sleep(A_WHILE).await;
        sharer.restore(backup);
        queued.release();
        sharer.start();
        scene.world.sleep(A_WHILE).await;
        assert_eq!(scene.open().await.unwrap(), "first draft");
    });
}

#[test]
fn a_link_ends_when_its_only_store_is_removed() {
    with_link(async |scene| {
        let sibling = scene.cluster.join_mine(&scene.sharer, Role::ReadOnly).await;
        let notes = scene.sharer.write("notes", "a source").await.unwrap();
        let shared =
            scene.sharer.call(async |space| space.share(notes, LinkTerms::default()).await);
        let link = shared.await.unwrap();
        let store = scene.admin.space().stores().into_iter().find(|it| it.id == link.stores[0].id);
        scene.world.sleep(A_WHILE).await;
        let retired = StoreSpec { state: StoreState::Retired, ..store.unwrap() };
        scene.admin.space().set_store(retired).unwrap();
        let has_ended = |node: &Node| {
            let links = node.space().links();
            links.iter().any(|it| it.id == link.signer.id() && it.stage == LinkStage::Ended)
        };
        let everyone = [&scene.admin, &scene.sharer, &sibling, &scene.colleague];
        assert!(scene.world.until(5 * A_WHILE, || everyone.into_iter().all(has_ended)).await);
        assert!(scene.cluster.open_link(&link).await.is_err());
    });
}

#[test]
fn a_late_head_does_not_bring_back_a_deleted_document_under_the_same_number() {
    with_link(async |scene| {
        let (sharer, head) = (&scene.sharer, scene.link.key.head().name);
        scene.admin.crash();
        let late = on(&scene.cluster, Action::Late, (sharer, Verb::Put), named([head]));
        sharer.write(PATH, "second draft").await.unwrap();
        late.wait_for(3).await;
        late.disarm();
        let refusal = Action::Fail(Full);
        let refused = on(&scene.cluster, refusal, (sharer, Verb::Put), named([head]));
        sharer.delete(PATH).await.unwrap();
        refused.release();
        scene.world.sleep(A_WHILE / 2).await;
        assert!(scene.open().await.is_err());
        late.release();
        scene.world.sleep(3 * A_WHILE).await;
        assert!(scene.open().await.is_err());
    });
}
