//! Keeps a credential that is being refused from being tried too often.
//!
//! Servers take that for guessing. Nextcloud shuts a whole network out after ten failed logins in
//! half an hour, and with it the devices that have the right password.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use cranny_env::{StoreError, StoreErrorKind};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{backend::Failure, trouble::timed_out};

/// The pause after each try of a credential that has been refused, in seconds. The last is repeated.
/// The first try comes at once, since one refusal proves little.
const PASSWORD_PAUSES: &[u64] = &[15, 300, 1800];

/// Nobody guesses tokens, so nothing is gained by missing the moment at which one works again.
const TOKEN_PAUSES: &[u64] = &[1, 2, 4, 8];

/// For a password that has worked in this run, on a server that is not known to lock networks out. Its
/// directory of users may only be restarting.
const PROVEN_PAUSES: &[u64] = &[10, 15, 15, 20, 30, 30, 60, 60, 60, 300];

/// What a server is likely to make of failed logins.
#[derive(Clone, Copy)]
pub(crate) enum Guard {
    Token,
    Password,
    Nextcloud,
}

pub(crate) struct Logins {
    guard: Guard,
    has_worked: AtomicBool,
    refusal: Mutex<Option<Refusal>>,
}

struct Refusal {
    error: StoreError,
    /// How often the credential has been tried since, and when last.
    tries: usize,
    tried_at: Option<Instant>,
}

impl Logins {
    pub fn new(guard: Guard) -> Self {
        Self { guard, has_worked: AtomicBool::new(false), refusal: Mutex::default() }
    }

    fn pause_after(&self, tries: usize) -> Duration {
        let pauses = match self.guard {
            Guard::Token => TOKEN_PAUSES,
            Guard::Password if self.has_worked.load(Relaxed) => PROVEN_PAUSES,
            Guard::Password | Guard::Nextcloud => PASSWORD_PAUSES,
        };
        Duration::from_secs(pauses[tries.min(pauses.len()) - 1])
    }

    /// Gives the moment at which a request goes, or else repeats the store's refusal.
    ///
    /// A try counts from here, since a server may delay its refusal until the caller has gone.
    pub fn admit(&self) -> Result<Instant, StoreError> {
        let now = Instant::now();
        let Some(refusal) = &mut *self.refusal.lock() else { return Ok(now) };
        if refusal.tried_at.is_some_and(|at| now < at + self.pause_after(refusal.tries)) {
            return Err(refusal.error.clone());
        }
        (refusal.tries, refusal.tried_at) = (refusal.tries + 1, Some(now));
        Ok(now)
    }

    /// Lets the credential be tried at once.
    pub fn forget(&self) {
        *self.refusal.lock() = None;
    }

    /// Takes note of how a request that went at `sent` has ended.
    pub fn note(&self, sent: Instant, failure: Option<&Failure>) {
        self.has_worked.fetch_or(failure.is_none(), Relaxed);
        let mut refusal = self.refusal.lock();
        match (failure, &mut *refusal) {
            (None, _) => *refusal = None,
            (Some(failure), None) if failure.is_bad_login => {
                *refusal = Some(Refusal { error: failure.error.clone(), tries: 0, tried_at: None });
            }
            // A try that met an outage was no login, and must not make the device late after it.
            (Some(failure), Some(refusal))
                if refusal.tried_at == Some(sent)
                    && failure.error.kind == StoreErrorKind::Unreachable
                    && failure.error != timed_out() =>
            {
                (refusal.tries, refusal.tried_at) = (refusal.tries - 1, None);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trouble::unreachable;

    fn refused() -> Logins {
        let error = StoreError { kind: StoreErrorKind::Refused, message: "no".into() };
        let logins = Logins::new(Guard::Password);
        logins.note(Instant::now(), Some(&Failure { is_bad_login: true, ..Failure::last(error) }));
        logins
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_password_is_tried_three_times_in_half_an_hour_until_it_works() {
        let (logins, mut tries) = (refused(), 0);
        for _ in 0..1800 {
            tries += (0..5).filter(|_| logins.admit().is_ok()).count();
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(tries, 3);
        tokio::time::advance(Duration::from_secs(1800)).await;
        logins.note(logins.admit().unwrap(), None);
        assert!(logins.admit().is_ok() && logins.admit().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_uses_up_no_tries() {
        let logins = refused();
        for _ in 0..10 {
            logins.note(logins.admit().unwrap(), Some(&unreachable("no route").into()));
        }
    }
}
