//! What one seed draws. Ana has a desk, a laptop and a phone, and is in a space of her editor's.
//! Spaces are made and faults strike, and at some point the laptop is stolen and revoked.

use std::{collections::BTreeSet, env, time::Duration};

use cranny_format::SpaceId;
use cranny_sim::{SimRng, StoreProfile, World, simulate};
use rand::{RngExt, seq::IndexedRandom};
use tokio::time::timeout;

use crate::{checks, computer::Computer};

const STEPS: usize = 12;
/// Offers are collected every five minutes, and one may have to pass through a third device.
const SETTLE_TIME: Duration = Duration::from_secs(1200);
/// How long a thief waits for a pairing that the revocation may have overtaken.
const THIEF_PATIENCE: Duration = Duration::from_secs(30);

pub struct Story {
    world: World,
    rng: SimRng,
    pub editor: Computer,
    pub desk: Computer,
    pub laptop: Computer,
    pub phone: Computer,
    /// The device that the thief pairs with the laptop.
    pub accomplice: Computer,
    /// Whether the phone was paired with the desk, and not with the laptop.
    pub phone_knows_desk: bool,
    /// When the laptop was stolen, in seconds from 1970.
    pub since: u64,
    /// The spaces that the desk was in when Ana revoked the laptop there.
    pub covered: BTreeSet<SpaceId>,
}

/// Runs one seed, and returns when each request reached its store.
pub fn run(seed: u64) -> Vec<Duration> {
    simulate(seed, async |world| {
        let mut story = Story::begin(&world).await;
        story.play(STEPS / 2).await;
        story.lose_laptop().await;
        story.play(STEPS / 2).await;
        story.heal();
        world.sleep(SETTLE_TIME / 2).await;
        story.disown_thiefs_invites();
        world.sleep(SETTLE_TIME / 2).await;
        assert_eq!(checks::unfinished(&story), None, "seed {seed}");
        world.with_log(|log| log.iter().map(|exchange| exchange.at).collect())
    })
}

impl Story {
    async fn begin(world: &World) -> Self {
        let mut rng = world.fork_rng();
        let staleness = Duration::from_millis(*[0, 1000, 3000].choose(&mut rng).unwrap());
        for _ in 0..3 {
            world.add_store(StoreProfile { staleness, ..StoreProfile::default() });
        }
        let editor = Computer::new(world, "editor", "Ed").await;
        let ana = async |name| Computer::new(world, name, "Ana").await;
        let (desk, laptop, phone) = (ana("desk").await, ana("laptop").await, ana("phone").await);
        desk.join(&editor.create("newsroom").await.unwrap(), "newsroom").await.unwrap();
        desk.create("notes").await.unwrap();
        desk.pair(&laptop).await.unwrap();
        let phone_knows_desk = rng.random();
        world.sleep(Duration::from_secs(10)).await;
        if phone_knows_desk { &desk } else { &laptop }.pair(&phone).await.unwrap();
        let failure_chance = *[0.0, 0.01, 0.05].choose(&mut rng).unwrap();
        world.stores().iter().for_each(|store| store.tune(|it| it.failure_chance = failure_chance));
        let (world, accomplice, covered) = (world.clone(), ana("spare").await, BTreeSet::new());
        Self {
            world,
            rng,
            editor,
            desk,
            laptop,
            phone,
            accomplice,
            phone_knows_desk,
            since: 0,
            covered,
        }
    }

    async fn play(&mut self, steps: usize) {
        for _ in 0..steps {
            self.pause().await;
            let (kind, span) = (self.rng.random_range(0..5), self.draw_span());
            let computer = match self.rng.random_range(0..3) {
                0 => &mut self.desk,
                1 => &mut self.laptop,
                _ => &mut self.phone,
            };
            let (name, world) = (computer.name, self.world.clone());
            let what = match kind {
                0 | 1 => {
                    let made =
                        computer.create(&format!("space-{}", self.rng.random::<u32>())).await;
                    format!("{name} creates {:?}", made.map(|session| session.space.id()))
                }
                2 => {
                    computer.restart().await;
                    format!("{name} is killed")
                }
                3 => {
                    let machine = computer.machine.clone();
                    machine.set_online(false);
                    self.world.spawn(async move {
                        world.sleep(span).await;
                        machine.set_online(true);
                    });
                    format!("{name} is offline for {span:?}")
                }
                _ => {
                    let store = world.store(self.rng.random_range(0..3));
                    store.stop();
                    self.world.spawn(async move {
                        world.sleep(span).await;
                        store.start();
                    });
                    format!("a store is out for {span:?}")
                }
            };
            self.tell(&what);
        }
    }

    async fn lose_laptop(&mut self) {
        // Whatever was enrolled before this second stays.
        self.world.sleep(Duration::from_secs(60)).await;
        self.since = self.world.wall();
        if self.rng.random() {
            let paired = timeout(THIEF_PATIENCE, self.laptop.pair(&self.accomplice)).await;
            self.tell(&format!("the thief pairs a device: {paired:?}"));
        }
        self.pause().await;
        let slots = self.desk.slots().into_iter().filter(|slot| slot.is_in_use());
        self.covered = slots.filter_map(|slot| slot.space()).collect();
        self.desk.revoke(&self.laptop, self.since);
        self.tell(&format!("the desk revokes the laptop in {:?}", self.covered));
    }

    /// A pairing that the revocation overtook leaves an invite that `revoke` names. Ana knows of none.
    fn disown_thiefs_invites(&self) {
        for session in self.desk.sessions() {
            let invites = session.space.unused_invites().unwrap().into_iter();
            for invite in invites.filter(|it| it.only == Some(self.accomplice.tag)) {
                assert!(session.do_without(&[invite.by], &invite.id.to_string(), None).unwrap());
            }
        }
    }

    fn heal(&self) {
        for store in self.world.stores() {
            store.tune(|profile| profile.failure_chance = 0.0);
            store.start();
        }
        for computer in [&self.desk, &self.laptop, &self.phone] {
            computer.machine.set_online(true);
        }
        self.tell("healing");
    }

    async fn pause(&mut self) {
        let span = self.draw_span();
        self.world.sleep(span).await;
    }

    /// Mostly seconds, and sometimes long enough for offers to be collected.
    fn draw_span(&mut self) -> Duration {
        let limit = *[1.0, 10.0, 10.0, 60.0, 400.0].choose(&mut self.rng).unwrap();
        Duration::from_secs_f64(self.rng.random_range(0.0..limit))
    }

    fn tell(&self, what: &str) {
        if env::var_os("NARRATE").is_some() {
            eprintln!("{:9.3} {what}", self.world.now().as_secs_f64());
        }
    }
}
