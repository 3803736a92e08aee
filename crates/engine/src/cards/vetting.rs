//! Keeping from a card the credentials that have gained a power since their probe.

use std::time::Duration;

use cranny_format::{
    StoreId,
    card::{Flaw, Sheet},
    epoch::{StoreSpec, StoreState},
};
use futures::future::join_all;

use super::{Outside, sheet::is_withheld, suits_cards};

/// A card does without a silent store, so that must not hold a record up for long.
const TRIAL_TIME: Duration = Duration::from_secs(4);

impl Outside {
    /// Those of `stores` that turn out not to suit a card. The `printed` ones are on it already. One
    /// that does not answer passes, unless it is among the `suspects`.
    #[boxed]
    pub(super) async fn grown_strong(
        &self,
        stores: &[StoreSpec],
        printed: &[StoreSpec],
        suspects: &[StoreId],
    ) -> Vec<StoreSpec> {
        let mut trials = Vec::new();
        for (at, store) in stores.iter().enumerate() {
            let is_it = |it: &StoreSpec| it.url == store.url && it.credential == store.credential;
            let is_gone = store.state == StoreState::Destroyed;
            if is_gone || printed.iter().any(is_it) || stores[..at].contains(store) {
                continue;
            }
            trials.push(async move {
                let (tried, is_sure) = self.try_powers_for(TRIAL_TIME, store.clone()).await;
                let passes = suits_cards(&tried) && (is_sure || !suspects.contains(&store.id));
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
