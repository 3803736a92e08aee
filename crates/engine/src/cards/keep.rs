//! Keeping a device's card able to cut it off from one space.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{
    DeviceId, Format,
    card::{Flaw, Issued, Record, Stub, Trail, Withdrawn, credential_hint},
    epoch::{StoreSpec, StoreState},
    keys::Identity,
    manifest::Fact,
    pickup::{Anchor, Ticket},
};

use super::{Stubs, Wallet, outside::Homes, sheet, vetting::withhold, wallet::hash_of};
use crate::{Env, Error, Result, Space, tasks::try_concurrently};

const RETRY_PAUSE: Duration = Duration::from_secs(10);
const TRAILS_AT_ONCE: usize = 16;

/// Why a device's card does not cover a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CardGap {
    /// It can never say `cut off` there, as things stand.
    Flaw(Flaw),
    /// It has not been told of the latest change.
    Behind,
    /// This disk knows nothing of a card that the device has made, so it is an older backup.
    Forgotten,
    /// It was made by an earlier entry of the device, before that started anew.
    Predecessors,
    /// It is kept on a store that the space has given up, and that will not last.
    StoreRemoved,
}

/// Tells the card of a first pickup. It gets no new credential yet, since none can be tried on the space's
/// other stores before those are known.
pub(crate) async fn record_entry(env: &Env, anchor: &Anchor, device: Identity) -> Result<()> {
    let Some(wallet) = &env.wallet else { return Ok(()) };
    let Some(stub) = wallet.stubs()?.standing() else { return Ok(()) };
    let mut sheet = sheet::of_entry(env, anchor, device);
    let is_new = |it: &&StoreSpec| {
        !it.credential.is_empty()
            && !stub.has(stub.mark_of(it))
            && stub.stores.iter().all(|printed| printed.credential != it.credential)
    };
    let untried = Vec::from_iter(sheet.stores.iter().filter(is_new).map(|it| it.id));
    if !untried.is_empty() {
        withhold(&mut sheet, &untried);
    }
    wallet.append(&stub.card, Record::Sheet(sheet.into())).await
}

/// Must succeed before a first pickup's anchor reaches the disk. The card puts its notice, waits S and
/// reads its log, so one of the two sees the other.
#[boxed]
pub(crate) async fn cover_entry(env: &Env, anchor: &Anchor, device: Identity) -> Result<()> {
    let Some(wallet) = &env.wallet else { return Ok(()) };
    let Some(stub) = wallet.stubs()?.standing() else { return Ok(()) };
    let is_used = async {
        if wallet.is_used(&stub).await? {
            return Ok(true);
        }
        record_entry(env, anchor, device).await?;
        wallet.outside.homes(&stub.stores).settle().await;
        wallet.is_used(&stub).await
    };
    match is_used.await {
        Ok(false) => Ok(()),
        Ok(true) => Err(Error::Forbidden(
            "this device's card has been used, so it enters no space; if it is safe again, run `cranny card cancel`",
        )),
        Err(Error::Unavailable { url, mut cause }) => {
            cause.message += "; this device's card is kept there, and must hear of each new space \
                              unless you run `cranny card cancel`";
            Err(Error::Unavailable { url, cause })
        }
        Err(error) => Err(error),
    }
}

impl Space {
    /// Tells the space of this device's card and the card of the space, and ends cancelled cards.
    #[boxed]
    pub async fn keep_card(&self) -> Result<()> {
        let (Some(wallet), stubs) = (&self.reach.env.wallet, self.stubs()?) else { return Ok(()) };
        if stubs.live.is_none() && !stubs.ending.contains_key(&self.space) {
            return Ok(());
        }
        self.catch_up_once().await?;
        let _alone = self.pickup_turn.lock().await;
        let is_withdrawn =
            |it: &Stub| self.with(|state| state.is_card_withdrawn(self.me, &it.card));
        if let Some(stub) = stubs.standing().filter(is_withdrawn) {
            wallet.recall_cancellation(&stub.card).await?;
        }
        let ended = self.end_cards(wallet).await;
        if let Some(stub) = wallet.stubs()?.standing() {
            self.announce_card(&stub).await?;
            let homes = self.top().stratum.homes.clone().into_iter();
            let homes = Vec::from_iter(homes.filter_map(|home| self.reach.spec(home)));
            self.try_unused_credentials(&homes).await?;
            self.try_new_neighbours(true).await?;
            let sheet = self.sheet(&stub.card)?;
            let recorded = stub.recorded.get(&self.space);
            if recorded.is_none_or(|it| it.hash != hash_of(&sheet) || !it.withheld.is_empty()) {
                // The sheet counts on the announcement, which may still be queued.
                self.flush().await?;
                self.under_lease(wallet.append(&stub.card, Record::Sheet(sheet.into()))).await?;
            }
            self.outlive_heirs(stub.card).await?;
        }
        ended
    }

    /// [`Self::keep_card`], until it succeeds. A card's stores are none of the space's, so their trouble
    /// holds nothing else up.
    #[boxed]
    pub(crate) async fn keep_card_patiently(&self) {
        while self.keep_card().await.is_err() {
            self.clock().sleep(RETRY_PAUSE).await;
        }
        // Each change in the space would try a withheld credential again.
        let recorded = self.stubs().ok().and_then(|it| it.live?.recorded.remove(&self.space));
        if recorded.is_some_and(|it| !it.withheld.is_empty()) {
            self.clock().sleep(RETRY_PAUSE).await;
        }
    }

    /// [`Self::keep_card`], for as long as a pass can spare. [`Self::card_gap`] says what is left.
    #[boxed]
    pub async fn keep_card_briefly(&self) {
        self.clock().timeout(RETRY_PAUSE + 3 * self.staleness(), self.keep_card()).await;
    }

    /// Why this device's card does not cover the space, if it has one.
    pub fn card_gap(&self) -> Result<Option<CardGap>> {
        let stubs = self.stubs()?;
        let live = stubs.live.as_ref().map(|stub| stub.card);
        if self.own_cards(&stubs).into_iter().any(|(card, stands)| stands && Some(card) != live) {
            return Ok(Some(CardGap::Forgotten));
        }
        let Some(stub) = stubs.standing() else { return Ok(None) };
        let mut stores = stub.stores.iter().filter_map(|it| self.reach.spec(it.id));
        if stores.any(|it| it.state != StoreState::Active) {
            return Ok(Some(CardGap::StoreRemoved));
        }
        let (mut sheet, recorded) = (self.sheet(&stub.card)?, stub.recorded.get(&self.space));
        let is_behind = recorded.is_none_or(|it| it.hash != hash_of(&sheet));
        withhold(&mut sheet, recorded.map_or(&[], |it| &it.withheld));
        Ok(sheet.flaw.map(CardGap::Flaw).or(is_behind.then_some(CardGap::Behind)))
    }

    /// This device's cards that it has not cancelled, with any that its disk has forgotten.
    pub fn standing_cards(&self) -> Result<Vec<Identity>> {
        let cards = self.own_cards(&self.stubs()?).into_iter();
        Ok(cards.filter_map(|(card, stands)| stands.then_some(card)).collect())
    }

    /// The cards of this device's earlier entries that nothing has ended. `predecessors` are those from
    /// before it started anew, and so forgot even a card that outlasted a journey.
    pub fn earlier_cards(&self, predecessors: &[DeviceId]) -> Vec<Identity> {
        self.with(|state| {
            let tag = |id| state.roster.devices.get(&id).map(|it| it.profile.tag);
            let is_own =
                |id| id != self.me && tag(id) == tag(self.me) && !state.has_retired_all(id);
            let cards = state.remarks.all::<Issued>().filter(|it| {
                (predecessors.contains(&it.author) || is_own(it.author))
                    && ![it.author, self.me]
                        .iter()
                        .any(|by| state.is_card_withdrawn(*by, &it.value.card))
            });
            cards.map(|it| it.value.card).collect()
        })
    }

    /// Whether an entry has announced this card, and so has told it of itself.
    pub fn has_announced(&self, entry: DeviceId, card: &Identity) -> bool {
        self.with(|state| {
            state.remarks.all::<Issued>().any(|it| (it.author, it.value.card) == (entry, *card))
        })
    }

    /// The devices that are in, and whose cards probably have this credential printed on them.
    pub fn cards_that_hold(&self, credential: &str) -> Vec<DeviceId> {
        self.with(|state| {
            let holders = state.remarks.all::<Issued>().filter(|it| {
                it.value.credentials.contains(&credential_hint(&it.value.card, credential))
                    && !state.standing.revoked.contains(&it.author)
                    && !state.is_card_withdrawn(it.author, &it.value.card)
            });
            holders.map(|it| it.author).collect()
        })
    }

    /// Leaves each card the way from a pickup to all that were announced after it. The mover then waits
    /// S and fetches the old one. A card deletes that, waits S and looks here, so one sees the other.
    #[boxed]
    pub(crate) async fn lay_trails(&self, from: &Ticket) -> Result<()> {
        let (homes, (_, tickets)) = (&Homes::new(&self.reach, &from.homes), self.tickets(self.me)?);
        let first = tickets.iter().position(|it| it.seed == from.seed).map_or(0, |at| at + 1);
        let (cards, mut puts) = (self.own_cards(&self.stubs()?), Vec::new());
        let wallet = self.reach.env.wallet.as_ref().filter(|_| cards.values().any(|it| *it));
        if wallet.is_some() {
            self.try_new_neighbours(true).await?;
        }
        let stub = self.stubs()?.live;
        for (number, ticket) in (0..).zip(&tickets).skip(first) {
            let mut stores = self.stores_for_card(stub.as_ref(), &ticket.homes);
            if let Some(wallet) = wallet {
                let strong = wallet.grown_strong(self.space, &stores).await?;
                stores.retain(|it| !strong.contains(it));
            }
            for (card, stands) in cards.clone() {
                let trail = Trail { ticket: ticket.clone(), stores: stores.clone() };
                let place = self.reach.pair(&self.keys, &card).trail(from, number);
                puts.push(async move { homes.write(&place, &stands.then_some(trail)).await });
            }
        }
        try_concurrently(TRAILS_AT_ONCE, puts).await.map(drop)
    }

    pub(super) fn has_remarks(&self) -> bool {
        self.format() >= Format::Three
    }

    pub(super) fn stubs(&self) -> Result<Stubs> {
        self.reach.env.wallet.as_ref().map_or_else(|| Ok(Stubs::default()), Wallet::stubs)
    }

    /// Every card that may know a pickup of this entry, and whether it stands.
    fn own_cards(&self, stubs: &Stubs) -> BTreeMap<Identity, bool> {
        self.with(|state| {
            let issued = state.remarks.all::<Issued>().filter(|it| it.author == self.me);
            let known = issued.map(|it| it.value.card).chain(stubs.live.as_ref().map(|it| it.card));
            let ending = stubs.ending.get(&self.space).into_iter().flatten();
            let known = known.map(|card| (card, !state.is_card_withdrawn(self.me, &card)));
            known.chain(ending.map(|card| (*card, false))).collect()
        })
    }

    async fn announce_card(&self, Stub { card, stores, .. }: &Stub) -> Result<()> {
        if self.has_announced(self.me, card) || !self.has_remarks() {
            return Ok(());
        }
        let printed = stores.iter().map(|store| &store.credential).filter(|it| !it.is_empty());
        let credentials = printed.map(|credential| credential_hint(card, credential)).collect();
        let admins = self.top().admins.iter().map(Identity::id).collect();
        self.remark(&Issued { card: *card, credentials, admins }).await
    }

    /// Tells the admins of cancelled cards, and moves to a pickup that those do not know.
    async fn end_cards(&self, wallet: &Wallet) -> Result<()> {
        let Some(cards) = wallet.stubs()?.ending.remove(&self.space) else { return Ok(()) };
        let facts = self.with(|state| {
            let untold = cards.iter().filter(|card| !state.is_card_withdrawn(self.me, card));
            Vec::from_iter(untold.map(|card| Fact::remark(&Withdrawn(*card))))
        });
        if self.has_remarks() && !facts.is_empty() {
            self.publish(facts).await?;
        }
        self.move_pickup_now(true).await?;
        wallet.forget_ended(self.space, &cards).await
    }
}
