//! What a device's records say of a lost device's keys, and on whose word an epoch is empty (I8).
//!
//! An epoch is *emptied* once an admin says that its move is over. Either that admin or a helper may be stolen, so
//! that alone is not enough:
//!
//! | an emptied epoch counts for a `done` only if | or else |
//! |---|---|
//! | some admin has told of a [look](crate::look) at it | [`Findings::awaits_a_full_look`] |
//! | the admin that asked for the revocation has looked at the device's last epoch itself | [`Findings::awaits_own_look`] |
//! | nobody who had a say in it is known to be lost, with keys that still work | [`Findings::rests_on_a_lost_word`] |

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, StoreId,
    epoch::{EpochId, Stratum},
};

use crate::{
    ledger::{Checked, Resurfaced},
    look::{Empty, Pieces},
    verdict::Keys,
};

#[cfg(test)]
mod tests;

/// What one device has on record. Nothing is concluded in these.
pub trait Records {
    /// That device.
    fn me(&self) -> DeviceId;

    /// Whether it is an admin that nobody has asked to revoke.
    fn acts_as_admin(&self) -> bool;

    /// The devices that its own user has asked to revoke.
    fn own_requests(&self) -> impl Iterator<Item = DeviceId>;

    /// Whether a record or a request revokes a device.
    fn revokes(&self, device: DeviceId) -> bool;

    /// Whether it knows of a rival chain, whose epochs it may not know.
    fn knows_of_a_fork(&self) -> bool;

    /// An epoch's description, which says who never got its key. Every epoch that is not emptied has one.
    fn layout(&self, epoch: EpochId) -> Option<&Stratum>;

    /// The newest epoch's.
    fn newest(&self) -> &Stratum;

    /// The epochs that no closing holds.
    fn open_epochs(&self) -> impl Iterator<Item = EpochId>;

    /// The epochs of the chain that are not emptied.
    fn unemptied_epochs(&self) -> impl Iterator<Item = EpochId>;

    /// The epochs on no chain that this admin has yet to empty.
    fn stray_epochs(&self) -> impl Iterator<Item = EpochId>;

    /// The epochs whose move some admin has called finished.
    fn emptied(&self) -> &BTreeSet<EpochId>;

    /// All that these epochs follow.
    fn ancestors_of(&self, epochs: &BTreeSet<EpochId>) -> BTreeSet<EpochId>;

    /// Whether an epoch follows another.
    fn is_later(&self, epoch: EpochId, than: EpochId) -> bool;

    /// The last epoch whose key the chain may have given a device.
    fn last_epoch_held_by(&self, device: DeviceId) -> Option<EpochId>;

    /// Each epoch of the chain, with the admin that issued it.
    fn issuers(&self) -> impl Iterator<Item = (DeviceId, EpochId)>;

    /// The epochs into which a move has been called finished, lowest first.
    fn finished_moves(&self) -> impl Iterator<Item = EpochId>;

    /// Each admin that has called one finished, with the depth of the earliest.
    fn finishers(&self) -> &BTreeMap<DeviceId, u32>;

    /// The pieces that each helper reported, in the epochs that this admin has not seen to be empty.
    fn helpers_reports(&self) -> impl Iterator<Item = (EpochId, DeviceId, &Pieces)>;

    /// Which of those it has looked at since.
    fn checked(&self) -> &Checked;

    /// Whether the space's format lets an admin tell of a look.
    fn can_tell_of_looks(&self) -> bool;

    /// Each admin's latest such word. It stands for these epochs and all that they follow.
    fn told_looks(&self) -> impl Iterator<Item = (DeviceId, BTreeSet<EpochId>)>;

    /// The emptied epochs whose objects have come back.
    fn resurfaced(&self) -> &Resurfaced;

    /// Whether a user has declared a store destroyed.
    fn is_declared_destroyed(&self, store: StoreId) -> bool;
}

/// What follows from the [`Records`]. Nothing can implement it in another way.
pub trait Findings: Records + Sized {
    /// Which epochs a device could obtain the keys of.
    fn keys_of(&self, device: DeviceId) -> Keys {
        let holds = |epoch| may_hold(self, device, epoch);
        let mut resurfaced = self.resurfaced().iter();
        Keys {
            is_revoked: self.revokes(device),
            is_forked: self.knows_of_a_fork(),
            holds_newest: !self.newest().excluded.contains(&device),
            holds_open: self.open_epochs().any(holds),
            holds_live: self.unemptied_epochs().chain(self.stray_epochs()).any(holds),
            holds_resurfaced: resurfaced
                .any(|(id, store)| holds(*id) && !self.is_declared_destroyed(*store)),
        }
    }

    /// Whether a device is revoked, and still holds the key of an epoch that is not empty.
    fn is_at_large(&self, device: DeviceId) -> bool {
        self.revokes(device) && self.unemptied_epochs().any(|it| may_hold(self, device, it))
    }

    /// Whether an epoch that `device` held is empty only by the word of a device that is lost too.
    ///
    /// An admin looks at a lost helper's pieces at once. A lost admin could have said anything, and its
    /// own revocation looks for that.
    fn rests_on_a_lost_word(&self, device: DeviceId) -> bool {
        // Later moves than the first that shut it out are nothing to it.
        let own_move = self.finished_moves().find(|it| !may_hold(self, device, *it));
        let last = own_move.map_or(u32::MAX, |it| it.depth);
        let mut finishers = self.finishers().iter();
        // Whoever finished a move, its closing rests on the issuer's word that the grants were out.
        let by_issuer = |(issuer, epoch): (DeviceId, EpochId)| {
            epoch.depth <= last
                && self.is_at_large(issuer)
                && self.finished_moves().any(|it| it == epoch)
        };
        finishers.any(|(admin, depth)| *depth <= last && self.is_at_large(*admin))
            || self.issuers().any(by_issuer)
            || self.pieces_in_doubt().any(|(epoch, ..)| may_hold(self, device, epoch))
    }

    /// Each lost helper's pieces of each emptied epoch, as far as this admin has not looked at them.
    fn pieces_in_doubt(&self) -> impl Iterator<Item = (EpochId, DeviceId, &Pieces)> {
        let is_admin = self.acts_as_admin();
        self.helpers_reports().take_while(move |_| is_admin).filter(|(epoch, helper, pieces)| {
            !pieces.is_empty()
                && self.is_at_large(*helper)
                && self.emptied().contains(epoch)
                && !self.checked().contains(&(*epoch, *helper))
        })
    }

    /// Whether a device held an epoch that is called empty, and that has had no full look.
    fn awaits_a_full_look(&self, device: DeviceId) -> bool {
        self.sampled_epochs().into_iter().any(|it| may_hold(self, device, it))
    }

    /// The emptied epochs of which no admin has told a full look. Earlier releases took only a sample.
    fn sampled_epochs(&self) -> BTreeSet<EpochId> {
        let mut rest = self.emptied() - &seen_empty(self, |_| true);
        rest.retain(|it| self.can_tell_of_looks() && self.layout(*it).is_some());
        rest
    }

    /// Whether this admin asked to revoke a device, and the last epoch that it held is empty only by the
    /// word of another, which may be stolen too.
    fn awaits_own_look(&self, device: DeviceId) -> bool {
        self.own_requests().any(|it| it == device)
            && self.is_last_epoch_among(device, &self.unseen_here())
    }

    /// The devices whose `done` lacks that look.
    fn awaiting_own_look(&self) -> BTreeSet<DeviceId> {
        let unseen = self.unseen_here();
        self.own_requests().filter(|id| self.is_last_epoch_among(*id, &unseen)).collect()
    }

    /// The epochs whose full look only other admins have told of, if this one has revoked any device.
    fn unseen_here(&self) -> BTreeSet<EpochId> {
        if self.own_requests().next().is_none() || !self.acts_as_admin() {
            return BTreeSet::new();
        }
        let mut unseen = seen_empty(self, |by| by != self.me());
        unseen.retain(|it| self.emptied().contains(it) && self.layout(*it).is_some());
        if unseen.is_empty() { unseen } else { &unseen - &seen_empty(self, |by| by == self.me()) }
    }

    /// Whether the last epoch that a device held is one of these.
    fn is_last_epoch_among(&self, device: DeviceId, epochs: &BTreeSet<EpochId>) -> bool {
        !epochs.is_empty() && self.last_epoch_held_by(device).is_some_and(|it| epochs.contains(&it))
    }

    /// The [word](Records::told_looks) that a look allows, unless it would speak for an epoch that has had none.
    ///
    /// The caller has also asked for the [earlier epochs](crate::late) in which a put can still land.
    fn word_for(&self, empty: &Empty) -> Option<BTreeSet<EpochId>> {
        let (epochs, own) = (empty.epochs(), seen_empty(self, |by| by == self.me()));
        // Another admin's later job may have ended first. This look says nothing of its epochs.
        let is_later = |id: &EpochId| epochs.last().is_some_and(|it| self.is_later(*id, *it));
        let mut all = self.emptied() | epochs;
        all.retain(|id| own.contains(id) || !is_later(id));
        (self.can_tell_of_looks() && self.sampled_epochs().is_subset(epochs))
            .then(|| &all - &self.ancestors_of(&all))
    }
}

impl<R: Records> Findings for R {}

/// Whether a device may have an epoch's key. Only the epoch's description can deny that.
fn may_hold(records: &impl Records, device: DeviceId, epoch: EpochId) -> bool {
    records.layout(epoch).is_none_or(|it| !it.excluded.contains(&device))
}

/// The epochs of which some admins have told a full look.
fn seen_empty(records: &impl Records, counts: impl Fn(DeviceId) -> bool) -> BTreeSet<EpochId> {
    let words = records.told_looks().filter(|(admin, _)| counts(*admin));
    let newest = BTreeSet::from_iter(words.flat_map(|(_, epochs)| epochs));
    &records.ancestors_of(&newest) | &newest
}
