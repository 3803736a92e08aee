//! One admin's messages to another, under names that only the two can derive.
//!
//! Each position is put once and never deleted, so a late put cannot replace a newer message. A
//! position is sent only once the one before is acknowledged, so a reader may stop at the first gap.

use std::collections::VecDeque;

/// What one position holds: a message, or nothing that matters.
pub type Letter<M> = Option<M>;

/// The sending end.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sender<M> {
    /// The position of the first letter in the queue.
    position: u64,
    queue: VecDeque<Letter<M>>,
}

impl<M> Sender<M> {
    /// For a device that has never sent anything from `position` on.
    pub fn at(position: u64) -> Self {
        Self { position, queue: VecDeque::new() }
    }

    /// For a device that has started again, perhaps from a backup. S after its start it has found
    /// `length` letters in its mailbox, ending with `last`.
    ///
    /// That one may have reached a single store, so it is sent again. An earlier run's put may still
    /// land on the next position, so that gets a blank.
    pub fn resume(length: u64, last: Option<Letter<M>>) -> Self {
        let position = length - u64::from(last.is_some());
        Self { position, queue: last.into_iter().chain([None]).collect() }
    }

    /// Queues a message.
    pub fn send(&mut self, message: M) {
        self.queue.push_back(Some(message));
    }

    /// What to put, and where, until a quorum has it. `None` once all is acknowledged.
    pub fn poll_put(&self) -> Option<(u64, &Letter<M>)> {
        self.queue.front().map(|letter| (self.position, letter))
    }

    /// Notes that a quorum has the letter that [`Self::poll_put`] gave.
    pub fn handle_ack(&mut self) {
        self.queue.pop_front().expect("a put was under way");
        self.position += 1;
    }
}

/// The messages after which their sender stopped or started again. It may have acted on each, and
/// forgotten.
pub fn last_words<M>(letters: &[Letter<M>]) -> impl Iterator<Item = &M> {
    letters.split(Option::is_none).filter_map(|run| run.last()?.as_ref())
}
