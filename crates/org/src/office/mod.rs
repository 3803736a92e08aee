//! The operator's side.
//!
//! The caller holds the office's space. It hands this the remarks there, and saves the new ones.

mod books;
mod fleet;
mod ledger;
mod orders;
mod sweep;
mod targets;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_env::Db;
use cranny_format::{
    DeviceId, Hash, Signed, SpaceId,
    epoch::StoreSpec,
    keys::{DeviceKeys, Secret},
};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

pub(crate) use self::sweep::HELLO_DEVICES_MAX;
use self::{
    books::{Books, Key, Record},
    ledger::Ledger,
};
pub use self::{
    books::{Calling, Filed, Person, is_office, is_rekeying},
    fleet::{DeviceRow, SpaceRow},
    orders::{Finding, Standing, Summary},
};
use crate::{
    Badge, Charter, Code, Error, Mail, NAME_BYTES_MAX, Papers, PersonId, Result, World,
    order::Inbox,
};

/// Enough to fill three stores' windows.
const REQUESTS_AT_ONCE: usize = 768;

/// What has become of the operator who made a remark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    /// It is this device, which has checked what it filed.
    This,
    /// He is still in the office.
    Present,
    /// This device's user has revoked him, as lost since a later time. So it files his orders again.
    LostLater,
    /// He is revoked, and his orders lapse.
    Lost,
}

/// What one operator knows.
pub struct Office {
    org: SpaceId,
    world: World,
    db: Arc<dyn Db>,
    books: Books,
    ledger: Ledger,
    /// The records that are in the books, and not yet in the office's log.
    unfiled: Vec<Record>,
    /// When each ask was last found in each admin's inbox, or put there.
    delivered: BTreeMap<(DeviceId, Hash), Duration>,
}

impl Office {
    /// Opens the ledger in the database of the space with this id.
    pub fn new(org: SpaceId, world: World, db: Arc<dyn Db>) -> Result<Self> {
        let (ledger, (books, unfiled, delivered)) = (Ledger::load(&*db)?, Default::default());
        Ok(Self { org, world, db, books, ledger, unfiled, delivered })
    }

    /// Takes in all of the office's remarks, each with what has become of its author.
    pub fn learn(&mut self, remarks: impl IntoIterator<Item = (Filed, Author)>) {
        self.books.orders.clear();
        let own = Filed { has_key: false, records: self.unfiled.clone() };
        let (mut rolls, mut inherited) = (Vec::new(), Vec::new());
        for (filed, author) in remarks.into_iter().chain([(own, Author::This)]) {
            for record in filed.records {
                match record {
                    Record::Order(order) if author == Author::LostLater => inherited.push(order),
                    Record::Order(_) if author == Author::Lost => {}
                    Record::Roll(roll) => rolls.push((roll, author == Author::This)),
                    _ => self.books.enter(self.org, record),
                }
            }
        }
        for (roll, is_checked) in rolls {
            self.books.enter_roll(self.org, &roll, is_checked);
        }
        for order in inherited {
            if !self.books.orders.get(&order.person).is_some_and(|it| it.contains(&order)) {
                self.file(Record::Order(order));
            }
        }
    }

    /// The next remark to save. Nothing that rests on it may leave the device until there are no more.
    pub fn to_file(&self) -> Option<Filed> {
        (!self.unfiled.is_empty()).then(|| Filed::of_first(&self.unfiled))
    }

    /// Notes that the remark from [`Self::to_file`] is saved.
    pub fn note_filed(&mut self, filed: &Filed) {
        self.unfiled.drain(..filed.records.len());
    }

    /// The organisation.
    pub fn org(&self) -> SpaceId {
        self.org
    }

    /// The charter that stands.
    pub fn charter(&self) -> Result<&Charter> {
        Ok(&self.key()?.charter)
    }

    /// The stores that it names.
    pub fn mail(&self) -> Result<Mail> {
        Ok(self.world.mail(&self.charter()?.stores))
    }

    /// Draws the first operator key, or the next.
    pub fn draw_key(&mut self, kit: &DeviceKeys, stores: Vec<StoreSpec>) -> Result<()> {
        self.check_kit(kit)?;
        let secret = Secret::random(&mut self.world.runtime.rng());
        let generation = self.charter().map_or(0, |it| it.generation).saturating_add(1);
        let operator = DeviceKeys::new(secret.clone()).identity();
        let charter = Signed::new(&Charter { generation, operator, stores }, self.org, kit);
        Charter::open(&charter, &kit.identity())
            .map_err(|_| Error::Invalid("an organisation has one to three stores".into()))?;
        self.file(Record::Key { kit: kit.identity(), charter, secret });
        Ok(())
    }

    /// Fails unless these are the keys of the office's kit.
    pub fn check_kit(&self, kit: &DeviceKeys) -> Result<()> {
        let is_own = kit.identity().space() == self.org;
        is_own.then_some(()).ok_or(Error::Invalid("that is not the office's kit".into()))
    }

    /// The stores of every charter so far, latest first. A device may still be looking at any of them.
    pub fn all_stores(&self) -> Vec<Vec<StoreSpec>> {
        let mut all: Vec<Vec<StoreSpec>> = Vec::new();
        for Key { charter, .. } in self.books.keys.values().rev() {
            if !all.iter().any(|it| are_the_same(it, &charter.stores)) {
                all.push(charter.stores.clone());
            }
        }
        all
    }

    /// Leaves the standing charter on these stores, for everyone whom no order names. Returns how many
    /// devices that is.
    pub async fn hand_out_charter(&self, kit: &DeviceKeys, stores: &[StoreSpec]) -> Result<usize> {
        self.check_kit(kit)?;
        let (key, mail, books) = (self.key()?, self.world.mail(stores), &self.books);
        let people = books.people.iter().filter(|(id, _)| !books.has_left(**id));
        let mut to = Vec::from_iter(people.map(|(id, it)| (it.code, *id)));
        let codes = to.len();
        let stays = |(id, it): &&(PersonId, Calling)| {
            books.people.contains_key(id) && books.lost_since(Some(*id), it.tag).is_none()
        };
        to.extend(books.devices.values().filter(stays).map(|(id, it)| (it.keys, *id)));
        let devices = to.len() - codes;
        let puts = to.into_iter().map(|(keys, person)| {
            let (kit, mail, papers) = (kit.clone(), mail.clone(), self.papers_of(key, person));
            async move { mail.put(&kit.pair(&keys).charter(), &papers).await }
        });
        spread(&self.world, puts).try_collect::<()>().await?;

        // An admin would look for it only hourly, and orders would wait for that.
        mail.settle().await;
        let inbox = Inbox { generation: key.charter.generation, asks: Vec::new() };
        let admins = self.ledger.devices.iter().filter(|(_, it)| !it.words.is_empty());
        let nudges = Vec::from_iter(admins.filter_map(|(id, seen)| {
            let earlier = books.keys.values().rfind(|it| it.charter.generation == seen.rank.0)?;
            let (keys, device) = (earlier.keys.clone(), books.devices.get(id)?.1.keys);
            let (mail, inbox) = (mail.clone(), inbox.clone());
            let nudge = async move { mail.put(&keys.pair(&device).inbox(), &inbox).await };
            (seen.rank.0 < key.charter.generation).then_some(nudge)
        }));
        spread(&self.world, nudges.into_iter()).try_collect::<()>().await.map(|()| devices)
    }

    /// Notes that the standing charter is handed out, and that all which was said under earlier ones is read.
    pub fn finish_rekey(&mut self) -> Result<()> {
        self.file(Record::HandedOut(self.key()?.signed.hash()));
        Ok(())
    }

    /// Makes each person's code. It is not kept. A name that somebody has is refused, unless it is given `again`.
    pub fn add(&mut self, names: &[String], again: bool) -> Result<Vec<Code>> {
        let books = &self.books;
        let staying = books.people.iter().filter(|(id, _)| !again && !books.has_left(**id));
        let mut taken = BTreeSet::from_iter(staying.map(|(_, it)| &it.name));
        for name in names {
            let is_odd = |it: char| it == '/' || it.is_control();
            if name.trim().is_empty() || name.len() > NAME_BYTES_MAX || name.contains(is_odd) {
                return Err(Error::Invalid(format!("{name:?} cannot be a person's name")));
            }
            if !taken.insert(name) {
                return Err(Error::Invalid(format!(
                    "there is a person called {name:?} already; for a new code of hers, add --again"
                )));
            }
        }
        let kit = self.books.kit.ok_or_else(no_office)?;
        let mut add = |name: &String| {
            let secret = Secret::random(&mut self.world.runtime.rng());
            let code = DeviceKeys::new(secret.clone()).identity();
            self.file(Record::Person(Person { name: name.clone(), code }));
            Ok(Code { secret, kit, papers: self.papers_of(self.key()?, PersonId::of(&code)) })
        };
        names.iter().map(&mut add).collect()
    }

    fn papers_of(&self, key: &Key, person: PersonId) -> Papers {
        let badge = Badge { person, name: self.books.people[&person].name.clone() };
        Papers { charter: key.signed.clone(), badge: Signed::new(&badge, self.org, &key.keys) }
    }

    fn key(&self) -> Result<&Key> {
        self.books.keys.values().next_back().ok_or_else(no_office)
    }

    fn file(&mut self, record: Record) {
        self.books.enter(self.org, record.clone());
        self.unfiled.push(record);
    }
}

fn are_the_same(one: &[StoreSpec], other: &[StoreSpec]) -> bool {
    one.iter().map(|it| &it.url).eq(other.iter().map(|it| &it.url))
}

fn no_office() -> Error {
    Error::Invalid("this space is no organisation's office".into())
}

/// Runs each job as a task of its own, since each agrees on a secret and may check signatures.
fn spread<'a, T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    world: &World,
    jobs: impl Iterator<Item = F> + Send + 'a,
) -> BoxStream<'a, T> {
    let runtime = world.runtime.clone();
    let start = move |job: F| {
        let (task, handle) = job.remote_handle();
        runtime.spawn(task.boxed());
        handle
    };
    stream::iter(jobs).map(start).buffer_unordered(REQUESTS_AT_ONCE).boxed()
}
