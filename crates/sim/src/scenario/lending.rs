//! Lenders, and thieves who borrow.

use std::{sync::Arc, time::Duration};

use cranny_format::enrolment::Role;
use rand::RngExt;

use super::{
    Run, is_ready,
    membership::Change,
    plan::{Plan, Step, one_of},
    workload::Work,
};
use crate::{Node, Setup, SimRng, Threat};

#[derive(Clone, Copy, Debug)]
pub(super) enum Lending {
    /// An admin becomes a lender, or changes the age from which it vaults.
    Start,
    Stop,
    /// A lender does all that is due, which takes old content out of others' reach.
    Tend,
    /// A thief borrows all that it can, before and after the revocation is asked for.
    Borrow,
    /// A writer makes many small saves in a row.
    Burst,
}

/// What lenders add to every run, as in the plan's own menus.
const MENU: &[(Step, f64, u32)] = &[
    (Step::Lending(Lending::Start), 0.4, 2),
    (Step::Lending(Lending::Stop), 0.2, 1),
    (Step::Lending(Lending::Tend), 0.7, 4),
    (Step::Work(Work::Read), 1.0, 10),
    (Step::Membership(Change::Revoke), 0.5, 2),
];

/// What they add for a thief.
const THIEF_MENU: &[(Step, f64, u32)] = &[(Step::Lending(Lending::Borrow), 0.8, 5)];

/// The most files that are in the vault before the first step.
const OLD_FILES_MAX: usize = 6;

/// The saves in a burst, and the paths that they share.
const BURST: std::ops::Range<usize> = 4..12;
const NOTES: usize = 30;

const ROUNDS_MAX: usize = 4;

/// Room for one or two of the workload's files.
const SMALL_WINDOW_BYTES: u64 = 2000;

/// Gives some spaces a window of loans that their small files can fill.
pub(super) fn draw_window(setup: &mut Setup, rng: &mut SimRng) {
    if rng.random_ratio(1, 3) {
        let adapt = setup.adapt.clone();
        setup.adapt = Arc::new(move |env| {
            env.loan_bytes = SMALL_WINDOW_BYTES;
            adapt(env);
        });
    }
}

/// Has keepers bundle after a few saves, in a run that is long enough for their routine moves.
pub(super) fn draw_routine(plan: &mut Plan, rng: &mut SimRng) {
    let (adapt, loose_max) = (plan.setup.adapt.clone(), one_of(rng, &[6, 10, 16]));
    plan.setup.adapt = Arc::new(move |env| {
        env.loose_max = loose_max;
        adapt(env);
    });
    plan.add_steps([(Step::Lending(Lending::Burst), 1.0, 8)].iter(), rng);
    plan.gap = Duration::from_secs(one_of(rng, &[3, 6, 10]));
}

impl Run {
    /// Adds the lenders' steps to the plan, and mostly begins with one or two lenders and a vault.
    pub(super) async fn open_vault(&mut self, threat: Threat) {
        let is_robbed = matches!(threat, Threat::Thief | Threat::Both);
        let menu = MENU.iter().chain(THIEF_MENU.iter().filter(|_| is_robbed));
        self.plan.add_steps(menu, &mut self.rng);
        let founder = self.cluster.node(0);
        for number in 0..self.rng.random_range(0..=OLD_FILES_MAX) {
            let (path, bytes) = (format!("desk/{number}.txt"), self.draw_bytes(false));
            founder.write(&path, bytes).await.expect("the stores are healthy");
        }
        for _ in 0..one_of(&mut self.rng, &[0, 1, 1, 1, 1, 2, 2, 2]) {
            let Some(admin) = self.pick_honest(Role::Admin) else { break };
            admin.lend(self.draw_age()).await.expect("an admin can lend on healthy stores");
            if self.rng.random_ratio(3, 4) {
                admin.tend_vault().await.expect("a lender can vault on healthy stores");
            }
        }
    }

    /// Starts a step, and describes it. `None` means that it does not apply just now.
    pub(super) fn lend(&mut self, step: Lending) -> Option<String> {
        let lends = |node: &Node| is_ready(node, Role::Admin) && node.vault().after.is_some();
        let node = match step {
            Lending::Start => self.pick_honest(Role::Admin)?,
            Lending::Stop | Lending::Tend => self.pick(lends)?,
            Lending::Borrow => return self.rob(),
            Lending::Burst => return self.burst(),
        };
        let (detail, after) = (node.to_string(), self.draw_age());
        self.attempt(async move {
            match step {
                Lending::Start => node.lend(after).await,
                Lending::Stop => node.resign().await,
                _ => node.tend_vault().await,
            }
        });
        Some(detail)
    }

    fn burst(&mut self) -> Option<String> {
        let node = self.pick_ready(Role::Writer)?;
        let files = Vec::from_iter((0..self.rng.random_range(BURST)).map(|_| {
            (format!("notes/{}.txt", self.rng.random_range(0..NOTES)), self.draw_bytes(false))
        }));
        let detail = format!("{node} saves {}", files.len());
        self.attempt(async move {
            for (path, bytes) in files {
                node.write(&path, bytes).await?;
            }
            Ok(())
        });
        Some(detail)
    }

    fn draw_age(&mut self) -> Duration {
        Duration::from_secs(one_of(&mut self.rng, &[0, 0, 0, 5, 30]))
    }

    fn rob(&mut self) -> Option<String> {
        let admin = self.pick_honest(Role::Admin)?;
        let stolen =
            self.pick_target(&admin).filter(|it| self.can_be_stolen(it, Role::ReadOnly))?;
        let is_robbed = |node: &Node| {
            let device = node.device();
            device.is_some_and(|id| {
                node.history().cases.get(&id).is_some_and(|it| it.stolen.is_some())
            })
        };
        let partner = self.pick(is_robbed).filter(|_| self.rng.random());
        let rounds = 0..self.rng.random_range(1..=ROUNDS_MAX);
        let shares = Vec::from_iter(rounds.map(|_| one_of(&mut self.rng, &[0.0, 0.5, 1.0])));
        let head_start = Duration::from_secs_f64(self.rng.random_range(0.0..8.0));
        let pooled = partner.as_ref().map(Node::to_string);
        let detail = format!("{stolen} {shares:?} with {pooled:?}; {admin} after {head_start:?}");
        stolen.mark_stolen();
        stolen.steal_keys();
        partner.inspect(|partner| stolen.pool_with(partner));
        if self.rng.random() {
            stolen.go_away();
        }
        let cluster = self.cluster.clone();
        cluster.history().forgers += 1;
        self.world.spawn(async move {
            let revoke = async {
                cluster.world().sleep(head_start).await;
                // If the admin fails, its user revokes the device once the world has healed.
                drop(admin.revoke_all(std::slice::from_ref(&stolen), Some(0)).await);
            };
            futures::join!(stolen.borrow(&shares), revoke);
            cluster.history().forgers -= 1;
        });
        Some(detail)
    }
}
