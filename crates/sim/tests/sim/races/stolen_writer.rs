//! A thief signs, with a stolen writer's keys, what the stock client never would.

use cranny_engine::Stage;
use cranny_format::{
    Signed,
    document::UploadId,
    enrolment::Role::Writer,
    epoch::{StoreSpec, StoreState},
    limits::UPLOAD_BLOBS_MAX,
    manifest::{Fact, LogEntry, Manifest, Vector},
};
use cranny_sim::{Cluster, Node};
use rand::{SeedableRng, rngs::StdRng};

use crate::script::*;

fn last_manifest(cluster: &Cluster, node: &Node) -> Signed<Manifest> {
    let place = epoch_key(node).log(node.id(), log_end(cluster, node) as u64 - 1);
    let stored = cluster.world().stores().iter().find_map(|store| store.peek(place.name));
    place.open::<LogEntry>(stored.unwrap()).unwrap().manifest
}

/// Stops a device, adds a manifest to its log, and says whether `reader` accepted it.
async fn forge(cluster: &Cluster, stolen: &Node, reader: &Node, facts: Vec<Fact>) -> bool {
    stolen.write("before", "").await.unwrap();
    cluster.settle().await;
    let (space, key) = (stolen.space().id(), epoch_key(stolen));
    let keys = stolen.steal_keys().unwrap().device_keys().unwrap();
    let last = last_manifest(cluster, stolen);
    stolen.go_away();

    let before: Manifest = last.unverified().unwrap();
    let (sequence, position) = (before.sequence + 1, before.position + 1);
    let place = key.log(keys.id(), position);
    let manifest = Manifest { sequence, previous: last.hash(), position, facts, ..before };
    let entry = LogEntry { manifest: Signed::new(&manifest, space, &keys), carried: Vec::new() };
    let bytes = place.seal(&entry, &mut StdRng::seed_from_u64(1));
    cluster.world().stores().iter().for_each(|store| store.poke(place.name, Some(bytes.clone())));
    cluster.world().sleep(STALENESS).await;
    reader.sync().await.unwrap();
    reader.space().heads()[&keys.id()] == sequence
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
