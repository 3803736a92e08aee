//! The objects for which an admin asks a store, to see whether that has lost any.
//!
//! A backup from before the admin's last look shows in its [count](crate::restores). A later one lacks
//! only what is newer, so each look asks for that, however small the gap.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Name, StoreId,
    document::{BlobId, UploadId},
    encode,
    epoch::EpochId,
    layout::Layout,
    manifest::{Fact, Manifest, Vector},
};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Error, Result, Space, Traffic,
    leased::shortfalls::Shortfall,
    logs::Log,
    state::State,
    tables::{self, Key, ManifestRow, Table},
    tasks::try_concurrently,
};

const RECORDS_AT_ONCE: usize = 32;

/// How far the records went that a look has asked a store for. It is a row of [`Table::SeenOn`].
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Seen {
    logs: BTreeMap<EpochId, Vector>,
    /// The number of each issuer's latest grant.
    grants: BTreeMap<DeviceId, u32>,
}

impl Seen {
    fn key(store: StoreId) -> Key {
        Table::SeenOn.key((store, true))
    }

    fn length(&self, (epoch, device): Log) -> u64 {
        self.logs.get(&epoch).and_then(|logs| logs.get(&device)).copied().unwrap_or(0)
    }
}

/// The uploads that were recorded between two looks. A missing log entry need not show their loss, since
/// any reader may have put that back.
pub(super) struct NewContent {
    /// The last blob of each that is on the store, newest first.
    pub blobs: Vec<BlobId>,
    /// Those that a store for content only need not show yet. Asking for them could mean waiting for it.
    pub young: BTreeSet<UploadId>,
}

/// A record that a store should hold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Witness {
    /// A log entry that no look has asked that store for. It may only have missed the put.
    NewEntry(Log, u64),
    /// Another admin's grant to this one.
    Given(Name),
    /// What no other admin's refill need have put back, and no change of keys renews: this admin's grant
    /// to the kit, or its pickup share.
    Own(Name),
}

impl Space {
    /// What to ask `store` for and, if that is anything new, how far it is whole if it has all of that.
    pub(super) fn witnesses_on(
        &self,
        store: StoreId,
    ) -> Result<(Vec<Witness>, NewContent, Option<Seen>)> {
        let before: Seen = tables::get(&*self.db, &Seen::key(store))?.unwrap_or_default();
        let mut seen = Seen { logs: self.with(State::saved_log_lengths), ..Seen::default() };
        self.with(|state| seen.logs.retain(|epoch, _| state.is_read_by_all(*epoch)));
        let content = self.new_content_on(store, &before, &mut seen)?;
        let is_home = self.top().stratum.homes.contains(&store);
        let records = if is_home { self.records_on(store, &before, &mut seen) } else { Vec::new() };
        Ok((records, content, Some(seen).filter(|seen| *seen != before)))
    }

    /// It cuts `now` back, to leave the young uploads to the next look.
    fn new_content_on(&self, store: StoreId, before: &Seen, now: &mut Seen) -> Result<NewContent> {
        let bound = self.reach.spec(store).filter(|it| it.content_only).map(|it| it.staleness);
        let (mut young, mut ends) = (BTreeSet::new(), Vec::new());
        let logs = now.logs.iter().flat_map(|(epoch, logs)| logs.keys().map(|id| (*epoch, *id)));
        let grown = logs.filter(|log| before.length(*log) < now.length(*log));
        let (mut blobs, top) = (Vec::new(), self.top());
        let is_there = |blob: &BlobId| {
            let layout = Layout::new(&top.stratum, *blob);
            layout.stores.iter().take(layout.scheme.kept).any(|it| *it == store)
        };
        for author in BTreeSet::from_iter(grown.map(|(_, author)| author)) {
            for row in tables::values::<ManifestRow>(&self.db, Table::Manifest.key(author)) {
                let Manifest { epoch, position, time, sequence, facts, .. } =
                    row?.signed.unverified()?;
                if !(before.length((epoch, author))..now.length((epoch, author)))
                    .contains(&position)
                {
                    continue;
                }
                let is_young = bound.is_some_and(|it| self.wall().abs_diff(time) <= it.as_secs());
                for fact in facts {
                    let Fact::Upload(upload) = fact else { continue };
                    if is_young {
                        young.insert(upload.id);
                        ends.push((epoch, author, position));
                        continue;
                    }
                    let all = (0..upload.blobs.len() as u32).map(|index| upload.id.blob(index));
                    blobs.extend(all.rev().find(is_there).map(|blob| ((time, sequence), blob)));
                }
            }
        }
        for (epoch, author, end) in ends {
            now.logs.entry(epoch).or_default().entry(author).and_modify(|it| *it = end.min(*it));
        }
        let blobs = BTreeSet::from_iter(blobs).into_iter().rev().map(|(_, blob)| blob).collect();
        Ok(NewContent { blobs, young })
    }

    /// The records to ask a home store for. It notes in `seen` how far the grants go.
    fn records_on(&self, store: StoreId, before: &Seen, seen: &mut Seen) -> Vec<Witness> {
        let mut witnesses = Vec::new();
        for (epoch, logs) in
            seen.logs.iter().filter(|it| self.stratum(*it.0).homes.contains(&store))
        {
            for (device, length) in logs {
                let log = (*epoch, *device);
                let asked = before.length(log).min(*length);
                witnesses.extend((asked..*length).map(|at| Witness::NewEntry(log, at)));
            }
        }
        for ((issuer, number), name) in self.guiding_grants(store) {
            seen.grants.insert(issuer, number);
            if before.grants.get(&issuer).is_none_or(|asked| number > *asked) {
                let is_own = issuer == self.me;
                witnesses.push(if is_own { Witness::Own(name) } else { Witness::Given(name) });
            }
        }
        witnesses.extend(self.own_share_on(store).map(Witness::Own));
        witnesses
    }

    /// A power cut can only make the next look ask for more.
    pub(super) fn note_seen(&self, store: StoreId, seen: &Seen) -> Result<()> {
        Ok(self.db.write(Batch::from([(Seen::key(store).0, Some(encode(seen)))]), false)?)
    }

    /// Those of these records that `store` lacks and could be given, unless that is known already.
    #[boxed]
    pub(super) async fn lacking_on(
        &self,
        store: StoreId,
        witnesses: Vec<Witness>,
    ) -> Result<Vec<Witness>> {
        let looks = witnesses.into_iter().map(|witness| async move {
            let (name, epoch) = match witness {
                Witness::NewEntry(log, at) => {
                    if !self.with(|it| it.is_read_by_all(log.0)) || self.is_in_hand(log, at)? {
                        return Ok(None);
                    }
                    (self.stratum(log.0).key.log(log.1, at).name, log.0)
                }
                Witness::Given(name) | Witness::Own(name) => (name, self.top().id()),
            };
            let holds = |home| self.reach.holds(home, name, Traffic::Repair);
            if holds(store).await? {
                return Ok(None);
            }
            let mut is_to_be_had = matches!(witness, Witness::Own(_));
            for other in self.reach.existing(&self.stratum(epoch).homes) {
                if other != store && !is_to_be_had {
                    // One that is out may have it.
                    is_to_be_had =
                        !holds(other).await.map(|it| !it).or_else(Error::unless_transient)?;
                }
            }
            Ok(is_to_be_had.then_some(witness))
        });
        Ok(try_concurrently(RECORDS_AT_ONCE, looks).await?.into_iter().flatten().collect())
    }

    /// Has the new entries among these copied, with their content. Says whether that covers them all.
    pub(super) fn doubt_new_entries(&self, lacking: &[Witness]) -> Result<bool> {
        let mut logs = BTreeMap::<_, Vec<u64>>::new();
        for witness in lacking {
            match *witness {
                Witness::NewEntry(log, at) if log.0 == self.top().id() => {
                    logs.entry(log).or_default().push(at)
                }
                _ => return Ok(false),
            }
        }
        for ((epoch, author), positions) in logs {
            let entries = self.entries_of(epoch, author)?;
            for at in positions {
                let Some(entry) = entries.get(&at).filter(|it| it.entry.carried.is_empty()) else {
                    return Ok(false);
                };
                self.answer_for(&entry.manifest)?;
            }
        }
        Ok(true)
    }

    fn is_in_hand(&self, (epoch, author): Log, at: u64) -> Result<bool> {
        Ok(self.has_shortfall(Shortfall::EntryOf(author, epoch, at))?
            || author == self.me && self.has_shortfall(Shortfall::Entry(epoch, at))?)
    }

    /// The name of this device's share on `store`, if a parity could take its place.
    fn own_share_on(&self, store: StoreId) -> Option<Name> {
        let ticket = self.reach.anchor()?.ticket;
        let index = ticket.homes.iter().position(|home| *home == store)?;
        (self.reach.existing(&ticket.homes).len() > 2).then(|| ticket.share_name(index))
    }
}
