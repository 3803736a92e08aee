//! A thief who signs with a stolen device's keys, before and after its revocation is asked for.

use std::time::Duration;

use cranny_format::enrolment::Role;
use rand::RngExt;

use super::{Run, plan::one_of};
use crate::Trick::{self, *};

const TRICKS_MAX: usize = 6;

/// What each thief draws from. An admin also rotates, half of the time.
const TRICKS: [Trick; 11] = [
    AddFact,
    AddFact,
    AddFact,
    ChangeManifest,
    ChangeManifest,
    ChangeManifest,
    Replay,
    Backdate,
    Enrol,
    Enrol,
    Rotate,
];

/// Long enough for the epochs before a demotion to be closed.
const DEMOTION_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
enum Act {
    /// An admin takes some of the device's rights away.
    Demote(Role),
    Forge(Trick),
    /// The theft is noticed.
    Revoke,
}

impl Run {
    /// Steals a device, and starts the thief's story. `None` means that it does not apply just now.
    pub(super) fn forge(&mut self) -> Option<String> {
        let admin = self.pick_honest(Role::Admin)?;
        let stolen =
            self.pick_target(&admin).filter(|it| self.can_be_stolen(it, Role::ReadOnly))?;
        let acts = self.draw_acts(stolen.space().status().role);
        let detail = format!("{stolen}, with {admin} as its admin: {acts:?}");
        stolen.mark_stolen();
        stolen.steal_keys();
        stolen.go_away();
        let cluster = self.cluster.clone();
        cluster.history().forgers += 1;
        self.world.spawn(async move {
            for (act, pause) in acts {
                // If the admin fails, its user revokes the device once the world has healed.
                match act {
                    Act::Demote(role) => {
                        drop(admin.call(async |space| space.set_role(stolen.id(), role)).await);
                    }
                    Act::Forge(trick) => drop(stolen.forge(trick).await),
                    Act::Revoke => {
                        drop(admin.revoke_all(std::slice::from_ref(&stolen), Some(0)).await);
                    }
                }
                cluster.world().sleep(pause).await;
            }
            cluster.history().forgers -= 1;
        });
        Some(detail)
    }

    /// Heals the world, and lets thieves finish.
    pub(super) async fn await_forgers(&self) {
        self.cluster.heal();
        while self.cluster.history().forgers > 0 {
            self.world.sleep(Duration::from_secs(1)).await;
        }
    }

    /// Draws a story, with the pause after each act.
    fn draw_acts(&mut self, role: Role) -> Vec<(Act, Duration)> {
        let rng = &mut self.rng;
        let demotion = (role > Role::ReadOnly && rng.random_ratio(1, 4))
            .then(|| one_of(rng, &[Role::ReadOnly, Role::Writer]))
            .filter(|lesser| *lesser < role);
        let mut acts = Vec::new();
        for _ in 0..rng.random_range(1..=TRICKS_MAX) {
            let likely = if demotion.is_some() {
                Some(Backdate)
            } else {
                (role == Role::Admin).then_some(Rotate)
            };
            acts.push(Act::Forge(likely.filter(|_| rng.random()).unwrap_or(one_of(rng, &TRICKS))));
        }
        let noticed = if rng.random() { acts.len() } else { rng.random_range(0..acts.len()) };
        acts.insert(noticed, Act::Revoke);
        let mut pause = || Duration::from_millis(one_of(rng, &[0, 300, 1000, 2000, 4000, 15_000]));
        let acts = acts.into_iter().map(|act| (act, pause()));
        demotion.map(|role| (Act::Demote(role), DEMOTION_TIME)).into_iter().chain(acts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::{TRICKS, Trick};

    #[test]
    fn thieves_draw_from_every_trick() {
        assert!(Trick::ALL.iter().all(|trick| TRICKS.contains(trick)));
    }
}
