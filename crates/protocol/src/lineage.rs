//! Who let whom in, and so who goes when a device is revoked.
//!
//! A request names devices, each with those of its enrolments that stay. Any other enrolment goes, and
//! so does its whole line, whatever another request spares. More requests never put out fewer.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{DeviceId, MemberId, epoch::Revocations};

/// Each device's owner, and the devices that it let in.
#[derive(Clone, Debug, Default)]
pub struct Lineage {
    owners: BTreeMap<DeviceId, MemberId>,
    children: BTreeMap<DeviceId, Vec<DeviceId>>,
}

/// A member's request, cut down to that member's own devices.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Confined {
    /// It also names the member's own that lead to a stranger, so as to spare that one.
    pub revocations: Revocations,
    /// Other people's devices that it would have taken along. A thief may have enrolled them.
    pub strangers: BTreeSet<DeviceId>,
}

/// Adds revocations. They only accumulate: a device is spared only if every revoker spares it.
pub fn accumulate<'a>(
    all: &mut Revocations,
    more: impl IntoIterator<Item = (&'a DeviceId, &'a BTreeSet<DeviceId>)>,
) {
    for (device, spared) in more {
        all.entry(*device)
            .and_modify(|kept| kept.retain(|child| spared.contains(child)))
            .or_insert_with(|| spared.clone());
    }
}

/// From each device with its owner and its sponsor.
impl FromIterator<(DeviceId, MemberId, Option<DeviceId>)> for Lineage {
    fn from_iter<I: IntoIterator<Item = (DeviceId, MemberId, Option<DeviceId>)>>(all: I) -> Self {
        let mut children = BTreeMap::<_, Vec<_>>::new();
        let owners = all.into_iter().map(|(device, owner, sponsor)| {
            sponsor.inspect(|sponsor| children.entry(*sponsor).or_default().push(device));
            (device, owner)
        });
        Self { owners: owners.collect(), children }
    }
}

impl Lineage {
    /// The devices that requests put out.
    pub fn put_out(&self, asked: &Revocations) -> BTreeSet<DeviceId> {
        asked.keys().copied().chain(self.taken_along(asked)).collect()
    }

    /// Those that go because of who let them in, whether or not they are named as well.
    pub fn taken_along(&self, asked: &Revocations) -> BTreeSet<DeviceId> {
        self.descend(asked, |_| true)
    }

    /// The devices that decided records put out. A record spares only devices that stay, so it does
    /// not disown the line of one that had gone before. It names whoever else of that line is to go.
    pub fn put_out_by_records(&self, decided: &Revocations) -> BTreeSet<DeviceId> {
        let along = self.descend(decided, |device| !decided.contains_key(&device));
        decided.keys().copied().chain(along).collect()
    }

    /// What a request of `target`'s owner comes to, if that is no admin.
    pub fn confine(&self, target: DeviceId, spared: &BTreeSet<DeviceId>) -> Confined {
        let mut confined = Confined::default();
        confined.revocations.insert(target, spared.clone());
        // Each of the owner's devices that goes along, with its sponsor.
        let mut sponsors = BTreeMap::new();
        let mut next = Vec::from_iter(self.unspared(target, spared).map(|child| (child, target)));
        while let Some((device, sponsor)) = next.pop() {
            let is_stranger = self.owners.get(&device) != self.owners.get(&target);
            // A thief's sponsors may form a ring, in which the target would take itself along.
            if is_stranger || device == target {
                confined.strangers.extend(is_stranger.then_some(device));
                let up = |(_, above): &(_, DeviceId)| Some((*above, *sponsors.get(above)?));
                for (child, above) in std::iter::successors(Some((device, sponsor)), up) {
                    confined.revocations.entry(above).or_default().insert(child);
                }
            } else if sponsors.insert(device, sponsor).is_none() {
                next.extend(self.children(device).map(|child| (child, device)));
            }
        }
        confined
    }

    /// The unspared devices, and the lines below those for which `goes_on` holds.
    fn descend(
        &self,
        revocations: &Revocations,
        goes_on: impl Fn(DeviceId) -> bool,
    ) -> BTreeSet<DeviceId> {
        let unspared = revocations.iter().flat_map(|(id, spared)| self.unspared(*id, spared));
        let (mut next, mut found) = (Vec::from_iter(unspared), BTreeSet::new());
        while let Some(device) = next.pop() {
            if found.insert(device) && goes_on(device) {
                next.extend(self.children(device));
            }
        }
        found
    }

    fn unspared(
        &self,
        of: DeviceId,
        spared: &BTreeSet<DeviceId>,
    ) -> impl Iterator<Item = DeviceId> {
        self.children(of).filter(|child| !spared.contains(child))
    }

    fn children(&self, of: DeviceId) -> impl Iterator<Item = DeviceId> {
        self.children.get(&of).into_iter().flatten().copied()
    }
}
