//! Which enrolments a name stands for.

use std::collections::BTreeMap;

use cranny_engine::DeviceInfo;
use cranny_format::{DeviceId, DeviceTag};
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
    /// Every device of the member with this name.
    Member(String),
    /// A device in a space that this one is not in. All that can be done is to tell the user.
    OutOfReach,
}

impl Target {
    /// Finds the one device that `typed` names among the rosters of several spaces, as `me` sees
    /// them. Fails if it could be more than one.
    pub fn find(typed: &str, rosters: &[DeviceInfo], me: DeviceTag) -> Result<Option<Self>> {
        let has_id = |device: &&DeviceInfo| {
            typed.len() >= ID_DIGITS_MIN && device.id.to_string().starts_with(typed)
        };
        // Ids come first, so that no device can hide behind a name that looks like its id.
        let mut found: Vec<_> = rosters.iter().filter(has_id).collect();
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
        let describe = |device: &&DeviceInfo| {
            let name = format!("{}/{}", device.profile.member, device.profile.device);
            (device.profile.tag, format!("{name:?} (id {:.8})", device.id))
        };
        let choices: BTreeMap<_, _> = found.iter().map(describe).collect();
        let choices = choices.into_values().collect::<Vec<_>>().join(" or ");
        Err(Error::Invalid(format!("{typed:?} could be {choices}: name one of those")))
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
            Self::Member(name) => {
                // A device chooses the name that it shows, but not whose key it shares.
                let named = those(&|device| same_name(name, &device.profile.member));
                those(&|device| named.iter().any(|named| named.member == device.member))
            }
        })
    }
}

/// Whether two names differ only in what a keyboard may do to them.
fn same_name(a: &str, b: &str) -> bool {
    let plain = |name: &str| {
        let name = name.nfkc().collect::<String>().to_lowercase();
        name.trim().replace(['\u{2018}', '\u{2019}'], "'").replace(['\u{2010}', '\u{2013}'], "-")
    };
    plain(a) == plain(b)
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
