//! When a tie no longer counts.
//!
//! A tie lapses when a space revokes the peer. It also lapses when this device loses sight of a space, as
//! by its own revocation, since it can then never learn whether that space has revoked the peer too.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::DeviceTag;

use super::tie::peers;
use crate::{
    Device, DeviceFile, Result, Session, Slot, SlotId, device_file::Leaving, session::Note,
};

/// A running device that can read a space's stores has heard of every save within this long.
const NEWS_AGE_MAX: Duration = Duration::from_secs(30);

impl DeviceFile {
    /// How many spaces it has lost sight of. This never falls while it has any space.
    fn spaces_lost(&self) -> usize {
        self.spaces_dropped + self.slots.values().filter(|it| it.anchor().is_none()).count()
    }

    /// Goes on counting the revoked slots that this file had `before` a change.
    pub(crate) fn count_dropped_spaces(&mut self, before: &Self) {
        let is_revoked = |slot: &&Slot| slot.anchor().is_none();
        let revoked = before.slots.values().filter(is_revoked);
        let gone = revoked.filter(|it| self.slots.get(&it.id).filter(is_revoked).is_none()).count();
        self.spaces_dropped = if self.slots.is_empty() { 0 } else { self.spaces_dropped + gone };
    }

    /// Ends every tie, since the device gives up a space without having read whom that has revoked.
    pub(crate) fn lose_sight_of(&mut self, slot: SlotId) {
        let is_in = |it: &Slot| it.anchor().is_some() && !it.is_joining();
        self.spaces_dropped += usize::from(self.slots.get(&slot).is_some_and(is_in));
    }
}

impl Session {
    /// If the device has lost a space since this one's ties were made, how many it has lost by now.
    pub(super) fn unheeded_losses(&self) -> Result<Option<usize>> {
        let heeded = self.note(Note::SpacesLost)?.unwrap_or_default();
        Ok(Some(self.home().read(DeviceFile::spaces_lost)?).filter(|lost| *lost != heeded))
    }

    /// Whether it would know by now of a revocation that was made a little while ago.
    pub(crate) fn has_fresh_news(&self) -> bool {
        let age = self.space.status().news_age;
        self.space.is_caught_up() && age.is_some_and(|age| age <= NEWS_AGE_MAX + self.staleness())
    }
}

impl Device {
    /// Whether one of `sessions` has revoked a peer, or a space that this device is leaving had.
    pub(super) fn is_revoked(&self, peer: DeviceTag, sessions: &[Session]) -> Result<bool> {
        // Its owner may be pairing it again.
        let is_out = |it: &Session| it.has_revoked(peer) && it.space.awaits(peer) != Ok(true);
        let was_out = self.home().read(|file| {
            let mut leaving = file.slots.values().filter(|it| it.leaving != Leaving::No);
            leaving.any(|it| file.memos.get(&it.id).is_some_and(|it| it.revoked.contains(&peer)))
        })?;
        Ok(was_out || sessions.iter().any(is_out))
    }

    /// The devices that are still paired with this one, if `sessions` are all of its spaces.
    pub(crate) fn paired(&self, sessions: &[Session]) -> Result<BTreeSet<DeviceTag>> {
        let mut paired = BTreeSet::new();
        for carrier in sessions {
            if carrier.unheeded_losses()?.is_some() {
                continue;
            }
            for peer in peers(carrier)? {
                if !self.is_revoked(peer, sessions)? {
                    paired.insert(peer);
                }
            }
        }
        Ok(paired)
    }

    /// Whether `sessions` are all of its spaces, each with fresh news.
    pub(super) fn has_all_news(&self, sessions: &[Session]) -> Result<bool> {
        let is_read = |id| sessions.iter().any(|it| it.slot == id && it.has_fresh_news());
        Ok(self.slots()?.iter().all(|slot| !slot.is_in_use() || is_read(slot.id)))
    }
}
