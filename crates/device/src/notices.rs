//! What a user should hear about who is in a space, because it may be a thief.
//!
//! Anyone with an admin's device or the kit can let a device in, and a revoker acts only in its own
//! spaces. Neither needs this device's consent, so its user is told until they have checked.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use cranny_engine::{DeviceInfo, Unchecked};
use cranny_format::{DeviceId, DeviceTag, enrolment::Role};
use serde::{Deserialize, Serialize};

use crate::{Device, Result, Session, session::Note};

/// A device that has been in for this long is no longer news.
const NEW_FOR_SECONDS: u64 = 14 * 86_400;

/// A device that the user should look at, or at what it has left behind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The device.
    pub device: DeviceInfo,
    /// Why.
    pub cause: Cause,
}

/// Why a device deserves a look.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// This other device knows it as revoked, which the stores may have forgotten.
    RevokedBefore(DeviceId),
    /// It was an admin when the kit let this device in, and the user has not said that it stays.
    Unconfirmed,
    /// This lost admin let it in, and only that one's word says that this was before its loss.
    Undated(DeviceId),
    /// It is lost, and only the user can judge this.
    Unchecked(Unchecked),
    /// The space at this folder has revoked it.
    RevokedFrom(PathBuf),
    /// The recovery kit let it in.
    Recovered,
    /// This other device let it in.
    LetInBy(DeviceId),
}

/// What the user needs no notice of.
#[derive(Default, Serialize, Deserialize)]
struct Checked {
    /// The devices that were there when this one came, or when its user last checked.
    known: BTreeSet<DeviceId>,
    /// Those that are meant to stay, though another space has revoked them.
    staying: BTreeSet<DeviceId>,
}

impl Device {
    /// Lets each open space know at once whom the others have revoked.
    pub fn compare_rosters(&self) {
        for session in self.open_sessions() {
            // Whatever fails here fails that space's own report too.
            let _ = session.note_roster(&session.space.devices());
        }
    }
}

impl Session {
    /// The devices that the user should look at, the gravest first.
    pub fn notices(&self) -> Result<Vec<Notice>> {
        let (questioned, undated, unchecked) =
            (self.space.questioned_devices(), self.space.undated_devices(), self.space.unchecked());
        // Every device looks again at each change of keys, and most answer only for their owner's.
        let roster = if self.me().is_none_or(|me| me.role == Role::Admin)
            || !(questioned.is_empty() && undated.is_empty() && unchecked.is_empty())
            || self.home().read(|file| file.slots.len())? > 1
            || self.space.db().get(&[Note::Checked as u8])?.is_none()
        {
            let roster = self.space.devices();
            self.note_roster(&roster)?;
            roster
        } else {
            self.space.owners_devices()
        };
        let Some(checked) = self.note(Note::Checked)? else { return Ok(Vec::new()) };
        let elsewhere = self.revoked_elsewhere()?;
        let now = self.space.runtime().wall().as_secs();
        let questioned = questioned.into_iter().filter_map(|(id, witness)| {
            let device = roster.iter().find(|it| it.id == id && !it.revoked)?.clone();
            let is_own = witness == self.space.device();
            let cause = if is_own { Cause::Unconfirmed } else { Cause::RevokedBefore(witness) };
            Some(Notice { device, cause })
        });
        let undated = undated.into_iter().filter_map(|(id, lost)| {
            let device = roster.iter().find(|it| it.id == id)?.clone();
            Some(Notice { device, cause: Cause::Undated(lost) })
        });
        let unchecked = unchecked.into_iter().filter_map(|(lost, what)| {
            let device = roster.iter().find(|it| it.id == lost)?.clone();
            Some(Notice { device, cause: Cause::Unchecked(what) })
        });
        Ok(questioned
            .chain(undated)
            .chain(unchecked)
            .chain(notices(&roster, self.space.device(), &checked, &elsewhere, now))
            .collect())
    }

    /// There are no new [notices](Self::notices) until this changes.
    pub(crate) fn grounds_for_notices(&self) -> Result<impl PartialEq + Send + use<>> {
        Ok((
            self.space.roster_stamp(),
            self.space.questioned_devices(),
            self.space.undated_devices(),
            self.space.unchecked(),
            self.revoked_elsewhere()?,
            self.home().read(|file| file.slots.len())?,
        ))
    }

    /// The devices that this one's other spaces have revoked, each with the folder of one of those.
    fn revoked_elsewhere(&self) -> Result<BTreeMap<DeviceTag, PathBuf>> {
        self.home().read(|file| {
            let others = file.memos.iter().filter(|(slot, _)| **slot != self.slot);
            let tags =
                others.flat_map(|(slot, memo)| memo.revoked.iter().map(move |tag| (tag, slot)));
            tags.filter_map(|(tag, slot)| Some((*tag, file.slots.get(slot)?.folder().to_owned())))
                .collect()
        })
    }

    /// Takes the user's word that these devices belong in the space.
    pub fn dismiss(&self, notices: &[Notice]) -> Result<()> {
        let Some(mut checked) = self.note::<Checked>(Note::Checked)? else { return Ok(()) };
        for Notice { device, cause } in notices {
            match cause {
                Cause::RevokedBefore(_) => self.space.keep_device(device.id)?,
                Cause::Unconfirmed => self.space.waive_own_questions(|id| id == device.id)?,
                Cause::Undated(_) => self.space.know_device(device.id)?,
                Cause::Unchecked(what) => self.space.mark_checked(device.id, what)?,
                _ => {}
            }
            checked.known.insert(device.id);
            checked.staying.extend(matches!(cause, Cause::RevokedFrom(_)).then_some(device.id));
        }
        self.set_note(Note::Checked, &checked, true)
    }

    /// Remembers who was here first, and whom the other spaces should hear of as revoked.
    pub(crate) fn note_roster(&self, roster: &[DeviceInfo]) -> Result<()> {
        let has_entered = roster.iter().any(|device| device.id == self.space.device());
        if has_entered && self.space.db().get(&[Note::Checked as u8])?.is_none() {
            let known = roster.iter().map(|device| device.id).collect();
            self.set_note(Note::Checked, &Checked { known, ..Checked::default() }, false)?;
        }
        // Halfway through an archive, a device whose sponsor is unread looks revoked.
        if !self.space.is_caught_up() {
            return Ok(());
        }
        self.home().update(|file| {
            if file.slots.len() > 1 {
                file.memos.entry(self.slot).or_default().revoked = revoked_tags(roster);
            }
        })
    }
}

/// The devices that have been in a space, and have no way left into it.
pub(crate) fn revoked_tags(roster: &[DeviceInfo]) -> BTreeSet<DeviceTag> {
    let tags = |revoked| -> BTreeSet<_> {
        roster.iter().filter(|it| it.revoked == revoked).map(|it| it.profile.tag).collect()
    };
    &tags(true) - &tags(false)
}

fn notices(
    roster: &[DeviceInfo],
    me: DeviceId,
    checked: &Checked,
    revoked_elsewhere: &BTreeMap<DeviceTag, PathBuf>,
    now: u64,
) -> Vec<Notice> {
    let Some(me) = roster.iter().find(|device| device.id == me) else { return Vec::new() };
    let cause = |device: &DeviceInfo| {
        let elsewhere = revoked_elsewhere.get(&device.profile.tag);
        if let Some(folder) = elsewhere.filter(|_| !checked.staying.contains(&device.id)) {
            return Some(Cause::RevokedFrom(folder.clone()));
        }
        let answers_for_it = me.role == Role::Admin || me.member == device.member;
        if !answers_for_it || checked.known.contains(&device.id) {
            return None;
        }
        let is_new = now.saturating_sub(device.enrolled_at) < NEW_FOR_SECONDS;
        match device.sponsor {
            None => Some(Cause::Recovered),
            Some(sponsor) => (sponsor != me.id && is_new).then_some(Cause::LetInBy(sponsor)),
        }
    };
    let others = roster.iter().filter(|device| device.id != me.id && !device.revoked);
    let mut notices: Vec<_> = others
        .filter_map(|device| Some(Notice { cause: cause(device)?, device: device.clone() }))
        .collect();
    notices.sort_by(|a, b| a.cause.cmp(&b.cause));
    notices
}
