//! What a device can truthfully say about a space, without touching a store.

use std::time::Duration;

use cranny_format::{
    DeviceId,
    enrolment::{Profile, Role},
    epoch::StoreState,
    manifest::JOB_PIECES,
};

use cranny_revocation::evidence::Findings;

use crate::{
    DeviceInfo, MoveProgress, Obstacle, Revocation, Space, Status, StoreStatus, Warning,
    promise::PROMISE,
    state::{
        State,
        archive::GivenUp,
        chains::{ManifestId, ManifestRow},
        member_keys::Rekeyed,
        roster::Device,
    },
    tables::{self, Table},
    upkeep::Duty,
};

/// A gap that any running device can fill is filled well within this.
pub(crate) const GAP_PATIENCE_SECONDS: u64 = 300;
/// Each costs a signature check, and the status must stay quick.
const GAPS_EXAMINED_MAX: usize = 64;

/// Fewer may be a passing fault, and no limit.
const SHORTAGES_WORTH_TELLING: u64 = 10;

impl Space {
    /// The space at a glance.
    pub fn status(&self) -> Status {
        let state = self.state.lock();

        let top = &state.standing.top;
        let news_age = self.reader.covered().map(|covered| self.now().saturating_sub(covered));
        let in_use = |id| {
            top.stratum.stores.contains(id)
                || state.may_vault_use(*id)
                || state.live_epochs().any(|e| state.epochs.strata[&e].stores.contains(id))
        };
        let stores = state
            .standing
            .stores
            .values()
            .filter(|store| store.state != StoreState::Destroyed && in_use(&store.id));
        Status {
            device: self.me,
            role: state.role_to_be(),
            epoch: top.id(),
            written: state.chains.get(self.me).head.sequence,
            saved: self.vouched_part(state.chains.surely_saved()),
            news_age,
            scrub_age: state.scrub_age(self.wall()),
            warnings: self.warnings(&state, news_age),
            stores: stores
                .map(|store| StoreStatus {
                    url: store.url.clone(),
                    home: top.stratum.homes.contains(&store.id),
                    trouble: self.reach.trouble(store.id).map(|error| error.message),
                })
                .collect(),
            revocations: self.open_revocations(&state),
            relaying: self.news.is_relaying(),
            rotating: self.admin.is_rotating(),
            moving: self.move_progress(&state),
            vault: state.vault_status(),
        }
    }

    /// Whether [`crate::Hindrance::Revocation`] holds. It makes no request.
    pub fn is_needed_by_revocation(&self) -> crate::Result<bool> {
        let state = self.state.lock();
        // No other device is needed for one: a helper's pieces pass on.
        let has_part = state.role(self.me) == Role::Admin || !state.local.intents.is_empty();
        let revocations = if has_part { self.open_revocations(&state) } else { Vec::new() };
        let role = state.role_to_be();
        drop(state);
        self.is_needed_among(role, &revocations)
    }

    /// [`Status::revocations`] alone.
    fn open_revocations(&self, state: &State) -> Vec<Revocation> {
        let unfinished = state.standing.revoked.iter().filter(|device| {
            !state.is_locked_out(**device)
                || state.awaits_recall(**device)
                || state.awaits_a_full_look(**device)
                || state.restored_store(&[**device]).is_some()
                || !state.outstanding_credentials(&[**device]).is_empty()
                || !state.strangers(**device).is_empty()
                || !state.absent_witnesses(&[**device], self.wall()).is_empty()
        });
        let revoked: std::collections::BTreeSet<_> =
            state.local.intents.keys().chain(unfinished).collect();
        revoked.into_iter().map(|device| self.judge_revocation(state, *device)).collect()
    }

    /// [`Status::role`] alone.
    pub fn role(&self) -> Role {
        self.state.lock().role_to_be()
    }

    /// Whether [`crate::VaultStatus::lenders`] has this device.
    pub fn is_lender(&self) -> bool {
        self.with(|state| state.vault_status().lenders.contains(&self.me))
    }

    /// [`Status::moving`] alone.
    pub fn moving(&self) -> Option<MoveProgress> {
        self.move_progress(&self.state.lock())
    }

    /// [`Status::relaying`] alone.
    pub fn is_relaying(&self) -> bool {
        self.news.is_relaying()
    }

    /// Every device ever enrolled.
    pub fn devices(&self) -> Vec<DeviceInfo> {
        self.devices_where(|_| true)
    }

    /// Those of them that have this one's owner.
    pub fn owners_devices(&self) -> Vec<DeviceInfo> {
        let owner = self.with(|state| state.roster.devices.get(&self.me).map(|me| me.member));
        self.devices_where(|device| Some(device.member) == owner)
    }

    fn devices_where(&self, is_wanted: impl Fn(&Device) -> bool) -> Vec<DeviceInfo> {
        let (wall, state) = (self.wall(), self.state.lock());
        let any_rekeyed = state.remarks.all::<Rekeyed>().next().is_some();
        let describe = |(id, device): (&DeviceId, &Device)| {
            let chain = state.chains.get(*id);
            let member = owner_name(&state, (id, device), any_rekeyed);
            DeviceInfo {
                id: *id,
                profile: Profile { member, ..device.profile.clone() },
                member: device.member,
                role: state.role(*id),
                sponsor: device.sponsor,
                enrolled_at: state.roster.enrolled_at(*id, wall),
                claimed_enrolled_at: state.roster.own_date(*id),
                active_at: (chain.head.sequence > 0).then_some(chain.seen_at),
                sequence: chain.head.sequence,
                revoked: state.standing.revoked.contains(id)
                    || state.local.intents.contains_key(id),
            }
        };
        state.roster.devices.iter().filter(|(_, device)| is_wanted(device)).map(describe).collect()
    }

    /// How far a device's revocation has come, if it is being revoked. It changes only with an
    /// [`crate::Event::StatusChanged`], and goes back if a store brings deleted objects back.
    pub fn revocation(&self, device: DeviceId) -> Option<Revocation> {
        let state = self.state.lock();
        let known =
            state.standing.revoked.contains(&device) || state.local.intents.contains_key(&device);
        known.then(|| self.judge_revocation(&state, device))
    }

    fn warnings(&self, state: &State, news_age: Option<Duration>) -> Vec<Warning> {
        let refusal = self
            .reach
            .check_running()
            .and(state.check_writable())
            .and(state.check_misgivings())
            .err();
        let troubles = refusal.into_iter().chain(self.duties.troubles().into_values());
        let mut warnings: Vec<_> = troubles.map(Warning::from).collect();
        for warning in warnings.iter_mut().filter(|_| !state.is_acting_admin()) {
            if *warning == Warning::Obstacle(Obstacle::KeysUnchanged) {
                let admins = state.acting_admins().map(|id| state.full_name(id));
                *warning = Warning::AwaitsAdmin(admins.collect());
            }
        }
        if state.authority.is_forked {
            let names = Vec::from_iter(state.feud().into_iter().map(|id| state.full_name(id)));
            if !names.is_empty() {
                warnings.push(Warning::Feud(names));
            } else if state.only_kit_can_reset() {
                warnings.push(Warning::Obstacle(Obstacle::NoAdmin));
            }
        }
        if self.is_resident() && news_age.is_some_and(|age| age > PROMISE) {
            warnings.push(Warning::LateNews);
        }
        let spells = self.reach.short_spells(&state.standing.top.stratum.homes);
        let short_at = self.reach.short_at(&state.standing.top.stratum.homes);
        let is_limit = spells >= SHORTAGES_WORTH_TELLING || self.reach.are_homes_rationed();
        if is_limit && short_at.is_some_and(|at| self.now() < at + PROMISE) {
            warnings.push(Warning::TooFewRequests(state.active().count()));
        }
        if self.awaits_lender(state) {
            warnings.push(Warning::Obstacle(Obstacle::NoLender));
        }
        let homes = self.reach.anchor().map(|it| self.reach.existing(&it.ticket.homes));
        let left = homes
            .into_iter()
            .flatten()
            .filter(|it| !state.standing.top.stratum.stores.contains(it));
        warnings.extend(left.map(|home| Warning::PickupLeftBehind(self.reach.url(home))));
        warnings.extend(state.unheeded_pleas().map(|id| Warning::CardUsed(state.full_name(id))));
        if self.sponsor.awaits_elsewhere() {
            warnings.push(Warning::JoinerHeld);
        }
        if self.writer.stores_went_back() {
            warnings.push(Warning::StoresWentBack);
        }
        let lost = self.lost_files().unwrap_or_default();
        if let [(first, _), others @ ..] = &lost[..] {
            let is_in_doubt = lost.iter().any(|(_, version)| self.is_loss_in_doubt(*version));
            warnings.push(Warning::LostFiles {
                first: first.clone(),
                others: others.len(),
                is_in_doubt,
            });
        } else if self.has_shortfalls()
            || state.has_depleted_vault()
            || state.has_vault() && (state.awaits_vault_sweep() || state.awaits_vault_refill())
        {
            warnings.push(Warning::Shortfall);
        }
        let disputed = state.disputed_authors(&self.db).into_iter();
        warnings.extend(disputed.map(|id| Warning::Disputed(state.full_name(id))));
        let has_orphans = || self.orphans().is_ok_and(|it| !it.is_empty());
        if self.has_lost_history(state) || state.role(self.me) < Role::Writer && has_orphans() {
            warnings.push(Warning::LostHistory);
        }
        let twins = state.places.twins.iter();
        warnings.extend(twins.map(|store| Warning::TwinStore(self.reach.url(*store))));
        warnings.sort_by_cached_key(Warning::to_string);
        warnings.dedup_by_key(|warning| warning.to_string());
        warnings
    }

    /// Whether some manifests have long been missing. A thief can destroy the archive before
    /// any remaining admin has read it, and only an admin can write it anew.
    fn has_lost_history(&self, state: &State) -> bool {
        let is_old = |since: u64| since + GAP_PATIENCE_SECONDS < self.wall();
        let is_stuck = |id: &ManifestId| {
            let row: ManifestRow = tables::get(&*self.db, &Table::Manifest.key(*id)).ok()??;
            let row = Some(row).filter(|it| is_old(it.seen_at))?;
            let manifest = row.signed.open(self.space, &state.identity(id.0)?).ok()?;
            // A thief can leave gaps in its own chain, which no repair would fill.
            Some(manifest.closing.is_some() || !state.standing.revoked.contains(&id.0))
        };
        // What a closing held may have had nothing after it.
        let given_up = tables::get::<GivenUp>(&*self.db, &Table::GivenUp.key(())).ok().flatten();
        given_up.is_some_and(|it| is_old(it.at) && !state.chains.covers(&it.heads))
            || state.open_gaps().iter().any(|it| !state.standing.revoked.contains(&it.device))
            || state
                .chains
                .waiting
                .iter()
                .take(GAPS_EXAMINED_MAX)
                .any(|id| is_stuck(id) == Some(true))
    }

    fn move_progress(&self, state: &State) -> Option<MoveProgress> {
        let (job, progress) = state.active_job().filter(|(job, _)| job.moves)?;
        let left = progress.pieces_left().count() as u32;
        let (since, finished_then) = progress.noticed;
        let watched = progress.finished.len().saturating_sub(finished_then) as u32;
        Some(MoveProgress {
            bytes_left: state.vault_status().common_bytes / u64::from(JOB_PIECES) * u64::from(left),
            time_left: (self.now() - since)
                .checked_div(watched)
                .filter(|_| !since.is_zero() && !self.duties.troubles().contains_key(&Duty::Clear))
                .map(|each| each * left),
            helpers: job.helpers.len(),
        })
    }
}

/// What its owner's first device calls them. Later ones may have been given any name, or none.
fn owner_name(state: &State, device: (&DeviceId, &Device), any_rekeyed: bool) -> String {
    let devices = &state.roster.devices;
    let sponsor = |(_, of): &(&DeviceId, &Device)| {
        devices.get_key_value(&of.sponsor?).filter(|(_, it)| it.member == of.member)
    };
    let first = std::iter::successors(Some(device), sponsor).take(devices.len()).last();
    let first = first.unwrap_or(device);
    let is_founder = |it: &(&DeviceId, &Device)| {
        it.1.member == first.1.member && sponsor(it).is_none() && !state.is_rekeyed(*it.0)
    };
    let is_rekeyed = any_rekeyed && state.is_rekeyed(*first.0);
    let founder = is_rekeyed.then(|| devices.iter().find(is_founder));
    founder.flatten().unwrap_or(first).1.profile.member.clone()
}

impl State {
    /// A device's owner and name, or else its id.
    pub(crate) fn full_name(&self, id: DeviceId) -> String {
        match self.roster.devices.get(&id) {
            Some(it) => format!("{}/{}", owner_name(self, (&id, it), true), it.profile.device),
            None => format!("{id:.8}"),
        }
    }

    /// This device's role, less what a decided rotation takes away. That may never be committed, if
    /// its signer is lost, and the device is no admin all the same.
    fn role_to_be(&self) -> Role {
        let decided = self.authority.roster().devices().get(&self.me).map(|it| it.role);
        decided.into_iter().fold(self.role(self.me), Role::min)
    }
}
