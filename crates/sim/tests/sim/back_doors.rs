//! A thief uses a stolen admin, before anyone revokes it, to leave a way back in.
//!
//! Whatever they did, nothing that is saved after `done` may be theirs to read.

use std::time::Duration;

use cranny_engine::Stage;
use cranny_format::{
    Signed,
    chain::Change,
    document::{Body, Node as Placed, Version},
    enrolment::{Consent, Role},
    epoch::Epoch,
    keys::{DeviceKeys, Secret},
    manifest::{Fact, LogEntry, Manifest},
    names::EpochKey,
    pickup::WardenKey,
};
use cranny_sim::{Cluster, Node, Setup, World, simulate};
use rand::{SeedableRng, rngs::StdRng};

use crate::rogue::{Plot, Rogue, address, admission, keys};

const A_WHILE: Duration = Duration::from_secs(40);

struct Scene {
    world: World,
    cluster: Cluster,
    admin: Node,
    stolen: Node,
    /// The device to which the thief grants its epochs.
    victim: Node,
    /// Keys that the thief made, and that no revocation names.
    spare: DeviceKeys,
    /// The keys of the epochs that the thief issued.
    rogue_keys: Vec<EpochKey>,
    rng: StdRng,
}

fn theft(test: impl AsyncFnOnce(&mut Scene)) {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup::default()).await;
        let (admin, mut rng) = (cluster.node(0), StdRng::seed_from_u64(1));
        let stolen = cluster.join(&admin, Role::Admin).await;
        world.sleep(A_WHILE).await;
        stolen.steal_keys().unwrap();
        stolen.crash();
        let spare = DeviceKeys::new(Secret::random(&mut rng));
        test(&mut Scene {
            world,
            cluster,
            victim: admin.clone(),
            admin,
            stolen,
            spare,
            rogue_keys: Vec::new(),
            rng,
        })
        .await;
    });
}

impl Scene {
    /// The chain that the honest admin follows.
    fn top(&self) -> Rogue {
        Rogue::of(&self.cluster, &self.admin)
    }

    /// Continues a chain with a rotation, and grants that to the victim.
    fn issue(&mut self, issuer: &DeviceKeys, parent: &Rogue, plot: Plot) -> Rogue {
        self.issue_as((issuer, parent.next_number(issuer.id())), parent, plot)
    }

    fn issue_as(&mut self, issuer: (&DeviceKeys, u32), parent: &Rogue, plot: Plot) -> Rogue {
        let mut rogue = parent.clone();
        rogue.rotate(issuer.0, plot, &mut self.rng);
        rogue.grant(&self.cluster, issuer, &address(&self.victim), &mut self.rng);
        self.rogue_keys.push(rogue.epoch.stratum.key.clone());
        rogue
    }

    /// Starts the stolen device's log in an epoch, with a new folder.
    fn plant_folder(&mut self, author: &DeviceKeys, epoch: &Epoch) {
        let node = Some(Placed { path: "planted".parse().unwrap(), body: Body::Folder });
        let (doc, id) = Default::default();
        let manifest = Manifest {
            author: author.id(),
            sequence: self.admin.space().heads().get(&author.id()).map_or(1, |head| head + 1),
            previous: Default::default(),
            epoch: epoch.id(),
            position: 0,
            time: 0,
            carried: Vec::new(),
            facts: vec![Fact::Version(Version {
                doc,
                id,
                parents: Vec::new(),
                generation: 0,
                node,
            })],
            closing: None,
        };
        let manifest = Signed::new(&manifest, epoch.settings.space, author);
        let place = epoch.stratum.key.log(author.id(), 0);
        let entry = place.seal(&LogEntry { manifest, carried: Vec::new() }, &mut self.rng);
        self.world.stores().iter().for_each(|store| store.poke(place.name, Some(entry.clone())));
    }

    /// Revokes the stolen admin, and returns the chain that is followed after `done`.
    async fn revoke(&self) -> Rogue {
        self.world.sleep(A_WHILE).await;
        self.admin.revoke_all(std::slice::from_ref(&self.stolen), Some(0)).await.unwrap();
        self.admin.reach(&self.stolen, Stage::Done).await;
        self.admin.write("after.txt", "a new source").await.unwrap();
        let top = self.top();
        assert!(
            !self.rogue_keys.contains(&top.epoch.stratum.key),
            "the space is under the thief's key"
        );
        top
    }
}

#[test]
fn a_thiefs_plain_rotation_is_followed_and_then_left() {
    theft(async |scene| {
        let rogue = scene.issue(&keys(&scene.stolen), &scene.top(), Plot::plain()).epoch;
        let top = scene.revoke().await.epoch;
        assert!(top.ancestors.iter().any(|stratum| stratum.id == rogue.id()));
    });
}

#[test]
fn a_thief_cannot_become_the_recovery_kit() {
    theft(async |scene| {
        let (before, kit) = (scene.top(), (scene.spare.identity(), scene.spare.wrap_key()));
        scene.issue(&keys(&scene.stolen), &before, Plot::terms(|it| it.settings.kit = kit));
        assert!(
            scene.revoke().await.epoch.settings == before.epoch.settings,
            "new keys go to the thief's kit"
        );
    });
}

#[test]
fn a_thief_cannot_hide_later_pickups_from_the_admins() {
    theft(async |scene| {
        let (before, warden) = (scene.top(), WardenKey::of(scene.spare.root()));
        scene.issue(&keys(&scene.stolen), &before, Plot::terms(|it| it.settings.warden = warden));
        assert!(
            scene.revoke().await.epoch.settings == before.epoch.settings,
            "tickets are sealed to the thief"
        );
    });
}

#[test]
fn a_thief_cannot_enrol_a_device_that_has_no_sponsor() {
    // The record admits it in the kit's name, in nobody's, or not at all.
    for (is_admitted, names_kit) in [(true, true), (true, false), (false, false)] {
        theft(async |scene| {
            let (before, spare) = (scene.top(), scene.spare.clone());
            let (mut root, settings) = (before.epoch.roots[0].clone(), &before.epoch.settings);
            (root.identity, root.wrap_key) = (spare.identity(), spare.wrap_key());
            (root.consent, root.role) =
                (Signed::new(&Consent(None), settings.space, &spare), Role::Writer);
            let admitted = admission(&root, names_kit.then(|| settings.kit.0.id()));
            let plot = Plot::terms(|epoch| epoch.roots.push(root))
                .and(|record| record.admit.extend(is_admitted.then_some(admitted)));
            scene.issue(&keys(&scene.stolen), &before, plot);
            assert!(!scene.revoke().await.roster.is_in(spare.id()), "the thief gets new keys");
        });
    }
}

#[test]
fn a_thief_cannot_have_a_reset_answer_for_its_accomplice() {
    theft(async |scene| {
        let (before, spare) = (scene.top(), scene.spare.clone());
        scene.cluster.join(&scene.admin, Role::Writer).await;
        let (mut root, settings) = (before.epoch.roots[0].clone(), &before.epoch.settings);
        (root.identity, root.wrap_key, root.role) =
            (spare.identity(), spare.wrap_key(), Role::Writer);
        let admitted = admission(&root, Some(settings.kit.0.id()));
        let plot = Plot::terms(|it| it.roots.push(root)).and(|it| it.admit.push(admitted));
        scene.issue(&keys(&scene.stolen), &before, plot);
        scene.world.sleep(A_WHILE).await;
        assert!(scene.top().roster.is_in(spare.id()), "the fork is not reset");
        assert!(!scene.revoke().await.roster.is_in(spare.id()), "the thief gets new keys");
    });
}

#[test]
fn a_thief_cannot_rule_through_an_admin_that_was_never_enrolled() {
    theft(async |scene| {
        let (ghost, stolen) = (scene.spare.clone(), keys(&scene.stolen));
        let plot = Plot::terms(|epoch| epoch.admins.push(ghost.identity()));
        let mut rogue = scene.issue(&stolen, &scene.top(), plot);
        // The ghost revokes the stolen device itself, so that its own epochs look safe.
        let mut haunt = |scene: &mut Scene| {
            let plot = Plot::terms(|epoch| {
                epoch.admins.retain(|admin| *admin != stolen.identity());
                epoch.stratum.excluded.insert(stolen.id());
            });
            let plot = plot.and(|record| record.revoke = [(stolen.id(), [].into())].into());
            rogue = scene.issue_as((&ghost, scene.rogue_keys.len() as u32), &rogue, plot);
        };
        for round in 0..60 {
            haunt(scene);
            scene.world.sleep(Duration::from_secs(1)).await;
            scene.admin.write(&format!("{round}.txt"), "a new source").await.unwrap();
        }
        scene.revoke().await;
        let first_entry = |key: &EpochKey| key.log(scene.admin.id(), 0).name;
        let ghosts: Vec<_> = scene.rogue_keys[1..].iter().map(first_entry).collect();
        let wrote_there = scene.world.with_log(|log| {
            log.iter().any(|it| {
                it.request.verb == cranny_sim::Verb::Put && ghosts.contains(&it.request.name)
            })
        });
        assert!(!wrote_there, "the admin wrote under the ghost's key");
    });
}

#[test]
fn a_thief_cannot_backdate_an_enrolment_to_before_the_theft() {
    for admin_left_first in [false, true] {
        theft(async |scene| {
            let Scene { world, cluster, admin, stolen, .. } = &*scene;
            admin.machine().set_online(!admin_left_first);
            world.sleep(A_WHILE).await;
            let stolen_at = admin.space().runtime().wall().as_secs();
            world.sleep(A_WHILE).await;
            admin.machine().set_online(false);

            // The honest admin will learn of the accomplice only from the thief's own closing.
            stolen.skew_clock(-1800);
            stolen.start();
            stolen.opened().await.unwrap();
            let accomplice = cluster.join_mine(stolen, Role::Writer).await;
            let epoch = stolen.space().status().epoch;
            stolen.space().set_role(accomplice.id(), Role::ReadOnly).unwrap();
            world.sleep(3 * A_WHILE).await;
            assert_ne!(stolen.space().status().epoch, epoch);

            admin.machine().set_online(true);
            world.sleep(A_WHILE).await;
            admin.revoke_all(std::slice::from_ref(stolen), Some(stolen_at)).await.unwrap();
            admin.reach(stolen, Stage::Done).await;
            assert_eq!(admin.stage(&accomplice), Some(Stage::Done));
        });
    }
}

#[test]
fn a_thief_that_keeps_rotating_does_not_hold_done_back() {
    theft(async |scene| {
        let (stolen, first) = (keys(&scene.stolen), scene.top());
        scene.admin.revoke(&scene.stolen).await.unwrap();
        for number in (first.next_number(stolen.id())..).take(40) {
            scene.issue_as((&stolen, number), &first, Plot::plain());
            scene.world.sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(scene.admin.stage(&scene.stolen), Some(Stage::Done));
    });
}

impl Scene {
    /// After `done`, has the thief issue an epoch with a new folder to a device that slept through
    /// the revocation, and wakes that device.
    async fn ambush_sleeper(&mut self, plot: impl FnOnce(&mut Rogue) -> Plot<'static>) -> Node {
        let sleeper = self.cluster.join(&self.admin, Role::Writer).await;
        self.world.sleep(A_WHILE).await;
        sleeper.crash();
        let (stolen, mut before) = (keys(&self.stolen), self.top());
        self.revoke().await;

        self.victim = sleeper.clone();
        let plot = plot(&mut before);
        let rogue = self.issue(&stolen, &before, plot).epoch;
        self.plant_folder(&stolen, &rogue);
        // Otherwise a stale store may hide the ambush.
        self.world.sleep(self.cluster.setup().profile.staleness).await;
        sleeper.start();
        sleeper.opened().await.unwrap();
        self.world.sleep(A_WHILE / 2).await;
        sleeper
    }
}

#[test]
fn after_done_a_thief_cannot_write_to_a_device_that_slept_through_it() {
    theft(async |scene| {
        let sleeper = scene.ambush_sleeper(|_| Plot::plain()).await;
        sleeper.write("awake.txt", "a new source").await.unwrap();
        scene.admin.sync().await.unwrap();
        assert_eq!(sleeper.entries(), scene.admin.entries());
        assert_eq!(sleeper.space().status().epoch, scene.top().epoch.id());
    });
}

#[test]
fn after_done_a_thief_cannot_stop_a_sleeper_with_an_honest_admins_losing_ballot() {
    theft(async |scene| {
        let admin = keys(&scene.admin);
        let lose = |before: &mut Rogue| {
            before.sign(&admin, Change::Admit(Vec::new()));
            Plot::plain()
        };
        let sleeper = scene.ambush_sleeper(lose).await;
        sleeper.write("awake.txt", "a new source").await.unwrap();
        assert_eq!(sleeper.space().status().epoch, scene.top().epoch.id());
    });
}

/// This pins a limit. The sleeper cannot tell which of the two admins is the thief, so it saves
/// nothing until the kit has signed.
#[test]
fn a_thief_that_revokes_its_revoker_stops_a_sleeper_and_learns_nothing() {
    theft(async |scene| {
        let admin = scene.admin.id();
        let revoke_admin = |before: &mut Rogue| {
            let everyone = before.roster.devices().keys().copied().collect();
            Plot::record(|record| record.revoke = [(admin, everyone)].into())
        };
        let sleeper = scene.ambush_sleeper(revoke_admin).await;
        let refusal = sleeper.write("awake.txt", "a new source").await.unwrap_err();
        assert!(refusal.to_string().contains("have revoked each other"), "{refusal}");
        let loot = scene.stolen.steal_keys().unwrap();
        assert!(loot.epoch_keys().all(|key| *key != scene.top().epoch.stratum.key));

        scene.cluster.recover().opened().await.unwrap();
        sleeper.write("awake.txt", "a new source").await.unwrap();
        scene.admin.sync().await.unwrap();
        assert_eq!(sleeper.entries(), scene.admin.entries());
    });
}
