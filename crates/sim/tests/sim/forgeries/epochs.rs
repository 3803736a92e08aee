//! A stolen admin's epoch says something else than its parent, where no honest one would.

use cranny_crack::Loot;
use cranny_engine::{Stage, Warning};
use cranny_format::{chain::Reset, enrolment::Role};
use cranny_sim::{Action, Cluster, Node, StoreProfile, Verb};

use super::{Forger, Plot, readable, revoke_stolen, theft};
use crate::script::*;

#[test]
fn a_stolen_admin_cannot_send_the_deletions_to_another_address() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
        admin.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let elsewhere = cluster.world().add_store(StoreProfile::default()).spec().url;
        forger.issue(&admin, Plot::terms(|epoch| epoch.stores[0].url = elsewhere)).await;
        revoke_stolen(&admin, &stolen).await;
        assert!(admin.space().stores().contains(&cluster.store(0).spec()));
        assert!(!shares(&stolen).into_iter().any(|share| is_stored(cluster, share)));
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}

#[test]
fn a_stolen_admin_cannot_make_later_joiners_look_revoked() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
        Forger::steal(cluster, &stolen)
            .await
            .issue(&admin, Plot::terms(|epoch| epoch.roots.clear()))
            .await;
        revoke_stolen(&admin, &stolen).await;
        let joiner = cluster.join(&admin, Role::Writer).await;
        joiner.write("after", "a new source").await.unwrap();
        sees(cluster, &admin, "after").await;
    });
}

#[test]
fn a_stolen_admin_cannot_tell_a_sleeper_that_an_epoch_was_on_fewer_stores() {
    theft(async |cluster| {
        let (admin, [stolen, writer]) = team(cluster, [Role::Admin, Role::Writer]).await;
        admin.machine().set_online(false);
        stolen.space().set_role(writer.id(), Role::ReadOnly).unwrap();
        cluster.world().sleep(secs(120)).await;
        stolen.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let (commit, store) = (forger.chain.epoch.stratum.key.commit().name, cluster.store(0));
        let saved = store.peek(commit);
        cluster.world().stores().iter().for_each(|store| store.poke(commit, None));
        cluster.world().sleep(STALENESS).await;
        admin.machine().set_online(true);
        let shrink = Plot::terms(|epoch| {
            let parent = epoch.ancestors.last_mut().unwrap();
            parent.stores.truncate(1);
            parent.homes.clone_from(&parent.stores);
        });
        let before = epoch(&admin);
        forger.issue(&admin, shrink).await;
        assert_eq!(epoch(&admin), before);
        cluster.world().stores().iter().for_each(|store| store.poke(commit, saved.clone()));
        revoke_stolen(&admin, &stolen).await;
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}

#[test]
fn a_stolen_admin_cannot_hide_anothers_grants_by_overstating_its_rotations() {
    for (excess, saves_first) in [(1, false), (1, true), (9, false), (u32::MAX / 2, false)] {
        theft(async |cluster| {
            let (admin, [stolen, writer]) = team(cluster, [Role::Admin, Role::Writer]).await;
            let mut forger = Forger::steal(cluster, &stolen).await;
            let rotations =
                [(admin.id(), forger.chain.next_number(admin.id()) - 1 + excess)].into();
            let reset = Some(Reset { rotations, ..Reset::default() });
            forger.issue(&writer, Plot { reset, ..Plot::plain() }).await;
            let misled = epoch(&writer);
            assert_eq!(misled != epoch(&admin), excess == 1);
            if saves_first {
                writer.write("before", "a source").await.unwrap();
            }
            admin.space().revoke(&[stolen.id()], Some(0)).unwrap();
            until(cluster, "the writer follows the admin", || epoch(&writer) != misled).await;
            cluster.world().sleep(secs(120)).await;
            writer.write("after", "a new source").await.unwrap();
            sees(cluster, &admin, "after").await;
            assert_eq!(readable(cluster, &forger.loot).await, []);
        });
    }
}

/// Has the kit take over from a thief who erased the entry before its own closing. A reader has carried
/// that closing under hidden keys, because the thief forked its chain. Only that archive enrols the
/// stolen admin, and the founder's log waits for it too. Returns the kit's device, and the thief's keys.
async fn recover_behind_an_erased_entry(cluster: &Cluster, erases_pages: bool) -> (Node, Loot) {
    let (founder, [stolen, reader]) = team(cluster, [Role::Admin, Role::Writer]).await;
    founder.write("archived", "a source").await.unwrap();
    let pages = on(cluster, Action::Watch, (&stolen, Verb::Put), is_content);
    stolen.space().set_role(reader.id(), Role::ReadOnly).unwrap();
    cluster.world().sleep(secs(120)).await;
    founder.write("logged", "another").await.unwrap();
    sees(cluster, &reader, "logged").await;
    founder.go_away();
    let mut erased = vec![log_of(&stolen)[0]];
    erased.extend(pages.caught().iter().map(|it| it.name).filter(|_| erases_pages));

    let mut forger = Forger::steal(cluster, &stolen).await;
    forger.issue(&reader, Plot::plain()).await;
    forger.next.sequence -= 1;
    forger.append(Vec::new(), Vec::new()).await;
    reader.sync().await.unwrap();
    cluster.world().sleep(secs(30)).await;
    assert!(took(cluster, "a manifest was forwarded"));
    reader.go_away();
    for name in erased.into_iter().chain([forger.chain.epoch.stratum.key.commit().name]) {
        stolen.tamper(name, None).await;
    }
    cluster.world().sleep(STALENESS).await;

    let heir = cluster.recover();
    heir.opened().await.unwrap();
    heir.revoke_all(&[founder, stolen.clone(), reader], Some(0)).await.unwrap();
    if erases_pages {
        finish_without(&heir, &stolen, &stolen).await;
    }
    heir.reach(&stolen, Stage::Done).await;
    assert!(took(cluster, "an epoch was known only from a report"));
    (heir, forger.loot)
}

#[test]
fn the_kit_finds_an_archive_whose_closing_it_can_reach_only_under_a_thiefs_hidden_keys() {
    theft(async |cluster| {
        let (heir, loot) = recover_behind_an_erased_entry(cluster, false).await;
        assert_eq!(heir.read("archived").await.unwrap(), b"a source");
        assert_eq!(heir.read("logged").await.unwrap(), b"another");
        assert_eq!(readable(cluster, &loot).await, []);
    });
}

#[test]
fn the_kit_reports_a_destroyed_archive_that_it_hears_of_only_under_a_thiefs_hidden_keys() {
    theft(async |cluster| {
        let (heir, _) = recover_behind_an_erased_entry(cluster, true).await;
        let warns = || heir.space().status().warnings.contains(&Warning::LostHistory);
        until(cluster, "it says that records are gone", warns).await;
        heir.write("after", "a new source").await.unwrap();
    });
}
