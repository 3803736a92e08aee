//! Tells a store's "not found" from the same words said by something else.
//!
//! A login page, a reverse proxy whose back end is down, a missing bucket and a cancelled S3 key
//! can all answer as if an object were absent. So each such store holds one known object, and a
//! doubtful answer counts only if that object is served afterwards, to the same credential.

use bytes::Bytes;
use cranny_env::{Lease, StoreError, StoreErrorKind, Traffic};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    backend::{Answer, Verb},
    trouble::unreachable,
};

/// The known object's name. No other object's name has this form.
pub(crate) const KEY: &str = "cranny-store";

const CONTENT: Bytes = Bytes::from_static(b"\x01Cranny reads this to recognise its store.\n");

/// For each kind of traffic, when the latest check began and how it ended.
#[derive(Default)]
pub(crate) struct Witness([Mutex<Option<Check>>; 4]);

type Check = (Instant, Result<(), StoreError>);

impl Witness {
    /// Succeeds if a check that began after this call finds the store. Callers share checks.
    pub async fn confirm<F: Future<Output = Result<Answer, StoreError>>>(
        &self,
        traffic: Traffic,
        ask: impl Fn(&'static str, Verb) -> F,
    ) -> Result<(), StoreError> {
        self.share(traffic, check(ask)).await
    }

    /// The same, by another kind of check.
    pub async fn share(
        &self,
        traffic: Traffic,
        check: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let called = Instant::now();
        let mut latest = self.0[traffic.lane()].lock().await;
        if let Some((_, outcome)) = latest.as_ref().filter(|(began, _)| *began > called) {
            return outcome.clone();
        }
        let began = Instant::now();
        latest.insert((began, check.await)).1.clone()
    }
}

async fn check<F: Future<Output = Result<Answer, StoreError>>>(
    ask: impl Fn(&'static str, Verb) -> F,
) -> Result<(), StoreError> {
    let is_served = async || {
        match ask(KEY, Verb::Get { limit: 4 << 10 }).await {
            // Anyone with the credential knows this name, a link's holder included.
            Err(error) if error.kind == StoreErrorKind::TooLarge => Ok(false),
            answer => answer.map(|answer| answer.object == Some(CONTENT)),
        }
    };
    if is_served().await? {
        return Ok(());
    }
    // A new or wiped store lacks the object, and proves itself by keeping it.
    ask(KEY, Verb::Put(CONTENT, Lease::ENDLESS)).await?;
    match is_served().await? {
        true => Ok(()),
        false => Err(unserved()),
    }
}

/// How a check fails on a store that is slow to show a new object, or on something that is no store.
pub(crate) fn unserved() -> StoreError {
    unreachable("it does not serve what it was just given")
}
