//! Which helper does which piece of a job. Devices that have heard the same reports agree.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Hash, encode,
    manifest::{JOB_PIECES, Job},
};

/// A helper is relieved only while it has this many pieces left, so that its relief, working from
/// the far end, does not meet it.
const RELIEF_FROM_PIECES: usize = 3;

/// The state of a job, as one device has heard it.
pub(super) struct Crew<'a> {
    /// The helpers in the job's plan. Pieces are dealt to them in turn.
    pub helpers: &'a [DeviceId],
    /// Those that have not gone silent.
    pub alive: Vec<DeviceId>,
    /// The pieces that nobody has reported finished, in order.
    pub left: Vec<u16>,
    /// Those that are deleted, and need only be read back.
    pub swept: &'a BTreeSet<u16>,
    /// How many each has reported.
    pub tallies: &'a BTreeMap<DeviceId, usize>,
}

/// The helper that a piece was dealt to.
pub(super) fn owner(helpers: &[DeviceId], piece: u16) -> Option<DeviceId> {
    helpers.get(usize::from(piece) % helpers.len().max(1)).copied()
}

/// How many pieces are dealt to one helper.
pub(super) fn share_of(job: &Job) -> usize {
    usize::from(JOB_PIECES).div_ceil(job.helpers.len().max(1))
}

impl Crew<'_> {
    /// The pieces for `me` to do next, in order: its own, then its part of those of the silent.
    ///
    /// With none of those, it relieves helpers that are behind. `is_worth_relief` is told how many
    /// times as many pieces such a helper has left as it has done.
    pub fn share(&self, me: DeviceId, is_worth_relief: impl Fn(f64) -> bool) -> Vec<u16> {
        let mut queues = self.queues();
        if let Some(mine) = queues.remove(&me) {
            return mine;
        }
        let idle: Vec<_> =
            self.alive.iter().copied().filter(|id| !queues.contains_key(id)).collect();
        let mut behind = queues;
        behind.retain(|helper, queue| {
            queue.retain(|piece| !self.swept.contains(piece));
            let done = self.tallies.get(helper).copied().unwrap_or(0).max(1);
            queue.len() >= RELIEF_FROM_PIECES && is_worth_relief(queue.len() as f64 / done as f64)
        });
        let far_halves = behind
            .values()
            .flat_map(|queue| queue[queue.len().div_ceil(2)..].iter().rev().copied());
        // Rendezvous hashing moves few pieces when one more helper falls idle.
        let drawn =
            |piece: u16| idle.iter().copied().min_by_key(|id| Hash::of(&encode(&(piece, id))));
        // Another helper may already count the slow one as silent, and must not take the same piece.
        // An heir that is not behind will soon take the piece, if it has not already.
        let relief =
            |piece| self.heir(piece).filter(|it| !behind.contains_key(it)).or(drawn(piece));
        far_halves.filter(|piece| relief(*piece) == Some(me)).collect()
    }

    /// Whether a piece's owner is silent, and it has fallen to a helper other than `me`.
    pub fn has_other_heir(&self, piece: u16, me: DeviceId) -> bool {
        owner(self.helpers, piece).is_some_and(|owner| !self.alive.contains(&owner))
            && self.heir(piece).is_some_and(|heir| heir != me)
    }

    /// The helper that a piece falls to once its owner is silent.
    pub fn heir(&self, piece: u16) -> Option<DeviceId> {
        let others = || self.alive.iter().filter(|id| Some(**id) != owner(self.helpers, piece));
        // The quotient spreads one helper's pieces, and the remainder those of different helpers.
        let (piece, helpers) = (usize::from(piece), self.helpers.len().max(1));
        let turn = piece / helpers + piece % helpers;
        others().nth(turn.checked_rem(others().count())?).copied()
    }

    /// What each living helper has left, in the order in which it will do it.
    fn queues(&self) -> BTreeMap<DeviceId, Vec<u16>> {
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        let mut orphans = Vec::new();
        for &piece in &self.left {
            match owner(self.helpers, piece).filter(|owner| self.alive.contains(owner)) {
                Some(owner) => queues.entry(owner).or_default().push(piece),
                None => orphans.push(piece),
            }
        }
        for piece in orphans {
            if let Some(heir) = self.heir(piece) {
                queues.entry(heir).or_default().push(piece);
            }
        }
        queues
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELPERS: [DeviceId; 4] =
        [DeviceId([0; 16]), DeviceId([1; 16]), DeviceId([2; 16]), DeviceId([3; 16])];

    fn shares(alive: &[DeviceId], left: &[u16], relief: bool) -> Vec<Vec<u16>> {
        let (tallies, swept) = (&BTreeMap::new(), &BTreeSet::new());
        let crew =
            Crew { tallies, swept, helpers: &HELPERS, alive: alive.to_vec(), left: left.to_vec() };
        alive.iter().map(|me| crew.share(*me, |_| relief)).collect()
    }

    fn sorted(shares: &[Vec<u16>]) -> Vec<u16> {
        let mut all = shares.concat();
        all.sort();
        all
    }

    #[test]
    fn every_piece_falls_to_one_living_helper_and_evenly() {
        let all: Vec<_> = (0..JOB_PIECES).collect();
        for alive in 1..=HELPERS.len() {
            let shares = shares(&HELPERS[..alive], &all, true);
            assert_eq!(sorted(&shares), all);
            assert!(shares.iter().all(|share| share.len().abs_diff(all.len() / alive) <= 2));
        }
    }

    #[test]
    fn idle_helpers_split_the_far_half_of_a_slow_one() {
        let left: Vec<_> = (96..JOB_PIECES).step_by(HELPERS.len()).collect();
        assert_eq!(sorted(&shares(&HELPERS, &left, true)[1..]), left[left.len() / 2..]);
        assert_eq!(sorted(&shares(&HELPERS, &left, false)[1..]), []);
    }

    #[test]
    fn the_first_to_fall_idle_leaves_the_others_their_part_of_a_relief() {
        let slow: Vec<_> = (3..JOB_PIECES).step_by(HELPERS.len()).collect();
        let two_are_finishing = sorted(&[slow.clone(), vec![1, 2]]);
        assert_eq!(shares(&HELPERS, &two_are_finishing, true)[0], shares(&HELPERS, &slow, true)[0]);
    }

    #[test]
    fn a_piece_has_the_same_relief_and_heir() {
        let left: Vec<_> = (3..JOB_PIECES).step_by(HELPERS.len()).collect();
        let (slow, silent) = (shares(&HELPERS, &left, true), shares(&HELPERS[..3], &left, true));
        for (relieved, inherited) in slow.iter().zip(silent) {
            assert!(!relieved.is_empty() && relieved.iter().all(|it| inherited.contains(it)));
        }
    }
}
