//! Devices whose pickups a thief has spoiled.

use cranny_engine::{Error, Stage};
use cranny_format::enrolment::Role::*;
use cranny_sim::Setup;

use crate::script::*;

/// Only its device can tell a share from any other sealed object of that size.
#[test]
fn a_revoker_stays_locked_out_if_a_repair_makes_its_parity_from_a_thiefs_junk() {
    for stores in [2, 3] {
        play(Setup { stores, ..setup() }, async |cluster| {
            let (revoker, [mender, stolen]) = team(cluster, [Admin, Admin]).await;
            let (spoiled, junk) = (shares(&revoker), cluster.store(0).peek(shares(&stolen)[0]));
            stolen.tamper(spoiled[1], junk).await;
            stolen.tamper(spoiled[0], None).await;
            cluster.world().sleep(secs(10)).await;
            mender.insist(async |space| space.check(true).await).await.unwrap();
            assert!(is_stored(cluster, spoiled[0]), "the repair has left a parity");

            revoker.revoke(&stolen).await.unwrap();
            cluster.world().sleep(PAST_THE_PROMISE).await;
            let report = revoker.space().revocation(stolen.id()).unwrap();
            assert_eq!((report.stage, report.hindrance), (Stage::Pending, Some(Error::PickupLost)));
            cluster.settle().await;
            assert_eq!(revoker.fate(), Some(Error::PickupLost));
            assert_eq!(mender.stage(&stolen), Some(Stage::Done));
        });
    }
}
