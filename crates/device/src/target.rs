//! Which enrolments a name stands for.

use std::collections::{BTreeMap, BTreeSet};

use cranny_engine::DeviceInfo;
use cranny_format::{DeviceId, DeviceTag, MemberId};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::{Error, Result};

/// Fewer leading digits of an id would too easily match the wrong device.
const ID_DIGITS_MIN: usize = 6;

/// Whom to revoke, or whose role to change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// What the user typed, before any roster could be read: `DEVICE`, `MEMBER/DEVICE` or an id.
    Typed(String),
    /// A device, in every space and however often it has joined.
    Device(DeviceTag),
    /// One enrolment in one space.
    Enrolment(DeviceId),
    /// A member as typed, before every roster could be read: their name, or a device's id.
    Member(String),
    /// A device in a space that this one is not in. All that can be done is to tell the user.
    OutOfReach,
    /// Every device of one person, who has another id in each space.
    Person(BTreeSet<MemberId>),
}

impl Target {
    /// Finds the one device that `typed` names among the rosters of several spaces, as `me` sees
    /// them. Fails if it could be more than one.
    pub fn find(typed: &str, rosters: &[DeviceInfo], me: DeviceTag) -> Result<Option<Self>> {
        // Ids come first, so that no device can hide behind a name that looks like its id.
        let mut found: Vec<_> = with_id(typed, rosters);
        let by_id = !found.is_empty();
        if !by_id {
            found.extend(rosters.iter().filter(|device| {
                let names = &device.profile;
                same_name(typed, &names.device)
                    || same_name(typed, &format!("{}/{}", names.member, names.device))
            }));
        }
        prefer(&mut found, |device| device.profile.tag != me);
        prefer(&mut found, |device| !device.revoked);
        let target = |device: &DeviceInfo| match by_id {
            true => Self::Enrolment(device.id),
            false => Self::Device(device.profile.tag),
        };
        if found.iter().all(|device| target(device) == target(found[0])) {
            return Ok(found.first().map(|device| target(device)));
        }
        let choices: BTreeMap<_, _> =
            found.iter().map(|it| (it.profile.tag, describe(it))).collect();
        let choices = choices.into_values().collect::<Vec<_>>().join(" or ");
        Err(Error::Invalid(format!("{typed:?} could be {choices}: name one of those")))
    }

    /// Finds the one person whom `typed` names, or whose device's id it is, among the rosters of
    /// several spaces. Anyone can type any name, so this fails if it could be more than one.
    pub fn find_person(typed: &str, rosters: &[DeviceInfo]) -> Result<Option<Self>> {
        let mut found = with_id(typed, rosters);
        if found.is_empty() {
            found.extend(rosters.iter().filter(|device| same_name(typed, &device.profile.member)));
        }
        let mut people = people(&found);
        let is_in = |person: &Vec<&DeviceInfo>| person.iter().any(|device| !device.revoked);
        if people.len() > 1 && people.iter().any(is_in) {
            people.retain(is_in);
        } else {
            // Nobody who is out can be harmed by a mix-up.
            people = Vec::from_iter((!found.is_empty()).then_some(found));
        }
        if people.len() > 1 {
            let owners =
                people.iter().map(|person| format!("the owner of {}", describe(person[0])));
            let owners = owners.collect::<Vec<_>>().join(" and ");
            return Err(Error::Invalid(format!(
                "several people go by {typed:?}: {owners}. Give that id in place of the name"
            )));
        }
        Ok(people.pop().map(|person| Self::Person(person.iter().map(|it| it.member).collect())))
    }

    /// The enrolments that this stands for in one space.
    pub fn select(&self, roster: &[DeviceInfo], me: DeviceTag) -> Result<Vec<DeviceInfo>> {
        let those = |test: &dyn Fn(&DeviceInfo) -> bool| {
            roster.iter().filter(|device| test(device)).cloned().collect::<Vec<_>>()
        };
        Ok(match self {
            Self::Typed(typed) => match Self::find(typed, roster, me)? {
                Some(target) => target.select(roster, me)?,
                None => Vec::new(),
            },
            Self::OutOfReach => Vec::new(),
            Self::Device(tag) => those(&|device| device.profile.tag == *tag),
            Self::Enrolment(id) => those(&|device| device.id == *id),
            Self::Member(typed) => match Self::find_person(typed, roster)? {
                Some(person) => person.select(roster, me)?,
                None => Vec::new(),
            },
            Self::Person(ids) => those(&|device| ids.contains(&device.member)),
        })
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

fn describe(device: &DeviceInfo) -> String {
    let name = format!("{}/{}", device.profile.member, device.profile.device);
    format!("{name:?} (id {:.8})", device.id)
}

/// Whether two names differ only in what a keyboard may do to them.
fn same_name(a: &str, b: &str) -> bool {
    plain(a) == plain(b)
}

fn plain(name: &str) -> String {
    let name = name.nfkc().collect::<String>().to_lowercase();
    name.trim().replace(['\u{2018}', '\u{2019}'], "'").replace(['\u{2010}', '\u{2013}'], "-")
}

/// Keeps only those that pass `test`, unless none does.
fn prefer(devices: &mut Vec<&DeviceInfo>, test: impl Fn(&DeviceInfo) -> bool) {
    if devices.iter().any(|device| test(device)) {
        devices.retain(|device| test(device));
    }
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
