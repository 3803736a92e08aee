//! Whose turn it is, when several devices could do the same work.
//!
//! An admin that steps in too soon overtakes a rotation, and its own can then be overtaken in the
//! same way. No fixed wait suits both a quick rotation and one of 10,000 grants. So in a large space an
//! admin says in its log that it is at work, and the others wait for as long as it goes on saying so.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, Hash, encode,
    epoch::{EpochId, Stratum},
    manifest::{Chore, Fact},
};

use crate::{
    Space,
    reach::Need,
    state::{State, roster::Device, standing::SMALL_SPACE_DEVICES},
};

/// The pause between an admin's signs of work, and between others' looks for them.
const SIGN_PAUSE: Duration = Duration::from_secs(2);
const LOOK_PAUSE: Duration = Duration::from_secs(1);
/// After this long others step in whatever the signs say, since a put can fail for ever.
const CHORE_TIME_MAX: Duration = Duration::from_secs(300);

/// When this run first and last heard that each admin is at a chore.
#[derive(Default)]
pub(crate) struct Signs(BTreeMap<(DeviceId, Chore), [Duration; 2]>);

impl Signs {
    /// Records a sign. It replaces those of the admin's earlier chores of that kind.
    pub fn note(&mut self, admin: DeviceId, chore: Chore, now: Duration) {
        self.0.retain(|(by, other), _| *by != admin || !other.is_like(chore) || *other == chore);
        self.0.entry((admin, chore)).or_insert([now; 2])[1] = now;
    }
}

/// A number in `0..1` that is fixed for a kind of work, an epoch and a device.
pub(crate) fn draw(work: &'static str, epoch: EpochId, device: DeviceId) -> f64 {
    let hash = Hash::of(&encode(&(work, epoch, device))).0;
    f64::from(u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]])) / 2f64.powi(32)
}

impl State {
    /// This admin's place in the queue to act, from 0. The issuer of the newest epoch goes first,
    /// and the others step in one by one if it does not.
    pub(crate) fn admin_rank(&self) -> u32 {
        self.admin_rank_without(&BTreeSet::new())
    }

    /// The same, in a queue that these admins have left.
    pub(crate) fn admin_rank_without(&self, gone: &BTreeSet<DeviceId>) -> u32 {
        let top = &self.standing.top;
        let place = |admin: DeviceId| (admin != top.issuer, Hash::of(&encode(&(top.id(), admin))));
        let queue = self.acting_admins().filter(|admin| !gone.contains(admin));
        queue.filter(|admin| place(*admin) < place(self.me)).count() as u32
    }

    /// How many admins go before this one with the next record. Whoever asked for it goes first.
    pub(crate) fn turn_to_decide(&self) -> u32 {
        let chain = self.authority.roster();
        let is_unmet =
            |target: &DeviceId| chain.is_in(*target) && self.standing.revoked.contains(target);
        let requests = self.roster.requests.targets().filter(|(_, target)| is_unmet(target));
        let sponsors = self.admissions_due().into_iter().flat_map(|admission| admission.sponsors);
        let publisher = self.authority.own.chain.chain().records().next_back().map(|it| it.signer);
        let publisher = publisher.filter(|_| {
            // What it has left to do is no reason to race an admin that is revoking.
            (self.authority.notes.published < self.authority.own.chain.len()
                || self.close_due().is_some())
                && !self.standing.revoked.iter().any(is_unmet)
        });
        let mut askers = BTreeSet::from_iter(
            requests.map(|(author, _)| author).chain(sponsors).chain(publisher),
        );
        if self.wants_rotation()
            || self.authority.has_hidden_side()
            || askers.contains(&self.me)
            || self.local.intents.keys().any(is_unmet)
        {
            return 0;
        }
        askers.retain(|id| self.acting_admins().any(|admin| admin == *id));
        u32::from(!askers.is_empty()) + self.admin_rank_without(&askers)
    }

    /// Whether the space has outgrown reading every log directly.
    pub(crate) fn is_large(&self) -> bool {
        let oldest = self.standing.open.first().map(|epoch| &self.epochs.strata[epoch]);
        let gone = oldest.map_or(0, |stratum| stratum.excluded.len());
        self.roster.devices.len() > SMALL_SPACE_DEVICES + gone
    }

    /// At least as many devices as anyone can have counted in the space, up to an epoch. Relays go on
    /// from epoch to epoch, so it is the peak that says whether one may have their objects.
    pub(crate) fn headcount_of(&self, epoch: EpochId) -> usize {
        let strata = &self.epochs.strata;
        let entered = |it: &Device| if strata.contains_key(&it.epoch) { it.epoch.depth } else { 0 };
        let mut entries = Vec::from_iter(self.roster.devices.values().map(entered));
        entries.sort_unstable();
        // During a fork, a device may know of entries and not count the revocations.
        let headcount = |stratum: &Arc<Stratum>| {
            let entered = entries.partition_point(|depth| *depth <= stratum.id.depth);
            2 * entered.saturating_sub(stratum.excluded.len())
        };
        let earlier = strata.values().filter(|stratum| stratum.id.depth <= epoch.depth);
        earlier.map(headcount).max().unwrap_or(0).min(entries.len())
    }

    /// The other admins that have lately been at an unfinished chore like this one.
    fn admins_at(&self, like: Chore, now: Duration) -> BTreeSet<DeviceId> {
        let is_unfinished = |admin: DeviceId, chore: Chore| match chore {
            Chore::Rotation(number) => {
                self.offer(&self.standing.top).rotations.get(&admin) < Some(&number)
            }
            Chore::Closing(below) => !self.epochs.ancestors(below).is_disjoint(&self.standing.open),
        };
        let signs = self.jobs.signs.0.iter().filter(|&(&(admin, chore), &[first, last])| {
            // Where the work is slow, so are its signs.
            let is_recent = now < last + SIGN_PAUSE + LOOK_PAUSE + (last - first) / 3;
            chore.is_like(like)
                && is_recent
                && now < first + CHORE_TIME_MAX
                && self.acting_admins().any(|acting| acting == admin && admin != self.me)
                && is_unfinished(admin, chore)
        });
        signs.map(|((admin, _), _)| *admin).collect()
    }
}

impl Space {
    /// Does a chore, and in a large space keeps telling the other admins so.
    pub(crate) async fn at_work<T>(&self, chore: Chore, work: impl Future<Output = T>) -> T {
        let signs = async {
            while self.with(|state| state.is_large() && state.is_acting_admin()) {
                // A sign that fails costs no more than a race.
                let _ = self.publish(vec![Fact::AtWork(chore)]).await;
                self.clock().sleep(SIGN_PAUSE).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = signs => never,
        }
    }

    /// Waits while another admin is at a chore like this one, and returns whether it had to.
    ///
    /// When the signs stop, that admin may have begun its next. So this waits for a first sign to
    /// show: of that one, and then of each admin that is ahead in the queue.
    #[boxed]
    pub(crate) async fn give_way(&self, like: Chore) -> bool {
        let others =
            |state: &State| state.logs_of(state.acting_admins().filter(|id| *id != self.me));
        let mut turn = None;
        while self.with(State::is_large) {
            // Nothing that is wrong with their logs may hold this admin up.
            let look = async {
                tokio::join!(biased; self.scan(self.with(others), Need::Quorum), self.leases.recheck_epoch())
            };
            self.clock().timeout(self.reach.lease_length(), look).await;
            let (now, step) = (self.now(), self.staleness() + LOOK_PAUSE);
            self.with(|state| {
                let busy = state.admins_at(like, now);
                if !busy.is_empty() {
                    turn = Some(now + step * (1 + state.admin_rank_without(&busy)));
                }
            });
            if turn.is_none_or(|turn| turn <= now) {
                break;
            }
            self.clock().sleep(LOOK_PAUSE).await;
        }
        turn.is_some()
    }

    /// This device's [`draw`].
    pub(crate) fn draw(&self, work: &'static str, epoch: EpochId) -> f64 {
        draw(work, epoch, self.me)
    }

    /// How long to leave a task to others when any number of devices may be about to do it. Each
    /// round of news admits eight times as many, so few act if any one does.
    pub(crate) fn turn_in_crowd(&self, epoch: EpochId) -> Duration {
        let devices = self.with(|state| state.roster.devices.len()) as f64;
        let rounds = (self.draw("crowd", epoch) * devices).max(1.0).log(8.0);
        // News takes longer among many, and acting twice costs more.
        let round =
            2 * self.staleness() + Duration::from_secs_f64(2.0 + (devices / 250.0).min(8.0));
        round.mul_f64(rounds)
    }
}
