//! Which cards count, and what they have asked for.

use std::collections::BTreeMap;

use cranny_format::{
    DeviceId,
    card::{Answered, Issued, Lapsed, Plea, Succession, Withdrawn},
    enrolment::Role,
    keys::Identity,
};
use serde::{Deserialize, Serialize};

use super::{State, Update};
use crate::{
    Db, Result,
    tables::{self, Table},
};

/// How long a card still counts once it is cancelled, or its device is out. Otherwise a thief would just
/// cancel it. And a second use may say when the device went missing.
const GRACE_SECONDS: u64 = 14 * 24 * 3600;

/// How many of a device's standing cards count, oldest first, and how many of its ended ones. A thief
/// could announce any number.
const CARDS_MAX: usize = 64;

/// The row of [`Table::Pleas`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pleas {
    pub heard: BTreeMap<DeviceId, Heard>,
    /// When this device first read that each card had ended. A thief can date that as it likes.
    ended_at: BTreeMap<(DeviceId, Identity), u64>,
}

/// What a device's cards have asked for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heard {
    /// The earliest moment that any of them gave.
    pub since: Option<u64>,
    pub stage: PleaStage,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PleaStage {
    New,
    /// This admin has asked for the revocation.
    Heeded,
    /// Its user has since said when the device went missing.
    Answered,
}

impl Pleas {
    pub fn load(db: &dyn Db) -> Result<Self> {
        Ok(tables::get(db, &Table::Pleas.key(()))?.unwrap_or_default())
    }

    fn store(&self, update: &mut Update) {
        update.tx.put(Table::Pleas.key(()), self);
        update.standing_changed = true;
    }

    /// Notes how far a device's plea has come, if there is one.
    pub fn advance(&mut self, update: &mut Update, device: DeviceId, stage: PleaStage) {
        if let Some(heard) = self.heard.get_mut(&device) {
            heard.stage = stage;
            self.store(update);
        }
    }
}

impl State {
    /// The cards whose pleas count, each with its device.
    pub fn heeded_cards(&self, wall: u64) -> Vec<(DeviceId, Identity)> {
        let mut cards = Vec::from_iter(self.remarks.all::<Issued>().filter_map(|it| {
            let card = (it.author, it.value.card);
            let has_ended = self.has_card_ended(&card);
            let has_lapsed =
                has_ended && (self.is_past_grace(&card, wall) || self.is_said_lapsed(&card));
            (!has_lapsed).then_some(((it.author, has_ended), it.sequence, card))
        }));
        cards.sort();
        let oldest = cards.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.iter().take(CARDS_MAX));
        oldest.map(|(.., card)| *card).collect()
    }

    /// The cards that have lapsed by this device's own count, which it has yet to tell later admins.
    pub fn untold_lapses(&self, wall: u64) -> Vec<Lapsed> {
        let untold = self.pleas.ended_at.keys().filter(|card| {
            self.is_past_grace(card, wall)
                && self.remarks.about::<Lapsed>(card).all(|it| it.author != self.me)
                && !self.is_said_lapsed(card)
                && self.has_card_ended(card)
        });
        untold.take(CARDS_MAX).map(|(device, card)| Lapsed(*device, *card)).collect()
    }

    /// Whether the device has given a card up, by this entry or another of its owner's under its name. One
    /// that has started anew speaks for it only until it shows that it is another machine.
    pub fn is_card_withdrawn(&self, device: DeviceId, card: &Identity) -> bool {
        let name = |id| self.roster.devices.get(&id).map(|it| (it.member, &it.profile.device));
        let tag = |id| self.roster.devices.get(&id).map(|it| it.profile.tag);
        let has_outlived = |heir| {
            let mut said = self.remarks.about::<Succession>(card);
            tag(heir) != tag(device)
                && (device == self.me
                    || said.any(|it| (it.author, it.value.heir) == (device, heir)))
        };
        let mut words = self.remarks.all::<Withdrawn>().filter(|it| it.value.0 == *card);
        words.any(|it| {
            it.author == device
                || name(device).is_some()
                    && name(it.author) == name(device)
                    && !has_outlived(it.author)
        })
    }

    pub fn undated_card_ends(&self) -> impl Iterator<Item = (DeviceId, Identity)> {
        let issued = self.remarks.all::<Issued>().map(|it| (it.author, it.value.card));
        issued.filter(|card| !self.pleas.ended_at.contains_key(card) && self.has_card_ended(card))
    }

    fn has_card_ended(&self, (device, card): &(DeviceId, Identity)) -> bool {
        self.standing.top.stratum.excluded.contains(device)
            || self.has_retired_all(*device)
            || self.is_card_withdrawn(*device, card)
    }

    fn is_past_grace(&self, card: &(DeviceId, Identity), wall: u64) -> bool {
        self.pleas.ended_at.get(card).is_some_and(|at| wall >= at.saturating_add(GRACE_SECONDS))
    }

    /// Whether an admin that cannot be the device's thief has counted the days.
    fn is_said_lapsed(&self, card @ (device, _): &(DeviceId, Identity)) -> bool {
        self.remarks.about::<Lapsed>(card).any(|it| {
            it.author != *device
                && !self.standing.revoked.contains(&it.author)
                && self.is_no_accomplice(it.author, *device)
        })
    }

    /// A thief may have let in any admin that came after the device's first card.
    fn is_no_accomplice(&self, admin: DeviceId, lost: DeviceId) -> bool {
        self.first_card(lost).is_some_and(|it| it.admins.contains(&admin))
            || !self.roster.lineage().put_out(&[(lost, [].into())].into()).contains(&admin)
    }

    pub fn date_card_ends(&mut self, update: &mut Update) {
        let dated = Vec::from_iter(self.undated_card_ends().map(|card| (card, update.wall)));
        self.pleas.ended_at.extend(dated);
        self.pleas.store(update);
    }

    /// Notes an authentic plea, and says whether it asks for anything new.
    pub fn note_plea(&mut self, update: &mut Update, Plea { device, since }: Plea) -> bool {
        let old = self.pleas.heard.get(&device);
        let is_new =
            old.is_none_or(|old| since.is_some_and(|it| old.since.is_none_or(|old| it < old)));
        if is_new {
            self.pleas.heard.insert(device, Heard { since, stage: PleaStage::New });
            self.pleas.store(update);
        }
        is_new
    }

    /// Notes that a person at this admin revokes a device. A thief can make a card too, and have it spare an
    /// accomplice, so no moment that a card gave stands in for that person's.
    pub fn overrule_cards(&mut self, update: &mut Update, lost: DeviceId, since: Option<u64>) {
        if self.role(self.me) < Role::Admin || self.first_card(lost).is_none() {
            return;
        }
        let heard = self.pleas.heard.get(&lost).copied();
        if let Some(since) = since {
            let since = Some(heard.and_then(|it| it.since).map_or(since, |it| it.min(since)));
            self.pleas.heard.insert(lost, Heard { since, stage: PleaStage::Answered });
            self.pleas.store(update);
        } else if heard.is_some_and(|it| it.stage == PleaStage::Heeded) {
            self.edit_local(update, |local| {
                _ = local.intents.entry(lost).and_modify(|it| it.since = None)
            });
        }
    }

    /// Whether a person at any admin has said who goes with `lost`, which has a card.
    pub fn is_plea_answered(&self, lost: DeviceId) -> bool {
        self.is_answered_by(lost, |by| self.is_no_accomplice(by, lost))
    }

    /// Whether a person has said so here, or at an admin that `is_trusted`.
    pub fn is_answered_by(&self, lost: DeviceId, is_trusted: impl Fn(DeviceId) -> bool) -> bool {
        let mut answers = self.remarks.about::<Answered>(&lost).map(|it| it.author);
        self.pleas.heard.get(&lost).is_some_and(|heard| heard.stage == PleaStage::Answered)
            || answers.any(|by| !self.standing.revoked.contains(&by) && is_trusted(by))
    }

    pub fn first_card(&self, device: DeviceId) -> Option<Issued> {
        let cards = self.remarks.all::<Issued>().filter(|it| it.author == device);
        cards.min_by_key(|it| it.sequence).map(|it| it.value)
    }

    /// The devices whose cards have been used, and that nobody has asked to revoke yet.
    pub fn unheeded_pleas(&self) -> impl Iterator<Item = DeviceId> {
        let new = self.pleas.heard.iter().filter(|(_, heard)| heard.stage == PleaStage::New);
        new.map(|(device, _)| *device).filter(|device| !self.standing.revoked.contains(device))
    }
}
