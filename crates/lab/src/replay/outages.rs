//! Notices faults that are done to a replay from outside: partitions, and store machines that stop.
//!
//! A store counts as out only while its machine refuses or ignores a new TCP connection. The
//! kernel answers those, so a store that is merely overloaded excuses nothing.

use std::{
    collections::BTreeSet,
    io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::{
    net::TcpStream,
    time::{Instant, MissedTickBehavior, interval, timeout},
};
use ureq::http::Uri;

use super::rig::Rig;
use crate::{
    record::Fault,
    trace::{HOMES, StoreNo},
};

/// How often each store is dialled, and how long it has to answer. An outage is recorded up to
/// twice this late, and its end up to once this late.
const DIAL_EVERY: Duration = Duration::from_secs(1);

impl Rig {
    /// Records which of the stores this machine cannot reach, from `start` to the trace's last
    /// event. Nothing is excused after that.
    pub(super) async fn watch_stores(&self, start: Instant) -> Result<()> {
        if !self.options.watch_stores {
            return Ok(());
        }
        let count = if self.options.share.is_first() { usize::MAX } else { HOMES as usize };
        let addresses = self.options.stores.iter().take(count).map(|url| address(url));
        let addresses: Vec<_> = addresses.collect::<Result<_>>()?;
        let last = self.trace.events.last().map_or(0.0, |event| event.t);
        let (mut turns, mut before) = (interval(DIAL_EVERY), BTreeSet::new());
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while (turns.tick().await - start).as_secs_f64() < last {
            let answers = join_all(addresses.iter().map(|address| answers(address))).await;
            let silent = (0..).zip(answers).filter(|(_, answers)| !answers);
            let out: BTreeSet<_> = silent.map(|(store, _)| store).collect();
            if out != before {
                eprintln!(
                    "At {:.1} s these stores are out: {out:?}",
                    start.elapsed().as_secs_f64()
                );
                self.record_change(&before, &out);
                before = out;
            }
        }
        self.record_change(&before, &BTreeSet::new());
        Ok(())
    }

    fn record_change(&self, before: &BTreeSet<StoreNo>, out: &BTreeSet<StoreNo>) {
        let faults = |out: &BTreeSet<_>| match judge(out, self.trace.setup.stores.min(HOMES)) {
            Reach::Nothing => self.devices().map(Fault::Partitioned).collect(),
            Reach::Majority if self.options.share.is_first() => {
                out.iter().copied().map(Fault::StoreDown).collect()
            }
            Reach::Majority => BTreeSet::new(),
        };
        let (old, new) = (faults(before), faults(out));
        old.difference(&new).for_each(|fault| self.end(*fault));
        new.difference(&old).for_each(|fault| self.begin(*fault));
    }
}

/// Which of the home stores a machine can reach.
#[derive(Debug, PartialEq)]
enum Reach {
    /// Enough to work with. Only the founder's machine then says which stores are down, so that
    /// different machines' views never add up to an excuse for everybody.
    Majority,
    /// Too few. This excuses the machine's own devices, and no others.
    Nothing,
}

fn judge(out: &BTreeSet<StoreNo>, homes: u32) -> Reach {
    if out.range(..homes).count() as u32 * 2 >= homes { Reach::Nothing } else { Reach::Majority }
}

fn address(url: &str) -> Result<String> {
    let authority = url.parse::<Uri>()?.into_parts().authority.filter(|one| one.port().is_some());
    Ok(authority.with_context(|| format!("give the port of {url} to watch it"))?.to_string())
}

/// Trouble on this machine counts as an answer: a lack of ports or descriptors, or a timer so late
/// that the process must have been starved.
async fn answers(address: &str) -> bool {
    let began = Instant::now();
    match timeout(DIAL_EVERY, TcpStream::connect(address)).await {
        Ok(Ok(_)) => true,
        Ok(Err(error)) => {
            !matches!(error.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable)
        }
        Err(_) => began.elapsed() > DIAL_EVERY * 3 / 2,
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn only_the_loss_of_most_home_stores_excuses_a_machine() {
        assert_eq!(judge(&[0, 3, 4, 5].into(), 3), Reach::Majority);
        assert_eq!(judge(&[0, 2].into(), 3), Reach::Nothing);
        assert_eq!(judge(&[0].into(), 1), Reach::Nothing);
    }

    #[tokio::test]
    async fn a_store_that_listens_is_up_even_if_it_serves_nothing() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = address(&format!("http://{}/space", listener.local_addr().unwrap())).unwrap();
        assert!(answers(&store).await);
        drop(listener);
        assert!(!answers(&store).await);
    }
}
