//! A cut-off is reported only if it took place.

use cranny_engine::Stage;
use cranny_format::{enrolment::Role, manifest::Fact};

use super::{Forger, Plot, keys, theft};
use crate::script::{is_stored, secs, shares, team};

#[test]
fn an_admin_that_was_denied_the_warden_key_reports_nothing_until_the_kit_has_cut_off() {
    theft(async |cluster| {
        let (founder, [deputy]) = team(cluster, [Role::Writer]).await;
        let mut forger = Forger::steal(cluster, &founder).await;
        forger.chain.introduce(keys(&deputy).identity());
        forger
            .issue(&deputy, Plot::record(|it| it.roles = [(deputy.id(), Role::Admin)].into()))
            .await;
        deputy.revoke(&founder).await.unwrap();
        cluster.world().sleep(secs(300)).await;
        let report = deputy.space().revocation(founder.id()).unwrap();
        assert_eq!(report.stage, Stage::Pending);
        assert!(
            deputy
                .space()
                .status()
                .warnings
                .iter()
                .any(|it| it.to_string().contains("cranny recover"))
        );

        cluster.recover().opened().await.unwrap();
        deputy.reach(&founder, Stage::Done).await;
        assert!(!shares(&founder).into_iter().any(|share| is_stored(cluster, share)));
    });
}

#[test]
fn a_ticket_that_does_not_open_is_not_reported_cut_off_and_does_not_hold_done_back() {
    theft(async |cluster| {
        let (admin, [stolen]) = team(cluster, [Role::Writer]).await;
        let mut forger = Forger::steal(cluster, &stolen).await;
        // It is sealed for another device.
        let (ticket, lease) = (forger.chain.epoch.roots[0].ticket.clone(), secs(2));
        forger.append(vec![Fact::Pickup { ticket, lease }], Vec::new()).await;
        admin.revoke(&stolen).await.unwrap();
        admin.reach(&stolen, Stage::CutOff).await;
        assert_eq!(admin.stage(&stolen), Some(Stage::Done));
    });
}
