//! Destroying this device's own pickups: all of them before a journey, or all but a new one.

use cranny_format::{
    DeviceId, StoreId,
    enrolment::{Profile, Role},
    keys::DeviceKeys,
    pickup::{Anchor, Ticket, write_quorum},
};
use cranny_protocol::witness::InviteId;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::FuturesUnordered,
};

use super::{
    join::is_still_usable,
    purge::{Keeping, known_keepers},
};
use crate::{
    Env, Error, Result, Space, Stage, StoreError, StoreErrorKind, Traffic,
    reach::Reach,
    state::State,
    tasks::{concurrently, try_concurrently},
};

const KEPT: &str = "it goes on serving this device's keys, which it has confirmed deleting; remove its old versions \
    at the provider";

/// A reason for a device to stay in a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// A revocation is not done, and this device asked for it, is an admin, or has saved changes that
    /// its target could erase unread.
    Revocation,
    /// Only the recovery kit could let this device back in with its present role.
    NoWayBack,
    /// Too few of the stores that keep its pickups answer. One that is half destroyed no longer opens,
    /// so the device could never learn that the rest is gone for good.
    StoreOut,
    /// One of those was found empty, so its disk may be away, and keep a share.
    StoreBlank,
    /// It is a lender, whose key to the vault would go with its database.
    Lender,
}

/// What has become of the pickups that a device had before its last, when it leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlierPickups {
    /// They are destroyed, if it had any.
    Destroyed,
    /// They are destroyed, but the log did not take word of it. If a store's backup brings any pickup of
    /// this device's back, nothing but a revocation destroys it again.
    Unrecorded,
    /// They are deleted like the last, but from stores that can bring them back, and did not let this
    /// device end that.
    Restorable,
    /// A revocation has shut the database that lists them, and its cut-off destroys them.
    LeftToRevoker,
    /// The last was gone already, and only it opens the database that lists them. Nothing but a
    /// revocation can destroy them.
    Unknown,
    /// It had none, since it was still joining. But its backups hold this invite, which is not spent.
    Invited(InviteId),
}

impl Space {
    /// Why this device should not leave, if anything stands in the way.
    #[boxed]
    pub async fn hindrance_to_leaving(&self) -> Result<Option<Hindrance>> {
        let status = self.status();
        if self.is_needed_among(status.role, &status.revocations)? {
            return Ok(Some(Hindrance::Revocation));
        }
        if status.vault.lenders.contains(&self.me) || self.with(|it| it.has_last_key()) {
            return Ok(Some(Hindrance::Lender));
        }
        self.reach.restate_anchor()?;
        let mut tickets = self.unretired_tickets(self.me)?;
        tickets.push(self.reach.anchor().ok_or(Error::Closed)?.ticket);
        tickets.sort_by(|a, b| a.homes.cmp(&b.homes));
        tickets.dedup_by(|a, b| a.homes == b.homes);
        let looks = tickets.iter().map(|ticket| self.reach_homes_of(ticket));
        match try_concurrently(tickets.len(), looks).await {
            Err(error) if error.is_blank_place() => return Ok(Some(Hindrance::StoreBlank)),
            Err(Error::Unavailable { .. }) => return Ok(Some(Hindrance::StoreOut)),
            reached => reached?,
        };
        Ok((!self.has_way_back().await?).then_some(Hindrance::NoWayBack))
    }

    /// [`Self::is_needed_by_revocation`], for a device in this role and these revocations.
    pub(crate) fn is_needed_among(
        &self,
        role: Role,
        revocations: &[crate::Revocation],
    ) -> Result<bool> {
        let is_needed = |device| {
            role == Role::Admin || self.with(|state| state.local.intents.contains_key(device))
        };
        Ok(revocations.iter().any(|it| it.stage < Stage::Done && is_needed(&it.device))
            || self.has_changes_at_risk()?)
    }

    /// Whether this is an admin, and no other stays as far as the logs tell. It makes no request.
    pub fn is_last_admin(&self) -> bool {
        self.with(|state| {
            let tag = |id| state.roster.devices.get(&id).map(|it| it.profile.tag);
            let stays = |id| {
                tag(id) != tag(self.me)
                    && !state.is_yet_to_enter(id)
                    && !state.never_began(id)
                    && !state.has_retired_all(id)
                    && !state.is_going(id, self.wall())
            };
            state.role(self.me) == Role::Admin && !state.acting_admins().any(stays)
        })
    }

    /// Whether an admin stays, and is not leaving too. No other device can let this one back in.
    #[boxed]
    pub async fn has_way_back(&self) -> Result<bool> {
        let mut others = self.devices();
        let Some(me) = others.iter().find(|it| it.id == self.me).cloned() else { return Ok(false) };
        others
            .retain(|it| it.role == Role::Admin && !it.revoked && it.profile.tag != me.profile.tag);
        for other in others.into_iter().filter(|it| !self.is_yet_to_enter(it.id)) {
            if self.is_staying(other.id).await? && !self.is_departing(other.id).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the news shows another device as let in, but not as having entered. Its invite may expire first.
    pub fn is_yet_to_enter(&self, device: DeviceId) -> bool {
        device != self.me && self.is_caught_up() && self.with(|it| it.is_yet_to_enter(device))
    }

    /// Whether another admin has keys, and nothing says that it is about to lose them or its role.
    async fn is_staying(&self, admin: DeviceId) -> Result<bool> {
        Ok(!self.with(|state| state.is_going(admin, self.wall())) && !self.has_left(admin).await?)
    }

    /// This device's other entries whose pickups may be whole. Backups of its disk open those, and only
    /// a revocation ends that.
    #[boxed]
    pub async fn own_entries_with_keys(&self) -> Result<Vec<DeviceId>> {
        self.others_with_keys(|own, other| own.tag == other.tag).await
    }

    /// The same for other devices of this one's names, which it may have been before it started anew.
    #[boxed]
    pub async fn namesakes_with_keys(&self) -> Result<Vec<DeviceId>> {
        self.others_with_keys(|own, other| {
            own.tag != other.tag && (&own.device, &own.member) == (&other.device, &other.member)
        })
        .await
    }

    async fn others_with_keys(
        &self,
        is_meant: fn(&Profile, &Profile) -> bool,
    ) -> Result<Vec<DeviceId>> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.devices().into_iter().partition(|it| it.id == self.me);
        let mut entries = Vec::new();
        for other in others.iter().filter(|it| !it.revoked) {
            let is_meant = own.iter().any(|own| is_meant(&own.profile, &other.profile));
            if is_meant && !self.has_left(other.id).await? {
                entries.push(other.id);
            }
        }
        Ok(entries)
    }

    /// Fails unless enough of the stores that keep a pickup answer to destroy it, and are the right places.
    async fn reach_homes_of(&self, ticket: &Ticket) -> Result<()> {
        let (homes, name) = (self.reach.existing(&ticket.homes), ticket.notice().name);
        let looks = homes.iter().map(|&home| async move {
            self.reach.holds(home, name, Traffic::Control).await?;
            self.require_own_home(ticket, home).await
        });
        let mut looks = FuturesUnordered::from_iter(looks);
        let mut missing = write_quorum(ticket.homes.len()).min(homes.len());
        while missing > 0 {
            match looks.next().await.expect("enough looks are on their way") {
                Ok(_) => missing -= 1,
                Err(error) if looks.len() < missing => return Err(error),
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Whether any of these admins can be counted on. One that went travelling stays in the roster.
    #[boxed]
    pub async fn any_has_keys(&self, devices: Vec<DeviceId>) -> Result<bool> {
        for device in devices {
            if device == self.me || self.is_staying(device).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Destroys every pickup that this device has had, so that no remnant or backup of its disk opens
    /// anything. The space must not be open on this device. If this fails, call it again.
    ///
    /// `record` is called once only the present pickup is left, and `anchor` tells all that it takes to
    /// destroy that. The caller keeps that durably and says so in `only_last`, since a pickup that is
    /// half destroyed may never open again.
    pub async fn destroy_own_pickups(
        env: &Env,
        anchor: &Anchor,
        only_last: bool,
        record: impl FnOnce() -> Result<()>,
    ) -> Result<EarlierPickups> {
        let (mut earlier, mut last) = (EarlierPickups::Destroyed, anchor.clone());
        let mut staleness =
            anchor.homes.iter().map(|home| home.staleness).max().unwrap_or_default();
        let known = known_keepers(&anchor.homes);
        let (mut keepers, mut is_blind, mut has_farewells) = (known.clone(), false, false);
        if only_last {
            // The earlier call may have had no answer to a trial.
            for home in &anchor.ticket.homes {
                keepers.entry(*home).or_insert(Keeping::Untried);
            }
        }
        // Only the database lists the earlier pickups, so the one that opens it goes last.
        if anchor.joining.is_none() {
            match Self::open_to_leave(env, anchor).await {
                Ok(space) => {
                    staleness = staleness.max(space.staleness());
                    // A backup's anchor may have been forwarded.
                    last = space.reach.anchor().unwrap_or(last);
                    let destroyed = space.destroy_earlier_pickups(&last.ticket).await;
                    let destroyed = destroyed.and(space.reach_homes_of(&last.ticket).await);
                    last.homes =
                        last.homes.iter().filter_map(|it| space.reach.spec(it.id)).collect();
                    if destroyed.is_err() {
                        // The next try can do without a store that has been declared destroyed.
                        let _ = space.leases.recheck_epoch().await;
                    } else if space.retire_tickets(None).await.is_err() {
                        // A store that is full must keep nobody's keys on a disk.
                        earlier = EarlierPickups::Unrecorded;
                    }
                    let purged = async {
                        destroyed?;
                        keepers = space.keepers().await?;
                        let is_purged = space.purge_earlier_from(&keepers).await?;
                        has_farewells = space.bid_farewell(&last.ticket).await;
                        if !has_farewells {
                            // A home may have gone out since the look. With no farewells, no later try could finish.
                            space.reach_homes_of(&last.ticket).await?;
                        }
                        Ok::<_, Error>(is_purged)
                    };
                    let purged = purged.await;
                    space.close().await;
                    let is_told_by_anchor = |home| {
                        keepers
                            .get(home)
                            .is_none_or(|it| *it == Keeping::Untried || known.get(home) == Some(it))
                    };
                    if !purged? {
                        earlier = EarlierPickups::Restorable;
                    } else if has_farewells && last.ticket.homes.iter().all(is_told_by_anchor) {
                        record()?;
                    }
                }
                Err(Error::Revoked) => earlier = EarlierPickups::LeftToRevoker,
                Err(Error::PickupLost) if only_last => is_blind = true,
                Err(Error::PickupLost) => earlier = EarlierPickups::Unknown,
                Err(error) if only_last && error.is_transient() => is_blind = true,
                Err(error) => return Err(error),
            }
        }
        let reach = Reach::new(env.clone(), &last.homes, None);
        // With no farewells, the places were looked at while the space could still be opened.
        let mut marked = last.ticket.homes.clone();
        marked.retain(|_| is_blind || has_farewells);
        if is_blind {
            let proven = reach.homes_too_full_for_farewell(&last.ticket).await;
            marked.retain(|home| !proven.contains(home));
        }
        let look = |home| match marked.contains(&home) {
            true => reach.require_farewell(&last.ticket, home).boxed(),
            false => ready(Ok(())).boxed(),
        };
        // The backup that has brought a share back has taken the farewell away.
        let before = |home, is_back| match is_back && marked.contains(&home) {
            true => reach.put_farewell(&last.ticket, home).map(|_| Ok(())).boxed(),
            false => ready(Ok(())).boxed(),
        };
        let deleted = reach.delete_shares(&last.ticket, &before, &look).await;
        // A revoker can learn that a store is gone for good, and this device no longer can.
        if earlier != EarlierPickups::LeftToRevoker {
            deleted?;
            // A trial with no room for its put goes by such signs, and may have come before the first.
            for home in last.homes.iter().filter(|it| env.connector.has_shown_versions(it)) {
                keepers.entry(home.id).or_insert(Keeping::Untried);
            }
            if earlier == EarlierPickups::Unknown {
                // An earlier call may have found more keepers, and been stopped.
                let all = last.ticket.homes.iter().map(|home| (*home, Keeping::Tried)).collect();
                reach.purge_shares(&last.ticket, &all).await?;
            } else if !reach.purge_shares(&last.ticket, &keepers).await? {
                earlier = EarlierPickups::Restorable;
            }
        }
        env.runtime.sleep(staleness).await;
        if let Some(invite) =
            anchor.joining.as_ref().filter(|_| earlier == EarlierPickups::Destroyed)
            && is_still_usable(&Reach::new(env.clone(), &invite.homes, None), invite).await?
        {
            earlier = EarlierPickups::Invited(InviteId::of(invite));
        }
        Ok(earlier)
    }

    /// A device that has stopped as a copy has earlier pickups like any other.
    async fn open_to_leave(env: &Env, anchor: &Anchor) -> Result<Self> {
        match Self::open(env.clone(), anchor.clone()).await {
            Err(Error::Cloned) => {
                let reach = Reach::new(env.clone(), &anchor.homes, Some(anchor.clone()));
                let keys = DeviceKeys::new(reach.fetch_pickup().await?);
                Self::reopen(reach, anchor.space, keys)
            }
            opened => opened,
        }
    }

    /// Moves to a pickup that no copy of this device's disk from before now names, or is forwarded to.
    #[boxed]
    pub async fn renew_pickup(&self) -> Result<()> {
        self.catch_up_once().await?;
        let _alone = self.pickup_turn.lock().await;
        self.move_pickup_now(false).await
    }

    /// The caller has caught up, and holds the pickup's turn.
    #[boxed]
    pub(crate) async fn move_pickup_now(&self, keeps_backups: bool) -> Result<()> {
        // While an older epoch is open, a revoker could miss the announcement.
        let confidants =
            self.with(|state| state.standing.is_settled().then(|| state.revoked_confidants()));
        let waiting = Error::Waiting("an admin's `cranny run` must finish changing the keys");
        let present = self.reach.anchor().ok_or(Error::Closed)?;
        self.move_pickup(present, confidants.ok_or(waiting)?, keeps_backups).await
    }

    /// Makes every copy of this device's disk from before [`Self::renew_pickup`] worthless, and says
    /// whether no undelete can change that. If this fails, call it again.
    #[boxed]
    pub async fn retire_pickups(&self) -> Result<bool> {
        self.catch_up_once().await?;
        let _alone = self.pickup_turn.lock().await;
        let present = self.reach.anchor().ok_or(Error::Closed)?.ticket;
        self.destroy_earlier_pickups(&present).await?;
        self.retire_tickets(Some(&present)).await?;
        let is_purged = self.purge_earlier_from(&self.keepers().await?).await?;
        self.clock().sleep(self.staleness()).await;
        Ok(is_purged)
    }

    async fn destroy_earlier_pickups(&self, present: &Ticket) -> Result<()> {
        let (_, tickets) = self.tickets(self.me)?;
        let unretired = self.unretired_tickets(self.me)?;
        let _needed = self.need_stores_of_late_joiner(self.me, &tickets);
        let earlier = tickets.iter().filter(|ticket| ticket.seed != present.seed);
        // One whose store is out must not keep the others whole, since there may be no next try.
        let deletions = earlier.map(async |ticket| {
            let forward =
                self.reach.delete_all(&ticket.homes, ticket.forward_name(), Traffic::Control);
            // One that stays leads only to a pickup that is destroyed too.
            let (deleted, _) = tokio::join!(biased; self.delete_shares(ticket), forward);
            // A retired one is gone already, unless a backup has brought it back, which admins sweep.
            if unretired.contains(ticket) { deleted } else { Ok(()) }
        });
        concurrently(tickets.len().max(1), deletions).await.into_iter().collect()
    }

    /// Destroys a pickup of this device's, other than the one that gives it its lease.
    pub(super) async fn delete_shares(&self, ticket: &Ticket) -> Result<()> {
        let before = |home, _| self.release_left_share(home).boxed();
        let look = |home| self.require_own_contents(home).boxed();
        let deleted = self.reach.delete_shares(ticket, &before, &look).await;
        if let Err(Error::Unavailable { url, cause }) = &deleted
            && cause.message == KEPT
        {
            ticket
                .homes
                .iter()
                .filter(|it| self.reach.url(**it) == *url)
                .for_each(|it| self.note_unproven(*it));
        }
        deleted
    }

    /// Whether no disk can open the space as a device that is still in the roster, as after a journey.
    /// Unless it has said so, only admins and its owner can tell: to anyone else it seems to be there.
    async fn has_left(&self, device: DeviceId) -> Result<bool> {
        let unretired = self.unretired_tickets(device)?;
        let has_said_so = |state: &State| unretired.is_empty() && state.has_retired_all(device);
        if self.with(|state| has_said_so(state) || state.never_began(device)) {
            return Ok(true);
        }
        for ticket in unretired.iter().rev() {
            let existing = self.reach.existing(&ticket.homes);
            let shares = ticket.homes.iter().enumerate().filter(|(_, it)| existing.contains(it));
            let mut looks = FuturesUnordered::from_iter(shares.map(|(index, home)| {
                self.reach.holds(*home, ticket.share_name(index), Traffic::Control)
            }));
            let destroyed = ticket.homes.len() - looks.len();
            let mut to_miss = write_quorum(ticket.homes.len()).saturating_sub(destroyed);
            // A silent store matters only where the others differ.
            while (1..=looks.len()).contains(&to_miss) {
                to_miss -= usize::from(looks.next().await == Some(Ok(false)));
            }
            if to_miss > 0 {
                return Ok(false);
            }
        }
        Ok(!self.tickets(device)?.1.is_empty())
    }
}

impl State {
    /// Whether an admin is about to lose its keys or its role.
    fn is_going(&self, admin: DeviceId, wall: u64) -> bool {
        self.unheeded_pleas().any(|id| id == admin) || self.is_stepping_down(admin, wall)
    }

    /// The kit admits a device before that has written its keys to disk, and may be stopped.
    fn never_began(&self, device: DeviceId) -> bool {
        self.roster.devices.get(&device).is_some_and(|it| it.sponsor.is_none())
            && self.chains.get(device).head.sequence == 0
    }
}

impl Reach {
    pub(super) fn keeps_keys(&self, store: StoreId) -> Error {
        let cause = StoreError { kind: StoreErrorKind::Unreachable, message: KEPT.into() };
        Error::Unavailable { url: self.url(store), cause }
    }

    /// Asks every home store to delete its share, and succeeds if too few can be left to open it.
    ///
    /// A repair takes the first share that goes for a lost one. It puts another, waits S and looks for
    /// the rest. This waits S after the last deletion and reads all back, so one of them sees the other.
    /// `before_deleting` is told whether the share has come back since a first deletion.
    #[boxed]
    async fn delete_shares<'a>(
        &'a self,
        ticket: &'a Ticket,
        before_deleting: &'a (dyn Fn(StoreId, bool) -> BoxFuture<'a, Result<()>> + Sync),
        require_right_place: &'a (dyn Fn(StoreId) -> BoxFuture<'a, Result<()>> + Sync),
    ) -> Result<()> {
        let existing = self.existing(&ticket.homes);
        let staleness = existing.iter().filter_map(|home| Some(self.spec(*home)?.staleness)).max();
        let shares = ticket.homes.iter().enumerate().filter(|(_, home)| existing.contains(home));
        let deletions = Vec::from_iter(shares.map(|(index, home)| async move {
            before_deleting(*home, false).await?;
            let name = ticket.share_name(index);
            let (is_right, deleted) = tokio::join!(biased; require_right_place(*home), self.delete(*home, name, Traffic::Control));
            deleted.and(is_right).map(|()| (*home, name))
        }));
        let enough = |mut outcomes: Vec<Result<()>>| {
            outcomes.sort_by_key(Result::is_err);
            outcomes.into_iter().take(write_quorum(ticket.homes.len())).collect::<Result<()>>()
        };
        let deleted = concurrently(ticket.homes.len(), deletions).await;
        enough(deleted.iter().map(|it| it.clone().map(drop)).collect())?;
        self.runtime().sleep_until(self.now() + staleness.unwrap_or_default()).await;
        let looks = Vec::from_iter(deleted.into_iter().map(|deleted| async move {
            let (home, name) = deleted?;
            let is_back = self.holds(home, name, Traffic::Control).await;
            if is_back != Ok(false) {
                before_deleting(home, is_back.is_ok()).await?;
                self.delete(home, name, Traffic::Control).await?;
                self.runtime().sleep_until(self.now() + staleness.unwrap_or_default()).await;
                if self.holds(home, name, Traffic::Control).await? {
                    return Err(self.keeps_keys(home));
                }
            }
            require_right_place(home).await
        }));
        enough(concurrently(ticket.homes.len(), looks).await)
    }
}
