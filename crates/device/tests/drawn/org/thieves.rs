//! What the operator's, an admin's and a member's live keys allow.

use cranny_device::org::Hold;
use cranny_format::{
    DeviceTag, Signed,
    keys::{DeviceKeys, Identity, Secret},
    remark::{Kind, Remark},
};
use cranny_org::{Account, Answer, Ask, Calling, Charter, Filed, Member, Order, Word};
use cranny_sim::simulate;
use serde::{Deserialize, Serialize};

use super::*;

/// The office's first remark, as a thief reads it.
#[derive(Serialize, Deserialize)]
struct FirstKey(bool, Vec<(u8, Identity, Signed<Charter>, Secret)>);

impl Remark for FirstKey {
    const KIND: Kind = Filed::KIND;
    type Subject = bool;

    fn subject(&self) -> bool {
        self.0
    }
}

fn member(computer: &Computer) -> Member {
    computer.device().member().unwrap().unwrap()
}

impl Org {
    fn stolen_key(&self) -> DeviceKeys {
        DeviceKeys::new(self.office.space.remarks_about::<FirstKey>(&true)[0].value.1[0].3.clone())
    }

    /// Puts one order for each group of tags in an admin's inbox.
    async fn forge(
        &self,
        signer: &DeviceKeys,
        to: &Computer,
        label: Label,
        groups: &[Vec<DeviceTag>],
    ) {
        let member = member(to);
        let ask = |tags: &Vec<DeviceTag>| {
            let order = Order {
                person: member.badge.person,
                device: Some(tags[0]),
                since: self.world.wall(),
                at: 0,
            };
            let tags = tags.iter().map(|it| (*it, Default::default())).collect();
            Signed::new(&Ask { order, label, tags, entries: BTreeMap::new() }, member.org(), signer)
        };
        let place = DeviceKeys::new(member.enrolment.secret.clone())
            .pair(&self.stolen_key().identity())
            .inbox();
        let mail = self.operator.device().desk(&self.office).await.unwrap().mail().unwrap();
        mail.put(&place, &(1u32, Vec::from_iter(groups.iter().map(ask)))).await.unwrap();
    }
}

/// Each admin is told to revoke itself, and any set of the other two.
#[test]
fn the_first_of_three_admins_stays_whatever_their_inboxes_hold() {
    let play = |sets: u64| {
        simulate(sets, async |world| {
            let org = Org::found(&world, &["ana", "bo", "cy"]).await;
            let all = [
                org.enrol("ana", "a").await,
                org.enrol("bo", "b").await,
                org.enrol("cy", "c").await,
            ];
            let (news, label) = org.attached(&all[0], "news").await;
            org.admit(&news, &all[1], "news", Role::Admin).await;
            org.admit(&news, &all[2], "news", Role::Admin).await;
            let is_told =
                |by: usize, of: usize| of == by || sets >> (2 * by + (of + 2 - by) % 3) & 1 == 1;
            for by in 0..3 {
                let groups = Vec::from_iter(
                    (0..3).filter(|of| is_told(by, *of)).map(|of| vec![all[of].tag]),
                );
                org.forge(&org.stolen_key(), &all[by], label, &groups).await;
            }
            world.sleep(MINUTE).await;
            let stay = all.each_ref().map(|it| is_in(it, &news));
            assert_eq!(stay[..2], [true, !is_told(0, 1)], "{sets:06b}");
            // The second may have gone before it could act.
            assert!(
                stay[2] != (is_told(0, 2) || is_told(1, 2)) || is_told(0, 1) && !is_told(0, 2),
                "{sets:06b}"
            );
        });
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|first| _ = scope.spawn(move || (first..64).step_by(4).for_each(play)));
    });
}

#[test]
fn a_thief_takes_five_members_a_day_and_none_once_his_key_is_replaced() {
    simulate(1, async |world| {
        let org = Org::found(&world, &["ana"]).await;
        let ana = org.enrol("ana", "desk").await;
        let ((news, label), mut tags) = (org.attached(&ana, "news").await, Vec::new());
        for _ in 0..12 {
            let mut victim = Computer::new(&world, "laptop", "Vic").await;
            org.admit(&news, &victim, "news", Role::Writer).await;
            tags.push(victim.tag);
            victim.stop();
        }
        let (key, gone) = (org.stolen_key(), || news.space.revoked_ids().len());
        // The device's own disk names its inbox, and signs nothing.
        org.forge(&DeviceKeys::new(member(&ana).enrolment.secret), &ana, label, &[vec![tags[0]]])
            .await;
        world.sleep(MINUTE).await;
        org.forge(&key, &ana, label, &[tags.clone()]).await;
        world.sleep(MINUTE).await;
        assert_eq!(gone(), 0);
        org.forge(&key, &ana, label, &Vec::from_iter(tags.iter().map(|it| vec![*it]))).await;
        world.sleep(3 * MINUTE).await;
        assert_eq!(gone(), 5);
        assert!(ana.device().held_orders(&news).unwrap().iter().all(|it| it.hold == Hold::Limit));

        ana.machine.set_wall_offset(86_400);
        world.sleep(3 * MINUTE).await;
        assert_eq!(gone(), 10);

        // The rest would be released, by an admin that has heard nothing of the new key.
        ana.machine.pause();
        org.operator.device().rekey(&org.office, &org.kit, None).await.unwrap();
        org.forge(&key, &ana, label, &Vec::from_iter(tags.iter().map(|it| vec![*it]))).await;
        world.sleep(MINUTE).await;
        ana.machine.set_wall_offset(3 * 86_400);
        ana.machine.resume();
        world.sleep(3 * MINUTE).await;
        assert_eq!(gone(), 10);
    });
}

/// He answers in his own report, and again as a new device of Bo's and as a made-up admin.
#[test]
fn a_stolen_admins_done_does_not_count() {
    simulate(2, async |world| {
        let org = Org::found(&world, &["ana", "bo"]).await;
        let (mut ana, mut bo) = (org.enrol("ana", "desk").await, org.enrol("bo", "laptop").await);
        let (news, label) = org.attached(&ana, "news").await;
        let bos = org.admit(&news, &bo, "news", Role::Admin).await;
        world.sleep(2 * MINUTE).await;
        let (honest, spare) = (member(&ana), org.enrol("bo", "spare").await);
        ana.stop();
        drop(news);
        let pursuit = org.order("bo", Some("laptop"), NOW).await;
        org.watch(&pursuit, MINUTE).await;

        let (stolen, id) = (member(&bo), org.office.space.id());
        let inbox =
            DeviceKeys::new(honest.enrolment.secret.clone()).pair(&honest.charter.operator).inbox();
        let asks: (u32, Vec<Signed<Ask>>) = stolen.mail.get(&inbox).await.unwrap().remove(0);
        let done = Answer { stage: Stage::Done, why: None, ..Answer::pending(Why::Working) };
        let answers = [(asks.1[0].unverified().unwrap().id(), done)].into();
        let account =
            Account { label, devices: 1, admins: 1, unnamed: 0, detached_at: Some(0), answers };
        let mut report = stolen.last_report().await.unwrap().unwrap();
        let mut roll = report.parts[0].word.as_ref().unwrap().roll.unverified().unwrap();
        let made_up = DeviceKeys::new(Secret::from_bytes([9; 32]));
        roll.admins.push(roll.admins[0]);
        (roll.admins[2].entry.id, roll.admins[2].entry.tag) = (made_up.id(), spare.tag);
        (roll.admins[2].entry.person, report.count) = (None, u64::MAX);
        let mut second = report.parts[0].clone();
        let (signer, signed) = (bos.space.identity(), bos.space.sign_for(id, &roll));
        report.parts[0].word =
            Some(Word { signer, roll: signed, account: bos.space.sign_for(id, &account) });
        let (signer, roll) = (made_up.identity(), Signed::new(&roll, id, &made_up));
        second.word = Some(Word { signer, roll, account: Signed::new(&account, id, &made_up) });
        let mut disguised = report.clone();
        disguised.parts.push(second);
        bo.stop();
        spare.machine.pause();
        for (member, report) in [(stolen, report), (member(&spare), disguised)] {
            let mail = org.operator.device().desk(&org.office).await.unwrap().mail().unwrap();
            let place = DeviceKeys::new(member.enrolment.secret)
                .pair(&member.charter.operator)
                .fleet_report();
            mail.put(&place, &report).await.unwrap();
        }
        let pursuit = org.order("bo", Some("laptop"), NOW).await;
        assert_eq!(
            states(&org.watch(&pursuit, MINUTE).await),
            [(Stage::Pending, Some(Why::Unvouched))]
        );
        ana.restart().await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [(Stage::Done, None)]);
    });
}

/// His clock says that he did it a month ago.
#[test]
fn detaching_shields_everyone_but_its_author() {
    simulate(3, async |world| {
        let org = Org::found(&world, &["ana", "bo", "dan"]).await;
        let (ana, bo) = (org.enrol("ana", "desk").await, org.enrol("bo", "laptop").await);
        let (dan, (news, _)) = (org.enrol("dan", "laptop").await, org.attached(&ana, "news").await);
        let bos = org.admit(&news, &bo, "news", Role::Admin).await;
        org.admit(&news, &dan, "news", Role::Writer).await;
        world.sleep(2 * MINUTE).await;
        drop(org.operator.device().sweep(&org.office).await.unwrap());
        bo.machine.set_wall_offset(-30 * 86_400);
        bo.device().detach_space(&bos).await.unwrap();
        bo.machine.pause();
        world.sleep(2 * MINUTE).await;
        let pursuit = org.order("bo", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [(Stage::Done, None)]);
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(
            states(&org.watch(&pursuit, 2 * MINUTE).await),
            [(Stage::Pending, Some(Why::Detached))]
        );
        assert!(is_in(&dan, &news));
    });
}

/// Dan says that Bo's device is his, and makes his report too large to read.
#[test]
fn a_leaver_takes_no_colleague_along_and_stops_no_sweep() {
    simulate(4, async |world| {
        let org = Org::found(&world, &["ana", "bo", "dan"]).await;
        let (ana, bo) = (org.enrol("ana", "desk").await, org.enrol("bo", "laptop").await);
        let (mut dan, (news, _)) =
            (org.enrol("dan", "laptop").await, org.attached(&ana, "news").await);
        org.admit(&news, &bo, "news", Role::Writer).await;
        let dans = org.admit(&news, &dan, "news", Role::Writer).await.space.device();
        world.sleep(2 * MINUTE).await;
        let stolen = member(&dan);
        let (keys, operator) = (DeviceKeys::new(stolen.enrolment.secret), stolen.charter.operator);
        let calling =
            |keys: &DeviceKeys, tag| Calling { keys: keys.identity(), tag, name: "laptop".into() };
        let hello =
            vec![calling(&keys, dan.tag), calling(&DeviceKeys::new([7; 32].into()), bo.tag)];
        stolen
            .mail
            .put(&DeviceKeys::new(stolen.enrolment.code.secret).pair(&operator).hello(), &hello)
            .await
            .unwrap();
        dan.stop();
        for store in &world.stores()[OFFICE_STORES] {
            store.poke(keys.pair(&operator).fleet_report().name, Some(vec![0; 9 << 20].into()));
        }
        let pursuit = org.order("dan", None, NOW).await;
        assert_eq!(states(&org.watch(&pursuit, 5 * MINUTE).await), [(Stage::Done, None)]);
        assert_eq!(news.space.revoked_ids(), [dans].into());
    });
}
