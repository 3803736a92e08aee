//! The end of a move: the order in which its admin deletes the markers and makes the [look](crate::look) (I8).
//!
//! Each store has a marker of each epoch, and the markers go after all else. So a backup from before any deletion
//! of the move has one. If it came back before the markers were deleted, the look finds what it brought. If it
//! came back since, its marker shows.

use std::time::Duration;

use async_trait::async_trait;

use crate::look::Empty;

/// A job whose helpers say that they have deleted every piece.
#[async_trait]
pub trait Finisher: Sync {
    /// Why a step has to be tried again.
    type Error: Send;

    /// The time, by a clock that nobody can set.
    fn now(&self) -> Duration;

    /// Waits until a moment of that clock.
    async fn sleep_until(&self, moment: Duration);

    /// S for every store of the job's epochs.
    fn staleness(&self) -> Duration;

    /// Deletes those epochs' markers, and their bells, from every store. It fails unless each deletion is acknowledged.
    async fn delete_markers(&self) -> Result<(), Self::Error>;

    /// Sees that the stores still have the newest keys, which a backup may lack.
    async fn secure_new_keys(&self) -> Result<(), Self::Error>;

    /// Tries whether a store can list or undelete, and puts any such power on record.
    async fn try_powers(&self) -> Result<(), Self::Error>;

    /// If the space has a single store, waits until `shown_at` and looks for other signs of its going back. No
    /// second store has what it would have lost.
    async fn check_sole_store(&self, shown_at: Duration) -> Result<(), Self::Error>;

    /// [Reads the markers back](crate::look::Stores::read_back) with the lost devices' shares, and sees that no grant
    /// is gone. Says whether anything had to be deleted again.
    async fn read_markers_back(&self) -> Result<bool, Self::Error>;

    /// Makes the look at the job's epochs on all their stores, and at the [earlier ones](crate::late) that are owed one.
    /// It asks for no deleted name of the former before `shown_at`.
    async fn look(&self, shown_at: Duration) -> Result<Empty, Self::Error>;

    /// If a restore has left devices without a way to the new keys, waits until none of them can put. An admin among
    /// them may have put a marker back, so it then reads those back again. Says whether it had to.
    async fn outlast_stranded(&self) -> Result<bool, Self::Error>;
}

/// Proof that a job's markers are gone, and that its epochs were seen empty after that. Ending a move takes one.
#[derive(Debug)]
pub struct Finished(Empty);

impl Finished {
    /// That look.
    pub fn look(&self) -> &Empty {
        &self.0
    }
}

/// Deletes the markers, and looks for whatever would make the helpers' word false.
pub async fn finish<F: Finisher>(job: &F) -> Result<Finished, F::Error> {
    job.delete_markers().await?;
    let shown_at = job.now() + job.staleness();
    // A store's client repeats a deletion through an outage, after which it may have another disk.
    job.secure_new_keys().await?;
    let ((), empty) = tokio::try_join!(biased; job.try_powers(), look_from(job, shown_at))?;
    Ok(Finished(empty))
}

async fn look_from<F: Finisher>(job: &F, shown_at: Duration) -> Result<Empty, F::Error> {
    job.check_sole_store(shown_at).await?;
    let markers = async {
        job.sleep_until(shown_at).await;
        job.read_markers_back().await
    };
    let (came_back, empty) = tokio::try_join!(biased; markers, job.look(shown_at))?;
    let were_stranded = job.outlast_stranded().await?;
    // A marker that came back, and is deleted again, may be from a restore since that look.
    if came_back || were_stranded {
        let again = job.look(job.now() + job.staleness()).await?;
        return Ok(again.into_repeat(job.now()));
    }
    Ok(empty)
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    const S: Duration = Duration::from_secs(3);

    /// Each step that asks the stores takes a second.
    #[derive(Default)]
    struct Fake {
        clock: Mutex<Duration>,
        /// When each reading of the markers began, and from when each look could ask.
        readings: Mutex<Vec<Duration>>,
        looks: Mutex<Vec<Duration>>,
        marker_comes_back: bool,
        has_stranded: bool,
    }

    impl Fake {
        fn take_a_second(&self) -> Result<(), ()> {
            *self.clock.lock() += Duration::from_secs(1);
            Ok(())
        }
    }

    #[async_trait]
    impl Finisher for Fake {
        type Error = ();

        fn now(&self) -> Duration {
            *self.clock.lock()
        }

        async fn sleep_until(&self, moment: Duration) {
            let mut clock = self.clock.lock();
            *clock = moment.max(*clock);
        }

        fn staleness(&self) -> Duration {
            S
        }

        async fn delete_markers(&self) -> Result<(), ()> {
            self.take_a_second()
        }

        async fn secure_new_keys(&self) -> Result<(), ()> {
            Ok(())
        }

        async fn try_powers(&self) -> Result<(), ()> {
            Ok(())
        }

        async fn check_sole_store(&self, _: Duration) -> Result<(), ()> {
            Ok(())
        }

        async fn read_markers_back(&self) -> Result<bool, ()> {
            self.readings.lock().push(self.now());
            self.take_a_second().map(|()| self.marker_comes_back)
        }

        async fn look(&self, shown_at: Duration) -> Result<Empty, ()> {
            self.looks.lock().push(shown_at);
            Ok(Empty::of_nothing())
        }

        async fn outlast_stranded(&self) -> Result<bool, ()> {
            Ok(self.has_stranded)
        }
    }

    async fn seconds_of(fake: Fake) -> [Vec<u64>; 2] {
        finish(&fake).await.unwrap();
        [fake.readings, fake.looks].map(|it| it.lock().iter().map(Duration::as_secs).collect())
    }

    #[tokio::test]
    async fn each_look_comes_a_staleness_bound_after_the_last_deletion_of_a_marker() {
        assert_eq!(seconds_of(Fake::default()).await, [vec![4], vec![4]]);
        let came_back = Fake { marker_comes_back: true, ..Fake::default() };
        let stranded = Fake { has_stranded: true, ..Fake::default() };
        for fake in [came_back, stranded] {
            assert_eq!(seconds_of(fake).await, [vec![4], vec![4, 8]]);
        }
    }
}
