//! Asking to join a space, and opening one.

use std::time::Duration;

use cranny_format::{
    DeviceId, FormatError, Signed, SpaceId, StoreId,
    code::Invite,
    enrolment::{Answer, Profile, Request, ShortWelcome, Welcome},
    envelope::unwrap,
    former,
    keys::{DeviceKeys, Secret},
    limits::HOMES_MAX,
    pickup::{Anchor, WardenKey},
};

use cranny_protocol::proven::Proven;

use super::{
    create::request,
    logins,
    pickup::{make_pickup, suitable_lease},
};
use crate::{
    Batch, EarlierPickups, Env, Error, Obstacle, Result, Space, Traffic, cards,
    reach::{Cover, Need, Reach},
    state::local::Local,
    tables::Table,
    upgrade,
};

/// A joiner whose clock is ahead keeps its request for this long, and sends it if that is set right.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);

const USED: &str = "another device has used this invite; ask for a new one";
const EXPIRED: &str = "this invite has expired, by this device's clock; ask for a new one";

/// Why a device that needs only most of its home stores waits for one.
const STOPS_AS_A_COPY: &str = "A copy of this device's disk is in use elsewhere, so this one is stopping, and \
                               needs that store to publish its last changes. If the store is gone for good, run \
                               `cranny store destroyed` on an admin's device";

impl Space {
    /// Makes this device's pickup, saves the anchor, and asks the invite's sponsor for entry.
    ///
    /// [`Self::open`] then fails with [`Error::Waiting`] until the sponsor has answered. If this
    /// fails after it has saved the anchor, [`Self::open`] asks again.
    #[boxed]
    pub async fn request_entry(env: &Env, profile: Profile, invite: Invite) -> Result<Anchor> {
        Self::request_entry_with(env, profile, invite, None).await
    }

    /// Writes rows of the caller's own into the database of a space that is not open, and may not be entered yet.
    #[boxed]
    pub async fn write_unopened(env: &Env, anchor: &Anchor, rows: Batch) -> Result<()> {
        let reach = Reach::new(env.clone(), &anchor.homes, Some(anchor.clone()));
        let keys = DeviceKeys::new(reach.fetch_pickup().await?);
        Ok(env.disk.open(&keys.database_key())?.write(rows, true)?)
    }

    /// [`Self::request_entry`], with rows of the caller's own for the new database.
    #[boxed]
    pub async fn request_entry_with(
        env: &Env,
        profile: Profile,
        invite: Invite,
        rows: Option<Batch>,
    ) -> Result<Anchor> {
        require_homes(&invite)?;
        let reach = Reach::new(env.clone(), &invite.homes, None);
        let mut rng = env.runtime.rng();
        let keys = DeviceKeys::new(Secret::random(&mut rng));
        read_answer(&reach, &invite, &keys).await?;
        require_unexpired(env, &invite, CLOCK_SLACK)?;
        let lease = suitable_lease(&reach, &invite.homes, invite.lease).await?;
        let (mut anchor, _entering) =
            make_pickup(&reach, invite.space, keys.root(), &invite.homes, lease).await?;
        // A request that seems to have failed may still land and spend the invite, so the keys in it
        // must be on the disk first.
        (anchor.joining, anchor.unsent) = (Some(invite), Some(profile));
        env.disk.save_anchor(&anchor)?;
        if let Some(rows) = rows {
            env.disk.open(&keys.database_key())?.write(rows, true)?;
        }
        send_request(env, &reach, &keys, anchor).await
    }

    /// Fails if another device's request waits for the invite's sponsor. A caller asks before its own is
    /// put, which would take that one's place.
    #[boxed]
    pub async fn require_unused(env: &Env, own: &Profile, invite: &Invite) -> Result<()> {
        // Asking for entry says what is wrong with such an invite.
        if !(1..=HOMES_MAX).contains(&invite.homes.len()) {
            return Ok(());
        }
        let (reach, place) = (Reach::new(env.clone(), &invite.homes, None), invite.request());
        let homes = homes_of(invite);
        let open = |bytes| place.open::<Request>(bytes).ok();
        let waiting = reach.find(&homes, place.name, Need::Quorum, Traffic::Control, open).await?;
        match waiting.values.iter().all(|it| it.profile.tag == own.tag) {
            true => Ok(()),
            false => Err(Error::Invalid(USED.into())),
        }
    }

    /// Fails if an invite is spent, or has expired.
    #[boxed]
    pub async fn require_unanswered(env: &Env, invite: &Invite) -> Result<()> {
        require_homes(invite)?;
        let stranger = DeviceKeys::new(Secret::random(&mut env.runtime.rng()));
        read_answer(&Reach::new(env.clone(), &invite.homes, None), invite, &stranger).await?;
        require_unexpired(env, invite, CLOCK_SLACK)
    }

    /// The id that a joiner has asked to be let in under.
    #[boxed]
    pub async fn requested_entry(env: &Env, anchor: &Anchor) -> Result<DeviceId> {
        let reach = Reach::new(env.clone(), &anchor.homes, Some(anchor.clone()));
        Ok(DeviceKeys::new(reach.fetch_pickup().await?).identity().id())
    }

    /// Deletes this device's request to join, and destroys the pickup that it made for that.
    #[boxed]
    pub async fn withdraw_request(
        env: &Env,
        own: &Profile,
        anchor: &Anchor,
    ) -> Result<EarlierPickups> {
        if let Some(invite) = &anchor.joining
            && Self::require_unused(env, own, invite).await.is_ok()
        {
            let reach = Reach::new(env.clone(), &invite.homes, None);
            // A store that is out must not keep the pickup whole.
            let _ =
                reach.delete_all(&homes_of(invite), invite.request().name, Traffic::Control).await;
        }
        Self::destroy_own_pickups(env, anchor, false, || Ok(())).await
    }

    /// Opens the database of a device that has entered, even if that has stopped as a copy.
    pub(super) fn reopen(reach: Reach, space: SpaceId, keys: DeviceKeys) -> Result<Self> {
        let db = reach.env.disk.open(&keys.database_key())?;
        Self::assemble(reach, space, keys, db, false)
    }

    /// Fetches this device's pickup and opens its database. It does not catch up.
    ///
    /// Fails with [`Error::Revoked`] on a notice, and with [`Error::PickupLost`] if the shares are
    /// gone without one.
    #[boxed]
    pub async fn open(env: Env, anchor: Anchor) -> Result<Self> {
        let reach = Reach::new(env.clone(), &anchor.homes, Some(anchor.clone()));
        let keys = DeviceKeys::new(reach.fetch_pickup().await?);
        let Some(invite) = &anchor.joining else {
            let space = Self::reopen(reach, anchor.space, keys)?;
            if space.has_twin() {
                // A fork may outlast every try, and the user must learn of the copy.
                let error = Some(Box::pin(space.yield_to_twin()).await)
                    .filter(|it| *it != Obstacle::Forked.error());
                let mut error = error.unwrap_or(Error::Cloned);
                if let Error::Unavailable { cause, .. } = &mut error {
                    cause.message = format!("{}. {STOPS_AS_A_COPY}", cause.message);
                }
                return Err(space.reach.stop(error));
            }
            return Ok(space);
        };
        // A card may have been made since it asked. If this fails, the open space tells the card.
        let _ = Box::pin(cards::record_entry(&env, &anchor, keys.identity())).await;
        reach.introduce(&invite.homes);
        let answer = read_answer(&reach, invite, &keys).await?;
        let Some(answer) = answer else {
            let slack = if anchor.unsent.is_some() { CLOCK_SLACK } else { Duration::ZERO };
            require_unexpired(&env, invite, slack)?;
            send_request(&env, &reach, &keys, anchor).await?;
            return Err(Error::Waiting(
                "this device is not let in yet: that takes the inviter's device, and an admin's if the inviter is not one",
            ));
        };
        let db = env.disk.open(&keys.database_key())?;
        let fresh = db.get(&Table::Local.key(()).0)?.is_none();
        if fresh {
            require_unexpired(&env, invite, Duration::ZERO)?;
        }
        let wall = env.runtime.wall().as_secs();
        if let Some(welcome) = open_former_welcome(invite, &keys, &answer).filter(|_| fresh) {
            let local = Local {
                floor: welcome.seen,
                ..Local::new(welcome.member_key, welcome.warden, wall)
            };
            upgrade::initialise(&db, invite.space, &local, (welcome.epochs, wall))?;
        } else if fresh {
            let (Welcome { epochs, member_key, warden, seen, .. }, chain) =
                open_welcome(&reach, invite, &keys, &answer).await?;
            let warden = warden.filter(|it| WardenKey::of(it) == epochs[0].settings.warden);
            let mut local = Local { floor: seen, ..Local::new(member_key, warden, wall) };
            local.pickup_postdates = chain.roster().revoked().collect();
            Self::initialise(&db, &local, (chain, epochs), wall)?;
        }
        reach.set_anchor(Anchor { joining: None, unsent: None, ..anchor.clone() })?;
        let space = Self::assemble(reach, anchor.space, keys, db, fresh)?;
        space.reach.spawn(spend_invite(space.clone(), invite.clone(), answer));
        Ok(space)
    }
}

fn require_homes(invite: &Invite) -> Result<()> {
    if !(1..=HOMES_MAX).contains(&invite.homes.len()) {
        return Err(Error::Invalid("the invite names no usable stores; ask for a new one".into()));
    }
    Ok(())
}

/// A join ends with its invite. The inviter's revocation may be done from then on, and nothing tells its
/// thief's answer from its own.
fn require_unexpired(env: &Env, invite: &Invite, slack: Duration) -> Result<()> {
    match env.runtime.wall().saturating_sub(slack).as_secs() > invite.expires {
        true => Err(Error::Invalid(EXPIRED.into())),
        false => Ok(()),
    }
}

/// Whether a copy of this device's disk could still join by an invite that it has begun to use.
pub(super) async fn is_still_usable(reach: &Reach, invite: &Invite) -> Result<bool> {
    let is_current = reach.runtime().wall().as_secs() <= invite.expires;
    Ok(is_current && answers(reach, invite).await?.is_empty())
}

/// Tells of this device's logins, and puts the request to join unless the anchor says that it has been put.
async fn send_request(
    env: &Env,
    reach: &Reach,
    keys: &DeviceKeys,
    mut anchor: Anchor,
) -> Result<Anchor> {
    if let Some(invite) = &anchor.joining {
        if require_unexpired(env, invite, Duration::ZERO).is_err() {
            return Ok(anchor);
        }
        Box::pin(logins::tell(reach, keys, invite, anchor.unsent.is_none())).await?;
    }
    if let (Some(profile), Some(invite)) = (anchor.unsent.take(), &anchor.joining) {
        let (place, request) =
            (invite.request(), request(keys, profile, &anchor, Some(invite.sponsor)));
        let sealed = place.seal(&request, &mut env.runtime.rng());
        let homes = homes_of(invite);
        reach.put_quorum(&Cover::READ_LEASE, &homes, place.name, sealed).await?;
        env.disk.save_anchor(&anchor)?;
    }
    Ok(anchor)
}

async fn answers(reach: &Reach, invite: &Invite) -> Result<Vec<Answer>> {
    let (place, homes) = (invite.answer(), homes_of(invite));
    let open = |bytes| {
        place.open::<Answer>(bytes).ok().filter(|answer| answer.sponsor.id() == invite.sponsor)
    };
    Ok(reach.find(&homes, place.name, Need::Quorum, Traffic::Control, open).await?.values)
}

/// The sponsor's answer to this device, if there is one. It fails if the invite is spent otherwise.
async fn read_answer(reach: &Reach, invite: &Invite, keys: &DeviceKeys) -> Result<Option<Answer>> {
    match answers(reach, invite).await?.into_iter().max_by_key(|answer| answer.welcome.len()) {
        Some(answer) if answer.admitted == keys.id() => Ok(Some(answer)),
        Some(answer) if answer.admitted == invite.sponsor => Err(Error::Invalid(
            "this invite has ended: since it was made, it was cancelled, this device was revoked or let in by another, \
             or the inviter ceased to be an admin; ask for a new one"
                .into(),
        )),
        Some(_) => {
            Err(Error::Invalid(USED.into()))
        }
        None => Ok(None),
    }
}

/// The welcome in an answer, with all of its chain.
async fn read_welcome(
    reach: &Reach,
    invite: &Invite,
    keys: &DeviceKeys,
    answer: &Answer,
) -> Result<Welcome> {
    let signed: Signed<Welcome> = unwrap(keys, invite.answer().name, &answer.welcome)?;
    if signed.verify(invite.space, &answer.sponsor).is_ok() {
        return Ok(signed.unverified()?);
    }
    let signed: Signed<ShortWelcome> = unwrap(keys, invite.answer().name, &answer.welcome)?;
    let ShortWelcome { mut welcome, preface } = signed.open(invite.space, &answer.sponsor)?;
    let (homes, open) = (homes_of(invite), |bytes| preface.open(bytes).ok());
    let found =
        reach.find(&homes, preface.place.name, Need::Quorum, Traffic::Control, open).await?;
    let records = found.values.into_iter().next().ok_or(Error::Waiting(
        "the stores do not show all of the inviter's answer; if that lasts, ask for a new invite",
    ))?;
    welcome.history.records.splice(..0, records);
    Ok(welcome)
}

async fn open_welcome(
    reach: &Reach,
    invite: &Invite,
    keys: &DeviceKeys,
    answer: &Answer,
) -> Result<(Welcome, Proven)> {
    let welcome = read_welcome(reach, invite, keys, answer).await?;
    let chain = Proven::new(invite.space, welcome.history.clone(), None)
        .map_err(|_| FormatError::Forged)?;
    let is_sound = welcome.to == keys.id()
        && chain.roster().is_in(keys.id())
        && welcome.epochs.iter().all(|epoch| chain.began(epoch))
        && welcome.epochs.last().is_some_and(|epoch| chain.vouches_for(epoch));
    if is_sound { Ok((welcome, chain)) } else { Err(FormatError::Forged.into()) }
}

/// The welcome of a sponsor that runs an older program.
fn open_former_welcome(
    invite: &Invite,
    keys: &DeviceKeys,
    answer: &Answer,
) -> Option<former::Welcome> {
    let signed: Signed<former::Welcome> =
        unwrap(keys, invite.answer().name, &answer.welcome).ok()?;
    signed.open(invite.space, &answer.sponsor).ok().filter(|welcome| welcome.to == keys.id())
}

/// Leaves only the fact that the invite is used. The sponsor deletes that when it expires, and
/// all of it if this fails.
async fn spend_invite(space: Space, invite: Invite, answer: Answer) {
    let (place, homes) = (invite.answer(), homes_of(&invite));
    let spent = place.seal(&Answer { welcome: bytes::Bytes::new(), ..answer }, &mut space.rng());
    let _ = space.reach.delete_all(&homes, invite.request().name, Traffic::Control).await;
    let _ = space.reach.put_quorum(&Cover::READ_LEASE, &homes, place.name, spent).await;
    if !logins::held(&space.reach.env, &invite).is_empty() {
        let _ = space.reach.delete_all(&homes, invite.logins().name, Traffic::Control).await;
    }
    // The request's last copy may have landed after its deletion.
    space.clock().sleep(space.reach.lease_length()).await;
    let _ = space.reach.delete_all(&homes, invite.request().name, Traffic::Control).await;
}

fn homes_of(invite: &Invite) -> Vec<StoreId> {
    invite.homes.iter().map(|home| home.id).collect()
}
