//! Keeping from a card the credentials that have gained a power since their probe.

use std::time::Duration;

use cranny_format::{
    StoreId,
    card::{Flaw, Sheet},
    epoch::{StoreSpec, StoreState},
};
use futures::future::join_all;

use super::{Wallet, outside::TRIAL_TIME, sheet::is_withheld, suits_cards};

/// A card does without a silent store, so that must not hold a record up for long.
const SILENCE: Duration = Duration::from_secs(4);

impl Wallet {
    /// Those of `stores` that turn out not to suit a card. The `printed` ones are on it already. One
    /// that does not answer passes only if the card has been `told` its credential before.
    #[boxed]
    pub(super) async fn vet(
        &self,
        stores: &[StoreSpec],
        printed: &[StoreSpec],
        told: &[StoreSpec],
    ) -> Vec<StoreSpec> {
        let mut trials = Vec::new();
        for (at, store) in stores.iter().enumerate() {
            let is_it = |it: &StoreSpec| it.url == store.url && it.credential == store.credential;
            let is_gone = store.state == StoreState::Destroyed;
            if is_gone || printed.iter().any(is_it) || stores[..at].contains(store) {
                continue;
            }
            trials.push(async move {
                let is_told = told.contains(store);
                let time = if is_told { SILENCE } else { TRIAL_TIME };
                let trial = self.outside.try_powers_for(SILENCE, store.clone());
                let tried = match self.is_silent(store) {
                    true => None,
                    false => self.outside.runtime.timeout(time, trial).await,
                };
                let passes = tried.flatten().map_or(is_told, |it| suits_cards(&it));
                (!passes).then(|| store.clone())
            });
        }
        join_all(trials).await.into_iter().flatten().collect()
    }
}

/// Takes these stores out of a sheet.
pub(super) fn withhold(sheet: &mut Sheet, stores: &[StoreId]) {
    sheet.stores.retain(|it| !stores.contains(&it.id));
    let is_described = |id| sheet.stores.iter().any(|store| store.id == id);
    if sheet.tickets().any(|ticket| is_withheld(ticket, is_described)) {
        sheet.flaw.get_or_insert(Flaw::Withheld);
    }
}
