//! `done` rests on nothing that only its target vouched for.

use cranny_engine::Stage;
use cranny_format::{
    bundle::{BUNDLE_SHIFT, Bundle},
    document::UploadId,
    encode,
    enrolment::Role,
    epoch::{Epoch, StoreState},
    manifest::{Fact, JOB_PIECES},
    remark::{Keep, Kind, RawRemark},
};
use cranny_sim::{Action, Cluster, Node, Verb};

use super::{Forger, Plot, last_upload, readable, revoke_stolen, spare_keys, theft};
use crate::script::{
    STALENESS, caught, epoch, is_content, is_stored, named, on, revoke, secs, team, until,
};

/// An admin with a document, and the thief of another admin.
async fn scene(cluster: &Cluster) -> (Node, Node, Forger<'_>) {
    let (admin, [stolen, writer]) = team(cluster, [Role::Admin, Role::Writer]).await;
    writer.write("plan", "a source").await.unwrap();
    cluster.settle().await;
    writer.go_away();
    let forger = Forger::steal(cluster, &stolen).await;
    (admin, stolen, forger)
}

/// Deletes the markers, which would otherwise give the lie away.
fn erase_markers(forger: &Forger<'_>) {
    for store in forger.cluster.world().stores() {
        forger.chain.epoch.strata().for_each(|it| store.poke(it.key.marker().name, None));
    }
}

async fn revoke_and_check(admin: &Node, stolen: &Node, forger: &Forger<'_>) {
    revoke_stolen(admin, stolen).await;
    assert_eq!(readable(forger.cluster, &forger.loot).await, []);
    assert_eq!(admin.read("plan").await.unwrap(), b"a source");
}

#[test]
fn epochs_that_a_stolen_admin_flags_as_empty_are_moved() {
    theft(async |cluster| {
        let (admin, stolen, mut forger) = scene(cluster).await;
        erase_markers(&forger);
        forger
            .issue(
                &admin,
                Plot::terms(|it| it.ancestors.iter_mut().for_each(|it| it.emptied = true)),
            )
            .await;
        revoke_and_check(&admin, &stolen, &forger).await;
    });
}

#[test]
fn epochs_that_a_stolen_admin_reports_as_cleared_are_moved() {
    theft(async |cluster| {
        let (admin, stolen, mut forger) = scene(cluster).await;
        erase_markers(&forger);
        forger.issue(&admin, Plot::plain()).await;
        let below = forger.chain.epoch.id();
        forger.append(vec![Fact::Cleared { below, moves: true }], Vec::new()).await;
        admin.sync().await.unwrap();
        revoke_and_check(&admin, &stolen, &forger).await;
    });
}

#[test]
fn a_store_that_a_stolen_admin_calls_destroyed_is_cleared() {
    theft(async |cluster| {
        let (admin, stolen, mut forger) = scene(cluster).await;
        let write_off = |epoch: &mut Epoch| {
            let store = cluster.store(2).spec().id;
            epoch.stores.iter_mut().find(|it| it.id == store).unwrap().state =
                StoreState::Destroyed;
            epoch.stratum.homes.retain(|it| *it != store);
            epoch.stratum.stores.retain(|it| *it != store);
        };
        forger.issue(&admin, Plot::terms(write_off)).await;
        revoke_and_check(&admin, &stolen, &forger).await;
    });
}

#[test]
fn pieces_that_a_stolen_writer_reported_of_an_earlier_move_are_moved() {
    theft(async |cluster| {
        let (admin, [stolen, first]) = team(cluster, [Role::Writer; 2]).await;
        let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
        admin.write("plan", "a source").await.unwrap();
        let (blob, before) = (puts.caught()[0].name, epoch(&admin));
        puts.release();
        // The job must not begin before the admin has read the false report.
        let archive = on(cluster, Action::Hold, (&admin, Verb::Put), is_content);
        admin.space().revoke(&[first.id()], Some(0)).unwrap();
        until(cluster, "a rotation", || epoch(&stolen) != before).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        let (below, pieces) = (forger.chain.epoch.id(), (0..JOB_PIECES).collect());
        forger.append(vec![Fact::Progress { below, moves: true, pieces }], Vec::new()).await;
        admin.sync().await.unwrap();
        // In a large space it would not be among the few names that the admin asks for.
        let copy = cluster.store(0).peek(blob);
        cluster.world().stores().iter().for_each(|store| store.poke(blob, None));
        archive.release();
        admin.reach(&first, Stage::Done).await;
        cluster.store(0).poke(blob, Some(copy.unwrap()));
        revoke_and_check(&admin, &stolen, &forger).await;
    });
}

#[test]
fn blobs_that_a_stolen_admin_calls_long_freed_are_deleted() {
    theft(async |cluster| {
        let (admin, [stolen, first]) = team(cluster, [Role::Admin, Role::Writer]).await;
        let long_ago = epoch(&admin);
        revoke(&admin, &first).await;
        admin.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let freed =
            Fact::Freed { upload: last_upload(cluster, &admin), blobs: vec![0], epoch: long_ago };
        forger.append(vec![freed], Vec::new()).await;
        revoke_stolen(&admin, &stolen).await;
        assert_eq!(readable(cluster, &forger.loot).await, []);
        let check = admin.call(async |space| space.check(false).await).await.unwrap();
        assert_eq!(Vec::from_iter(check.damaged.iter().map(|(path, _)| path.as_str())), ["plan"]);
    });
}

#[test]
fn a_link_that_a_stolen_writer_calls_ended_is_deleted() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let plan = stolen.write("plan", "a source").await.unwrap();
        let terms = cranny_engine::LinkTerms { follows: false, is_redundant: true };
        // The checkers do not hear of it, since the lie is believed until the revocation.
        let link = stolen.call(async |space| space.share(plan, terms).await).await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let ended = Fact::Unshare { link: link.signer.id(), finished: true };
        forger.append(vec![ended], Vec::new()).await;
        revoke_stolen(&admin, &stolen).await;
        assert!(!link.key.places().any(|place| is_stored(cluster, place.name)));
    });
}

#[test]
fn a_stolen_admin_cannot_have_a_made_up_admin_finish_its_revocation() {
    theft(async |cluster| {
        let (admin, stolen, mut forger) = scene(cluster).await;
        erase_markers(&forger);
        forger.issue(&admin, Plot::terms(|it| it.admins.push(spare_keys().identity()))).await;
        forger.keys = spare_keys();
        admin.start_idle();
        admin.opened().await.unwrap();
        let pretend = |epoch: &mut Epoch| {
            epoch.admins.retain(|it| it.id() != stolen.id());
            epoch.stratum.excluded.insert(stolen.id());
            epoch.ancestors.iter_mut().for_each(|it| it.emptied = true);
        };
        let revoke = [(stolen.id(), [].into())].into();
        forger.issue(&admin, Plot::terms(pretend).and(|it| it.revoke = revoke)).await;
        admin.start();
        admin.opened().await.unwrap();
        revoke_and_check(&admin, &stolen, &forger).await;
    });
}

#[test]
fn the_marker_of_an_epoch_that_is_called_empty_goes_from_a_store_that_holds_nothing_else() {
    cranny_sim::simulate(0, async |world| {
        let setup = cranny_sim::Setup { stores: 5, ..crate::script::setup() };
        let cluster = &Cluster::create(&world, setup).await;
        let (admin, stolen, mut forger) = scene(cluster).await;
        let marker = forger.chain.epoch.ancestors[0].key.marker().name;
        (0..3).for_each(|home| cluster.store(home).poke(marker, None));
        forger.issue(&admin, Plot::terms(|it| it.ancestors[0].emptied = true)).await;
        revoke_and_check(&admin, &stolen, &forger).await;
        assert!(!is_stored(cluster, marker));
    });
}

#[test]
fn done_is_withdrawn_once_a_device_that_called_the_move_finished_is_revoked_too() {
    for role in [Role::Writer, Role::Admin] {
        theft(async |cluster| {
            let (admin, [stolen, first]) = team(cluster, [role, Role::Writer]).await;
            let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
            admin.write("plan", "a source").await.unwrap();
            let (blob, before) = (puts.caught()[0].name, epoch(&admin));
            puts.release();
            // A helper lies before the job begins, and an admin once it has.
            let held = match role {
                Role::Admin => on(cluster, Action::Hold, (&admin, Verb::Delete), named([blob])),
                _ => on(cluster, Action::Hold, (&admin, Verb::Put), is_content),
            };
            on(cluster, Action::Hold, (&stolen, Verb::Delete), named([blob]));
            admin.space().revoke(&[first.id()], Some(0)).unwrap();
            until(cluster, "a rotation", || epoch(&stolen) != before).await;
            let mut forger = Forger::steal(cluster, &stolen).await;
            caught(cluster, &held, 1).await;
            let (below, pieces) = (forger.chain.epoch.id(), (0..JOB_PIECES).collect());
            let lie = match role {
                Role::Admin => Fact::Cleared { below, moves: true },
                _ => Fact::Progress { below, moves: true, pieces },
            };
            forger.append(vec![lie], Vec::new()).await;
            admin.sync().await.unwrap();
            // In a large space it would not be among the few names that the admin asks for.
            let copy = cluster.store(0).peek(blob);
            cluster.world().stores().iter().for_each(|store| store.poke(blob, None));
            held.release();
            admin.reach(&first, Stage::Done).await;
            cluster.world().sleep(secs(1)).await;
            cluster.store(0).poke(blob, Some(copy.unwrap()));
            cluster.world().sleep(STALENESS).await;

            admin.revoke_all(std::slice::from_ref(&stolen), Some(0)).await.unwrap();
            admin.reach(&stolen, Stage::CutOff).await;
            admin.reach(&first, Stage::Done).await;
            assert!(!is_stored(cluster, blob));
        });
    }
}

#[test]
fn the_revoker_looks_for_itself_when_a_second_stolen_admin_calls_the_move_finished() {
    for is_closed in [true, false] {
        theft(async |cluster| {
            let (admin, [stolen, first]) = team(cluster, [Role::Admin, Role::Writer]).await;
            let puts = on(cluster, Action::Watch, (&admin, Verb::Put), is_content);
            admin.write("plan", "a source").await.unwrap();
            let (blob, before) = (puts.caught()[0].name, epoch(&admin));
            puts.release();
            let held = match is_closed {
                true => on(cluster, Action::Hold, (&admin, Verb::Delete), named([blob])),
                false => on(cluster, Action::Hold, (&admin, Verb::Put), is_content),
            };
            on(cluster, Action::Hold, (&stolen, Verb::Delete), named([blob]));
            admin.space().revoke(&[first.id()], Some(0)).unwrap();
            until(cluster, "a rotation", || epoch(&stolen) != before).await;
            let mut forger = Forger::steal(cluster, &stolen).await;
            caught(cluster, &held, 1).await;
            admin.crash();
            let copy = cluster.store(0).peek(blob);
            held.release();
            let (below, kind) =
                (forger.chain.epoch.id(), Kind::new(210, Role::Admin, Keep::Latest));
            let look =
                RawRemark { kind, subject: Vec::new().into(), body: encode(&vec![below]).into() };
            let lies = vec![Fact::Remark(look), Fact::Cleared { below, moves: true }];
            forger.append(lies, Vec::new()).await;
            erase_markers(&forger);
            cluster.store(0).poke(blob, Some(copy.unwrap()));
            cluster.world().sleep(STALENESS).await;
            admin.start();
            admin.opened().await.unwrap();
            admin.reach(&first, Stage::Done).await;
            assert!(!is_stored(cluster, blob));
            assert_eq!(admin.read("plan").await.unwrap(), b"a source");
        });
    }
}

#[test]
fn an_upload_that_a_stolen_admin_calls_bundled_is_neither_left_nor_lost() {
    for is_dated_back in [false, true] {
        theft(async |cluster| {
            let (admin, [stolen, writer, other]) =
                team(cluster, [Role::Admin, Role::Writer, Role::Writer]).await;
            writer.write("plan", "a source").await.unwrap();
            cluster.world().sleep(STALENESS).await;
            let member = last_upload(cluster, &writer);
            admin.space().set_role(other.id(), Role::ReadOnly).unwrap();
            cluster.world().sleep(secs(60)).await;
            let epoch = epoch(&admin);
            if is_dated_back {
                revoke(&admin, &other).await;
            }
            stolen.write("note", "").await.unwrap();
            cluster.settle().await;
            let mut forger = Forger::steal(cluster, &stolen).await;
            let upload = UploadId { shift: BUNDLE_SHIFT, ..member };
            let bundle = Bundle { upload, epoch, rank: u32::MAX, members: vec![(member, 4096)] };
            forger.append(vec![Fact::Bundle(bundle)], Vec::new()).await;
            admin.sync().await.unwrap();
            revoke_and_check(&admin, &stolen, &forger).await;
            assert!(crate::script::took(cluster, "a bundle did not hold its members"));
        });
    }
}
