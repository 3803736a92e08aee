//! Requests to revoke, and how far each reaches.
//!
//! A request has an admin's reach only if its author was an admin when it asked, and still is. Any
//! other puts out its author's own member's devices, and nobody else's.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId,
    enrolment::Role,
    epoch::{EpochId, Revocations, Stratum},
};
use cranny_protocol::lineage::Lineage;

use super::{Roster, accumulate};
use crate::{
    Db, Result,
    state::epochs::Epochs,
    tables::{self, Table, Tx},
};

/// What each device has asked for, by the epoch that it asked in. Older databases do not say which.
#[derive(Default)]
pub(crate) struct Requests(BTreeMap<(DeviceId, Option<EpochId>), Revocations>);

/// One author's requests from one epoch.
pub(crate) struct Asked<'a> {
    pub author: DeviceId,
    pub revocations: &'a Revocations,
    /// Whether the author was an admin then.
    pub as_admin: bool,
    epoch: Option<EpochId>,
}

/// What a member's request meets among the devices that its target enrolled and it does not spare.
#[derive(Default)]
pub(crate) struct Descendants {
    /// The member's own that have to be named, since they enrolled other people's.
    pub named: BTreeSet<DeviceId>,
    /// Other people's, each with the epoch of the first request to meet it. They stay, although a thief may
    /// have enrolled them.
    pub strangers: BTreeMap<DeviceId, Option<EpochId>>,
    /// The admins that have named the same device, each with the last epoch that it did so in.
    pub admins_words: BTreeMap<DeviceId, Option<EpochId>>,
    /// The target and all that an admin's request would take along.
    pub suspects: BTreeSet<DeviceId>,
    /// Those of them that have said who stays. Only they believe it.
    pub self_vouched: BTreeSet<DeviceId>,
}

impl Requests {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        let (mut all, undated) = (BTreeMap::new(), Table::Request.key(DeviceId::default()).0.len());
        for row in tables::rows(db, Table::Request.key(())) {
            let (key, value) = row?;
            let (author, revocations, epoch) = match key.len() == undated {
                true => tables::parse(&value).map(|(author, asked)| (author, asked, None))?,
                false => tables::parse(&value)?,
            };
            all.insert((author, epoch), revocations);
        }
        Ok(Self(all))
    }

    pub fn add(&mut self, tx: &mut Tx, author: DeviceId, epoch: EpochId, more: &Revocations) {
        let all = self.0.entry((author, Some(epoch))).or_default();
        accumulate(all, more);
        tx.put(Table::Request.key((author, epoch)), &(author, &*all, Some(epoch)));
    }

    /// Each author with a device that it has asked to revoke, rightly or not.
    pub fn targets(&self) -> impl Iterator<Item = (DeviceId, DeviceId)> {
        self.0.iter().flat_map(|((author, _), all)| all.keys().map(|target| (*author, *target)))
    }
}

impl Roster {
    /// Every request. An undated one is judged by its author's role in `now`.
    pub fn asked<'a>(&'a self, epochs: &'a Epochs, now: &'a Stratum) -> Vec<Asked<'a>> {
        let all = self.requests.0.iter().map(|(&(author, epoch), revocations)| {
            let role = match epoch.map_or(Some(now), |id| epochs.strata.get(&id).map(|it| &**it)) {
                Some(then) => self.role(author, then),
                None => self.devices.get(&author).map(|device| device.first_role),
            };
            Asked { author, revocations, as_admin: role == Some(Role::Admin), epoch }
        });
        all.collect()
    }

    /// What the requests come to, apart from those by `silenced` devices, and the descendants that
    /// members' requests have met, by target.
    pub fn count_requests(
        &self,
        lineage: &Lineage,
        (epochs, now): (&Epochs, &Stratum),
        silenced: &BTreeSet<DeviceId>,
    ) -> (Revocations, BTreeMap<DeviceId, Descendants>) {
        let (mut met, asked) = (BTreeMap::<_, Descendants>::new(), self.asked(epochs, now));
        let mut counted = Revocations::new();
        for Asked { author, revocations, as_admin, epoch } in &asked {
            let counts = !silenced.contains(author);
            if *as_admin && self.role(*author, now) == Some(Role::Admin) {
                accumulate(&mut counted, revocations.iter().filter(|_| counts));
                continue;
            }
            let Some(owner) = self.member(*author) else { continue };
            let is_theirs = |(target, _): &(&DeviceId, _)| self.member(**target) == Some(owner);
            for (target, spared) in revocations.iter().filter(is_theirs) {
                let confined = lineage.confine(*target, spared);
                accumulate(&mut counted, confined.revocations.iter().filter(|_| counts));
                let met = met.entry(*target).or_default();
                met.named.extend(confined.revocations.keys().filter(|id| *id != target));
                for stranger in confined.strangers {
                    let first = met.strangers.entry(stranger).or_insert(*epoch);
                    *first = (*first).min(*epoch);
                }
                met.suspects.extend(lineage.put_out(&[(*target, spared.clone())].into()));
            }
        }
        // An admin that names the same device may have said who stays, unless it is in question itself.
        for Asked { author, revocations, epoch, .. } in asked.iter().filter(|it| it.as_admin) {
            for target in revocations.keys() {
                match met.get_mut(target) {
                    Some(met) if met.suspects.contains(author) => {
                        _ = met.self_vouched.insert(*author)
                    }
                    Some(met) => _ = met.admins_words.insert(*author, *epoch),
                    None => {}
                }
            }
        }
        (counted, met)
    }
}
