//! Putting orders to the spaces that reports have tied to their targets, and saying how far they are.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cranny_format::{DeviceId, DeviceTag, Hash, Signed};
use cranny_revocation::verdict::Stage;
use futures::TryStreamExt;

use super::{
    Office,
    books::Record,
    ledger::{Spoken, is_dropped},
    spread,
};
use crate::{
    Answer, Ask, DETACHMENT_SECONDS, Error, KEPT_SECONDS, Label, Order, PersonId, Result, Why,
    judge::{Case, Trust},
    order::Inbox,
};

/// How soon an inbox is looked at again while it is unanswered. Another operator may have overwritten it.
const REDELIVERY: Duration = Duration::from_secs(15);

/// Whom a name stands for. A name is given again once its first bearer has left.
pub type Finding = BTreeSet<(PersonId, Option<DeviceTag>)>;

/// How some orders stand in one space.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    /// The space.
    pub label: Label,
    /// The least that its admins have said of them.
    pub answer: Answer,
    /// The admins that are asked, as `PERSON/DEVICE`.
    pub admins: Vec<String>,
}

/// How some orders stand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Every attached space that any report has tied to their targets.
    pub spaces: Vec<Standing>,
    /// How many other spaces one of the target's devices has, at most, if any has reported.
    pub outside: Option<u32>,
}

impl Office {
    /// Finds a person, or one of her devices by its name or its tag.
    pub fn find(&self, person: &str, device: Option<&str>) -> Result<Finding> {
        let people = self.books.people.iter().filter(|(_, it)| it.name == person);
        let people = BTreeSet::from_iter(people.map(|(id, _)| *id));
        if people.is_empty() {
            return Err(Error::Invalid(format!("the organisation has nobody called {person:?}")));
        }
        let Some(name) = device else {
            return Ok(people.into_iter().map(|it| (it, None)).collect());
        };
        let hers = self.books.devices.values().filter(|(id, _)| people.contains(id));
        // Tags come first, so that no device can hide behind a name that looks like one.
        let mut found = Vec::from_iter(hers.clone().filter(|(_, it)| it.tag.to_string() == name));
        if found.is_empty() {
            found.extend(hers.filter(|(_, it)| it.name == name));
        }
        let found = Finding::from_iter(found.into_iter().map(|(id, it)| (*id, Some(it.tag))));
        let tags = BTreeSet::from_iter(found.iter().filter_map(|it| it.1));
        match tags.len() {
            0 => Err(Error::Invalid(format!("{person:?} has enrolled no device called {name:?}"))),
            1 => Ok(found),
            _ => {
                let choices = Vec::from_iter(tags.iter().map(|tag| format!("{person}/{tag}")));
                Err(Error::Invalid(format!("that could be {}: name one", choices.join(" or "))))
            }
        }
    }

    /// Orders these out, unless an order with as early a `since` stands. Returns the orders.
    pub fn order(&mut self, targets: &Finding, since: u64) -> Vec<Order> {
        let at = self.world.now();
        let mut order = |&(person, device): &(PersonId, Option<DeviceTag>)| {
            let standing = self.books.orders.get(&person).into_iter().flatten();
            let earliest = standing.filter(|it| it.device == device).min_by_key(|it| it.since);
            earliest.copied().filter(|it| it.since <= since).unwrap_or_else(|| {
                let order = Order { person, device, since: since.min(at + 1), at };
                self.file(Record::Order(order));
                order
            })
        };
        targets.iter().map(&mut order).collect()
    }

    /// Every order that stands.
    pub fn orders(&self) -> Vec<Order> {
        self.books.orders.values().flatten().copied().collect()
    }

    /// Reads the answers to these orders, and puts each to the admins that still owe one.
    pub async fn pursue(&mut self, orders: &[Order]) -> Result<()> {
        self.put_asks(self.asks(orders)).await
    }

    /// The same for every order, but where it was done so long ago that its admins have forgotten it.
    /// Otherwise they would keep every ask for ever.
    pub async fn pursue_all(&mut self) -> Result<()> {
        let mut asks = self.asks(&self.orders());
        asks.retain(|ask| !self.is_forgotten(ask));
        self.put_asks(asks).await
    }

    async fn put_asks(&mut self, asks: Vec<Ask>) -> Result<()> {
        let (mail, generation) = (self.mail()?, self.charter()?.generation);
        let open = |this: &Self| {
            // An admin drops its asks when it finds a new key, and would let their targets in again.
            let is_behind = |to: &DeviceId| this.ledger.devices[to].rank.0 < generation;
            let mut pairs = Vec::new();
            for (ask, answer) in asks.iter().filter_map(|it| Some((it, this.answer(it)?))) {
                let is_owed = |to: &DeviceId| {
                    answer.stage < Stage::Done || this.is_recent(&ask.order) && is_behind(to)
                };
                pairs.extend(this.asked(ask).into_iter().filter(is_owed).map(|to| (to, ask)));
            }
            pairs
        };
        let admins = BTreeSet::from_iter(open(self).into_iter().map(|(to, _)| to));
        self.read_reports(Vec::from_iter(admins), &mail).await?;

        let (key, org, now) = (self.key()?.keys.clone(), self.org, self.world.runtime.now());
        self.delivered.retain(|_, at| now < *at + REDELIVERY);
        let mut due = BTreeMap::<DeviceId, BTreeMap<Hash, Signed<Ask>>>::new();
        for (to, ask) in open(self) {
            if !self.delivered.contains_key(&(to, ask.id())) {
                due.entry(to).or_default().insert(ask.id(), Signed::new(ask, org, &key));
            }
        }
        let deliveries = Vec::from_iter(due.into_iter().map(|(to, own)| {
            let (key, mail, device) = (key.clone(), mail.clone(), self.books.devices[&to].1.keys);
            let words = self.ledger.devices.get(&to).into_iter().flat_map(|it| &it.words);
            let done =
                words.flat_map(|it| &it.account.answers).filter(|it| it.1.stage == Stage::Done);
            let done = BTreeSet::from_iter(done.map(|(id, _)| *id));
            async move {
                let place = key.pair(&device).inbox();
                let there = mail.get::<Inbox>(&place).await?.into_iter().flat_map(|it| it.asks);
                let mut all = BTreeMap::from_iter(
                    there.filter_map(|it| Some((it.open(org, &key.identity()).ok()?.id(), it))),
                );
                let ids = Vec::from_iter(own.keys().map(|id| (to, *id)));
                if own.keys().any(|id| !all.contains_key(id)) {
                    all.retain(|id, _| !done.contains(id));
                    all.extend(own);
                    mail.put(&place, &Inbox { generation, asks: all.into_values().collect() })
                        .await?;
                }
                Ok::<_, Error>(ids)
            }
        }));
        let world = self.world.clone();
        let ids: Vec<Vec<_>> = spread(&world, deliveries.into_iter()).try_collect().await?;
        self.delivered.extend(ids.into_iter().flatten().map(|it| (it, now)));
        Ok(())
    }

    /// How these orders stand by what has been read. It covers only the spaces that a sweep has shown.
    pub fn summary(&self, orders: &[Order]) -> Summary {
        let (mut spaces, mut gone) = (BTreeMap::<Label, Standing>::new(), 0);
        for ask in self.asks(orders) {
            let Some(answer) = self.answer(&ask) else {
                gone += 1;
                continue;
            };
            if spaces.get(&ask.label).is_none_or(|it| answer.stage < it.answer.stage) {
                let admins = self.asked(&ask).into_iter().map(|id| self.full_name(id)).collect();
                spaces.insert(ask.label, Standing { label: ask.label, answer, admins });
            }
        }
        let targets = self.books.devices.iter().filter(|(_, (person, calling))| {
            orders.iter().any(|it| it.names(*person, calling.tag))
        });
        let counts =
            targets.filter_map(|(id, _)| Some(self.ledger.devices.get(id)?.health.outside));
        let outside = counts.chain((gone > 0).then_some(gone)).max();
        Summary { spaces: spaces.into_values().collect(), outside }
    }

    fn asks(&self, orders: &[Order]) -> Vec<Ask> {
        let mut by_person = BTreeMap::<PersonId, Vec<Order>>::new();
        orders.iter().for_each(|it| by_person.entry(it.person).or_default().push(*it));
        let mut by_tag = BTreeMap::<DeviceTag, BTreeSet<Order>>::new();
        for (person, calling) in self.books.devices.values() {
            for order in by_person.get(person).into_iter().flatten() {
                if order.device.is_none_or(|it| it == calling.tag) {
                    by_tag.entry(calling.tag).or_default().insert(*order);
                }
            }
        }
        // An admin refuses these at the gates of its other spaces too.
        let mut tags = BTreeMap::<Order, BTreeMap<_, BTreeSet<_>>>::new();
        for (tag, order) in by_tag.iter().flat_map(|(tag, all)| all.iter().map(move |it| (tag, it)))
        {
            let rivals = self.books.claimants[tag].iter().filter(|it| **it != order.person);
            tags.entry(*order).or_default().insert(*tag, rivals.copied().collect());
        }
        let mut asks = BTreeMap::new();
        for (&label, ties) in self.ledger.ties.iter().filter(|_| !orders.is_empty()) {
            for (&(id, tag, person), &is_admitted) in ties {
                let by_badge = person.and_then(|it| by_person.get(&it)).into_iter().flatten();
                let by_badge = by_badge.filter(|it| it.device.is_none());
                for &order in by_tag.get(&tag).into_iter().flatten().chain(by_badge) {
                    let ask = asks.entry((label, order)).or_insert_with(|| {
                        let tags = tags.get(&order).cloned().unwrap_or_default();
                        Ask { order, label, tags, entries: BTreeMap::new() }
                    });
                    *ask.entries.entry(id).or_default() |= is_admitted;
                }
            }
        }
        asks.into_values().collect()
    }

    /// There is none if the space had left the organisation well before the order.
    fn answer(&self, ask: &Ask) -> Option<Answer> {
        let Some(trust) = self.trust_for(ask) else {
            return Some(Answer::pending(Why::NoAnswer));
        };
        let (words, id) = (self.words(ask.label), ask.id());
        let counted = words.iter().filter(|(_, it)| trust.counted.contains(&it.signer));
        let detached_at = counted.filter_map(|(_, it)| it.account.detached_at).max();
        if detached_at.is_some_and(|it| it.saturating_add(DETACHMENT_SECONDS) < ask.order.at) {
            return None;
        }
        let answers =
            words.iter().filter_map(|(_, it)| Some((it.signer, *it.account.answers.get(&id)?)));
        // Only an admin that has dropped its `done` before its time outweighs the others.
        let is_recent = self.is_recent(&ask.order);
        let answers = answers.filter(|(_, it)| !is_dropped(it) || it.has_gone_back && is_recent);
        Some(trust.judge(&Vec::from_iter(answers), detached_at.is_some()))
    }

    /// Whether every admin that has heeded an order should still have its ask.
    fn is_recent(&self, order: &Order) -> bool {
        self.world.now() < order.at.saturating_add(KEPT_SECONDS)
    }

    fn is_forgotten(&self, ask: &Ask) -> bool {
        if self.is_recent(&ask.order) {
            return false;
        }
        let (trust, id) = (self.trust_for(ask).unwrap_or_default(), ask.id());
        self.words(ask.label).iter().any(|(_, it)| {
            trust.counted.contains(&it.signer)
                && it.account.answers.get(&id).is_some_and(is_dropped)
        })
    }

    fn trust_for(&self, ask: &Ask) -> Option<Trust> {
        self.trust(ask.label, ask.entries.keys().map(|id| (*id, ask.order.since)).collect())
    }

    /// The devices that speak as admins of the space, whether or not their word counts, but for the target.
    fn asked(&self, ask: &Ask) -> BTreeSet<DeviceId> {
        let is_target = |id: &DeviceId| {
            let (person, calling) = &self.books.devices[id];
            ask.order.names(*person, calling.tag)
        };
        self.words(ask.label).into_iter().map(|(by, _)| by).filter(|it| !is_target(it)).collect()
    }

    /// There is none until some admin of the space has reported.
    pub(super) fn trust(&self, label: Label, targets: BTreeMap<DeviceId, u64>) -> Option<Trust> {
        let rolls = self.books.rolls.get(&label)?;
        let lost_since = &|person, tag| self.books.lost_since(person, tag);
        Some(
            Case { root: rolls.root, rolls: rolls.all.values().collect(), lost_since, targets }
                .trust(),
        )
    }

    /// The latest account of a space from each device whose roll the books have.
    pub(super) fn words(&self, label: Label) -> Vec<(DeviceId, &Spoken)> {
        let keys = self.books.rolls.get(&label).into_iter().flat_map(|it| it.all.keys());
        let speakers = BTreeSet::from_iter(keys.map(|(signer, _, carrier)| (*carrier, *signer)));
        let word = |(carrier, signer): (DeviceId, DeviceId)| {
            let mut words = self.ledger.devices.get(&carrier)?.words.iter();
            Some((carrier, words.find(|it| (it.signer, it.account.label) == (signer, label))?))
        };
        speakers.into_iter().filter_map(word).collect()
    }

    pub(super) fn full_name(&self, device: DeviceId) -> String {
        let (person, calling) = &self.books.devices[&device];
        let person = self.books.people.get(person).map_or("", |it| &it.name);
        format!("{person}/{}", calling.name)
    }
}
