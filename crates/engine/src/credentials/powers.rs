//! Finding out what the stores allow now. Versioning or listing can be turned on at any time after a
//! store was added, and deleting then hides nothing from a revoked device.

use std::collections::BTreeSet;

use cranny_format::{DeviceId, StoreId, epoch::StoreSpec};

use crate::{
    Error, Power, Result, Space, StoreError, StoreErrorKind, Traffic,
    credentials::holders::RETRIAL_PATIENCE, reach::Reach, tasks::try_concurrently,
};

const STORES_AT_ONCE: usize = 32;
const LOOKS_AT_ONCE: usize = 32;

/// Whether the space already takes a store to grant `power`.
fn is_known(store: &StoreSpec, power: Power) -> bool {
    match power {
        Power::List | Power::ListOpenly => store.can_list,
        Power::Undelete | Power::UndeleteOpenly => store.can_undelete,
    }
}

impl Space {
    /// [`Self::confirm_own_powers`], which also tries what a lost device has for the stores' neighbours.
    #[boxed]
    pub(crate) async fn confirm_powers(
        &self,
        stores: BTreeSet<StoreId>,
        powers: &[Power],
        traffic: Traffic,
    ) -> Result<()> {
        self.confirm_own_powers(stores.clone(), powers, traffic).await?;
        let stores = self.reach.existing(&Vec::from_iter(stores));
        let checks = stores.iter().map(|store| self.require_neighbours_harmless(*store, powers));
        try_concurrently(STORES_AT_ONCE, checks).await.map(drop)
    }

    /// [`Self::confirm_powers`] for stores on which a device has deleted its own shares. A cut-off does
    /// without one that is out, or takes no trial, as a read-only one, and those are returned.
    /// One that has been cleared was tried then.
    #[boxed]
    pub(crate) async fn confirm_former_homes(
        &self,
        device: DeviceId,
        mut stores: BTreeSet<StoreId>,
    ) -> Result<BTreeSet<StoreId>> {
        stores.retain(|it| !self.is_vacated(*it));
        let stores = self.reach.existing(&Vec::from_iter(stores));
        let checks = stores.iter().filter_map(|id| self.reach.spec(*id)).map(|store| async move {
            let works = || self.clock().timeout(RETRIAL_PATIENCE, self.require_working(&store));
            let untried = Ok(Some(store.id));
            if self.reach.trouble(store.id).is_some() || works().await != Some(Ok(())) {
                return untried;
            }
            let look = self.look_at_deleted_shares(device, store.id);
            if self.clock().timeout(RETRIAL_PATIENCE, look).await != Some(Ok(())) {
                return untried;
            }
            match self.confirm_powers([store.id].into(), &[Power::Undelete], Traffic::Control).await
            {
                Err(Error::Unavailable { .. }) if works().await != Some(Ok(())) => untried,
                Err(error @ Error::Unavailable { .. }) => {
                    match self.grants(&store, Power::Undelete, Traffic::Control).await {
                        Err(Error::Unavailable { .. }) => untried,
                        _ => Err(error),
                    }
                }
                confirmed => confirmed.map(|()| None),
            }
        });
        Ok(try_concurrently(STORES_AT_ONCE, checks).await?.into_iter().flatten().collect())
    }

    /// Asks a store for the shares that a device has had there. A trial with no room for its put goes by
    /// the marks of deleted objects, and this process may have met none.
    #[boxed]
    async fn look_at_deleted_shares(&self, device: DeviceId, store: StoreId) -> Result<()> {
        let names = Vec::from_iter(self.tickets(device)?.1.iter().filter_map(|ticket| {
            Some(ticket.share_name(ticket.homes.iter().position(|home| *home == store)?))
        }));
        let looks = names.into_iter().map(|name| self.reach.holds(store, name, Traffic::Control));
        try_concurrently(LOOKS_AT_ONCE, looks).await.map(drop)
    }

    /// Fails unless the newest epoch knows of each of these `powers` that one of `stores` grants. An
    /// admin has the next epoch record what it finds, and every device then waits for the credential
    /// to be cancelled.
    ///
    /// It must be called after the deletions that it is to vouch for.
    #[boxed]
    pub(crate) async fn confirm_own_powers(
        &self,
        stores: BTreeSet<StoreId>,
        powers: &[Power],
        traffic: Traffic,
    ) -> Result<()> {
        let stores = self.reach.existing(&Vec::from_iter(stores));
        let questions = stores.iter().flat_map(|id| powers.iter().map(move |power| (*id, *power)));
        let checks = questions.map(|(store, power)| self.confirm_power(store, power, traffic));
        try_concurrently(STORES_AT_ONCE, checks).await?;
        let checks = stores.iter().map(|store| self.require_leftovers_harmless(*store, powers));
        try_concurrently(STORES_AT_ONCE, checks).await.map(drop)
    }

    async fn confirm_power(&self, id: StoreId, power: Power, traffic: Traffic) -> Result<()> {
        let described = || {
            self.with(|state| {
                let recorded = state.standing.stores.get(&id)?;
                let planned = state.local.store_changes.get(&id).unwrap_or(recorded);
                Some((recorded.clone(), planned.clone()))
            })
        };
        let Some((store, planned)) = described().filter(|(it, _)| !is_known(it, power)) else {
            return Ok(());
        };
        let is_declared = power == Power::Undelete && self.is_declared_to_undelete(id)?;
        if !is_declared
            && !is_known(&planned, power)
            && !self.grants(&store, power, traffic).await?
        {
            return Ok(());
        }
        if !self.with(|state| state.is_acting_admin()) {
            let message = "it now allows more than the space knows of, and an admin's device must \
                           come online to record that";
            let cause = StoreError { kind: StoreErrorKind::Refused, message: message.into() };
            return Err(Error::Unavailable { url: store.url, cause });
        }
        if let Some((_, mut planned)) = described().filter(|(_, it)| !is_known(it, power)) {
            self.reach.rare("a revocation found that a store allows more than it did");
            planned.can_undelete |= power == Power::Undelete;
            planned.can_list |= power != Power::Undelete;
            self.set_store(planned)?;
        }
        Err(Error::Waiting("a store allows more than it did, and the other devices must be told"))
    }

    /// Whether a store grants `power` to this device's credential, or to the one that devices share.
    #[boxed]
    pub(crate) async fn grants(
        &self,
        store: &StoreSpec,
        power: Power,
        traffic: Traffic,
    ) -> Result<bool> {
        self.reach.grants(store, power, traffic).await
    }
}

impl Reach {
    /// [`Space::grants`], which needs no open space.
    #[boxed]
    pub(crate) async fn grants(
        &self,
        store: &StoreSpec,
        power: Power,
        traffic: Traffic,
    ) -> Result<bool> {
        let own = store.with_own(&self.env.own_credentials);
        let ask = |spec| {
            let client = self.env.connector.connect(spec);
            self.under_lease(async move { Ok(client.grants(power, traffic).await) })
        };
        let mut answer = ask(&own).await?;
        if answer == Ok(false) && own.credential != store.credential && !store.credential.is_empty()
        {
            answer = match ask(store).await? {
                Err(error) if error.kind == StoreErrorKind::Refused => Ok(false),
                answer => answer,
            };
        }
        answer.map_err(|StoreError { kind, message }| {
            let message = format!(
                "it leaves open whether it can list or undelete ({message}); if that lasts, an admin \
                 should run `cranny store check FOLDER`"
            );
            Error::Unavailable { url: store.url.clone(), cause: StoreError { kind, message } }
        })
    }
}
