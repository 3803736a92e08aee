//! Inviting and admitting devices.

mod people;
mod preface;
mod unused;

use std::{ops::RangeInclusive, time::Duration};

use cranny_format::{
    DeviceId, DeviceTag, Format, Hash, MemberId, Signed, StoreId,
    chain::History,
    code::Invite,
    enrolment::{Answer, Preface, Profile, Request, Role, ShortWelcome, Welcome},
    envelope::wrap,
    keys::{MemberKey, Secret},
};
use cranny_protocol::witness::InviteId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    create::enrolment,
    gate::{Caller, Elsewhere, Gate, Passage},
    logins::ANSWER_SLACK,
};
use crate::{
    DeviceInfo, Error, InviteTerms, Result, Space, Traffic,
    leased::litter::{Litter, When},
    logs::Draft,
    promise::PROMISE,
    reach::{Cover, Need},
    state::{State, Update, authority::Authority, invites::Entrant, member_keys::named_member},
    tables::{self, Key, Table},
    tasks::{Next, concurrently, try_concurrently},
};

/// Someone is probably waiting at a screen for an invite this young, so it is polled often.
const FRESH_SECONDS: u64 = 600;
const POLL_FRESH: Duration = Duration::from_millis(500);
const POLL_STALE: Duration = Duration::from_secs(10);
/// Whoever was handed an invite this young may be starting to join at this very moment.
const JUST_MADE_SECONDS: u64 = 60;
/// How long such a joiner is given to put its request.
const JOINER_HEAD_START: Duration = Duration::from_secs(2);
/// How long a running admin is given to decide on a joiner, beyond S for each of [`ADMISSION_READS`].
const ADMIN_PATIENCE: Duration = Duration::from_secs(6);
/// The admin reads the enrolment and two rounds of ballots, and the sponsor reads the decision.
const ADMISSION_READS: u32 = 4;
/// A joiner whose clock is slow can still collect.
const KEEP_AFTER_EXPIRY_SECONDS: u64 = 7 * 24 * 3600;
/// The least time that an invite's homes are given, if the space has others by now.
const FORMER_HOMES_PATIENCE: Duration = Duration::from_secs(5);
const INVITES_AT_ONCE: usize = 128;
/// Far fewer than a manifest can hold.
pub(super) const REMARKS_AT_ONCE: usize = 512;
/// The most bytes in a device's or a member's name.
const NAME_BYTES_MAX: usize = 256;

/// What one run keeps about admitting devices.
#[derive(Default)]
pub(crate) struct Sponsor {
    /// An invite must not be withdrawn, or used twice, while it is being answered.
    admitting: tokio::sync::Mutex<()>,
    pub(super) beginning_counterfoils: tokio::sync::Mutex<()>,
    /// When this run last asked the admins to let a device in.
    asked_at: Mutex<Option<Duration>>,
    rest: Mutex<Rest>,
    /// Whether the latest joiners had to wait for the news of another space.
    awaits_elsewhere: Mutex<bool>,
}

impl Sponsor {
    pub fn awaits_elsewhere(&self) -> bool {
        *self.awaits_elsewhere.lock()
    }
}

/// Spares a device that has made thousands of invites from reading them whenever anything changes.
#[derive(Default)]
struct Rest {
    /// How many invites this run has made.
    offers: u64,
    /// The wall times at which no invite needs anything.
    span: Option<RangeInclusive<u64>>,
}

/// Whom an invite is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Invitee {
    Anyone,
    Device(DeviceTag),
    Member(MemberId),
    /// One person of an organisation. The device knows which.
    Person,
}

/// An invite that this device made.
#[derive(Clone, Serialize, Deserialize)]
struct Offered {
    invite: Invite,
    role: Role,
    owner: MemberKey,
    /// The one device that may use it, if it was made for one.
    only: Option<DeviceTag>,
    made_at: u64,
    stage: Stage,
}

#[derive(Clone, Serialize, Deserialize)]
enum Stage {
    Open,
    /// The enrolment is in this device's chain.
    Enrolled(Box<Request>),
    Answered,
}

impl Offered {
    fn key(&self) -> Key {
        Table::Invite.key(self.invite.request().name)
    }

    fn kept_until(&self) -> u64 {
        self.invite.expires.saturating_add(KEEP_AFTER_EXPIRY_SECONDS)
    }

    fn is_open(&self, wall: u64) -> bool {
        matches!(self.stage, Stage::Open) && wall <= self.invite.expires
    }

    fn awaits(&self, tag: DeviceTag, wall: u64) -> bool {
        self.only == Some(tag)
            && match self.stage {
                Stage::Open => wall <= self.invite.expires,
                Stage::Enrolled(_) => true,
                Stage::Answered => false,
            }
    }

    /// Whether the chain has admitted the joiner, and every device can find that record.
    fn is_admitted(&self, state: &State) -> bool {
        let Stage::Enrolled(request) = &self.stage else { return false };
        let Authority { own, notes, .. } = &state.authority;
        state.roster.devices.contains_key(&request.identity.id())
            && notes.published >= own.chain.len()
    }

    fn homes(&self) -> Vec<StoreId> {
        self.invite.homes.iter().map(|home| home.id).collect()
    }
}

impl Space {
    /// Makes a single-use invite. [`Self::run`] or [`Self::tend`] asks the admins to admit
    /// whoever uses it first, and answers that device once one has.
    ///
    /// Hand out its code only after [`Self::announce_invite`].
    pub fn invite(&self, terms: InviteTerms) -> Result<Invite> {
        self.offer(terms, Invitee::Anyone)
    }

    /// Makes an invite that only the device with this tag can use, so that revoking that device by
    /// its tag covers whoever used it.
    pub fn invite_device(&self, terms: InviteTerms, tag: DeviceTag) -> Result<Invite> {
        self.offer(terms, Invitee::Device(tag))
    }

    /// Makes an invite whose user becomes a device of this member. Only an admin may.
    pub fn invite_member(&self, terms: InviteTerms, member: MemberId) -> Result<Invite> {
        self.with(|state| state.require_format(Format::Three, "an invite for an existing member"))?;
        let mine = self.with(|state| state.roster.owner(self.me)) == Some(member);
        let invitee = if mine { Invitee::Anyone } else { Invitee::Member(member) };
        self.offer(InviteTerms { mine, ..terms }, invitee)
    }

    /// Whether an invite made for the device with this tag has yet to be answered.
    pub fn awaits(&self, tag: DeviceTag) -> Result<bool> {
        let wall = self.wall();
        // An invite's stage and the roster change together, so both are read under one lock.
        self.with(|state| {
            for offered in self.offered()?.iter().filter(|offered| offered.awaits(tag, wall)) {
                if !self.is_withdrawn(state, offered)? {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    /// Ends the invites made for the device with this tag, unless it has used them.
    #[boxed]
    pub async fn withdraw_invites(&self, tag: DeviceTag) -> Result<()> {
        let wall = self.wall();
        self.close_invites(tag, |offered| offered.only == Some(tag) && offered.is_open(wall))
    }

    /// Ends every way in that the device with this tag has begun: it can use none of the invites that
    /// this one has made so far, and its entries that wait for an admin are revoked. Returns those.
    pub fn shut_out(&self, tag: DeviceTag) -> Result<Vec<DeviceId>> {
        self.close_invites(tag, |offered| offered.only.is_none_or(|only| only == tag))?;
        let waiting = self.waiting()?.into_iter().filter(|it| it.profile.tag == tag);
        let mut waiting = Vec::from_iter(waiting.map(|it| it.id));
        waiting.retain(|id| self.check_revocable(*id).is_ok());
        self.revoke(&waiting, Some(0))?;
        Ok(waiting)
    }

    fn close_invites(&self, tag: DeviceTag, those: impl Fn(&Offered) -> bool) -> Result<()> {
        let mut invites = self.offered()?;
        invites.retain(|offered| !matches!(offered.stage, Stage::Answered) && those(offered));
        self.update(|_, update| {
            for Offered { invite, .. } in &invites {
                let mut gate = Gate::load(&*self.db, invite)?;
                if gate.closed_to.insert(tag) {
                    update.tx.put(Gate::key(invite), &gate);
                }
            }
            Ok(())
        })
    }

    /// Whether an invite can let nobody in, whoever asks.
    fn is_withdrawn(&self, state: &State, offered: &Offered) -> Result<bool> {
        let entry = match &offered.stage {
            Stage::Enrolled(request) => Some(request.identity.id()),
            _ => None,
        };
        self.is_closed(state, offered, entry, offered.only)
    }

    /// Whether this space has closed an invite to a joiner, as far as that one is known.
    fn is_closed(
        &self,
        state: &State,
        offered: &Offered,
        joiner: Option<DeviceId>,
        tag: Option<DeviceTag>,
    ) -> Result<bool> {
        let member = Entrant::Member(state.member_given(&*self.db, &offered.owner)?);
        let entrants = tag.map(Entrant::Device).into_iter().chain([member]);
        if state.is_invite_closed((self.me, InviteId::of(&offered.invite)), joiner, entrants) {
            return Ok(true);
        }
        let Some(tag) = tag else { return Ok(false) };
        Ok(Gate::load(&*self.db, &offered.invite)?.is_closed(state, tag, joiner))
    }

    fn offer(&self, terms: InviteTerms, invitee: Invitee) -> Result<Invite> {
        let only = if let Invitee::Device(tag) = invitee { Some(tag) } else { None };
        self.with(State::check_upgraded)?;
        let mut rng = self.rng();
        let elsewhere = self.reach.env.other_spaces.as_ref().map(|it| it.known_revoked());
        let invite = self.update(|state, update| {
            let role = state.role(self.me);
            if terms.role > role {
                return Err(Error::Forbidden(
                    "a device cannot invite with more rights than its own",
                ));
            }
            if !terms.mine && role != Role::Admin {
                return Err(Error::Forbidden("only an admin can invite another person"));
            }
            let (top, secret) = (&state.standing.top, Secret::random(&mut rng));
            let invite = Invite {
                space: self.space,
                secret: if invitee == Invitee::Person { Invite::personal(&secret) } else { secret },
                sponsor: self.me,
                homes: state.home_specs(),
                lease: top.settings.lease,
                expires: update.wall.saturating_add(terms.valid_for.as_secs()),
            };
            let owner = if terms.mine {
                state.local.member_key.clone()
            } else {
                MemberKey(Secret::random(&mut rng))
            };
            if let Invitee::Member(member) = invitee {
                update.tx.put(named_member(&owner), &member);
            }
            let offered = Offered {
                invite: invite.clone(),
                role: terms.role,
                owner,
                only,
                made_at: update.wall,
                stage: Stage::Open,
            };
            self.set_earlier_invites_apart(state, update)?;
            update.tx.put(offered.key(), &offered);
            update
                .tx
                .put(Gate::key(&invite), &Gate::new(state, only, elsewhere.unwrap_or_default()));
            Ok(invite)
        })?;
        let mut rest = self.sponsor.rest.lock();
        *rest = Rest { offers: rest.offers + 1, span: None };
        self.reach.wake_duties();
        Ok(invite)
    }

    /// Admits every device that asked before this call, however stale the stores are, and any that
    /// is just starting to use a new invite. It returns as soon as no invite is open.
    ///
    /// This is for a device that is about to go offline, and would leave them waiting.
    #[boxed]
    pub async fn admit_waiting(&self) -> Result<()> {
        let (began, wall) = (self.now(), self.wall());
        let open = || self.offered().map(|all| all.into_iter().filter(|one| one.is_open(wall)));
        let just_made = |offered: Offered| {
            offered.only.is_none() && wall.saturating_sub(offered.made_at) < JUST_MADE_SECONDS
        };
        let head_start = if open()?.any(just_made) { JOINER_HEAD_START } else { Duration::ZERO };
        let last_look = began + head_start + self.staleness();
        while open()?.next().is_some() {
            let is_last = self.now() >= last_look;
            self.admit_joiners().await?;
            if is_last || open()?.next().is_none() {
                break;
            }
            self.clock().sleep(POLL_FRESH.min(last_look.saturating_sub(self.now()))).await;
        }
        Ok(())
    }

    /// Takes joins as far as they can go at the end of a pass, whose reading may have shown a joiner
    /// to an admin, or an admin's decision to a sponsor.
    ///
    /// A sponsor that has only just asked the admins stays for as long as a running one would take.
    #[boxed]
    pub async fn see_joiners_in(&self) -> Result<()> {
        let any = |holds: &dyn Fn(&Offered) -> bool| Ok(self.offered()?.iter().any(holds));
        let asked_at = self.sponsor.asked_at.lock().take();
        if let Some(asked_at) = asked_at.filter(|_| !self.is_resident()) {
            let patience = ADMIN_PATIENCE + ADMISSION_READS * self.staleness();
            let left = (asked_at + patience).saturating_sub(self.now());
            let waits = || any(&|offered| matches!(offered.stage, Stage::Enrolled(_)));
            // What is not finished here is owed below, or by the next pass.
            self.clock().timeout(left, self.work_while(waits)).await;
        }
        let decides = self.with(|it| it.is_acting_admin() && !it.admissions_due().is_empty());
        match decides || any(&|offered| self.with(|state| offered.is_admitted(state)))? {
            true => self.tend().await,
            false => Ok(()),
        }
    }

    /// The devices that have asked to join, and that no admin has let in yet.
    pub fn joiners(&self) -> Result<Vec<Profile>> {
        Ok(self.waiting()?.into_iter().filter(|it| !it.revoked).map(|it| it.profile).collect())
    }

    /// The entries that wait for an admin. [`Self::revoke`] takes their ids too.
    pub fn waiting(&self) -> Result<Vec<DeviceInfo>> {
        self.with(|state| state.waiting(&*self.db))
    }

    /// Looks once for requests, enrols their devices, and answers those whose enrolment is saved.
    #[boxed]
    pub(crate) async fn admit_joiners(&self) -> Result<Next> {
        // An invite from format 1 waits, since an answer with no chain would only spend it.
        if self.with(State::awaits_upgrade) {
            return Ok(Next::Idle);
        }
        // It stays due, and joiners need not wait for it.
        self.begin_counterfoils().await.or_else(Error::unless_transient)?;
        let _alone = self.sponsor.admitting.lock().await;
        let wall = self.wall();
        let Some(mut open) = self.offered_unless_at_rest(wall)? else {
            *self.sponsor.awaits_elsewhere.lock() = false;
            return Ok(Next::Idle);
        };
        self.forget_expired(&open, wall)?;
        open.retain(|offered| offered.is_open(wall));
        let youngest = open.iter().map(|offered| wall.saturating_sub(offered.made_at)).min();
        let mut withdrawn = Vec::new();
        for offered in std::mem::take(&mut open) {
            let is_withdrawn = self.with(|state| self.is_withdrawn(state, &offered))?;
            if is_withdrawn { &mut withdrawn } else { &mut open }.push(offered);
        }
        try_concurrently(INVITES_AT_ONCE, withdrawn.into_iter().map(|it| self.refuse(it))).await?;
        self.announce_earlier_invites(&open).await?;
        let reads = open.into_iter().map(|offered| self.read_request(offered));
        let requests: Vec<_> =
            try_concurrently(INVITES_AT_ONCE, reads).await?.into_iter().flatten().collect();
        for batch in self.pass_gate(requests).await?.chunks(4 * INVITES_AT_ONCE) {
            self.enrol(batch).await?;
        }
        let is_held = self.answer_enrolled().await?;
        let Some(age) = youngest.or(is_held.then_some(0)) else { return Ok(Next::Idle) };
        Ok(Next::After(if age < FRESH_SECONDS { POLL_FRESH } else { POLL_STALE }))
    }

    fn offered(&self) -> Result<Vec<Offered>> {
        tables::values(&self.db, Table::Invite.key(())).collect()
    }

    /// Every invite, unless none can be used, answered or forgotten now.
    fn offered_unless_at_rest(&self, wall: u64) -> Result<Option<Vec<Offered>>> {
        let offers = match &*self.sponsor.rest.lock() {
            Rest { span: Some(span), .. } if span.contains(&wall) => return Ok(None),
            rest => rest.offers,
        };
        let (all, mut rest) = (self.offered()?, self.sponsor.rest.lock());
        let is_due = |it: &Offered| it.is_open(wall) || matches!(it.stage, Stage::Enrolled(_));
        let until = all.iter().map(Offered::kept_until).min().unwrap_or(u64::MAX);
        rest.span = (rest.offers == offers && !all.iter().any(is_due)).then_some(wall..=until);
        Ok(Some(all))
    }

    fn forget_expired(&self, invites: &[Offered], wall: u64) -> Result<()> {
        let expired = |offered: &&Offered| wall > offered.kept_until();
        self.update(|_, update| {
            for offered in invites.iter().filter(expired) {
                update.tx.remove(offered.key());
                update.tx.remove(Gate::key(&offered.invite));
                let invite = &offered.invite;
                for place in [invite.request(), invite.logins(), invite.answer()] {
                    Litter { name: place.name, stores: offered.homes(), when: When::Saved(0) }
                        .record(update);
                }
            }
            Ok(())
        })
    }

    /// A request that would make readers refuse this device's manifest counts as absent.
    async fn read_request(&self, offered: Offered) -> Result<Option<(Offered, Request)>> {
        let place = offered.invite.request();
        let sound = |request: &Request| {
            request.consent.admits(self.space, &request.identity, self.me)
                && offered.only.is_none_or(|tag| tag == request.profile.tag)
                && request.ticket.is_valid()
                && request.profile.device.len().max(request.profile.member.len()) <= NAME_BYTES_MAX
                && wrap(&request.wrap_key, place.name, &(), &mut self.rng()).is_ok()
        };
        let open = |bytes| place.open(bytes).ok().filter(sound);
        let homes = offered.homes();
        let found = self.reach.find(&homes, place.name, Need::Quorum, Traffic::Control, open);
        let Some(found) = self.on_homes_of(&offered, found).await? else { return Ok(None) };
        Ok(found.values.into_iter().next().map(|request| (offered, request)))
    }

    fn passage(
        &self,
        state: &State,
        (offered, request): &(Offered, Request),
        elsewhere: Option<&Elsewhere>,
    ) -> Result<Passage> {
        if self.is_closed(state, offered, Some(request.identity.id()), Some(request.profile.tag))? {
            return Ok(Passage::Refused);
        }
        let caller = Caller { request, owner: &offered.owner, is_expected: offered.only.is_some() };
        Ok(Gate::load(&*self.db, &offered.invite)?.judge(state, &caller, elsewhere))
    }

    /// Returns the joiners that may go on now, and refuses those that never may.
    async fn pass_gate(&self, all: Vec<(Offered, Request)>) -> Result<Vec<(Offered, Request)>> {
        if all.is_empty() {
            return Ok(all);
        }
        let elsewhere = async {
            Ok(match &self.reach.env.other_spaces {
                Some(others) => others.consult().await,
                None => Some(Elsewhere::default()),
            })
        };
        self.catch_up_once().await?;
        let ((), elsewhere) = tokio::try_join!(biased; self.hear_objections(&all), elsewhere)?;
        let waits =
            |it: &Elsewhere| all.iter().any(|(offered, _)| it.holds_up(offered.only.is_some()));
        let is_held = elsewhere.as_ref().is_some_and(waits);
        let passed = self.sort_out(all, elsewhere.as_ref(), Passage::Open).await?;
        *self.sponsor.awaits_elsewhere.lock() = is_held;
        // The gate may shut meanwhile, and a joiner may turn out to be a member who is barred.
        self.sort_out(self.introduce(passed).await?, elsewhere.as_ref(), Passage::Open).await
    }

    /// Reads whatever had closed an invite before this call. A run may have been suspended since it last
    /// read the news, and this disk may be a backup.
    #[boxed]
    async fn hear_objections(&self, joiners: &[(Offered, Request)]) -> Result<()> {
        let visible = self.now() + self.staleness();
        self.settle().await?;
        // Nobody else can name an invite that the log does not tell of.
        let may_object = |state: &State| {
            let told = state.invites_told();
            joiners.iter().any(|(it, _)| told.contains(&InviteId::of(&it.invite)))
                && state.active().any(|id| id != self.me)
        };
        if !self.with(may_object) {
            return Ok(());
        }
        self.clock().sleep_until(visible).await;
        let follows_news = self.reader.covered().is_some_and(|it| self.now() < it + PROMISE);
        if !(follows_news && self.with(State::is_large)) {
            return self.catch_up().await;
        }
        // In a crowd, it is enough to read those who may cancel this device's invites.
        let logs = |state: &State| {
            let is_sibling = |id| state.roster.owner(id) == state.roster.owner(self.me);
            state.logs_of(
                state.active().filter(|id| state.role(*id) == Role::Admin || is_sibling(*id)),
            )
        };
        self.leases.look_afresh().await?;
        self.scan(self.with(logs), Need::Quorum).await.map(drop)
    }

    /// Takes a step on an invite's homes. Where those are not the space's, they may be out while it is well.
    /// The step then gives `None`, and holds nothing else up.
    async fn on_homes_of<T>(
        &self,
        offered: &Offered,
        step: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        if offered.homes() == self.top().stratum.homes {
            return step.await.map(Some);
        }
        let patience = FORMER_HOMES_PATIENCE.max(2 * self.reach.lease_length());
        self.clock().timeout(patience, step).await.transpose().or_else(Error::unless_transient)
    }

    /// Refuses whom the gate refuses, and returns those of whom it says `wanted`.
    async fn sort_out(
        &self,
        all: Vec<(Offered, Request)>,
        elsewhere: Option<&Elsewhere>,
        wanted: Passage,
    ) -> Result<Vec<(Offered, Request)>> {
        let (mut kept, mut refused) = (Vec::new(), Vec::new());
        for joiner in all {
            match self.with(|state| self.passage(state, &joiner, elsewhere))? {
                Passage::Refused => refused.push(self.refuse(joiner.0)),
                passage => kept.extend((passage == wanted).then_some(joiner)),
            }
        }
        try_concurrently(INVITES_AT_ONCE, refused).await?;
        Ok(kept)
    }

    /// Spends an invite on nobody, which an answer that admits the sponsor itself tells the joiner.
    /// If its papers are out already, the admins are told too.
    async fn refuse(&self, offered: Offered) -> Result<()> {
        if let Stage::Enrolled(request) = &offered.stage {
            let id = request.identity.id();
            // One that has written was answered, and this disk is a backup that has forgotten it.
            self.catch_up_once().await?;
            let waits = self.with(|state| {
                !state.standing.revoked.contains(&id) && state.chains.get(id).head.sequence == 0
            });
            if waits && self.check_revocable(id).is_ok() {
                self.revoke(&[id], Some(0))?;
            }
        }
        let (place, sponsor) = (offered.invite.answer(), self.keys.identity());
        let answer = Answer { sponsor, admitted: self.me, welcome: bytes::Bytes::new() };
        let sealed = place.seal(&answer, &mut self.rng());
        let (cover, homes) = (Cover::READ_LEASE, offered.homes());
        let put = self.reach.put_quorum(&cover, &homes, place.name, sealed);
        if self.on_homes_of(&offered, put).await?.is_none() {
            return Ok(());
        }
        let spent = self.with(|state| state.spending([(&offered, None)]));
        if !spent.is_empty() {
            self.publish(spent).await?;
        }
        self.update(|_, update| {
            update.tx.put(offered.key(), &Offered { stage: Stage::Answered, ..offered });
            Ok(())
        })
    }

    async fn enrol(&self, requests: &[(Offered, Request)]) -> Result<()> {
        self.hold_clean_epoch().await?;
        let draft = |state: &State| {
            state.check_writable()?;
            let (mut rng, role) = (self.rng(), state.role(self.me));
            // The gate may have shut since. Such a request is refused at the next look.
            for joiner in requests {
                if self.passage(state, joiner, Some(&Elsewhere::default()))? != Passage::Open {
                    return Err(Error::Waiting("a joiner's invite has just ended"));
                }
            }
            let mut facts = Vec::new();
            for (offered, request) in requests {
                let entry = enrolment(
                    request.clone(),
                    offered.role.min(role),
                    &offered.owner,
                    &state.standing.top,
                    &mut rng,
                );
                facts.extend(state.enrolling(&*self.db, entry?, &offered.owner)?);
            }
            let spent =
                state.spending(requests.iter().map(|(it, by)| (it, Some(by.identity.id()))));
            Ok(Draft::from([facts, spent].concat()))
        };
        let spend = |_: &mut State, update: &mut Update| {
            for (offered, request) in requests {
                update.tx.put(
                    offered.key(),
                    &Offered {
                        stage: Stage::Enrolled(Box::new(request.clone())),
                        ..offered.clone()
                    },
                );
            }
            Ok(())
        };
        self.publish_with(draft, spend).await?;
        *self.sponsor.asked_at.lock() = Some(self.now());
        Ok(())
    }

    /// Hands over the keys. The enrolment is saved first, so that no closing can miss the joiner.
    ///
    /// Returns whether the gate holds back a joiner that the admins have let in.
    async fn answer_enrolled(&self) -> Result<bool> {
        let with_request = |offered: Offered| match offered.stage.clone() {
            Stage::Enrolled(request) => Some((offered, *request)),
            _ => None,
        };
        let enrolled = Vec::from_iter(self.offered()?.into_iter().filter_map(with_request));
        // Until the other spaces are consulted, the gate lets nobody through.
        let mut enrolled = self.sort_out(enrolled, None, Passage::Later).await?;
        if enrolled.is_empty() {
            return Ok(false);
        }
        self.flush().await?;
        let waits = || self.with(|state| enrolled.iter().any(|(it, _)| !it.is_admitted(state)));
        while waits() && self.owes_decision() {
            let before = self.with(State::chain_progress);
            self.advance_chain(None).await?;
            // It may have waited for nothing, and what it lacks takes another task.
            if self.with(State::chain_progress) == before {
                self.clock().sleep(POLL_FRESH).await;
            }
        }
        self.flush().await?;
        self.hold_clean_epoch().await?;
        self.with(|state| enrolled.retain(|(it, _)| it.is_admitted(state)));
        let (admitted, looked_at) = (enrolled.len(), self.now());
        let notes = enrolled.into_iter().map(async |(offered, request)| {
            let noted = self.note_joiners_logins(&offered.invite, request.identity.id());
            Ok(self.on_homes_of(&offered, noted).await?.map(|()| (offered, request)))
        });
        let enrolled =
            try_concurrently(INVITES_AT_ONCE, notes).await?.into_iter().flatten().collect();
        self.save_notes().await?;
        let mut enrolled = self.pass_gate(enrolled).await?;
        let is_held = enrolled.len() < admitted;
        let preface = self.put_preface(&enrolled).await?;
        self.with(|state| enrolled.retain(|_| state.standing.is_clean()));
        let answers = concurrently(
            INVITES_AT_ONCE,
            enrolled.into_iter().map(|(it, _)| self.answer(it, preface.as_ref(), looked_at)),
        )
        .await;
        self.update(|_, update| {
            answers.iter().flatten().for_each(|offered| update.tx.put(offered.key(), offered));
            Ok(())
        })?;
        answers.into_iter().try_for_each(|answer| answer.map(drop)).map(|()| is_held)
    }

    async fn answer(
        &self,
        mut offered: Offered,
        preface: Option<&(Preface, Hash)>,
        looked_at: Duration,
    ) -> Result<Offered> {
        let Stage::Enrolled(request) = std::mem::replace(&mut offered.stage, Stage::Answered)
        else {
            return Ok(offered);
        };
        let to = request.identity.id();
        let welcome = self.with(|state| {
            let admitted =
                state.roster.devices.contains_key(&to) && !state.standing.revoked.contains(&to);
            // The chain proves no terms of a side that a reset has ended. The reset describes those.
            let proven = state.open_records().filter(|it| state.authority.own.chain.began(it));
            let chain = &state.authority.own.chain;
            // A reset may have ended the preface's side of a fork.
            let preface =
                preface.and_then(|(it, last)| Some((it, chain.chain().length_at(*last)?)));
            let History { founding, records, signers } = chain.history();
            let records = records[preface.map_or(0, |(_, length)| length)..].to_vec();
            let welcome = Welcome {
                to,
                epochs: proven.map(|epoch| (**epoch).clone()).collect(),
                history: History { founding: founding.clone(), records, signers: signers.clone() },
                member_key: offered.owner.clone(),
                warden: state.local.warden.clone().filter(|_| state.role(to) == Role::Admin),
                seen: state.chains.vector(),
            };
            admitted.then(|| (welcome, preface.map(|(preface, _)| preface.clone())))
        });
        if let Some((welcome, preface)) = welcome {
            let (place, mut rng) = (offered.invite.answer(), self.rng());
            let (key, space, keys) = (&request.wrap_key, self.space, &self.keys);
            let welcome = match preface {
                Some(preface) => {
                    let signed = Signed::new(&ShortWelcome { welcome, preface }, space, keys);
                    wrap(key, place.name, &signed, &mut rng)?
                }
                None => wrap(key, place.name, &Signed::new(&welcome, space, keys), &mut rng)?,
            };
            let sealed = place
                .seal(&Answer { sponsor: self.keys.identity(), admitted: to, welcome }, &mut rng);
            self.reach
                .put_quorum(&self.cover_grants(to).await?, &offered.homes(), place.name, sealed)
                .await?;
            // The joiner may have told of another login meanwhile, and gone off when it found no answer.
            if self.now() > looked_at + ANSWER_SLACK {
                self.note_joiners_logins(&offered.invite, to).await?;
                self.save_notes().await?;
            }
        }
        Ok(offered)
    }
}
