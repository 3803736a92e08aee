//! Attacks on keys: planted grants, forged enrolments and altered pickups.

use bytes::Bytes;
use cranny_engine::{Error, InviteTerms};
use cranny_format::{
    Signed,
    enrolment::{Answer, Request, Role, Welcome},
    envelope::wrap,
    keys::MemberKey,
};

use super::scene::*;
use crate::rogue::Rogue;

#[test]
fn a_key_of_the_stores_choosing_is_not_used() {
    for by_admin in [[false, false], [false, true], [true, false], [true, true]] {
        attack(async |scene| {
            let admin = scene.admin.steal_keys().unwrap().device_keys().unwrap();
            let victim = scene.leak().0.device_keys().unwrap();
            let (space, stranger) = (scene.reader.space().id(), scene.stranger());
            // The same objects, signed by the real admin, show that only the signatures stop them.
            let [of_record, of_grant] = by_admin.map(|it| if it { &admin } else { &stranger });
            scene.admin.crash();
            let number = Rogue::of(&scene.cluster, &scene.reader).next_number(admin.id());
            let rogue = scene.rogue_epoch(of_record);
            rogue.commit(&scene.cluster, &mut scene.rng);
            let grant = Signed::new(&rogue.offer(victim.id(), number), space, of_grant);
            // The operator sees which name the victim polls, and wrapping needs only a public key.
            let name = victim.pair(&admin.identity()).grant(admin.id(), victim.id(), number);
            let wrapped = wrap(&victim.wrap_key(), name, &grant, &mut scene.rng).unwrap();
            scene.plant(name, wrapped);

            scene.world.sleep(A_WHILE).await;
            scene.reader.call(async |space| space.refresh().await).await.unwrap();
            assert_eq!(
                scene.reader.space().status().epoch == rogue.epoch.id(),
                by_admin == [true; 2]
            );
        });
    }
}

#[test]
fn a_joiners_public_keys_cannot_be_replaced() {
    attack(async |scene| {
        let terms = InviteTerms { role: Role::Writer, mine: false, valid_for: A_WHILE * 100 };
        let [used, other] = [(); 2].map(|()| scene.admin.space().invite(terms).unwrap());
        scene.cluster.accept(used.clone());
        let store = scene.cluster.store(0);
        assert!(scene.world.until(A_WHILE, || store.peek(used.request().name).is_some()).await);

        scene.plant(other.request().name, store.peek(used.request().name).unwrap());
        scene.world.sleep(A_WHILE).await;
        assert_eq!(store.peek(other.answer().name), None, "a replayed request was answered");
        assert_eq!(scene.admin.space().devices().len(), 3);
    });
}

#[test]
fn a_sponsor_cannot_be_impersonated_even_by_one_who_saw_the_invite() {
    attack(async |scene| {
        let terms = InviteTerms { role: Role::Writer, mine: false, valid_for: A_WHILE * 100 };
        let invite = scene.admin.space().invite(terms).unwrap();
        let real = scene.admin.steal_keys().unwrap().device_keys().unwrap().identity();
        scene.admin.crash();
        let joiner = scene.cluster.accept(invite.clone());
        scene.world.sleep(A_WHILE).await;
        let request = scene.cluster.store(0).peek(invite.request().name).unwrap();
        let request: Request = invite.request().open(request).unwrap();

        let (stranger, to, place) = (scene.stranger(), request.identity.id(), invite.answer());
        let (rogue, member_key) = (scene.rogue_epoch(&stranger), MemberKey(invite.secret.clone()));
        let (history, epochs) = (rogue.history().clone(), vec![rogue.epoch]);
        let welcome = Welcome { to, epochs, history, member_key, warden: None, seen: [].into() };
        let welcome = Signed::new(&welcome, invite.space, &stranger);
        for sponsor in [real, stranger.identity()] {
            let welcome = wrap(&request.wrap_key, place.name, &welcome, &mut scene.rng).unwrap();
            let answer = place.seal(&Answer { sponsor, admitted: to, welcome }, &mut scene.rng);
            scene.plant(place.name, answer);
            scene.world.sleep(A_WHILE).await;
            assert!(joiner.try_space().is_none(), "the joiner entered the impostor's space");
        }
    });
}

#[test]
fn a_tampered_pickup_opens_nothing_and_destroys_nothing() {
    type Change = fn(&Bytes) -> Bytes;
    let changes: [Change; 3] = [
        |share| [&share[..30], &[!share[30]], &share[31..]].concat().into(),
        |share| [&share[..17], &[0; 277][..]].concat().into(),
        |_| Bytes::new(),
    ];
    for change in changes {
        attack(async |scene| {
            let ticket = scene.leak().0.anchor().ticket.clone();
            scene.reader.crash();
            let honest: Vec<_> = scene.world.stores().iter().map(|store| store.backup()).collect();
            scene.tamper(|objects| {
                for name in (0..3).map(|index| ticket.share_name(index)) {
                    objects.entry(name).and_modify(|share| *share = change(share));
                }
                objects.insert(ticket.notice().name, objects.values().next().unwrap().clone());
            });
            scene.reader.start();
            // Every alteration gets the same answer, so the operator learns nothing from it.
            assert_eq!(scene.reader.opened().await.err(), Some(Error::PickupLost));

            scene.world.stores().iter().zip(honest).for_each(|(store, disk)| store.restore(disk));
            scene.reader.start();
            scene.reader.opened().await.unwrap();
            assert_eq!(scene.reader.read(PATH).await.unwrap(), TEXT);
        });
    }
}
