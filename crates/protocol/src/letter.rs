//! What admins send each other, and what a reader keeps of one mailbox.

use std::collections::BTreeSet;

use cranny_format::{
    DeviceId, Hash, Signed, chain::Record, enrolment::Enrolment, epoch::Epoch, keys::Identity,
};
use serde::{Deserialize, Serialize};

use crate::agreement::Vote;

/// One letter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The sender's chain, as far as the reader has not been told it.
    pub decided: Records,
    /// Its vote on what follows the chains whose heads have this hash.
    pub vote: Option<(Hash, Vote<Records>)>,
}

/// Records, with all that it takes to act on them if their signer is never heard of again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    /// The hash of the record before them.
    pub after: Hash,
    /// The records, oldest first.
    pub records: Vec<Signed<Record>>,
    /// The public keys of their signers.
    pub signers: BTreeSet<Identity>,
    /// The last epoch that they begin.
    pub epoch: Option<Epoch>,
    /// The devices that they admit.
    pub papers: Vec<Enrolment>,
}

/// An admin's votes, as far as they still matter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Votes {
    /// What the latest are about.
    place: Hash,
    latest: Vec<Vote<Records>>,
    /// What its last letter accepts.
    last_word: Option<Records>,
    /// What it had last accepted each time that it started again.
    forgotten: Vec<Records>,
}

impl Records {
    /// What a device may be told. One that they revoke gets no key, and nobody's papers.
    pub fn shown_to(&self, device: DeviceId) -> Self {
        let mut shown = self.clone();
        if shown.epoch.take_if(|epoch| epoch.stratum.excluded.contains(&device)).is_some() {
            shown.papers.clear();
        }
        shown
    }
}

impl Votes {
    /// Takes in the next letter of the mailbox.
    pub fn read(&mut self, letter: Option<&Message>) {
        let before = self.last_word.take();
        let Some(message) = letter else { return self.forgotten.extend(before) };
        let Some((place, vote)) = &message.vote else { return };
        if std::mem::replace(&mut self.place, *place) != *place {
            self.latest.clear();
        }
        self.latest.push(vote.clone());
        self.last_word = vote.value.clone();
    }

    /// Those on one place in the chain, in the order in which they were sent.
    pub fn on(&self, place: Hash) -> &[Vote<Records>] {
        if self.place == place { &self.latest } else { &[] }
    }

    /// What the admin may have decided without having said so: see [`crate::mailbox::last_words`].
    pub fn doubtful(&self) -> impl Iterator<Item = &Records> {
        self.forgotten.iter().chain(&self.last_word)
    }

    /// Stops doubting what is `settled`.
    pub fn forget(&mut self, settled: impl Fn(&Records) -> bool) {
        self.forgotten.retain(|records| !settled(records));
        self.last_word.take_if(|records| settled(records));
    }
}
