//! Lets a test bench learn what each name stands for, which the name itself must not tell a store.

use std::sync::OnceLock;

use serde::Serialize;

use crate::{Name, keys::Secret};

static WATCHER: OnceLock<fn(Name, &'static str)> = OnceLock::new();

/// From now on, tells `watcher` each name that this process derives, with its label. The first
/// watcher stays. The product sets none.
pub fn watch(watcher: fn(Name, &'static str)) {
    WATCHER.get_or_init(|| watcher);
}

/// The name with this digest, which stands for an object of the class `label`.
pub(crate) fn labelled(label: &'static str, digest: &[u8; 32]) -> Name {
    let name = Name::from_digest(digest);
    if let Some(watcher) = WATCHER.get() {
        watcher(name, label);
    }
    name
}

impl Secret {
    /// Derives a name whose object has its key from elsewhere.
    pub(crate) fn name(&self, label: &'static str, context: &impl Serialize) -> Name {
        labelled(label, &self.digest(label, context))
    }
}
