//! Asking the keepers to see to a store that has gone back, and their answers.
//!
//! Only a keeper can name a vault's places, and its own counts do not show every restore. So an admin that
//! learns of one asks, and each answer names the ask that it is for. Until the store is swept, no device
//! goes by what the keepers have said of their loans.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, StoreId, VaultId,
    enrolment::Role,
    epoch::StoreState,
    manifest::Fact,
    remark::{Keep, Kind, Remark},
};
use serde::{Deserialize, Serialize};

use super::custody::Part;
use crate::{
    Db, Error, Result, Space,
    state::{State, Update},
    tables,
};

/// An admin's word that a store may have lost some of a vault, or brought its deleted places back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Ask {
    vault: VaultId,
    store: StoreId,
    /// Tells it from the other times that this admin has asked.
    number: u64,
}

impl Remark for Ask {
    const KIND: Kind = Kind::new(357, Role::Admin, Keep::Latest);
    type Subject = (VaultId, StoreId);

    fn subject(&self) -> Self::Subject {
        (self.vault, self.store)
    }
}

/// How far a keeper has come with a store, by work that began after it read an ask.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    /// It serves no place that was given up.
    Swept,
    /// It also has a good piece of each blob that belongs there, unless that is lost.
    Refilled,
}

/// A keeper's answer to one ask.
#[derive(Serialize, Deserialize)]
struct Answer {
    asker: DeviceId,
    ask: Ask,
    stage: Stage,
}

impl Remark for Answer {
    const KIND: Kind = Kind::new(358, Role::Admin, Keep::Latest);
    type Subject = (DeviceId, VaultId, StoreId);

    fn subject(&self) -> Self::Subject {
        (self.asker, self.ask.vault, self.ask.store)
    }
}

/// This device's part in the asks.
#[derive(Default)]
pub(crate) struct Asks {
    /// The number of its own latest on each vault and store. It is the row of [`Part::Asks`].
    own: BTreeMap<(VaultId, StoreId), u64>,
    /// Those that this run has taken on as a keeper. The next run begins any that are unanswered anew.
    taken: BTreeSet<(DeviceId, Ask)>,
    /// How often this run has come to doubt a store. Work that began before the latest time does not count.
    pub(super) doubts: u64,
}

impl Asks {
    pub fn load(db: &dyn Db) -> Result<Self> {
        let own = tables::get(db, &Part::Asks.key(()))?.unwrap_or_default();
        Ok(Self { own, ..Self::default() })
    }

    fn own(&self) -> impl Iterator<Item = Ask> {
        self.own.iter().map(|(&(vault, store), &number)| Ask { vault, store, number })
    }
}

impl State {
    /// Has the keepers sweep and refill a store that has gone back. If this device is one, it begins at once.
    pub(crate) fn ask_keepers(&mut self, update: &mut Update, store: StoreId, wall: u64) {
        self.doubt_kept_vaults_on(update, store);
        let mut vaults = Vec::from_iter(self.vaults.all.keys().copied());
        vaults.retain(|id| self.may_remark_as_admin() && self.vault_stores(*id).contains(&store));
        for vault in vaults {
            // The time keeps a restored disk from repeating a number that has been answered.
            let said = self.remarks.about::<Ask>(&(vault, store)).filter(|it| it.author == self.me);
            let own = self.vaults.asks.own.get(&(vault, store)).copied();
            let before = said.map(|it| it.value.number).chain(own);
            let number = before.map(|it| it.wrapping_add(1)).fold(wall, Ord::max);
            self.vaults.asks.own.insert((vault, store), number);
            update.tx.put(Part::Asks.key(()), &self.vaults.asks.own);
            if self.kept_vaults().iter().any(|it| it.id == vault) {
                self.vaults.asks.taken.insert((self.me, Ask { vault, store, number }));
            }
            update.standing_changed = true;
        }
    }

    /// The asks that this admin has yet to publish.
    pub(crate) fn untold_asks(&self) -> Vec<Fact> {
        let is_told = |ask: &Ask| {
            let mut said = self.remarks.about::<Ask>(&ask.subject());
            said.any(|it| it.author == self.me && it.value == *ask)
        };
        let own = self.vaults.asks.own().filter(|_| self.may_remark_as_admin());
        own.filter(|ask| !is_told(ask)).map(|ask| Fact::remark(&ask)).collect()
    }

    fn may_remark_as_admin(&self) -> bool {
        self.is_acting_admin() && self.takes_wrapped_remarks()
    }

    /// Each admin's latest asks, with how far a keeper that is still in has said that it has come.
    fn asks(&self) -> impl Iterator<Item = (DeviceId, Ask, Option<Stage>)> {
        let told = self.remarks.all::<Ask>().map(|it| (it.author, it.value));
        let told = told.filter(|(asker, ask)| {
            *asker != self.me || !self.vaults.asks.own.contains_key(&ask.subject())
        });
        let all = told.chain(self.vaults.asks.own().map(|ask| (self.me, ask)));
        all.filter_map(|(asker, ask)| {
            let vault = self.vaults.all.get(&ask.vault)?;
            self.standing.stores.get(&ask.store).filter(|it| it.state != StoreState::Destroyed)?;
            let answers =
                self.remarks.about::<Answer>(&(asker, ask.vault, ask.store)).filter(|it| {
                    it.value.ask == ask
                        && vault.was_appointed(it.author)
                        && !self.standing.revoked.contains(&it.author)
                });
            Some((asker, ask, answers.map(|it| it.value.stage).max()))
        })
    }

    /// The asks about vaults that may hold something, and that no keeper has taken as far as `stage`.
    fn asks_short_of(&self, stage: Stage) -> impl Iterator<Item = Ask> {
        let short = self.asks().filter(move |it| it.2 < Some(stage)).map(|it| it.1);
        short.filter(|ask| self.live_vaults().any(|(id, _)| id == ask.vault))
    }

    fn is_in_use(&self, store: StoreId) -> bool {
        self.standing.top.stratum.stores.contains(&store)
    }

    /// The vaults whose deleted places a store in use may serve. A removed store may be off for good (I8).
    pub(super) fn unswept_vaults(&self) -> BTreeSet<VaultId> {
        let asks = self.asks_short_of(Stage::Swept).filter(|ask| self.is_in_use(ask.store));
        asks.map(|ask| ask.vault).collect()
    }

    /// Whether each vault that has used a store has yet to be swept off it, as this admin has asked.
    pub(crate) fn awaits_own_asks(&self, store: StoreId) -> bool {
        let unswept = self.asks().filter(|(asker, _, stage)| *asker == self.me && stage.is_none());
        let unswept = BTreeSet::from_iter(unswept.map(|(_, ask, _)| ask.subject()));
        let mut vaults =
            self.vaults.all.keys().filter(|id| self.vault_stores(**id).contains(&store));
        vaults.all(|id| unswept.contains(&(*id, store)))
    }

    /// Whether a keeper has yet to say that a store in use has its copies again.
    pub(crate) fn awaits_vault_refill(&self) -> bool {
        self.asks_short_of(Stage::Refilled).any(|ask| self.is_in_use(ask.store))
    }

    /// Whether a keeper has yet to sweep or refill a store that went back, or to leave one that is out of use.
    pub(super) fn awaits_keeper_on(&self, store: StoreId) -> bool {
        let stage = if self.is_in_use(store) { Stage::Refilled } else { Stage::Swept };
        self.asks_short_of(stage).any(|ask| ask.store == store)
            || !self.is_in_use(store) && self.may_vault_use(store)
    }

    /// The asks that this keeper has yet to take on, with how far any keeper has come.
    fn asks_to_take(&self) -> Vec<(DeviceId, Ask, Option<Stage>)> {
        let kept = self.kept_vaults();
        let due = self.asks().filter(|(asker, ask, stage)| {
            kept.iter().any(|it| it.id == ask.vault)
                && *stage < Some(self.last_stage(ask))
                && !self.vaults.asks.taken.contains(&(*asker, *ask))
        });
        due.collect()
    }

    /// A closed vault is emptied instead of refilled.
    fn last_stage(&self, ask: &Ask) -> Stage {
        let is_refilled = self.is_vault_open(ask.vault) && self.is_in_use(ask.store);
        if is_refilled { Stage::Refilled } else { Stage::Swept }
    }

    /// What this keeper can say now, beyond what any has said.
    fn untold_answers(&self) -> Vec<Fact> {
        let kept = self.kept_vaults();
        let answers = self.asks().filter_map(|(asker, ask, said)| {
            kept.iter().find(|it| it.id == ask.vault && self.may_remark_as_admin())?;
            self.vaults.asks.taken.get(&(asker, ask))?;
            let held = &self.vaults.custody.held[&ask.vault];
            let stage = match () {
                () if held.restored.contains(&ask.store) => return None,
                () if held.depleted.contains(&ask.store) => Stage::Swept,
                () => self.last_stage(&ask),
            };
            (said < Some(stage)).then(|| Fact::remark(&Answer { asker, ask, stage }))
        });
        answers.collect()
    }

    /// Whether this keeper has an ask to take on, or one to answer.
    pub(super) fn owes_answer(&self) -> bool {
        self.asks_to_take().iter().any(|(_, ask, _)| self.is_in_use(ask.store))
            || !self.untold_answers().is_empty()
    }
}

impl Space {
    /// Has this keeper go by the asks about these stores, as if its own count had shown each restore.
    pub(super) fn take_asks(&self, stores: &[StoreId]) -> Result<()> {
        let due = |state: &State| {
            let mut due = state.asks_to_take();
            due.retain(|(_, ask, _)| stores.contains(&ask.store));
            due
        };
        if self.with(due).is_empty() {
            return Ok(());
        }
        self.reach.rare("a keeper was told of a store that went back");
        self.update(|state, update| {
            for (asker, ask, stage) in due(state) {
                state.doubt_vault_on(update, ask.vault, ask.store, stage.is_none());
                state.vaults.asks.taken.insert((asker, ask));
            }
            Ok(())
        })
    }

    /// Says how far this keeper has come with the asks that it has taken on.
    #[boxed]
    pub(super) async fn answer_asks(&self) -> Result<()> {
        let answers = self.with(|state| match state.check_writable() {
            Ok(()) => state.untold_answers(),
            Err(_) => Vec::new(),
        });
        if answers.is_empty() { Ok(()) } else { self.publish(answers).await }
    }

    /// Fails while a store that went back, or that is out of use, waits for work that only a keeper can do.
    /// If this device is one, it does that work.
    #[boxed]
    pub async fn require_keepers_finished(&self, store: StoreId) -> Result<()> {
        let is_due = |state: &State| state.awaits_keeper_on(store);
        if self.with(is_due) {
            self.refresh().await?;
            self.tend_vault().await?;
        }
        self.with(|state| match is_due(state) {
            false => Ok(()),
            true if state.is_in_use(store) => Err(Error::Waiting(
                "a keeper has yet to check the older files on that store, and to put back any that it lacks",
            )),
            true => Err(Error::Waiting("a keeper has yet to see to the older files that were on that store")),
        })
    }
}
