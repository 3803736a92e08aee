//! Founding a space.

use std::collections::{BTreeMap, BTreeSet};

use cranny_format::{
    DeviceId, Format, Hash, Signed,
    chain::{Founding, History, Rotation, Start},
    code::{Kit, Signpost},
    content_only, encode,
    enrolment::{Consent, Enrolment, Profile, Request, Role},
    epoch::{Epoch, EpochId, Settings, Stratum},
    keys::{ContentKey, DeviceKeys, MemberKey, Secret},
    limits::HOMES_MAX,
    names::EpochKey,
    pickup::{Anchor, SealedTicket, WardenKey},
};
use cranny_protocol::proven::Proven;
use rand::CryptoRng;

use super::pickup::{make_pickup, suitable_lease};
use crate::{
    Env, Error, NewSpace, Result, Space, credentials,
    reach::Reach,
    state::{local::Local, succession::root_admission},
};

impl Space {
    /// Creates a space with this device as its admin. The kit is not kept anywhere.
    #[boxed]
    pub async fn create(env: Env, profile: Profile, new: NewSpace) -> Result<(Self, Kit)> {
        let format = env.newest_format;
        assert!(format > Format::One, "a founding begins a chain");
        let ids: Vec<_> = new.stores.iter().map(|store| store.id).collect();
        if ids.is_empty() || ids.iter().collect::<BTreeSet<_>>().len() < ids.len() {
            return Err(Error::Invalid("a space needs at least one store, each named once".into()));
        }
        let mut rng = env.runtime.rng();
        let mut secret = || Secret::random(&mut rng);
        let (keys, kit_keys) = (DeviceKeys::new(secret()), DeviceKeys::new(secret()));
        let (warden, member_key, key) = (secret(), MemberKey(secret()), EpochKey(secret()));
        let settings = Settings {
            content_key: ContentKey(secret()),
            space: kit_keys.identity().space(),
            warden: WardenKey::of(&warden),
            kit: (kit_keys.identity(), kit_keys.wrap_key()),
            lease: new.lease,
            history: new.history,
        };
        let homes = new.stores.iter().filter(|store| !store.content_only).take(HOMES_MAX);
        let (space, homes) = (settings.space, Vec::from_iter(homes.cloned()));
        let mut epoch = Epoch {
            stratum: Stratum {
                id: EpochId::new(&key, &[]),
                key,
                parents: Vec::new(),
                homes: homes.iter().map(|home| home.id).collect(),
                stores: ids,
                content_only: content_only::among(&new.stores),
                roles: BTreeMap::new(),
                excluded: BTreeSet::new(),
                staleness: content_only::staleness_without(&new.stores).unwrap_or_default(),
                receives_moves: false,
                emptied: false,
            },
            ancestors: Vec::new(),
            issuer: keys.id(),

            admins: vec![keys.identity()],

            roots: Vec::new(),
            lending: Default::default(),
            strong_credentials: credentials::carry(Vec::new(), &[], &new.stores, &BTreeSet::new()),

            stores: new.stores,
            settings,
            warden: None,
            format,
        };
        if !epoch.is_valid() || new.lease.is_zero() {
            return Err(Error::Invalid(
                "--lease must be above 0 and at most 2 minutes, and --staleness at most 7 days"
                    .into(),
            ));
        }

        let reach = Reach::new(env.clone(), &epoch.stores, None);
        let lease = suitable_lease(&reach, &homes, new.lease).await?;
        let (anchor, _entering) = make_pickup(&reach, space, keys.root(), &homes, lease).await?;
        let visible = reach.now() + epoch.stratum.staleness;
        let request = request(&keys, profile, &anchor, None);
        let root = enrolment(request, Role::Admin, &member_key, &epoch, &mut rng)?;
        let admit = vec![root_admission(&root)];
        epoch.roots.push(root);
        let mut rotation = Rotation { epoch: epoch.id(), admit, ..Rotation::default() };
        rotation.name(&epoch, &BTreeSet::new());
        let founding =
            Founding { kit: kit_keys.id(), settings: Hash::of(&encode(&epoch.settings)), rotation };
        let founding = Start::Founded(Signed::new(&founding, space, &kit_keys));
        let history =
            History { founding, records: Vec::new(), signers: [kit_keys.identity()].into() };
        let chain = Proven::new(space, history, None).expect("a founding with one admin is sound");
        let stores = epoch.stratum.stores.clone();
        let (db, wall) = (env.disk.open(&keys.database_key())?, env.runtime.wall().as_secs());
        Self::initialise(
            &db,
            &Local::new(member_key, Some(warden), wall),
            (chain, vec![epoch]),
            wall,
        )?;
        let signpost = Signpost { space, issuer: keys.identity(), number: 1, homes };
        let kit = Kit { secret: kit_keys.root().clone(), signpost };
        let this = Self::assemble(reach, space, keys, db, true)?;
        this.edit_places(|places| places.vouched.extend(stores))?;
        this.begin_guideposts(&kit_keys)?;
        this.publish_first_epoch().await?;
        this.clock().sleep_until(visible).await;
        this.reach.set_anchor(anchor)?;
        this.mark_covered(this.now())?;
        Ok((this, kit))
    }
}

/// What a device tells its sponsor.
pub(super) fn request(
    keys: &DeviceKeys,
    profile: Profile,
    anchor: &Anchor,
    sponsor: Option<DeviceId>,
) -> Request {
    Request {
        identity: keys.identity(),
        wrap_key: keys.wrap_key(),
        profile,
        consent: Signed::new(&Consent(sponsor), anchor.space, keys),
        ticket: anchor.ticket.clone(),
    }
}

/// The roster entry for a device that is handed `epoch`.
pub(super) fn enrolment(
    request: Request,
    role: Role,
    owner: &MemberKey,
    epoch: &Epoch,
    rng: &mut impl CryptoRng,
) -> Result<Enrolment> {
    let Request { identity, wrap_key, profile, consent, ticket } = request;
    Ok(Enrolment {
        ticket: SealedTicket::in_epoch(&ticket, identity.id(), epoch, owner, rng)?,
        lease: ticket.lease,
        identity,
        wrap_key,
        profile,
        consent,
        member: owner.id(),
        role,
        epoch: epoch.id(),
        rotations: BTreeMap::new(),
    })
}
