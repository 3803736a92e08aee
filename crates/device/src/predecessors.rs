//! The entries that this device may have had before its present one. Backups of its disk open those.
//!
//! `init` draws a new tag. So an entry from before that is known only by its names, or by the marker that
//! it left in the folder. It is another computer's if it saves anything once this one is in.

use std::collections::BTreeMap;

use cranny_engine::Space;
use cranny_folder::Folder;
use cranny_format::{DeviceId, Hash, SpaceId, encode};

use crate::{Device, Result, Session, journey::is_marked_by, session::Note};

/// Stands for a space that this device has left without destroying its keys. It is too short to show which.
pub(crate) fn trace_of(space: SpaceId) -> u16 {
    let Hash([high, low, ..]) = Hash::of(&encode(&("abandoned", space)));
    u16::from_be_bytes([high, low])
}

/// Keeps the marker that a folder has, before attaching replaces it.
pub(crate) fn note_marker(space: &Space, root: &std::path::Path) -> Result<()> {
    let marker = Folder::owner_of(root).filter(|_| !is_marked_by(root, space.device()));
    let Some(marker) = marker else { return Ok(()) };
    let row = (vec![Note::FormerMarker as u8], Some(encode(&marker)));
    Ok(space.db().write([row].into(), true)?)
}

impl Device {
    /// Whether it has left a space, and its keys in the stores there, and is not back in it.
    pub fn has_abandoned_keys(&self) -> Result<bool> {
        self.home().read(|file| {
            let spaces =
                file.slots.values().filter(|it| it.is_in_use()).filter_map(|it| it.space());
            !file.loose_ends.abandoned.is_subset(&spaces.map(trace_of).collect())
        })
    }

    /// Takes its user's word that it is revoked from those spaces.
    #[boxed]
    pub async fn forget_abandoned_keys(&self) -> Result<()> {
        self.home().update(|file| file.loose_ends.abandoned.clear())?;
        self.end_unneeded_card().await
    }
}

impl Session {
    /// This device's earlier entries that may still have keys. Only a revocation ends that.
    #[boxed]
    pub async fn earlier_entries(&self) -> Result<Vec<DeviceId>> {
        self.note_predecessors()?;
        let suspects =
            self.note::<BTreeMap<DeviceId, u64>>(Note::Predecessors)?.unwrap_or_default();
        let mut entries = self.space.own_entries_with_keys().await?;
        for other in self.space.devices().into_iter().filter(|it| !it.revoked) {
            let is_silent = suspects.get(&other.id).is_some_and(|then| other.sequence <= *then);
            if is_silent && self.space.any_has_keys(vec![other.id]).await? {
                entries.push(other.id);
            }
        }
        if entries.is_empty() {
            let trace = trace_of(self.space.id());
            self.home().update(|file| file.loose_ends.abandoned.remove(&trace))?;
        }
        Ok(entries)
    }

    /// Notes how far each entry that may be this device's had come, at the first look that sees them all.
    pub(crate) fn note_predecessors(&self) -> Result<()> {
        let is_noted = self.note::<BTreeMap<DeviceId, u64>>(Note::Predecessors)?.is_some();
        if is_noted || !self.space.is_caught_up() {
            return Ok(());
        }
        let Some(me) = self.me() else { return Ok(()) };
        let marker = self.note::<String>(Note::FormerMarker)?.unwrap_or_default();
        let mut suspects = BTreeMap::new();
        for other in self.space.devices() {
            let (own, its) = (&me.profile, &other.profile);
            let is_like = (&own.device, &own.member) == (&its.device, &its.member)
                || marker.contains(&other.id.to_string());
            let has_met = me.sponsor == Some(other.id) || other.sponsor == Some(me.id);
            if is_like && own.tag != its.tag && !has_met {
                suspects.insert(other.id, other.sequence);
            }
        }
        self.set_note(Note::Predecessors, &suspects, true)
    }
}
