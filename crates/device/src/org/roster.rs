//! What a space's log says of organisations: whether it is attached, and who its members are.

use std::collections::{BTreeMap, BTreeSet};

use cranny_engine::{DeviceInfo, Error::Forbidden};
use cranny_format::{DeviceId, Format, Hash, MemberId, SpaceId, encode, enrolment::Role};
use cranny_org::{Attached, DETACHMENT_SECONDS, Detached, Label, Listed, PersonId, Root, Worn};

use super::{not_enrolled, report::Occasion};
use crate::{Device, Error, Result, Session};

/// A device can make any number of badges, and each would lengthen every admin's report.
const BADGES_MAX: usize = 2;

/// One attachment of a space to an organisation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attachment {
    /// Who made it, and for which organisation.
    pub root: Root,
    /// When it ended, if it has.
    pub ended_at: Option<u64>,
    /// Who ended it.
    pub(super) ended_by: BTreeSet<DeviceId>,
}

/// Everyone in a space or at its gate, as one organisation knows them.
pub(super) struct Roster {
    pub entries: Vec<DeviceInfo>,
    /// How many of those, from the first, are admitted.
    admitted: usize,
    worn: BTreeMap<DeviceId, Vec<PersonId>>,
    members: BTreeMap<MemberId, BTreeSet<PersonId>>,
}

impl Session {
    /// The attachments that stand, and those that have ended lately. Two admins may each have made one.
    pub fn attachments(&self) -> Vec<Attachment> {
        let made = self.space.remarks::<Attached>().into_iter();
        let describe = |root: Root| {
            let (ends, now) = (self.space.remarks_about::<Detached>(&root.label()), self.wall());
            // A thief would date his own remark two weeks back.
            let ended_at = ends.iter().map(|it| self.space.remark_seen_at(it).min(now)).min();
            let ended_by = ends.iter().map(|it| it.author).collect();
            let is_over = ended_at.is_some_and(|it| it + DETACHMENT_SECONDS < now);
            (!is_over).then_some(Attachment { root, ended_at, ended_by })
        };
        made.filter(|it| it.value.0.admin == it.author)
            .filter_map(|it| describe(it.value.0))
            .collect()
    }

    /// Those that stand.
    pub fn attached_to(&self) -> Vec<Root> {
        self.attachments()
            .into_iter()
            .filter(|it| it.ended_at.is_none())
            .map(|it| it.root)
            .collect()
    }

    pub(super) fn roster(&self, org: SpaceId) -> Result<Roster> {
        // One that is admitted between the two reads must be in either.
        let waiting = self.space.waiting()?;
        let mut entries = self.space.devices();
        let admitted = entries.len();
        let new = Vec::from_iter(
            waiting.into_iter().filter(|it| entries.iter().all(|known| known.id != it.id)),
        );
        entries.extend(new);
        let mut said = self.space.remarks::<Worn>();
        said.sort_by_key(|it| it.sequence);
        let (mut worn, mut proven) = (BTreeMap::<_, Vec<_>>::new(), self.org.badges.lock());
        for it in said {
            let people = worn.entry(it.author).or_default();
            if people.len() < BADGES_MAX {
                let person = proven.entry(Hash::of(&encode(&(org, it.author, &it.value))));
                people.extend(*person.or_insert_with(|| it.value.person(org, it.author)));
            }
        }
        let mut members = BTreeMap::<_, BTreeSet<_>>::new();
        for entry in &entries {
            members
                .entry(entry.member)
                .or_default()
                .extend(worn.get(&entry.id).into_iter().flatten());
        }
        Ok(Roster { entries, admitted, worn, members })
    }

    fn require_admin(&self, why: &'static str) -> Result<()> {
        if self.space.role() == Role::Admin { Ok(()) } else { Err(Forbidden(why).into()) }
    }
}

impl Roster {
    /// The people whose badges a member's devices wear.
    pub fn badges(&self, member: MemberId) -> &BTreeSet<PersonId> {
        &self.members[&member]
    }

    /// The member that first wore a person's badge.
    pub fn member_of(&self, person: PersonId) -> Option<MemberId> {
        let wears =
            |it: &&DeviceInfo| self.worn.get(&it.id).is_some_and(|all| all.contains(&person));
        self.entries.iter().filter(wears).min_by_key(|it| it.enrolled_at).map(|it| it.member)
    }

    /// The admitted entries that nobody has asked to revoke.
    pub fn staying(&self) -> impl Iterator<Item = &DeviceInfo> + Clone {
        self.entries[..self.admitted].iter().filter(|it| !it.revoked)
    }

    /// Some entries as a report has them: once for each badge.
    pub fn list(&self, those: impl Fn(&DeviceInfo) -> bool) -> Vec<Listed> {
        let mut listed = Vec::new();
        for (at, entry) in self.entries.iter().enumerate().filter(|(_, it)| those(it)) {
            let mut people =
                Vec::from_iter(self.worn.get(&entry.id).into_iter().flatten().map(Some));
            if people.is_empty() {
                people.push(self.badges(entry.member).first());
            }
            let (id, tag, is_admitted) = (entry.id, entry.profile.tag, at < self.admitted);
            listed.extend(people.into_iter().map(|it| Listed {
                id,
                tag,
                person: it.copied(),
                is_admitted,
            }));
        }
        listed
    }
}

impl Device {
    /// Has a space take the orders of this device's organisation, and returns once the operator can know of
    /// everyone in it. Repeating it is harmless.
    #[boxed]
    pub async fn attach_space(&self, session: &Session) -> Result<Label> {
        let (org, space) = (self.member()?.ok_or_else(not_enrolled)?.org(), &session.space);
        space.read_news().await?;
        session.require_admin("only an admin can attach a space")?;
        if space.id() == org {
            return Err(Error::Invalid("the office takes no orders".into()));
        }
        if space.format() < Format::Five {
            return Err(Error::Invalid(
                "that needs an upgraded space; run `cranny upgrade`".into(),
            ));
        }
        let root = match session.attached_to()[..] {
            [] => Root { org, admin: space.device(), salt: Hash::random(&mut self.rng()) },
            ref all if all.iter().all(|it| it.org == org) => all[0],
            _ => {
                let why = "that space is attached to another organisation; detach it first";
                return Err(Error::Invalid(why.into()));
            }
        };
        if session.attached_to().is_empty() {
            // An attachment stops joins while the organisation's stores are out.
            self.follow_charter().await?;
            space.remark(&Attached(root)).await?;
        }
        self.wear_badge(session).await?;
        // A sponsor reads the news after an admission, so one of the two sees the other.
        space.flush().await?;
        space.read_saved().await?;
        self.report(Occasion::Command).await?;
        Ok(root.label())
    }

    /// Ends every attachment of a space, and returns their labels. The operator hears with the next report.
    #[boxed]
    pub async fn detach_space(&self, session: &Session) -> Result<Vec<Label>> {
        session.space.read_news().await?;
        session.require_admin("only an admin can detach a space")?;
        for root in session.attached_to() {
            session.space.remark(&Detached(root.label())).await?;
        }
        session.space.flush().await?;
        Ok(session.attachments().iter().map(|it| it.root.label()).collect())
    }

    /// Says whose this device is, if the space is attached to its organisation.
    #[boxed]
    pub(super) async fn wear_badge(&self, session: &Session) -> Result<()> {
        let attached = session.attached_to();
        if attached.is_empty() {
            return Ok(());
        }
        let Some(member) = self.member()? else { return Ok(()) };
        let (me, space) = (session.space.device(), &session.space);
        let worn = member.wear(me);
        let is_due = attached.iter().any(|it| it.org == member.org())
            && space.remarks::<Worn>().iter().all(|it| (it.author, &it.value) != (me, &worn));
        if is_due {
            space.remark(&worn).await?;
        }
        Ok(())
    }
}
