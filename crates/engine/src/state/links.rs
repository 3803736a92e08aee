//! The record of links to single documents, and which of them must end.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cranny_format::{
    DeviceId, DocId, DocPath, VersionId,
    enrolment::Role,
    link::{LinkId, Shared},
    pin::Pin,
};
use serde::{Deserialize, Serialize};

use super::{State, Update};
use crate::{
    Db, LinkStage, Result,
    tables::{self, Table},
};

/// Every link ever made.
#[derive(Default)]
pub(crate) struct Links {
    pub all: BTreeMap<LinkId, LinkRow>,
    /// The documents that have had a link.
    pub docs: BTreeSet<DocId>,
    /// The links that have ended only by others' word, each with those that gave it.
    pub hearsay: BTreeMap<LinkId, BTreeSet<DeviceId>>,
}

/// What is known of one link. Its end can arrive before it does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LinkRow {
    /// Who made it, and what it is.
    pub shared: Option<(DeviceId, Shared)>,
    /// How far some device has said that it has come.
    pub(crate) stage: LinkStage,
    /// The version that this device last knew it to show, with that edition's number.
    pub(crate) shown: Option<(VersionId, u64)>,
    /// Whether it may have copies that no other device will delete: this one has begun putting an
    /// edition and not seen that through, or has found a store that brought the link back.
    pub(crate) unswept: bool,
    /// Whether a put of this device's failed, and may yet land over a later edition.
    pub(crate) doubted: bool,
}

impl Links {
    pub fn load(db: &Arc<dyn Db>) -> Result<Self> {
        let all: BTreeMap<_, LinkRow> =
            tables::values(db, Table::Link.key(())).collect::<Result<_>>()?;
        let hearsay = tables::values(db, Table::LinkHearsay.key(())).collect::<Result<_>>()?;
        Ok(Self { hearsay, docs: all.values().filter_map(LinkRow::doc).collect(), all })
    }

    pub fn edit(&mut self, update: &mut Update, id: LinkId, edit: impl FnOnce(&mut LinkRow)) {
        let row = self.all.entry(id).or_default();
        edit(row);
        self.docs.extend(row.doc());
        update.tx.put(Table::Link.key(id), &(id, &*row));
    }

    /// Records a link. One whose id two devices claim is ended.
    pub fn add(&mut self, update: &mut Update, sharer: DeviceId, shared: &Shared) {
        self.edit(update, shared.id, |row| match &row.shared {
            None => row.shared = Some((sharer, shared.clone())),
            Some((first, _)) if *first != sharer => row.stage = row.stage.max(LinkStage::Ending),
            Some(_) => {}
        });
    }

    /// Records a device's word that a link is to end, or has.
    pub fn end(&mut self, update: &mut Update, author: DeviceId, id: LinkId, finished: bool) {
        let is_sure = self.all.get(&id).is_some_and(|row| row.stage == LinkStage::Ended)
            && !self.hearsay.contains_key(&id);
        if finished && author == update.me {
            self.confirm_end(update, id);
        } else if finished && !is_sure {
            let authors = self.hearsay.entry(id).or_default();
            authors.insert(author);
            update.tx.put(Table::LinkHearsay.key(id), &(id, &*authors));
        }
        let stage = if finished { LinkStage::Ended } else { LinkStage::Ending };
        self.edit(update, id, |row| row.stage = row.stage.max(stage));
    }

    /// Notes that this device has itself seen that a link is gone.
    pub fn confirm_end(&mut self, update: &mut Update, id: LinkId) {
        if self.hearsay.remove(&id).is_some() {
            update.tx.remove(Table::LinkHearsay.key(id));
        }
    }
}

impl LinkRow {
    pub(crate) fn doc(&self) -> Option<DocId> {
        self.shared.as_ref().map(|(_, shared)| shared.doc)
    }
}

impl State {
    /// How far a link has come. One that a revoked device or a demoted admin could know is ending, with
    /// no need for anyone to say so.
    pub fn link_stage(&self, row: &LinkRow) -> LinkStage {
        let exposed = || self.is_known_to_revoked(row) || self.is_known_to_demoted(row);
        match row.stage {
            LinkStage::Open if row.shared.is_none() || exposed() => LinkStage::Ending,
            LinkStage::Ended if row.unswept || self.doubts_end(row) => LinkStage::Ending,
            stage => stage,
        }
    }

    /// The pin that counts for a link. Only its keepers choose what it shows.
    pub fn pin_of(&self, row: &LinkRow) -> Option<Pin> {
        let (sharer, shared) = row.shared.as_ref()?;
        let said = self.remarks.about::<Pin>(&shared.id);
        let pins = said.filter(|it| self.is_confidant(it.author, *sharer)).map(|it| it.value);
        pins.max_by_key(|pin| (pin.rank, pin.version))
    }

    /// Whether a link that is not known to be ending follows one of these paths.
    pub fn follows_any(&self, paths: &BTreeSet<DocPath>) -> bool {
        let follows = |pin: Pin| {
            pin.followed().is_some_and(|path| paths.contains(path))
                && self.links.all.get(&pin.link).is_some_and(|row| row.stage == LinkStage::Open)
        };
        !paths.is_empty() && self.remarks.all::<Pin>().any(|it| follows(it.value))
    }

    /// Whether this device can and should renew and end the links of `sharer`.
    pub fn keeps_links_of(&self, sharer: DeviceId) -> bool {
        // A demoted admin has the first warden key, and none that followed.
        let is_mine = self.shares_member_key(sharer);
        self.can_cut(sharer) && (is_mine || self.is_kit() || self.role(self.me) == Role::Admin)
    }

    /// Whether a device that could have ended a link, and not just any writer, has said that it did.
    pub fn has_keepers_word(&self, row: &LinkRow) -> bool {
        let Some((sharer, shared)) = &row.shared else { return false };
        let is_keeper = |author: &DeviceId| self.is_confidant(*author, *sharer);
        row.stage == LinkStage::Ended
            && self.links.hearsay.get(&shared.id).is_none_or(|all| all.iter().any(is_keeper))
    }

    /// A keeper takes nobody's word for the end of a link. Others cannot look, and take a keeper's.
    fn doubts_end(&self, row: &LinkRow) -> bool {
        row.shared.as_ref().is_some_and(|(sharer, shared)| {
            self.links.hearsay.contains_key(&shared.id)
                && (self.keeps_links_of(*sharer) || !self.has_keepers_word(row))
        })
    }

    /// Whether a link that `device` could know may have yet to end.
    pub fn knows_a_link(&self, device: DeviceId) -> bool {
        // A later epoch can say that one is empty before its archive has told of its links.
        let mut unread = self.standing.emptied.difference(&self.standing.closed);
        let held = |id| self.epochs.strata.get(id).is_some_and(|it| !it.excluded.contains(&device));
        unread.any(held)
            || self
                .links
                .all
                .values()
                .any(|row| self.could_know(device, row) && self.link_stage(row) != LinkStage::Ended)
    }

    pub fn is_known_to_revoked(&self, row: &LinkRow) -> bool {
        self.standing.revoked.iter().any(|device| self.could_know(*device, row))
    }

    /// Whether a link is from before the last demotion, and some demoted admin is not its sharer's.
    fn is_known_to_demoted(&self, row: &LinkRow) -> bool {
        let (Some(warden), Some((sharer, shared))) = (&self.standing.top.warden, &row.shared)
        else {
            return false;
        };
        let is_demoted =
            |id: DeviceId| self.role(id) < Role::Admin && self.was_admin_since_upgrade(id);
        !shared.ticket.readers().contains(&warden.identity.id())
            && self
                .active()
                .any(|id| self.roster.owner(id) != self.roster.owner(*sharer) && is_demoted(id))
    }

    /// Demotions in format 1 ended no link, and the upgrade leaves links as they are.
    fn was_admin_since_upgrade(&self, device: DeviceId) -> bool {
        let Some((past, _)) = self.upgrade_record() else {
            return self.ever_was(device, Role::Admin);
        };
        let earlier = past.epochs.split_last().map_or(&[][..], |(_, earlier)| earlier);
        let mut since = self.epochs.strata.values().filter(|it| !earlier.contains(&it.id));
        since.any(|it| self.roster.role(device, it) == Some(Role::Admin))
    }

    pub fn could_know(&self, device: DeviceId, row: &LinkRow) -> bool {
        row.shared.as_ref().is_some_and(|(sharer, shared)| {
            // The list is the sharer's word, so it cannot clear the sharer itself.
            device == *sharer
                || !shared.postdates.contains(&device) && self.is_confidant(device, *sharer)
        })
    }
}
