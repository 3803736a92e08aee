//! Keeps a credential that is being refused from being tried too often.
//!
//! Servers take that for guessing. Nextcloud shuts a whole network out after ten failed logins in
//! half an hour, and with it the devices that have the right password.

use std::time::Duration;

use cranny_engine::StoreError;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::backend::Failure;

/// The pause after each refusal in a row, in seconds. The last is repeated. The first refusal is
/// checked at once, since one proves little.
const PASSWORD_PAUSES: &[u64] = &[0, 5, 30, 240, 1800];

/// Nobody guesses tokens, so nothing is gained by missing the moment at which one works again.
const TOKEN_PAUSES: &[u64] = &[0, 1, 2, 4, 8];

pub(crate) struct Logins {
    pauses: &'static [u64],
    refusals: Mutex<Option<Refusals>>,
}

struct Refusals {
    count: usize,
    latest: (Instant, StoreError),
    next_try: Instant,
}

impl Logins {
    pub fn new(is_password: bool) -> Self {
        let pauses = if is_password { PASSWORD_PAUSES } else { TOKEN_PAUSES };
        Self { pauses, refusals: Mutex::default() }
    }

    /// Gives the moment at which a request goes, or else repeats the store's refusal.
    pub fn admit(&self) -> Result<Instant, StoreError> {
        let now = Instant::now();
        let Some(refusals) = &mut *self.refusals.lock() else { return Ok(now) };
        if now < refusals.next_try {
            return Err(refusals.latest.1.clone());
        }
        // Others wait for this one's answer, but not for long: its caller may go away.
        refusals.next_try = now + self.pause(refusals.count.min(3));
        Ok(now)
    }

    /// Takes note of how a request that went at `sent` has ended.
    pub fn note(&self, sent: Instant, failure: Option<&Failure>) {
        let (now, mut refusals) = (Instant::now(), self.refusals.lock());
        let Some(failure) = failure else { return *refusals = None };
        // Requests that were already on their way bring no news.
        if failure.is_bad_login && refusals.as_ref().is_none_or(|it| it.latest.0 <= sent) {
            let count = refusals.as_ref().map_or(1, |it| it.count + 1);
            let (latest, next_try) = ((now, failure.error.clone()), now + self.pause(count));
            *refusals = Some(Refusals { count, latest, next_try });
        }
    }

    fn pause(&self, count: usize) -> Duration {
        Duration::from_secs(self.pauses[count.min(self.pauses.len()) - 1])
    }
}

#[cfg(test)]
mod tests {
    use cranny_engine::StoreErrorKind;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_old_password_is_tried_seven_times_in_half_an_hour_and_a_success_ends_the_pauses() {
        let error = StoreError { kind: StoreErrorKind::Refused, message: "no".into() };
        let refusal = Failure { is_bad_login: true, ..Failure::last(error) };
        let (logins, mut tries) = (Logins::new(true), 0);
        for _ in 0..1800 {
            let sent = Vec::from_iter((0..2).filter_map(|_| logins.admit().ok()));
            tokio::time::advance(Duration::from_secs(1)).await;
            tries += sent.len();
            sent.into_iter().for_each(|sent| logins.note(sent, Some(&refusal)));
        }
        assert_eq!(tries, 7);
        tokio::time::advance(Duration::from_secs(1800)).await;
        logins.note(logins.admit().unwrap(), None);
        assert!(logins.admit().is_ok() && logins.admit().is_ok());
    }
}
