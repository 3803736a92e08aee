//! Whose answer counts, and what a space's state therefore is. Nothing here touches a store.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DeviceId, DeviceTag};
use cranny_revocation::verdict::Stage;

use crate::{Admin, Answer, PersonId, Why};

/// One admin's roll, as the office has it.
#[derive(Clone, Debug)]
pub(crate) struct Vouching {
    pub signer: DeviceId,
    /// The device whose report it came in.
    pub carrier: (PersonId, DeviceTag),
    /// When an operator first saw it.
    pub at: u64,
    pub admins: Vec<Admin>,
}

/// All that is known of one space's admins.
pub(crate) struct Case<'a> {
    /// The admin that attached it.
    pub root: DeviceId,
    pub rolls: Vec<&'a Vouching>,
    /// Since when some order distrusts a device.
    pub lost_since: &'a dyn Fn(Option<PersonId>, DeviceTag) -> Option<u64>,
    /// The entries that any report has tied to the order in hand, with its `since`.
    pub targets: BTreeMap<DeviceId, u64>,
}

/// What follows from a [`Case`].
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Trust {
    /// The admins whose word counts.
    pub counted: BTreeSet<DeviceId>,
    /// The others that may be true admins, and are neither ordered out nor cut off.
    pub doubtful: BTreeSet<DeviceId>,
}

impl Case<'_> {
    /// A word counts from the attaching admin, or from one that a counted admin has listed. A lost admin's
    /// lists count only from before it was lost.
    pub fn trust(&self) -> Trust {
        let known = self.reach(|_, _| true);
        let lost = self.lost(&known);
        let is_timely = |roll: &Vouching| lost.get(&roll.signer).is_none_or(|it| roll.at <= *it);
        let timely = self.reach(|roll, _| is_timely(roll));
        let sound = self.rolls.iter().filter(|it| timely.contains(&it.signer) && is_timely(it));
        let mut accusers = BTreeMap::<DeviceId, Vec<&Vouching>>::new();
        for roll in sound {
            for admin in roll.admins.iter().filter(|it| it.is_out) {
                accusers.entry(admin.entry.id).or_default().push(roll);
            }
        }
        // Whoever knows that an admin is out also knows all whom it has truly made admins.
        let is_unrefuted = |roll: &Vouching, listed: DeviceId| {
            let mut accusers = accusers.get(&roll.signer).into_iter().flatten();
            accusers.all(|it| it.admins.iter().any(|admin| admin.entry.id == listed))
        };
        let vouched = self.reach(|roll, listed| is_timely(roll) && is_unrefuted(roll, listed));
        let stays = |id: &DeviceId| !lost.contains_key(id) && !accusers.contains_key(id);
        let (counted, doubtful) =
            known.into_iter().filter(stays).partition(|it| vouched.contains(it));
        Trust { counted, doubtful }
    }

    /// Since when each admin is distrusted. A thief can sign as any device that he likes, so all that is
    /// said of an admin counts against it, unless a lost one says it too late.
    fn lost(&self, known: &BTreeSet<DeviceId>) -> BTreeMap<DeviceId, u64> {
        fn note(lost: &mut BTreeMap<DeviceId, u64>, id: DeviceId, since: Option<u64>) {
            if let Some(since) = since {
                lost.entry(id).and_modify(|it| *it = since.min(*it)).or_insert(since);
            }
        }
        let rolls = || self.rolls.iter().filter(|it| known.contains(&it.signer));
        let mut first = self.targets.clone();
        for roll in rolls() {
            note(&mut first, roll.signer, (self.lost_since)(Some(roll.carrier.0), roll.carrier.1));
        }
        let mut lost = first.clone();
        for roll in rolls().filter(|it| first.get(&it.signer).is_none_or(|since| it.at <= *since)) {
            for Admin { entry, .. } in &roll.admins {
                note(&mut lost, entry.id, (self.lost_since)(entry.person, entry.tag));
            }
        }
        lost
    }

    /// The root, and all that it leads to through the listings that hold.
    fn reach(&self, holds: impl Fn(&Vouching, DeviceId) -> bool) -> BTreeSet<DeviceId> {
        let (mut found, mut fresh) = (BTreeSet::from([self.root]), vec![self.root]);
        while let Some(signer) = fresh.pop() {
            for roll in self.rolls.iter().filter(|it| it.signer == signer) {
                let listed = roll.admins.iter().map(|it| it.entry.id);
                fresh.extend(listed.filter(|id| holds(roll, *id) && found.insert(*id)));
            }
        }
        found
    }
}

impl Trust {
    /// A space's state, from all the answers to one ask.
    ///
    /// Admins learn of a stage one after another, so the highest holds. One that has gone back outweighs it.
    pub fn judge(&self, answers: &[(DeviceId, Answer)], is_detached: bool) -> Answer {
        let counted = || answers.iter().filter(|(by, _)| self.counted.contains(by)).map(|it| it.1);
        let withdrawn = counted().filter(|it| it.has_gone_back).min_by_key(|it| it.stage);
        let best = counted().max_by_key(|it| (it.stage, it.has_exceptions, it.why));
        withdrawn.or(best).unwrap_or_else(|| {
            let is_ahead = |(by, it): &(DeviceId, Answer)| {
                self.doubtful.contains(by) && it.stage > Stage::Pending
            };
            Answer::pending(match () {
                () if is_detached => Why::Detached,
                () if answers.iter().any(is_ahead) => Why::Unvouched,
                () if !self.counted.is_empty() => Why::NoAnswer,
                () if self.doubtful.is_empty() => Why::NeedsKit,
                () => Why::Unvouched,
            })
        })
    }
}

#[cfg(test)]
mod tests;
