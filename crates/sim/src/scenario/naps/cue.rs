//! A drawn request, at which a device falls asleep or wakes.

use std::collections::BTreeMap;

use cranny_engine::Traffic;
use rand::RngExt;

use super::Operation;
use crate::{MachineId, Request, SimRng, Verb, scenario::plan::one_of};

type Kind = (Verb, Traffic);

const LOOK: Kind = (Verb::Get, Traffic::Control);
const RECORD: Kind = (Verb::Put, Traffic::Control);
const UPLOAD: Kind = (Verb::Put, Traffic::Content);
const READ: Kind = (Verb::Get, Traffic::Move);
const COPY: Kind = (Verb::Put, Traffic::Move);
const DELETE: Kind = (Verb::Delete, Traffic::Move);

/// The orders in which devices go from one kind of request to another in an operation. Each has the steps
/// that lead up to it, and then those at which a cue can be.
fn courses(operation: Operation) -> &'static [[&'static [Kind]; 2]] {
    use Operation::*;
    match operation {
        Save | Resume => &[[&[], &[LOOK, UPLOAD, RECORD]]],
        Revoke => &[
            [&[], &[RECORD, UPLOAD, RECORD]],
            [&[], &[COPY]],
            [&[UPLOAD], &[READ, COPY]],
            [&[UPLOAD, COPY], &[READ, DELETE]],
        ],
        Demote | Rewrite | GoBack => &[[&[], &[RECORD, UPLOAD, RECORD, DELETE]]],
        Bundle | Undelete => &[[&[UPLOAD, DELETE, READ], &[UPLOAD, RECORD, DELETE]]],
        Compact => &[[&[], &[RECORD, DELETE]]],
        Repair => &[[&[], &[READ]]],
    }
}

/// Whichever device first comes so far in an operation, and then sends so many more requests of any kind.
///
/// Most requests only look for news, so a draw among all would seldom fall between two steps.
#[derive(Clone, Debug)]
pub(super) struct Cue {
    steps: Vec<Kind>,
    further: u32,
    /// The one device that it is for.
    only: Option<MachineId>,
    /// How many of the steps each device has taken.
    taken: BTreeMap<MachineId, usize>,
    sender: Option<MachineId>,
}

impl Cue {
    pub fn draw(operation: Operation, rng: &mut SimRng) -> Self {
        let [before, course] = one_of(rng, courses(operation));
        let steps = [before, &course[..rng.random_range(1..=course.len())]].concat();
        let limit = one_of(rng, &[1, 1, 1, 12, 100]);
        Self {
            steps,
            further: rng.random_range(0..limit) + 1,
            only: None,
            taken: BTreeMap::new(),
            sender: None,
        }
    }

    /// A cue for a helper of a move. Its admin would come to any step first.
    pub fn of_helper(rng: &mut SimRng, helper: MachineId) -> Self {
        let steps = [READ, COPY, READ, DELETE][..rng.random_range(1..=4)].to_vec();
        Self { steps, only: Some(helper), ..Self::draw(Operation::Revoke, rng) }
    }

    /// Takes in the next request, and says whether it is the one.
    pub fn is_met_by(&mut self, request: &Request) -> bool {
        if self.sender.is_none() && self.only.is_none_or(|only| only == request.from) {
            let taken = self.taken.entry(request.from).or_default();
            *taken += usize::from(self.steps[*taken] == (request.verb, request.traffic));
            self.sender = (*taken == self.steps.len()).then_some(request.from);
        }
        if self.sender != Some(request.from) || self.further == 0 {
            return false;
        }
        self.further -= 1;
        self.further == 0
    }
}
