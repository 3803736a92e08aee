//! All that was ever written to each name, so that a checker can tell who put or erased what.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use cranny_engine::Traffic;
use cranny_format::Name;

use super::Request;

/// Every put and delete that a store acted on.
#[derive(Default)]
pub struct Ledger {
    marks: BTreeMap<Name, Vec<Mark>>,
    /// The names that a script removed behind the stores' backs.
    pub(super) removed: BTreeSet<Name>,
    count: usize,
}

/// One put or delete.
#[derive(Clone, Debug)]
pub struct Mark {
    /// The request.
    pub request: Request,
    /// When the store acted.
    pub at: Duration,
    /// What was put, unless it is content.
    pub record: Option<Bytes>,
}

impl Ledger {
    /// What was written to one name, on any store, oldest first.
    pub fn of(&self, name: Name) -> &[Mark] {
        self.marks.get(&name).map_or(&[], Vec::as_slice)
    }

    /// The same for every name.
    pub fn all(&self) -> impl Iterator<Item = (Name, &[Mark])> {
        self.marks.iter().map(|(name, marks)| (*name, &marks[..]))
    }

    /// Whether a script has removed a name with [`super::SimStore::poke`].
    pub fn was_removed(&self, name: Name) -> bool {
        self.removed.contains(&name)
    }

    /// How many writes it holds. It only grows.
    pub fn count(&self) -> usize {
        self.count + self.removed.len()
    }

    pub(super) fn note(&mut self, request: Request, at: Duration, body: Option<Bytes>) {
        let record = body.filter(|_| request.traffic <= Traffic::Control);
        self.marks.entry(request.name).or_default().push(Mark { request, at, record });
        self.count += 1;
    }
}
