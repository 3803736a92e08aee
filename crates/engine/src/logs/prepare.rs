//! When a save begins, and what is done for its manifest while its content is still on the way.

use std::time::Duration;

use crate::{Result, Safeguard, Space, state::State};

/// The longest that a save gives way to news, and the time over which those that did are spread.
const GIVE_WAY_MAX: Duration = Duration::from_secs(90);
const SPREAD: Duration = Duration::from_secs(10);
/// News that is older than this and 2S has missed a shared sweep.
const NEWS_AGE_USUAL: Duration = Duration::from_secs(13);
/// How long the devices are left to take up new keys.
const NEW_KEYS_TIME: Duration = Duration::from_secs(30);
/// A save begins no sooner after a shortage.
const CALM_TIME: Duration = Duration::from_secs(3);

impl Space {
    /// Reports the epoch and rings the bell, for a save that will be ready in one round trip. Its put
    /// does whatever has failed here, or has lapsed by then.
    #[boxed]
    pub(crate) async fn prepare_put(&self) -> Result<()> {
        self.leases.look_beside_put();
        // A put that is under way has seen to both.
        let Ok(_alone) = self.writer.putting.try_lock() else { return Ok(()) };
        if !self.reach.are_homes_at_ease() || !self.keeps(Safeguard::Bell) {
            return Ok(());
        }
        let lease = self.leases.hold_epoch().await?;
        self.with(State::check_writable)?;
        self.announce(&lease).await
    }

    /// Holds a save back while requests are scarce and what is saved already needs them. Each save
    /// costs every other device some, and those are owed within the promise.
    #[boxed]
    pub(crate) async fn give_way_to_news(&self) {
        let until = self.now() + GIVE_WAY_MAX;
        let must_wait = || self.now() < until && self.is_news_pressed();
        while must_wait() {
            self.clock().sleep(CALM_TIME / 3).await;
            if !must_wait() {
                self.clock().sleep(self.clock().jitter(SPREAD)).await;
            }
        }
    }

    /// The same for a drain or a move, which has the long epoch lease to wait out in any case.
    #[boxed]
    pub(crate) async fn give_way_to_new_keys(&self) {
        let until = self.now() + GIVE_WAY_MAX;
        while self.news.shares_sweeps()
            && self.reach.have_homes_just_run_short()
            && self.are_keys_new()
            && self.now() < until
        {
            self.clock().sleep(CALM_TIME).await;
        }
    }

    fn is_news_pressed(&self) -> bool {
        if !self.news.shares_sweeps() || self.reach.have_homes_long_sufficed() {
            return false;
        }
        let (now, usual) = (self.now(), NEWS_AGE_USUAL + 2 * self.staleness());
        self.are_keys_new()
            || self.reach.short_at(&self.top().stratum.homes).is_some_and(|at| now < at + CALM_TIME)
            || self.reader.covered().is_some_and(|at| now > at + usual)
    }

    fn are_keys_new(&self) -> bool {
        let (is_clean, is_settled) =
            self.with(|it| (it.standing.is_clean(), it.standing.is_settled()));
        // A device that shares its sweeps raises that flag as it enters an epoch.
        let entered_by = |moment| self.leases.had_slow_flag(self.top().id(), moment);
        !is_clean || !is_settled && !entered_by(self.now().saturating_sub(NEW_KEYS_TIME))
    }
}
