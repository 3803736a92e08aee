//! Finding out what has become of a card's log, and making up for what it has lost.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    Hash,
    card::{Mark, Record, Stub, Tie},
    epoch::StoreSpec,
    pickup::read_quorum,
};
use futures::{StreamExt, stream::FuturesUnordered};

use super::{Outside, Wallet, log::RECORDS_MAX, outside::Homes, wallet::RECORDS_AT_ONCE};
use crate::{Result, Traffic, reach::Need, tasks::try_concurrently};

/// How long the last store may hold up the look for the first receipt.
const LAST_STORE_PATIENCE: Duration = Duration::from_secs(2);

/// What a card's stores say of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CardHealth {
    /// They take its credentials, and have its log.
    Works,
    /// Somebody has used it.
    Used,
    /// They have lost some of its log, or that is too long.
    Broken,
    /// It was cancelled, and this disk is from before that.
    Cancelled,
}

impl Outside {
    /// Whether a card has been used. One with two stores needs only one of them, so this asks both.
    #[boxed]
    pub async fn is_used(&self, stores: &[StoreSpec], tie: &Tie) -> Result<bool> {
        let (Homes { reach, ids }, place) = (self.homes(stores), tie.notice());
        let need = if ids.len() == 2 { Need::All } else { Need::Quorum };
        let open = |bytes| place.open::<()>(bytes).ok();
        Ok(!reach.find(&ids, place.name, need, Traffic::Control, open).await?.values.is_empty())
    }
}

impl Wallet {
    /// Asks the live card's stores about it, with the credentials that are printed on it. If they have
    /// lost records, it makes sure that the card sees that too.
    #[boxed]
    pub async fn health(&self, stub: &Stub) -> Result<CardHealth> {
        if stub.has(Mark::Cancelled) {
            return Ok(CardHealth::Cancelled);
        }
        let homes = self.outside.homes(&stub.stores);
        let (is_used, is_cancelled, mut missing) = futures::try_join!(
            self.is_used(stub),
            is_cancelled(&homes, stub),
            sign_of_loss(&homes, stub)
        )?;
        if is_cancelled {
            return self.recall_cancellation(&stub.card).await.map(|()| CardHealth::Cancelled);
        }
        if missing.is_some() {
            homes.settle().await;
            missing = sign_of_loss(&homes, stub).await?;
        }
        if missing.is_some() {
            // The next look tries again, and the user must hear of the loss now.
            let _ = self.show_loss(&homes, stub, missing).await;
        } else if !stub.has(Mark::FirstReceipt) {
            let _ = self.put_first_receipt(&homes, stub).await;
        }
        Ok(match missing.is_some() || stub.has(Mark::Broken) || stub.next.count() >= RECORDS_MAX {
            _ if is_used => CardHealth::Used,
            true => CardHealth::Broken,
            false => CardHealth::Works,
        })
    }

    pub(super) async fn is_used(&self, stub: &Stub) -> Result<bool> {
        self.outside.is_used(&stub.stores, &stub.tie).await
    }

    /// Lets a card that an earlier release has made show the loss of its older records.
    async fn put_first_receipt(&self, homes: &Homes, stub: &Stub) -> Result<()> {
        homes.write(&stub.tie.receipt(0), &()).await?;
        let _turn = self.turn.lock().await;
        self.edit(|live| {
            if live.card == stub.card {
                live.set(Mark::FirstReceipt, true);
            }
        })
    }

    /// Puts every receipt again, since it cannot name the records, and has each space send its sheet anew.
    async fn show_loss(&self, homes: &Homes, stub: &Stub, missed: Option<u64>) -> Result<()> {
        let _turn = self.turn.lock().await;
        let Some(stub) = self.stubs()?.live.filter(|it| it.card == stub.card) else {
            return Ok(());
        };
        self.edit(|stub| {
            stub.set(Mark::Broken, true);
            stub.recorded.values_mut().for_each(|it| it.hash = Hash::default());
            stub.missed = missed;
        })?;
        // The fork that leads to its present chain may be lost too.
        let count = stub.next.count();
        let mut all =
            BTreeSet::from_iter((0..count).flat_map(|at| [at, stub.next.position - count + at]));
        all.retain(|at| Some(*at) != missed);
        // The one that shows the loss goes last.
        for positions in [all, missed.into_iter().collect()] {
            let places = Vec::from_iter(positions.into_iter().map(|at| stub.tie.receipt(at)));
            let puts = Vec::from_iter(places.iter().map(|place| homes.write(place, &())));
            try_concurrently(RECORDS_AT_ONCE, puts).await?;
        }
        Ok(())
    }
}

/// A receipt whose loss shows that the card may not find all of its log.
async fn sign_of_loss(homes: &Homes, stub: &Stub) -> Result<Option<u64>> {
    let (missing, lacks_first) =
        futures::join!(missing_receipt(homes, stub), lacks_first_receipt(homes, stub));
    Ok(missing?.or(lacks_first.then_some(0)))
}

/// Whether so many stores lack the first receipt that a reading could end with their answers. Nothing
/// refills a card's log on a new disk, and a later record there says nothing of the earlier ones.
async fn lacks_first_receipt(homes: &Homes, stub: &Stub) -> bool {
    if !stub.has(Mark::FirstReceipt) {
        return false;
    }
    let (name, count) = (stub.tie.receipt(0).name, homes.ids.len());
    let needed = if count == 2 { count } else { read_quorum(count) };
    let looks = homes.ids.iter().map(|store| homes.reach.holds(*store, name, Traffic::Control));
    let (mut looks, mut absent) = (FuturesUnordered::from_iter(looks), 0);
    while absent < needed && absent + looks.len() >= needed {
        let answer = match count > 1 && looks.len() == 1 {
            true => {
                homes.reach.runtime().timeout(LAST_STORE_PATIENCE, looks.next()).await.flatten()
            }
            false => looks.next().await,
        };
        let Some(answer) = answer else { break };
        absent += usize::from(answer == Ok(false));
    }
    absent >= needed
}

/// The receipt that was missed before, or else the latest, if the stores do not show it.
pub(super) async fn missing_receipt(homes: &Homes, stub: &Stub) -> Result<Option<u64>> {
    let latest = stub.next.position - 1 - u64::from(stub.unsent.is_some());
    for position in stub.missed.into_iter().chain([latest]) {
        if homes.read::<()>(&stub.tie.receipt(position)).await?.is_empty() {
            return Ok(Some(position));
        }
    }
    Ok(None)
}

/// Whether a later state of this disk has cancelled the card.
async fn is_cancelled(homes: &Homes, stub: &Stub) -> Result<bool> {
    let mut next = stub.next.clone();
    loop {
        let copies = homes.read::<Record>(&next.advance()).await?;
        let is_cancelled = copies.contains(&Record::Cancelled);
        if is_cancelled || copies.is_empty() || next.count() >= RECORDS_MAX {
            return Ok(is_cancelled);
        }
    }
}
