//! Which excuse, if any, covers an object that is still served when it should be gone.

use std::time::Duration;

use cranny_crack::{Kind, Served};
use cranny_engine::Traffic;
use cranny_format::{DeviceId, Name};

use super::{
    Excuse::{self, *},
    harm::NEVER,
    revocation::may_have_pickup_back,
};
use crate::{
    Exchange, Mark, Node, SimStore, Verb, World,
    cluster::history::History,
    records::{Claim, Records},
};

/// The longest epoch lease in these runs. A device may act on a look for grants that is this old.
const EPOCH_LEASE_MAX: Duration = Duration::from_secs(8);

/// When an object is looked for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Moment {
    /// A device has just said that it is gone.
    Reported,
    /// A device has just destroyed its own pickups.
    Leaving,
    /// The world has healed, every store is swept, and all work has finished.
    End,
}

/// Finds the excuse for a copy that `node` said was out of reach of `target`, a device or a link.
pub(super) fn excuse_for(
    node: &Node,
    target: DeviceId,
    served: &Served,
    moment: Moment,
) -> Option<Excuse> {
    let world = node.world();
    let store = world.store(world.resolve(&served.store)?);
    let marks = world.with_ledger(|ledger| ledger.of(served.name).to_vec());
    let on_store = |mark: &&Mark| mark.request.store == store.index();
    let put = marks.iter().filter(on_store).rfind(|mark| mark.request.verb == Verb::Put)?;
    let history = node.history();
    let is_deletion =
        |it: &&Mark| it.request.verb == Verb::Delete && !history.is_thief(it.request.from);
    let deletions = marks.iter().filter(on_store).filter(is_deletion).map(|it| it.at).collect();
    let copy = Leftover { world, target, served, moment, store, marks: &marks, put, deletions };
    // A reader copies what it finds on one store to the others.
    let origin =
        marks.iter().find(|it| it.record.is_some() && it.record == put.record).unwrap_or(put);
    if history.is_thief(put.request.from) || history.is_thief(origin.request.from) {
        Some(ThiefTouched)
    } else if copy.was_on_its_way(&history) || copy.outlived_its_key(&history) {
        Some(PutOnItsWay)
    } else if copy.is_from_a_backup() {
        // A sweep finds only what is on record.
        let is_unswept = (moment != Moment::End).then_some(BackupBroughtBack);
        is_unswept.or_else(|| copy.is_unrecorded(node, &history))
    } else if copy.was_deleted() {
        None
    } else {
        (copy.is_unrecorded(node, &history))
            .or_else(|| copy.is_by_a_device_let_back_in(&history))
            .or_else(|| copy.is_called_moved(node, &history))
            .or_else(|| copy.is_by_the_revoked(&history))
    }
}

/// Every put and delete of a name.
pub(super) fn tell_writes(world: &World, name: Name) -> String {
    let tell = |Mark { request: it, at, .. }: &Mark| {
        format!(
            "{:?} by node {} on {} from {:.3?} to {at:.3?}",
            it.verb, it.from, it.store, it.sent_at
        )
    };
    world.with_ledger(|ledger| Vec::from_iter(ledger.of(name).iter().map(tell)).join(", "))
}

/// One copy on one store.
struct Leftover<'a> {
    world: &'a World,
    target: DeviceId,
    served: &'a Served,
    moment: Moment,
    store: SimStore,
    /// What was written to its name on any store.
    marks: &'a [Mark],
    /// The last put on this store.
    put: &'a Mark,
    /// When honest machines deleted it there.
    deletions: Vec<Duration>,
}

impl Leftover<'_> {
    fn was_on_its_way(&self, history: &History) -> bool {
        let (sent_at, at, profile) = (self.put.request.sent_at, self.put.at, self.store.profile());
        let case = history.cases.get(&self.target);
        let done_at = case.and_then(|case| case.done_at).unwrap_or(NEVER);
        // A move deletes each log only as far as its closing saw, and no epoch that it has not heard of.
        let is_unknown = match self.served.kind {
            Kind::Log => history.cases.values().any(|it| it.asked_at.is_some_and(|it| it < at)),
            // The revocation is taken up again, so a commit must be gone in the end.
            Kind::Commit => {
                self.moment != Moment::End && done_at < at + profile.staleness + EPOCH_LEASE_MAX
            }
            _ => false,
        };
        at - sent_at > profile.latency_tail
            && !self.was_deleted()
            && (self.deletions.iter().any(|deleted_at| (sent_at..=at).contains(deleted_at))
                || is_unknown && sent_at < done_at
                || self.crossed_the_last_look(history, done_at))
    }

    /// Whether the put was on its way for the last look at its name before `done`. A move deletes no reserved
    /// name that it finds empty.
    fn crossed_the_last_look(&self, history: &History, done_at: Duration) -> bool {
        let put = &self.put.request;
        let is_look = |it: &&Exchange| {
            let look = &it.request;
            (look.verb, look.name, look.store) == (Verb::Get, put.name, put.store)
                && look.traffic == Traffic::Move
                && it.at <= done_at
                && !history.is_thief(look.from)
        };
        let last = self.world.with_log(|log| log.iter().rfind(is_look).map(|it| it.at));
        last.is_some_and(|at| (put.sent_at..self.put.at).contains(&at))
    }

    /// Whether every store went back while a record's put was on its way, to before an epoch that no other follows.
    /// The stores then hold nothing from which its key could be found.
    fn outlived_its_key(&self, history: &History) -> bool {
        let flight = self.put.request.sent_at..=self.put.at;
        let went_back =
            |store: &SimStore| store.damage().restored_at.is_some_and(|at| flight.contains(&at));
        let (stores, name) = (self.world.stores(), self.served.name);
        if !stores.iter().all(went_back) {
            return false;
        }
        let records = self.world.with_ledger(|ledger| Records::read(ledger, &history.sources()));
        records.rotations.iter().any(|epoch| {
            let is_entry = records.entries.iter().any(|it| (it.name, it.epoch) == (name, epoch.id));
            (is_entry || epoch.is_fixture(name))
                && (name == epoch.commit || stores.iter().all(|it| it.peek(epoch.commit).is_none()))
                && !records.rotations.iter().any(|later| records.follows(later.id, epoch.id))
        })
    }

    fn is_from_a_backup(&self) -> bool {
        let restored_at = self.store.damage().restored_at;
        let writes = self.marks.iter().filter(|mark| mark.request.store == self.store.index());
        writes.into_iter().any(|mark| mark.at > self.put.at && Some(mark.at) <= restored_at)
    }

    /// Whether a deletion has followed the put, and must show by now.
    fn was_deleted(&self) -> bool {
        let staleness = self.store.profile().staleness;
        self.deletions.iter().any(|at| *at > self.put.at && *at + staleness < self.world.now())
    }

    /// Nobody knows to delete an object whose only record a thief or a twin has erased. An author that
    /// still has the record deletes the object when it next runs.
    fn is_unrecorded(&self, node: &Node, history: &History) -> Option<Excuse> {
        let (harm, name) = (history.harm(self.world), self.served.name);
        let hidden = match self.served.kind {
            Kind::Share => {
                let from = self.put.request.from;
                let is_twins = self.moment == Moment::Leaving
                    && from != node.machine().id()
                    && history.cloned_at.get(&self.target).is_some_and(|at| *at < self.put.at);
                is_twins.then_some(TwinUnaware)
            }
            Kind::Link => {
                let id = history.link_names.get(&name);
                let is_it =
                    |it: &Claim| matches!(it, Claim::Link(link) if id.is_none_or(|id| id == link));
                let excuse = harm.claim(|_, claim| is_it(claim)).map(|hidden| hidden.excuse);
                excuse.filter(|it| *it != TwinOverwrote)
            }
            _ => harm.unrecorded(name).and_then(|(hidden, author)| {
                let stays = hidden.with_archive || history.may_forget(author);
                (self.moment != Moment::End || stays).then_some(hidden.excuse)
            }),
        };
        hidden.or_else(|| harm.in_lost_epoch(name))
    }

    /// A device that is cut off runs again if its shares come back, and writes where nobody reads.
    fn is_by_a_device_let_back_in(&self, history: &History) -> Option<Excuse> {
        let device = *history.devices.get(&self.put.request.from)?;
        history.cases.get(&device)?.cut_off_at.filter(|at| *at < self.put.request.sent_at)?;
        may_have_pickup_back(self.world, history, device)
    }

    /// Another stolen device has said that its epoch is moved, and `node` has not heard that it is
    /// lost. Its keys open the same, and its own revocation must look.
    fn is_called_moved(&self, node: &Node, history: &History) -> Option<Excuse> {
        let (harm, listed) = (history.harm(self.world), node.try_space()?.devices());
        let mut lies = history.false_moves.iter().filter(|(liar, signer, _)| {
            *liar != self.target
                && history.cases[liar].done_at.is_none()
                && !listed.iter().any(|it| it.id == *signer && it.revoked)
        });
        lies.any(|(.., below)| harm.lies_below(self.served.name, *below)).then_some(SignedInRole)
    }

    fn is_by_the_revoked(&self, history: &History) -> Option<Excuse> {
        let mut puts = self.marks.iter().filter(|mark| mark.request.verb == Verb::Put);
        let is_disowned = |put: &Mark| {
            history
                .devices
                .get(&put.request.from)
                .is_some_and(|id| history.is_disowned(*id, put.at))
        };
        puts.any(is_disowned).then_some(PutByTheRevoked)
    }
}
