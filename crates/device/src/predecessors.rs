//! The entries that this device may have had before its present one. Backups of its disk open those.
//!
//! `init` draws a new tag. So an entry from before that is known only by its names, by the marker that
//! it left in the folder, or by the end of its tag. It is another computer's if it saves anything once this one is in.

use std::collections::BTreeMap;

use cranny_engine::{InviteId, Space};
use cranny_folder::Folder;
pub(crate) use cranny_format::card::trace_of;
use cranny_format::{DeviceId, DeviceTag, Hash, encode, keys::Identity};
#[cfg(unix)]
use cranny_platform::clock::machine_id;

use crate::{Device, Home, Result, Session, Slot, session::Note};

/// Takes the place of every trace when the device is renamed, since it no longer knows those entries.
pub(crate) const UNTRACEABLE: u16 = 0;

/// How much of a tag is random.
const DRAWN_BYTES: usize = 5;

/// Keeps the marker that a folder has, before attaching replaces it.
#[cfg(unix)]
pub(crate) fn note_marker(space: &Space, root: &std::path::Path) -> Result<()> {
    let marker =
        Folder::owner_of(root).filter(|_| !crate::journey::is_marked_by(root, space.device()));
    let key = vec![Note::FormerMarker as u8];
    if marker.is_none() && space.db().get(&key)?.is_some() {
        return Ok(());
    }
    let row = (key, Some(encode(&marker.unwrap_or_default())));
    Ok(space.db().write([row].into(), true)?)
}

/// The row that tells a new entry of the request that was withdrawn for it.
pub(crate) fn row_of_withdrawn(entry: DeviceId) -> (Vec<u8>, Option<Vec<u8>>) {
    (vec![Note::Withdrawn as u8], Some(encode(&entry)))
}

/// A browser does not name its system.
#[cfg(target_family = "wasm")]
fn machine_id() -> Option<Vec<u8>> {
    None
}

impl Home {
    /// A tag that begins like this one, and ends in a check that only this directory of this system gives.
    fn sign(&self, DeviceTag(mut tag): DeviceTag) -> Option<DeviceTag> {
        let (drawn, check) = tag.split_at_mut(DRAWN_BYTES);
        let place = (machine_id()?, self.dir().as_os_str().as_encoded_bytes());
        let hash = Hash::of(&encode(&("cranny tag", place, &*drawn)));
        check.copy_from_slice(&hash.0[..check.len()]);
        Some(DeviceTag(tag))
    }
}

impl Device {
    /// A new tag, which a later home in the same place will know.
    pub(crate) fn draw_tag(&self) -> DeviceTag {
        let tag = DeviceTag::random(&mut self.rng());
        self.home().sign(tag).unwrap_or(tag)
    }

    /// Whether it has left a space, and its keys in the stores there, and is not back in it.
    pub fn has_abandoned_keys(&self) -> Result<bool> {
        self.home().read(|file| {
            let spaces =
                file.slots.values().filter(|it| it.is_in_use()).filter_map(|it| it.space());
            !file.loose_ends.abandoned.is_subset(&spaces.map(trace_of).collect())
        })
    }

    /// The invites that its backups hold, of joins that it gave up, and that may still let those in.
    pub fn unspent_invites(&self) -> Result<Vec<InviteId>> {
        let wall = self.options().runtime.wall().as_secs();
        self.home().update(|file| {
            file.unspent_invites.retain(|_, expires| wall <= *expires);
            file.unspent_invites.keys().copied().collect()
        })
    }

    pub(crate) fn note_unspent_invite(&self, slot: &Slot) -> Result<()> {
        let invite = slot.anchor().and_then(|anchor| anchor.joining.as_ref());
        let unspent = invite.map(|it| (InviteId::of(it), it.expires));
        self.home().update(|file| file.unspent_invites.extend(unspent))
    }

    /// Takes its user's word that it is revoked from those spaces, and that those invites are cancelled.
    #[boxed]
    pub async fn forget_abandoned_keys(&self) -> Result<()> {
        self.home().update(|file| {
            file.loose_ends.abandoned.clear();
            file.unspent_invites.clear();
        })?;
        self.end_unneeded_card().await
    }
}

impl Session {
    /// This device's earlier entries that may still have keys. Only a revocation ends that.
    #[boxed]
    pub async fn earlier_entries(&self) -> Result<Vec<DeviceId>> {
        let (suspects, tag) = (self.predecessors()?, self.me().map(|me| me.profile.tag));
        let mut entries = self.space.own_entries_with_keys().await?;
        // If its invite made another member of it, nothing in the space shows that to this entry.
        let withdrawn = self.note::<DeviceId>(Note::Withdrawn)?;
        let is_unused = |id| self.space.devices().iter().any(|it| it.id == id && it.sequence == 0);
        entries.retain(|id| Some(*id) != withdrawn || !is_unused(*id));
        for other in self.space.devices().into_iter().filter(|it| !it.revoked) {
            let is_silent = suspects.get(&other.id).is_some_and(|then| other.sequence <= *then);
            if is_silent && self.space.any_has_keys(vec![other.id]).await? {
                entries.push(other.id);
            }
        }
        // One that finds no earlier entry at all cannot tell what has become of it.
        let has_any = self.space.devices().iter().any(|it| {
            it.id != self.space.device() && Some(it.profile.tag) == tag
                || suspects.contains_key(&it.id)
        });
        let trace = trace_of(self.space.id());
        if entries.is_empty() && has_any && trace != UNTRACEABLE {
            self.home().update(|file| file.loose_ends.abandoned.remove(&trace))?;
        }
        Ok(entries)
    }

    /// The cards of earlier entries that nothing has ended.
    pub(crate) fn earlier_cards(&self) -> Result<Vec<Identity>> {
        Ok(self.cards_of_silent(self.predecessors()?))
    }

    /// Those, and the cards of any entry that this device may have had under another name.
    pub(crate) fn cards_that_may_be_its(&self) -> Result<Vec<Identity>> {
        let mut suspects = self.predecessors()?;
        suspects.extend(self.note::<BTreeMap<DeviceId, u64>>(Note::Elders)?.unwrap_or_default());
        Ok(self.cards_of_silent(suspects))
    }

    fn cards_of_silent(&self, suspects: BTreeMap<DeviceId, u64>) -> Vec<Identity> {
        let mut others = if suspects.is_empty() { Vec::new() } else { self.space.devices() };
        others.retain(|it| suspects.get(&it.id).is_some_and(|then| it.sequence <= *then));
        self.space.earlier_cards(&Vec::from_iter(others.iter().map(|it| it.id)))
    }

    fn predecessors(&self) -> Result<BTreeMap<DeviceId, u64>> {
        self.note_predecessors()?;
        Ok(self.note(Note::Predecessors)?.unwrap_or_default())
    }

    /// Notes how far each entry that may be this device's had come, at the first look that sees them all.
    pub(crate) fn note_predecessors(&self) -> Result<()> {
        let is_noted = self.note::<BTreeMap<DeviceId, u64>>(Note::Predecessors)?.is_some();
        if is_noted || !self.space.is_caught_up() {
            return Ok(());
        }
        let Some(me) = self.me() else { return Ok(()) };
        let marker = self.note::<String>(Note::FormerMarker)?;
        let devices = self.space.devices();
        let mut used = devices.iter().filter(|it| it.id != me.id && it.sequence > 0);
        let is_new = marker.is_some() && used.all(|it| it.profile.tag != me.profile.tag);
        let (mut suspects, mut elders) = (BTreeMap::new(), BTreeMap::new());
        for other in devices {
            let (own, its) = (&me.profile, &other.profile);
            let is_like = (&own.device, &own.member) == (&its.device, &its.member)
                || marker.as_ref().is_some_and(|it| it.contains(&other.id.to_string()));
            let has_met = me.sponsor == Some(other.id) || other.sponsor == Some(me.id);
            let entry = (own.tag != its.tag && !has_met).then_some((other.id, other.sequence));
            suspects.extend(entry.filter(|_| is_like));
            let was_here = || self.home().sign(its.tag) == Some(its.tag);
            elders.extend(entry.filter(|_| is_new && (own.member == its.member || was_here())));
        }
        if !elders.is_empty() {
            self.set_note(Note::Elders, &elders, true)?;
        }
        self.set_note(Note::Predecessors, &suspects, true)
    }
}
