//! Which devices and cards are those of an order's target.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, DeviceTag};

use super::{Calling, Office};
use crate::{Order, PersonId};

impl Office {
    /// Whether these orders name the device with this tag.
    pub fn is_target(&self, orders: &[Order], tag: DeviceTag) -> bool {
        self.claimants(tag).any(|person| orders.iter().any(|it| it.names(person, tag)))
    }

    /// Whether a card is for a device that these orders name, if that can be told. It has these `entries`,
    /// and is held under the names of a `member` and a `device`.
    ///
    /// Those names are free text, which two people may have chosen alike. So they decide only where the reports
    /// do not: a device may be in no attached space, and a thief can report any entry as his.
    pub fn is_targets_card(
        &self,
        orders: &[Order],
        entries: &BTreeSet<DeviceId>,
        (member, device): (&str, &str),
    ) -> Option<bool> {
        let ties = || self.ledger.ties.values().flat_map(|it| it.keys());
        let (mut tags, mut people) = (BTreeSet::new(), BTreeSet::new());
        for &(_, tag, badge) in ties().filter(|(id, ..)| entries.contains(id)) {
            tags.insert(tag);
            people.extend(self.claimants(tag).chain(badge));
        }
        let is_named = |person, tag| orders.iter().any(|it| it.names(person, tag));
        let said = BTreeSet::from_iter(
            people.iter().flat_map(|person| tags.iter().map(move |tag| is_named(*person, *tag))),
        );
        if said.len() == 1 {
            return said.first().copied();
        }

        let is_called = |person: PersonId| {
            let name = self.books.people.get(&person).map(|it| it.name.to_lowercase());
            name == Some(member.to_lowercase())
        };
        let alike = self.books.devices.values().filter(|(_, it)| it.name == device);
        let (targets, others): (Vec<&(PersonId, Calling)>, Vec<_>) =
            alike.partition(|(person, it)| is_named(*person, it.tag));
        let fits = targets.iter().any(|(person, _)| is_called(*person));
        if !said.is_empty() {
            return fits.then_some(true);
        }
        // No report knows whose it is, so it is of a device that has not enrolled or is in no attached space.
        let attached = BTreeSet::from_iter(ties().map(|(_, tag, _)| *tag));
        if fits && others.iter().all(|(_, it)| attached.contains(&it.tag)) {
            return Some(true);
        }
        let may_be = fits || orders.iter().any(|it| it.device.is_none() && is_called(it.person));
        (!may_be).then_some(false)
    }

    fn claimants(&self, tag: DeviceTag) -> impl Iterator<Item = PersonId> {
        self.books.claimants.get(&tag).into_iter().flatten().copied()
    }
}
