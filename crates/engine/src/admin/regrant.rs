//! Checking the grants by which the kit and sleeping devices find the newest keys, and putting them back.
//!
//! Only its issuer and its recipient can name a grant, and only the recipient can open it. So an issuer
//! knows its own by their hashes, and learns the fate of other admins' from those that it was given.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cranny_format::{
    DeviceId, Hash, Name, Signed, StoreId,
    chain::Change,
    encode,
    enrolment::Role,
    envelope::unwrap,
    epoch::{EpochId, Grant},
    hold::Hold,
    keys::Identity,
    pickup::read_quorum,
};
use serde::{Deserialize, Serialize};

use super::publish::Under;
use crate::{
    Batch, Check, Error, Result, Space, Traffic,
    state::State,
    tables::{self, Table},
};

/// A grant that this device has issued or was given, and the present home stores that should have it.
#[derive(Clone)]
pub(crate) struct GrantSite {
    issuer: Identity,
    to: Identity,
    number: u32,
    epoch: EpochId,
    homes: Vec<StoreId>,
}

/// The row of [`Table::KitDoubts`].
#[derive(Default, Serialize, Deserialize)]
struct KitDoubts {
    count: u32,
    /// The grants that no store has, each of which is counted once.
    gone: BTreeSet<Name>,
}

impl GrantSite {
    /// Whether its recipient is still meant to have it.
    pub fn stands(&self, state: &State) -> bool {
        !state.standing.revoked.contains(&self.to.id()) && !state.authority.is_forked
    }
}

impl State {
    /// The grants of the rotations since the last reset, to those who were in before each and still are.
    fn grant_sites(&self) -> Vec<GrantSite> {
        let (chain, roster) = (&self.authority.own.chain, self.authority.roster());
        let (top, founding) = (&self.standing.top, chain.chain().founding());
        let published = self.last_own_epoch().map_or(0, |(_, number)| number);
        let published = published.max(self.authority.notes.granted);
        let mut counts = roster.rotations().clone();
        let mut members = BTreeSet::from_iter(self.active().filter(|id| roster.is_in(*id)));
        let first = Change::Rotate(founding.rotation.clone());
        let founder = founding.rotation.admit.first().map(|it| (it.device, &first));
        let changes = chain.chain().records().rev().map(|it| (it.signer, &it.change));
        let mut sites = Vec::new();
        for (signer, change) in changes.chain(founder) {
            let admitted = match change {
                Change::Admit(admitted) => &admitted[..],
                _ => change.rotation().map_or(&[][..], |it| &it.admit),
            };
            admitted.iter().for_each(|it| _ = members.remove(&it.device));
            let Some(rotation) = change.rotation() else { continue };
            let count = counts.entry(signer).or_default();
            let number = std::mem::replace(count, count.saturating_sub(1));
            let strata = &self.epochs.strata;
            if let Some((stratum, issuer)) = strata.get(&rotation.epoch).zip(self.identity(signer))
            {
                let parents = stratum.parents.iter().filter_map(|id| strata.get(id));
                let used = BTreeSet::from_iter(parents.chain([stratum]).flat_map(|it| &it.homes));
                let mut homes = top.stratum.homes.clone();
                homes.retain(|home| used.contains(home));
                let is_mine = signer == self.me && number <= published;
                let to =
                    members.iter().filter(|id| is_mine || signer != self.me && **id == self.me);
                let to = to.filter_map(|id| self.identity(*id));
                let to = to.chain(is_mine.then_some(top.settings.kit.0)).filter(|_| number > 0);
                let site =
                    |to| GrantSite { issuer, to, number, epoch: stratum.id, homes: homes.clone() };
                sites.extend(to.map(site));
            }
            // The numbers before it may have been used on either side of the fork.
            if matches!(change, Change::Reset(..)) {
                break;
            }
        }
        sites.retain(|site| site.stands(self));
        sites
    }

    /// The kit and the demoted admins that have changed the keys, and how often. No admin can check their grants.
    fn former_issuers(&self) -> Vec<(Identity, u32)> {
        let mut counts = self.authority.roster().rotations().clone();
        counts.retain(|id, count| *count > 0 && !self.standing.revoked.contains(id));
        self.acting_admins().for_each(|id| _ = counts.remove(&id));
        let kit = self.standing.top.settings.kit.0;
        counts.into_iter().map(|(id, count)| (self.identity(id).unwrap_or(kit), count)).collect()
    }
}

impl Space {
    /// The other admins, past or present, whose grants only they can check.
    pub fn other_issuers(&self) -> Vec<DeviceId> {
        self.with(|state| {
            let has_issued = |id: &DeviceId| state.authority.roster().rotations().contains_key(id);
            state.active().filter(|id| *id != self.me && has_issued(id)).collect()
        })
    }

    /// How often a repair has found that grants may be gone which lead the kit here, and which this
    /// device cannot make. The kit needs a signpost after each time.
    pub fn kit_doubts(&self) -> Result<u32> {
        Ok(self.doubts_of_kit()?.count)
    }

    /// Whether a device is or was an admin, and so may have made grants that lead the kit here.
    pub fn was_ever_admin(&self, device: DeviceId) -> bool {
        self.with(|state| state.ever_was(device, Role::Admin))
    }

    /// Has the kit start past the grants that no admin can check, once for each of their issuers.
    pub(crate) fn doubt_former_issuers(&self) -> Result<()> {
        let kit = self.top().settings.kit.0.id();
        self.with(State::former_issuers).into_iter().try_for_each(|(issuer, count)| {
            // This device cannot name the grant itself, and any name that stands for it will do.
            let name = self.reach.pair(&self.keys, &issuer).grant(issuer.id(), kit, count);
            self.doubt_kit(Some(name))
        })
    }

    pub(crate) fn grant_sites(&self) -> Result<Vec<GrantSite>> {
        let mut sites = Vec::new();
        for site in self.with(State::grant_sites) {
            sites.extend(self.wrap_key_of(site.to.id())?.map(|_| site));
        }
        Ok(sites)
    }

    /// This admin's grants that lead out of these epochs, each with the homes on which a device there looks.
    pub(crate) fn grants_out_of(&self, epochs: &[EpochId]) -> Result<Vec<GrantSite>> {
        let homes = Vec::from_iter(epochs.iter().flat_map(|it| self.stratum(*it).homes.clone()));
        let mut sites = self.grant_sites()?;
        sites.retain_mut(|site| {
            site.homes.retain(|home| homes.contains(home));
            site.issuer.id() == self.me
                && self.stratum(site.epoch).parents.iter().any(|it| epochs.contains(it))
        });
        Ok(sites)
    }

    /// Whether so many homes lack a grant that its device may find none.
    #[boxed]
    pub(crate) async fn can_be_missed(&self, site: &GrantSite) -> Result<bool> {
        let (check, is_lost) = self.check_grant(site, false).await?;
        if check.unchecked > 0 {
            return Err(Error::Waiting("a home store does not say whether it has the new keys"));
        }
        Ok(is_lost || check.bad_copies >= read_quorum(site.homes.len()).max(1) as u64)
    }

    /// The grants on `store` that this admin has issued to the kit or was given, by issuer and number.
    /// The fate of each tells that of its rotation's others.
    pub(crate) fn guiding_grants(&self, store: StoreId) -> BTreeMap<(DeviceId, u32), Name> {
        let (mut sites, kit) = (self.with(State::grant_sites), self.top().settings.kit.0.id());
        sites.retain(|it| it.homes.contains(&store) && [kit, self.me].contains(&it.to.id()));
        sites.retain(|it| it.issuer.id() != it.to.id());
        sites.iter().map(|it| ((it.issuer.id(), it.number), self.grant_name(it))).collect()
    }

    fn grant_name(&self, site: &GrantSite) -> Name {
        let peer = if site.issuer.id() == self.me { &site.to } else { &site.issuer };
        self.reach.pair(&self.keys, peer).grant(site.issuer.id(), site.to.id(), site.number)
    }

    /// Checks a grant on its home stores, and says whether it is lost. With `repair`, one of this
    /// admin's own that no store has is made anew.
    #[boxed]
    pub(crate) async fn check_grant(
        &self,
        site: &GrantSite,
        repair: bool,
    ) -> Result<(Check, bool)> {
        let (is_mine, to) = (site.issuer.id() == self.me, site.to.id());
        if is_mine && self.is_holding(to, site.number) {
            return Ok((Check::default(), false));
        }
        self.check_grant_under(site, Under::FirstName, repair).await
    }

    #[boxed]
    async fn check_grant_under(
        &self,
        site: &GrantSite,
        under: Under,
        repair: bool,
    ) -> Result<(Check, bool)> {
        let (is_mine, to) = (site.issuer.id() == self.me, site.to.id());
        let pair = self.reach.pair(&self.keys, if is_mine { &site.to } else { &site.issuer });
        let hold = pair.hold(site.issuer.id(), to, site.number);
        let name = match under {
            Under::FirstName => hold.name,
            Under::SecondName => pair.held_grant(site.issuer.id(), to, site.number),
        };
        let is_hold = |bytes: &Bytes| name == hold.name && hold.open::<Hold>(bytes.clone()).is_ok();
        let put = self.hashes_put(name)?;
        let is_good = |bytes: &Bytes| match to == self.me {
            _ if is_hold(bytes) => true,
            true => unwrap::<Signed<Grant>>(&self.keys, name, bytes)
                .is_ok_and(|it| it.open(self.space, &site.issuer).is_ok()),
            false => put.is_empty() || put.contains(&Hash::of(bytes)),
        };
        let (mut check, mut good, mut bad) = self.read_copies(&site.homes, name, is_good).await;
        let is_gone = good.is_none() && check.unchecked == 0 && !bad.is_empty();
        if repair && !bad.is_empty() && (!is_mine || self.is_upgraded()) {
            self.doubt_kit(is_gone.then_some(name))?;
        }
        // A demoted admin copies what it has issued, and issues nothing more.
        let may_issue = is_mine && self.with(State::is_acting_admin);
        if !may_issue && good.is_none() {
            // This device is past it, and its issuer may never have finished that rotation.
            return Ok((Check { bad_copies: 0, ..check }, false));
        }
        // An earlier release noted no hashes, so what it put is replaced to be sure of it.
        let is_unknown = to != self.me && put.is_empty() && check.unchecked == 0;
        if repair && may_issue && (is_gone || is_unknown) {
            good = self.grant_anew(site, under).await?;
            bad = self.reach.existing(&site.homes);
            *self.admin.has_regranted.lock() = true;
        }
        let is_behind = good.as_ref().is_some_and(is_hold);
        if let Some(bytes) = good.filter(|_| repair && !bad.is_empty()) {
            let (cover, mut failed) = (self.cover_grants(to).await?, 0);
            for store in bad {
                let put = self.reach.put(&cover, store, name, bytes.clone(), Traffic::Repair);
                failed += u64::from(put.await.is_err());
            }
            check.bad_copies = check.bad_copies.max(failed);
            check.repaired = check.bad_copies - failed;
        }
        if is_behind {
            let (behind, is_lost) = self.check_grant_under(site, Under::SecondName, repair).await?;
            check.add(behind);
            return Ok((check, is_lost));
        }
        let is_lost = is_gone && check.repaired == 0;
        Ok((check, is_lost))
    }

    /// Notes what is about to be put as a grant. A crash can only cost a repair that was not needed.
    pub(super) fn note_grant(&self, name: Name, bytes: &[u8]) -> Result<()> {
        let mut hashes = self.hashes_put(name)?;
        hashes.insert(Hash::of(bytes));
        let row = (Table::GrantPut.key(name).0, Some(encode(&hashes)));
        Ok(self.db.write(Batch::from([row]), false)?)
    }

    /// Follows grants that were made anew with a manifest, by which a backup of this disk learns that it
    /// has forgotten something.
    #[boxed]
    pub(crate) async fn mark_new_grants(&self) -> Result<()> {
        let is_due = std::mem::take(&mut *self.admin.has_regranted.lock());
        if is_due { self.publish(Vec::new()).await } else { Ok(()) }
    }

    /// Has a restored disk give up its notes, since it may have put those grants anew and forgotten that.
    pub(crate) fn forget_grants_put(&self) -> Result<()> {
        let rows = tables::rows(&self.db, Table::GrantPut.key(()));
        let rows = rows.map(|row| row.map(|(key, _)| (key, None))).collect::<Result<Batch>>()?;
        if rows.is_empty() { Ok(()) } else { Ok(self.db.write(rows, false)?) }
    }

    fn hashes_put(&self, name: Name) -> Result<BTreeSet<Hash>> {
        // They are given up before it next writes.
        if self.with(|state| state.doubts.is_restored) {
            return Ok(BTreeSet::new());
        }
        Ok(tables::get(&*self.db, &Table::GrantPut.key(name))?.unwrap_or_default())
    }

    /// A grant to take a lost one's place. Like one for a number that was left unfinished, it offers
    /// this admin's latest epoch, or the newest once that is closed.
    async fn grant_anew(&self, site: &GrantSite, under: Under) -> Result<Option<Bytes>> {
        let (offer, format) = self.with(|state| {
            let own = state.last_own_epoch().map(|(epoch, _)| epoch);
            let epoch = own.as_ref().unwrap_or(&state.standing.top);
            (state.offer(epoch), epoch.format)
        });
        let grant = Grant { to: site.to.id(), number: site.number, offer, format };
        Ok(self.wrap_grant(grant, under).await?.map(|(_, bytes)| bytes))
    }

    /// Whether a kit may go by grants of format 1, which nobody can make again.
    fn is_upgraded(&self) -> bool {
        self.with(|state| state.authority.own.chain.history().is_upgraded())
    }

    fn doubts_of_kit(&self) -> Result<KitDoubts> {
        Ok(tables::get(&*self.db, &Table::KitDoubts.key(()))?.unwrap_or_default())
    }

    /// Has an admin ask for a signpost. That names the newest epoch's grant, and sleepers look for any
    /// admin's next, so it also begins an epoch of its own.
    fn doubt_kit(&self, gone: Option<Name>) -> Result<()> {
        let mut doubts = self.doubts_of_kit()?;
        if !self.with(State::is_acting_admin) || gone.is_some_and(|name| !doubts.gone.insert(name))
        {
            return Ok(());
        }
        self.update(|state, update| {
            let mut doubts: KitDoubts =
                update.tx.get(&Table::KitDoubts.key(()))?.unwrap_or_default();
            doubts.gone.extend(gone);
            doubts.count += 1;
            update.tx.put(Table::KitDoubts.key(()), &doubts);
            let top = state.standing.top.clone();
            let has_issuer = state.acting_admins().any(|id| id == top.issuer);
            if top.issuer != self.me && (gone.is_some() || !has_issuer) {
                state.edit_local(update, |local| local.rotate_from = Some(top.id()));
            }
            Ok(())
        })
    }
}
