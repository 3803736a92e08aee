//! Each kind of attack that has broken an encrypted storage service from the server's side.
//!
//! Unless a test says otherwise, all the stores collude. Where encryption alone would stop the
//! attack, the operator is also handed the epoch key, as by a read-only member.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use cranny_crack::{Loot, Needles};
use cranny_engine::{Error, Event, InviteTerms, Stage};
use cranny_format::{
    DocId, Name, Signed, VersionId, decode,
    document::{Body, Node as Placed, Version},
    encode,
    enrolment::{Answer, Request, Role, Welcome},
    envelope::wrap,
    epoch::{Epoch, EpochId, Grant, Offer},
    keys::{DeviceKeys, MemberKey, Secret},
    manifest::{Fact, LogEntry, Manifest},
    names::EpochKey,
};
use cranny_sim::{Action, Backup, Cluster, Node, Setup, World, simulate};
use rand::{RngExt, SeedableRng, rngs::StdRng};

const PATH: &str = "sources/the-whistleblower.txt";
const TEXT: &[u8] = b"She works on the third floor of the ministry.";
/// Long enough for a running device to look at every name that it polls.
const A_WHILE: Duration = Duration::from_secs(25);

/// An admin that has saved one file, and a reader that has seen it.
struct Scene {
    world: World,
    cluster: Cluster,
    admin: Node,
    reader: Node,
    rng: StdRng,
}

fn attack(test: impl AsyncFnOnce(&mut Scene)) {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup::default()).await;
        let admin = cluster.node(0);
        let reader = cluster.join(&admin, Role::ReadOnly).await;
        admin.write(PATH, TEXT).await.unwrap();
        reader.sync().await.unwrap();
        test(&mut Scene { rng: StdRng::seed_from_u64(1), world, cluster, admin, reader }).await;
    });
}

impl Scene {
    /// Lets every store rewrite its disk.
    fn tamper(&self, mut change: impl FnMut(&mut Backup)) {
        for store in self.world.stores() {
            let mut objects = store.backup();
            change(&mut objects);
            store.restore(objects);
        }
    }

    fn plant(&self, name: Name, bytes: Bytes) {
        self.world.stores().iter().for_each(|store| store.poke(name, Some(bytes.clone())));
    }

    /// What the read-only member can give the operator.
    fn leak(&self) -> (Loot, EpochKey) {
        let loot = self.reader.steal_keys().unwrap();
        let key = loot.epoch_keys().next().unwrap().clone();
        (loot, key)
    }

    fn stranger(&mut self) -> DeviceKeys {
        DeviceKeys::new(Secret::random(&mut self.rng))
    }

    /// The last entry in a device's log.
    fn last_entry(&self, node: &Node) -> Option<LogEntry> {
        let (_, key) = self.leak();
        let places = (0..).map(|position| key.log(node.id(), position));
        places.map_while(|place| place.open(self.cluster.store(0).peek(place.name)?).ok()).last()
    }

    /// A manifest that would be next in a device's chain.
    fn next_manifest(&self, node: &Node, facts: Vec<Fact>) -> Manifest {
        let signed = self.last_entry(node).unwrap().manifest;
        let last = signed.unverified().unwrap();
        let (sequence, position) = (last.sequence + 1, last.position + 1);
        Manifest { sequence, position, previous: signed.hash(), facts, ..last }
    }

    /// Puts a manifest where it claims to belong, sealed with the real epoch key.
    fn plant_manifest(&mut self, manifest: Signed<Manifest>) {
        let Manifest { author, position, .. } = manifest.unverified().unwrap();
        let place = self.leak().1.log(author, position);
        let sealed = place.seal(&LogEntry { manifest, carried: Vec::new() }, &mut self.rng);
        self.plant(place.name, sealed);
    }

    fn new_node(&mut self, path: &str, body: Body) -> Fact {
        let (doc, id) = (DocId::random(&mut self.rng), VersionId::random(&mut self.rng));
        let node = Some(Placed { path: path.parse().unwrap(), body });
        Fact::Version(Version { doc, id, parents: Vec::new(), generation: 0, node })
    }

    /// The body of the file that the admin saved.
    fn real_body(&self) -> Body {
        let facts = self.last_entry(&self.admin).unwrap().manifest.unverified().unwrap().facts;
        let bodies = facts.into_iter().filter_map(|fact| match fact {
            Fact::Version(version) => Some(version.node?.body),
            _ => None,
        });
        bodies.last().unwrap()
    }

    /// The paths that a device shows once it has read every log.
    async fn paths(&self, node: &Node) -> Vec<String> {
        node.sync().await.unwrap();
        node.entries().iter().map(|entry| entry.path.to_string()).collect()
    }

    async fn try_read(&self, path: &str) -> Result<Vec<u8>, Error> {
        let version = self.reader.entry(path).unwrap().version;
        self.reader.call(async |space| space.read(version).await).await
    }

    /// Saves incompressible bytes, and returns them with the large objects that they became.
    async fn write_large(&mut self, path: &str, size: usize) -> (Vec<u8>, Vec<(Name, Bytes)>) {
        let (before, mut bytes) = (self.cluster.store(0).backup(), vec![0; size]);
        self.rng.fill(&mut bytes[..]);
        self.admin.write(path, bytes.clone()).await.unwrap();
        self.reader.sync().await.unwrap();
        let objects = self.cluster.store(0).backup().into_iter();
        let blobs = objects.filter(|(name, it)| !before.contains_key(name) && it.len() > 20_000);
        (bytes, blobs.collect())
    }

    /// An epoch of the operator's making that follows the real one.
    fn rogue_epoch(&mut self, issuer: &DeviceKeys) -> Epoch {
        let commit = self.leak().1.commit();
        let real: Signed<Epoch> =
            commit.open(self.cluster.store(0).peek(commit.name).unwrap()).unwrap();
        let mut epoch = real.unverified().unwrap();
        epoch.ancestors.push(epoch.stratum.clone());
        epoch.stratum.parents = vec![epoch.id()];
        epoch.stratum.key = EpochKey(Secret::random(&mut self.rng));
        epoch.stratum.id = EpochId::new(&epoch.stratum.key, &epoch.stratum.parents);
        epoch.admins.push(issuer.identity());
        epoch.recipients.insert(self.reader.id());
        assert!(epoch.is_valid());
        epoch
    }
}

#[test]
fn a_key_of_the_stores_choosing_is_not_used() {
    for signer_is_admin in [false, true] {
        attack(async |scene| {
            let admin = scene.admin.steal_keys().unwrap().device_keys().unwrap();
            let victim = scene.leak().0.device_keys().unwrap();
            let (space, stranger) = (scene.reader.space().id(), scene.stranger());
            // The same objects, signed by the real admin, show that only the signature stops them.
            let signer = if signer_is_admin { &admin } else { &stranger };
            scene.admin.crash();
            let mut epoch = scene.rogue_epoch(&stranger);
            let number = epoch.rotations[&admin.id()] + 1;
            epoch.rotations.insert(admin.id(), number);

            let commit = epoch.stratum.key.commit();
            let sealed = commit.seal(&Signed::new(&epoch, space, signer), &mut scene.rng);
            scene.plant(commit.name, sealed);
            let Epoch { admins, rotations, stores: homes, .. } = epoch.clone();
            let offer =
                Offer { key: epoch.stratum.key.clone(), admins, rotations, homes, warden: None };
            let grant =
                Signed::new(&Grant { to: victim.id(), number, offer: Some(offer) }, space, signer);
            // The operator sees which name the victim polls, and wrapping needs only a public key.
            let name = victim.pair(&admin.identity()).grant(space, admin.id(), number);
            let wrapped = wrap(&victim.wrap_key(), name, &grant, &mut scene.rng).unwrap();
            scene.plant(name, wrapped);

            scene.world.sleep(A_WHILE).await;
            scene.reader.call(async |space| space.refresh().await).await.unwrap();
            assert_eq!(scene.reader.space().status().epoch == epoch.id(), signer_is_admin);
        });
    }
}

#[test]
fn a_joiners_public_keys_cannot_be_replaced() {
    attack(async |scene| {
        let terms = InviteTerms { role: Role::Writer, mine: false, valid_for: A_WHILE * 100 };
        let [used, other] = [(); 2].map(|()| scene.admin.space().invite(terms).unwrap());
        scene.cluster.accept(used.clone());
        let store = scene.cluster.store(0);
        assert!(scene.world.until(A_WHILE, || store.peek(used.request().name).is_some()).await);

        scene.plant(other.request().name, store.peek(used.request().name).unwrap());
        scene.world.sleep(A_WHILE).await;
        assert_eq!(store.peek(other.answer().name), None, "a replayed request was answered");
        assert_eq!(scene.admin.space().devices().len(), 3);
    });
}

#[test]
fn a_sponsor_cannot_be_impersonated_even_by_one_who_saw_the_invite() {
    attack(async |scene| {
        let terms = InviteTerms { role: Role::Writer, mine: false, valid_for: A_WHILE * 100 };
        let invite = scene.admin.space().invite(terms).unwrap();
        let real = scene.admin.steal_keys().unwrap().device_keys().unwrap().identity();
        scene.admin.crash();
        let joiner = scene.cluster.accept(invite.clone());
        scene.world.sleep(A_WHILE).await;
        let request = scene.cluster.store(0).peek(invite.request().name).unwrap();
        let request: Request = invite.request().open(request).unwrap();

        let (stranger, to, place) = (scene.stranger(), request.identity.id(), invite.answer());
        let (tips, member_key) =
            (vec![scene.rogue_epoch(&stranger)], MemberKey(invite.secret.clone()));
        let welcome = Welcome { to, tips, member_key, warden: None, seen: [].into() };
        let welcome = Signed::new(&welcome, invite.space, &stranger);
        for sponsor in [real, stranger.identity()] {
            let welcome = wrap(&request.wrap_key, place.name, &welcome, &mut scene.rng).unwrap();
            let answer = place.seal(&Answer { sponsor, admitted: to, welcome }, &mut scene.rng);
            scene.plant(place.name, answer);
            scene.world.sleep(A_WHILE).await;
            assert!(joiner.try_space().is_none(), "the joiner entered the impostor's space");
        }
    });
}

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
fn a_tampered_pickup_opens_nothing_and_destroys_nothing() {
    type Change = fn(&Bytes) -> Bytes;
    let changes: [Change; 3] = [
        |share| [&share[..30], &[!share[30]], &share[31..]].concat().into(),
        |share| [&share[..17], &[0; 277][..]].concat().into(),
        |_| Bytes::new(),
    ];
    for change in changes {
        attack(async |scene| {
            let ticket = scene.leak().0.anchor().ticket.clone();
            scene.reader.crash();
            let honest: Vec<_> = scene.world.stores().iter().map(|store| store.backup()).collect();
            scene.tamper(|objects| {
                for name in (0..3).map(|index| ticket.share_name(index)) {
                    objects.entry(name).and_modify(|share| *share = change(share));
                }
                objects.insert(ticket.notice().name, objects.values().next().unwrap().clone());
            });
            scene.reader.start();
            // Every alteration gets the same answer, so the operator learns nothing from it.
            assert_eq!(scene.reader.opened().await.err(), Some(Error::PickupLost));

            scene.world.stores().iter().zip(honest).for_each(|(store, disk)| store.restore(disk));
            scene.reader.start();
            scene.reader.opened().await.unwrap();
            assert_eq!(scene.reader.read(PATH).await.unwrap(), TEXT);
        });
    }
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
