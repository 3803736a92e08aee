//! Reading hellos and reports.

use std::sync::Arc;

use cranny_format::{
    DeviceId, Signed, SpaceId,
    epoch::StoreSpec,
    keys::{DeviceKeys, Identity},
};
use futures::TryStreamExt;

use super::{
    Calling, Office, are_the_same,
    books::{Books, Record, SeenRoll},
    ledger::{Seen, Spoken},
    spread,
};
use crate::{Error, Label, Listed, Mail, NAME_BYTES_MAX, PersonId, Report, Result, Roll};

/// The most devices in one person's hello.
pub(crate) const HELLO_DEVICES_MAX: usize = 64;

/// A report whose signatures have been checked.
struct Checked {
    seen: Seen,
    ties: Vec<(Label, Vec<Listed>)>,
    rolls: Vec<(Identity, Signed<Roll>)>,
}

impl Office {
    /// Reads the hellos and then the reports: everyone's, or `only` those of the people with one name.
    pub async fn sweep(&mut self, only: Option<&str>) -> Result<()> {
        let (keys, mail) = (self.key()?.keys.clone(), self.mail()?);
        self.sweep_under(&[keys], mail, only).await?;
        if self.books.is_rekeying() { self.sweep_earlier(only, &[]).await } else { Ok(()) }
    }

    /// The same for every earlier charter, on its own stores. A device that has not found the standing one may
    /// have written under any. Stores that fail keep no others from being read, and those that are `given_up`
    /// fail nothing.
    pub async fn sweep_earlier(
        &mut self,
        only: Option<&str>,
        given_up: &[Vec<StoreSpec>],
    ) -> Result<()> {
        let mut outcome = Ok(());
        for stores in self.all_stores() {
            let earlier = self.books.keys.values().rev().skip(1);
            let there = earlier.filter(|it| are_the_same(&it.charter.stores, &stores));
            let keys = Vec::from_iter(there.map(|it| it.keys.clone()));
            if !keys.is_empty() {
                let is_needed = !given_up.iter().any(|it| are_the_same(it, &stores));
                let mail = self.world.mail(&self.with_present_credentials(stores)?);
                let swept = self.sweep_under(&keys, mail, only).await;
                if is_needed {
                    outcome = outcome.and(swept);
                }
            }
        }
        outcome
    }

    fn with_present_credentials(&self, mut stores: Vec<StoreSpec>) -> Result<Vec<StoreSpec>> {
        for store in &mut stores {
            let present = self.charter()?.stores.iter().find(|it| it.url == store.url);
            present.into_iter().for_each(|it| store.clone_from(it));
        }
        Ok(stores)
    }

    async fn sweep_under(
        &mut self,
        keys: &[DeviceKeys],
        mail: Mail,
        only: Option<&str>,
    ) -> Result<()> {
        let is_meant = |books: &Books, id: &PersonId| {
            only.is_none_or(|name| books.people.get(id).is_some_and(|it| it.name == name))
        };
        // Someone who has left could add devices without end.
        let people = self
            .books
            .people
            .iter()
            .filter(|(id, _)| is_meant(&self.books, id) && !self.books.has_left(**id));
        let people = Vec::from_iter(people.map(|(id, it)| (*id, it.code)));
        let gets = (0..keys.len() * people.len()).map(|at| {
            let (person, code) = people[at % people.len()];
            let (keys, mail) = (keys[at / people.len()].clone(), mail.clone());
            async move {
                let copies: Vec<Vec<Calling>> = mail.get(&keys.pair(&code).hello()).await?;
                Ok::<_, Error>((person, copies))
            }
        });
        let world = self.world.clone();
        let mut hellos = spread(&world, gets);
        while let Some((person, copies)) = hellos.try_next().await? {
            for calling in copies.into_iter().flat_map(|it| it.into_iter().take(HELLO_DEVICES_MAX))
            {
                let is_new = !self.books.devices.contains_key(&calling.keys.id());
                if is_new && calling.name.len() <= NAME_BYTES_MAX {
                    self.file(Record::Device(person, calling));
                }
            }
        }
        let devices = self.books.devices.iter().filter(|(_, (id, _))| is_meant(&self.books, id));
        self.read_reports(devices.map(|(id, _)| *id).collect(), &mail).await
    }

    pub(super) async fn read_reports(&mut self, devices: Vec<DeviceId>, mail: &Mail) -> Result<()> {
        let keys =
            self.books.keys.values().rev().map(|it| (it.charter.generation, it.keys.clone()));
        let (keys, org, world) = (Arc::<[_]>::from_iter(keys), self.org, self.world.clone());
        let known = |id: DeviceId| {
            let generation = self.ledger.devices.get(&id).map_or(0, |it| it.rank.0);
            (id, self.books.devices[&id].1.keys, generation)
        };
        let gets =
            Vec::from_iter(devices.into_iter().map(known)).into_iter().map(|(id, device, last)| {
                let (keys, mail) = (keys.clone(), mail.clone());
                async move {
                    // One that has slept through a new charter has its last report under an old name.
                    for (generation, keys) in keys.iter().filter(|it| it.0 >= last) {
                        let mut copies: Vec<Report> =
                            mail.get(&keys.pair(&device).fleet_report()).await?;
                        copies.dedup();
                        if !copies.is_empty() {
                            let checked = copies.into_iter().map(|it| check(org, *generation, it));
                            return Ok((id, Vec::from_iter(checked)));
                        }
                    }
                    Ok::<_, Error>((id, Vec::new()))
                }
            });
        let mut reports = spread(&world, gets);
        let outcome = loop {
            match reports.try_next().await {
                Ok(Some((id, copies))) => copies.into_iter().for_each(|it| self.absorb(id, it)),
                ended => break ended.map(drop),
            }
        };
        self.ledger.save(&*self.db).and(outcome)
    }

    fn absorb(&mut self, carrier: DeviceId, Checked { mut seen, ties, rolls }: Checked) {
        let at = self.world.now();
        ties.iter().for_each(|(label, entries)| self.ledger.tie(*label, entries));
        for (signer, roll) in rolls {
            let seen = SeenRoll { signer, roll, carrier, at };
            if self.books.enter_roll(self.org, &seen, false) {
                self.unfiled.push(Record::Roll(seen));
            }
        }
        // A clock that is ahead must not make a dead device look alive.
        seen.time = seen.time.min(at);
        seen.words.iter_mut().for_each(|it| it.time = it.time.min(at));
        self.ledger.see(carrier, seen);
    }
}

fn check(org: SpaceId, generation: u32, report: Report) -> Checked {
    let Report { count, time, mut health, parts } = report;
    health.release.truncate(health.release.floor_char_boundary(NAME_BYTES_MAX));
    let seen = Seen { rank: (generation, count), time, health, words: Vec::new() };
    let mut checked = Checked { seen, ties: Vec::new(), rolls: Vec::new() };
    for part in parts {
        checked.ties.push((part.label, part.entries));
        // A roll that no remark can hold would stop the office.
        let word = part.word.filter(|it| it.roll.size() <= super::books::FILED_BYTES_MAX);
        if let Some((word, account)) =
            word.and_then(|it| Some((it.clone(), it.open(org, part.label)?)))
        {
            checked.seen.words.push(Spoken { signer: word.signer.id(), time: part.time, account });
            checked.rolls.push((word.signer, word.roll));
        }
    }
    checked
}
