//! A writer signs two versions under one id.

use cranny_engine::VersionRef;
use cranny_folder::{Rewrite, Suspects};
use cranny_format::{
    DocPath, Signed, VersionId,
    document::{Body, Node, Version},
    enrolment::Role,
    manifest::Fact,
};
use cranny_sim::Cluster;

use super::{Forger, last, last_version, revoke_stolen, rng, theft};
use crate::script::{PAST_THE_PROMISE, STALENESS, secs, sees, team};

fn folder(this: VersionRef, path: &str, parents: &[VersionId]) -> Vec<Fact> {
    let node = Some(Node { path: DocPath::new(path).unwrap(), body: Body::Folder });
    let (doc, id, parents) = (this.doc, this.id, parents.to_vec());
    vec![Fact::Version(Version { doc, id, parents, generation: 1, node })]
}

#[test]
fn readers_agree_whichever_of_two_versions_under_one_id_they_read_first() {
    for [first, second] in [["left", "right"], ["right", "left"]] {
        theft(async |cluster| {
            let (admin, [stolen, sleeper]) = team(cluster, [Role::Writer; 2]).await;
            let old = stolen.write("old", "").await.unwrap();
            sees(cluster, &sleeper, "old").await;
            sleeper.crash();
            let mut forger = Forger::steal(cluster, &stolen).await;
            let id = VersionId::drawn_by(stolen.id(), &mut rng());
            let (this, fork) = (VersionRef { id, ..old }, forger.next.clone());
            let shown = forger.sign(|it| it.facts = folder(this, first, &[]));
            forger.put_signed(shown.clone(), Vec::new());
            cluster.world().sleep(STALENESS).await;
            admin.sync().await.unwrap();
            admin.crash();
            // The sleeper finds the other in its place, and only then the first.
            forger.next = fork;
            let other = forger.sign(|it| it.facts = folder(this, second, &[old.id]));
            forger.put_signed(other.clone(), Vec::new());
            forger.append(Vec::new(), vec![shown, other]).await;
            for node in [&sleeper, &admin] {
                node.start();
                node.opened().await.unwrap();
                node.sync().await.unwrap();
            }
            assert_eq!(admin.entries(), sleeper.entries());
            assert_eq!([first, second, "old"].iter().filter_map(|it| admin.entry(it)).count(), 1);

            revoke_stolen(&admin, &stolen).await;
            let joiner = cluster.join(&admin, Role::Writer).await;
            cluster.world().sleep(PAST_THE_PROMISE).await;
            assert_eq!(joiner.entries(), admin.entries());
            assert_eq!(sleeper.entries(), admin.entries());
        });
    }
}

/// Whichever takes the id, a thief gains no more by it than by an edit, which can be undone.
#[test]
fn a_saved_version_whose_id_a_thief_signs_again_stays_in_the_history() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let saved = stolen.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        for number in 0..8 {
            forger.append(folder(saved, &format!("junk {number}"), &[]), Vec::new()).await;
        }
        admin.sync().await.unwrap();
        let (space, doc) = (admin.space(), saved.doc);
        let shown = space.revision(saved).unwrap().unwrap();
        let kept = shown.parents.iter().map(|&id| VersionRef { doc, id }).chain([saved]);
        let is_file = |it: &VersionRef| space.revision(*it).unwrap().unwrap().file.is_some();
        let plan = kept.into_iter().find(is_file).expect("the file is kept");
        assert_eq!(admin.call(async |it| it.read(plan).await).await.unwrap(), b"a source");
    });
}

/// A restore, a link and a merge all name a version by its id.
#[test]
fn an_id_keeps_its_bytes_when_a_thief_later_signs_others_under_it() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let saved = stolen.write("report", "redacted").await.unwrap();
        sees(cluster, &admin, "report").await;
        let link = admin.share("report").await.unwrap();
        stolen.write("sources", "a name").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let mut facts = last(cluster, &stolen).unverified().unwrap().facts.into_iter();
        let other = facts.find_map(|it| if let Fact::Version(it) = it { Some(it) } else { None });
        let other = Version { doc: saved.doc, id: saved.id, ..other.unwrap() };
        // One of so many has a higher hash than the saved one.
        let tries = (0..64).map(|generation| Version { generation, ..other.clone() });
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.append(tries.map(Fact::Version).collect(), Vec::new()).await;
        admin.sync().await.unwrap();
        assert_eq!(admin.read_version(saved).await.unwrap(), b"redacted");

        revoke_stolen(&admin, &stolen).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        cluster.world().sleep(PAST_THE_PROMISE).await;
        assert_eq!(joiner.read("report").await.unwrap(), b"redacted");
        assert_eq!(cluster.open_link(&link).await.unwrap(), b"redacted");
    });
}

/// Signs a stolen writer's last manifest again, with another file's bytes under the id of `saved`.
async fn fork_with(
    cluster: &Cluster,
    stolen: &cranny_sim::Node,
    saved: VersionRef,
    other: Version,
) {
    let other = Version { doc: saved.doc, id: saved.id, ..other };
    let mut twin = last(cluster, stolen).unverified().unwrap();
    let mut forger = Forger::steal(cluster, stolen).await;
    let tries = (0..64).map(|generation| Version { generation, ..other.clone() });
    twin.facts = tries.map(Fact::Version).collect();
    let twin = Signed::new(&twin, forger.chain.epoch.settings.space, &forger.keys);
    forger.append(Vec::new(), vec![twin]).await;
}

#[test]
fn an_id_keeps_its_bytes_when_a_thief_forks_the_chain_at_its_save() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        stolen.write("sources", "a name").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let other = last_version(cluster, &stolen);
        let saved = stolen.write("report", "redacted").await.unwrap();
        sees(cluster, &admin, "report").await;
        let link = admin.share("report").await.unwrap();
        fork_with(cluster, &stolen, saved, other).await;
        admin.sync().await.unwrap();
        assert_eq!(admin.read_version(saved).await.unwrap(), b"redacted");

        revoke_stolen(&admin, &stolen).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        joiner.restore_version(saved).await.unwrap();
        assert_eq!(joiner.read("report").await.unwrap(), b"redacted");
        assert_eq!(cluster.open_link(&link).await.unwrap(), b"redacted");
    });
}

/// An empty file's id is drawn, as are all that earlier releases made.
#[test]
fn a_drawn_id_with_two_contents_is_not_restored_and_each_has_an_id_of_its_own() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        stolen.write("report", "a name").await.unwrap();
        cluster.world().sleep(STALENESS).await;
        let other = last_version(cluster, &stolen);
        let saved = stolen.write("report", "").await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        fork_with(cluster, &stolen, saved, other).await;
        revoke_stolen(&admin, &stolen).await;
        for node in [&cluster.join(&admin, Role::Writer).await, &admin] {
            node.sync().await.unwrap();
            let (space, path) = (node.space(), DocPath::new("report").unwrap());
            let restore =
                |it: VersionRef| Rewrite::restoring(&space, &path, Some(&it.id.to_string()));
            assert!(restore(saved).is_err_and(|it| it.to_string().contains("two contents")));
            let mut history = space.history(saved.doc).unwrap().into_iter();
            let empty =
                history.find(|it| it.version != saved && it.file.is_some_and(|it| it.size == 0));
            restore(empty.unwrap().version).unwrap();
        }
    });
}

#[test]
fn a_version_that_is_signed_again_as_its_own_parent_stays_live() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let saved = stolen.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.append(folder(saved, "junk", &[saved.id]), Vec::new()).await;
        admin.sync().await.unwrap();
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn a_circle_of_parents_is_a_deletion_that_all_agree_on_and_that_undo_takes_back() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let first = stolen.write("plan", "a draft").await.unwrap();
        sees(cluster, &admin, "plan").await;
        let second = admin.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.append(folder(first, "junk", &[second.id]), Vec::new()).await;
        revoke_stolen(&admin, &stolen).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        joiner.sync().await.unwrap();
        assert_eq!((admin.entry("plan"), joiner.entry("plan")), (None, None));
        admin.undo(&stolen).await.unwrap();
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
    });
}

#[test]
fn undo_takes_back_a_circle_of_new_versions() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let plan = admin.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let mut rng = rng();
        let [one, two] =
            [(); 2].map(|()| VersionRef { id: VersionId::drawn_by(stolen.id(), &mut rng), ..plan });
        let circle = [folder(one, "junk", &[plan.id, two.id]), folder(two, "junk", &[one.id])];
        forger.append(circle.concat(), Vec::new()).await;
        revoke_stolen(&admin, &stolen).await;
        assert_eq!(admin.entry("plan"), None);
        admin.undo(&stolen).await.unwrap();
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
        let suspects = Suspects { device: stolen.id(), since: 0, trust_its_clock: false };
        assert!(suspects.assess(&admin.space()).unwrap().1.is_empty());
    });
}

#[test]
fn undo_takes_back_a_circle_through_an_id_that_compaction_has_dropped() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let first = stolen.write("plan", "a draft").await.unwrap();
        sees(cluster, &admin, "plan").await;
        let second = admin.write("plan", "a source").await.unwrap();
        cluster.world().sleep(PAST_THE_PROMISE).await;
        stolen.call(async |space| space.publish_view().await).await.unwrap();
        cluster.world().sleep(secs(10)).await;
        admin.compact().await.unwrap();
        assert_eq!(admin.space().revision(first).unwrap(), None);
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.append(folder(first, "junk", &[second.id]), Vec::new()).await;
        revoke_stolen(&admin, &stolen).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        joiner.sync().await.unwrap();
        assert_eq!(joiner.entries(), admin.entries());
        admin.undo(&stolen).await.unwrap();
        assert_eq!(admin.read("plan").await.unwrap(), b"a source");
    });
}
