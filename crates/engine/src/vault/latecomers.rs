//! Puts that land at a vault's place after a recall or an emptying has deleted it.
//!
//! A lender asks for those places whenever it asks for [every common name](crate::revocation) of an emptied epoch.
//! A late put was sent before that epoch closed, so it has landed by then, and a recall that comes later deletes it.

use cranny_format::StoreId;

use super::{custody::Kept, places::BLOBS_AT_ONCE, recall::Vacancies};
use crate::{Result, Space, Traffic, state::State, tasks::try_concurrently};

impl Space {
    /// Has this lender sweep a store that serves a place which was given up. `done` is withdrawn meanwhile.
    #[boxed]
    pub(crate) async fn look_for_late_vault_puts(&self, store: StoreId) -> Result<()> {
        for vault in &self.with(State::kept_vaults) {
            let (mut is_served, mut after) = (false, None);
            while !is_served && let rows @ [.., last] = &self.next_rows(vault, after)?[..] {
                is_served = self.serves_any(store, vault, self.passed_places(vault, rows)).await?;
                after = Some(last.id);
            }
            if is_served || self.serves_any(store, vault, self.recalled_places(vault)?).await? {
                self.reach.rare("a store served a place that a vault had given up");
                return self.update(|state, update| {
                    state.doubt_kept_vaults_on(update, store);
                    Ok(())
                });
            }
        }
        Ok(())
    }

    async fn serves_any(&self, store: StoreId, vault: &Kept, places: Vacancies) -> Result<bool> {
        let sites = places.iter().flat_map(|(blob, epochs)| {
            epochs.iter().flat_map(|epoch| self.vault_sites(vault, *epoch, *blob))
        });
        let names = Vec::from_iter(sites.filter(|it| it.0 == store).map(|it| it.1));
        let looks = names
            .into_iter()
            .map(|name| self.persist(move || self.reach.holds(store, name, Traffic::Move)));
        Ok(try_concurrently(BLOBS_AT_ONCE, looks).await?.contains(&true))
    }
}
