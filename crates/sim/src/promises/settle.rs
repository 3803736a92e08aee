//! Ends every fault, lets users do what the manual tells them to, and makes the final checks.

use std::time::Duration;

use tokio::time::timeout;

use super::{
    Excuse, delivery, demand, judge,
    leftovers::Moment,
    limits::{may_be_beyond_repair, may_be_unenrolled},
    retention, revocation,
    users::sweep,
    views,
};
use crate::{Cluster, Node};

/// How long a healthy world gets to finish everything.
pub(super) const SETTLE_TIME_MAX: Duration = Duration::from_secs(1200);

/// How often the users look at their devices meanwhile.
const LOOK_EVERY: Duration = Duration::from_secs(2);

impl Cluster {
    /// Heals the world, waits for all work to finish, and checks every promise one last time.
    ///
    /// Returns the devices that are still in the space.
    pub async fn settle(&self) -> Vec<Node> {
        self.heal();
        self.history().clones_are_lost = true;
        let deadline = self.world().now() + SETTLE_TIME_MAX;
        let mut swept = false;
        let members = loop {
            self.world().sleep(LOOK_EVERY).await;
            if self.setup().evictions {
                self.keep_browsers_storage();
            }
            match self.attend().await {
                Ok(members) if !swept && self.needs_sweep() => {
                    swept = sweep(&members).await;
                    demand!(Progress, swept || self.world().now() < deadline, "no repair finishes");
                }
                // Equal heads can hide the two sides of a fork, which take a while to be exchanged.
                // A restored device can also be alone with a write of its own that is still stale.
                Ok(members)
                    if views::agree(&members) && members.iter().all(delivery::has_all)
                        || self.world().now() >= deadline =>
                {
                    break members;
                }
                Ok(_) => {}
                Err(why) if self.world().now() >= deadline => {
                    judge!(Progress, self.node(0), false, may_be_beyond_repair(self), "{why}");
                    self.check_what_is_left().await;
                    return Vec::new();
                }
                Err(_) => {
                    if self.world().now() + SETTLE_TIME_MAX / 2 >= deadline {
                        self.heed_lone_call_for_kit();
                    }
                }
            }
        };
        views::check_converged(&members);
        members.iter().for_each(delivery::check_none_lost);
        let witness = members.last().expect("an admin is a member");
        let ghosts = self.history().ghosts.clone();
        for ghost in ghosts {
            let excuse = may_be_unenrolled(self.world(), &self.history(), ghost);
            judge!(Views, witness, false, excuse, "no admin knows of {ghost:?}");
        }
        if !self.history().strikes.is_empty() {
            // What a vandal hid from the move is deleted just after its record has been carried.
            self.world().sleep(LOOK_EVERY + self.setup().profile.staleness).await;
        }
        self.check_revocations(witness, Moment::End);
        self.check_reads(witness).await;
        super::links::check_settled(self, witness).await;
        members
    }

    /// Ends every outage, pause and rule, and restarts what crashed.
    pub fn heal(&self) {
        self.world().release_all();
        for store in self.world().stores() {
            store.tune(|profile| profile.failure_chance = 0.0);
            store.start();
        }
        for node in self.nodes() {
            // One that counts as away may still be destroying its pickups.
            node.machine().resume();
            node.machine().set_online(true);
            let is_stopped = !node.machine().is_running() || !node.state().tended;
            if is_stopped && !node.state().away {
                node.start();
            }
        }
    }

    /// Has each browser promise to keep its storage, as the user of one that is the last admin is told to.
    fn keep_browsers_storage(&self) {
        for node in self.nodes().iter().filter(|it| it.machine().may_be_evicted()) {
            node.machine().use_browser(crate::Browser { is_persistent: true });
        }
    }

    fn needs_sweep(&self) -> bool {
        self.world().stores().iter().any(|store| store.damage().lost_at.is_some())
    }

    /// Makes the final checks in a space that a thief has left beyond repair. Its devices cannot
    /// converge, so each is held to them alone, and no admin sweeps a restored store.
    async fn check_what_is_left(&self) {
        self.history().is_beyond_repair = true;
        self.history().count("a thief outlasted every admin");
        self.check_revocations(&self.node(0), Moment::Reported);
        for node in self.nodes().iter().filter(|it| it.try_space().is_some() && !it.is_leaving()) {
            views::check_versions(node, &node.space());
            delivery::check_none_lost(node);
            self.check_reads(node).await;
        }
    }

    async fn check_reads(&self, witness: &Node) {
        let opened = retention::check_everything_opens(witness, self.setup().history);
        let finished = timeout(SETTLE_TIME_MAX, opened).await.is_ok();
        // A read that misses waits for the move, which waits for an admin.
        let excuse = self.history().is_beyond_repair.then_some(Excuse::ErasedRecord);
        judge!(Progress, witness, finished, excuse, "{witness} cannot read in a healthy world");
    }

    fn check_revocations(&self, witness: &Node, moment: Moment) {
        self.nodes().iter().for_each(revocation::check_client_fetched_nothing);
        let done: Vec<_> = (self.history().cases.iter())
            .filter_map(|(device, case)| case.done_at.map(|_| *device))
            .collect();
        for device in done {
            revocation::check_disk_opens_nothing(witness, device, moment);
            revocation::check_keys_open_nothing(witness, device, moment, true);
        }
    }
}
