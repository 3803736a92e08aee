//! What a device can truthfully say about a space, without touching a store.

use std::time::Duration;

use cranny_format::{
    DeviceId,
    enrolment::{Profile, Role},
    epoch::StoreState,
    manifest::JOB_PIECES,
};

use crate::{
    DeviceInfo, Error, MoveProgress, Revocation, Space, Stage, Status, StoreStatus,
    state::{
        State,
        archive::GivenUp,
        chains::{ManifestId, ManifestRow},
        roster::Device,
    },
    tables::{self, Table},
    upkeep::Duty,
};

/// Every device sees a saved write within this long.
pub(crate) const PROMISE: Duration = Duration::from_secs(30);
/// A gap that any running device can fill is filled well within this.
const GAP_PATIENCE_SECONDS: u64 = 300;
/// Each costs a signature check, and the status must stay quick.
const GAPS_EXAMINED_MAX: usize = 64;

impl Space {
    /// The space at a glance.
    pub fn status(&self) -> Status {
        let state = self.state.lock();

        let top = &state.standing.top;
        let news_age = self.reader.covered().map(|covered| self.now().saturating_sub(covered));
        let mut warnings: Vec<_> =
            self.reach.check_running().and(state.check_writable()).err().into_iter().collect();
        warnings.extend(self.duties.troubles().into_values());
        let mut warnings: Vec<_> = warnings.iter().map(ToString::to_string).collect();
        if self.is_resident() && news_age.is_some_and(|age| age > PROMISE) {
            warnings.push(
                "others' changes may arrive late: the stores are slow, stale or unreachable".into(),
            );
        }
        if self.writer.stores_went_back() {
            warnings.push("the home stores lost saved changes, as if restored from a backup; run `cranny check --repair` on each device".into());
        }
        let lost = self.lost_files().unwrap_or_default();
        if let Some((path, _)) = lost.first() {
            let others = if lost.len() > 1 {
                format!(" and {} more", lost.len() - 1)
            } else {
                String::new()
            };
            warnings.push(format!("the stores have lost {path}{others}; run `cranny check --repair` on a device that has the files"));
        } else if self.has_shortfalls() {
            warnings.push("some saved changes have fewer copies than they should; this device makes the rest when every store answers".into());
        }
        if self.has_lost_history(&state) {
            warnings.push("some changes cannot be shown, because earlier records are gone from the stores; make a device that shows them an admin with `cranny role`, and run `cranny check --repair` there".into());
        }
        warnings.sort();
        warnings.dedup();
        let in_use = |id| {
            top.stratum.stores.contains(id)
                || state.live_epochs().any(|e| state.epochs.strata[&e].stores.contains(id))
        };
        let stores = state
            .standing
            .stores
            .values()
            .filter(|store| store.state != StoreState::Destroyed && in_use(&store.id));
        let unfinished = state.standing.revoked.iter().filter(|device| {
            !state.is_locked_out(**device)
                || !state.outstanding_credentials(&[**device]).is_empty()
                || !state.strangers(**device).is_empty()
        });
        let revoked: std::collections::BTreeSet<_> =
            state.local.intents.keys().chain(unfinished).collect();
        Status {
            device: self.me,
            role: state.role(self.me),
            epoch: top.id(),
            written: state.chains.get(self.me).head.sequence,
            saved: state.chains.surely_saved(),
            news_age,
            warnings,
            stores: stores
                .map(|store| StoreStatus {
                    url: store.url.clone(),
                    home: top.stratum.homes.contains(&store.id),
                    trouble: self.reach.trouble(store.id).map(|error| error.message),
                })
                .collect(),
            revocations: revoked
                .into_iter()
                .map(|device| revocation(self, &state, *device))
                .collect(),
            relaying: self.news.is_relaying(),
            rotating: self.admin.is_rotating(),
            moving: self.move_progress(&state),
        }
    }

    /// Every device ever enrolled.
    pub fn devices(&self) -> Vec<DeviceInfo> {
        let state = self.state.lock();
        let describe = |(id, device): (&DeviceId, &Device)| {
            let chain = state.chains.get(*id);
            DeviceInfo {
                id: *id,
                profile: Profile { member: owner_name(&state, device), ..device.profile.clone() },
                member: device.member,
                role: state.role(*id),
                sponsor: device.sponsor,
                enrolled_at: device.seen_at,
                active_at: (chain.head.sequence > 0).then_some(chain.seen_at),
                sequence: chain.head.sequence,
                revoked: state.standing.revoked.contains(id)
                    || state.local.intents.contains_key(id),
            }
        };
        state.roster.devices.iter().map(describe).collect()
    }

    /// How far a device's revocation has come, if it is being revoked. It changes only with an
    /// [`crate::Event::StatusChanged`], and goes back if a store brings deleted objects back.
    pub fn revocation(&self, device: DeviceId) -> Option<Revocation> {
        let state = self.state.lock();
        let known =
            state.standing.revoked.contains(&device) || state.local.intents.contains_key(&device);
        known.then(|| revocation(self, &state, device))
    }

    /// Whether some manifests have long been missing. A thief can destroy the archive before
    /// any remaining admin has read it, and only an admin can write it anew.
    fn has_lost_history(&self, state: &State) -> bool {
        let is_old = |since: u64| since + GAP_PATIENCE_SECONDS < self.wall();
        let is_stuck = |id: &ManifestId| {
            let row: ManifestRow = tables::get(&*self.db, &Table::Manifest.key(*id)).ok()??;
            let manifest = row.signed.open(self.space, &state.identity(id.0)?).ok()?;
            // A thief can leave gaps in its own chain, which no repair would fill.
            let counts = manifest.closing.is_some() || !state.standing.revoked.contains(&id.0);
            Some(counts && is_old(row.seen_at))
        };
        // What a closing held may have had nothing after it.
        let given_up = tables::get::<GivenUp>(&*self.db, &Table::GivenUp.key(())).ok().flatten();
        given_up.is_some_and(|it| is_old(it.at) && !state.chains.covers(&it.heads))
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
            bytes_left: state.totals.bytes / u64::from(JOB_PIECES) * u64::from(left),
            time_left: (self.now() - since)
                .checked_div(watched)
                .filter(|_| !since.is_zero() && !self.duties.troubles().contains_key(&Duty::Clear))
                .map(|each| each * left),
            helpers: job.helpers.len(),
        })
    }
}

/// What its owner's first device calls them. Later ones may have been given any name, or none.
fn owner_name(state: &State, device: &Device) -> String {
    let devices = &state.roster.devices;
    let sponsor = |of: &&Device| devices.get(&of.sponsor?).filter(|it| it.member == of.member);
    let first = std::iter::successors(Some(device), sponsor).take(devices.len()).last();
    first.unwrap_or(device).profile.member.clone()
}

fn revocation(space: &Space, state: &State, device: DeviceId) -> Revocation {
    let devices = state.revoked_with(device);
    let undecided = state.undecided(device);
    let intent = state.local.intents.get(&device);
    // A device that took no part relies on the admin, which clears the pickups before it says done.
    let owed = state.cuts_owed();
    // The admin also waits for its own cut-off before it closes the epochs that the device held.
    let is_bystander = intent.is_none() && state.role(state.me) < Role::Admin;
    let is_vouched = |id| state.is_locked_out(id) || is_bystander && state.is_gone(id);
    let answers_for = |id: &&DeviceId| owed.contains(id) || !is_vouched(**id);
    let cut_off =
        devices.iter().filter(answers_for).all(|id| state.cut_reaches(*id, |cut| cut.quorum));
    let knows_a_link = devices.iter().any(|id| state.knows_a_link(*id));
    let done = cut_off
        && !knows_a_link
        && devices.iter().all(|id| state.is_locked_out(*id) && !owed.contains(id))
        && intent.is_none_or(|intent| intent.stated)
        && undecided.is_empty()
        && state.strangers(device).is_empty();
    let credential = state.outstanding_credentials(&devices).into_iter().next();
    let allows = |stage| credential.as_ref().is_none_or(|credential| stage < credential.delays);
    // A pickup that no ticket leads to opens nothing only once the old keys do not.
    let keeps_a_pickup =
        |id: &DeviceId| state.doubts.uncut.contains(id) && !state.is_locked_out(*id);
    let stage = if done && allows(Stage::Done) {
        Stage::Done
    } else if cut_off && allows(Stage::CutOff) && !devices.iter().any(keeps_a_pickup) {
        Stage::CutOff
    } else {
        Stage::Pending
    };

    let (cut_offs, duties) = (space.revoker.cut_off_troubles(), space.duties.troubles());
    let cut_trouble = devices.iter().find_map(|id| cut_offs.get(id));
    let steps = [Duty::StateRevocations, Duty::Govern, Duty::Drain, Duty::Clear, Duty::Links];
    let trouble =
        cut_trouble.or_else(|| steps.iter().find_map(|duty| duties.get(duty)).filter(|_| cut_off));
    let step = if !cut_off && is_bystander {
        "an admin's device to confirm the cut-off, which may hold already"
    } else if !cut_off {
        "the device's keys to be gone from the home stores"
    } else if state.authority.is_forked {
        "an admin to settle keys that were changed side by side; if two admins have revoked each other, a third or the recovery kit must decide"
    } else if state.acting_admins().next().is_none() {
        "the recovery kit, because no admin's device is left"
    } else if !devices.iter().all(|id| state.standing.top.stratum.excluded.contains(id)) {
        "an admin's device to change the keys"
    } else if !devices.iter().all(|id| state.is_gone(*id)) {
        "writes under the old keys to finish, and an admin's device to collect them"
    } else if !devices.iter().all(|id| state.is_locked_out(*id)) {
        "old data to be moved under the new keys"
    } else if knows_a_link {
        "the links that the device could know to end"
    } else if !undecided.is_empty() {
        "you to say since when the device is lost, because it enrolled other devices recently"
    } else if !state.strangers(device).is_empty() {
        "an admin to revoke the device too, because it let other people's devices in after it was lost"
    } else {
        "every home store to confirm the deletion of the device's keys"
    };
    let waiting_for = trouble.map_or(step.into(), |trouble| format!("{step}, but {trouble}"));
    let waiting_for = match credential {
        Some(credential) if done || cut_off && !allows(Stage::CutOff) => Some(credential.step()),
        _ => (!done).then_some(waiting_for),
    };
    let is_failure = |trouble: &&Error| !done && !matches!(trouble, Error::Waiting(_));
    let hindrance = trouble.filter(is_failure).map(ToString::to_string);
    Revocation { device, stage, waiting_for, hindrance, undecided }
}
