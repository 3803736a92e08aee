//! What a space hears from the device's other spaces before it lets anyone in, and of their logins.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use cranny_engine::{Elsewhere, Introduction, Joiner, OtherSpaces, RevokedEntry, Space};
use cranny_format::DeviceId;
use futures::future::join_all;

use crate::{Device, Error, Request, Session, Slot, SlotId, notices::revoked_tags};

/// How long a space is given to open and read its news, beyond its stores' staleness.
const PATIENCE: Duration = Duration::from_secs(10);
/// On a slow link it is given this many read leases instead, each of which lasts a few round trips.
const PATIENCE_IN_LEASES: u32 = 5;

/// A device's spaces but one.
pub(crate) struct Neighbours {
    device: Box<dyn Fn() -> Option<Device> + Send + Sync>,
    slot: SlotId,
}

impl Neighbours {
    pub fn new(device: &Device, slot: SlotId) -> Self {
        Self { device: Box::new(device.downgrade()), slot }
    }

    /// The revocations that this space has yet to take over.
    fn requests(&self) -> Vec<Request> {
        let all = (self.device)().and_then(|device| device.requests().ok());
        all.into_iter().flatten().filter(|it| it.slots.contains(&self.slot)).collect()
    }

    /// What `of` finds in each open space, and what the device file remembers of the others.
    fn gather(
        &self,
        device: &Device,
        of: fn(&Space) -> Vec<RevokedEntry>,
    ) -> BTreeSet<RevokedEntry> {
        let open = device.open_sessions();
        let others = open.iter().filter(|it| it.slot != self.slot);
        let mut revoked = BTreeSet::from_iter(others.flat_map(|it| of(&it.space)));
        let _ = device.home().read(|file| {
            let is_unread = |id: SlotId| id != self.slot && open.iter().all(|it| it.slot != id);
            for (id, memo) in file.memos.iter().filter(|(id, _)| is_unread(**id)) {
                let space = file.slots.get(id).and_then(Slot::space).unwrap_or_default();
                revoked.extend(memo.revoked.iter().map(|&tag| RevokedEntry {
                    tag,
                    space,
                    id: None,
                }));
            }
        });
        revoked
    }
}

impl Device {
    /// Opens the spaces in use and reads their news, within a bounded time. Returns those that it has
    /// read, and the others with the reason.
    #[boxed]
    pub async fn read_spaces(&self, except: Option<SlotId>) -> (Vec<Session>, Vec<(Slot, Error)>) {
        let mut slots = self.slots().unwrap_or_default();
        slots.retain(|slot| slot.is_in_use() && Some(slot.id) != except);
        let reads = slots.iter().map(|slot| {
            let homes = slot.anchor().into_iter().flat_map(|anchor| &anchor.homes);
            let staleness = homes.map(|home| home.staleness).max().unwrap_or_default();
            let lease = slot.anchor().map(|anchor| anchor.ticket.lease).unwrap_or_default();
            let patience = PATIENCE.max(PATIENCE_IN_LEASES * lease) + staleness;
            self.options().runtime.timeout(patience, async {
                let session = self.session(slot.id).await?;
                session.space.read_news().await?;
                Ok(session)
            })
        });
        let (mut read, mut unread) = (Vec::new(), Vec::new());
        for (outcome, slot) in join_all(reads).await.into_iter().zip(slots) {
            match outcome {
                Some(Ok(session)) => read.push(session),
                Some(Err(Error::Engine(cranny_engine::Error::Revoked))) => {}
                Some(Err(error)) => unread.push((slot, error)),
                None => unread
                    .push((slot, cranny_engine::Error::Waiting("its news is not read yet").into())),
            }
        }
        (read, unread)
    }
}

#[async_trait]
impl OtherSpaces for Neighbours {
    fn known_revoked(&self) -> BTreeSet<RevokedEntry> {
        (self.device)().map(|device| self.gather(&device, revoked_entries)).unwrap_or_default()
    }

    fn logins(&self) -> BTreeSet<(String, String)> {
        let Some(device) = (self.device)() else { return BTreeSet::new() };
        let slots = device.slots().unwrap_or_default();
        let anchors = slots.iter().filter(|it| it.id != self.slot).filter_map(Slot::anchor);
        let open = device.open_sessions().into_iter().filter(|it| it.slot != self.slot);
        let stores =
            anchors.flat_map(|it| it.homes.clone()).chain(open.flat_map(|it| it.space.stores()));
        stores.map(|it| (it.url, it.credential)).collect()
    }

    fn has_requests(&self) -> bool {
        !self.requests().is_empty()
    }

    fn remembered_leavers(&self) -> BTreeSet<DeviceId> {
        let entries = |request: Request| {
            let session = (self.device)()?.open_session(self.slot)?;
            let roster = session.space.devices();
            let target = match request.target.name() {
                Some(name) => name.find_known(&roster, session.me()?.profile.tag).ok()??,
                None => request.target,
            };
            Some(target.entries(&roster))
        };
        self.requests().into_iter().filter_map(entries).flatten().map(|it| it.id).collect()
    }

    async fn consult(&self) -> Option<Elsewhere> {
        let device = (self.device)()?;
        // A revocation that this space has yet to take over may be of the joiner.
        let is_clear =
            || Some(device.requests().ok()?.iter().all(|it| !it.slots.contains(&self.slot)));
        is_clear().filter(|is_clear| *is_clear)?;
        let (read, unread) = device.read_spaces(Some(self.slot)).await;
        let mut elsewhere =
            Elsewhere { revoked: self.gather(&device, entries_put_out), ..Elsewhere::default() };
        for Session { space, .. } in &read {
            let is_others =
                |it: &RevokedEntry| !it.id.is_some_and(|id| space.has_asked_to_revoke(id));
            elsewhere
                .revoked_by_others
                .extend(entries_put_out(space).into_iter().filter(is_others));
        }
        if unread.is_empty() {
            let all = Vec::from_iter(read.into_iter().chain([device.open_session(self.slot)?]));
            elsewhere.paired = Some(device.paired(&all).ok()?);
        }
        elsewhere.is_overdue = unread.iter().any(|(_, error)| error.is_transient());
        elsewhere.has_unread = !unread.is_empty();
        is_clear()?.then_some(elsewhere)
    }

    async fn introduce(&self, joiners: &[Joiner]) -> Vec<Introduction> {
        let said = async { (self.device)()?.introduce(self.slot, joiners).await.ok() };
        said.await.unwrap_or_else(|| vec![Introduction::Later; joiners.len()])
    }
}

fn revoked_entries(space: &Space) -> Vec<RevokedEntry> {
    let revoked = space.devices().into_iter().filter(|it| it.revoked);
    revoked
        .map(|it| RevokedEntry { tag: it.profile.tag, space: space.id(), id: Some(it.id) })
        .collect()
}

/// The entries of the devices that have none left in a space.
fn entries_put_out(space: &Space) -> Vec<RevokedEntry> {
    let out = revoked_tags(&space.devices());
    revoked_entries(space).into_iter().filter(|it| out.contains(&it.tag)).collect()
}
