//! Giving up a login that has become a space's shared credential.
//!
//! A device that has missed a change of credential is given the new one as a login of its own. If it went on
//! using that, it would miss the next change. Spaces at one URL change one at a time, so each gives the login
//! up by itself, and the device forgets it with the last.

use std::{collections::BTreeMap, time::Duration};

use cranny_format::epoch::StoreSpec;

use crate::{Device, DeviceFile, Result, Session, Slot, SlotId};

/// How long a store is given to show that it takes the shared credential.
const TRIAL_PATIENCE: Duration = Duration::from_secs(4);

impl DeviceFile {
    /// The logins that a space uses, by URL.
    pub(crate) fn logins_in(&self, slot: SlotId) -> BTreeMap<String, String> {
        let mut own = self.own_credentials.clone();
        own.retain(|url, _| !self.logins_shed.contains(&(slot, url.clone())));
        own
    }

    /// Sets or removes the login for a URL, in every space.
    pub(crate) fn set_login(&mut self, url: &str, credential: Option<String>) {
        self.logins_shed.retain(|(_, shed)| shed != url);
        match credential {
            Some(credential) => self.own_credentials.insert(url.to_owned(), credential),
            None => self.own_credentials.remove(url),
        };
    }
}

impl Session {
    /// The space's stores for which it uses a login that is on the disk, each with that login.
    fn stores_with_logins(&self) -> Result<Vec<(StoreSpec, String)>> {
        let own = self.home().read(|file| file.logins_in(self.slot))?;
        let with_login = |store: StoreSpec| own.get(&store.url).cloned().map(|it| (store, it));
        Ok(self.space.stores().into_iter().filter_map(with_login).collect())
    }

    /// Gives up each login that is its store's shared credential.
    pub(crate) fn shed_equal_logins(&self) -> Result<()> {
        let mut all = self.stores_with_logins()?;
        all.retain(|(store, login)| store.credential == *login);
        all.iter().try_for_each(|(store, login)| self.shed(store, login))
    }

    fn shed(&self, store: &StoreSpec, login: &String) -> Result<()> {
        self.home().update(|file| {
            // The space opens by its anchor, which may not have the shared credential yet.
            let anchor = file.slots.get(&self.slot).and_then(Slot::anchor);
            let mut homes = anchor.into_iter().flat_map(|it| &it.homes);
            if file.own_credentials.get(&store.url) == Some(login)
                && homes.all(|it| it.url != store.url || it.credential == store.credential)
            {
                file.logins_shed.insert((self.slot, store.url.clone()));
            }
        })
    }
}

impl Device {
    /// Has each open space give up the logins that are its shared credentials, or were. A space that has
    /// been using a former one closes, and reopens with the present one.
    #[boxed]
    pub async fn shed_shared_logins(&self) -> Result<()> {
        let has_logins = !self.own_credentials()?.is_empty();
        for session in self.open_sessions() {
            if !has_logins && !session.space.has_own_logins() {
                continue;
            }
            session.shed_equal_logins()?;
            for (store, login) in session.stores_with_logins()? {
                if session.space.has_replaced(&store, &login) && self.is_let_in(&store).await {
                    session.shed(&store, &login)?;
                }
            }
            let kept = self.own_credentials_in(session.slot)?;
            if session.space.urls_of_own_logins().iter().any(|url| !kept.contains_key(url)) {
                self.close_session(&session).await;
            }
        }
        self.forget_shed_logins()
    }

    /// The login may be all that still works.
    async fn is_let_in(&self, store: &StoreSpec) -> bool {
        let outside = self.options().outside();
        outside.runtime.timeout(TRIAL_PATIENCE, outside.lets_in(store)).await == Some(Some(true))
    }

    fn forget_shed_logins(&self) -> Result<()> {
        for (_, url) in self.home().read(|file| file.logins_shed.clone())? {
            // Of a space that is not open, only the home stores are known.
            let mut others = self.open_sessions();
            others.retain(|it| it.space.stores().iter().all(|store| store.url != url));
            self.home().update(|file| {
                let has_shed = |slot: &Slot| file.logins_shed.contains(&(slot.id, url.clone()));
                let does_without = |slot: &Slot| {
                    has_shed(slot)
                        || slot.anchor().is_none()
                        || others.iter().any(|it| it.slot == slot.id)
                };
                if file.slots.values().any(has_shed) && file.slots.values().all(does_without) {
                    file.set_login(&url, None);
                }
            })?;
        }
        Ok(())
    }
}
