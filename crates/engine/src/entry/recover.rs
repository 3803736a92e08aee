//! Restoring a space from its recovery kit.
//!
//! The kit is an admin with no pickup. It reads the space as a device that has slept since the
//! founding would, then issues an epoch that lets a new device in.

use cranny_format::{
    code::{Kit, Signpost},
    enrolment::{Profile, Role},
    epoch::Endorsement,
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

    /// Makes this device an admin of the kit's space. Other devices stay in, except admins that
    /// had revoked each other. `env.disk` must be empty, also when trying again.
    pub async fn recover(env: Env, profile: Profile, kit: Kit) -> Result<Self> {
        let Signpost { space, issuer, number, homes } = kit.signpost;
        let reach = Reach::new(env.clone(), &homes, None);
        let (mut rng, wall) = (env.runtime.rng(), env.runtime.wall().as_secs());
        let (kit_keys, keys) =
            (DeviceKeys::new(kit.secret), DeviceKeys::new(Secret::random(&mut rng)));
        let homes: Vec<_> = homes.iter().map(|home| home.id).collect();
        let first = Lead { issuer, number, homes };
        let found = walk(&reach, &kit_keys, (space, kit_keys.identity()), [first].into()).await?;
        if found.epochs.is_empty() {
            return Err(Error::Invalid(
                "the kit's stores hold no trace of its space; put the latest signpost from `cranny signpost` in the same file"
                    .into(),
            ));
        }
        let (db, owner) =
            (env.disk.open(&keys.database_key())?, MemberKey(Secret::random(&mut rng)));
        Self::initialise(&db, &Local::new(owner.clone(), found.warden, wall), found.epochs, wall)?;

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
        as_kit.edit_local(|local| {
            local.pickup_postdates = excluded;
            (local.last_rotation, local.grants_incomplete) = Default::default();
        })?;
        // A rotation that ran beside this one has no grant for the new device, so the kit waits until
        // every such one is committed or abandoned, and collects it. The pickup shows meanwhile.
        as_kit.clock().sleep_until(as_kit.now() + as_kit.with(State::drain_time)).await;
        while as_kit.recheck_epoch().await.is_err_and(|error| error.is_transient()) {
            as_kit.clock().sleep(reach.lease_length()).await;
        }
        as_kit.close().await;

        env.disk.save_anchor(&anchor)?;
        let reach = Reach::new(env, &anchor.homes, Some(anchor.clone()));
        Self::assemble(reach, space, keys, db, true)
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
