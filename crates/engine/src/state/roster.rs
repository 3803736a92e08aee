//! Who is in a space, and who has been asked to leave it.

mod applicants;
mod requests;

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{Arc, OnceLock},
    time::Duration,
};

use cranny_format::{
    DeviceId, DeviceTag, Format, MemberId, VersionId,
    enrolment::{Enrolment, Profile, Role},
    epoch::{EpochId, Stratum},
    keys::Identity,
    limits::LEASE_MAX,
    pickup::SealedTicket,
};
use cranny_protocol::lineage::Lineage;
pub(crate) use cranny_protocol::lineage::accumulate;
use serde::{Deserialize, Serialize};

pub(crate) use self::requests::{Descendants, Requests};
use crate::{
    Db, Result,
    tables::{self, Table, Tx},
};

/// Every device ever enrolled.
#[derive(Default)]
pub(crate) struct Roster {
    pub devices: BTreeMap<DeviceId, Device>,
    pub requests: Requests,
    applicants: applicants::Applicants,
    /// When each was enrolled, by its sponsor's clock.
    dates: BTreeMap<DeviceId, u64>,
    /// The tickets of the pickups that each has destroyed itself.
    pub retired: BTreeMap<DeviceId, Vec<SealedTicket>>,
    /// Found anew after any change to `devices` that it depends on.
    summary: OnceLock<Summary>,
    /// The same. Only a space with a revocation needs it.
    lineage: OnceLock<Lineage>,
}

/// What the standing needs of all devices. It changes far more often than they do.
struct Summary {
    first_admins: usize,
    /// Longest first.
    leases: Vec<(Duration, DeviceId)>,
}

/// The part of an enrolment that is kept in memory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Device {
    pub identity: Identity,
    pub profile: Profile,
    pub member: MemberId,
    pub first_role: Role,
    pub sponsor: Option<DeviceId>,
    pub epoch: EpochId,
    /// The longest read lease that it has declared.
    pub lease: Duration,
    /// How many pickups it has announced.
    pub pickups: usize,
    /// When its enrolment was first seen, in seconds.
    pub seen_at: u64,
}

/// The bulky part, which is read only to grant to the device or to cut it off.
#[derive(Serialize, Deserialize)]
pub(crate) struct Papers {
    pub enrolment: Enrolment,
    pub later_tickets: Vec<SealedTicket>,
}

impl Roster {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        let mut roster = Self {
            requests: Requests::load(db)?,
            applicants: applicants::load(db)?,
            dates: tables::values(db, Table::EnrolmentDate.key(())).collect::<Result<_>>()?,
            retired: tables::values(db, Table::RetiredPickups.key(())).collect::<Result<_>>()?,
            ..Self::default()
        };
        for row in tables::values(db, Table::Device.key(())) {
            let (id, device) = row?;
            roster.devices.insert(id, device);
        }
        Ok(roster)
    }

    /// Records who vouched for a device, once that sponsor's own word has been read.
    fn note_sponsor(&mut self, tx: &mut Tx, id: DeviceId, sponsor: Option<DeviceId>) {
        if let Some(device) = self.devices.get_mut(&id).filter(|_| sponsor.is_some()) {
            device.sponsor = sponsor;
            self.lineage.take();
            tx.put(Table::Device.key(id), &(id, &*device));
        }
    }

    /// Adds a device that the chain has admitted.
    pub fn enrol(
        &mut self,
        tx: &mut Tx,
        enrolment: &Enrolment,
        (member, first_role): (MemberId, Role),
        sponsor: Option<DeviceId>,
        seen_at: u64,
    ) -> Result<()> {
        let id = enrolment.identity.id();
        if self.devices.contains_key(&id) {
            return Ok(());
        }
        // An archive may give a device's later tickets before its enrolment.
        let early: Vec<(SealedTicket, Duration)> = tx.get(&early_key(id))?.unwrap_or_default();
        tx.remove(early_key(id));
        let device = Device {
            identity: enrolment.identity,
            profile: enrolment.profile.clone(),
            member,
            first_role,
            sponsor,
            epoch: enrolment.epoch,
            lease: enrolment.lease.min(LEASE_MAX),
            pickups: 1,
            seen_at,
        };
        tx.put(Table::Device.key(id), &(id, &device));
        let papers = Papers { enrolment: enrolment.clone(), later_tickets: Vec::new() };
        tx.put(Table::Enrolment.key(id), &papers);
        self.devices.insert(id, device);
        (self.summary, self.lineage) = Default::default();
        early.iter().try_for_each(|(ticket, lease)| self.add_pickup(tx, id, ticket, *lease))
    }

    pub fn add_pickup(
        &mut self,
        tx: &mut Tx,
        id: DeviceId,
        ticket: &SealedTicket,
        lease: Duration,
    ) -> Result<()> {
        if lease.is_zero() {
            let retired = self.retired.entry(id).or_default();
            if !retired.contains(ticket) {
                retired.push(ticket.clone());
                tx.put(Table::RetiredPickups.key(id), &(id, &*retired));
            }
            return Ok(());
        }
        let papers: Option<Papers> = tx.get(&Table::Enrolment.key(id))?;
        let (Some(device), Some(mut papers)) = (self.devices.get_mut(&id), papers) else {
            let mut early: Vec<_> = tx.get(&early_key(id))?.unwrap_or_default();
            early.push((ticket.clone(), lease));
            tx.put(early_key(id), &early);
            return Ok(());
        };
        if !papers.later_tickets.contains(ticket) {
            papers.later_tickets.push(ticket.clone());
            device.pickups += 1;
            if device.lease < lease.min(LEASE_MAX) {
                device.lease = lease.min(LEASE_MAX);
                self.summary.take();
            }
            tx.put(Table::Enrolment.key(id), &papers);
            tx.put(Table::Device.key(id), &(id, &*device));
        }
        Ok(())
    }

    /// A device's role in an epoch.
    pub fn role(&self, device: DeviceId, epoch: &Stratum) -> Option<Role> {
        let first = || self.devices.get(&device).map(|device| device.first_role);
        epoch.roles.get(&device).copied().or_else(first)
    }

    /// An admin may revoke any device, and a member any of their own.
    pub fn may_revoke(&self, author: DeviceId, target: DeviceId, epoch: &Stratum) -> bool {
        self.role(author, epoch) == Some(Role::Admin)
            || self.member(author).is_some_and(|owner| self.owner(target) == Some(owner))
    }

    fn member(&self, device: DeviceId) -> Option<MemberId> {
        self.devices.get(&device).map(|device| device.member)
    }

    /// The owner of a device that is enrolled or waits to be.
    pub fn owner(&self, device: DeviceId) -> Option<MemberId> {
        self.member(device).or_else(|| Some(self.applicant(device)?.1.member))
    }

    /// The entries of one device, with those that wait for an admin.
    pub fn with_tag(&self, tag: DeviceTag) -> impl Iterator<Item = DeviceId> {
        let seated = self.devices.iter().filter(move |(_, it)| it.profile.tag == tag);
        let waiting = self.sponsored().filter(move |(_, it)| it.tag == tag);
        seated.map(|(id, _)| *id).chain(waiting.map(|(_, it)| it.device))
    }

    /// Who let whom in.
    pub fn lineage(&self) -> &Lineage {
        let all = self.devices.iter().map(|(id, it)| (*id, it.member, it.sponsor));
        self.lineage.get_or_init(|| all.collect())
    }

    /// How many devices came in as admins.
    pub fn first_admins(&self) -> usize {
        self.summary().first_admins
    }

    /// The longest read lease of any device that counts.
    pub fn longest_lease(&self, counts: impl Fn(&DeviceId) -> bool) -> Duration {
        let mut leases = self.summary().leases.iter();
        leases.find(|(_, id)| counts(id)).map_or(Duration::ZERO, |(lease, _)| *lease)
    }

    fn summary(&self) -> &Summary {
        self.summary.get_or_init(|| {
            let all = || self.devices.iter();
            let mut leases = Vec::from_iter(all().map(|(id, it)| (it.lease, *id)));
            leases.sort_by_key(|(lease, _)| std::cmp::Reverse(*lease));
            Summary {
                first_admins: all().filter(|(_, it)| it.first_role == Role::Admin).count(),
                leases,
            }
        })
    }

    /// Records the date on the manifest that enrols a device.
    pub fn note_date(&mut self, tx: &mut Tx, device: DeviceId, date: u64) {
        if let Entry::Vacant(unknown) = self.dates.entry(device) {
            unknown.insert(date);
            tx.put(Table::EnrolmentDate.key(device), &(device, date));
        }
    }

    /// When a device was enrolled: the later of when that was first seen, and its own date as far as
    /// `now` allows. So neither clock alone can make it look old.
    pub fn enrolled_at(&self, device: DeviceId, now: u64) -> u64 {
        let seen_at = self.devices.get(&device).map_or(0, |it| it.seen_at);
        self.own_date(device).map_or(seen_at, |date| seen_at.max(now.min(date)))
    }

    /// When a device's sponsor says that it enrolled it. Older programs kept no note of that.
    pub fn own_date(&self, device: DeviceId) -> Option<u64> {
        self.dates.get(&device).copied()
    }

    /// Whether a version's id names a device other than the one that signed it. Readers would keep
    /// whichever of the two versions they read first.
    pub fn is_anothers(&self, version: VersionId, signer: DeviceId) -> bool {
        let names_one = |format| self.devices.range(version.authors(format)).next().is_some();
        version.names(signer).is_none() && [Format::Two, Format::Three].into_iter().any(names_one)
    }
}

fn early_key(device: DeviceId) -> tables::Key {
    Table::Enrolment.key((device, true))
}
