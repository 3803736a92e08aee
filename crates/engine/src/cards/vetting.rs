//! Keeping from a card the credentials that have gained a power since their probe.

use std::time::Duration;

use cranny_format::{
    StoreId,
    card::{Flaw, Sheet},
    epoch::{StoreSpec, StoreState},
};
use futures::future::join_all;

use super::{Outside, Wallet, outside::TRIAL_TIME, sheet::is_withheld, suits_cards};
use crate::{Error, Power, Result, StoreError, StoreErrorKind, Traffic};

/// A card does without a silent store, so that must not hold a record up for long.
const SILENCE: Duration = Duration::from_secs(4);

const SILENT: &str = "it does not answer";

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

impl Outside {
    /// Whether a store's credential can list or undelete on one of `others` that is on its server. That needs
    /// no open space. One with the very same credential is taken at its description.
    #[boxed]
    pub async fn opens_any(&self, store: &StoreSpec, others: &[StoreSpec]) -> Result<bool> {
        let neighbours = others.iter().filter(|it| {
            !store.credential.is_empty()
                && it.url != store.url
                && it.state == StoreState::Active
                && self.connector.share_logins(it, store)
        });
        let trials = neighbours.map(async |other| {
            if other.credential == store.credential {
                return Ok(!suits_cards(other));
            }
            let there = StoreSpec { credential: store.credential.clone(), ..other.clone() };
            let client = self.connector.connect_afresh(&there);
            let trial = async {
                for power in [Power::List, Power::Undelete] {
                    match client.grants(power, Traffic::Control).await {
                        Ok(true) => return Ok(true),
                        Err(cause) if cause.kind != StoreErrorKind::Refused => return Err(cause),
                        _ => {}
                    }
                }
                Ok(false)
            };
            let silence = StoreError { kind: StoreErrorKind::Unreachable, message: SILENT.into() };
            let opens = self.runtime.timeout(2 * SILENCE, trial).await.unwrap_or(Err(silence));
            opens.map_err(|cause| Error::Unavailable { url: other.url.clone(), cause })
        });
        let answers = join_all(Vec::from_iter(trials)).await;
        match answers.contains(&Ok(true)) {
            true => Ok(true),
            false => Result::<Vec<_>>::from_iter(answers).map(|_| false),
        }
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
