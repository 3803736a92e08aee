//! A thief signs, with a stolen writer's keys, what the stock client never would.

use cranny_engine::{
    Stage,
    tables::{self, Table, UploadRow},
};
use cranny_format::{
    Signed,
    document::{UploadId, Version},
    enrolment::Role::{Admin, ReadOnly, Writer},
    epoch::{StoreSpec, StoreState},
    limits::UPLOAD_BLOBS_MAX,
    manifest::{Fact, Job, LogEntry, Manifest, Vector},
    names::EpochKey,
};
use cranny_sim::{Cluster, Node};
use rand::{SeedableRng, rngs::StdRng};

use crate::script::*;

fn last_manifest(cluster: &Cluster, node: &Node) -> Signed<Manifest> {
    let place = epoch_key(node).log(node.id(), log_end(cluster, node) as u64 - 1);
    let stored = cluster.world().stores().iter().find_map(|store| store.peek(place.name));
    place.open::<LogEntry>(stored.unwrap()).unwrap().manifest
}

/// Signs a manifest with a device's keys, and puts it in that device's log.
fn plant(cluster: &Cluster, stolen: &Node, key: &EpochKey, manifest: &Manifest) {
    let loot = stolen.steal_keys().unwrap();
    let signed = Signed::new(manifest, loot.anchor().space, &loot.device_keys().unwrap());
    let place = key.log(stolen.id(), manifest.position);
    let entry = LogEntry { manifest: signed, carried: Vec::new() };
    let bytes = place.seal(&entry, &mut StdRng::seed_from_u64(1));
    cluster.world().stores().iter().for_each(|store| store.poke(place.name, Some(bytes.clone())));
}

/// Stops a device, adds a manifest to its log, and says whether `reader` accepted it.
async fn forge(cluster: &Cluster, stolen: &Node, reader: &Node, facts: Vec<Fact>) -> bool {
    stolen.write("before", "").await.unwrap();
    cluster.settle().await;
    let (key, last) = (epoch_key(stolen), last_manifest(cluster, stolen));
    stolen.go_away();

    let before: Manifest = last.unverified().unwrap();
    let (sequence, position) = (before.sequence + 1, before.position + 1);
    let manifest = Manifest { sequence, previous: last.hash(), position, facts, ..before };
    plant(cluster, stolen, &key, &manifest);
    cluster.world().sleep(STALENESS).await;
    reader.sync().await.unwrap();
    reader.space().heads()[&stolen.id()] == sequence
}

#[test]
fn a_stolen_writer_cannot_declare_anything_garbage() {
    play(setup(), async |cluster| {
        let (admin, [stolen]) = team(cluster, [Writer]).await;
        let old = admin.write("plan", "first").await.unwrap();
        let live = admin.write("plan", "second").await.unwrap();
        let last = last_manifest(cluster, &admin).unverified().unwrap();
        let upload = last.facts.iter().find_map(|fact| match fact {
            Fact::Upload(upload) => Some(upload.id),
            _ => None,
        });
        let facts = vec![
            Fact::Drop {
                versions: vec![(old.doc, old.id), (live.doc, live.id)],
                seen: Vector::new(),
            },
            Fact::Freed { upload: upload.unwrap(), blobs: vec![0], epoch: epoch(&admin) },
        ];
        assert!(!forge(cluster, &stolen, &admin, facts).await);
        assert!(took(cluster, "refused a manifest beyond its author's role"));
        revoke(&admin, &stolen).await;
        assert_eq!(admin.read("plan").await.unwrap(), b"second");
        assert_eq!(admin.read_version(old).await.unwrap(), b"first");
    });
}

#[test]
fn a_stolen_writer_cannot_sign_another_version_under_a_colleagues_id() {
    play(setup(), async |cluster| {
        let (admin, mut writers) = team(cluster, [Writer; 2]).await;
        // A new device comes to the thief's version first, whether it goes by log or by position.
        writers.sort_by_key(Node::id);
        let [stolen, author] = writers;
        for number in 0..9 {
            author.write(&format!("note {number}"), "").await.unwrap();
        }
        let plan = author.write("plan", "true").await.unwrap();
        let blank =
            Version { doc: plan.doc, id: plan.id, parents: vec![], generation: 0, node: None };
        assert!(forge(cluster, &stolen, &admin, vec![Fact::Version(blank)]).await);
        let joiner = cluster.join(&admin, Writer).await;
        assert_eq!(joiner.read("plan").await.unwrap(), b"true");
    });
}

#[test]
fn a_stolen_writer_cannot_claim_an_upload_whose_id_names_no_owner() {
    play(setup(), async |cluster| {
        let (admin, [owner, stolen, sleeper, other]) = team(cluster, [Writer; 4]).await;
        let upload = UploadId::random(22, &mut StdRng::seed_from_u64(3));
        let claim = |node: &Node| {
            let row = tables::get::<UploadRow>(&*node.space().db(), &Table::Upload.key(upload));
            row.unwrap().map(|row| (row.reserved.unwrap().0, row.released))
        };
        sleeper.go_away();
        stolen.go_away();
        // As the first release drew its ids.
        let reserve = Fact::Reserve { upload, blobs: 1, epoch: epoch(&admin) };
        assert!(forge(cluster, &owner, &admin, vec![reserve]).await);
        admin.space().set_role(other.id(), ReadOnly).unwrap();
        cluster.world().sleep(secs(60)).await;
        stolen.revive();
        stolen.opened().await.unwrap();
        assert!(forge(cluster, &stolen, &admin, vec![Fact::Release(upload)]).await);

        // The thief hides the closing for a while, so that the sleeper comes to its word first.
        let mut hidden = log_of(&admin);
        hidden.push(epoch_key(&admin).spare_closing().name);
        let kept = Vec::from_iter(hidden.iter().map(|name| (*name, cluster.store(0).peek(*name))));
        admin.machine().pause();
        lose(cluster, &hidden).await;
        sleeper.revive();
        sleeper.opened().await.unwrap();
        until(cluster, "the false claim is read", || claim(&sleeper).is_some()).await;
        assert_eq!(claim(&sleeper), Some((stolen.id(), true)));
        for store in cluster.world().stores() {
            kept.iter().for_each(|(name, bytes)| store.poke(*name, bytes.clone()));
        }
        admin.machine().resume();
        cluster.world().sleep(STALENESS).await;
        sleeper.sync().await.unwrap();
        let joiner = cluster.join(&admin, Writer).await;
        assert_eq!([&admin, &sleeper, &joiner].map(claim), [Some((owner.id(), false)); 3]);
    });
}

#[test]
fn a_writer_that_compacts_frees_nothing_until_an_admin_does() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        let old = writer.write("plan", "first").await.unwrap();
        writer.write("plan", "second").await.unwrap();
        cluster.settle().await;
        assert_eq!(compact(cluster, &writer).await.versions_dropped, 0);
        assert_eq!(writer.read_version(old).await.unwrap(), b"first");
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
    });
}

#[test]
fn a_stolen_writer_cannot_stall_the_move_with_reservations() {
    play(setup(), async |cluster| {
        let (admin, [stolen]) = team(cluster, [Writer]).await;
        admin.write("plan", "first").await.unwrap();
        let (mut rng, epoch) = (StdRng::seed_from_u64(2), epoch(&admin));
        let reserve = |_| Fact::Reserve {
            upload: UploadId::random(22, &mut rng),
            blobs: UPLOAD_BLOBS_MAX,
            epoch,
        };
        assert!(forge(cluster, &stolen, &admin, (0..3).map(reserve).collect()).await);
        admin.revoke(&stolen).await.unwrap();
        let is_done = || admin.stage(&stolen) == Some(Stage::Done);
        assert!(cluster.world().until(secs(60), is_done).await, "the move sweeps the reservations");
        compact(cluster, &admin).await;
        assert_eq!(admin.read("plan").await.unwrap(), b"first");
    });
}

#[test]
fn garbage_cannot_keep_a_lost_store_from_being_declared_destroyed() {
    play(setup(), async |cluster| {
        let (admin, [stolen]) = team(cluster, [Writer]).await;
        let next = [&admin, &stolen].map(|node| log_of(node)[log_end(cluster, node)]);
        admin.crash();
        stolen.go_away();
        for name in next {
            stolen.tamper(name, Some("garbage".into())).await;
        }
        cluster.store(2).destroy();
        admin.start();
        let spec = StoreSpec { state: StoreState::Destroyed, ..cluster.store(2).spec() };
        admin.opened().await.unwrap().set_store(spec).unwrap();
        admin.revoke(&stolen).await.unwrap();
        until(cluster, "done", || admin.stage(&stolen) == Some(Stage::Done)).await;
    });
}

#[test]
fn a_move_that_a_stolen_admin_has_planned_leaves_no_epoch_out() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let first = epoch(&admin);
        let stolen = cluster.join(&admin, Admin).await;
        cluster.world().sleep(secs(60)).await;
        stolen.write("plan", "secret").await.unwrap();
        cluster.settle().await;
        let (last, second) = (last_manifest(cluster, &stolen), epoch(&admin));
        stolen.go_away();
        admin.revoke(&laptop).await.unwrap();
        until(cluster, "a rotation", || epoch(&admin) != second).await;
        let (below, before) = (epoch(&admin), last.unverified().unwrap());
        let job = Job { below, from: vec![first], moves: true, helpers: vec![admin.id()] };
        let (sequence, previous, facts) =
            (before.sequence + 1, last.hash(), vec![Fact::Clear(job)]);
        let manifest = Manifest {
            sequence,
            previous,
            epoch: below,
            position: 0,
            facts,
            closing: None,
            ..before
        };
        plant(cluster, &stolen, &epoch_key(&admin), &manifest);
        cluster.world().sleep(STALENESS).await;
        admin.sync().await.unwrap();
        admin.reach(&laptop, Stage::Done).await;
    });
}
