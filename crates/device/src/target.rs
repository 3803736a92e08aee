//! Which enrolments a name stands for. One that could mean two devices or people is refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_engine::DeviceInfo;
use cranny_format::{DeviceId, DeviceTag, MemberId};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::{Error, Result};

/// Fewer leading digits of an id would too easily match the wrong device.
pub const ID_DIGITS_MIN: usize = 6;

/// How many of the devices that a name fits are listed, in the rosters' order.
const CHOICES_LISTED: usize = 6;

/// Whom to revoke, or whose role to change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// A device's name or id, with no word of when it was typed.
    Typed(String),
    /// A device, in every space and however often it has joined.
    Device(DeviceTag),
    /// One enrolment in one space.
    Enrolment(DeviceId),
    /// A member's name or a device's id, with no word of when it was typed.
    Member(String),
    /// A device in a space that this one is not in. All that can be done is to tell the user.
    OutOfReach,
    /// Every device of these members, as earlier releases remembered a person.
    Person(BTreeSet<MemberId>),
    /// What the user typed, until rosters have been read that say whom it means.
    Named(Name),
    /// Every device of one person.
    Owner {
        /// What the person is called.
        name: String,
        /// Their ids, which differ from space to space.
        members: BTreeSet<MemberId>,
        /// Their devices, by which they are known in other spaces.
        devices: BTreeSet<DeviceTag>,
    },
}

/// What a user typed to say whom to revoke.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    /// `DEVICE`, `MEMBER/DEVICE`, `MEMBER` or an id.
    pub text: String,
    /// Whether it stands for a person.
    pub is_member: bool,
    /// When it was typed, from 1970.
    pub asked_at: Duration,
}

impl Name {
    /// Whom it means among the rosters of several spaces, typed on the device `me`.
    pub fn find(&self, rosters: &[DeviceInfo], me: DeviceTag) -> Result<Option<Target>> {
        if self.is_member {
            return Target::find_person(&self.text, rosters, me);
        }
        // A device cannot revoke itself, and no fuller name would tell it from the one that it replaces.
        let own = rosters.iter().filter(|device| device.profile.tag == me);
        let own = BTreeSet::from_iter(own.map(|device| plain(&full_name(device))));
        let mut others = called(&self.text, rosters);
        others.retain(|device| device.profile.tag != me);
        let is_replaced = with_id(&self.text, rosters).is_empty()
            && !others.is_empty()
            && others.iter().all(|device| own.contains(&plain(&full_name(device))));
        match is_replaced {
            true => Target::find(&self.text, &Vec::from_iter(others.into_iter().cloned())),
            false => Target::find(&self.text, rosters),
        }
    }

    /// The same, some time after it was typed. If it matched anyone that this device knew of then, it
    /// means nobody who has turned up since.
    pub fn find_as_meant(&self, rosters: &[DeviceInfo], me: DeviceTag) -> Result<Option<Target>> {
        let known = self.known_then(rosters);
        let Some(meant) = self.find_known(rosters, me)? else { return self.find(rosters, me) };
        let Some(one) = meant.entries(&known).pop().filter(|_| self.is_member) else {
            return Ok(Some(meant));
        };
        Ok(Target::find_person(&one.id.to_string(), rosters, me)?.or(Some(meant)))
    }

    /// Whom it means among the others that this device knew of when it was typed.
    pub(crate) fn find_known(
        &self,
        rosters: &[DeviceInfo],
        me: DeviceTag,
    ) -> Result<Option<Target>> {
        Ok(self.find(&self.known_then(rosters), me)?.filter(|it| *it != Target::Device(me)))
    }

    /// Whether it matches anyone else whom this device knew of when it was typed.
    pub(crate) fn was_known(&self, rosters: &[DeviceInfo], me: DeviceTag) -> bool {
        let found = self.find(&self.known_then(rosters), me);
        !found.is_ok_and(|it| it.is_none_or(|it| it == Target::Device(me)))
    }

    fn known_then(&self, rosters: &[DeviceInfo]) -> Vec<DeviceInfo> {
        rosters.iter().filter(|it| it.enrolled_at <= self.asked_at.as_secs()).cloned().collect()
    }
}

impl Target {
    /// Finds the one device that `typed` names among the rosters of several spaces. Fails if it could
    /// be more than one.
    pub fn find(typed: &str, rosters: &[DeviceInfo]) -> Result<Option<Self>> {
        // Ids come first, so that no device can hide behind a name that looks like its id.
        let mut choices = Vec::from_iter(with_id(typed, rosters).into_iter().map(|it| vec![it]));
        if let [only] = &choices[..] {
            return Ok(Some(Self::Enrolment(only[0].id)));
        }
        let mut unlisted = 0;
        if choices.is_empty() {
            let tags = called(typed, rosters).into_iter().map(|device| device.profile.tag);
            let entries = |tag| Vec::from_iter(rosters.iter().filter(|it| it.profile.tag == tag));
            let mut seen = BTreeSet::new();
            let tags = Vec::from_iter(tags.filter(|tag| seen.insert(*tag)));
            unlisted = tags.len().saturating_sub(CHOICES_LISTED);
            choices.extend(tags.into_iter().take(CHOICES_LISTED).map(entries));
        }
        if choices.len() < 2 {
            return Ok(choices.pop().map(|entries| Self::Device(entries[0].profile.tag)));
        }
        let rest = (unlisted > 0).then(|| format!("{unlisted} more, which `cranny devices` lists"));
        let choices =
            Vec::from_iter(choices.iter().map(|it| describe(it)).chain(rest)).join(" or ");
        Err(Error::Invalid(format!(
            "{typed:?} could be {choices}: name one of those, by every id of it if need be"
        )))
    }

    /// Finds the one person whom `typed` names, or whose device's id it is, among the rosters of
    /// several spaces. Anyone can type any name, so this fails if it could be more than one.
    pub fn find_person(typed: &str, rosters: &[DeviceInfo], me: DeviceTag) -> Result<Option<Self>> {
        let owned = with_id(typed, rosters);
        let names = match owned.is_empty() {
            true => BTreeSet::from([plain(typed)]),
            false => owned.iter().map(|device| plain(&device.profile.member)).collect(),
        };
        let found = rosters.iter().filter(|device| names.contains(&plain(&device.profile.member)));
        let mut people = people(&Vec::from_iter(found));
        people.retain(|person| owned.is_empty() || owned.iter().any(|it| person.contains(it)));
        if people.len() > 1 {
            let owners = people.iter().map(|person| {
                let latest = person.iter().min_by_key(|device| device.revoked);
                format!("the owner of {}", describe(&Vec::from_iter(latest.copied())))
            });
            let owners = owners.collect::<Vec<_>>().join(" and ");
            return Err(Error::Invalid(format!(
                "several people go by {typed:?}: {owners}. Give that id in place of the name"
            )));
        }
        Ok(people.pop().map(|person| Self::Owner {
            name: person[0].profile.member.clone(),
            members: person.iter().map(|it| it.member).collect(),
            // A device states its own tag, and must not make itself safe by stating this one's.
            devices: person.iter().map(|it| it.profile.tag).filter(|tag| *tag != me).collect(),
        }))
    }

    /// What the user typed, if it is not settled yet whom that means.
    pub fn name(&self) -> Option<Name> {
        let (text, is_member) = match self {
            Self::Named(name) => return Some(name.clone()),
            Self::Typed(text) => (text.clone(), false),
            Self::Member(text) => (text.clone(), true),
            _ => return None,
        };
        Some(Name { text, is_member, asked_at: Duration::MAX })
    }

    /// [`Self::entries`], for a command about one space, whose roster settles a name.
    pub fn select(&self, roster: &[DeviceInfo], me: DeviceTag) -> Result<Vec<DeviceInfo>> {
        let target = match self.name() {
            Some(name) if name.is_member => Self::find_person(&name.text, roster, me)?,
            Some(name) => Self::find(&name.text, roster)?,
            None => Some(self.clone()),
        };
        Ok(target.map_or_else(Vec::new, |target| target.entries(roster)))
    }

    /// The enrolments that this stands for in one space. A mere name stands for none.
    pub fn entries(&self, roster: &[DeviceInfo]) -> Vec<DeviceInfo> {
        let those = |test: &dyn Fn(&DeviceInfo) -> bool| {
            roster.iter().filter(|device| test(device)).cloned().collect::<Vec<_>>()
        };
        match self {
            Self::Typed(_) | Self::Member(_) | Self::Named(_) | Self::OutOfReach => Vec::new(),
            Self::Device(tag) => those(&|device| device.profile.tag == *tag),
            Self::Enrolment(id) => those(&|device| device.id == *id),
            Self::Person(ids) => those(&|device| ids.contains(&device.member)),
            Self::Owner { devices, .. } => {
                let members = self.members(roster);
                those(&|it| devices.contains(&it.profile.tag) || members.contains(&it.member))
            }
        }
    }

    /// The members of one space that it stands for, if it is a person.
    pub(crate) fn members(&self, roster: &[DeviceInfo]) -> BTreeSet<MemberId> {
        let is_meant = |it: &&DeviceInfo| match self {
            Self::Person(members) => members.contains(&it.member),
            Self::Owner { name, members, devices } => {
                members.contains(&it.member)
                    || devices.contains(&it.profile.tag) && same_name(name, &it.profile.member)
            }
            _ => false,
        };
        roster.iter().filter(is_meant).map(|it| it.member).collect()
    }

    /// The enrolments that stay although they have the owner of one of a person's devices. Only the user can
    /// say whether that is the same person: a device states its own tag, and may have changed hands.
    pub(crate) fn under_other_names(&self, roster: &[DeviceInfo]) -> Vec<DeviceInfo> {
        let Self::Owner { .. } = self else { return Vec::new() };
        let meant = self.entries(roster);
        let kin = roster.iter().filter(|other| meant.iter().any(|it| it.member == other.member));
        kin.filter(|it| !it.revoked && !meant.contains(it)).cloned().collect()
    }

    /// The devices that it is known to stand for, even in a space that has no entry of them.
    pub(crate) fn tags(&self) -> BTreeSet<DeviceTag> {
        match self {
            Self::Device(tag) => [*tag].into(),
            Self::Owner { devices, .. } => devices.clone(),
            _ => BTreeSet::new(),
        }
    }

    /// The enrolments in one space that `typed` could mean too, though it was taken to mean this.
    pub(crate) fn passed_over(&self, typed: &str, roster: &[DeviceInfo]) -> Vec<DeviceInfo> {
        let others = match self {
            Self::Device(_) => called(typed, roster),
            Self::Owner { .. } | Self::Person(_) => {
                roster.iter().filter(|device| same_name(typed, &device.profile.member)).collect()
            }
            _ => Vec::new(),
        };
        let meant = self.entries(roster);
        others.into_iter().filter(|it| !it.revoked && !meant.contains(it)).cloned().collect()
    }
}

/// The members of one space who go by the name of another, where both still have a device in it.
pub fn namesakes(roster: &[DeviceInfo]) -> BTreeSet<MemberId> {
    let mut by_name: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for device in roster.iter().filter(|device| !device.revoked) {
        by_name.entry(plain(&device.profile.member)).or_default().insert(device.member);
    }
    by_name.into_values().filter(|members| members.len() > 1).flatten().collect()
}

/// Sorts enrolments by person. Those are one person's that share a member's key or a device.
fn people<'a>(devices: &[&'a DeviceInfo]) -> Vec<Vec<&'a DeviceInfo>> {
    let mut people: Vec<Vec<&DeviceInfo>> = Vec::new();
    for device in devices {
        let is_tied =
            |it: &&DeviceInfo| it.member == device.member || it.profile.tag == device.profile.tag;
        let mut person: Vec<_> =
            people.extract_if(.., |person| person.iter().any(is_tied)).flatten().collect();
        person.push(device);
        people.push(person);
    }
    people
}

fn with_id<'a>(typed: &str, rosters: &'a [DeviceInfo]) -> Vec<&'a DeviceInfo> {
    let has_id = |device: &&DeviceInfo| device.id.to_string().starts_with(typed);
    rosters.iter().filter(|_| typed.len() >= ID_DIGITS_MIN).filter(has_id).collect()
}

fn called<'a>(typed: &str, rosters: &'a [DeviceInfo]) -> Vec<&'a DeviceInfo> {
    let is_called = |device: &&DeviceInfo| {
        same_name(typed, &device.profile.device) || same_name(typed, &full_name(device))
    };
    rosters.iter().filter(is_called).collect()
}

fn full_name(device: &DeviceInfo) -> String {
    format!("{}/{}", device.profile.member, device.profile.device)
}

/// One device, with the id of each of these entries of it.
pub(crate) fn describe(entries: &[&DeviceInfo]) -> String {
    let ids = Vec::from_iter(entries.iter().map(|it| format!("{:.8}", it.id))).join(" ");
    let state = match entries.iter().filter(|it| it.revoked).count() {
        0 => "",
        all if all == entries.len() => "revoked, ",
        _ => "partly revoked, ",
    };
    format!("{:?} ({state}id {ids})", full_name(entries[0]))
}

/// Whether two names differ only in what a keyboard may do to them.
pub(crate) fn same_name(a: &str, b: &str) -> bool {
    plain(a) == plain(b)
}

fn plain(name: &str) -> String {
    let name = name.nfkc().collect::<String>().to_lowercase();
    name.trim().replace(['\u{2018}', '\u{2019}'], "'").replace(['\u{2010}', '\u{2013}'], "-")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_match_however_they_were_typed() {
        assert!(same_name("Ben\u{2019}s\u{a0}Laptop", "ben's laptop "));
        assert!(same_name("\u{d3}rla", "o\u{301}rla"));
        assert!(!same_name("\u{d3}rla", "orla"));
    }
}
