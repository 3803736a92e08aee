//! A stolen admin calls garbage what it could not delete itself.

use std::sync::Arc;

use cranny_engine::{
    Stage, VersionRef,
    tables::{self, Table, VersionRow},
};
use cranny_format::{
    Name, VersionId,
    bundle::{BUNDLE_SHIFT, Bundle},
    document::{UploadId, Version},
    enrolment::Role::*,
    manifest::Fact,
};
use cranny_sim::{Cluster, Node, Setup, simulate};

use super::{Forger, readable, rng};
use crate::{
    bundles::{bundled, bundling, save_notes},
    races::lending::{OLD, library, reads_all},
    script::{epoch, secs, seeds, sees, setup, team},
};

/// Longer than a lender leaves between two passes over its vault.
const A_PASS: std::time::Duration = secs(1000);

fn with_history(setup: Setup, script: impl AsyncFn(&Cluster)) {
    for seed in seeds(2) {
        let setup =
            Setup { history: secs(86_400), adapt: Arc::clone(&setup.adapt), ..self::setup() };
        simulate(seed, async |world| script(&Cluster::create(&world, setup).await).await);
    }
}

/// A small file's version and upload.
fn locate(node: &Node, path: &str) -> (VersionRef, UploadId) {
    let version = node.entry(path).unwrap().version;
    let row = tables::get::<VersionRow>(&*node.space().db(), &Table::Version.key(version));
    (version, row.unwrap().unwrap().content().unwrap().chunks[0].upload)
}

fn drop_of(VersionRef { doc, id }: VersionRef) -> Fact {
    Fact::Drop { versions: vec![(doc, id)], seen: Default::default() }
}

/// Has the thief sign these facts, lets the lender act on them, and then revokes the thief.
async fn lie(cluster: &Cluster, lender: &Node, stolen: &Node, facts: Vec<Fact>) {
    stolen.write("note", "").await.unwrap();
    let mut forger = Forger::steal(cluster, stolen).await;
    stolen.tamper(Name::random(&mut rng()), None).await;
    forger.append(facts, Vec::new()).await;
    cluster.world().sleep(A_PASS).await;
    lender.space().revoke(&[stolen.id()], Some(0)).unwrap();
    lender.reach(stolen, Stage::Done).await;
    cluster.world().sleep(secs(120)).await;
    assert_eq!(readable(cluster, &forger.loot).await, []);
}

fn false_bundle(lender: &Node, member: UploadId) -> Fact {
    let upload = UploadId { shift: BUNDLE_SHIFT, ..member };
    Fact::Bundle(Bundle { upload, epoch: epoch(lender), rank: 9, members: vec![(member, 4096)] })
}

#[test]
fn a_vaulted_file_that_a_thief_calls_freed_or_bundled_stays_and_all_can_read_it_again() {
    with_history(setup(), async |cluster| {
        let (lender, [stolen, reader]) = library(cluster, [Admin, ReadOnly]).await;
        let ([plain, member, upload], epoch) =
            (OLD.map(|path| locate(&lender, path).1), epoch(&lender));
        let freed = |upload| Fact::Freed { upload, blobs: vec![0], epoch };
        let lies = vec![
            freed(plain),
            false_bundle(&lender, member),
            Fact::Copied { upload, epoch },
            freed(upload),
        ];
        lie(cluster, &lender, &stolen, lies).await;
        for node in [&lender, &reader, &cluster.join(&lender, Writer).await] {
            node.sync().await.unwrap();
            reads_all(node).await;
        }
    });
}

#[test]
fn a_vaulted_file_that_a_thief_deletes_drops_and_frees_comes_back_with_the_lenders_undo() {
    with_history(setup(), async |cluster| {
        let (lender, [stolen, reader]) = library(cluster, [Admin, ReadOnly]).await;
        let (old, upload) = locate(&lender, OLD[0]);
        let id = VersionId::drawn_by(stolen.id(), &mut rng());
        let deletion =
            Version { doc: old.doc, id, parents: vec![old.id], generation: 1, node: None };
        let freed = Fact::Freed { upload, blobs: vec![0], epoch: epoch(&lender) };
        lie(cluster, &lender, &stolen, vec![Fact::Version(deletion), drop_of(old), freed]).await;
        lender.compact().await.unwrap();
        lender.undo(&stolen).await.unwrap();
        sees(cluster, &reader, OLD[0]).await;
        reads_all(&reader).await;
    });
}

#[test]
fn a_vaulted_bundle_stays_when_a_thief_says_that_its_files_are_in_another() {
    with_history(bundling(), async |cluster| {
        let names = save_notes(cluster, &cluster.node(0), "notes").await;
        bundled(cluster, &names).await;
        let (lender, [stolen, reader]) = library(cluster, [Admin, ReadOnly]).await;
        let mut notes = Vec::from_iter(lender.entries().iter().map(|it| it.path.to_string()));
        notes.retain(|path| path.starts_with("notes/"));
        let lies = notes.iter().map(|path| false_bundle(&lender, locate(&lender, path).1));
        lie(cluster, &lender, &stolen, lies.collect()).await;
        lender.compact().await.unwrap();
        for path in &notes {
            assert_eq!(reader.read(path).await.unwrap(), path.as_bytes());
        }
    });
}

#[test]
fn a_lender_deletes_what_it_has_spared_once_its_own_history_period_has_passed() {
    simulate(0, async |world| {
        let cluster = &Cluster::create(&world, Setup { history: secs(3000), ..setup() }).await;
        let (lender, [stolen]) = library(cluster, [Admin]).await;
        let (old, upload) = locate(&lender, OLD[0]);
        stolen.delete(OLD[0]).await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let freed = Fact::Freed { upload, blobs: vec![0], epoch: epoch(&lender) };
        let whole = lender.vault().vaulted_bytes;
        forger.append(vec![drop_of(old), freed], Vec::new()).await;
        world.sleep(A_PASS).await;
        assert_eq!(lender.vault().vaulted_bytes, whole);
        world.sleep(secs(3000)).await;
        lender.tend_vault().await.unwrap();
        assert!(lender.vault().vaulted_bytes < whole);
    });
}

#[test]
fn a_thiefs_drop_of_a_live_version_does_not_take_it_at_an_edit_after_done() {
    with_history(setup(), async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Admin, Writer]).await;
        let plan = admin.write("plan", "a source").await.unwrap();
        lie(cluster, &admin, &stolen, vec![drop_of(plan)]).await;
        writer.write("plan", "a mistake").await.unwrap();
        for node in [&cluster.join(&admin, Writer).await, &admin, &writer] {
            node.sync().await.unwrap();
            assert_eq!(node.read_version(plan).await.unwrap(), b"a source");
        }
    });
}

#[test]
fn a_live_vaulted_file_that_a_thiefs_archive_drops_comes_back_for_all() {
    with_history(setup(), async |cluster| {
        let (lender, [stolen, reader]) = library(cluster, [Admin, ReadOnly]).await;
        let (old, upload) = locate(&lender, OLD[0]);
        stolen.write("note", "").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let freed = Fact::Freed { upload, blobs: vec![0], epoch: epoch(&lender) };
        forger
            .archive(&lender, &[forger.record(cluster.world().wall(), vec![drop_of(old), freed])]);
        // The checkers would object to what follows.
        let (space, path) = (lender.space(), OLD[0].parse().unwrap());
        cluster.world().sleep(secs(2)).await;
        space.refresh().await.unwrap();
        assert_eq!(space.entry(&path).unwrap(), None);
        space.revoke(&[stolen.id()], Some(0)).unwrap();
        cluster.world().sleep(A_PASS).await;
        reads_all(&reader).await;
    });
}
