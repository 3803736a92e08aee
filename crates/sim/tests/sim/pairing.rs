//! What pairing and travel ask of the engine.

use cranny_engine::{EarlierPickups, Error, InviteTerms, Space, Stage, StoreErrorKind};
use cranny_format::{DeviceTag, enrolment::Role};
use cranny_sim::{Action, Cluster, Setup, Verb, simulate};

use crate::script::*;

const TERMS: InviteTerms = InviteTerms { role: Role::Writer, mine: true, valid_for: secs(3600) };

/// The tag that the cluster gives the device on its next machine.
fn next_tag(cluster: &Cluster) -> DeviceTag {
    let last = cluster.nodes().pop().unwrap();
    let mut roster = last.space().devices().into_iter();
    let tag = roster.find(|device| device.id == last.id()).unwrap().profile.tag;
    DeviceTag((u64::from_be_bytes(tag.0) + 1).to_be_bytes())
}

#[test]
fn an_invite_for_one_device_admits_no_other() {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup::default()).await;
        let (sponsor, tag) = (cluster.node(0).space(), next_tag(&cluster));
        let invites = [(); 2].map(|()| sponsor.invite_device(TERMS, tag).unwrap());
        let [meant, stranger] = invites.map(|invite| cluster.accept(invite));
        meant.opened().await.unwrap();
        world.sleep(secs(120)).await;
        assert!(stranger.try_space().is_none());
        assert_eq!(sponsor.devices().len(), 2);
    });
}

#[test]
fn a_withdrawn_invite_admits_nobody() {
    simulate(1, async |world| {
        let cluster = Cluster::create(&world, Setup::default()).await;
        let (sponsor, tag) = (cluster.node(0).space(), next_tag(&cluster));
        let invite = sponsor.invite_device(TERMS, tag).unwrap();
        assert!(sponsor.awaits(tag).unwrap());
        sponsor.withdraw_invites(tag).await.unwrap();
        let late = cluster.accept(invite);
        world.sleep(secs(120)).await;
        assert!(late.try_space().is_none() && !sponsor.awaits(tag).unwrap());
    });
}

#[test]
fn travel_leaves_a_disk_that_opens_nothing_and_shortens_no_revocation() {
    for seed in 0..20 {
        simulate(seed, async |world| {
            let cluster = Cluster::create(&world, Setup::default()).await;
            let admin = cluster.node(0);
            let traveller = cluster.join_mine(&admin, Role::Writer).await;
            traveller.write("notes.txt", "saved before the border").await.unwrap();
            let anchor = traveller.machine().with_disk(|disk| disk.anchor.clone()).unwrap();
            let process = traveller.machine().boot();
            Space::destroy_own_pickups(&process.env(), &anchor, false, || Ok(())).await.unwrap();
            assert_eq!(Space::open(process.env(), anchor).await.err(), Some(Error::PickupLost));

            let before = admin.space().status().epoch;
            admin.revoke(&traveller).await.unwrap();
            assert_eq!(admin.stage(&traveller), Some(Stage::Pending));
            admin.reach(&traveller, Stage::Done).await;
            assert!(admin.space().status().epoch > before);
            assert_eq!(admin.read("notes.txt").await.unwrap(), b"saved before the border");
        });
    }
}

#[test]
fn a_traveller_that_is_revoked_between_two_tries_has_destroyed_all_that_it_could() {
    play(setup(), async |cluster| {
        let (admin, [traveller]) = team(cluster, [Role::Writer]).await;
        let mut earlier = Vec::new();
        for _ in 0..2 {
            let ticket = anchor(&traveller).ticket;
            earlier.push(shares(&traveller));
            cluster.store(0).poke(shares(&traveller)[0], None);
            until(cluster, "the pickup moves", || anchor(&traveller).ticket != ticket).await;
        }
        let (anchor, process) = (anchor(&traveller), traveller.machine().boot());
        let leave =
            async || Space::destroy_own_pickups(&process.env(), &anchor, false, || Ok(())).await;
        let outage = Action::Fail(StoreErrorKind::Unreachable);
        on(cluster, outage, (&traveller, Verb::Delete), named(earlier[0].clone()));
        leave().await.unwrap_err();
        assert!(!earlier[1].iter().any(|share| is_stored(cluster, *share)));

        let slow = on(cluster, outage, (&admin, Verb::Delete), named(earlier[0].clone()));
        admin.revoke(&traveller).await.unwrap();
        cluster.world().sleep(2 * STALENESS).await;
        assert_eq!(leave().await, Ok(EarlierPickups::LeftToRevoker));
        traveller.go_away();
        slow.release();
    });
}
