//! Telling a space's store from another place. Any empty folder acknowledges every deletion.

use bytes::Bytes;
use cranny_format::{Name, epoch::StoreSpec, limits::SMALL_RECORD_BYTES_MAX};

use crate::{Error, Result, Space, StoreErrorKind, Traffic};

/// How many epochs' markers are asked for. A store misses those of the time that it was out.
const EPOCHS_MAX: usize = 32;

impl Space {
    /// Whether another credential for one of the space's stores shows the same place.
    pub async fn is_same_place(&self, spec: &StoreSpec) -> Result<bool> {
        if self.is_found_at(spec).await? {
            return Ok(true);
        }
        // The store may have been wiped, or only just added. Then the login in use has to vouch.
        let Some(known) = self.reach.spec(spec.id) else { return Ok(false) };
        let connector = &self.reach.env.connector;
        let old = connector.connect(&known.with_own(&self.reach.env.own_credentials));
        let (name, traffic) = (Name::random(&mut self.rng()), Traffic::Control);
        let trial = async {
            old.put(name, Bytes::from_static(b"\x01trial"), traffic).await?;
            self.clock().sleep(known.staleness).await;
            connector.connect_afresh(spec).get(name, SMALL_RECORD_BYTES_MAX, traffic).await
        };
        let found = self.reach.under_lease(async { Ok(trial.await) }).await;
        let _ = old.delete(name, traffic).await;
        match found? {
            Err(cause) if cause.kind == StoreErrorKind::Refused => Ok(false),
            found => {
                Ok(found.map_err(|cause| Error::Unavailable { url: known.url, cause })?.is_some())
            }
        }
    }

    /// Whether `spec`'s URL and credential show what this space has put on its stores.
    pub async fn is_found_at(&self, spec: &StoreSpec) -> Result<bool> {
        let client = self.reach.env.connector.connect_afresh(spec);
        let markers: Vec<_> = self.with(|state| {
            let mut strata = Vec::from_iter(state.epochs.strata.values().filter(|it| !it.emptied));
            // A store that the space has was given only the markers of its own epochs.
            if state.standing.stores.contains_key(&spec.id) {
                strata.retain(|it| it.stores.contains(&spec.id));
            }
            strata.iter().rev().take(EPOCHS_MAX).map(|it| it.key.marker().name).collect()
        });
        for marker in markers {
            let get =
                async { Ok(client.get(marker, SMALL_RECORD_BYTES_MAX, Traffic::Control).await) };
            let found = self.reach.under_lease(get).await?;
            if found.map_err(|cause| Error::Unavailable { url: spec.url.clone(), cause })?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
