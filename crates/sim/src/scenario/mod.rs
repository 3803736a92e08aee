//! Draws a whole run from one seed: sizes, workload, faults and attacks.

mod errands;
mod faults;
mod forgery;
mod lending;
mod membership;
mod naps;
mod plan;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use cranny_engine::Entry;
use cranny_format::{DeviceId, enrolment::Role};
pub use naps::{Naps, Operation};
use plan::{Plan, Step};
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    Adapt, Backup, Cluster, Excuse, MachineId, Node, SimRng, Snapshot, Threat, World, simulate,
    world::Finally,
};

/// What one run that kept every promise did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// A hash of every request and its timing. Equal seeds give equal ones.
    pub fingerprint: u64,
    /// The virtual time that passed.
    pub time: Duration,
    /// The requests that reached a store.
    pub requests: u64,
    /// The writes that were reported saved.
    pub saved: u64,
    /// The revocations that were reported done.
    pub done: u64,
    /// How often a revoked device's live keys were tried after its `done`.
    pub done_checks: u64,
    /// How many of those checks passed only by an excuse.
    pub done_checks_excused: u64,
    /// How often each excuse was granted.
    pub excuses: BTreeMap<Excuse, u64>,
    /// How often the engines took each uncommon path.
    pub rare: BTreeMap<&'static str, u64>,
}

/// How to run a seed.
#[derive(Clone, Default)]
pub struct Options {
    /// What the run is up against, in place of [`Threat::of_seed`].
    pub threat: Option<Threat>,
    /// Gives the space lenders, and a thief the wish to borrow.
    pub lenders: bool,
    /// The same, with bursts of small saves and limits so low that keepers bundle and move by routine.
    pub keepers: bool,
    /// Gives every space stores for content only, and not just a few.
    pub drives: bool,
    /// As [`crate::Setup::browsers`], with evictions in half of all runs.
    pub browsers: bool,
    /// Now and then has a proxy spoil a device's downloads: all of them, or those above some size.
    pub proxies: bool,
    /// Draws more kinds of step into each run, and the uncommon ones more often.
    pub dense: bool,
    /// Draws another kind of run, in which devices sleep across whole operations. It meets no threat,
    /// and has no lenders or drives.
    pub naps: Option<Naps>,
    /// Prints each step and each uncommon path to standard error.
    pub narrate: bool,
    /// As [`crate::Setup::adapt`].
    pub adapt: Option<Adapt>,
}

impl Options {
    /// What a seed's run is up against.
    pub fn threat_of(&self, seed: u64) -> Threat {
        self.naps.map(|_| Threat::Faults).or(self.threat).unwrap_or(Threat::of_seed(seed))
    }
}

/// Runs one seed to its end.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_seed(seed: u64, options: &Options) -> Summary {
    simulate(seed, async |world| {
        if let Some(naps) = options.naps {
            return summarise(&naps::run(&world, options, naps).await);
        }
        let mut rng = world.fork_rng();
        let mut plan = Plan::draw(options.threat_of(seed), options.dense, &mut rng);
        plan.setup.narrate = options.narrate;
        if options.browsers {
            plan.draw_browsers(seed);
        }
        if options.proxies {
            plan.add_proxies();
        }
        plan.setup.adapt = options.adapt.clone().unwrap_or(plan.setup.adapt);
        let has_lenders = options.lenders || options.keepers;
        if has_lenders {
            lending::draw_window(&mut plan.setup, &mut rng);
        }
        match options.keepers {
            true => lending::draw_routine(&mut plan, &mut rng),
            false => plan.draw_bundling(seed),
        }
        plan.draw_drives(seed, options.drives);
        let cluster = Cluster::create(&world, plan.setup.clone()).await;
        cluster.tell(format_args!("{plan}"));
        let _at_the_end = Finally(|| cluster.tell_records());
        let mut run = Run::new(cluster.clone(), plan, rng);
        run.populate().await;
        if has_lenders {
            run.open_vault(options.threat_of(seed)).await;
        }
        run.play().await;
        cluster.tell(format_args!("healing"));
        run.await_forgers().await;
        cluster.await_clones().await;
        let members = cluster.settle().await;
        if has_lenders && !members.is_empty() && run.rng.random_ratio(1, 4) {
            cluster.tell(format_args!("turning the vault off"));
            cluster.turn_vault_off(&members).await;
        }
        summarise(&cluster)
    })
}

/// A run in progress.
struct Run {
    cluster: Cluster,
    world: World,
    plan: Plan,
    rng: SimRng,
    /// What each user last opened, and may still edit long afterwards.
    opened: BTreeMap<MachineId, Entry>,
    snapshots: BTreeMap<MachineId, Snapshot>,
    /// A backup of [`Plan::fragile_store`].
    backup: Option<Backup>,
    /// The devices that a user has chosen to revoke. The request may not have been made yet.
    chosen: BTreeSet<DeviceId>,
    /// The devices that have set out on a journey, with the roles that they had.
    travellers: Vec<(Node, Role)>,
}

impl Run {
    fn new(cluster: Cluster, plan: Plan, rng: SimRng) -> Self {
        let world = cluster.world().clone();
        let (opened, snapshots, backup, chosen, travellers) = Default::default();
        Self { cluster, world, plan, rng, opened, snapshots, backup, chosen, travellers }
    }

    /// Enrols the first devices, before any fault.
    async fn populate(&mut self) {
        let founder = self.cluster.node(0);
        let roles = [Role::Admin, Role::Admin, Role::Writer, Role::Writer, Role::ReadOnly];
        let joins = (1..self.plan.devices).map(|_| {
            let role = *roles.choose(&mut self.rng).expect("there are roles");
            let (cluster, founder, pair) = (&self.cluster, &founder, self.rng.random_ratio(1, 4));
            async move {
                let node = cluster.join(founder, role).await;
                if pair {
                    cluster.join_mine(&node, role).await;
                }
            }
        });
        futures::future::join_all(joins.collect::<Vec<_>>()).await;
    }

    async fn play(&mut self) {
        for store in self.world.stores() {
            store.tune(|profile| profile.failure_chance = self.plan.failure_chance);
        }
        for _ in 0..self.plan.steps {
            let gap = self.plan.draw_gap(&mut self.rng);
            self.world.sleep(gap).await;
            let step = self.plan.draw_step(&mut self.rng);
            let done = match step {
                Step::Work(work) => self.work(work),
                Step::Membership(change) => self.change_membership(change),
                Step::Fault(fault) => self.inject(fault),
                Step::Errand(errand) => self.run_errand(errand),
                Step::Lending(step) => self.lend(step),
            };
            if let Some(detail) = done {
                self.cluster.tell(format_args!("{step:?}: {detail}"));
            }
        }
    }

    /// Picks a device that `fits`.
    fn pick(&mut self, fits: impl Fn(&Node) -> bool) -> Option<Node> {
        let nodes: Vec<_> = self.cluster.nodes().into_iter().filter(fits).collect();
        nodes.choose(&mut self.rng).cloned()
    }

    /// Picks a device at which a user can act, with at least this role.
    fn pick_ready(&mut self, role: Role) -> Option<Node> {
        self.pick(|node| is_ready(node, role))
    }

    /// Whether a thief can take a device unnoticed: nobody has chosen what its revocation spares.
    fn can_be_stolen(&self, node: &Node, role: Role) -> bool {
        is_ready(node, role) && !node.is_leaving() && !self.chosen.contains(&node.id())
    }

    /// Draws how long a fault lasts: mostly seconds, sometimes past every lease and drain, and
    /// sometimes until the world heals.
    fn draw_span(&mut self) -> Duration {
        let limit = [2.0, 8.0, 8.0, 30.0, 30.0, 120.0, 1e6].choose(&mut self.rng);
        Duration::from_secs_f64(self.rng.random_range(0.0..*limit.expect("there are limits")))
    }

    /// Does something after a while.
    fn later(&mut self, act: impl FnOnce() + Send + 'static) -> Duration {
        let (world, span) = (self.world.clone(), self.draw_span());
        self.world.spawn(async move {
            world.sleep(span).await;
            act();
        });
        span
    }

    /// Starts a user's act without waiting for it. The checkers judge its outcome.
    fn attempt<T>(&self, act: impl Future<Output = cranny_engine::Result<T>> + Send + 'static) {
        let cluster = self.cluster.clone();
        self.world.spawn(async move {
            if let Err(error) = act.await {
                cluster.tell(format_args!("  an attempt failed: {error}"));
            }
        });
    }
}

fn is_ready(node: &Node, role: Role) -> bool {
    node.machine().is_running() && node.try_space().is_some_and(|space| space.status().role >= role)
}

fn summarise(cluster: &Cluster) -> Summary {
    let (fingerprint, requests) = cluster.world().with_log(|log| {
        let mut hasher = DefaultHasher::new();
        for exchange in log {
            let request = exchange.request;
            (request.from, request.store, request.verb, request.name, exchange.at)
                .hash(&mut hasher);
        }
        (hasher.finish(), log.len() as u64)
    });
    let history = cluster.history();
    Summary {
        fingerprint,
        time: cluster.world().now(),
        requests,
        saved: history.saved.len() as u64,
        done: history.cases.values().filter(|case| case.done_at.is_some()).count() as u64,
        done_checks: history.done_checks,
        done_checks_excused: history.done_checks_excused,
        excuses: cluster.excuses_used(),
        rare: history.rare.clone(),
    }
}
