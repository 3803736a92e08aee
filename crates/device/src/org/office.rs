//! Being the operator: keeping a [`cranny_org::Office`] in step with the space that holds it.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    time::Duration,
};

use cranny_engine::{Error::Waiting, Space, Stage, suits_cards};
use cranny_format::{DeviceId, code::Kit, epoch::StoreSpec, keys::DeviceKeys, manifest::Vector};
use cranny_org::{Author, Filed, Label, Office, Order, Summary, is_office, is_rekeying};
use parking_lot::Mutex;
use tokio::sync::{MappedMutexGuard, MutexGuard};

use crate::{Device, Error, Result, Session};

/// How often a running operator reads every report.
const SWEEP_EVERY: Duration = Duration::from_secs(3600);
/// For an invite's usual life after an order, its target may enter another space. He then sweeps again after this
/// many times as long as a sweep takes, if that is sooner.
const PAUSE_PER_SWEEP: u32 = 100;
const INVITE_LIFE_SECONDS: u64 = 86_400;
/// How often he sees to the orders that are not done.
const PURSUE_EVERY: Duration = Duration::from_secs(60);

/// An office, and the state of its space when that was last read.
pub(super) struct Opened {
    office: Office,
    learned: Option<(Vector, BTreeMap<DeviceId, Option<u64>>)>,
}

/// The office, held by one task at a time.
pub struct Desk<'a> {
    opened: MappedMutexGuard<'a, Opened>,
    space: &'a Space,
}

/// Orders that are saved. Every report from before they were asked for must show by now.
pub struct Pursuit {
    orders: Vec<Order>,
    /// The stage that they had reached when every report was last read. No higher one is told before another sweep.
    swept_at: Mutex<Option<Stage>>,
}

/// What a new operator key has come to.
pub struct Rekeyed {
    /// Its generation.
    pub generation: u32,
    /// How many devices it was left for.
    pub devices: usize,
    /// Why it could not be left on some earlier stores. Devices that look there need a new code.
    pub unreached: Vec<Error>,
}

impl Pursuit {
    /// The orders.
    pub fn orders(&self) -> &[Order] {
        &self.orders
    }
}

impl Session {
    /// Whether this space is an organisation's office.
    pub fn is_office(&self) -> bool {
        is_office(self.space.id(), self.charters())
    }

    /// Whether it is one in which a `rekey` has drawn a key, and has not finished.
    pub fn is_rekeying(&self) -> bool {
        is_rekeying(self.space.id(), self.charters())
    }

    fn charters(&self) -> impl Iterator<Item = Filed> {
        self.space.remarks_about(&Filed::KEYS).into_iter().map(|it| it.value)
    }
}

impl Device {
    /// The office in a space, as far as its news are read.
    #[boxed]
    pub async fn desk<'a>(&self, session: &'a Session) -> Result<Desk<'a>> {
        let (mut held, space) = (session.org.office.lock().await, &session.space);
        space.check_running()?;
        if held.is_none() {
            *held = Some(Opened {
                office: Office::new(space.id(), self.world(), space.db())?,
                learned: None,
            });
        }
        let mut opened = MutexGuard::map(held, |it| it.as_mut().expect("it was just opened"));
        let lost = space.devices().into_iter().filter(|it| it.revoked);
        let state =
            (space.heads(), BTreeMap::from_iter(lost.map(|it| (it.id, space.lost_since(it.id)))));
        if opened.learned.as_ref() != Some(&state) {
            opened.office.learn(space.remarks::<Filed>().into_iter().map(|said| {
                let author = match state.1.get(&said.author) {
                    None if said.author == space.device() => Author::This,
                    None => Author::Present,
                    Some(Some(since)) if space.remark_seen_at(&said) < *since => Author::LostLater,
                    Some(_) => Author::Lost,
                };
                (said.value, author)
            }));
            opened.learned = Some(state);
        }
        Ok(Desk { opened, space })
    }

    /// The same, once all that was saved in it or put in its mail before this call must show.
    #[boxed]
    async fn settled_desk<'a>(&self, session: &'a Session) -> Result<Desk<'a>> {
        let runtime = &self.options().runtime;
        let began = runtime.now();
        session.space.read_saved().await?;
        let desk = self.desk(session).await?;
        runtime.sleep_until(began + desk.mail()?.staleness()).await;
        Ok(desk)
    }

    /// Makes a new space an office, whose mail lies on its home stores. Repeating it is harmless.
    #[boxed]
    pub async fn found_office(&self, session: &Session, kit: &Kit) -> Result<()> {
        let (mut desk, stores) = (self.desk(session).await?, session.space.home_stores());
        if desk.charter().is_err() {
            Self::check_suit_an_organisation(&stores)?;
            desk.draw_key(&DeviceKeys::new(kit.secret.clone()), stores)?;
        }
        desk.file().await
    }

    /// Fails unless every person may be given these stores' credentials.
    pub fn check_suit_an_organisation(stores: &[StoreSpec]) -> Result<()> {
        let Some(store) = stores.iter().find(|it| !suits_cards(it)) else { return Ok(()) };
        Err(Error::Invalid(format!(
            "the credential for {} can list or undelete, and every person's code would hold it; use one that cannot",
            store.url
        )))
    }

    /// Reads every report. It may miss those of the last few seconds.
    #[boxed]
    pub async fn sweep<'a>(&self, session: &'a Session) -> Result<Desk<'a>> {
        session.space.read_news().await?;
        let mut desk = self.desk(session).await?;
        desk.sweep(None).await?;
        desk.file().await.map(|()| desk)
    }

    /// Orders a person out, or one device of hers. Repeating it is harmless.
    ///
    /// Her own reports are read first, so that what they said of other admins before now is on record.
    #[boxed]
    pub async fn order_out(
        &self,
        session: &Session,
        person: &str,
        device: Option<&str>,
        since: u64,
    ) -> Result<Pursuit> {
        // Another operator may have filed a device whose hello is gone since, or a new key.
        let mut desk = self.settled_desk(session).await?;
        desk.sweep(Some(person)).await?;
        let targets = desk.find(person, device)?;
        let orders = desk.order(&targets, since);
        desk.file().await.map(|()| Pursuit { orders, swept_at: Mutex::default() })
    }

    /// Reads the answers, puts the orders to those who owe one, and says how they stand. A stage covers every
    /// attached space which had admitted their target by the time that the others reached it, but those `left_out`.
    #[boxed]
    pub async fn pursue(
        &self,
        session: &Session,
        pursuit: &Pursuit,
        left_out: &(dyn Fn(&Label) -> bool + Sync),
    ) -> Result<Summary> {
        let stage = |desk: &Desk| {
            let spaces = desk.summary(&pursuit.orders).spaces;
            let covered = spaces.iter().filter(|it| !left_out(&it.label));
            covered.map(|it| it.answer.stage).min().unwrap_or(Stage::Done)
        };
        let mut desk = self.desk(session).await?;
        // The admins that are known already work meanwhile.
        desk.pursue(&pursuit.orders).await?;
        let mut swept_at = *pursuit.swept_at.lock();
        while swept_at < Some(stage(&desk)) {
            let reached = stage(&desk);
            // While the order waited, its target may have used an invite, and another operator may have
            // added that space's admin or replaced the key.
            if swept_at.is_some() {
                drop(desk);
                desk = self.settled_desk(session).await?;
            }
            desk.sweep(None).await?;
            desk.pursue(&pursuit.orders).await?;
            swept_at = Some(reached);
        }
        *pursuit.swept_at.lock() = Some(stage(&desk));
        Ok(desk.summary(&pursuit.orders))
    }

    /// Replaces the operator key. With no stores named, the mail moves to the office's present homes.
    #[boxed]
    pub async fn rekey(
        &self,
        session: &Session,
        kit: &Kit,
        stores: Option<Vec<StoreSpec>>,
    ) -> Result<Rekeyed> {
        let (kit, space) = (DeviceKeys::new(kit.secret.clone()), &session.space);
        let stores = stores.unwrap_or_else(|| space.home_stores());
        Self::check_suit_an_organisation(&stores)?;
        space.read_saved().await?;
        let mut desk = self.desk(session).await?;
        desk.check_kit(&kit)?;
        // The stores may be why the key is replaced. A device that this misses finds it by its owner's code.
        let _ = desk.sweep(None).await;
        if space.status().revocations.iter().any(|it| it.stage < Stage::Done) {
            return Err(Waiting(
                "a revocation in the office is not done, so that device could read the new key",
            )
            .into());
        }
        desk.draw_key(&kit, stores.clone())?;
        desk.file().await?;
        let (devices, mut unreached) = (desk.hand_out_charter(&kit, &stores).await?, Vec::new());
        let mut given_up = Vec::new();
        for earlier in desk.all_stores().into_iter().skip(1) {
            if let Err(error) = desk.hand_out_charter(&kit, &earlier).await {
                unreached.push(Error::from(error));
                given_up.push(earlier);
            }
        }
        // A sponsor that just missed the new charter has told of its joiner under the old one.
        desk.mail()?.settle().await;
        desk.mail()?.settle().await;
        match desk.sweep_earlier(None, &given_up).await {
            // Those stores have only just taken the charter, so later sweeps go on trying them.
            Err(error) => unreached.push(error.into()),
            Ok(()) => desk.finish_rekey()?,
        }
        desk.file().await?;
        Ok(Rekeyed { generation: desk.charter()?.generation, devices, unreached })
    }

    /// Sweeps, and sees to every order, in each open space that is an office.
    pub(super) async fn keep_office(&self) {
        let (runtime, mut sweeps) = (&self.options().runtime, BTreeMap::new());
        loop {
            runtime.sleep(PURSUE_EVERY).await;
            for session in self.open_sessions().into_iter().filter(Session::is_office) {
                let Ok(orders) = self.desk(&session).await.map(|it| it.orders()) else { continue };
                let is_fresh = |it: &Order| runtime.wall().as_secs() < it.at + INVITE_LIFE_SECONDS;
                let pause = |took: Duration| match orders.iter().any(is_fresh) {
                    true => (PAUSE_PER_SWEEP * took).min(SWEEP_EVERY),
                    false => SWEEP_EVERY,
                };
                let began = runtime.now();
                let is_due =
                    sweeps.get(&session.slot).is_none_or(|(at, took)| began >= *at + pause(*took));
                if is_due && self.sweep(&session).await.is_ok() {
                    sweeps.insert(session.slot, (began, runtime.now() - began));
                }
                if let Ok(mut desk) = self.desk(&session).await {
                    let _ = desk.pursue_all().await;
                }
            }
        }
    }
}

impl Desk<'_> {
    /// Saves what is new in the office's log.
    #[boxed]
    pub async fn file(&mut self) -> Result<()> {
        while let Some(filed) = self.to_file() {
            self.space.remark(&filed).await?;
            self.note_filed(&filed);
        }
        Ok(())
    }

    async fn pursue(&mut self, orders: &[Order]) -> Result<()> {
        self.prepare_to_ask().await?;
        self.opened.office.pursue(orders).await?;
        self.file().await
    }

    async fn pursue_all(&mut self) -> Result<()> {
        self.prepare_to_ask().await?;
        self.opened.office.pursue_all().await?;
        self.file().await
    }

    /// An operator who is cut off asks nothing more.
    async fn prepare_to_ask(&mut self) -> Result<()> {
        self.file().await?;
        Ok(self.space.check_reach().await?)
    }
}

impl Deref for Desk<'_> {
    type Target = Office;

    fn deref(&self) -> &Office {
        &self.opened.office
    }
}

impl DerefMut for Desk<'_> {
    fn deref_mut(&mut self) -> &mut Office {
        &mut self.opened.office
    }
}
