//! What a space hears from the device's other spaces before it lets anyone in.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use cranny_engine::{Elsewhere, OtherSpaces};
use cranny_format::DeviceTag;
use futures::future::join_all;

use crate::{Device, Error, Session, SlotId, notices::revoked_tags, pairing::peers};

/// How long a space is given to open and read its news, beyond its stores' staleness.
const PATIENCE: Duration = Duration::from_secs(10);

/// A device's spaces but one.
pub(crate) struct Neighbours {
    device: Box<dyn Fn() -> Option<Device> + Send + Sync>,
    slot: SlotId,
}

impl Neighbours {
    pub fn new(device: &Device, slot: SlotId) -> Self {
        Self { device: Box::new(device.downgrade()), slot }
    }
}

impl Device {
    /// Opens the spaces in use and reads their news, within a bounded time. Returns those that it has
    /// read, and whether no other was out of reach.
    pub async fn read_spaces(&self, except: Option<SlotId>) -> (Vec<Session>, bool) {
        let mut slots = self.slots().unwrap_or_default();
        slots.retain(|slot| slot.is_in_use() && Some(slot.id) != except);
        let reads = slots.iter().map(|slot| {
            let homes = slot.anchor().into_iter().flat_map(|anchor| &anchor.homes);
            let staleness = homes.map(|home| home.staleness).max().unwrap_or_default();
            self.options().runtime.timeout(PATIENCE + staleness, async {
                let session = self.session(slot.id).await?;
                session.space.read_news().await?;
                Ok(session)
            })
        });
        let mut read = join_all(reads).await;
        read.retain(|it| !matches!(it, Some(Err(Error::Engine(cranny_engine::Error::Revoked)))));
        let is_whole = read.iter().all(|it| matches!(it, Some(Ok(_))));
        (read.into_iter().flatten().flatten().collect(), is_whole)
    }
}

#[async_trait]
impl OtherSpaces for Neighbours {
    fn known_revoked(&self) -> BTreeSet<DeviceTag> {
        let Some(device) = (self.device)() else { return BTreeSet::new() };
        let open = device.open_sessions().into_iter().filter(|it| it.slot != self.slot);
        let mut revoked =
            BTreeSet::from_iter(open.flat_map(|it| revoked_tags(&it.space.devices())));
        let _ = device.home().read(|file| {
            let is_unread = |id: SlotId| id != self.slot && device.open_session(id).is_none();
            let memos = file.memos.iter().filter(|(id, _)| is_unread(**id));
            revoked.extend(memos.flat_map(|(_, memo)| &memo.revoked));
        });
        revoked
    }

    async fn consult(&self) -> Option<Elsewhere> {
        let device = (self.device)()?;
        // A revocation that this space has yet to take over may be of the joiner.
        let is_clear =
            || Some(device.requests().ok()?.iter().all(|it| !it.slots.contains(&self.slot)));
        is_clear().filter(|is_clear| *is_clear)?;
        let (read, is_whole) = device.read_spaces(Some(self.slot)).await;
        let mut elsewhere = Elsewhere { revoked: self.known_revoked(), ..Elsewhere::default() };
        for Session { space, .. } in &read {
            let roster = space.devices();
            let mut revoked = revoked_tags(&roster);
            for asked in roster.iter().filter(|it| space.has_asked_to_revoke(it.id)) {
                revoked.remove(&asked.profile.tag);
            }
            elsewhere.revoked_by_others.extend(revoked);
        }
        let carriers = read.into_iter().chain(device.open_session(self.slot));
        let tied = carriers.flat_map(|carrier| peers(&carrier).unwrap_or_default());
        elsewhere.only_vouches_for = (!is_whole).then(|| tied.collect());
        is_clear()?.then_some(elsewhere)
    }
}
