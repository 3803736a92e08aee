//! Deciding one record among admins who share only stores: Disk Paxos, by Gafni and Lamport.
//!
//! A step is: send a [`Vote`] to every other admin, [wait](Ballot::wait) from the last acknowledgement,
//! and read their votes and one's own. Any one admin can decide alone, in two steps, or in one if it
//! signed the record before.

use std::time::Duration;

use cranny_format::DeviceId;
use serde::{Deserialize, Serialize};

/// How far each vote may raise its sender's round. Without a bound, a stolen admin could name the last
/// round there is, and an honest one that answered it could never be outbid.
const ROUNDS_PER_VOTE: u64 = 1024;

/// What an admin says about one place in the chain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote<V> {
    /// With the sender's id, this orders ballots.
    pub round: u64,
    /// The value that it accepts, or none while it only opens the ballot.
    pub value: Option<V>,
}

impl<V> Vote<V> {
    /// By this the signer of the record before says that it will not [lead](Ballot::lead).
    pub const WAIVER: Self = Self { round: 0, value: None };

    /// Whether this is a waiver, and so no part of a ballot.
    pub fn is_waiver(&self) -> bool {
        self.round == 0 && self.value.is_none()
    }
}

/// Whether an admin that has waited its bound after opening a ballot may do without the rest of
/// [the wait](Ballot::wait). `others` are the votes that it has then read from anyone else, and `signer`
/// signed the record before.
///
/// Whoever else opens a ballot has done so later, and finds this one. It then gives way, or waits in full.
/// But a signer that leads has waited for nothing.
pub fn is_unopposed<'a, V: 'a>(
    me: DeviceId,
    signer: DeviceId,
    others: impl IntoIterator<Item = (DeviceId, &'a Vote<V>)>,
) -> bool {
    let mut may_lead = signer != me;
    for (sender, vote) in others {
        if !vote.is_waiver() {
            return false;
        }
        may_lead &= sender != signer;
    }
    !may_lead
}

/// The votes that one reading found for one place in the chain, the reader's own among them.
#[derive(Clone, Debug)]
pub struct Tally<V> {
    votes: Vec<(DeviceId, Vote<V>)>,
}

/// A ballot that waits for its vote to be sent, and then for a reading.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ballot<V> {
    me: DeviceId,
    vote: Vote<V>,
}

/// What a reading makes of a ballot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome<V> {
    /// It takes another step.
    Next(Ballot<V>),
    /// No other value can be decided here. It may be another admin's.
    Decided(V),
    /// Another admin is at work. Trying again at once could keep both from finishing.
    Outbid,
}

impl<V> Default for Tally<V> {
    fn default() -> Self {
        Self { votes: Vec::new() }
    }
}

impl<V> Tally<V> {
    /// Counts all of one admin's votes, in the order in which it sent them.
    pub fn add(&mut self, sender: DeviceId, votes: impl IntoIterator<Item = Vote<V>>) {
        let allowed =
            (1..).zip(votes).filter(|(count, vote)| vote.round <= count * ROUNDS_PER_VOTE);
        self.votes.extend(allowed.map(|(_, vote)| (sender, vote)));
    }

    /// Whose ballot is the highest, if not this admin's, and how many steps it has still to finish.
    pub fn rival_of(&self, me: DeviceId) -> Option<(DeviceId, u32)> {
        let highest = self
            .votes
            .iter()
            .filter(|(_, vote)| !vote.is_waiver())
            .max_by_key(|(sender, vote)| (vote.round, *sender, vote.value.is_some()));
        highest
            .filter(|(sender, _)| *sender != me)
            .map(|(sender, vote)| (*sender, 1 + u32::from(vote.value.is_none())))
    }
}

impl<V: Clone> Ballot<V> {
    /// Opens a ballot above all that are known. The tally must hold this admin's earlier ballots.
    pub fn open(me: DeviceId, known: &Tally<V>) -> Self {
        let highest = known.votes.iter().map(|(_, vote)| vote.round).max().unwrap_or(0);
        let own = known.votes.iter().filter(|(sender, _)| *sender == me).count() as u64;
        let round = (highest + 1).min((own + 1) * ROUNDS_PER_VOTE);
        Self { me, vote: Vote { round, value: None } }
    }

    /// Accepts a value at once, in the one ballot that has none below it. Only the admin that signed
    /// the record before may, once, and only if it has run without a break since it decided that.
    pub fn lead(me: DeviceId, value: V) -> Self {
        Self { me, vote: Vote { round: 0, value: Some(value) } }
    }

    /// What to send.
    pub fn vote(&self) -> &Vote<V> {
        &self.vote
    }

    /// How long after the vote's acknowledgement a reading may begin, by this admin's staleness `bound`.
    ///
    /// An admin that accepts and one that opens a higher ballot must not both miss each other, so only
    /// the sum of their waits matters. Any part may be `moved` to the first step, if all move the same.
    pub fn wait(&self, bound: Duration, moved: Duration) -> Duration {
        let moved = moved.min(bound);
        if self.vote.value.is_some() { bound - moved } else { bound + moved }
    }

    /// Takes a reading that began after [the wait](Self::wait).
    pub fn conclude(self, seen: &Tally<V>, wish: V) -> Outcome<V> {
        let rank = |(sender, vote): &&(DeviceId, Vote<V>)| (vote.round, *sender);
        if seen.votes.iter().any(|other| rank(&other) > (self.vote.round, self.me)) {
            return Outcome::Outbid;
        }
        if let Some(value) = self.vote.value {
            return Outcome::Decided(value);
        }
        let accepted = seen.votes.iter().filter(|(_, vote)| vote.value.is_some()).max_by_key(rank);
        let value = accepted.and_then(|(_, vote)| vote.value.clone()).unwrap_or(wish);
        Outcome::Next(Self { vote: Vote { value: Some(value), ..self.vote }, ..self })
    }
}
