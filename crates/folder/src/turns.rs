//! Having a change of a document and its parting take turns.
//!
//! A change that is planned after a parting builds on the offshoot, and a parting that is planned
//! after a change leaves that version alone. If the two overlap, both supersede the version, and the
//! offshoot brings back what the user has replaced or deleted.

use std::{collections::HashMap, pin::pin};

use cranny_engine::Change;
use cranny_format::DocId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The documents that are being saved.
#[derive(Default)]
pub struct Turns {
    /// Each with what is done to it, and by how many changes.
    taken: Mutex<HashMap<DocId, (Purpose, usize)>>,
    freed: Notify,
}

/// Saves with one purpose may overlap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Change,
    Part,
}

/// Keeps saves with the other purpose away from some documents.
pub struct Turn<'a> {
    turns: &'a Turns,
    docs: Vec<DocId>,
}

impl Turns {
    /// Waits until all the documents that these changes build on are free, and holds none meanwhile.
    #[boxed]
    pub async fn take(&self, purpose: Purpose, changes: &[Change]) -> Turn<'_> {
        let docs = Vec::from_iter(changes.iter().flat_map(|one| &one.base).map(|it| it.doc));
        loop {
            let mut freed = pin!(self.freed.notified());
            freed.as_mut().enable();
            {
                let mut taken = self.taken.lock();
                if docs.iter().filter_map(|doc| taken.get(doc)).all(|(of, _)| *of == purpose) {
                    docs.iter().for_each(|doc| taken.entry(*doc).or_insert((purpose, 0)).1 += 1);
                    return Turn { turns: self, docs };
                }
            }
            freed.await;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut taken = self.turns.taken.lock();
        for doc in &self.docs {
            if let Some((purpose, count @ 2..)) = taken.remove(doc) {
                taken.insert(*doc, (purpose, count - 1));
            }
        }
        self.turns.freed.notify_waiters();
    }
}
