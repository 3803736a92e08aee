//! Puts the hellos and reports of a made-up fleet, for `tests/benchmarks/fleet-sweep.py`.
//!
//! It reads one person's code from each line of standard input. Each person gets two devices, and each
//! thirty devices share three spaces, with four admins between them.

use std::{io::stdin, sync::Arc};

use cranny_device::SystemRuntime;
use cranny_format::{
    DeviceTag, Hash, Signed,
    keys::{DeviceKeys, Secret},
};
use cranny_org::{
    Account, Admin, Code, Enrolment, Health, Listed, Member, Part, Report, Roll, Root, Word, World,
};
use futures::{StreamExt, stream};

const PEOPLE_A_TEAM: usize = 15;
const ADMINS_A_TEAM: usize = 4;
const SPACES_A_TEAM: usize = 3;
const TEAMS_AT_ONCE: usize = 512;

fn main() {
    let codes = Vec::from_iter(stdin().lines().map(|line| line.unwrap().parse::<Code>().unwrap()));
    tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap().block_on(async {
        let connector = Arc::new(cranny_store::Connector::new());
        let world = World { runtime: Arc::new(SystemRuntime::new()), connector };
        let teams =
            codes.chunks(PEOPLE_A_TEAM).map(|it| tokio::spawn(team(it.to_vec(), world.clone())));
        stream::iter(teams).buffer_unordered(TEAMS_AT_ONCE).for_each(async |it| it.unwrap()).await;
    });
}

async fn team(codes: Vec<Code>, world: World) {
    let (mut rng, org, time) = (world.runtime.rng(), codes[0].org(), world.now());
    let members = Vec::from_iter(codes.iter().chain(&codes).map(|code| {
        let (secret, tag) = (Secret::random(&mut rng), DeviceTag::random(&mut rng));
        Member::new(Enrolment { code: code.clone(), secret, tag }, &world).unwrap()
    }));
    let mut parts = vec![Vec::new(); members.len()];
    for _ in 0..SPACES_A_TEAM {
        let keys =
            Vec::from_iter(members.iter().map(|_| DeviceKeys::new(Secret::random(&mut rng))));
        let all = Vec::from_iter(members.iter().zip(&keys).map(|(member, keys)| Listed {
            id: keys.id(),
            tag: member.enrolment.tag,
            person: Some(member.badge.person),
            is_admitted: true,
        }));
        let root = Root { org, admin: keys[0].id(), salt: Hash::random(&mut rng) };
        let (label, admins) = (root.label(), &all[..ADMINS_A_TEAM.min(all.len())]);
        let roll = Roll {
            root,
            admins: admins.iter().map(|&entry| Admin { entry, is_out: false }).collect(),
        };
        let (devices, answers) = (all.len() as u32, Default::default());
        let account = Account {
            label,
            devices,
            admins: admins.len() as u32,
            unnamed: 0,
            detached_at: None,
            answers,
        };
        for (at, keys) in keys.iter().enumerate() {
            let word = (at < admins.len()).then(|| Word {
                signer: keys.identity(),
                roll: Signed::new(&roll, org, keys),
                account: Signed::new(&account, org, keys),
            });
            let entries = if word.is_some() { all.clone() } else { [admins, &[all[at]]].concat() };
            parts[at].push(Part { label, time, entries, word });
        }
    }
    for (at, (member, parts)) in members.iter().zip(parts).enumerate() {
        let health = Health { release: "0.4.0".into(), is_running: true, ..Health::default() };
        member.say_hello(if at < codes.len() { "laptop" } else { "phone" }).await.unwrap();
        member.report(&Report { count: 1, time, health, parts }).await.unwrap();
    }
}
