//! The end of a drain: the last look at the older epochs' logs, after which they can be closed (I5).

use std::time::Duration;

use async_trait::async_trait;
use cranny_format::epoch::EpochId;

/// What the last look below one epoch needs to know, and to do. Each read asks every home store.
#[async_trait]
pub trait Closer: Sync {
    /// A set of logs.
    type Logs: Send + Sync;
    /// Why the look has to be made again.
    type Error: Send;

    /// The epoch whose ancestors are to be closed.
    fn epoch(&self) -> EpochId;

    /// Whether the chain has not forked, and this admin is still the one to close them.
    fn may_close(&self) -> bool;

    /// How long after the commit is on every home the look may begin, by the longest lease known now.
    fn drain_time(&self) -> Duration;

    /// The time from which no put can be sent under a lease that holds have shortened.
    fn end_of_held_leases(&self) -> Duration;

    /// How many devices are known.
    fn devices(&self) -> usize;

    /// The open logs below the epoch, of every device that is known.
    fn logs(&self) -> Self::Logs;

    /// How much longer than `waited` a device that has put a slow flag can save, if one has.
    async fn slow_lease_left(&self, waited: Duration) -> Result<Option<Duration>, Self::Error>;

    /// Looks for newer keys, and for other admins' closings.
    async fn read_chain(&self) -> Result<(), Self::Error>;

    /// Reads these logs to their ends.
    async fn read(&self, logs: &Self::Logs) -> Result<(), Self::Error>;

    /// Reads what lies behind each gap, and then the logs that are not among those `read` already.
    async fn read_others(&self, read: &Self::Logs) -> Result<(), Self::Error>;

    /// Hears of every chain beside this one that an admin has published, or a known device has saved under.
    async fn look_for_rivals(&self) -> Result<(), Self::Error>;

    /// Reads on in the logs that only a revoked admin has closed, and gets ready for the move.
    async fn read_after_lost_admins(&self) -> Result<(), Self::Error>;

    /// Records the gaps that remain, which `done` waits for, and empties the epochs that are on no chain.
    async fn account_for_the_rest(&self) -> Result<(), Self::Error>;
}

/// Proof that every write which was called saved below an epoch has been read, or is on record as a gap.
#[derive(Debug)]
pub struct Drained {
    below: EpochId,
    not_before: Duration,
}

impl Drained {
    /// That epoch.
    pub fn below(&self) -> EpochId {
        self.below
    }

    /// The time before which the closing must not be put.
    pub fn not_before(&self) -> Duration {
        self.not_before
    }
}

/// How a last look has ended.
#[derive(Debug)]
pub enum Outcome {
    /// The epochs can be closed.
    Drained(Drained),
    /// A slow device can save for this much longer.
    Wait(Duration),
    /// The look has shown that it began too soon, or that it is not this admin's to make.
    Void,
}

/// Makes the last look. It begins now, when the commit has been on every home store for `waited`.
pub async fn last_look<C: Closer>(closer: &C, waited: Duration) -> Result<Outcome, C::Error> {
    let (logs, devices) = (closer.logs(), closer.devices());
    let (slow, ..) = tokio::try_join!(
        biased;
        closer.slow_lease_left(waited),
        closer.read_chain(),
        closer.read(&logs),
        closer.look_for_rivals(),
        closer.read_after_lost_admins(),
    )?;
    if let Some(left) = slow {
        return Ok(Outcome::Wait(left));
    }
    // What was read may have told of more devices.
    closer.read_others(&logs).await?;
    if closer.devices() > devices {
        closer.look_for_rivals().await?;
    }
    closer.account_for_the_rest().await?;
    let not_before = closer.end_of_held_leases();
    // It may also have shown a fork, or a device with a longer lease.
    Ok(match closer.may_close() && waited >= closer.drain_time() {
        true => Outcome::Drained(Drained { below: closer.epoch(), not_before }),
        false => Outcome::Void,
    })
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    const DRAIN: Duration = Duration::from_secs(7);

    /// Reading its logs tells of a second device, whose drain is `longer`.
    #[derive(Default)]
    struct Fake {
        has_read: Mutex<bool>,
        looks_for_rivals: Mutex<u32>,
        longer: Duration,
        slow: Option<Duration>,
        forks: bool,
    }

    #[async_trait]
    impl Closer for Fake {
        type Logs = ();
        type Error = ();

        fn epoch(&self) -> EpochId {
            EpochId::default()
        }

        fn may_close(&self) -> bool {
            !(self.forks && *self.looks_for_rivals.lock() > 1)
        }

        fn drain_time(&self) -> Duration {
            DRAIN + self.longer * u32::from(*self.has_read.lock())
        }

        fn end_of_held_leases(&self) -> Duration {
            Duration::ZERO
        }

        fn devices(&self) -> usize {
            1 + usize::from(*self.has_read.lock())
        }

        fn logs(&self) {}

        async fn slow_lease_left(&self, _: Duration) -> Result<Option<Duration>, ()> {
            Ok(self.slow)
        }

        async fn read_chain(&self) -> Result<(), ()> {
            Ok(())
        }

        async fn read(&self, (): &()) -> Result<(), ()> {
            *self.has_read.lock() = true;
            Ok(())
        }

        async fn read_others(&self, (): &()) -> Result<(), ()> {
            Ok(())
        }

        async fn look_for_rivals(&self) -> Result<(), ()> {
            *self.looks_for_rivals.lock() += 1;
            Ok(())
        }

        async fn read_after_lost_admins(&self) -> Result<(), ()> {
            Ok(())
        }

        async fn account_for_the_rest(&self) -> Result<(), ()> {
            Ok(())
        }
    }

    async fn outcome(fake: Fake) -> Outcome {
        last_look(&fake, DRAIN).await.unwrap()
    }

    #[tokio::test]
    async fn what_the_look_itself_shows_can_deny_the_proof() {
        assert!(matches!(outcome(Fake::default()).await, Outcome::Drained(_)));
        assert!(matches!(outcome(Fake { longer: DRAIN, ..Fake::default() }).await, Outcome::Void));
        assert!(matches!(outcome(Fake { forks: true, ..Fake::default() }).await, Outcome::Void));
        let slow = Fake { slow: Some(DRAIN), ..Fake::default() };
        assert!(matches!(outcome(slow).await, Outcome::Wait(DRAIN)));
    }
}
