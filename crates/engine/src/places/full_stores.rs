//! A store that had no room for the newest marker when a move deleted its older ones.
//!
//! An admin with no count there then takes it for a blank place, and tags it. The admin whose count is its sole
//! sign ends that suspicion if it finds both in one place.

use cranny_format::{StoreId, limits::SMALL_RECORD_BYTES_MAX};
use cranny_protocol::revocation::Fault;

use crate::{
    Result, Space, Traffic,
    state::places::{Suspicion, tag_name},
    tables::{self, Key, Table},
};

fn key(store: StoreId) -> Key {
    Table::Precautions.key(("sole sign", store))
}

impl Space {
    /// Notes that this admin's count lies in the right place. That holds until a store goes back.
    pub(super) fn note_sole_sign(&self, store: StoreId) -> Result<()> {
        self.update(|state, update| {
            if state.suspicions_of(store, Fault::Blank).is_empty() {
                update.tx.put(key(store), &state.restores.total);
            }
            Ok(())
        })
    }

    /// The other admins' suspicions whose tags lie beside that count.
    #[boxed]
    pub(crate) async fn suspicions_refuted_on(&self, store: StoreId) -> Result<Vec<Suspicion>> {
        let (told, mut refuted) = (self.with(|it| it.others_suspicions_of(store)), Vec::new());
        let stands = || {
            let noted = tables::get::<u64>(&*self.db, &key(store));
            noted.map(|it| it == Some(self.with(|state| state.restores.total)))
        };
        if told.is_empty() || !stands()? {
            return Ok(refuted);
        }
        for (finder, suspicion) in told {
            let Some(tag) = self.pair_tag(finder, suspicion.name()) else { continue };
            let get =
                self.reach.get(store, tag_name(&tag), SMALL_RECORD_BYTES_MAX, Traffic::Control);
            if get.await? == Some(tag)
                && self.serves_intact::<u64>(store, &self.keys.store_count()).await?
                && stands()?
            {
                refuted.push(suspicion);
            }
        }
        Ok(refuted)
    }
}
