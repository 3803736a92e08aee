//! The stores go back to before an admin's revocation, and its revoker is lost.

use cranny_engine::{Obstacle, Stage};
use cranny_format::enrolment::Role::*;
use cranny_sim::{Action, Cluster, Verb, simulate};

use crate::script::*;

/// A witness that has moved its pickup since is shut out, and leaves a testimony. Any other reports its epoch.
#[test]
fn the_next_admin_saves_nothing_until_its_user_says_whether_that_admin_stays() {
    for (has_moved, stays) in [(false, false), (false, true), (true, false), (true, true)] {
        simulate(0, async |world| {
            let cluster = &Cluster::create(&world, setup()).await;
            let (ana, [eve, cai]) = team(cluster, [Admin, Writer]).await;
            let (stores, seed) = (world.stores(), anchor(&cai).ticket.seed);
            let backups = Vec::from_iter(stores.iter().map(|store| store.backup()));
            let first = epoch(&cai);
            eve.go_away();
            ana.space().revoke(&[eve.id()], Some(0)).unwrap();
            until(cluster, "Cai follows", || {
                epoch(&cai) != first && (!has_moved || anchor(&cai).ticket.seed != seed)
            })
            .await;
            cai.crash();
            ana.go_away();
            stores.iter().zip(backups).for_each(|(store, backup)| store.restore(backup));
            world.sleep(STALENESS).await;
            let spare = cluster.recover();
            spare.opened().await.unwrap();
            revoke(&spare, &ana).await;
            cai.start();
            world.sleep(secs(4000)).await;

            spare.start();
            let space = spare.opened().await.unwrap();
            assert_eq!(space.questioned_devices(), [(eve.id(), cai.id())]);
            assert_eq!(spare.write("plan", "").await, Err(Obstacle::ForgottenRevocation.error()));
            match stays {
                true => space.keep_device(eve.id()).unwrap(),
                false => revoke(&spare, &eve).await,
            }
            world.sleep(secs(4000)).await;
            spare.write("plan", "").await.unwrap();
        });
    }
}

/// No running device and no store has that key, so `done` cannot find the marker. The first device that has it tells,
/// and the marker must not make the admins pass over that and the forgotten revocation.
#[test]
fn limit_a_marker_that_lands_after_the_stores_forgot_its_epoch_stays_until_a_device_tells() {
    for seed in seeds(1) {
        simulate(seed, async |world| {
            let cluster = &Cluster::create(&world, setup()).await;
            let (ana, [eve, cai]) = team(cluster, [Writer, Writer]).await;
            let stores = world.stores();
            let backups = Vec::from_iter(stores.iter().map(|store| store.backup()));
            let (first, markers) =
                (epoch(&cai), on(cluster, Action::Hold, (&ana, Verb::Put), is_move));
            eve.go_away();
            ana.space().revoke(&[eve.id()], Some(0)).unwrap();
            until(cluster, "Cai follows", || epoch(&cai) != first).await;
            caught(cluster, &markers, 1).await;
            let marker = epoch_key(&cai).marker().name;
            cai.crash();
            ana.go_away();
            stores.iter().zip(backups).for_each(|(store, backup)| store.restore(backup));
            markers.release();
            world.sleep(STALENESS).await;
            let spare = cluster.recover();
            spare.opened().await.unwrap();
            revoke(&spare, &ana).await;
            assert!(is_stored(cluster, marker));

            cai.start();
            world.sleep(secs(4000)).await;
            spare.start();
            spare.opened().await.unwrap();
            spare.reach(&eve, Stage::Done).await;
            world.sleep(secs(60)).await;
            assert!(!is_stored(cluster, marker));
        });
    }
}
