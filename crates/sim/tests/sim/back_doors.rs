//! A thief uses a stolen admin, before anyone revokes it, to leave a way back in.
//!
//! Whatever they did, nothing that is saved after `done` may be theirs to read.

use std::time::Duration;

use cranny_crack::Loot;
use cranny_engine::Stage;
use cranny_format::{
    Signed,
    document::{Body, Node as Placed, Version},
    enrolment::{Consent, Role},
    envelope::wrap,
    epoch::{Epoch, EpochId, Grant, Offer},
    keys::{DeviceKeys, Secret},
    manifest::{Fact, LogEntry, Manifest},
    names::EpochKey,
    pickup::WardenKey,
};
use cranny_sim::{Cluster, Node, Setup, World, simulate};
use rand::{SeedableRng, rngs::StdRng};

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

fn keys(node: &Node) -> DeviceKeys {
    node.steal_keys().as_ref().and_then(Loot::device_keys).unwrap()
}

impl Scene {
    /// The record of the epoch that the honest admin writes in.
    fn top(&self) -> Epoch {
        let (loot, store) = (self.admin.steal_keys().unwrap(), self.cluster.store(0));
        let commits = loot.epoch_keys().map(EpochKey::commit);
        let commits =
            commits.filter_map(|place| place.open::<Signed<Epoch>>(store.peek(place.name)?).ok());
        let mut epochs = commits.map(|signed| signed.unverified().unwrap());
        epochs.find(|epoch| epoch.id() == self.admin.space().status().epoch).unwrap()
    }

    /// Issues the epoch after `parent`, as `change` leaves it, and grants it to the victim.
    fn issue(
        &mut self,
        issuer: &DeviceKeys,
        parent: &Epoch,
        change: impl FnOnce(&mut Epoch),
    ) -> Epoch {
        let (mut epoch, key) = (parent.clone(), EpochKey(Secret::random(&mut self.rng)));
        epoch.ancestors.push(parent.stratum.clone());
        epoch.stratum.parents = vec![parent.id()];
        epoch.stratum.id = EpochId::new(&key, &epoch.stratum.parents);
        epoch.stratum.key = key.clone();
        epoch.issuer = issuer.id();
        *epoch.rotations.entry(issuer.id()).or_default() += 1;
        change(&mut epoch);

        let (space, victim, number) =
            (epoch.settings.space, keys(&self.victim), epoch.rotations[&issuer.id()]);
        let commit = key.commit().seal(&Signed::new(&epoch, space, issuer), &mut self.rng);
        let Epoch { admins, rotations, stores: homes, .. } = epoch.clone();
        let offer = Some(Offer { key: key.clone(), admins, rotations, homes, warden: None });
        let grant = Signed::new(&Grant { to: victim.id(), number, offer }, space, issuer);
        let name = issuer.pair(&victim.identity()).grant(space, issuer.id(), number);
        let grant = wrap(&victim.wrap_key(), name, &grant, &mut self.rng).unwrap();
        for store in self.world.stores() {
            store.poke(key.commit().name, Some(commit.clone()));
            store.poke(name, Some(grant.clone()));
        }
        self.rogue_keys.push(key);
        epoch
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

    /// Revokes the stolen admin, and returns the epoch that is written in after `done`.
    async fn revoke(&self) -> Epoch {
        self.world.sleep(A_WHILE).await;
        self.admin.revoke_all(std::slice::from_ref(&self.stolen), Some(0)).await.unwrap();
        self.admin.reach(&self.stolen, Stage::Done).await;
        self.admin.write("after.txt", "a new source").await.unwrap();
        let top = self.top();
        assert!(!self.rogue_keys.contains(&top.stratum.key), "the space is under the thief's key");
        top
    }
}

#[test]
fn a_thiefs_plain_rotation_is_followed_and_then_left() {
    theft(async |scene| {
        let rogue = scene.issue(&keys(&scene.stolen), &scene.top(), |_| {});
        let top = scene.revoke().await;
        assert!(top.ancestors.iter().any(|stratum| stratum.id == rogue.id()));
    });
}

#[test]
fn a_thief_cannot_become_the_recovery_kit() {
    theft(async |scene| {
        let (before, kit) = (scene.top(), (scene.spare.identity(), scene.spare.wrap_key()));
        scene.issue(&keys(&scene.stolen), &before, |epoch| epoch.settings.kit = kit);
        assert!(scene.revoke().await.settings == before.settings, "new keys go to the thief's kit");
    });
}

#[test]
fn a_thief_cannot_hide_later_pickups_from_the_admins() {
    theft(async |scene| {
        let (before, warden) = (scene.top(), WardenKey::of(scene.spare.root()));
        scene.issue(&keys(&scene.stolen), &before, |epoch| epoch.settings.warden = warden);
        assert!(
            scene.revoke().await.settings == before.settings,
            "tickets are sealed to the thief"
        );
    });
}

#[test]
fn a_thief_cannot_enrol_a_device_that_has_no_sponsor() {
    theft(async |scene| {
        let (before, spare) = (scene.top(), scene.spare.clone());
        let mut root = before.roots[0].clone();
        (root.identity, root.wrap_key) = (spare.identity(), spare.wrap_key());
        root.consent = Signed::new(&Consent(None), before.settings.space, &spare);
        scene.issue(&keys(&scene.stolen), &before, |epoch| epoch.roots.push(root));
        assert!(!scene.revoke().await.recipients.contains(&spare.id()), "the thief gets new keys");
    });
}

#[test]
fn a_thief_cannot_rule_through_an_admin_that_was_never_enrolled() {
    theft(async |scene| {
        let (ghost, stolen) = (scene.spare.clone(), keys(&scene.stolen));
        let mut epoch =
            scene.issue(&stolen, &scene.top(), |epoch| epoch.admins.push(ghost.identity()));
        // The ghost revokes the stolen device itself, so that its own epochs look safe.
        let mut haunt = |scene: &mut Scene| {
            epoch = scene.issue(&ghost, &epoch, |epoch| {
                epoch.admins.retain(|admin| *admin != stolen.identity());
                epoch.revocations.insert(stolen.id(), [].into());
                epoch.stratum.excluded.insert(stolen.id());
            });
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
        let (stolen, mut first) = (keys(&scene.stolen), scene.top());
        scene.admin.revoke(&scene.stolen).await.unwrap();
        for _ in 0..40 {
            first.rotations = scene.issue(&stolen, &first, |_| {}).rotations;
            scene.world.sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(scene.admin.stage(&scene.stolen), Some(Stage::Done));
    });
}

impl Scene {
    /// After `done`, has the thief issue an epoch with a new folder to a device that slept through
    /// the revocation, and wakes that device.
    async fn ambush_sleeper(&mut self, change: impl FnOnce(&mut Epoch)) -> Node {
        let sleeper = self.cluster.join(&self.admin, Role::Writer).await;
        self.world.sleep(A_WHILE).await;
        sleeper.crash();
        let (stolen, before) = (keys(&self.stolen), self.top());
        self.revoke().await;

        self.victim = sleeper.clone();
        let rogue = self.issue(&stolen, &before, change);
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
        let sleeper = scene.ambush_sleeper(|_| {}).await;
        sleeper.write("awake.txt", "a new source").await.unwrap();
        scene.admin.sync().await.unwrap();
        assert_eq!(sleeper.entries(), scene.admin.entries());
        assert_eq!(sleeper.space().status().epoch, scene.top().id());
    });
}

/// This pins a limit. The sleeper cannot tell which of the two admins is the thief.
#[test]
fn a_thief_that_revokes_its_revoker_stops_a_sleeper_and_learns_nothing() {
    theft(async |scene| {
        let admin = keys(&scene.admin).identity();
        let revoke_admin = |epoch: &mut Epoch| {
            epoch.admins.retain(|other| *other != admin);
            epoch.revocations.insert(admin.id(), epoch.recipients.clone());
            epoch.stratum.excluded.insert(admin.id());
        };
        let sleeper = scene.ambush_sleeper(revoke_admin).await;
        let refusal = sleeper.write("awake.txt", "a new source").await.unwrap_err();
        assert!(refusal.to_string().contains("two admins have revoked each other"), "{refusal}");
        let loot = scene.stolen.steal_keys().unwrap();
        assert!(loot.epoch_keys().all(|key| *key != scene.top().stratum.key));
    });
}
