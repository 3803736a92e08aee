//! Orders among honest devices.

use cranny_device::org::Hold;
use cranny_format::{encode, keys::DeviceKeys};
use cranny_sim::simulate;

use super::*;

const DONE: (Stage, Option<Why>) = (Stage::Done, None);
const UNANSWERED: (Stage, Option<Why>) = (Stage::Pending, Some(Why::NoAnswer));

/// Dan's own report never tells of the space. Nor does the admin's next, which is made while it cannot open that.
#[test]
fn a_space_whose_admin_sleeps_after_an_admission_keeps_the_order_pending() {
    simulate(1, async |world| {
        let org = Org::found(&world, &["ana", "dan"]).await;
        let (mut ana, mut dan) = (org.enrol("ana", "desk").await, org.enrol("dan", "laptop").await);
        let (news, _) = org.attached(&ana, "news").await;
        org.admit(&news, &dan, "news", Role::Writer).await;
        dan.stop();
        ana.stop();
        drop(news);
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [UNANSWERED]);
        ana.restart().await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);
    });
}

#[test]
fn a_report_keeps_a_space_that_cannot_be_opened() {
    simulate(2, async |world| {
        let org = Org::found(&world, &["ana", "dan"]).await;
        let (mut ana, mut dan) = (org.enrol("ana", "desk").await, org.enrol("dan", "laptop").await);
        org.operator.machine.set_online(false);
        org.admit(&org.attached(&ana, "news").await.0, &dan, "news", Role::Writer).await;
        dan.stop();
        world.stores()[..3].iter().for_each(|it| it.stop());
        ana.restart().await;
        world.sleep(10 * MINUTE).await;
        org.operator.machine.set_online(true);
        let pursuit = org.order("dan", Some("laptop"), NOW).await;
        assert_eq!(states(&org.watch(&pursuit, MINUTE).await), [UNANSWERED]);
        let desk = org.operator.device().desk(&org.office).await.unwrap();
        assert!(desk.devices()[0].report.unwrap().1.failing_since.is_some());
    });
}

#[test]
fn nobody_is_let_in_while_the_operator_cannot_be_told() {
    simulate(3, async |world| {
        let org = Org::found(&world, &["ana", "dan"]).await;
        let (ana, dan) = (org.enrol("ana", "desk").await, org.enrol("dan", "laptop").await);
        let (news, _) = org.attached(&ana, "news").await;
        world.stores()[OFFICE_STORES].iter().for_each(|it| it.stop());
        let mend = async {
            world.sleep(5 * MINUTE).await;
            assert_eq!(news.everyone().len(), 1);
            world.stores()[OFFICE_STORES].iter().for_each(|it| it.start());
        };
        tokio::join!(biased; org.admit(&news, &dan, "news", Role::Writer), mend);
    });
}

/// The admin that said `done` sleeps, and one that never saw the order lets Dan in again.
#[test]
fn a_later_admission_withdraws_done() {
    simulate(4, async |world| {
        let org = Org::found(&world, &["ana", "bo", "dan"]).await;
        let (mut ana, mut bo) = (org.enrol("ana", "desk").await, org.enrol("bo", "desk").await);
        let (dan, (news, _)) = (org.enrol("dan", "laptop").await, org.attached(&ana, "news").await);
        let bos = org.admit(&news, &bo, "news", Role::Admin).await;
        org.admit(&news, &dan, "news", Role::Writer).await;
        dan.create("own").await.unwrap();
        world.sleep(MINUTE).await;
        let member = bo.device().member().unwrap().unwrap();
        let inbox = DeviceKeys::new(member.enrolment.secret).pair(&member.charter.operator).inbox();
        world.rule(cranny_sim::Action::Lie(cranny_sim::Lie::Absent), move |it| {
            it.name == inbox.name
        });
        let pursuit = org.order("dan", Some("laptop"), NOW).await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);
        ana.stop();
        world.sleep(MINUTE).await;
        org.admit(&bos, &dan, "again", Role::Writer).await;
        bo.stop();
        let pursuit = org.order("dan", Some("laptop"), NOW).await;
        assert_eq!(states(&org.watch(&pursuit, MINUTE).await), [UNANSWERED]);
    });
}

#[test]
fn those_whom_a_lost_admin_let_in_need_a_persons_word() {
    simulate(5, async |world| {
        let org = Org::found(&world, &["ana", "bo", "eve"]).await;
        let (ana, bo) = (org.enrol("ana", "desk").await, org.enrol("bo", "laptop").await);
        let (eve, (news, _)) = (org.enrol("eve", "spare").await, org.attached(&ana, "news").await);
        let bos = org.admit(&news, &bo, "news", Role::Admin).await;
        world.sleep(MINUTE).await;
        let since = world.wall();
        org.admit(&bos, &eve, "news", Role::Writer).await;
        world.sleep(MINUTE).await;
        let pursuit = org.order("bo", Some("laptop"), since).await;
        let summary = org.watch(&pursuit, 5 * MINUTE).await;
        assert_eq!(states(&summary), [(Stage::CutOff, Some(Why::NeedsWord))]);
        assert_eq!(ana.device().held_orders(&news).unwrap()[0].hold, Hold::LetIn);
        assert!(is_in(&eve, &news) && !is_in(&bo, &news));
        news.space.revoke(&[bos.space.device()], Some(since)).unwrap();
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);
        assert!(!is_in(&eve, &news));
    });
}

#[test]
fn a_personal_invite_joins_a_persons_devices_and_admits_nobody_else() {
    simulate(6, async |world| {
        let org = Org::found(&world, &["ana", "dan", "eve"]).await;
        let (ana, eve) = (org.enrol("ana", "desk").await, org.enrol("eve", "laptop").await);
        let (laptop, phone) = (org.enrol("dan", "laptop").await, org.enrol("dan", "phone").await);
        let (news, _) = org.attached(&ana, "news").await;
        let join = async |who: &Computer| {
            let invite = ana.device().invite_person(&news, terms(Role::Writer), "dan").unwrap();
            let joined = who.device().join(invite, &who.path("news"), Selection::all()).await;
            world.sleep(MINUTE).await;
            joined.map(|it| it.me().unwrap().member)
        };
        assert!(join(&eve).await.is_err());
        assert_eq!(join(&laptop).await.unwrap(), join(&phone).await.unwrap());
        assert_eq!(news.everyone().len(), 3);
    });
}

#[test]
fn no_report_holds_a_name_or_a_key_of_a_space() {
    simulate(7, async |world| {
        let org = Org::found(&world, &["ana", "dan"]).await;
        let (ana, dan) = (org.enrol("ana", "desk").await, org.enrol("dan", "laptop").await);
        let (news, _) = org.attached(&ana, "harbour-inquiry").await;
        std::fs::write(news.root().join("Ilse Varga.txt"), "born 1971").unwrap();
        news.sync().await.unwrap();
        org.admit(&news, &dan, "harbour-inquiry", Role::Writer).await;
        world.sleep(2 * MINUTE).await;
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);

        let mut seen = Vec::new();
        for computer in [&ana, &dan] {
            let report =
                computer.device().member().unwrap().unwrap().last_report().await.unwrap().unwrap();
            assert_eq!(report.parts.len(), 1);
            seen.extend(encode(&report));
        }
        let rows =
            org.office.space.db().scan(std::ops::Bound::Unbounded, &[0xff], usize::MAX).unwrap();
        seen.extend(rows.into_iter().flat_map(|(_, value)| value));
        let (key, id, url) = (news.space.content_key(), news.space.id(), world.store(0).spec().url);
        for secret in
            [b"harbour".as_slice(), b"Varga", b"born", key.0.expose(), &id.0, url.as_bytes()]
        {
            assert!(!seen.windows(secret.len()).any(|it| it == secret), "{secret:?}");
        }
    });
}

/// Ana's last report, which lists Dan, lies under the old key's name. The new operator has never swept.
#[test]
fn an_order_goes_on_through_a_new_key_and_a_new_operator() {
    simulate(8, async |world| {
        let mut org = Org::found(&world, &["ana", "dan"]).await;
        let (mut ana, mut dan) = (org.enrol("ana", "desk").await, org.enrol("dan", "laptop").await);
        org.admit(&org.attached(&ana, "news").await.0, &dan, "news", Role::Writer).await;
        dan.stop();
        ana.stop();
        let pursuit = org.order("dan", None, NOW).await;
        org.watch(&pursuit, MINUTE).await;
        assert_eq!(
            org.operator.device().rekey(&org.office, &org.kit, None).await.unwrap().generation,
            2
        );

        let second = Computer::new(&world, "second", "Omar").await;
        org.office = org.admit(&org.office, &second, "office", Role::Writer).await;
        org.operator = second;
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, MINUTE).await), [UNANSWERED]);
        ana.restart().await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);
    });
}

#[test]
fn a_running_admin_follows_a_new_key_at_once() {
    simulate(9, async |world| {
        let org = Org::found(&world, &["ana", "dan"]).await;
        let (ana, dan) = (org.enrol("ana", "desk").await, org.enrol("dan", "laptop").await);
        org.admit(&org.attached(&ana, "news").await.0, &dan, "news", Role::Writer).await;
        org.operator.device().rekey(&org.office, &org.kit, None).await.unwrap();
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, 2 * MINUTE).await), [DONE]);
    });
}

/// The asks in an admin's inbox, and its answers in its latest report.
async fn asked_and_answered(admin: &Computer) -> (usize, usize) {
    let member = admin.device().member().unwrap().unwrap();
    let word = member.last_report().await.unwrap().unwrap().parts.remove(0).word.unwrap();
    let asks = member.inbox(Some(0)).await.unwrap().0;
    (asks.len(), word.account.unverified().unwrap().answers.len())
}

/// The admin drops the old key's asks, and would let their target into its other spaces.
#[test]
fn a_running_operator_puts_a_recent_order_again_under_a_new_key() {
    simulate(11, async |world| {
        let org = Org::found(&world, &["ana", "dan"]).await;
        let (ana, dan) = (org.enrol("ana", "desk").await, org.enrol("dan", "laptop").await);
        org.admit(&org.attached(&ana, "news").await.0, &dan, "news", Role::Writer).await;
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);
        // By then he sweeps only hourly.
        org.operator.machine.set_wall_offset(2 * 86_400);
        world.sleep(2 * MINUTE).await;
        org.operator.device().rekey(&org.office, &org.kit, None).await.unwrap();
        world.sleep(3 * MINUTE).await;
        assert_eq!(asked_and_answered(&ana).await, (1, 1));
    });
}

/// The order for Eve takes the one for Dan out of the inbox.
#[test]
fn an_order_that_its_admin_has_forgotten_is_put_again_only_on_request() {
    simulate(12, async |world| {
        let org = Org::found(&world, &["ana", "dan", "eve"]).await;
        let mut ana = org.enrol("ana", "desk").await;
        let (news, _) = org.attached(&ana, "news").await;
        for person in ["dan", "eve"] {
            org.admit(&news, &org.enrol(person, "laptop").await, "news", Role::Writer).await;
            let pursuit = org.order(person, None, NOW).await;
            assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);
        }
        drop(news);
        [&ana, &org.operator].iter().for_each(|it| it.machine.set_wall_offset(16 * 86_400));
        world.sleep(70 * MINUTE).await;
        assert_eq!(asked_and_answered(&ana).await, (1, 1));

        ana.stop();
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, MINUTE).await), [UNANSWERED]);
        ana.restart().await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [DONE]);
    });
}

/// Only the orders from after he was lost lapse.
#[test]
fn a_lost_operators_earlier_orders_stand() {
    simulate(10, async |world| {
        let org = Org::found(&world, &["dan", "eve"]).await;
        let second = Computer::new(&world, "second", "Omar").await;
        let office = org.admit(&org.office, &second, "office", Role::Admin).await;
        org.order("dan", None, NOW).await;
        world.sleep(MINUTE).await;
        let since = world.wall();
        org.order("eve", None, NOW).await;
        world.sleep(MINUTE).await;
        office.space.revoke(&[org.office.space.device()], Some(since)).unwrap();
        let desk = patiently(&world, async || second.device().sweep(&office).await).await;
        let out = Vec::from_iter(desk.devices().iter().map(|it| (it.person, it.is_ordered_out)));
        assert_eq!(out, [("dan", true), ("eve", false)]);
    });
}
