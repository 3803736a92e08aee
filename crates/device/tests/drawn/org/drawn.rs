//! Two operators watch two orders while devices die, requests fail and the office's stores go back.

use std::{env, ops::Range, panic::catch_unwind};

use cranny_format::{DeviceTag, SpaceId};
use cranny_sim::simulate;
use rand::{RngExt, seq::IndexedRandom};

use super::*;

const SEEDS: Range<u64> = 0..6;
const STEPS: usize = 40;

/// The most that any admin's engine has said of a device in each space, at any look so far.
#[derive(Default)]
struct Truth(BTreeMap<(SpaceId, DeviceTag), Stage>);

impl Truth {
    fn look(&mut self, admins: &[Session]) {
        for space in admins.iter().map(|it| &it.space).filter(|it| it.check_running().is_ok()) {
            for entry in space.devices() {
                let stage = space.revocation(entry.id).map_or(Stage::Pending, |it| it.stage);
                let most = self.0.entry((space.id(), entry.profile.tag)).or_insert(stage);
                *most = stage.max(*most);
            }
        }
    }
}

#[test]
fn no_operator_says_more_than_a_spaces_admins_know() {
    let chosen = env::var("CRANNY_SEEDS").ok().map(|text| {
        let (first, end) = text.split_once("..").expect("seeds are given as in 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let fails = |seed: &u64| catch_unwind(|| simulate(*seed, play)).is_err();
    assert_eq!(Vec::from_iter(chosen.unwrap_or(SEEDS).filter(fails)), [0; 0], "these seeds fail");
}

async fn play(world: World) {
    let (mut rng, org) = (world.fork_rng(), Org::found(&world, &["ana", "bo", "dan", "eve"]).await);
    let second = Computer::new(&world, "second", "Omar").await;
    let operators = [
        (&org.operator, org.office.clone()),
        (&second, org.admit(&org.office, &second, "office", Role::Writer).await),
    ];
    let mut admins = [org.enrol("ana", "desk").await, org.enrol("bo", "desk").await];
    let targets = [org.enrol("dan", "laptop").await, org.enrol("eve", "laptop").await];
    let mut spaces = BTreeMap::new();
    for (at, name) in ["first", "second", "third"].into_iter().enumerate() {
        let (session, label) = org.attached(&admins[at % 2], name).await;
        if rng.random() {
            org.admit(&session, &admins[(at + 1) % 2], name, Role::Admin).await;
        }
        let mut tags = Vec::new();
        for target in targets.iter().filter(|_| at == 0 || rng.random_bool(0.7)) {
            org.admit(&session, target, name, Role::Writer).await;
            tags.push(target.tag);
        }
        spaces.insert(label, (session.space.id(), tags));
    }
    // Only their sponsors can have told of their last spaces.
    targets.iter().for_each(|it| it.machine.pause());
    let failure_chance = *[0.0, 0.01, 0.05].choose(&mut rng).unwrap();
    world.stores().iter().for_each(|store| store.tune(|it| it.failure_chance = failure_chance));

    let mut pursuits = Vec::new();
    for ((operator, office), (person, device)) in
        operators.iter().zip([("dan", None), ("eve", Some("laptop"))])
    {
        pursuits.push(
            patiently(&world, async || {
                operator.device().order_out(office, person, device, NOW).await
            })
            .await,
        );
    }
    let restored = world.store(rng.random_range(OFFICE_STORES));
    let (mut backup, mut truth) = (Some(restored.backup()), Truth::default());
    let sessions =
        |admins: &[Computer; 2]| Vec::from_iter(admins.iter().flat_map(Computer::sessions));
    for step in 0.. {
        let mut is_done = true;
        for (((operator, office), pursuit), target) in operators.iter().zip(&pursuits).zip(&targets)
        {
            let Ok(summary) = operator.device().pursue(office, pursuit, &|_| false).await else {
                is_done = false;
                continue;
            };
            truth.look(&sessions(&admins));
            for (label, (id, _)) in
                spaces.iter().filter(|(_, (_, tags))| tags.contains(&target.tag))
            {
                let said = summary
                    .spaces
                    .iter()
                    .find(|it| it.label == *label)
                    .expect("a space is left out");
                assert!(said.answer.stage <= truth.0[&(*id, target.tag)], "step {step}: {said:?}");
                is_done &= said.answer.stage == Stage::Done;
            }
        }
        if is_done {
            break;
        }
        assert!(step < 10 * STEPS, "the orders are never done");
        let admin = &mut admins[rng.random_range(0..2)];
        match rng.random_range(0..10) {
            _ if step >= STEPS => admin.machine.set_online(true),
            0 => admin.restart().await,
            1 => admin.machine.set_online(false),
            2 | 3 => admin.machine.set_online(true),
            4 => backup.take().into_iter().for_each(|it| restored.restore(it)),
            _ => {}
        }
        world.sleep(Duration::from_millis(rng.random_range(0..8000))).await;
    }
    targets.iter().for_each(|it| it.machine.resume());
    admins.iter().for_each(|it| it.machine.set_online(true));
    world.sleep(2 * MINUTE).await;
    assert!(targets.iter().all(|it| it.slots().is_empty()), "a target is still in");
}
