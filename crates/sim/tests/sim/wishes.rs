//! Requests that wait: changes of roles and stores that others overtake, and revocations that are not
//! in a log yet.

use cranny_engine::{Blocker, Stage, StoreErrorKind::Full};
use cranny_format::{
    enrolment::Role::{self, Admin, ReadOnly, Writer},
    epoch::{StoreSpec, StoreState},
};
use cranny_sim::{Action, Cluster, Node, Verb};

use crate::script::*;

fn role_of(device: &Node, by: &Node) -> Role {
    by.space().devices().into_iter().find(|it| it.id == device.id()).unwrap().role
}

fn store_of(spec: &StoreSpec, by: &Node) -> StoreSpec {
    by.space().stores().into_iter().find(|it| it.id == spec.id).unwrap()
}

async fn set_role(cluster: &Cluster, by: &Node, device: &Node, role: Role) {
    by.space().set_role(device.id(), role).unwrap();
    until(cluster, "the role changes", || role_of(device, by) == role).await;
}

/// Has a device record a wish, and stop before it has done anything about it.
fn wish_and_stop(node: &Node, wish: impl FnOnce() -> cranny_engine::Result<()>) {
    wish().unwrap();
    node.crash();
}

async fn come_back(cluster: &Cluster, node: &Node) {
    node.start();
    node.opened().await.unwrap();
    cluster.world().sleep(secs(90)).await;
}

#[test]
fn a_wish_for_a_role_yields_to_later_decisions_even_if_they_end_where_it_began() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop, phone]) = team(cluster, [Admin, Writer, Writer]).await;
        ana.space().set_role(phone.id(), ReadOnly).unwrap();
        wish_and_stop(&ana, || ana.space().set_role(laptop.id(), Admin));
        set_role(cluster, &ben, &laptop, ReadOnly).await;
        set_role(cluster, &ben, &laptop, Writer).await;
        come_back(cluster, &ana).await;
        assert_eq!([&laptop, &phone].map(|it| role_of(it, &ben)), [Writer, ReadOnly]);
        assert_eq!(ana.space().planned_role(laptop.id()), None);
    });
}

#[test]
fn an_admins_wishes_go_with_its_role_and_do_not_come_back_with_it() {
    play(setup(), async |cluster| {
        let (ana, [ben, laptop]) = team(cluster, [Admin, Writer]).await;
        let store = cluster.store(0).spec();
        ben.space().set_role(laptop.id(), Admin).unwrap();
        let retired = StoreSpec { state: StoreState::Retired, ..store.clone() };
        wish_and_stop(&ben, || ben.space().set_store(retired));
        set_role(cluster, &ana, &ben, Writer).await;
        set_role(cluster, &ana, &ben, Admin).await;
        come_back(cluster, &ben).await;
        assert_eq!((role_of(&laptop, &ana), store_of(&store, &ana)), (Writer, store));
    });
}

#[test]
fn a_wish_about_a_store_keeps_what_another_admin_has_changed_of_it() {
    play(setup(), async |cluster| {
        let (ana, [ben]) = team(cluster, [Admin]).await;
        let store = cluster.store(0).spec();
        let retired = StoreSpec { state: StoreState::Retired, ..store.clone() };
        wish_and_stop(&ben, || ben.space().set_store(retired));
        let staler = StoreSpec { staleness: store.staleness + secs(1), ..store.clone() };
        ana.space().set_store(staler.clone()).unwrap();
        until(cluster, "the bound is raised", || store_of(&store, &ana) == staler).await;
        come_back(cluster, &ben).await;
        assert_eq!(store_of(&store, &ana), StoreSpec { state: StoreState::Retired, ..staler });
    });
}

#[test]
fn a_removal_can_be_taken_back_while_it_waits() {
    play(setup(), async |cluster| {
        let (ana, []) = team(cluster, []).await;
        let store = cluster.store(0).spec();
        ana.space().set_store(StoreSpec { state: StoreState::Retired, ..store.clone() }).unwrap();
        ana.space().set_store(store.clone()).unwrap();
        until(cluster, "nothing waits", || ana.space().planned_stores().is_empty()).await;
        assert_eq!(store_of(&store, &ana), store);
    });
}

#[test]
fn a_step_down_lapses_when_the_other_admin_is_revoked() {
    play(setup(), async |cluster| {
        let (ana, [ben]) = team(cluster, [Admin]).await;
        ana.space().set_role(ana.id(), Writer).unwrap();
        ana.space().revoke(&[ben.id()], Some(u64::MAX)).unwrap();
        revoke(&ana, &ben).await;
        assert_eq!(role_of(&ana, &ana), Admin);
    });
}

#[test]
fn cut_off_waits_for_the_log_unless_the_stores_refuse_the_request() {
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let phone = cluster.join_mine(&laptop, Writer).await;
        let blocker = || laptop.space().revocation(phone.id())?.waiting_for.map(|it| it.blocker);
        let held = on(cluster, Action::Hold, (&laptop, Verb::Put), named(log_of(&laptop)));
        laptop.revoke(&phone).await.unwrap();
        until(cluster, "only the log is missing", || blocker() == Some(Blocker::Statement)).await;
        assert_eq!(laptop.stage(&phone), Some(Stage::Pending));
        held.release();
        laptop.reach(&phone, Stage::CutOff).await;
        laptop.crash();
        admin.reach(&phone, Stage::Done).await;
    });
    play(setup(), async |cluster| {
        let (admin, [laptop]) = team(cluster, [Writer]).await;
        let full = on(cluster, Action::Fail(Full), (&admin, Verb::Put), |_| true);
        admin.revoke(&laptop).await.unwrap();
        admin.reach(&laptop, Stage::CutOff).await;
        let awaited = admin.space().revocation(laptop.id()).unwrap().waiting_for.unwrap();
        assert_eq!(awaited.blocker, Blocker::Statement);
        full.release();
        admin.reach(&laptop, Stage::Done).await;
    });
}
