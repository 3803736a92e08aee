//! Restoring a space from its recovery kit.
//!
//! The kit is an admin with no pickup. It reads the space as a device that has slept since the
//! founding would, then issues an epoch that lets a new device in.

use cranny_format::{
    code::{Kit, Signpost},
    enrolment::{Profile, Role},
    epoch::{Endorsement, Epoch, EpochId},
    keys::{DeviceKeys, MemberKey, Secret},
};

use super::{
    create::{enrolment, request},
    pickup::{make_pickup, suitable_lease},
};
use crate::{
    Env, Error, Result, Space,
    logs::{Lead, walk},
    reach::Reach,
    state::{State, local::Local},
};

/// After this many readings, enrolments that are still missing count as erased.
const READINGS_MAX: usize = 3;

/// The most rotations that follow up the kit's first. A stolen admin could branch off after each.
const FOLLOW_UPS_MAX: usize = 3;

impl Space {
    /// Where the recovery kit can start from now, whatever has become of older grants and stores.
    pub fn signpost(&self) -> Result<Signpost> {
        self.with(|state| {
            state.check_writable()?;
            let top = &state.standing.top;
            Ok(Signpost {
                space: self.space,
                issuer: state.identity(top.issuer).unwrap_or(top.settings.kit.0),
                number: top.rotations.get(&top.issuer).copied().unwrap_or(1),
                homes: state.home_specs(),
            })
        })
    }

    /// The newest epoch that a kit leads to. This only reads, and fetches no title or document.
    pub async fn try_kit(env: Env, kit: &Kit) -> Result<Option<EpochId>> {
        let (epochs, _) = follow_grants(&Reach::new(env, &kit.signpost.homes, None), kit).await?;
        Ok(epochs.iter().map(Epoch::id).max())
    }

    /// Makes this device an admin of the kit's space. Other devices stay in, except admins that
    /// had revoked each other and those that either had revoked. `env.disk` must be empty, also when
    /// trying again.
    pub async fn recover(env: Env, profile: Profile, kit: Kit) -> Result<Self> {
        let (space, reach) =
            (kit.signpost.space, Reach::new(env.clone(), &kit.signpost.homes, None));
        let (mut rng, wall) = (env.runtime.rng(), env.runtime.wall().as_secs());
        let (epochs, warden) = follow_grants(&reach, &kit).await?;
        let (kit_keys, keys) =
            (DeviceKeys::new(kit.secret), DeviceKeys::new(Secret::random(&mut rng)));
        let (db, owner) =
            (env.disk.open(&keys.database_key())?, MemberKey(Secret::random(&mut rng)));
        Self::initialise(&db, &Local::new(owner.clone(), warden, wall), epochs, wall)?;

        let as_kit = Self::assemble(reach.clone(), space, kit_keys, db.clone(), true)?;
        as_kit.read_as_kit().await?;
        // An earlier attempt may have left a rotation half made, and devices look for it first.
        let mut abandoned = as_kit.find_draft().await?;
        if let Some(draft) = abandoned.take_if(|draft| !as_kit.is_overtaken(draft)) {
            as_kit.issue(&draft).await?;
        }
        let top = as_kit.top();
        let homes: Vec<_> = top.stratum.homes.iter().filter_map(|home| reach.spec(*home)).collect();
        let lease = suitable_lease(&reach, &homes, top.settings.lease).await?;
        let anchor = make_pickup(&reach, space, keys.root(), &homes, lease, false).await?;

        let mut epoch = as_kit.draft_after(abandoned)?;
        let root = enrolment(
            request(&keys, profile, &anchor, None),
            Role::Admin,
            &owner,
            &epoch,
            &mut rng,
        )?;
        epoch.endorsements.push(Endorsement::sign(&root, &as_kit.keys));
        epoch.roots.push(root);
        epoch.admins.push(keys.identity());
        as_kit.begin_rotation(epoch).await?;
        let excluded = as_kit.top().stratum.excluded.clone();
        // The pickup shows meanwhile.
        as_kit.gather_branches().await;
        as_kit.edit_local(|local| {
            local.pickup_postdates = excluded;
            (local.last_rotation, local.grants_incomplete) = Default::default();
        })?;
        as_kit.close().await;

        env.disk.save_anchor(&anchor)?;
        let reach = Reach::new(env, &anchor.homes, Some(anchor.clone()));
        Self::assemble(reach, space, keys, db, true)
    }

    /// Rotates again while the kit's epoch has missed a device or a branch. Those know nothing of the
    /// new admin, nor it of them, and only the kit is heard by all.
    async fn gather_branches(&self) {
        for _ in 0..FOLLOW_UPS_MAX {
            // By then every rotation that ran beside the kit's is committed or abandoned.
            self.clock().sleep_until(self.now() + self.with(State::drain_time)).await;
            loop {
                match self.follow_up().await {
                    Ok(true) => break,
                    Err(error) if error.is_transient() => {
                        self.clock().sleep(self.reach.lease_length()).await;
                    }
                    // The new device is in, and carries on from here.
                    Ok(false) | Err(_) => return,
                }
            }
        }
    }

    /// Issues another epoch if one is needed, and says whether it was.
    async fn follow_up(&self) -> Result<bool> {
        self.recheck_epoch().await?;
        match self.catch_up().await {
            // An archive may stay unreadable until the new admin's user acts.
            Err(Error::Waiting(_)) => return Ok(false),
            read => read?,
        }
        let is_split = |state: &State| {
            state.standing.tips.len() > 1 || state.misses_a_device(&state.standing.top)
        };
        let draft = self.find_draft().await?;
        if draft.is_none() && !self.with(is_split) {
            return Ok(false);
        }
        self.reach.rare("a recovery had missed a device or a branch");
        self.issue_next(draft).await.map(|()| true)
    }

    /// Reads the space. An admin may close and delete logs while they are being read, and then they
    /// look empty, so it reads again while some device with a grant is unknown.
    async fn read_as_kit(&self) -> Result<()> {
        for _ in 0..READINGS_MAX {
            self.refresh().await?;
            if self.with(|state| state.knows_recipients(&state.standing.tips)) {
                break;
            }
        }
        Ok(())
    }
}

/// Walks from a kit's signpost to the epochs that are in use, and the warden secret.
async fn follow_grants(reach: &Reach, kit: &Kit) -> Result<(Vec<Epoch>, Option<Secret>)> {
    let Signpost { space, issuer, number, ref homes } = kit.signpost;
    let keys = DeviceKeys::new(kit.secret.clone());
    let first = Lead { issuer, number, homes: homes.iter().map(|home| home.id).collect() };
    let found = walk(reach, &keys, (space, keys.identity()), [first].into()).await?;
    if found.epochs.is_empty() {
        return Err(Error::Invalid(
            "the kit's stores hold no trace of its space; put the latest signpost from `cranny signpost` in the same file"
                .into(),
        ));
    }
    Ok((found.epochs, found.warden))
}
