//! Rules that catch chosen requests, so that a test can force an order.

use std::sync::Arc;

use bytes::Bytes;
use cranny_engine::StoreErrorKind;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::{Request, World};

/// What a rule does to the requests that it catches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The request reaches the store only on release. Its sender times out meanwhile.
    Hold,
    /// The store acts at once, and the reply waits for the release. Its sender times out meanwhile.
    HoldReply,
    /// The sender sees a failure at once, and the request still reaches the store on release. A
    /// [browser](super::Browser) sees the answer to a second copy instead.
    Late,
    /// The request fails and has no effect.
    Fail(StoreErrorKind),
    /// The store says to come back later, and the client sends the request again on release.
    Defer,
    /// A get is answered with the oldest state that S allows.
    Stale,
    /// The request is only noted.
    Watch,
    /// A get of an object that is there is answered wrongly.
    Lie(Lie),
    /// The same, if the object has more than so many bytes.
    LieAbove(Lie, usize),
}

/// What something between a device and a store may answer in place of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// That there is none.
    Absent,
    /// A page of its own.
    Page,
    /// The first half.
    Short,
    /// The object, with its last bit changed.
    Flip,
}

impl Lie {
    /// Every kind.
    pub const ALL: [Self; 4] = [Self::Absent, Self::Page, Self::Short, Self::Flip];

    pub(super) fn told_of(self, object: Bytes) -> Option<Bytes> {
        match self {
            Self::Absent => None,
            Self::Page => Some(Bytes::from_static(b"Please sign in")),
            Self::Short => Some(object.slice(..object.len() / 2)),
            Self::Flip => {
                let mut bytes = Vec::from(object);
                bytes.last_mut().into_iter().for_each(|last| *last ^= 1);
                Some(bytes.into())
            }
        }
    }
}

type Filter = Box<dyn FnMut(&Request) -> bool + Send>;

/// A rule in force. It lasts until it is released or disarmed, even if this handle is dropped.
#[derive(Clone)]
pub struct Rule(Arc<Shared>);

struct Shared {
    action: Action,
    filter: Mutex<Option<Filter>>,
    caught: Mutex<Vec<Request>>,
    catches: Notify,
    /// Never has a permit: closing it wakes every held request in order.
    gate: Semaphore,
}

impl World {
    /// Applies `action` to each request that `filter` accepts, as it is sent.
    ///
    /// Only the oldest rule that accepts a request acts on it. The filter may crash or pause a
    /// machine, and must not add a rule.
    pub fn rule(
        &self,
        action: Action,
        filter: impl FnMut(&Request) -> bool + Send + 'static,
    ) -> Rule {
        let rule = Rule(Arc::new(Shared {
            action,
            filter: Mutex::new(Some(Box::new(filter))),
            caught: Mutex::default(),
            catches: Notify::new(),
            gate: Semaphore::new(0),
        }));
        self.0.rules.lock().push(rule.clone());
        rule
    }

    /// Releases every rule.
    pub fn release_all(&self) {
        std::mem::take(&mut *self.0.rules.lock()).iter().for_each(Rule::release);
    }

    /// Whether some rule may hold or fail a request.
    pub fn is_obstructed(&self) -> bool {
        let obstructs = |rule: &Rule| !matches!(rule.action(), Action::Stale | Action::Watch);
        self.0.rules.lock().iter().any(|rule| obstructs(rule) && !rule.0.gate.is_closed())
    }

    pub(super) fn catch(&self, request: &Request) -> Option<Rule> {
        self.0.rules.lock().iter().find(|rule| rule.catch(request)).cloned()
    }
}

impl Rule {
    /// The requests caught so far.
    pub fn caught(&self) -> Vec<Request> {
        self.0.caught.lock().clone()
    }

    /// Waits until `count` requests have been caught.
    pub async fn wait_for(&self, count: usize) {
        while self.0.caught.lock().len() < count {
            self.0.catches.notified().await;
        }
    }

    /// Stops catching requests, and keeps holding those that are held.
    pub fn disarm(&self) {
        self.0.filter.lock().take();
    }

    /// Stops catching requests, and lets the held ones go on.
    pub fn release(&self) {
        self.disarm();
        self.0.gate.close();
    }

    pub(super) fn action(&self) -> Action {
        self.0.action
    }

    pub(super) async fn released(&self) {
        self.0.gate.acquire().await.expect_err("the gate has no permits");
    }

    fn catch(&self, request: &Request) -> bool {
        let caught = self.0.filter.lock().as_mut().is_some_and(|filter| filter(request));
        if caught {
            self.0.caught.lock().push(*request);
            self.0.catches.notify_waiters();
        }
        caught
    }
}
