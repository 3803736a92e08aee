//! The one gate that a joiner passes, before it is enrolled and again before it gets the keys.
//!
//! An invite ends with any revocation of its user that its maker did not know of when it made it.

use std::collections::BTreeSet;

use async_trait::async_trait;
use cranny_format::{
    DeviceId, DeviceTag, MemberId, SpaceId,
    code::Invite,
    enrolment::{Request, Role},
    keys::MemberKey,
};
use serde::{Deserialize, Serialize};

use crate::{
    Db, Result,
    state::State,
    tables::{self, Key, Table},
};

/// What a device and its other spaces say of those who would join this one, or must leave it.
#[async_trait]
pub trait OtherSpaces: Send + Sync {
    /// The entries that they have revoked, as far as is known without a request.
    fn known_revoked(&self) -> BTreeSet<RevokedEntry>;

    /// The URL and shared credential of each store of theirs, as far as is known without a request.
    fn logins(&self) -> BTreeSet<(String, String)>;

    /// Whether the device remembers a revocation that this space has yet to take over. It must not call the space.
    fn has_requests(&self) -> bool;

    /// The entries of this space that those stand for, as far as is known without a request.
    fn remembered_leavers(&self) -> BTreeSet<DeviceId>;

    /// Reads their news, within a bounded time. `None` says that nobody may be let in for now.
    async fn consult(&self) -> Option<Elsewhere>;

    /// Says what this space's organisation makes of each joiner, within a bounded time. It has been told of
    /// those who may go on. Without an organisation, that is all of them, at once.
    async fn introduce(&self, joiners: &[Joiner]) -> Vec<Introduction>;
}

/// A device at the gate.
#[derive(Clone, Debug)]
pub struct Joiner {
    /// The entry that it asks for.
    pub id: DeviceId,
    /// The device.
    pub tag: DeviceTag,
    /// What it came with.
    pub invite: Invite,
}

/// What [`OtherSpaces::introduce`] says of one joiner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Introduction {
    /// It may go on, as a device of this member if there is one.
    Made(Option<MemberId>),
    /// Not yet.
    Later,
    /// The invite is for somebody else.
    Refused,
}

/// One revocation in another space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevokedEntry {
    /// The device.
    pub tag: DeviceTag,
    /// The space.
    pub space: SpaceId,
    /// Its entry there. While that space is not open, this is not known, and stands for any.
    pub id: Option<DeviceId>,
}

impl RevokedEntry {
    fn may_be(&self, other: &Self) -> bool {
        (self.tag, self.space) == (other.tag, other.space)
            && self.id.zip(other.id).is_none_or(|(one, other)| one == other)
    }
}

/// What [`OtherSpaces::consult`] finds.
#[derive(Clone, Debug, Default)]
pub struct Elsewhere {
    /// The entries of devices that some other space has put out. That ends invites made for them.
    pub revoked: BTreeSet<RevokedEntry>,
    /// Those of them that another device revoked, which may have meant every space. That ends any
    /// invite. This device's user says which spaces they mean, by [`crate::Space::shut_out`].
    pub revoked_by_others: BTreeSet<RevokedEntry>,
    /// The devices that are still paired with this one, if that is known. Invites made for others have ended.
    pub paired: Option<BTreeSet<DeviceTag>>,
    /// Whether some space could not be read. It may have revoked a paired device, which waits for that.
    pub has_unread: bool,
    /// Whether such a space is only out of reach, or too far behind, for now. Every joiner waits for that.
    pub is_overdue: bool,
}

impl Elsewhere {
    /// Whether a joiner waits for an unread space. It `is_expected` if the invite was made for that very device.
    pub(super) fn holds_up(&self, is_expected: bool) -> bool {
        if is_expected { self.has_unread } else { self.is_overdue }
    }
}

/// What was known when an invite was made, and whom it has been closed to since.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Gate {
    revoked: BTreeSet<DeviceId>,
    revoked_elsewhere: BTreeSet<RevokedEntry>,
    /// For an invite that is meant for one device, the entries which that device had.
    entries: Option<BTreeSet<DeviceId>>,
    pub closed_to: BTreeSet<DeviceTag>,
}

/// What becomes of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Passage {
    Open,
    Later,
    Refused,
}

/// A request, with the terms of its invite.
pub(super) struct Caller<'a> {
    pub request: &'a Request,
    pub owner: &'a MemberKey,
    /// Whether the invite was made for this very device.
    pub is_expected: bool,
}

impl Gate {
    pub fn new(state: &State, only: Option<DeviceTag>, elsewhere: BTreeSet<RevokedEntry>) -> Self {
        let revoked = state.standing.revoked.iter().chain(state.local.intents.keys());
        Self {
            revoked: revoked.copied().chain(state.unwelcome().into_keys()).collect(),
            revoked_elsewhere: elsewhere,
            entries: only.map(|tag| state.roster.with_tag(tag).collect()),
            closed_to: BTreeSet::new(),
        }
    }

    pub fn key(invite: &Invite) -> Key {
        Table::Gate.key(invite.request().name)
    }

    /// An invite of an older program's has none, and is taken to be older than every revocation.
    pub fn load(db: &dyn Db, invite: &Invite) -> Result<Self> {
        Ok(tables::get(db, &Self::key(invite))?.unwrap_or_default())
    }

    /// Whether this space has closed the invite to a device, which may have used it for an entry.
    pub fn is_closed(&self, state: &State, tag: DeviceTag, entry: Option<DeviceId>) -> bool {
        let entries = BTreeSet::from_iter(state.roster.with_tag(tag));
        let is_out = |id: &&DeviceId| {
            state.standing.revoked.contains(id) || state.local.intents.contains_key(id)
        };
        // It has come in by another invite since, and may have left on purpose.
        let has_used_it = entry.is_some_and(|id| entries.contains(&id));
        let is_spent = |before: &BTreeSet<_>| !has_used_it && !entries.is_subset(before);
        self.closed_to.contains(&tag)
            || entries.iter().filter(is_out).any(|id| !self.revoked.contains(id))
            || self.entries.as_ref().is_some_and(is_spent)
    }

    /// What becomes of a request by a device that the invite is not closed to.
    pub fn judge(&self, state: &State, caller: &Caller, elsewhere: Option<&Elsewhere>) -> Passage {
        let (id, tag) = (caller.request.identity.id(), caller.request.profile.tag);
        let entries = BTreeSet::from_iter(state.roster.with_tag(tag));
        let is_asked_out = |id: &DeviceId| state.local.intents.contains_key(id);
        let is_news = |it: &RevokedEntry| {
            it.tag == tag && !self.revoked_elsewhere.iter().any(|known| known.may_be(it))
        };
        let is_out_elsewhere = elsewhere.is_some_and(|it| match caller.is_expected {
            true => {
                it.revoked.iter().any(is_news)
                    || it.paired.as_ref().is_some_and(|paired| !paired.contains(&tag))
            }
            false => it.revoked_by_others.iter().any(is_news),
        });
        let is_entitled = state.role(state.me) == Role::Admin
            || *caller.owner == state.local.member_key
            || state.authority.roster().is_in(id);
        if is_out_elsewhere || !is_entitled {
            return Passage::Refused;
        }
        let is_sure = elsewhere.is_some_and(|it| !it.holds_up(caller.is_expected));
        // The admins tell by a joiner's epoch that it came after its device's revocation.
        let (excluded, unwelcome) = (&state.standing.top.stratum.excluded, state.unwelcome());
        let is_leaving =
            |id| (is_asked_out(id) || unwelcome.contains_key(id)) && !excluded.contains(id);
        if is_sure && !entries.iter().any(is_leaving) { Passage::Open } else { Passage::Later }
    }
}
