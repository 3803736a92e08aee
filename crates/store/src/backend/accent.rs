//! Tells a plain store's "not found" from that of a gateway with no route.
//!
//! Both are an empty 404. Every release of `cranny serve` marks its own as not to be cached.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hyper::{StatusCode, header::CACHE_CONTROL};

use crate::http::{Reply, is_page};

/// Whether a store has been heard to mark its "not found", so that a bare one is something else's.
#[derive(Default)]
pub(super) struct Accent(AtomicBool);

impl Accent {
    /// Takes note of a reply, if only a store would give it.
    pub fn note(&self, reply: &Reply) {
        let is_success = match reply.status {
            StatusCode::OK => !reply.body.is_empty() && !is_page(&reply.headers),
            status => status == StatusCode::NO_CONTENT,
        };
        // A proxy may mark only what succeeds.
        let tells = if is_marked(reply) { says_absent(reply) } else { is_success };
        if tells {
            self.0.store(is_marked(reply), Relaxed);
        }
    }

    pub fn is_marked(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// Whether a reply says "not found" as a gateway might.
pub(crate) fn is_bare_absence(reply: &Reply) -> bool {
    says_absent(reply) && !is_marked(reply)
}

fn says_absent(reply: &Reply) -> bool {
    reply.status == StatusCode::NOT_FOUND && reply.body.is_empty()
}

fn is_marked(reply: &Reply) -> bool {
    reply.headers.get_all(CACHE_CONTROL).iter().any(|value| value == "no-store")
}
