//! An enrolled device's side of the mail.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, DeviceTag, Signed, SpaceId,
    envelope::Place,
    keys::{DeviceKeys, Secret},
};
use serde::{Deserialize, Serialize};

use crate::{
    Ask, Badge, Calling, Charter, Code, Error, Introduced, Mail, Papers, PersonId, Report, Result,
    World, Worn, office::HELLO_DEVICES_MAX, order::Inbox,
};

/// What a device keeps of its organisation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// Its owner's code.
    pub code: Code,
    /// The root of its own keys, which name its report and its inbox.
    pub secret: Secret,
    /// The tag that it had when it drew that.
    pub tag: DeviceTag,
}

/// An enrolment whose papers have been checked.
pub struct Member {
    /// What the device keeps.
    pub enrolment: Enrolment,
    /// The latest charter that it knows.
    pub charter: Charter,
    /// Its owner.
    pub badge: Badge,
    /// The organisation's stores.
    pub mail: Mail,
    code: DeviceKeys,
    keys: DeviceKeys,
}

impl Member {
    /// Checks the papers.
    pub fn new(enrolment: Enrolment, world: &World) -> Result<Self> {
        let Code { secret, kit, papers } = &enrolment.code;
        let (code, keys) =
            (DeviceKeys::new(secret.clone()), DeviceKeys::new(enrolment.secret.clone()));
        let (charter, badge) = papers
            .open(kit, PersonId::of(&code.identity()))
            .map_err(|_| Error::Invalid("that code is not signed by its organisation".into()))?;
        Ok(Self { mail: world.mail(&charter.stores), enrolment, charter, badge, code, keys })
    }

    /// The organisation.
    pub fn org(&self) -> SpaceId {
        self.enrolment.code.org()
    }

    /// Its owner's word that an entry is hers.
    pub fn wear(&self, entry: DeviceId) -> Worn {
        Worn::new(self.org(), entry, &self.code)
    }

    /// The same, with her name.
    pub fn introduce(&self, entry: DeviceId) -> Introduced {
        Introduced { worn: self.wear(entry), badge: self.enrolment.code.papers.badge.clone() }
    }

    /// Who a joiner is, by the present operator's word.
    pub fn recognise(&self, entry: DeviceId, introduced: &Introduced) -> Option<Badge> {
        let badge = introduced.badge.open(self.org(), &self.charter.operator).ok()?;
        (introduced.worn.person(self.org(), entry)? == badge.person).then_some(badge)
    }

    /// The papers of a later charter, if the kit has left any. No operator can name their places.
    pub async fn later_papers(&self) -> Result<Option<Papers>> {
        let kit = &self.enrolment.code.kit;
        // A thief of another of her devices knows the first, and the office may not know this device yet.
        let [hers, own] = [&self.code, &self.keys].map(|keys| keys.pair(kit).charter());
        let (hers, own) =
            futures::try_join!(self.mail.get::<Papers>(&hers), self.mail.get::<Papers>(&own))?;
        let ranked = hers.into_iter().chain(own).filter_map(|papers| {
            Some((papers.open(kit, self.badge.person).ok()?.0.rank(), papers))
        });
        let best = ranked.max_by_key(|(rank, _)| *rank);
        Ok(best.filter(|(rank, _)| *rank > self.charter.rank()).map(|(_, papers)| papers))
    }

    /// Adds this device to its owner's hello. Returns whether it was there already.
    pub async fn say_hello(&self, name: &str) -> Result<bool> {
        let (keys, tag) = (self.keys.identity(), self.enrolment.tag);
        let own = Calling { keys, tag, name: name.to_owned() };
        let place = self.code.pair(&self.charter.operator).hello();
        let copies: Vec<Vec<Calling>> = self.mail.get(&place).await?;
        if copies.iter().any(|copy| copy.iter().take(HELLO_DEVICES_MAX).any(|it| *it == own)) {
            return Ok(true);
        }
        let others = BTreeSet::from_iter(copies.into_iter().flatten().filter(|it| it.keys != keys));
        let all = Vec::from_iter([own].into_iter().chain(others).take(HELLO_DEVICES_MAX));
        self.mail.put(&place, &all).await.map(|()| false)
    }

    /// The latest report that the stores show.
    pub async fn last_report(&self) -> Result<Option<Report>> {
        let copies: Vec<Report> = self.mail.get(&self.report_place()).await?;
        Ok(copies.into_iter().max_by_key(|it| it.count))
    }

    /// Replaces that.
    pub async fn report(&self, report: &Report) -> Result<()> {
        self.mail.put(&self.report_place(), report).await
    }

    /// What the present operator asks, and whether he speaks of a later charter. A poll names its `turn`,
    /// and reads only one store.
    pub async fn inbox(&self, turn: Option<usize>) -> Result<(Vec<Ask>, bool)> {
        let place = self.keys.pair(&self.charter.operator).inbox();
        let copies: Vec<Inbox> = match turn {
            Some(turn) => self.mail.glance(&place, turn).await?,
            None => self.mail.get(&place).await?,
        };
        let is_outdated = copies.iter().any(|it| it.generation > self.charter.generation);
        let open = |it: Signed<Ask>| it.open(self.org(), &self.charter.operator).ok();
        Ok((copies.into_iter().flat_map(|it| it.asks).filter_map(open).collect(), is_outdated))
    }

    fn report_place(&self) -> Place {
        self.keys.pair(&self.charter.operator).fleet_report()
    }
}
