//! Publishing a rotation that is decided: a grant for each device, and then one commit.
//!
//! Nobody uses an epoch before its commit, so a crash halfway splits nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use cranny_format::{
    DeviceId, Name, Signed, StoreId,
    chain::Commit,
    envelope::{Place, unwrap, wrap},
    epoch::{Epoch, EpochId, Grant},
    keys::{Identity, WrapKey},
    manifest::Chore,
    names::EpochKey,
    pickup::write_quorum,
};
use futures::FutureExt;

use crate::{
    Error, Result, Space, Traffic,
    content::offload,
    grants::Lead,
    reach::{Cover, Need, Rest},
    state::{State, authority::Branch, roster::Papers},
    tables::{self, Table},
    tasks::{concurrently, try_concurrently},
};

pub(super) const GRANTS_AT_ONCE: usize = 256;

const OVERTAKEN: Error = Error::Waiting("another admin has changed the keys meanwhile");

/// Where a grant is put.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Under {
    /// Where its device looks.
    FirstName,
    /// Where that looks next, if it finds a [hold](super::hold).
    SecondName,
}

/// The grants of an unfinished rotation that a quorum has, so that another try puts only the rest.
pub(super) type GrantsOut = BTreeMap<(EpochId, DeviceId, u32, Under), GrantOut>;

#[derive(Clone)]
pub(super) struct GrantOut {
    name: Name,
    /// When the try began that put it.
    tried: Duration,
    sent: Duration,
    acknowledged: Duration,
    /// Its last copies.
    rests: Vec<Rest>,
}

impl State {
    /// The latest epoch that this admin has committed and that is still open, with its chain.
    pub(super) fn last_own_epoch(&self) -> Option<(Arc<Epoch>, u32)> {
        self.last_epoch_of(self.me)
    }

    fn last_epoch_of(&self, issuer: DeviceId) -> Option<(Arc<Epoch>, u32)> {
        let epoch = self.open_records().filter(|it| it.issuer == issuer).last()?;
        let number = self.authority.roster().rotations().get(&issuer)?;
        Some((epoch.clone(), *number)).filter(|_| !self.owes_commit())
    }
}

impl Space {
    /// Puts the grants and then the commit of the chain's newest epoch, which is this admin's.
    #[boxed]
    pub(super) async fn publish_epoch(&self) -> Result<()> {
        let own = self.with(|state| state.authority.own.clone());
        let Some(epoch) = own.epoch.clone() else { return Ok(()) };
        self.reach.introduce(&epoch.stores);
        self.reach.describe(self.with(|state| state.local.store_changes.clone()).values());
        let number = own.roster().rotations()[&self.me];
        *self.admin.is_rotating.lock() = true;
        let _rotating = Rotating(self);
        self.admin.grants_out.lock().retain(|(id, ..), _| *id == epoch.id());
        let grants = self.put_grants(&epoch, number..=number, false);
        let grants = self.at_work(Chore::Rotation(number), grants);
        let rests = self.put_commit_after(grants, &own, false).await?;
        let earlier = self.update(|state, update| {
            state.adopt(update, own.clone())?;
            state.forget_met_wishes(update, &epoch);
            Ok(state.authority.notes.granted + 1..=number - 1)
        })?;
        // A device that lacks one of this admin's grants never reaches the next. Only now may this
        // epoch take their place, since they may lead to one that is in use.
        let is_whole = earlier.is_empty() && self.with(State::knows_everyone);
        self.finish_in_background(epoch.clone(), is_whole.then_some((number, rests)));
        self.put_grants(&epoch, earlier, false).await.map(drop)
    }

    /// Hands a new space's first epoch to the kit.
    #[boxed]
    pub(crate) async fn publish_first_epoch(&self) -> Result<()> {
        self.admin.lead_after(self.with(|state| state.authority.own.head()), self.now());
        self.publish_epoch().await
    }

    /// Puts on every home store all that a device needs to leave the epochs below this admin's latest.
    /// Then no one store's loss can hide it from a device that asks two.
    #[boxed]
    pub(crate) async fn complete_grants(&self, again: bool) -> Result<()> {
        let Some((epoch, number)) = self.with(State::last_own_epoch) else { return Ok(()) };
        let granted = self.with(|state| state.authority.notes.granted);
        if granted >= number && !again {
            return Ok(());
        } else if again {
            self.admin.grants_out.lock().clear();
        }
        let is_whole = match self.with(State::knows_everyone) {
            true => Ok(true),
            false => Box::pin(self.gives_up_on_papers()).await,
        };
        self.put_grants(&epoch, (granted + 1).min(number)..=number, true).await?;
        match is_whole? {
            true => self.note_granted(number),
            false => Err(Error::Waiting(
                "an admin has let in a device whose keys are in no store; bring every admin's device online, or revoke those that are lost",
            )),
        }
    }

    /// Whether a copy of an epoch's issuer has put another epoch over its latest grant to this admin,
    /// and so probably over the other devices' too.
    #[boxed]
    pub(super) async fn were_grants_replaced(&self, epoch: EpochId) -> Result<bool> {
        let latest = self.with(|state| {
            let issuer = state.epochs.records.get(&epoch).map_or(self.me, |it| it.issuer);
            state.identity(issuer).zip(state.last_epoch_of(issuer))
        });
        let Some((issuer, (epoch, number))) = latest else { return Ok(false) };
        let keys = self.granted_keys(issuer, number, &epoch.stratum.homes, Need::All);
        Ok(keys.await?.iter().any(|key| *key != epoch.stratum.key))
    }

    /// Whether the signer of a chain's newest epoch has granted it to this admin.
    #[boxed]
    pub(super) async fn is_granted(
        &self,
        branch: &Branch,
        homes: &[StoreId],
        need: Need,
    ) -> Result<bool> {
        let Some(epoch) = &branch.epoch else { return Ok(false) };
        let issuer = branch.chain.history().signers.iter().find(|it| it.id() == epoch.issuer);
        let Some(issuer) = issuer else { return Ok(false) };
        let number = branch.roster().rotations()[&epoch.issuer];
        Ok(self.granted_keys(*issuer, number, homes, need).await?.contains(&epoch.stratum.key))
    }

    /// The keys in one of an issuer's grants to this admin. The stores may hold more than one.
    async fn granted_keys(
        &self,
        issuer: Identity,
        number: u32,
        homes: &[StoreId],
        need: Need,
    ) -> Result<Vec<EpochKey>> {
        let lead = Lead { issuer, number, homes: homes.to_vec() };
        let (offers, _) = self.grants.read_lead(&lead, need).await?;
        Ok(offers.into_iter().map(|offer| offer.key).collect())
    }

    /// Puts the commit of a chain's newest epoch, for as long as nothing follows that or rivals it.
    #[boxed]
    pub(crate) async fn put_commit(&self, own: &Branch, everywhere: bool) -> Result<()> {
        self.put_commit_after(async { Ok(()) }, own, everywhere).await
    }

    /// The same, once the `grants` are out. A full commit goes beside them, since only the other leads to it.
    async fn put_commit_after<T>(
        &self,
        grants: impl Future<Output = Result<T>>,
        own: &Branch,
        everywhere: bool,
    ) -> Result<T> {
        let Some(epoch) = own.epoch.as_deref().cloned() else { return grants.await };
        let (id, stratum) = (epoch.id(), epoch.stratum.clone());
        let stands = move |state: &State| {
            // The rivals of a forgotten epoch cannot be emptying it.
            state.authority.roster().epoch() == id
                && (state.authority.notes.contested.is_empty() || state.is_in_forgotten_epoch())
        };
        let needed =
            if everywhere { stratum.homes.len() } else { write_quorum(stratum.homes.len()) };
        let put = async |place: Place, commit: &Commit| {
            let cover = self.cover_while(stands).await?.repeatable();
            let (name, commit) = (place.name, place.seal(commit, &mut self.rng()));
            // Noted before, since this run may end first, and after, since a put that came late may
            // have missed the sweep that the first note brought about.
            self.sweep_once_emptied(&stratum, name)?;
            let put = self.reach.put_until(&cover, &stratum.homes, name, commit, needed).await;
            self.sweep_if_followed(&stratum, name).await.and(put.map(drop))
        };
        let commit = Commit { epoch, history: own.chain.history().clone() };
        let Some(abridged) = commit.abridged() else {
            let granted = grants.await?;
            return put(stratum.key.commit(), &commit).await.map(|()| granted);
        };
        let first =
            async { tokio::try_join!(biased; grants, put(stratum.key.full_commit(), &commit)) };
        let last = put(stratum.key.commit(), &abridged);
        // Only an epoch that is committed already is put everywhere.
        let ((granted, ()), ()) = match everywhere {
            true => tokio::try_join!(biased; first, last)?,
            false => (first.await?, last.await?),
        };
        Ok(granted)
    }

    /// The key to which a device's or the kit's grants and letters are wrapped.
    pub(crate) fn wrap_key_of(&self, device: DeviceId) -> Result<Option<WrapKey>> {
        let (kit, key) = self.top().settings.kit.clone();
        let papers: Option<Papers> = tables::get(&*self.db, &Table::Enrolment.key(device))?;
        let own = (device == self.me).then(|| self.keys.wrap_key());
        Ok(papers.map(|it| it.enrolment.wrap_key).or((device == kit.id()).then_some(key)).or(own))
    }

    fn finish_in_background(&self, epoch: Arc<Epoch>, last_copies: Option<(u32, Vec<Rest>)>) {
        let space = self.clone();
        self.reach.trail(1, async move {
            let complete = async {
                let Some((number, rests)) = last_copies else { return };
                let land = async |rest: Rest| {
                    let has_landed = rest.is_everywhere().await;
                    if has_landed {
                        *space.admin.grant_landed_at.lock() = space.now();
                    }
                    has_landed
                };
                let landed = concurrently(rests.len().max(1), rests.into_iter().map(land));
                if !landed.await.contains(&false) {
                    // If this fails, the grants are only put once more.
                    let _ = space.note_granted(number);
                }
            };
            // A store that misses its marker is taken for wiped, and is repaired later.
            let markers =
                epoch.stratum.stores.iter().map(|store| space.put_marker(&epoch.stratum, *store));
            // Whoever first writes in the epoch sees to the bells if this fails.
            let bells = async {
                let lease = space.leases.hold_epoch().await?;
                tokio::try_join!(biased; space.herald(&lease), space.ring(&lease))
            };
            let _ = tokio::join!(biased; complete, bells, concurrently(GRANTS_AT_ONCE, markers));
        });
    }

    fn note_granted(&self, number: u32) -> Result<()> {
        self.admin.grants_out.lock().retain(|(_, _, other, _), _| *other > number);
        self.update(|state, update| {
            state.authority.note(update, |notes| notes.granted = number.max(notes.granted));
            Ok(())
        })
    }

    /// Grants an epoch to the kit and every device that is in, under each of these numbers.
    async fn put_grants(
        &self,
        epoch: &Epoch,
        numbers: RangeInclusive<u32>,
        everywhere: bool,
    ) -> Result<Vec<Rest>> {
        // A device looks on the home stores of the epoch that it is in.
        let (mut places, devices, offer) = self.with(|state| {
            let open =
                epoch.strata().filter(|it| !it.emptied && !state.standing.closed.contains(&it.id));
            let chain = state.authority.roster();
            let devices =
                Vec::from_iter(chain.devices().keys().copied().filter(|id| chain.is_in(*id)));
            (BTreeSet::from_iter(open.map(|it| it.homes.clone())), devices, state.offer(epoch))
        });
        places.retain(|homes| !self.reach.existing(homes).is_empty());
        let devices = [epoch.settings.kit.0.id()].into_iter().chain(devices);
        let (offer, places) = (&offer, &places);
        let grants =
            Vec::from_iter(devices.flat_map(|to| numbers.clone().map(move |number| (to, number))));
        let grants = Vec::from_iter(grants.into_iter().flat_map(|(to, number)| {
            self.names_for_grant(to, number).iter().map(move |under| (to, number, *under))
        }));
        let put = |(to, number, under), tried| async move {
            let (key, sent) = ((epoch.id(), to, number, under), self.now());
            let is_enough = |out: &GrantOut| {
                let has_landed = |rest: &Rest| rest.is_everywhere().now_or_never() == Some(true);
                (!everywhere || out.rests.iter().all(has_landed))
                    && !places.iter().any(|homes| self.reach.was_any_out_since(homes, out.sent))
            };
            let out = self.admin.grants_out.lock().get(&key).cloned();
            if let Some(out) = out.filter(is_enough) {
                return Ok((out.rests.clone(), Some(out)));
            }
            let grant = Grant { to, number, offer: offer.clone(), format: epoch.format };
            // One that had no key to be wrapped to may get it yet.
            let Some((name, rests)) = self.put_grant(grant, under, places, everywhere).await?
            else {
                return Ok((Vec::new(), None));
            };
            let acknowledged = self.now();
            let out = GrantOut { name, tried, sent, acknowledged, rests: rests.clone() };
            self.admin.grants_out.lock().insert(key, out);
            Ok::<_, Error>((rests, None))
        };
        loop {
            let tried = self.now();
            let puts = Vec::from_iter(grants.iter().map(|grant| put(*grant, tried)));
            let (rests, skipped): (Vec<_>, Vec<_>) =
                try_concurrently(GRANTS_AT_ONCE, puts).await?.into_iter().unzip();
            if self.are_still_out(skipped.into_iter().flatten().collect(), places).await? {
                return Ok(rests.concat());
            }
            self.admin.grants_out.lock().clear();
        }
    }

    /// Whether the stores still have the grants of earlier tries. One that went back to a backup between two
    /// tries lacks the last grant of the first, and must show that S after it has taken the rest.
    #[boxed]
    async fn are_still_out(
        &self,
        mut grants: Vec<GrantOut>,
        places: &BTreeSet<Vec<StoreId>>,
    ) -> Result<bool> {
        if grants.is_empty() {
            return Ok(true);
        }
        self.clock().sleep(self.staleness()).await;
        grants.sort_by_key(|it| it.acknowledged);
        let last = BTreeMap::from_iter(grants.iter().map(|it| (it.tried, it.name)));
        for name in last.into_values() {
            for homes in places {
                // A try that has failed may have put other bytes there.
                let found = self.reach.find(homes, name, Need::Quorum, Traffic::Control, Some);
                if found.await?.values.is_empty() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    async fn put_grant(
        &self,
        grant: Grant,
        under: Under,
        places: &BTreeSet<Vec<StoreId>>,
        everywhere: bool,
    ) -> Result<Option<(Name, Vec<Rest>)>> {
        let (to, number) = (grant.to, grant.number);
        let _granting = self.admin.begin_granting(to);
        let Some((name, bytes)) = self.wrap_grant(grant, under).await? else { return Ok(None) };
        let is_kits_earlier = self.with(|state| {
            let latest = state.authority.roster().rotations().get(&self.me);
            state.is_kit() && to == self.me && Some(&number) < latest
        });
        let bytes =
            if is_kits_earlier { self.as_stored(name).await?.unwrap_or(bytes) } else { bytes };
        let cover = self.cover_grants(to).await?.repeatable();
        let mut rests = Vec::new();
        for homes in places {
            let bytes = bytes.clone();
            rests.push(match everywhere {
                true => self.reach.put_everywhere(&cover, (homes, homes), name, bytes).await?,
                false => self.reach.put_quorum(&cover, homes, name, bytes).await?,
            });
        }
        Ok(Some((name, rests)))
    }

    /// One of the kit's grants to itself, as a home has it. The admin that it let in takes any other
    /// bytes there for the sign of [a rival recovery](Self::look_for_earlier_recovery).
    #[boxed]
    async fn as_stored(&self, name: Name) -> Result<Option<bytes::Bytes>> {
        let open = |bytes: bytes::Bytes| {
            let grant = unwrap::<Signed<Grant>>(&self.keys, name, &bytes).ok()?;
            grant.open(self.space, &self.keys.identity()).is_ok().then_some(bytes)
        };
        let homes = &self.top().stratum.homes;
        let found = self.reach.find(homes, name, Need::Wary, Traffic::Control, open).await?;
        Ok(found.values.into_iter().next())
    }

    /// A grant's name and stored form, unless its recipient is to get none.
    #[boxed]
    pub(super) async fn wrap_grant(
        &self,
        mut grant: Grant,
        under: Under,
    ) -> Result<Option<(Name, bytes::Bytes)>> {
        let to = grant.to;
        // Its grants are withdrawn once only, and the next rotation leaves it out.
        if self.with(|state| state.cut_reaches(to, |cut| cut.quorum)) {
            return Ok(None);
        }
        let (identity, warden) = self.with(|state| {
            (
                state.identity(to),
                state.local.warden.clone().filter(|_| state.authority.roster().may_sign(to)),
            )
        });
        let (Some(identity), Some(key)) = (identity, self.wrap_key_of(to)?) else {
            return Ok(None);
        };
        grant.offer.warden = warden;
        let (space, runtime, mut rng) = (self.clone(), self.runtime(), self.rng());
        let wrapped = offload(&runtime, move || {
            let pair = space.keys.pair(&identity);
            let name = match under {
                Under::FirstName => pair.grant(space.me, to, grant.number),
                Under::SecondName => pair.held_grant(space.me, to, grant.number),
            };
            Some((
                name,
                wrap(&key, name, &Signed::new(&grant, space.space, &space.keys), &mut rng).ok()?,
            ))
        });
        // A device whose key does not work has only itself to blame, and must not stop the rest.
        let Some((name, bytes)) = wrapped.await else { return Ok(None) };
        self.note_grant(name, &bytes).map(|()| Some((name, bytes)))
    }

    /// Covers what gives a device keys for as long as it is in, since nobody would delete what came later.
    #[boxed]
    pub(crate) async fn cover_grants(&self, to: DeviceId) -> Result<Cover> {
        let granting = self.admin.begin_granting(to);
        let cover = self.cover_while(move |state| state.authority.roster().is_in(to)).await?;
        Ok(cover.keeping(granting))
    }

    /// Covers a put for as long as each look for grants leaves a condition true.
    pub(crate) async fn cover_while(
        &self,
        holds: impl Fn(&State) -> bool + Copy + Send + Sync + 'static,
    ) -> Result<Cover> {
        let space = self.clone();
        let renew = move || {
            let space = space.clone();
            async move {
                let lease = space.leases.hold_epoch().await?;
                if space.with(holds) { Ok(lease.until) } else { Err(OVERTAKEN) }
            }
        };
        Ok(Cover::renewed(renew().await?, renew))
    }
}

/// Shows in the status for as long as it lives.
struct Rotating<'a>(&'a Space);

impl Drop for Rotating<'_> {
    fn drop(&mut self) {
        *self.0.admin.is_rotating.lock() = false;
    }
}
