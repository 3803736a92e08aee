//! Who goes along with a lost device. [`cranny_protocol::lineage`] has the rule.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Format,
    enrolment::Role,
    epoch::{EpochId, Revocations},
    limits::REMARK_DEVICES_MAX,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use cranny_protocol::lineage::{Lineage, accumulate};
use serde::{Deserialize, Serialize};

use crate::{
    Said, Space,
    state::local::RECENT_SECONDS,
    state::{State, calendar::Reading, local::Intent, pleas::PleaStage, roster::Device},
};

/// Strangers that an admin's user was being asked about when they revoked a device. All of an admin's lists count.
#[derive(Serialize, Deserialize)]
struct Weighed {
    lost: DeviceId,
    strangers: BTreeSet<DeviceId>,
}

impl Remark for Weighed {
    const KIND: Kind = Kind::new(221, Role::ReadOnly, Keep::Signed);
    type Subject = DeviceId;

    fn subject(&self) -> DeviceId {
        self.lost
    }
}

impl Weighed {
    /// As many remarks as these strangers need. An empty list takes one too.
    fn facts(lost: DeviceId, strangers: &[DeviceId]) -> Vec<Fact> {
        let lists =
            strangers.chunks(REMARK_DEVICES_MAX).chain(strangers.is_empty().then_some(strangers));
        let word = |list: &[DeviceId]| Self { lost, strangers: list.iter().copied().collect() };
        lists.map(|list| Fact::remark(&word(list))).collect()
    }

    /// All that each admin has listed. A word can list thousands, so each is decoded only once.
    fn by_admin(words: impl Iterator<Item = Said<Self>>) -> BTreeMap<DeviceId, BTreeSet<DeviceId>> {
        let mut lists = BTreeMap::<_, BTreeSet<_>>::new();
        for mut word in words {
            lists.entry(word.author).or_default().append(&mut word.value.strangers);
        }
        lists
    }
}

impl Space {
    /// The other devices that go, or went, with `lost` if it is revoked with this `since`.
    pub fn revoked_along(&self, lost: DeviceId, since: Option<u64>) -> BTreeSet<DeviceId> {
        let (since, asked_at) = (since.map(|it| self.reckon(it)), self.wall());
        self.with(|state| {
            let intent = state.local.intents.get(&lost);
            let intent = Intent {
                since: since.into_iter().chain(intent.and_then(|it| it.since)).min(),
                asked_at: intent.map_or(asked_at, |it| it.asked_at),
                stated: false,
            };
            let new = &state.put_out_by(lost, &intent) - &state.standing.revoked;
            let last_epoch = |id| state.authority.roster().epochs_held_by(id).max();
            let went_before = |id| last_epoch(id).is_some_and(|it| Some(it) < last_epoch(lost));
            let along = state.revoked_with(lost).into_iter().filter(|id| !went_before(*id));
            new.into_iter().chain(along).filter(|id| *id != lost).collect()
        })
    }

    /// All that an admin would revoke with `lost` for this `since`, whether or not they are out. If its
    /// clock is trusted, only its own dates count.
    pub fn let_in_since(
        &self,
        lost: DeviceId,
        since: u64,
        trusts_its_clock: bool,
    ) -> BTreeSet<DeviceId> {
        let intent =
            Intent { since: Some(self.reckon(since)), asked_at: self.wall(), stated: false };
        self.with(|state| {
            let mut spared = state.spared(lost, &intent);
            let is_old = |id: &DeviceId| state.roster.own_date(*id).is_some_and(|it| it < since);
            spared.extend(
                state.children(lost).map(|(id, _)| id).filter(|id| trusts_its_clock && is_old(id)),
            );
            state.roster.lineage().taken_along(&[(lost, spared)].into())
        })
    }

    /// The earliest date that this device may have given to what happened at `moment` or later. That
    /// is `moment`, unless its clock has been set forward since.
    pub fn reckon(&self, moment: u64) -> u64 {
        self.with(|state| state.calendar.reckon(Reading::of(self.clock()), moment))
    }

    /// The newest epoch whose key a device was given.
    pub fn last_epoch_of(&self, device: DeviceId) -> Option<EpochId> {
        self.with(|state| state.authority.roster().epochs_held_by(device).max())
    }

    /// When a device went missing, if this device's user said so in revoking it.
    pub fn lost_since(&self, device: DeviceId) -> Option<u64> {
        self.with(|state| state.local.intents.get(&device)?.since)
    }

    /// Whether this device's user has asked to revoke a device.
    pub fn has_asked_to_revoke(&self, device: DeviceId) -> bool {
        self.with(|state| state.local.intents.contains_key(&device))
    }
}

impl State {
    /// The devices that `lost` enrolled and that stay in.
    pub(crate) fn spared(&self, lost: DeviceId, intent: &Intent) -> BTreeSet<DeviceId> {
        let forebears = self.forebears(self.me);
        let stays = |(id, _): &(DeviceId, &Device)| {
            let enrolled_at = self.roster.enrolled_at(*id, intent.asked_at);
            intent.since.is_none_or(|since| enrolled_at < since) || forebears.contains(id)
        };
        // A device that has seen only the reset which took a root in takes its signer for the sponsor.
        let is_taken_in = |(id, device): &(&DeviceId, &Device)| {
            let admitted = self.authority.roster().devices().get(id);
            device.sponsor.is_none() && admitted.is_some_and(|it| it.signer == lost)
        };
        let roots = self.roster.devices.iter().filter(is_taken_in).map(|(id, _)| *id);
        self.children(lost).filter(stays).map(|(id, _)| id).chain(roots).collect()
    }

    /// What this device states for these intents, and whether that takes along a device which neither
    /// the chain nor its earlier requests have put out.
    ///
    /// Older programs let a named device spare its line even if it goes along itself. So such a one is
    /// named again, sparing none.
    pub(super) fn request_for(&self, intents: &[(DeviceId, Intent)]) -> (Revocations, bool) {
        let mut request =
            Revocations::from_iter(intents.iter().map(|(id, it)| (*id, self.spared(*id, it))));
        let (lineage, mut own) = (self.roster.lineage(), Revocations::new());
        for asked in self.roster.asked(&self.epochs, &self.standing.top.stratum) {
            if asked.author == self.me && asked.as_admin == (self.role(self.me) == Role::Admin) {
                accumulate(&mut own, asked.revocations);
            }
        }
        let before = lineage.taken_along(&own);
        accumulate(&mut own, &request);
        for id in lineage.taken_along(&self.within_reach(lineage, &own)) {
            let spares = |named: &Revocations| named.get(&id).is_some_and(|it| !it.is_empty());
            if spares(&own) || spares(&self.standing.revocations) {
                request.insert(id, BTreeSet::new());
            }
        }
        let more = &lineage.taken_along(&own) - &before;
        (request, more.into_iter().any(|id| self.authority.roster().is_in(id)))
    }

    /// The devices that go once an intent is stated.
    fn put_out_by(&self, lost: DeviceId, intent: &Intent) -> BTreeSet<DeviceId> {
        let (lineage, request) =
            (self.roster.lineage(), [(lost, self.spared(lost, intent))].into());
        lineage.put_out(&self.within_reach(lineage, &request))
    }

    /// What a request comes to, given this device's role.
    fn within_reach(&self, lineage: &Lineage, request: &Revocations) -> Revocations {
        if self.role(self.me) == Role::Admin {
            return request.clone();
        }
        let mut reached = Revocations::new();
        for (target, spared) in request {
            if self.roster.may_revoke(self.me, *target, &self.standing.top.stratum) {
                accumulate(&mut reached, &lineage.confine(*target, spared).revocations);
            }
        }
        reached
    }

    /// Other people's devices that `lost` enrolled after it went missing, by its owner's word. Only
    /// an admin can say whether they stay.
    pub fn strangers(&self, lost: DeviceId) -> Vec<DeviceId> {
        let met =
            self.standing.descendants.get(&lost).filter(|it| !it.self_vouched.contains(&self.me));
        let Some(met) = met else { return Vec::new() };
        // An admin may only have heeded a card.
        let is_a_persons = self.first_card(lost).is_none()
            || self.is_answered_by(lost, |by| !met.suspects.contains(&by));
        let weighed = Weighed::by_admin(self.remarks.about(&lost));
        let is_open = |(id, met_in): &(&DeviceId, &Option<EpochId>)| {
            let has_weighed = |(admin, said_in): (&DeviceId, &Option<EpochId>)| {
                // Older programs do not say what they knew.
                weighed.get(admin).map_or(said_in >= *met_in, |list| list.contains(id))
            };
            !(self.standing.revoked.contains(id)
                || is_a_persons && met.admins_words.iter().any(has_weighed))
        };
        met.strangers.iter().filter(is_open).map(|(id, _)| *id).collect()
    }

    /// Whether `lost` has strangers, and every admin that is left may be one or descend from one.
    pub(super) fn are_admins_strangers(&self, lost: DeviceId) -> bool {
        self.standing.descendants.get(&lost).is_some_and(|met| {
            self.acting_admins().all(|it| met.suspects.contains(&it))
                && !self.strangers(lost).is_empty()
        })
    }

    /// What an admin says beside its request for these intents, so that it does not pass for the answer to an
    /// owner's later one.
    pub(super) fn weighing(&self, intents: &[(DeviceId, Intent)]) -> Vec<Fact> {
        let may_say = self.role(self.me) == Role::Admin && self.format() >= Format::Three;
        let sparing = intents.iter().filter(|(id, it)| may_say && !self.spared(*id, it).is_empty());
        let weighed = sparing.flat_map(|(lost, intent)| {
            let strangers = self.strangers(*lost).into_iter().filter(|_| intent.since.is_some());
            Weighed::facts(*lost, &Vec::from_iter(strangers))
        });
        weighed.collect()
    }

    /// The devices that this one asked to revoke as an admin, by naming another person's, and that are
    /// still in although it is no admin any more.
    pub(super) fn beyond_reach(&self, lost: DeviceId) -> BTreeSet<DeviceId> {
        let is_void = !self.roster.may_revoke(self.me, lost, &self.standing.top.stratum);
        let Some(intent) = self.local.intents.get(&lost).filter(|_| is_void) else {
            return BTreeSet::new();
        };
        let asked = self.roster.lineage().put_out(&[(lost, self.spared(lost, intent))].into());
        &asked - &self.standing.revoked
    }

    /// Whether this device is an admin whose word on some strangers is wanted.
    pub(super) fn must_decide(&self, lost: DeviceId) -> bool {
        self.role(self.me) == Role::Admin && !self.strangers(lost).is_empty()
    }

    /// The devices that `lost` enrolled lately, and that the user has said nothing about.
    pub fn undecided(&self, lost: DeviceId) -> Vec<DeviceId> {
        let is_unasked = || {
            let intent = self.local.intents.get(&lost);
            intent.is_none_or(|it| it.stated) || self.first_card(lost).is_some()
        };
        if self.must_decide(lost) && is_unasked() {
            return self.strangers(lost);
        }
        let Some(intent) = self.local.intents.get(&lost) else { return Vec::new() };
        let (heard, lately) =
            (self.pleas.heard.get(&lost), intent.asked_at.saturating_sub(RECENT_SECONDS));
        // A thief can make a card too, so its moment spares nobody the question.
        let is_a_cards =
            heard.is_some_and(|it| it.stage == PleaStage::Heeded && it.since.is_some());
        let from = match (intent.since.filter(|_| !is_a_cards), heard.and_then(|it| it.since)) {
            _ if self.is_plea_answered(lost) => return Vec::new(),
            // Its card gave a moment that reaches further than a card may.
            (Some(taken), Some(pleaded)) if pleaded < taken => pleaded,
            (None, pleaded) => lately.min(pleaded.unwrap_or(u64::MAX)),
            (Some(_), _) => return Vec::new(),
        };
        let forebears = self.forebears(self.me);
        let is_recent = |id: &DeviceId| self.roster.enrolled_at(*id, intent.asked_at) >= from;
        let recent = self.children(lost).map(|(id, _)| id).filter(is_recent);
        recent.filter(|id| !self.standing.revoked.contains(id) && !forebears.contains(id)).collect()
    }

    /// A device, its sponsor, that one's sponsor, and so on.
    pub fn forebears(&self, device: DeviceId) -> Vec<DeviceId> {
        let sponsor = |id: &DeviceId| self.roster.devices.get(id)?.sponsor;
        std::iter::successors(Some(device), sponsor).take(self.roster.devices.len()).collect()
    }

    /// `lost`, and the devices that its revocation puts out, whether or not they are named as well,
    /// and whether or not this device has stated it yet.
    pub fn revoked_with(&self, lost: DeviceId) -> Vec<DeviceId> {
        let mut along = self.implied_by(lost);
        along.extend(self.sure_to_go_with(lost));
        along.extend(self.other_ways_in(lost));
        [lost].into_iter().chain(along.into_iter().filter(|id| *id != lost)).collect()
    }

    /// [`Self::revoked_with`] for all that this device has ever asked to revoke. Few have enrolled any.
    pub fn revoked_by_own_wish(&self) -> BTreeSet<DeviceId> {
        let mut all = BTreeSet::from_iter(self.local.intents.keys().copied());
        let revoked = self.standing.revoked.iter().filter(|_| !all.is_empty());
        let sponsors =
            BTreeSet::from_iter(revoked.flat_map(|id| self.forebears(*id).into_iter().skip(1)));
        all.extend((&all & &sponsors).into_iter().flat_map(|lost| self.implied_by(lost)));
        all.extend(self.local.intents.keys().flat_map(|lost| self.sure_to_go_with(*lost)));
        all
    }

    /// The revoked devices that are out because they descend from `lost`.
    fn implied_by(&self, lost: DeviceId) -> BTreeSet<DeviceId> {
        let standing = &self.standing;
        let is_unspared = |pair: &[DeviceId]| {
            pair[1] == lost
                && standing.revocations.get(&lost).is_some_and(|it| !it.contains(&pair[0]))
        };
        let is_implied = |id: &DeviceId| {
            !standing.revocations.contains_key(id)
                || self.forebears(*id).windows(2).any(is_unspared)
                || standing.descendants.get(&lost).is_some_and(|it| it.named.contains(id))
        };
        let implied = standing.revoked.iter().copied().filter(is_implied);
        implied.filter(|id| self.forebears(*id).contains(&lost)).collect()
    }

    /// Those that an unstated intent takes along, whatever is still to be read. A device whose
    /// sponsor's own word is unread may turn out to be another's.
    fn sure_to_go_with(&self, lost: DeviceId) -> BTreeSet<DeviceId> {
        let intent = self.local.intents.get(&lost).filter(|it| !it.stated && it.since.is_some());
        let Some(intent) = intent.filter(|_| self.knows_roster()) else { return BTreeSet::new() };
        let vouchers = self.vouchers();
        let is_vouched = |device: &DeviceId| {
            let line = self.forebears(*device);
            let mut below = line.windows(2).take_while(|pair| pair[0] != lost);
            below.all(|pair| vouchers.contains_key(&pair[0]))
        };
        let mut along = self.put_out_by(lost, intent);
        along.retain(|id| is_vouched(id) && is_vouched(&self.me));
        along
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_on_any_number_of_strangers_is_read_back_whole() {
        let (admin, lost) = (DeviceId([0xfe; _]), DeviceId([0xff; _]));
        for (count, remarks) in [(0, 1), (1, 1), (4000, 1), (4200, 2), (10_000, 3)] {
            let strangers = Vec::from_iter((0..count).map(|it: u128| DeviceId(it.to_be_bytes())));
            let facts = Weighed::facts(lost, &strangers);
            assert_eq!(facts.iter().filter(|it| it.is_valid()).count(), remarks);
            let words = facts.iter().filter_map(|fact| match fact {
                Fact::Remark(it) => {
                    Some(Said { author: admin, sequence: 1, time: 0, value: it.open()? })
                }
                _ => None,
            });
            assert_eq!(Weighed::by_admin(words), [(admin, BTreeSet::from_iter(strangers))].into());
        }
    }
}
