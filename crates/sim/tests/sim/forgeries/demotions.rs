//! A demoted device dates a manifest back to when it had the right, and carries it.

use cranny_engine::VersionRef;
use cranny_engine::Warning;
use cranny_format::{
    Format, VersionId,
    document::{UploadId, Version},
    enrolment::Role,
    epoch::EpochId,
    manifest::{Fact, Manifest},
    remark::{Keep, Kind, Remark},
};
use cranny_sim::{Cluster, Node, Setup, simulate};
use serde::{Deserialize, Serialize};

use super::{Forger, last, last_upload, revoke_stolen, rng, spare_keys, theft};
use crate::script::{agree, epoch, revoke, secs, seeds, setup, team};

struct Scene<'a> {
    admin: Node,
    demoted: Node,
    forger: Forger<'a>,
    /// The last epoch in which it had its rights.
    before: EpochId,
    /// A document, and the upload that holds it.
    live: VersionRef,
    upload: UploadId,
}

/// Demotes a device, which `syncs` afterwards or has been off since.
async fn demote(cluster: &Cluster, [from, to]: [Role; 2], syncs: bool) -> Scene<'_> {
    let (admin, [demoted]) = team(cluster, [from]).await;
    let (live, before) = (admin.write("plan", "a source").await.unwrap(), epoch(&admin));
    cluster.world().sleep(secs(1)).await;
    let upload = last_upload(cluster, &admin);
    admin.space().set_role(demoted.id(), to).unwrap();
    cluster.world().sleep(secs(120)).await;
    if syncs {
        demoted.sync().await.unwrap();
    }
    Scene { admin, forger: Forger::steal(cluster, &demoted).await, demoted, before, live, upload }
}

impl Scene<'_> {
    async fn backdate(&mut self, fact: Fact) {
        let date_back = |it: &mut Manifest| (it.epoch, it.facts) = (self.before, vec![fact]);
        let backdated = self.forger.sign(date_back);
        self.forger.append(Vec::new(), vec![backdated]).await;
        self.admin.sync().await.unwrap();
    }
}

#[test]
fn a_demoted_admin_cannot_drop_a_document() {
    for syncs in [true, false] {
        theft(async |cluster| {
            let mut scene = demote(cluster, [Role::Admin, Role::Writer], syncs).await;
            let versions = vec![(scene.live.doc, scene.live.id)];
            scene.backdate(Fact::Drop { versions, seen: Default::default() }).await;
            assert!(scene.admin.entry("plan").is_some());

            // Nor does the archive pass it on.
            revoke_stolen(&scene.admin, &scene.demoted).await;
            assert!(cluster.join(&scene.admin, Role::Writer).await.entry("plan").is_some());
        });
    }
}

#[test]
fn a_drop_that_only_a_reader_saw_before_the_demotion_leaves_all_with_the_same_files() {
    theft(async |cluster| {
        let (admin, [demoted, reader]) = team(cluster, [Role::Admin, Role::Writer]).await;
        let live = admin.write("plan", "a source").await.unwrap();
        agree(cluster, &admin, &reader).await;
        let mut forger = Forger::steal(cluster, &demoted).await;
        let entry = forger.chain.epoch.stratum.key.log(demoted.id(), forger.next.position).name;
        admin.crash();
        let versions = vec![(live.doc, live.id)];
        forger.append(vec![Fact::Drop { versions, seen: Default::default() }], vec![]).await;
        reader.sync().await.unwrap();
        reader.crash();

        // The closer never finds it in the log, so it can only be carried.
        demoted.tamper(entry, None).await;
        cluster.world().sleep(secs(10)).await;
        admin.start();
        admin.opened().await.unwrap().set_role(demoted.id(), Role::Writer).unwrap();
        cluster.world().sleep(secs(120)).await;
        reader.start();
        cluster.world().sleep(secs(120)).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        assert_eq!([&admin, &reader, &joiner].map(|it| it.entry("plan").is_some()), [true; 3]);
    });
}

#[test]
fn a_demoted_admin_cannot_have_a_move_delete_a_document() {
    theft(async |cluster| {
        let mut scene = demote(cluster, [Role::Admin, Role::Writer], false).await;
        let upload = scene.upload;
        scene.backdate(Fact::Freed { upload, blobs: vec![0], epoch: scene.before }).await;
        revoke(&scene.admin, &scene.demoted).await;
        assert_eq!(scene.admin.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn a_demoted_admin_cannot_enrol_an_admin() {
    for (syncs, is_its_own) in [(true, true), (true, false), (false, true), (false, false)] {
        theft(async |cluster| {
            let mut scene = demote(cluster, [Role::Admin, Role::Writer], syncs).await;
            let (Scene { admin, demoted, forger, .. }, spare) = (&scene, spare_keys());
            let owner = if is_its_own { demoted } else { admin };
            let enrolment = forger.enrolment(owner, admin, spare.identity().pairing, Role::Admin);
            scene.backdate(Fact::Enrol(Box::new(enrolment))).await;
            revoke(&scene.admin, &scene.demoted).await;
            let joiner = cluster.join(&scene.admin, Role::Writer).await;
            // A writer may still ask for another writer of its own.
            let is_allowed = |role| is_its_own && role == Role::Writer;
            for node in [&scene.admin, &joiner] {
                let devices = node.space().devices();
                assert!(devices.iter().all(|it| it.id != spare.id() || is_allowed(it.role)));
            }
        });
    }
}

#[test]
fn a_device_that_has_written_as_a_reader_cannot_delete_a_document() {
    theft(async |cluster| {
        let mut scene = demote(cluster, [Role::Writer, Role::ReadOnly], true).await;
        let (doc, parents) = (scene.live.doc, vec![scene.live.id]);
        let deletion = Version { doc, id: Default::default(), parents, generation: 1, node: None };
        scene.backdate(Fact::Version(deletion)).await;
        assert!(scene.admin.entry("plan").is_some());
    });
}

#[test]
fn what_only_a_read_only_device_was_shown_reaches_all_once_its_author_is_revoked() {
    for (closes_between, reuses_numbers) in [(false, false), (true, false), (true, true)] {
        theft(async |cluster| {
            let (admin, [demoted, reader, other]) =
                team(cluster, [Role::Writer, Role::ReadOnly, Role::Writer]).await;
            let (live, before) = (admin.write("plan", "a source").await.unwrap(), epoch(&admin));
            demoted.sync().await.unwrap();
            reader.crash();
            admin.space().set_role(demoted.id(), Role::ReadOnly).unwrap();
            demoted.crash();
            cluster.world().sleep(secs(120)).await;
            demoted.start_idle();
            demoted.opened().await.unwrap();
            demoted.insist(async |space| space.read_saved().await).await.unwrap();
            let log = crate::script::log_of(&demoted);
            let mut forger = Forger::steal(cluster, &demoted).await;
            let start = forger.next.clone();

            // The admin is shown that it owes nothing, and the reader a deletion from before.
            for _ in 0..if reuses_numbers { 2 } else { 1 } {
                forger.append(Vec::new(), Vec::new()).await;
            }
            admin.sync().await.unwrap();
            admin.crash();
            other.crash();
            let entry = log[start.position as usize];
            let innocent = cluster.store(0).peek(entry);
            forger.next = start;
            let id = VersionId::drawn_by(demoted.id(), &mut rng());
            let deletion =
                Version { doc: live.doc, id, parents: vec![live.id], generation: 9, node: None };
            let backdated =
                forger.sign(|it| (it.epoch, it.facts) = (before, vec![Fact::Version(deletion)]));
            forger.append(Vec::new(), vec![backdated]).await;
            reader.start();
            reader.opened().await.unwrap();
            reader.sync().await.unwrap();
            assert!(reader.entry("plan").is_none());

            // A writer that read the forgery too would carry it, and all believe a writer.
            cluster.world().stores().iter().for_each(|store| store.poke(entry, innocent.clone()));
            cluster.world().sleep(crate::script::STALENESS).await;
            other.start();
            admin.start();
            admin.opened().await.unwrap();
            let author =
                admin.space().devices().into_iter().find(|it| it.id == demoted.id()).unwrap();
            let disputes = |node: &cranny_sim::Node| {
                let is_it = |it: &Warning| matches!(it, Warning::Disputed(name) if name.ends_with(&author.profile.device));
                node.space().status().warnings.iter().any(is_it)
            };
            if closes_between {
                admin.space().set_role(other.id(), Role::ReadOnly).unwrap();
                cluster.world().sleep(secs(120)).await;
                assert!(admin.entry("plan").is_some(), "a reader's word would void the demotion");
                assert_eq!((disputes(&reader), disputes(&admin)), (true, false));
            }
            revoke_stolen(&admin, &demoted).await;
            cluster.world().sleep(secs(120)).await;
            assert_eq!(admin.space().heads(), reader.space().heads());
            assert_eq!(admin.entry("plan").is_some(), reader.entry("plan").is_some());
            assert!(!disputes(&reader));
        });
    }
}

/// Of the kind in which an admin tells of a full look.
#[derive(Serialize, Deserialize)]
struct Look;

impl Remark for Look {
    const KIND: Kind = Kind::new(210, Role::Admin, Keep::Latest);
    type Subject = u8;

    fn subject(&self) -> u8 {
        7
    }
}

#[test]
fn in_format_2_a_demoted_admins_wrapped_word_does_not_count() {
    for (seed, is_dated_back) in seeds(2).flat_map(|seed| [(seed, false), (seed, true)]) {
        simulate(seed, async |world| {
            let cluster = &Cluster::create(&world, Setup { format: Format::Two, ..setup() }).await;
            let mut scene = demote(cluster, [Role::Admin, Role::Writer], true).await;
            let admin = scene.admin.clone();
            admin.call(async |space| space.remark(&Look).await).await.unwrap();
            world.sleep(secs(1)).await;
            let pieces = last(cluster, &admin).unverified().unwrap().facts.remove(0);
            assert!(matches!(pieces, Fact::Holds(_)));
            let written = scene.forger.next.sequence;
            match is_dated_back {
                true => scene.backdate(pieces).await,
                false => scene.forger.append(vec![pieces], Vec::new()).await,
            }
            admin.sync().await.unwrap();
            assert!(admin.space().heads()[&scene.demoted.id()] >= written);
            let authors = |node: &Node| {
                let said = node.space().remarks_about::<Look>(&7);
                Vec::from_iter(said.iter().map(|it| it.author))
            };
            assert_eq!(authors(&admin), [admin.id()]);
            revoke_stolen(&admin, &scene.demoted).await;
            let newcomer = cluster.join_mine(&admin, Role::Writer).await;
            newcomer.sync().await.unwrap();
            assert_eq!(authors(&newcomer), [admin.id()]);
        });
    }
}
