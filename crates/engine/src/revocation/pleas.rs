//! Revoking a device because its card asks for that.

use std::time::Duration;

use cranny_format::{DeviceId, card::Answered, enrolment::Role, epoch::EpochId, manifest::Fact};

use crate::{
    Result, Space,
    state::{State, pleas::PleaStage},
    waits::Wait,
};

/// How often an admin reads the alarm.
const ALARM_EVERY: Duration = Duration::from_secs(20);
/// How often it reads every card's plea, and any other device the alarm.
const PLEAS_EVERY: Duration = Duration::from_secs(3600);

impl Space {
    /// Listens for cards as often as is due, and says how long until the next time, if there are any.
    #[boxed]
    pub(crate) async fn watch_cards(&self) -> Result<Option<Duration>> {
        self.heed_pleas().await?;
        let (is_admin, always) = (self.with(State::is_acting_admin), EpochId::default());
        let every = if is_admin { ALARM_EVERY } else { PLEAS_EVERY };
        let left = |length, wait| {
            self.waits.has_begun(wait, always).then(|| self.wait_left(length, wait, always))?
        };
        if let Some(left) = left(every, Wait::Alarm) {
            return Ok(Some(left));
        }
        if !self.is_resident() || !self.is_caught_up() || self.others_cards()?.is_empty() {
            return Ok(None);
        }
        if is_admin && left(PLEAS_EVERY, Wait::Pleas).is_none() {
            self.hear_pleas().await?;
            self.restart_wait(Wait::Pleas);
        }
        if self.hear_alarm().await? && is_admin {
            // It may have replaced another card's.
            self.waits.reset_all(Wait::Pleas);
            self.heed_pleas().await?;
            self.hear_pleas().await?;
            self.restart_wait(Wait::Pleas);
        }
        self.restart_wait(Wait::Alarm);
        self.heed_pleas().await.map(|()| Some(every))
    }

    /// Listens for cards once.
    #[boxed]
    pub(crate) async fn look_for_pleas(&self) -> Result<()> {
        let is_admin = self.with(State::is_acting_admin);
        let pleas = async { if is_admin { self.hear_pleas().await } else { Ok(()) } };
        let (alarm, pleas) = futures::join!(self.hear_alarm(), pleas);
        self.heed_pleas().await.and(alarm).and(pleas)
    }

    fn restart_wait(&self, wait: Wait) {
        self.waits.reset_all(wait);
        self.waited(wait, EpochId::default());
    }

    async fn heed_pleas(&self) -> Result<()> {
        let heard = self.with(|state| state.is_acting_admin().then(|| state.pleas.heard.clone()));
        for (device, heard) in heard.into_iter().flatten() {
            let has_said =
                || self.remarks_about::<Answered>(&device).iter().any(|it| it.author == self.me);
            match heard.stage {
                PleaStage::New if self.check_revocable(device).is_ok() => {
                    if heard.since.is_some() {
                        // Whom that takes along depends on all that the device has let in.
                        self.read_saved().await?;
                    }
                    if !self.with(State::is_acting_admin) {
                        break;
                    }
                    self.reach.rare("an admin heeded a card");
                    let since = heard.since.filter(|it| self.is_within_a_cards_reach(device, *it));
                    self.ask_to_revoke(&[device], since, |state, update, device| {
                        // Another plea, or a person's word, may have come meanwhile.
                        if state.pleas.heard[&device] == heard {
                            state.pleas.advance(update, device, PleaStage::Heeded);
                        }
                    })?;
                }
                PleaStage::Answered if !has_said() => self.remark(&Answered(device)).await?,
                _ => {}
            }
        }
        // Nothing may hold a revocation up.
        let is_quiet = |it: &State| {
            it.is_acting_admin() && it.standing.is_settled() && !it.has_a_request_to_make()
        };
        let lapses = self.with(|state| is_quiet(state).then(|| state.untold_lapses(self.wall())));
        let facts = Vec::from_iter(lapses.iter().flatten().map(Fact::remark));
        if facts.is_empty() { Ok(()) } else { self.publish(facts).await }
    }

    /// An admin's request reaches anyone, and a card must not borrow that.
    pub(super) fn is_within_a_cards_reach(&self, lost: DeviceId, since: u64) -> bool {
        let along = self.revoked_along(lost, Some(since));
        self.with(|state| {
            let is_owners = |id| state.roster.owner(id) == state.roster.owner(lost);
            let mut going = along.into_iter().filter(|id| !state.standing.revoked.contains(id));
            going.all(|id| is_owners(id) && state.role(id) < Role::Admin)
        })
    }
}
