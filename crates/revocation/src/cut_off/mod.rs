//! The cut-off: destroying a device's pickups, so that its client and its disk can fetch nothing (I4).
//!
//! [`cut_on_quorum`] is what `cut off` rests on. [`clear_everywhere`] follows it, and `done` waits for that.

use std::{collections::BTreeSet, time::Duration};

use async_trait::async_trait;
use cranny_format::{
    DeviceId, Name, StoreId,
    pickup::{Ticket, write_quorum},
};
use futures::StreamExt;

use crate::tasks::{at_most, try_all};

#[cfg(test)]
mod tests;

const PICKUPS_AT_ONCE: usize = 32;

/// A pickup's share on one store.
pub type Share = (StoreId, Name);

/// How far a pass over a device's pickups goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    /// To a quorum of the homes of each pickup that may still open.
    Quorum,
    /// To every home of every pickup.
    Everywhere,
}

/// A device's pickups, as they were known when a pass began.
pub struct Pickups {
    /// Whose they are.
    pub device: DeviceId,
    /// How many it has announced.
    pub announced: usize,
    /// The tickets of those, as far as they open.
    pub opened: Vec<Ticket>,
    /// How many more were known only by waymarks.
    pub unannounced: usize,
    /// Those that this pass destroys.
    pub due: Vec<Ticket>,
}

/// What asking for deleted shares has shown.
pub struct ReadBack {
    /// Whether any was served, and had to be deleted again.
    pub was_any: bool,
    /// Whether a pickup opens with those that are served even after that.
    pub reopens: bool,
}

/// What a cut-off of one device needs to know, and to do.
#[async_trait]
pub trait Revoker: Sync {
    /// Why a pass has to be made again.
    type Error: Send;

    /// The time on a clock that counts suspend, and that nobody can set.
    fn now(&self) -> Duration;

    /// Returns no sooner than that time.
    async fn sleep_until(&self, time: Duration);

    /// Counts an uncommon path, for tests and the log.
    fn note(&self, path: &'static str);

    /// Whether this device cannot go on at all.
    fn is_fatal(error: &Self::Error) -> bool;

    /// A pickup's homes, less those that are destroyed.
    fn homes(&self, ticket: &Ticket) -> Vec<StoreId>;

    /// Those from which the device has deleted its share itself, and said so.
    fn shed_homes(&self, ticket: &Ticket) -> Vec<StoreId>;

    /// At least `needed` of these homes on which a deletion means something.
    async fn homes_to_count_on(
        &self,
        ticket: &Ticket,
        homes: Vec<StoreId>,
        needed: usize,
    ) -> Result<Vec<StoreId>, Self::Error>;

    /// Puts the notice that stops the device from moving its pickup, until `needed` of these homes have it.
    async fn put_notice(
        &self,
        ticket: &Ticket,
        homes: &[StoreId],
        needed: usize,
    ) -> Result<(), Self::Error>;

    /// The same on all of them.
    async fn put_notice_everywhere(
        &self,
        ticket: &Ticket,
        homes: &[StoreId],
    ) -> Result<(), Self::Error>;

    /// Deletes a pickup's shares from these homes, and returns the first `needed` confirmed deletions.
    async fn erase_shares(
        &self,
        ticket: &Ticket,
        homes: &[StoreId],
        needed: usize,
    ) -> Result<Vec<Share>, Self::Error>;

    /// Deletes the grants and letters that this device has sent the other.
    async fn withdraw_keys(&self, pickups: &Pickups) -> Result<(), Self::Error>;

    /// For how long the space's stores, or any of these, may serve what was deleted.
    fn staleness(&self, stores: &BTreeSet<StoreId>) -> Duration;

    /// Reads the device's logs and waymarks, and returns whether it has moved to a pickup with no known ticket.
    async fn look_for_moves(&self, pickups: &Pickups, pass: Pass) -> Result<bool, Self::Error>;

    /// Reads on in the device's logs on every home that answers by `deadline`.
    async fn ask_every_home(&self, deadline: Duration) -> Result<(), Self::Error>;

    /// Whether all that has shown the ticket of a pickup that the device has not announced, and that is new.
    fn has_found_more(&self, pickups: &Pickups) -> Result<bool, Self::Error>;

    /// Asks for deleted shares, and deletes again any that is served. It fails if a store proves staler than
    /// its bound.
    async fn read_back(
        &self,
        pickups: &Pickups,
        deleted: &[Share],
    ) -> Result<ReadBack, Self::Error>;

    /// The longest read lease that a pickup gives, by its ticket and by its slow flag.
    async fn lease_of(&self, ticket: &Ticket) -> Result<Duration, Self::Error>;

    /// Fails if one of these stores can undelete, unless the verdict waits for that credential already.
    async fn confirm_no_undelete(&self, stores: &BTreeSet<StoreId>) -> Result<(), Self::Error>;

    /// The same for stores that are homes no more. Returns those that could not be tried.
    async fn try_former_homes(
        &self,
        stores: BTreeSet<StoreId>,
    ) -> Result<BTreeSet<StoreId>, Self::Error>;

    /// Has the verdict wait for each of these stores that is not yet emptied and may be another place.
    async fn look_at_places(&self, stores: &BTreeSet<StoreId>) -> Result<(), Self::Error>;

    /// Fails if one of these stores was removed, and may be another place.
    async fn require_removed_homes(&self, stores: &BTreeSet<StoreId>) -> Result<(), Self::Error>;
}

/// What a pass has established.
#[derive(Debug)]
pub(crate) struct Destroyed {
    pub device: DeviceId,
    /// It covers the first so many pickups that the device has announced.
    pub pickups: usize,
    /// Whether one may open all the same: its ticket did not, or it has no known ticket, or its shares came back.
    pub may_remain: bool,
}

/// Proof that too few shares are left of each pickup, and that every lease on them has run out.
#[derive(Debug)]
pub struct CutOff {
    pub(crate) destroyed: Destroyed,
    homes: BTreeSet<StoreId>,
    untried: BTreeSet<StoreId>,
}

impl CutOff {
    /// The stores on whose deletions it rests.
    pub fn homes(&self) -> &BTreeSet<StoreId> {
        &self.homes
    }

    /// The device's former homes that could not be tried for an undelete.
    pub fn untried(&self) -> &BTreeSet<StoreId> {
        &self.untried
    }
}

/// Proof that no home has a share of any pickup.
#[derive(Debug)]
pub struct Cleared(pub(crate) Destroyed);

/// Cuts a device off. Returns nothing if another pickup has turned up meanwhile, so that it must begin again.
pub async fn cut_on_quorum<R: Revoker>(
    revoker: &R,
    pickups: &Pickups,
) -> Result<Option<CutOff>, R::Error> {
    let removals = pickups.due.iter().map(|ticket| remove_from_quorum(revoker, ticket));
    let removal = Removal::of_all(removals).await?;
    let homes = removal.homes();
    let unseen_at = revoker.now() + revoker.staleness(&homes);
    revoker.sleep_until(unseen_at).await;

    // Only now must an announcement or a slow flag show that the device could still act on.
    let leases = try_all(PICKUPS_AT_ONCE, pickups.due.iter().map(|it| revoker.lease_of(it)));
    let (has_moved, back, leases) = tokio::join!(
        biased;
        revoker.look_for_moves(pickups, Pass::Quorum),
        revoker.read_back(pickups, &removal.deleted),
        leases,
    );
    let (mut has_moved, back) = (has_moved?, back?);
    // A repair's put may have landed after the deletion, and given the device one more lease.
    let unseen_at = if back.was_any { revoker.now() } else { unseen_at };
    let lapses_at = unseen_at + leases?.into_iter().max().unwrap_or_default();

    let lapsed = async {
        revoker.ask_every_home(lapses_at).await?;
        revoker.sleep_until(lapses_at).await;
        Ok(())
    };
    let for_good = async {
        let former = revoker.try_former_homes(pickups.former_homes());
        tokio::try_join!(biased; revoker.confirm_no_undelete(&homes), former)
    };
    // A disk may have been unmounted since the look that came before the deletions.
    let places = async {
        revoker.look_at_places(&homes).await?;
        revoker.require_removed_homes(&homes).await
    };
    let (lapsed, for_good, places) = tokio::join!(biased; lapsed, for_good, places);
    let ((), untried) = for_good?;
    lapsed.and(places)?;

    if !removal.has_notice {
        // A device that moves its pickup needs a lease S after its announcement is saved. With no
        // notice to stop it sooner, every announcement that it can act on shows only now.
        revoker.note("a device was cut off with no notice");
        has_moved |= revoker.look_for_moves(pickups, Pass::Quorum).await?;
    }
    let destroyed = pickups.destroyed(has_moved || back.reopens);
    Ok((!revoker.has_found_more(pickups)?).then_some(CutOff { destroyed, homes, untried }))
}

/// Clears a device that is cut off from every home. The cut-off has waited out its leases. Returns nothing if
/// another pickup has turned up meanwhile.
pub async fn clear_everywhere<R: Revoker>(
    revoker: &R,
    pickups: &Pickups,
) -> Result<Option<Cleared>, R::Error> {
    let removals = pickups.due.iter().map(|ticket| remove_everywhere(revoker, ticket));
    let removal = Removal::of_all(removals).await?;
    revoker.withdraw_keys(pickups).await?;
    let homes = removal.homes();
    revoker.sleep_until(revoker.now() + revoker.staleness(&homes)).await;

    let (has_moved, back) = tokio::join!(
        biased;
        revoker.look_for_moves(pickups, Pass::Everywhere),
        revoker.read_back(pickups, &removal.deleted),
    );
    let (has_moved, back) = (has_moved?, back?);
    let (for_good, places) =
        tokio::join!(biased; revoker.confirm_no_undelete(&homes), revoker.look_at_places(&homes));
    for_good.and(places)?;
    revoker.require_removed_homes(&homes).await?;
    let destroyed = pickups.destroyed(has_moved || back.reopens);
    Ok((!revoker.has_found_more(pickups)?).then_some(Cleared(destroyed)))
}

/// Puts the notice and deletes the shares. Stores that refuse the notice, as full ones do, get it later.
async fn remove_from_quorum<R: Revoker>(revoker: &R, ticket: &Ticket) -> Result<Removal, R::Error> {
    let (mut homes, mut quorum) = (revoker.homes(ticket), write_quorum(ticket.homes.len()));
    let shed = revoker.shed_homes(ticket);
    if shed.len() < quorum {
        homes.retain(|home| !shed.contains(home));
        quorum -= shed.len();
    }
    if homes.is_empty() {
        return Ok(Removal::NONE);
    }
    let needed = quorum.min(homes.len());
    let homes = revoker.homes_to_count_on(ticket, homes, needed).await?;
    let (notice, deleted) = tokio::join!(
        biased;
        revoker.put_notice(ticket, &homes, needed),
        revoker.erase_shares(ticket, &homes, needed),
    );
    match notice {
        Err(error) if R::is_fatal(&error) || deleted.is_err() => Err(error),
        notice => Ok(Removal { deleted: deleted?, has_notice: notice.is_ok() }),
    }
}

async fn remove_everywhere<R: Revoker>(revoker: &R, ticket: &Ticket) -> Result<Removal, R::Error> {
    let homes = revoker.homes(ticket);
    if homes.is_empty() {
        return Ok(Removal::NONE);
    }
    let (notice, deleted) = tokio::join!(
        biased;
        revoker.put_notice_everywhere(ticket, &homes),
        revoker.erase_shares(ticket, &homes, homes.len()),
    );
    Ok(Removal { deleted: notice.and(deleted)?, has_notice: true })
}

/// What a pass did to some pickups.
struct Removal {
    /// The deletions that were confirmed.
    deleted: Vec<Share>,
    has_notice: bool,
}

impl Removal {
    const NONE: Self = Self { deleted: Vec::new(), has_notice: true };

    /// Sees each removal through even if another fails: a pickup whose store is out must not save the others.
    fn of_all<E, F: Future<Output = Result<Self, E>>>(
        removals: impl Iterator<Item = F>,
    ) -> impl Future<Output = Result<Self, E>> {
        let outcomes = at_most(PICKUPS_AT_ONCE, removals).collect::<Vec<_>>();
        async {
            outcomes.await.into_iter().try_fold(Self::NONE, |mut all, one| {
                let Self { deleted, has_notice } = one?;
                all.deleted.extend(deleted);
                all.has_notice &= has_notice;
                Ok(all)
            })
        }
    }

    fn homes(&self) -> BTreeSet<StoreId> {
        self.deleted.iter().map(|(store, _)| *store).collect()
    }
}

impl Pickups {
    /// The stores on which the device has deleted its own shares, and where this pass deletes none.
    fn former_homes(&self) -> BTreeSet<StoreId> {
        let all = self.opened.iter().flat_map(|ticket| ticket.homes.iter().copied());
        all.filter(|home| self.due.iter().all(|ticket| !ticket.homes.contains(home))).collect()
    }

    fn destroyed(&self, has_escaped: bool) -> Destroyed {
        let may_remain = has_escaped || self.opened.len() < self.announced;
        Destroyed { device: self.device, pickups: self.announced, may_remain }
    }
}
