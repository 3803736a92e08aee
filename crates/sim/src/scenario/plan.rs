//! The shape of one run.
//!
//! Each seed switches on its own subset of the kinds of step. A few kinds at a high rate reach
//! states that all kinds together would crowd out.

use std::{fmt, sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};

use super::{errands::Errand, faults::Fault, lending::Lending, membership::Change, workload::Work};
use crate::{Setup, SimRng, StoreProfile, Threat};

/// One thing that happens.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    Work(Work),
    Membership(Change),
    Fault(Fault),
    Errand(Errand),
    Lending(Lending),
}

/// Each kind of honest step, the share of seeds that have it, and its weight in those.
const MENU: &[(Step, f64, u32)] = &[
    (Step::Work(Work::Write), 1.0, 24),
    (Step::Work(Work::WriteLarge), 0.05, 2),
    (Step::Work(Work::EditOld), 0.6, 6),
    (Step::Work(Work::Rename), 0.6, 4),
    (Step::Work(Work::Delete), 0.6, 4),
    (Step::Work(Work::Read), 1.0, 10),
    (Step::Work(Work::Sync), 0.6, 6),
    (Step::Work(Work::Compact), 0.5, 5),
    (Step::Work(Work::Repair), 0.3, 2),
    (Step::Membership(Change::Join), 0.6, 4),
    (Step::Membership(Change::Revoke), 0.7, 4),
    (Step::Membership(Change::RevokeMany), 0.2, 2),
    (Step::Membership(Change::RevokeOwn), 0.3, 3),
    (Step::Membership(Change::Recover), 0.1, 1),
    (Step::Membership(Change::SetRole), 0.25, 3),
    (Step::Membership(Change::AddStore), 0.15, 2),
    (Step::Membership(Change::RetireStore), 0.15, 2),
    (Step::Membership(Change::DestroyStore), 0.1, 2),
    (Step::Fault(Fault::Crash), 0.6, 6),
    (Step::Fault(Fault::Pause), 0.5, 5),
    (Step::Fault(Fault::Offline), 0.5, 4),
    (Step::Fault(Fault::ClockJump), 0.2, 2),
    (Step::Fault(Fault::RestoreDevice), 0.15, 4),
    (Step::Fault(Fault::Outage), 0.5, 4),
    (Step::Fault(Fault::Silence), 0.3, 3),
    (Step::Fault(Fault::LatePuts), 0.3, 3),
    (Step::Fault(Fault::Wipe), 0.2, 2),
    (Step::Fault(Fault::RollBack), 0.2, 4),
    (Step::Fault(Fault::Corrupt), 0.15, 2),
    (Step::Work(Work::Link), 0.2, 8),
    (Step::Errand(Errand::Restore), 0.25, 4),
    (Step::Errand(Errand::Rewind), 0.2, 3),
    (Step::Errand(Errand::Travel), 0.2, 5),
    (Step::Errand(Errand::Card), 0.2, 6),
];

/// What a thief adds. A vandal needs a device whose revocation was asked for.
const THIEF_MENU: &[(Step, f64, u32)] = &[
    (Step::Membership(Change::Revoke), 1.0, 1),
    (Step::Membership(Change::Theft), 0.5, 3),
    (Step::Membership(Change::Vandal), 0.5, 5),
    (Step::Membership(Change::Forgery), 0.6, 3),
    (Step::Errand(Errand::Undo), 0.3, 3),
];

/// What clones add.
const CLONES_MENU: &[(Step, f64, u32)] = &[(Step::Fault(Fault::CloneDevice), 1.0, 3)];

/// The share of seeds with enough devices for relays. Such a run costs as much as ten others.
const CROWDED_SHARE: f64 = 0.015;

/// The share of seeds with enough stores, and files large enough, for shards.
const SHARDED_SHARE: f64 = 0.02;

/// The weight of [`Work::WriteHuge`] in those.
const HUGE_WEIGHT: u32 = 4;

/// The weight of [`Fault::Evict`] in the runs that have it.
const EVICTION_WEIGHT: u32 = 2;

/// The weight of [`Fault::Proxy`] in the runs that have it.
const PROXY_WEIGHT: u32 = 8;

pub(super) struct Plan {
    pub setup: Setup,
    pub devices: usize,
    /// The most machines in the run. Each one costs every other requests.
    pub machines_max: usize,
    pub steps: usize,
    /// The number of paths that users write to. Few of them make conflicts likely.
    pub paths: usize,
    pub failure_chance: f64,
    /// The only store that ever loses data. No promise survives the loss of two copies in three.
    pub fragile_store: usize,
    /// How the stores for content only behave, if the run has any.
    pub drive: StoreProfile,
    pub gap: Duration,
    menu: Vec<(Step, u32)>,
}

impl Plan {
    pub fn draw(threat: Threat, dense: bool, rng: &mut SimRng) -> Self {
        let millis = Duration::from_millis;
        let latency = millis(one_of(rng, &[2, 20, 40, 120]));
        let (crowded, sharded) = (rng.random_bool(CROWDED_SHARE), rng.random_bool(SHARDED_SHARE));
        let stores =
            one_of(rng, if sharded { &[8, 8, 9, 12] } else { &[1, 2, 3, 3, 3, 3, 4, 5, 7] });
        // With the second devices that some members bring, a crowd starts near the 17 that need
        // relays, so that joins and revocations cross that line.
        let (devices, machines_max) = if crowded { (14..=17, 26) } else { (2..=5, 9) };
        let profile = StoreProfile {
            latency,
            latency_tail: latency * one_of(rng, &[2, 4, 8]),
            has_heavy_tail: false,
            staleness: millis(one_of(rng, &[0, 300, 1000, 3000])),
            stale_chance: one_of(rng, &[0.1, 0.5, 0.9, 1.0]),
            failure_chance: 0.0,
            lateness: millis(one_of(rng, &[500, 5000, 60_000])),
            content_only: false,
        };
        let history = Duration::from_secs(one_of(rng, &[0, 0, 20, 86_400]));
        let menus: &[_] = match threat {
            Threat::Faults => &[MENU],
            Threat::Thief => &[MENU, THIEF_MENU],
            Threat::Clones => &[MENU, CLONES_MENU],
            Threat::Both => &[MENU, THIEF_MENU, CLONES_MENU],
        };
        let menu = menus.iter().copied().flatten().map(|&(step, share, weight)| match dense {
            true if share < 1.0 => (step, share.sqrt(), 2 * weight),
            _ => (step, share, weight),
        });
        let menu = menu.filter(|(_, share, _)| rng.random_bool(*share));
        let huge = sharded.then_some((Step::Work(Work::WriteHuge), HUGE_WEIGHT));
        Self {
            menu: menu.map(|(step, _, weight)| (step, weight)).chain(huge).collect(),
            setup: Setup {
                stores,
                profile,
                history,
                threat: Some(threat),
                notices_copies: rng.random(),
                ..Setup::default()
            },
            devices: rng.random_range(devices),
            machines_max,
            steps: rng.random_range(20..80),
            paths: one_of(rng, &[2, 5, 12]),
            failure_chance: one_of(rng, &[0.0, 0.0, 0.01, 0.02, 0.1]),
            fragile_store: rng.random_range(0..stores),
            drive: StoreProfile::drive(),
            gap: millis(one_of(rng, &[300, 1000, 2000, 4000])),
        }
    }

    /// In a third of all runs, has the admins bundle after a few saves.
    pub fn draw_bundling(&mut self, seed: u64) {
        let (rng, adapt) = (&mut SimRng::seed_from_u64(!seed), self.setup.adapt.clone());
        if rng.random_ratio(1, 3) {
            let loose_max = one_of(rng, &[12, 20, 30]);
            self.setup.adapt = Arc::new(move |env| {
                env.loose_max = loose_max;
                adapt(env);
            });
        }
    }

    /// In one run of twenty, or `always`, gives the space stores for content only and files that go there.
    pub fn draw_drives(&mut self, seed: u64, always: bool) {
        let rng = &mut SimRng::seed_from_u64(seed.reverse_bits());
        if !rng.random_ratio(1, 20) && !always {
            return;
        }
        self.drive.staleness = Duration::from_secs(one_of(rng, &[5, 20, 60]));
        self.drive.stale_chance = one_of(rng, &[0.5, 1.0]);
        self.drive.lateness = self.setup.profile.lateness;
        self.setup.drives = vec![self.drive; one_of(rng, &[0, 1, 1, 2, 3, 3])];
        self.fragile_store = rng.random_range(0..self.setup.stores + self.setup.drives.len());
        let additions = if self.setup.drives.is_empty() { 5 } else { one_of(rng, &[0, 0, 2]) };
        self.menu.push((Step::Membership(Change::AddDrive), additions));
        self.menu.push((Step::Work(Work::WriteHuge), 2 * HUGE_WEIGHT));
    }

    /// Puts every second device in a browser. In half of all runs, those may clear their storage.
    pub fn draw_browsers(&mut self, seed: u64) {
        self.setup.browsers = true;
        self.setup.evictions = SimRng::seed_from_u64(seed.swap_bytes()).random();
        if self.setup.evictions {
            self.menu.push((Step::Fault(Fault::Evict), EVICTION_WEIGHT));
        }
    }

    pub fn add_proxies(&mut self) {
        self.menu.push((Step::Fault(Fault::Proxy), PROXY_WEIGHT));
    }

    /// Switches on a subset of one more menu.
    pub fn add_steps<'a>(
        &mut self,
        menu: impl Iterator<Item = &'a (Step, f64, u32)>,
        rng: &mut SimRng,
    ) {
        let drawn = menu.filter(|(_, share, _)| rng.random_bool(*share));
        self.menu.extend(drawn.map(|(step, _, weight)| (*step, *weight)));
    }

    pub fn draw_step(&self, rng: &mut SimRng) -> Step {
        self.menu.choose_weighted(rng, |(_, weight)| *weight).expect("every menu has writes").0
    }

    /// Draws the time to the next step. Some steps coincide, and some follow a quiet spell.
    pub fn draw_gap(&self, rng: &mut SimRng) -> Duration {
        match rng.random_range(0..50) {
            0 => Duration::from_secs(rng.random_range(20..60)),
            1..10 => Duration::ZERO,
            _ => self.gap.mul_f64(rng.random_range(0.0..2.0)),
        }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setup { stores, profile, history, drives, .. } = &self.setup;
        let failures = self.failure_chance;
        write!(
            f,
            "{stores} stores, {profile:?}, failures {failures}, history {history:?}, drives {drives:?}"
        )
    }
}

pub(super) fn one_of<T: Copy>(rng: &mut SimRng, options: &[T]) -> T {
    *options.choose(rng).expect("there is an option")
}
