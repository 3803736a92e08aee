//! Which format a space is in, and how an admin raises it.

use std::time::Duration;

use cranny_format::{Format, epoch::Epoch};

use crate::{Error, Result, Space, state::State, tasks::Next};

/// Room for a rotation and its closing: so much, and so much more for each device.
const ROOM_BYTES: (usize, usize) = (32 << 10, 2 << 10);
/// How long a running admin waits before it looks for that room again.
const ROOM_PAUSE: Duration = Duration::from_secs(60);

impl State {
    /// The format of the epoch to write in.
    pub fn format(&self) -> Format {
        if self.awaits_upgrade() { Format::One } else { self.standing.top.format }
    }

    /// Fails with the next step if the space is in an earlier format than a feature needs.
    pub fn require_format(&self, needed: Format, feature: &str) -> Result<()> {
        (self.format() >= needed).then_some(()).ok_or_else(|| {
            Error::Invalid(format!(
                "{feature} needs an upgraded space; install this version on an admin's device, and run `cranny upgrade` there"
            ))
        })
    }

    /// Whether the space is in format 3 or later, and all that older programs have saved is read.
    pub fn is_upgrade_closed(&self) -> bool {
        let format = |id| self.epochs.records.get(id).map(|epoch| epoch.format);
        self.standing.open.iter().all(|id| format(id) >= Some(Format::Three))
    }

    /// Whether this admin should begin an epoch just to raise the format. A cut-off goes first, since its
    /// statement would wait for that, and the rotation that follows it raises the format anyway.
    fn is_upgrade_due(&self) -> bool {
        let newest = self.authority.own.epoch.as_ref().unwrap_or(&self.standing.top);
        newest.format < self.authority.newest_format
            && self.is_acting_admin()
            && !self.awaits_upgrade()
            && !self.has_unstated_leaver()
    }

    /// Whether that is due, and the stores had room for it.
    pub fn wants_upgrade(&self) -> bool {
        self.upgrade_asked_at.is_some() && self.is_upgrade_due()
    }

    /// The format of an epoch that this admin begins after the `earlier` ones.
    pub fn next_format(&self, earlier: &[&Epoch]) -> Format {
        earlier.iter().map(|it| it.format).fold(self.authority.newest_format, Format::max)
    }
}

impl Space {
    /// The format that the space is in, as far as this device has read.
    pub fn format(&self) -> Format {
        self.with(State::format)
    }

    /// Whether it is in format 3 or later, and this device has read all that older programs have saved.
    pub fn is_upgrade_closed(&self) -> bool {
        self.with(State::is_upgrade_closed)
    }

    /// Has this admin raise the format with its next decision, if that is due and the stores have room.
    /// Nothing else needs the rotation, so it is given up if the last decision `met_full_stores`.
    #[boxed]
    pub(crate) async fn plan_upgrade(&self, met_full_stores: bool) {
        if met_full_stores {
            self.state.lock().upgrade_asked_at = None;
        } else if self.is_caught_up()
            && self.with(|state| state.is_upgrade_due() && !state.wants_upgrade())
        {
            let bytes = ROOM_BYTES.0 + ROOM_BYTES.1 * self.with(|state| state.active().count());
            if self.reach.try_put_of(&self.top().stratum.homes, bytes).await.is_ok() {
                let mut state = self.state.lock();
                state.upgrade_asked_at = Some(state.authority.own.chain.len());
                drop(state);
                self.reach.wake_duties();
            }
        }
    }

    /// [`Self::plan_upgrade`], for as long as this device runs.
    #[boxed]
    pub(crate) async fn upgrade_while_running(&self, met_full_stores: bool) -> Next {
        if !self.is_resident() || !self.is_caught_up() || !self.with(State::is_upgrade_due) {
            return Next::Idle;
        }
        self.plan_upgrade(met_full_stores).await;
        self.clock().sleep(ROOM_PAUSE).await;
        Next::Again
    }
}
