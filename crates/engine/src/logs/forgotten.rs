//! An epoch that the stores have forgotten, since they went back to a backup from before it.
//!
//! Its issuer may have gone back with them, and then gives its number to another epoch. So a device
//! that misses its grant reads its earlier ones again, and tells every admin where it is. An admin takes
//! up what it is told: it publishes that epoch again, or ends the fork.

use std::{collections::BTreeSet, time::Duration};

use cranny_format::{
    DeviceId, StoreId,
    chain::Change,
    epoch::{Epoch, EpochId, Offer, StoreState},
};

use crate::{
    Error, Result, Space, Traffic,
    grants::Lead,
    reach::Need,
    state::{State, Update, authority::Branch},
    tables::Table,
    tasks::{Next, try_concurrently},
};

/// How many rotations back a device looks for a grant that has changed, and for the admins' bell.
const ROTATIONS_MAX: usize = 32;
/// How often a running admin reads the reports unasked, and how soon again if that fails.
const HEARING_PAUSES: [Duration; 2] = [Duration::from_secs(3600), Duration::from_secs(60)];
/// How often a running device asks a store that was once the only home for the newest marker.
const SOLE_HOME_PAUSE: Duration = Duration::from_secs(300);
/// How long an admin waits for a home that it is removing, before its first write.
const HOME_PATIENCE: Duration = Duration::from_secs(4);

impl State {
    /// Whether the stores were last seen to lack the grant that led to the epoch to write in.
    pub fn is_in_forgotten_epoch(&self) -> bool {
        self.doubts.forgotten == Some(self.standing.top.id()) && self.is_committed()
    }

    /// Whether this admin's user has asked for a store to leave the space.
    fn is_removing(&self, store: StoreId) -> bool {
        self.local.store_changes.get(&store).is_some_and(|it| it.state != StoreState::Active)
    }

    /// The stores in use that were once the only home. An admin that goes back to that time with one
    /// of them knows of no other store, however much the others remember.
    fn former_sole_homes(&self) -> BTreeSet<StoreId> {
        let top = &self.standing.top;
        let former = top.ancestors.iter().map(|it| &it.homes);
        let sole = former.filter(|homes| homes.len() == 1 && **homes != top.stratum.homes);
        sole.flatten().copied().filter(|id| top.stratum.stores.contains(id)).collect()
    }

    /// Takes up an epoch that a device has reported, and that this admin's disk has forgotten.
    pub fn recall_epoch(&mut self, update: &mut Update, branch: Branch) -> Result<()> {
        if self.authority.own.chain.chain().covers(branch.chain.chain()) {
            return Ok(());
        }
        let epoch = branch.roster().epoch();
        update.tx.put(Table::Forgotten.key(true), &epoch);
        // Its log there may go on with entries that it has forgotten too, so it writes in a new one.
        self.edit_local(update, |local| (local.rotate_from, local.trim) = (Some(epoch), true));
        self.hear_of(update, branch.clone())?;
        // No grant leads there, and only an admin could publish it again.
        if self.is_acting_admin() { Ok(()) } else { self.adopt(update, branch) }
    }

    /// Who signed the records of a chain that this device's lacks.
    fn signers_apart(&self, branch: &Branch) -> BTreeSet<DeviceId> {
        let (own, records) = (self.authority.own.chain.chain(), branch.chain.chain().records());
        records.filter(|it| own.length_at(it.hash()).is_none()).map(|it| it.signer).collect()
    }

    /// Whether a chain has a record of this admin's that its own lacks.
    pub fn forgot_part_of(&self, branch: &Branch) -> bool {
        self.signers_apart(branch).contains(&self.me)
    }

    /// The devices that are in, and that a void fork by revoked admins has put out. A device that follows
    /// that fork waits until they are revoked here too.
    pub fn revoked_only_on(&self, fork: &Branch) -> Vec<DeviceId> {
        let (own, roster) = (self.authority.own.chain.chain(), self.authority.roster());
        let is_by_revoked = self.signers_apart(fork).iter().all(|id| !roster.is_in(*id));
        if !own.covers(fork.chain.chain()) || !is_by_revoked {
            return Vec::new();
        }
        let is_known = |id: &DeviceId| self.roster.devices.contains_key(id);
        fork.roster().revoked().filter(is_known).filter(|id| roster.is_in(*id)).collect()
    }

    /// Whether a manifest of this device's may be from the time that such an epoch recalls, and so
    /// shows no running copy. An archive does not say in which epoch one was `written`.
    pub fn may_be_recalled(&self, update: &Update, written: Option<EpochId>) -> bool {
        let Ok(Some(recalled)) = update.tx.get(&Table::Forgotten.key(true)) else { return false };
        let is_known = self.epochs.strata.contains_key(&recalled);
        match written {
            Some(epoch) => epoch == recalled || is_known && self.epochs.follows(recalled, epoch),
            None => self.standing.open.contains(&recalled),
        }
    }

    /// Where the latest grants to this device were, newest first.
    fn past_leads(&self) -> Vec<Lead> {
        let (chain, homes) = (&self.authority.own.chain, &self.standing.top.stratum.homes);
        let (mut counts, mut leads) = (chain.roster().rotations().clone(), Vec::new());
        let is_from_format_1 =
            self.roster.devices.get(&self.me).is_some_and(|me| self.is_former_epoch(me.epoch));
        for record in chain.chain().records().rev() {
            let admitted = match &record.change {
                Change::Admit(admitted) => &admitted[..],
                // It lists the devices of format 1 too, and they follow a grant to it.
                Change::Upgrade(..) if is_from_format_1 => &[],
                change => change.rotation().map_or(&[][..], |it| &it.admit),
            };
            if admitted.iter().any(|it| it.device == self.me) {
                break;
            }
            if record.change.rotation().is_some() {
                let count = counts.entry(record.signer).or_default();
                let number = std::mem::replace(count, count.saturating_sub(1));
                let issuer = chain.history().signers.iter().find(|it| it.id() == record.signer);
                leads.extend(issuer.map(|it| Lead { issuer: *it, number, homes: homes.clone() }));
            }
            // The numbers before a reset may have been used on either side of the fork.
            if leads.len() == ROTATIONS_MAX || matches!(record.change, Change::Reset(..)) {
                break;
            }
        }
        leads
    }

    /// During a revocation a thief could use reports to hold up the ballots. The closing reads them.
    fn may_hear_reports(&self) -> bool {
        self.is_acting_admin()
            && self.is_committed()
            && self.standing.is_clean()
            && !(self.owes_move() || self.authority.is_forked || self.awaits_upgrade())
    }
}

impl Space {
    /// Settles whether an epoch whose marker does not show is forgotten. If so, it returns the places
    /// where this device was granted one epoch, and is now granted another.
    #[boxed]
    pub(super) async fn retrace(&self, top: &Epoch) -> Result<BTreeSet<Lead>> {
        // An issuer that remembers the epoch puts its grants back.
        let is_due = |state: &State| {
            state.is_committed() && !(top.issuer == self.me && state.is_acting_admin())
        };
        let leads = self.with(|state| if is_due(state) { state.past_leads() } else { Vec::new() });
        let read = async |lead: &Lead| self.grants.read_offers(lead).await;
        let is_known = |offer: &Offer| top.strata().any(|it| it.key == offer.key);
        let is_forgotten = match leads.first() {
            Some(latest) => !read(latest).await?.iter().any(is_known),
            None => false,
        };
        let forgotten = is_forgotten.then(|| top.id());
        let before = std::mem::replace(&mut self.state.lock().doubts.forgotten, forgotten);
        if before != forgotten {
            self.state.lock().doubts.told_of = None;
            self.reach.note_trouble();
            self.reach.announce_change();
        }
        let (read, is_known) = (&read, &is_known);
        let looks = leads.into_iter().filter(|_| is_forgotten).map(|lead| async move {
            Ok((!read(&lead).await?.iter().all(is_known)).then_some(lead))
        });
        Ok(try_concurrently(ROTATIONS_MAX, looks).await?.into_iter().flatten().collect())
    }

    /// Has an admin ask each of two homes for its own next grant, and says whether that led on. A read asks
    /// only one, which may have gone back with this disk. Found later, its manifests there would pass for a copy's.
    #[boxed]
    pub(super) async fn follow_own_grant(&self) -> Result<bool> {
        let top = self.top();
        let homes = self.reach.existing(&top.stratum.homes);
        let is_due = |state: &State| state.is_acting_admin() && !state.awaits_upgrade();
        if homes.len() != 2 || !self.with(is_due) {
            return Ok(false);
        }
        let (known, counts) =
            self.with(|state| (state.authority.own.chain.clone(), state.offer(&top).rotations));
        let walks = homes.iter().map(|home| {
            let lead = Lead::after(self.keys.identity(), &counts, &[*home]);
            let walk = self.grants.walk(Some(&known), top.settings.kit.0, [lead].into());
            let is_leaving = self.with(|state| state.is_removing(*home));
            async move {
                // A write needs both homes anyway. But one that is out must not hold up its own removal.
                match is_leaving {
                    true => {
                        Ok(self.clock().timeout(HOME_PATIENCE, walk).await.and_then(Result::ok))
                    }
                    false => walk.await.map(Some),
                }
            }
        });
        let walks = try_concurrently(homes.len(), Vec::from_iter(walks)).await?;
        let longest = walks.into_iter().flatten().map(|it| it.commits).max_by_key(Vec::len);
        let Some(commits) = longest.filter(|it| !it.is_empty()) else { return Ok(false) };
        self.update(|state, update| state.hear_commits(update, commits)).map(|()| true)
    }

    /// Tells of a forgotten epoch, and has a running admin listen for those who do.
    #[boxed]
    pub(crate) async fn mend_forgotten_epochs(&self) -> Result<Next> {
        self.tell_of_forgotten_epoch().await?;
        if !self.is_resident() {
            return Ok(Next::Idle);
        }
        self.hear_of_forgotten_epochs().await?;
        let due = self.with(|state| [state.doubts.hearing_due, state.doubts.sole_homes_due]);
        let waits = due.into_iter().map(|at| at.saturating_sub(self.now()));
        Ok(waits.filter(|wait| !wait.is_zero()).min().map_or(Next::Idle, Next::After))
    }

    /// Those of the former sole homes that say that they lack an epoch's marker.
    async fn sole_homes_without(&self, epoch: &Epoch) -> Vec<Vec<StoreId>> {
        let (mut lacking, marker) = (Vec::new(), epoch.stratum.key.marker().name);
        for store in self.with(State::former_sole_homes) {
            if self.reach.holds(store, marker, Traffic::Control).await == Ok(false) {
                lacking.push(vec![store]);
            }
        }
        lacking
    }

    /// Tells the admins of the newest epoch on each former sole home that has forgotten it.
    #[boxed]
    pub(crate) async fn tell_former_sole_homes(&self) -> Result<()> {
        let is_due = |state: &State| {
            state.is_committed() && !state.is_abandoned() && !state.authority.is_forked
        };
        let top = self.top();
        if !self.with(is_due) || self.sole_homes_without(&top).await.is_empty() {
            return Ok(());
        }
        // The marker may only have been slow to show.
        self.clock().sleep(self.staleness()).await;
        let lacking = self.sole_homes_without(&top).await;
        let is_newest = self.leases.recheck_epoch().await?.epoch.id() == top.id();
        if lacking.is_empty() || !is_newest || !self.with(is_due) {
            return Ok(());
        }
        self.reach.rare("a store that was the only home had forgotten the newest epoch");
        self.tell_admins(&top, lacking).await
    }

    /// Puts back the commit and tells the admins, if the stores have forgotten the newest epoch.
    #[boxed]
    pub(crate) async fn tell_of_forgotten_epoch(&self) -> Result<()> {
        self.prepare_testimonies()?;
        self.report_side_of_fork().await?;
        let is_look_due = |state: &State| {
            state.doubts.sole_homes_due <= self.now() && !state.former_sole_homes().is_empty()
        };
        if self.with(is_look_due) {
            self.state.lock().doubts.sole_homes_due = self.now() + SOLE_HOME_PAUSE;
            self.tell_former_sole_homes().await.or_else(Error::unless_transient)?;
        }
        // An epoch of which nothing is left may have been emptied, unless a rival has taken its place.
        let is_due = || {
            self.with(|state| {
                let is_contested = state.is_contested();
                (state.is_in_forgotten_epoch() && (is_contested || !state.is_abandoned()))
                    .then(|| (state.standing.top.id(), is_contested))
                    .filter(|news| state.doubts.told_of != Some(*news))
            })
        };
        if is_due().is_none() {
            return Ok(());
        }
        // The grant may only have been slow to show.
        self.clock().sleep(self.staleness()).await;
        let epoch = self.leases.recheck_epoch().await?.epoch;
        let Some(news) = is_due().filter(|(id, _)| *id == epoch.id()) else { return Ok(()) };
        self.reach.rare("the admins were told of a forgotten epoch");
        self.put_commit(&self.with(|state| state.authority.own.clone()), false).await?;
        self.tell_admins(&epoch, Vec::new()).await?;
        self.state.lock().doubts.told_of = Some(news);
        Ok(())
    }

    /// Reports an epoch to its admins and to those that the kit has let in, also on the homes `elsewhere`,
    /// and rings wherever they may be listening.
    async fn tell_admins(&self, epoch: &Epoch, elsewhere: Vec<Vec<StoreId>>) -> Result<()> {
        let id = epoch.id();
        let cover = self.cover_while(move |state| state.standing.top.id() == id).await?;
        let admins = epoch.admins.iter().chain([&epoch.settings.kit.0]).copied();
        let admins = admins.chain(self.with(State::recovered_admins).into_keys());
        self.put_reports(&cover, epoch, admins.collect(), &elsewhere).await?;
        // Whoever hears the ring must find the reports.
        self.clock().sleep(self.staleness()).await;
        let mut strata = Vec::from_iter(epoch.ancestors.iter().rev().take(ROTATIONS_MAX).cloned());
        let rivals = self.with(|state| state.authority.notes.contested.clone());
        strata.extend(rivals.into_iter().map(|id| (*self.stratum(id)).clone()));
        for stratum in strata {
            let (marker, bell) = (stratum.key.marker().name, stratum.key.bell().name);
            if self.shows(&stratum.homes, marker, Need::Quorum).await == Ok(true) {
                // An admin sweeps an emptied epoch whose marker is back, and must hear the ring first.
                if !self.with(|state| state.standing.emptied.contains(&stratum.id)) {
                    self.sweep_once_emptied(&stratum, bell)?;
                }
                self.put_ring(&stratum).await?;
            }
        }
        Ok(())
    }

    /// Has an admin read every device's report, if that is due.
    #[boxed]
    pub(crate) async fn hear_of_forgotten_epochs(&self) -> Result<()> {
        let [pause, retry_pause] = HEARING_PAUSES.map(|pause| self.now() + pause);
        let is_due = self.with(|state| state.doubts.hearing_due) <= self.now();
        if is_due && self.is_caught_up() && self.with(State::may_hear_reports) {
            self.state.lock().doubts.hearing_due = pause;
            let reports = self.read_reports_of_forgotten_epochs();
            let (reports, testimonies) = tokio::join!(biased; reports, self.read_testimonies());
            if let Err(error) = reports.and(testimonies) {
                self.state.lock().doubts.hearing_due = retry_pause;
                return error.unless_transient();
            }
        }
        Ok(())
    }

    /// Makes that due, after a ring that spoke of later keys to which no grant leads.
    pub(crate) fn call_hearing(&self) {
        if self.with(State::may_hear_reports) {
            self.state.lock().doubts.hearing_due = Duration::ZERO;
            self.reach.announce_change();
        }
    }
}
