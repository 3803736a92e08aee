//! A thief says that a link has ended, or hides its record.

use cranny_engine::LinkStage;
use cranny_format::{enrolment::Role::Writer, link::Link, manifest::Fact};
use cranny_sim::{Action, Cluster, Node, Verb};

use super::{Forger, revoke_stolen, theft};
use crate::script::{epoch_key, is_stored, lose, named, on, secs, team, until};

async fn share_and_lie(cluster: &Cluster, sharer: &Node, liar: &Node) -> Link {
    sharer.write("plan", "a source").await.unwrap();
    let link = sharer.share("plan").await.unwrap();
    sharer.go_away();
    liar.start();
    liar.opened().await.unwrap();
    let ended = Fact::Unshare { link: link.signer.id(), finished: true };
    Forger::steal(cluster, liar).await.append(vec![ended], Vec::new()).await;
    link
}

fn stage(node: &Node) -> LinkStage {
    node.space().links()[0].stage
}

fn is_gone(cluster: &Cluster, link: &Link) -> bool {
    !link.key.places().any(|place| is_stored(cluster, place.name))
}

#[test]
fn the_word_of_a_device_that_cannot_end_a_link_only_asks_for_that() {
    theft(async |cluster| {
        let (admin, [sharer, liar, bystander]) = team(cluster, [Writer; 3]).await;
        admin.go_away();
        let link = share_and_lie(cluster, &sharer, &liar).await;
        bystander.sync().await.unwrap();
        cluster.world().sleep(secs(60)).await;
        assert_eq!(stage(&bystander), LinkStage::Ending);

        admin.revive();
        until(cluster, "the link ends", || stage(&bystander) == LinkStage::Ended).await;
        assert!(is_gone(cluster, &link));
    });
}

#[test]
fn a_word_that_overtakes_the_links_copy_is_not_believed() {
    theft(async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        sharer.write("plan", "a source").await.unwrap();
        admin.machine().pause();
        let link = sharer.share("plan").await.unwrap();
        let ended = Fact::Unshare { link: link.signer.id(), finished: true };
        Forger::steal(cluster, &sharer).await.put(vec![ended], Vec::new());
        let is_copy = named(Vec::from_iter(link.key.places().map(|place| place.name)));
        let _stale = on(cluster, Action::Stale, (&admin, Verb::Get), is_copy);
        cluster
            .world()
            .stores()
            .iter()
            .for_each(|it| it.tune(|profile| profile.stale_chance = 0.0));
        admin.machine().resume();
        let has_ended = || admin.space().links().iter().any(|it| it.stage == LinkStage::Ended);
        until(cluster, "the link ends", has_ended).await;
        assert!(is_gone(cluster, &link));
    });
}

#[test]
fn an_admin_looks_for_itself_when_the_sharer_says_so() {
    theft(async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        let link = share_and_lie(cluster, &sharer, &sharer).await;
        admin.sync().await.unwrap();
        until(cluster, "the link ends", || stage(&admin) == LinkStage::Ended).await;
        assert!(is_gone(cluster, &link));
    });
}

#[test]
fn a_link_ends_whose_record_lies_behind_an_entry_that_replaced_a_forged_one() {
    theft(async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        sharer.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &sharer).await;
        let forged = epoch_key(&admin).log(sharer.id(), forger.next.position).name;
        forger.next.sequence -= 1;
        forger.append(Vec::new(), Vec::new()).await;
        admin.sync().await.unwrap();

        // The sharer misses the forged entry, and puts its own where the admin has read already.
        admin.machine().pause();
        lose(cluster, &[forged]).await;
        sharer.revive();
        sharer.opened().await.unwrap();
        sharer.write("notes", "saved").await.unwrap();
        let link = sharer.share("plan").await.unwrap();
        sharer.go_away();
        admin.machine().resume();
        revoke_stolen(&admin, &sharer).await;
        assert!(is_gone(cluster, &link));
        assert_eq!(admin.read("notes").await.unwrap(), b"saved");
    });
}

#[test]
fn a_link_ends_whose_record_lies_behind_a_gap_that_cannot_be_filled() {
    theft(async |cluster| {
        let (admin, [sharer]) = team(cluster, [Writer]).await;
        sharer.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &sharer).await;
        admin.machine().pause();
        sharer.revive();
        sharer.opened().await.unwrap();
        sharer.rename("plan", "report").await.unwrap();
        let link = sharer.share("report").await.unwrap();
        sharer.go_away();
        cluster.world().sleep(secs(1)).await;
        forger.next.sequence -= 1;
        forger.append(Vec::new(), Vec::new()).await;
        admin.machine().resume();
        revoke_stolen(&admin, &sharer).await;
        assert!(is_gone(cluster, &link));
    });
}
