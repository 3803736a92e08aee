//! A link shows the version that was last shared, whatever becomes of its file and its keepers.

use std::sync::Arc;

use cranny_engine::{Entry, LinkStage, Showing};
use cranny_format::{
    Format,
    enrolment::Role::{Admin, Writer},
    link::Link,
    pin::{Pin, Rank},
};
use cranny_sim::{Action, Cluster, Node, Setup, Verb};

use crate::script::{compact, lose, named, noise, on, play, revoke, secs, setup, team, until};

const PATH: &str = "report";

/// What a link shows once every keeper has had its turn.
async fn shown(cluster: &Cluster, link: &Link) -> Option<Vec<u8>> {
    cluster.world().sleep(secs(60)).await;
    cluster.open_link(link).await.ok()
}

/// Saves an edit of a version that may have been replaced, as a device does that was offline.
async fn edit(node: &Node, base: &Entry, text: &str) {
    node.change(Some(base), Some((PATH, Arc::new(text.into())))).await.unwrap();
}

#[test]
fn a_link_shows_no_edit_rename_or_conflict_that_was_not_shared() {
    play(setup(), async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        sharer.write(PATH, "with a name").await.unwrap();
        let before = sharer.entry(PATH).unwrap();
        sharer.write(PATH, "redacted").await.unwrap();
        let link = sharer.share(PATH).await.unwrap();
        admin.sync().await.unwrap();
        admin.write(PATH, "the sources").await.unwrap();
        admin.rename(PATH, "private/report").await.unwrap();
        assert_eq!(shown(cluster, &link).await.unwrap(), b"redacted");
        edit(&admin, &before, "with a name, edited").await;
        assert_eq!(shown(cluster, &link).await.unwrap(), b"redacted");
        assert_eq!(sharer.space().links()[0].showing, Showing::Earlier);
    });
}

#[test]
fn an_edit_of_an_earlier_version_does_not_reopen_a_link_whose_file_is_deleted() {
    play(setup(), async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        sharer.write(PATH, "with a name").await.unwrap();
        let before = sharer.entry(PATH).unwrap();
        sharer.write(PATH, "redacted").await.unwrap();
        let link = sharer.share(PATH).await.unwrap();
        sharer.delete(PATH).await.unwrap();
        assert_eq!(shown(cluster, &link).await, None);
        edit(&admin, &before, "with a name, edited").await;
        assert_eq!(shown(cluster, &link).await, None);
        admin.delete(PATH).await.unwrap();
        assert_eq!(shown(cluster, &link).await, None);
    });
}

#[test]
fn a_link_whose_side_is_deleted_stays_shut_while_the_other_side_lives() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        admin.write(PATH, "first").await.unwrap();
        let first = admin.entry(PATH).unwrap();
        for text in ["second", "third"] {
            admin.write(PATH, text).await.unwrap();
        }
        edit(&admin, &first, "the other side").await;
        let link = admin.share(PATH).await.unwrap();
        admin.delete(PATH).await.unwrap();
        assert_eq!(admin.read(PATH).await.unwrap(), b"the other side");
        assert_eq!(shown(cluster, &link).await, None);
    });
}

#[test]
fn the_later_share_counts_although_it_is_of_another_side_and_by_another_keeper() {
    play(setup(), async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        sharer.write(PATH, "first").await.unwrap();
        let link = sharer.share(PATH).await.unwrap();
        admin.start_idle();
        admin.opened().await.unwrap();
        admin.sync().await.unwrap();
        let first = admin.entry(PATH).unwrap();
        edit(&admin, &first, "the other side").await;
        for text in ["second", "third"] {
            let mut own = sharer.entries().into_iter().filter(|it| it.author == sharer.id());
            edit(&sharer, &own.next().unwrap_or(first.clone()), text).await;
        }
        assert_eq!(sharer.share(PATH).await.unwrap(), link);
        assert_eq!(admin.read(PATH).await.unwrap(), b"the other side");
        assert_eq!(admin.share(PATH).await.unwrap(), link);
        admin.start();
        assert_eq!(shown(cluster, &link).await.unwrap(), b"the other side");
    });
}

#[test]
fn an_edit_that_is_saved_during_a_share_is_not_shown() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        admin.write(PATH, "redacted").await.unwrap();
        let (link, edited) =
            tokio::join!(biased; admin.share(PATH), admin.write(PATH, "the sources"));
        edited.unwrap();
        assert_eq!(shown(cluster, &link.unwrap()).await.unwrap(), b"redacted");
    });
}

#[test]
fn a_keeper_that_has_the_version_and_lacks_its_pin_does_not_move_the_link_back() {
    play(setup(), async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        admin.start_idle();
        admin.opened().await.unwrap();
        sharer.write(PATH, "with a name").await.unwrap();
        let link = sharer.share(PATH).await.unwrap();
        sharer.write(PATH, "redacted").await.unwrap();
        admin.sync().await.unwrap();
        sharer.share(PATH).await.unwrap();
        sharer.go_away();
        cluster.world().sleep(secs(10)).await;
        let head = named([link.key.head().name]);
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), head);
        admin.call(async |space| space.tend().await).await.unwrap();
        assert!(puts.caught().is_empty());
        assert_eq!(shown(cluster, &link).await.unwrap(), b"redacted");
        admin.start();
    });
}

#[test]
fn compaction_and_revocation_keep_a_pinned_version_and_free_the_later_ones() {
    play(setup(), async |cluster| {
        let (admin, [sharer, lost]) = team(cluster, [Writer; 2]).await;
        let doc = sharer.write(PATH, noise(50_000)).await.unwrap().doc;
        let link = sharer.share(PATH).await.unwrap();
        for text in ["second", "third", "fourth"] {
            sharer.write(PATH, text).await.unwrap();
        }
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 2);
        revoke(&admin, &lost).await;

        // A keeper that has only the rewritten archive puts the copy again.
        let newcomer = cluster.join(&admin, Admin).await;
        cluster.world().sleep(secs(60)).await;
        for node in [&admin, &sharer, &newcomer] {
            assert_eq!((node.entries().len(), node.space().history(doc).unwrap().len()), (1, 1));
        }
        [&admin, &sharer].iter().for_each(|node| node.go_away());
        lose(cluster, &Vec::from_iter(link.key.places().map(|place| place.name))).await;
        newcomer.insist(async |space| space.check(true).await).await.unwrap();
        assert!(shown(cluster, &link).await == Some(noise(50_000)));

        for node in [&admin, &sharer] {
            node.revive();
            node.opened().await.unwrap();
        }
        sharer.sync().await.unwrap();
        sharer.share(PATH).await.unwrap();
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
    });
}

#[test]
fn a_pinned_version_is_freed_with_its_deleted_file_and_the_link_ends() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        admin.write(PATH, "first").await.unwrap();
        admin.share(PATH).await.unwrap();
        for text in ["second", "third"] {
            admin.write(PATH, text).await.unwrap();
        }
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
        admin.delete(PATH).await.unwrap();
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 2);
        until(cluster, "it ends", || admin.space().links()[0].stage == LinkStage::Ended).await;
    });
}

#[test]
fn a_repair_mends_a_part_that_has_gone_bad_under_a_sound_head() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        admin.write(PATH, "first").await.unwrap();
        let link = admin.share(PATH).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        cluster.world().stores().iter().for_each(|store| store.corrupt(link.key.part(1, 0).name));
        assert_eq!(shown(cluster, &link).await, None);
        admin.insist(async |space| space.check(true).await).await.unwrap();
        assert_eq!(shown(cluster, &link).await.unwrap(), b"first");
    });
}

#[test]
fn a_pin_by_a_device_that_is_no_keeper_counts_for_nothing() {
    play(setup(), async |cluster| {
        let (admin, [writer]) = team(cluster, [Writer]).await;
        admin.write(PATH, "redacted").await.unwrap();
        let link = admin.share(PATH).await.unwrap();
        writer.sync().await.unwrap();
        let version = writer.write(PATH, "the sources").await.unwrap().id;
        let pin = Pin {
            link: link.signer.id(),
            rank: Rank::Shared(9),
            version,
            path: None,
            follows: false,
        };
        writer.call(async |space| space.remark(&pin).await).await.unwrap();
        assert_eq!(shown(cluster, &link).await.unwrap(), b"redacted");
    });
}

#[test]
fn in_format_2_a_link_stays_as_it_was_shared_and_the_upgrade_pins_that() {
    play(Setup { format: Format::Two, ..setup() }, async |cluster| {
        let (admin, [sharer, lost]) = team(cluster, [Writer; 2]).await;
        lost.write("notes", "a source").await.unwrap();
        let known = lost.share("notes").await.unwrap();
        sharer.write(PATH, "with a name").await.unwrap();
        let link = sharer.share(PATH).await.unwrap();
        sharer.write(PATH, "redacted").await.unwrap();
        admin.sync().await.unwrap();
        assert_eq!(admin.share(PATH).await.unwrap(), link);
        sharer.write(PATH, "the sources").await.unwrap();
        sharer.share_following(PATH).await.unwrap_err();
        revoke(&admin, &lost).await;
        compact(cluster, &admin).await;
        assert_eq!(shown(cluster, &known).await, None);
        assert_eq!(shown(cluster, &link).await.unwrap(), b"redacted");

        admin.update_program();
        admin.opened().await.unwrap();
        until(cluster, "it is pinned", || !admin.space().remarks::<Pin>().is_empty()).await;
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
        lose(cluster, &[link.key.head().name]).await;
        admin.insist(async |space| space.check(true).await).await.unwrap();
        assert_eq!(shown(cluster, &link).await.unwrap(), b"redacted");
    });
}

#[test]
fn a_link_whose_version_was_dropped_ends_although_its_file_has_come_back() {
    play(setup(), async |cluster| {
        let (admin, []) = team(cluster, []).await;
        admin.write(PATH, "shared").await.unwrap();
        let (link, shared) = (admin.share(PATH).await.unwrap(), admin.entry(PATH).unwrap());
        let version = admin.delete(PATH).await.unwrap();
        assert_eq!(shown(cluster, &link).await, None);
        admin.start_idle();
        admin.opened().await.unwrap();
        assert_eq!(compact(cluster, &admin).await.versions_dropped, 1);
        edit(&admin, &Entry { version, ..shared }, "restored").await;
        admin.start();
        assert_eq!(shown(cluster, &link).await, None);
        assert_eq!(admin.space().links()[0].stage, LinkStage::Ended);
    });
}
