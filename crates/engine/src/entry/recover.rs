//! Restoring a space from its recovery kit.
//!
//! The kit is an admin with no pickup. It reads the space as a device that has slept since the
//! founding would, then issues an epoch that lets a new device in.

use std::{sync::Arc, time::Duration};

use cranny_format::{
    Name, StoreId,
    code::{Kit, Signpost},
    enrolment::{Enrolment, Profile, Role},
    epoch::{Epoch, EpochId, StoreSpec, StoreState},
    former,
    keys::{DeviceKeys, MemberKey, Secret},
    pickup::write_quorum,
};

use super::{
    create::{enrolment, request},
    guideposts::read_guideposts,
    pickup::{make_pickup, suitable_lease},
};
use crate::{
    Env, Error, Result, Space, Traffic,
    grants::{Grants, Lead},
    reach::{Need, Reach},
    state::{State, authority::Branch, local::Local, standing::FORKED},
    tasks::concurrently,
    upgrade,
};

/// After this many readings, enrolments that are still missing count as erased.
const READINGS_MAX: usize = 3;

/// The most rotations that follow up the kit's first. A stolen admin could branch off after each.
const FOLLOW_UPS_MAX: usize = 3;

/// How long a home store has to answer before a recovery counts it as unheard.
const HOME_PATIENCE: Duration = Duration::from_secs(4);

/// What a recovery's user has said of the stores, and has yet to say.
#[derive(Clone, Debug, Default)]
pub struct Recovery {
    /// The URLs of those that are gone for good.
    pub destroyed: Vec<String>,
    /// Whether to wait for every other home, since one may be alone in knowing of an earlier recovery.
    pub hears_every_home: bool,
    /// Whether saves wait until each other admin is revoked or [kept](Space::keep_device).
    pub questions_admins: bool,
}

impl Space {
    /// Where the recovery kit can start from now, whatever has become of older grants and stores.
    pub fn signpost(&self) -> Result<Signpost> {
        self.with(|state| {
            state.check_writable()?;
            state.check_upgraded()?;
            let top = &state.standing.top;
            Ok(Signpost {
                space: self.space,
                issuer: state.identity(top.issuer).unwrap_or(top.settings.kit.0),
                number: state.offer(top).rotations.get(&top.issuer).copied().unwrap_or(1),
                homes: state.home_specs(),
            })
        })
    }

    /// The stores on which the kit would look now.
    pub fn home_stores(&self) -> Vec<StoreSpec> {
        self.with(State::home_specs)
    }

    /// The newest epoch that a kit leads to. This only reads, and fetches no title or document.
    #[boxed]
    pub async fn try_kit(env: Env, kit: &Kit) -> Result<Option<EpochId>> {
        Ok(match follow_grants(&Reach::new(env, &kit.signpost.homes, None), kit).await?.0 {
            Reached::Chains(chains) => chains.last().map(|it| it.roster().epoch()),
            Reached::Former(epochs) => epochs.last().map(|it| it.terms().id()),
        })
    }

    /// Fails as [`Self::try_kit`] does. Otherwise it gives the failure, on the way, of a home store that a
    /// recovery cannot do without.
    #[boxed]
    pub async fn kits_missing_home(env: Env, kit: &Kit) -> Result<Option<Error>> {
        let reach = Reach::new(env, &kit.signpost.homes, None);
        let Some(newest) = newest_epoch(&reach, kit).await? else { return Ok(None) };
        let homes = &newest.stratum.homes;
        let is_needed = |store: &&StoreSpec| {
            write_quorum(homes.len()) == homes.len()
                && homes.contains(&store.id)
                && store.state != StoreState::Destroyed
        };
        Ok(newest.stores.iter().filter(is_needed).find_map(|home| {
            let cause = reach.trouble(home.id)?;
            Some(Error::Unavailable { url: reach.url(home.id), cause })
        }))
    }

    /// Fails if a recovery would wait for a home store, as for one that is out or full.
    #[boxed]
    pub async fn try_kits_homes(env: Env, kit: &Kit) -> Result<()> {
        let reach = Reach::new(env, &kit.signpost.homes, None);
        let Some(homes) = weighed_homes(&reach, kit).await? else { return Ok(()) };
        reach.try_put(&homes).await
    }

    /// The URL of a home store that does not answer, and that a recovery could do without.
    #[boxed]
    pub async fn kits_unheard_home(env: Env, kit: &Kit) -> Result<Option<String>> {
        let reach = Reach::new(env, &kit.signpost.homes, None);
        let homes = weighed_homes(&reach, kit).await?.unwrap_or_default();
        Ok(unheard(&reach, &homes).await.first().map(|home| reach.url(*home)))
    }

    /// Makes this device an admin of the kit's space. Other devices stay in, except admins that
    /// had revoked each other and those that either had revoked. `env.disk` must be empty, also when
    /// trying again.
    #[boxed]
    pub async fn recover(env: Env, profile: Profile, kit: Kit) -> Result<Self> {
        Self::recover_with(env, profile, kit, Recovery::default()).await
    }

    /// [`Self::recover`], with its user's word on the stores.
    #[boxed]
    pub async fn recover_with(
        env: Env,
        profile: Profile,
        kit: Kit,
        recovery: Recovery,
    ) -> Result<Self> {
        let Recovery { destroyed, hears_every_home, questions_admins } = recovery;
        let written_off = |stores: &[StoreSpec]| {
            let gone = stores.iter().filter(|store| destroyed.contains(&store.url)).cloned();
            Vec::from_iter(gone.map(|store| StoreSpec { state: StoreState::Destroyed, ..store }))
        };
        let (space, reach) =
            (kit.signpost.space, Reach::new(env.clone(), &kit.signpost.homes, None));
        reach.write_off(destroyed.clone());
        if hears_every_home {
            reach.hear_every_home();
        }
        let (mut rng, wall) = (env.runtime.rng(), env.runtime.wall().as_secs());
        let (reached, warden) = follow_grants(&reach, &kit).await?;
        let (kit_keys, keys) =
            (DeviceKeys::new(kit.secret.clone()), DeviceKeys::new(Secret::random(&mut rng)));
        let (db, owner) =
            (env.disk.open(&keys.database_key())?, MemberKey(Secret::random(&mut rng)));
        let local = Local::new(owner.clone(), warden, wall);
        let mut commits = Vec::new();
        match reached {
            Reached::Chains(chains) => {
                let epochs = Vec::from_iter(chains[0].epoch.as_deref().cloned());
                Self::initialise(&db, &local, ((*chains[0].chain).clone(), epochs), wall)?;
                commits = chains;
            }
            Reached::Former(epochs) => upgrade::initialise(&db, space, &local, (epochs, wall))?,
        }

        let as_kit = Self::assemble(reach.clone(), space, kit_keys, db.clone(), true)?;
        for store in written_off(&as_kit.top().stores) {
            as_kit.set_store(store)?;
        }
        let first = as_kit.top();
        // A store that died as it was being added is in no committed epoch, and the next may name it.
        for store in reach.stores_written_off() {
            let is_added = first.stores.iter().all(|it| it.id != store.id)
                && kit.signpost.homes.iter().all(|it| it.id != store.id);
            if is_added {
                as_kit.set_store(store)?;
            }
        }
        weigh_homes(&reach, &first).await?;
        // A look for grants finds the later commits again, and none that has the first one's number.
        commits.retain(|it| it.roster().epochs().all(|id| id != first.id()));
        as_kit.update(|state, update| state.hear_commits(update, commits))?;
        let (read, out) =
            tokio::join!(biased; as_kit.read_as_kit(), unheard(&reach, &first.stratum.homes));
        read?;
        let top = as_kit.top();
        // A home that went back to the time of the first keys has their marker.
        if top.id() != first.id() {
            weigh_homes(&reach, &top).await?;
        }
        let homes = reach.existing(&top.stratum.homes).into_iter();
        let homes = Vec::from_iter(homes.filter_map(|home| reach.spec(home)));
        let lease = suitable_lease(&reach, &homes, top.settings.lease).await?;
        let pickup = || make_pickup(&reach, space, keys.root(), &homes, lease);
        let (anchor, _entering) = as_kit.with_room(pickup).await?;

        let root =
            enrolment(request(&keys, profile, &anchor, None), Role::Admin, &owner, &top, &mut rng)?;
        // An admin that an earlier recovery let in on another side is known only after the reset.
        let knew_everyone = as_kit.with(|it| it.knows_everyone() && !it.authority.is_forked);
        as_kit.with_room(|| as_kit.advance_until_in(&root, |_| true)).await?;
        // Any lower number is one that the kit has heard of, such as that of a try which failed.
        let number = as_kit.with(|it| it.authority.roster().rotations().get(&it.me).copied());
        as_kit.with_room(|| as_kit.let_in(&root)).await?;
        // The chain may have grown meanwhile.
        let knew_everyone = knew_everyone && as_kit.with(State::knows_everyone);
        // The pickup shows meanwhile.
        let homes = reach.existing(&top.stratum.homes);
        tokio::join!(biased; as_kit.gather_branches(&root), Box::pin(as_kit.note_copies_given_up(&homes)));
        // The ballots may have shown an epoch whose commit a thief had erased. If this fails, the
        // new device reads that epoch.
        let _ = as_kit.refresh().await;
        // Letters may have brought papers that a thief had erased. Their devices do not know the new
        // admin, so only a grant of the kit's can reach them.
        if !knew_everyone {
            let _ = as_kit.complete_grants(true).await;
        }
        as_kit.update(|state, update| {
            state.edit_local(update, |local| local.pickup_postdates = top.stratum.excluded.clone());
            state
                .authority
                .note(update, |notes| (notes.granted, notes.reported) = Default::default());
            if questions_admins {
                let entrant = root.identity.id();
                let others = state.acting_admins().filter(|id| *id != entrant).collect();
                state.question(update, others, entrant);
            }
            Ok(())
        })?;
        if let Some(number) = number.filter(|_| !out.is_empty()) {
            as_kit.remember_kits_grant(number, out)?;
        }
        // The new admin heeds what cards have left for the kit.
        let _ = as_kit.hear_pleas().await;
        as_kit.close().await;

        env.disk.save_anchor(&anchor)?;
        let reach = Reach::new(env, &anchor.homes, Some(anchor.clone()));
        Self::assemble(reach, space, keys, db, true)
    }

    /// Decides and publishes records until one chain stands, with the new admin in it.
    async fn let_in(&self, entrant: &Enrolment) -> Result<()> {
        self.advance_until_in(entrant, |it| it.is_committed() && !it.authority.is_forked).await
    }

    /// The same, until the new admin is in and a condition holds.
    async fn advance_until_in(&self, entrant: &Enrolment, holds: fn(&State) -> bool) -> Result<()> {
        let is_in = |state: &State| state.authority.roster().is_in(entrant.identity.id());
        while !self.with(|state| is_in(state) && holds(state)) {
            let progress = |state: &State| (state.authority.place(), state.is_committed());
            let before = self.with(progress);
            self.advance_chain(Some(entrant)).await?;
            if self.with(progress) == before {
                return Err(FORKED);
            }
        }
        Ok(())
    }

    /// Resets while a drain turns up a rival chain. Its devices know nothing of the new admin, and
    /// only the kit is heard by all.
    async fn gather_branches(&self, entrant: &Enrolment) {
        let mut follow_ups = 0;
        while follow_ups < FOLLOW_UPS_MAX {
            self.clock().sleep_until(self.now() + self.with(State::drain_time)).await;
            let epoch = self.top().id();
            let looked = async {
                self.leases.recheck_epoch().await?;
                tokio::try_join!(biased; self.look_for_rivals(epoch), self.keep_kits_tallies())?;
                self.let_in(entrant).await
            };
            let is_home = |url: &String| self.home_stores().iter().any(|home| home.url == *url);
            match looked.await {
                Ok(()) if self.top().id() == epoch => return,
                // Nobody but the kit can read its reports, so a look that failed is made again.
                Err(Error::Unavailable { url, .. }) if is_home(&url) => continue,
                // The new device is in, and carries on from here whatever else fails.
                _ => follow_ups += 1,
            }
            self.reach.rare("a recovery had missed a branch");
        }
    }

    /// Reads the space. An admin may close and delete logs while they are being read, and then they
    /// look empty, so it reads again while some device with a grant is unknown.
    async fn read_as_kit(&self) -> Result<()> {
        for _ in 0..READINGS_MAX {
            self.refresh().await?;
            if self.with(|state| state.knows_everyone() && state.knows_roster()) {
                break;
            }
        }
        Ok(())
    }
}

async fn newest_epoch(reach: &Reach, kit: &Kit) -> Result<Option<Epoch>> {
    Ok(match follow_grants(reach, kit).await?.0 {
        Reached::Chains(chains) => chains.last().and_then(|it| it.epoch.as_deref().cloned()),
        Reached::Former(epochs) => epochs.last().map(|it| it.terms().clone()),
    })
}

/// The homes of the newest epoch that a kit leads to. Fails as [`weigh_homes`] does.
async fn weighed_homes(reach: &Reach, kit: &Kit) -> Result<Option<Vec<StoreId>>> {
    let Some(newest) = newest_epoch(reach, kit).await? else { return Ok(None) };
    reach.introduce(&newest.stores);
    weigh_homes(reach, &newest).await?;
    Ok(Some(newest.stratum.homes))
}

/// Those of these homes that do not answer now, and are not destroyed.
async fn unheard(reach: &Reach, homes: &[StoreId]) -> Vec<StoreId> {
    let nothing = Name::random(&mut reach.runtime().rng());
    let looks = reach.existing(homes).into_iter().map(|home| async move {
        let look = reach.holds(home, nothing, Traffic::Control);
        let answer = reach.runtime().timeout(HOME_PATIENCE, look).await;
        answer.is_none_or(|it| it.is_err()).then_some(home)
    });
    concurrently(homes.len().max(1), looks).await.into_iter().flatten().collect()
}

/// Discounts each home store that has lost records, and fails unless the others are enough to read and write.
///
/// Such a store and one that had missed an earlier recovery would together hide that, and the kit would
/// use its number again. It is known by a marker that another home has.
async fn weigh_homes(reach: &Reach, newest: &Epoch) -> Result<()> {
    let homes = &newest.stratum.homes;
    // The newest epoch's issuer may have been lost before it put any.
    for stratum in [&newest.stratum].into_iter().chain(newest.ancestors.last()) {
        let marker = stratum.key.marker().name;
        let found = reach.find(homes, marker, Need::Wary, Traffic::Control, |_| Some(())).await?;
        if !found.holders.is_empty() {
            reach.discount(found.lacking.into_iter().filter(|it| stratum.stores.contains(it)));
            break;
        }
    }
    let need = if write_quorum(homes.len()) < homes.len() { Need::Quorum } else { Need::All };
    let nothing = Name::random(&mut reach.runtime().rng());
    reach.find(homes, nothing, need, Traffic::Control, |_| Some(())).await.map(drop)
}

/// What a kit's grants lead to.
enum Reached {
    /// Every committed chain, lowest first.
    Chains(Vec<Branch>),
    /// The epochs of a space that is not upgraded yet, lowest first.
    Former(Vec<former::Epoch>),
}

/// Walks from a kit's signpost to the epochs that are in use, and the warden secret.
async fn follow_grants(reach: &Reach, kit: &Kit) -> Result<(Reached, Option<Secret>)> {
    let Signpost { space, issuer, number, ref homes } = kit.signpost;
    let keys = DeviceKeys::new(kit.secret.clone());
    let first = Lead { issuer, number, homes: homes.iter().map(|home| home.id).collect() };
    let keys = Arc::new(keys);
    let grants = Grants::new(reach.clone(), keys.clone(), space);
    let walk_from = |leads| grants.walk(None, keys.identity(), leads);
    // What lies before a signpost may need stores and credentials that are gone.
    let found = walk_from([first.clone()].into()).await?;
    if !found.commits.is_empty() {
        return Ok((Reached::Chains(found.commits), found.warden));
    }
    let former =
        upgrade::walk(reach, &keys, (space, keys.identity()), [first.clone()].into()).await?;
    let found = walk_from(former.onward).await?;
    if upgrade::is_disputed(&found.commits, &former.epochs) {
        return Err(Error::Invalid(
            "a revoked admin may have tampered with this space's upgrade; put the latest signpost from `cranny signpost` in the same file"
                .into(),
        ));
    }
    match (found.commits.is_empty(), former.epochs.is_empty()) {
        (false, _) => Ok((Reached::Chains(found.commits), found.warden)),
        (true, false) => Ok((Reached::Former(former.epochs), former.warden)),
        (true, true) => {
            let admins = read_guideposts(reach, &keys, &first.homes).await?.into_iter();
            let lead = |issuer| Lead { issuer, number: 1, homes: first.homes.clone() };
            let found = walk_from(admins.map(lead).collect()).await?;
            match found.commits.is_empty() {
                true => Err(Error::no_trace()),
                false => Ok((Reached::Chains(found.commits), found.warden)),
            }
        }
    }
}
