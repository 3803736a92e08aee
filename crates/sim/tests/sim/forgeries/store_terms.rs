//! A stolen admin describes the stores falsely.

use std::time::Duration;

use cranny_engine::{Blocker, Stage};
use cranny_format::{
    enrolment::Role,
    epoch::{Epoch, StoreSpec, StoreState, StrongCredential},
};
use rand::{SeedableRng, rngs::StdRng};

use super::{Forger, Plot, address, readable, revoke_stolen, rng, theft};
use crate::script::{STALENESS, epoch, epoch_key, lose, secs, team};

fn staleness<'a>(bound: Duration) -> Plot<'a> {
    Plot::terms(move |epoch| {
        epoch.stores.iter_mut().for_each(|store| store.staleness = bound);
        epoch.stratum.staleness = bound;
    })
}

#[test]
fn bounds_that_it_lowered_are_raised_again() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.issue(&admin, staleness(Duration::ZERO)).await;
        assert!(admin.space().stores().iter().all(|store| store.staleness.is_zero()));
        revoke_stolen(&admin, &stolen).await;
        assert!(admin.space().stores().iter().all(|store| store.staleness == STALENESS));
    });
}

#[test]
fn bounds_that_it_lowered_are_raised_again_by_an_admin_that_never_saw_them() {
    theft(async |cluster| {
        let (stolen, [writer]) = team(cluster, [Role::Writer]).await;
        let first_terms = epoch_key(&stolen).commit().name;
        Forger::steal(cluster, &stolen).await.issue(&writer, staleness(secs(2))).await;
        writer.go_away();
        lose(cluster, &[first_terms]).await;
        let heir = cluster.recover();
        heir.opened().await.unwrap();
        writer.start();
        revoke_stolen(&heir, &stolen).await;
        assert!(heir.space().stores().iter().all(|store| store.staleness == STALENESS));
    });
}

#[test]
fn bounds_that_it_raised_hold_nothing_up_once_the_user_has_restated_them() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
        admin.write("plan", "a source").await.unwrap();
        let mut forger = Forger::steal(cluster, &stolen).await;
        forger.issue(&admin, staleness(secs(86_400))).await;
        admin.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(60)).await;
        let awaited = admin.space().revocation(stolen.id()).unwrap().waiting_for.unwrap();
        assert_eq!(awaited.blocker, Blocker::RaisedBound(STALENESS, secs(86_400)));
        cluster.world().stores().iter().for_each(|it| admin.space().set_store(it.spec()).unwrap());
        let asked = cluster.world().now();
        revoke_stolen(&admin, &stolen).await;
        assert!(cluster.world().now() - asked < secs(120));
        assert_eq!(readable(cluster, &forger.loot).await, []);
    });
}

#[test]
fn a_credential_that_it_calls_harmless_still_holds_done_back() {
    let lies: [fn(&mut Epoch); 2] = [
        |epoch| {
            epoch.strong_credentials.clear();
            epoch.stores.iter_mut().for_each(|store| store.can_undelete = false);
        },
        |epoch| _ = epoch.strong_credentials[0].denied.insert(epoch.issuer),
    ];
    for lie in lies {
        theft(async |cluster| {
            let (admin, [stolen]) = team(cluster, [Role::Admin]).await;
            let store = cluster.store(2);
            let spec = |secret: &str| StoreSpec {
                credential: secret.into(),
                can_undelete: true,
                ..store.spec()
            };
            admin.space().set_store(spec("token")).unwrap();
            cluster.world().sleep(secs(120)).await;
            Forger::steal(cluster, &stolen).await.issue(&admin, Plot::terms(lie)).await;
            admin.revoke(&stolen).await.unwrap();
            cluster.world().sleep(secs(300)).await;
            assert_eq!(admin.stage(&stolen), Some(Stage::Pending));

            admin.space().set_store(spec("new")).unwrap();
            cluster.world().sleep(secs(120)).await;
            store.cancel_credential("token");
            admin.reach(&stolen, Stage::Done).await;
        });
    }
}

#[test]
fn a_login_that_it_made_up_holds_a_member_back_no_longer_than_the_admin() {
    theft(async |cluster| {
        let (admin, [stolen, member]) = team(cluster, [Role::Admin, Role::Writer]).await;
        let (mut forger, store) =
            (Forger::steal(cluster, &stolen).await, cluster.store(2).spec().id);
        let made_up = StrongCredential {
            store,
            secret: String::new(),
            can_undelete: true,
            denied: [].into(),
        };
        for listed in [vec![made_up], Vec::new()] {
            let number = forger.chain.next_number(stolen.id());
            forger.issue(&admin, Plot::terms(|it| it.strong_credentials = listed)).await;
            forger.chain.grant(cluster, (&forger.keys, number), &address(&member), &mut rng());
            member.insist(async |space| space.refresh().await).await.unwrap();
        }
        admin.revoke(&stolen).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        assert_eq!([&admin, &member].map(|it| it.stage(&stolen)), [Some(Stage::Pending); 2]);
        let lost = stolen.id();
        admin.insist(async |space| space.confirm_cancelled(store, lost).await).await.unwrap();
        admin.reach(&stolen, Stage::Done).await;
        member.reach(&stolen, Stage::Done).await;
    });
}

#[test]
fn a_sleeper_that_it_leads_to_its_own_stores_in_two_steps_is_not_left_there_by_done() {
    theft(async |cluster| {
        let (admin, [stolen, sleeper]) = team(cluster, [Role::Admin, Role::Writer]).await;
        sleeper.go_away();
        let mut forger = Forger::steal(cluster, &stolen).await;
        let own = cluster.world().add_store(cluster.store(0).profile()).spec();
        let rehouse = Plot::terms(|epoch| {
            epoch.stores.iter_mut().for_each(|it| it.state = StoreState::Retired);
            epoch.stores.push(own.clone());
            (epoch.stratum.homes, epoch.stratum.stores) = (vec![own.id], vec![own.id]);
        });
        let forget = Plot::terms(|it| it.ancestors.iter_mut().for_each(|it| it.emptied = true));
        for (seed, plot) in [(1, rehouse), (2, forget)] {
            let rng = &mut StdRng::seed_from_u64(seed);
            let issuer = (&forger.keys, forger.chain.next_number(stolen.id()));
            forger.chain.rotate(&forger.keys, plot, rng);
            forger.chain.grant(cluster, issuer, &address(&sleeper), rng);
        }
        sleeper.start();
        sleeper.opened().await.unwrap();
        sleeper.write("plan", "a source").await.unwrap();
        let hidden = forger.chain.epoch.id();
        assert_eq!(epoch(&sleeper), hidden);
        revoke_stolen(&admin, &stolen).await;
        cluster.world().sleep(secs(30)).await;
        assert_ne!(epoch(&sleeper), hidden);
    });
}
