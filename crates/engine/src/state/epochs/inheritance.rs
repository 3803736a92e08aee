//! What an epoch takes from those before it, whatever its issuer says.
//!
//! An honest admin changes none of this. Refusing a thief's epoch would split the devices that know
//! its parents from those that do not, so its record is corrected instead, and the next epoch repeats that.

use cranny_format::epoch::{Epoch, StoreSpec};

use super::Epochs;

impl Epochs {
    /// Corrects a new epoch by the records that are kept, each of which was corrected in its turn.
    pub(super) fn inherit(&self, epoch: &mut Epoch) {
        for earlier in self.records.values() {
            keep_addresses(epoch, earlier);
            if epoch.ancestors.iter().any(|ancestor| ancestor.id == earlier.id()) {
                keep_roots(epoch, earlier);
            }
        }
    }
}

/// A store stays where it is. Deletions that went elsewhere would be confirmed, and delete nothing.
fn keep_addresses(epoch: &mut Epoch, earlier: &Epoch) {
    for store in &mut epoch.stores {
        let known = earlier.stores.iter().find(|known| known.id == store.id);
        if let Some(known) = known.filter(|known| known.url != store.url) {
            *store = StoreSpec { state: store.state, ..known.clone() };
        }
    }
}

/// A root stays listed. To a joiner that lacked one, all whom it enrolled would look revoked.
fn keep_roots(epoch: &mut Epoch, earlier: &Epoch) {
    for root in &earlier.roots {
        if epoch.roots.iter().all(|listed| listed.identity != root.identity) {
            epoch.roots.push(root.clone());
        }
    }
}
