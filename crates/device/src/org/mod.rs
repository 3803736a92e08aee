//! This device in an organisation. [`cranny_org`] has the records and the mail, and this joins them to spaces.
//!
//! | module | job |
//! |---|---|
//! | `roster` | attaching a space, and who wears which badge there |
//! | `report` | telling the operator |
//! | `gate` | telling him of a joiner first, and personal invites |
//! | `orders` | an admin's heeding of orders |
//! | `office` | being the operator |

mod gate;
mod office;
mod orders;
mod report;
mod roster;

use std::{collections::BTreeMap, time::Duration};

use cranny_format::{Hash, keys::Secret};
use cranny_org::{Code, Enrolment, Member, PersonId, World};
use futures::{
    FutureExt,
    future::{RemoteHandle, join_all},
};
use parking_lot::Mutex;

use self::report::Occasion;
pub(crate) use self::report::Reporter;
pub use self::{
    office::{Desk, Pursuit, Rekeyed},
    orders::{HeldOrder, Hold},
    roster::Attachment,
};
use crate::{Device, Error, Result, Session, SlotId};

/// How often a running admin reads its inbox, and any device looks at what it would report.
const ROUND: Duration = Duration::from_secs(24);
/// The same look, while an order is under way.
const BUSY_ROUND: Duration = Duration::from_millis(500);

/// What one opening of a space keeps about organisations.
#[derive(Default)]
pub(crate) struct InSpace {
    /// What each badge has turned out to prove.
    badges: Mutex<BTreeMap<Hash, Option<PersonId>>>,
    /// Held while one of this module's notes changes.
    noting: Mutex<()>,
    office: tokio::sync::Mutex<Option<office::Opened>>,
}

/// What a running device does in a space. Each may wait for long, so none waits for another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Take,
    Confirm,
    Wear,
}

impl Device {
    /// What it keeps of its organisation.
    pub fn enrolment(&self) -> Result<Option<Enrolment>> {
        self.home().read(|file| file.enrolment.as_deref().cloned())
    }

    /// The same, checked. A device that has become a new one since draws new keys.
    pub fn member(&self) -> Result<Option<Member>> {
        let (Some(mut enrolment), tag) = (self.enrolment()?, self.profile()?.tag) else {
            return Ok(None);
        };
        if enrolment.tag != tag {
            enrolment = Enrolment { secret: Secret::random(&mut self.rng()), tag, ..enrolment };
            self.home().update(|file| file.enrolment = Some(enrolment.clone().into()))?;
        }
        Ok(Some(Member::new(enrolment, &self.world())?))
    }

    /// Takes its owner's code. [`Self::announce_enrolment`] tells the operator.
    pub fn enrol(&self, code: Code) -> Result<Member> {
        let (secret, tag) = (Secret::random(&mut self.rng()), self.profile()?.tag);
        let new = Member::new(Enrolment { code, secret, tag }, &self.world())?;
        match self.member()? {
            Some(old) if old.badge.person == new.badge.person => return Ok(old),
            Some(old)
                if self.slots()?.iter().any(|it| it.anchor().is_some())
                    && (old.org(), &old.badge.name) != (new.org(), &new.badge.name) =>
            {
                let name = old.badge.name;
                return Err(Error::Invalid(format!(
                    "this device is enrolled already, as {name:?}"
                )));
            }
            _ => {}
        }
        self.home().update(|file| file.enrolment = Some(new.enrolment.clone().into()))?;
        Ok(new)
    }

    /// Returns once the operator's next sweep must find this device.
    #[boxed]
    pub async fn announce_enrolment(&self) -> Result<()> {
        let name = self.profile()?.device;
        let member = self.follow_charter().await?;
        // Another of its owner's devices may be rewriting the hello.
        while !member.say_hello(&name).await? {
            member.mail.settle().await;
        }
        self.tend_org().await
    }

    /// Returns once the operator's next sweep must find this device in a space.
    #[boxed]
    pub async fn report_entry(&self, session: &Session) -> Result<()> {
        // The report would leave out a space that is not read yet.
        if !session.space.is_caught_up() {
            return Err(cranny_engine::Error::Waiting("the news is not read yet").into());
        }
        self.report(Occasion::Command).await
    }

    /// Does once what a running device does for its organisation, in the spaces that are open.
    #[boxed]
    pub async fn tend_org(&self) -> Result<()> {
        if self.enrolment()?.is_none() {
            return Ok(());
        }
        let read = async {
            self.follow_charter().await?;
            self.read_inbox(None).await
        }
        .await;
        let tended = join_all(self.open_sessions().into_iter().map(async |session| {
            if self.take_orders(&session).await? {
                session.space.tend().await?;
            }
            self.confirm_orders(&session).await?;
            self.wear_badge(&session).await
        }));
        let tended: Result<()> = tended.await.into_iter().collect();
        self.report(Occasion::Command).await.and(read).and(tended)
    }

    /// Does a member's and an operator's duties, for as long as this is awaited. What fails is tried again.
    pub(crate) async fn keep_org(self) {
        let _running = self.reporter().running();
        futures::join!(self.keep_membership(), self.keep_office());
    }

    async fn keep_membership(&self) {
        let runtime = &self.options().runtime;
        let mut chores = BTreeMap::<(SlotId, Chore), RemoteHandle<()>>::new();
        // By then most spaces have opened.
        let (mut turn, mut next_round, mut is_busy) = (0, runtime.now() + ROUND / 10, false);
        loop {
            let rest = next_round.saturating_sub(runtime.now());
            runtime.sleep(if is_busy { rest.min(BUSY_ROUND) } else { rest }).await;
            let is_round = runtime.now() >= next_round;
            if is_round {
                (turn, next_round) = (turn + 1, runtime.now() + ROUND);
            }
            if !self.enrolment().is_ok_and(|it| it.is_some()) {
                (chores, is_busy) = (BTreeMap::new(), false);
                continue;
            }
            if is_round {
                runtime.timeout(ROUND, self.read_inbox(Some(turn))).await;
            }
            chores.retain(|_, task| task.now_or_never().is_none());
            for session in self.open_sessions() {
                let due = [Chore::Take, Chore::Confirm]
                    .into_iter()
                    .chain(is_round.then_some(Chore::Wear));
                for chore in due {
                    let start = || self.spawn(self.clone().do_chore(session.clone(), chore));
                    chores.entry((session.slot, chore)).or_insert_with(start);
                }
            }
            let reported = runtime.timeout(ROUND, self.report(Occasion::Routine)).await;
            is_busy = matches!(reported, Some(Ok(()))) && self.reporter().is_working();
        }
    }

    async fn do_chore(self, session: Session, chore: Chore) {
        let done = match chore {
            Chore::Take => self.take_orders(&session).await.map(drop),
            Chore::Confirm => self.confirm_orders(&session).await,
            Chore::Wear => self.wear_badge(&session).await,
        };
        drop(session);
        if done.is_err() {
            self.options().runtime.sleep(ROUND / 4).await;
        }
    }

    /// Takes up the latest charter that the stores show.
    #[boxed]
    async fn follow_charter(&self) -> Result<Member> {
        loop {
            let member = self.member()?.ok_or_else(not_enrolled)?;
            let Some(papers) = member.later_papers().await? else { return Ok(member) };
            self.home().update(|file| {
                let unchanged = file.enrolment.as_mut().filter(|it| ***it == member.enrolment);
                unchanged.into_iter().for_each(|it| it.code.papers = papers.clone());
            })?;
        }
    }

    fn world(&self) -> World {
        World {
            runtime: self.options().runtime.clone(),
            connector: self.options().connector.clone(),
        }
    }
}

impl Session {
    fn wall(&self) -> u64 {
        self.space.runtime().wall().as_secs()
    }
}

fn not_enrolled() -> Error {
    Error::Invalid(
        "this device is in no organisation; run `cranny org join` with its owner's code".into(),
    )
}
