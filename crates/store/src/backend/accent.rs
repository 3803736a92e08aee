//! Tells a plain store's "not found" from that of a gateway with no route, at no cost to each poll.
//!
//! Both are an empty 404. Every release of `cranny serve` marks its own as not to be cached.

use std::time::Duration;

use hyper::{StatusCode, header::CACHE_CONTROL};
use tokio::{sync::watch, time::timeout};

use crate::http::{Reply, is_page};

/// How long a first "not found" waits for another request's answer to show that a store is there.
const PATIENCE: Duration = Duration::from_millis(100);

/// How a store has been heard to answer.
#[derive(Default)]
pub(super) struct Accent(watch::Sender<Heard>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Heard {
    #[default]
    Nothing,
    /// It marks its "not found", so a bare one is something else's.
    Marked,
    Bare,
}

impl Accent {
    /// Takes note of a reply, if only a store would give it.
    pub fn note(&self, reply: &Reply) {
        let is_own = match reply.status {
            StatusCode::OK => !reply.body.is_empty() && !is_page(&reply.headers),
            StatusCode::NOT_FOUND => is_marked(reply),
            status => status == StatusCode::NO_CONTENT,
        };
        if is_own {
            self.note_as_own(reply);
        }
    }

    /// Takes note of a reply that is known to be the store's.
    pub fn note_as_own(&self, reply: &Reply) {
        let heard = match (is_marked(reply), says_absent(reply)) {
            (true, true) => Heard::Marked,
            (false, is_absent) if is_absent || reply.status.is_success() => Heard::Bare,
            // A proxy may mark only what succeeds.
            _ => return,
        };
        self.0.send_if_modified(|it| std::mem::replace(it, heard) != heard);
    }

    /// Whether a reply says "not found" in a way in which the store has not been heard to.
    pub fn doubts(&self, reply: &Reply) -> bool {
        says_absent(reply) && !is_marked(reply) && *self.0.borrow() != Heard::Bare
    }

    pub fn is_marked(&self) -> bool {
        *self.0.borrow() == Heard::Marked
    }

    pub async fn wait_to_hear(&self) {
        let mut heard = self.0.subscribe();
        let _ = timeout(PATIENCE, async { drop(heard.wait_for(|it| *it != Heard::Nothing).await) })
            .await;
    }
}

fn says_absent(reply: &Reply) -> bool {
    reply.status == StatusCode::NOT_FOUND && reply.body.is_empty()
}

fn is_marked(reply: &Reply) -> bool {
    reply.headers.get_all(CACHE_CONTROL).iter().any(|value| value == "no-store")
}
