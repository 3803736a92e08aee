//! Splits a replay over several machines.
//!
//! Each runs its own devices from the same trace. They swap invites, a start time and their
//! progress through a plain store.

use std::{collections::BTreeSet, str::FromStr, sync::Arc, time::Duration};

use anyhow::{Context, Error, Result, ensure};
use bytes::Bytes;
use cranny_engine::{Connector, Store, Traffic};
use cranny_format::{Name, limits::RECORD_BYTES_MAX};
use futures::future::try_join_all;
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};

use crate::trace::{DeviceNo, Trace};

/// How often to look for the other machines' messages.
const LOOK_EVERY: Duration = Duration::from_millis(300);

/// How long to wait for the other machines.
const PATIENCE: Duration = Duration::from_secs(1800);

/// Up to this many shares, the first is as large as the others.
const FEW: usize = 4;

/// One of several parts of a replay, written `INDEX/COUNT`.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: usize,
    count: usize,
}

/// Where the shares leave messages for each other.
pub(crate) struct Meeting {
    share: Share,
    store: Option<Arc<dyn Store>>,
}

impl Share {
    /// Its number, from 0.
    pub fn index(self) -> usize {
        self.index
    }

    /// This share's items, when they are dealt out in turn.
    pub fn deal<T>(self, items: impl Iterator<Item = T>) -> Vec<T> {
        items.skip(self.index).step_by(self.count).collect()
    }

    /// Whether this is the whole replay.
    pub(super) fn is_whole(self) -> bool {
        self.count == 1
    }

    /// Whether this share holds the founder.
    pub(super) fn is_first(self) -> bool {
        self.index == 0
    }

    /// This share's part of an allowance, and at least a few.
    pub(super) fn part_of(self, allowance: usize) -> usize {
        (allowance / self.count).max(4)
    }

    /// The members whose devices run here. Those in a revocation stay with the founder, so that
    /// the cracker can start the moment that a stage is claimed. Among many machines they have
    /// one to themselves, as the crackers take most of it.
    pub(super) fn owners(self, trace: &Trace) -> Vec<Vec<DeviceNo>> {
        let involved = trace.revocations().flat_map(<[_; 2]>::from).chain([trace.setup.founder()]);
        let involved: BTreeSet<_> = involved.chain(trace.lenders()).collect();
        let (mut first, mut rest): (Vec<_>, Vec<_>) = (trace.setup.owners().into_iter())
            .partition(|devices| devices.iter().any(|device| involved.contains(device)));
        let each = if self.count > FEW { 0 } else { (first.len() + rest.len()) / self.count };
        first.extend(rest.drain(..each.saturating_sub(first.len()).min(rest.len())));
        if self.is_first() {
            return first;
        }
        rest.into_iter().skip(self.index - 1).step_by(self.count - 1).collect()
    }
}

impl Default for Share {
    /// All of a replay.
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FromStr for Share {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("a share is written like 0/4")?;
        let share = Self { index: index.parse()?, count: count.parse()? };
        ensure!(share.index < share.count, "shares are counted from 0");
        Ok(share)
    }
}

impl Meeting {
    pub fn new(share: Share, url: Option<&str>) -> Result<Self> {
        ensure!(share.is_whole() || url.is_some(), "shares need a store to --meet at");
        let spec = url.map(cranny_store::spec_from_env).transpose()?;
        Ok(Self { share, store: spec.map(|spec| cranny_store::Connector::new().connect(&spec)) })
    }

    /// Says `mine` on a topic, and gives what every share said on it.
    pub async fn exchange<T: Serialize + DeserializeOwned>(
        &self,
        topic: &str,
        mine: T,
    ) -> Result<Vec<T>> {
        self.say(topic, &mine).await?;
        self.hear(topic, mine).await
    }

    /// Hands each item to the share that [`Share::deal`] gives its number to, and gives the items
    /// that every share had for this one.
    pub async fn deliver<T: Serialize + DeserializeOwned>(
        &self,
        topic: &str,
        items: impl Iterator<Item = (usize, T)>,
    ) -> Result<Vec<T>> {
        let mut parcels: Vec<_> = (0..self.share.count).map(|_| Vec::new()).collect();
        items.for_each(|(number, item)| parcels[number % self.share.count].push(item));
        let topic = |to| format!("{topic} for {to}");
        for (to, parcel) in parcels.iter().enumerate() {
            self.say(&topic(to), parcel).await?;
        }
        let mine = parcels.swap_remove(self.share.index);
        Ok(self.hear(&topic(self.share.index), mine).await?.into_iter().flatten().collect())
    }

    async fn say(&self, topic: &str, mine: &impl Serialize) -> Result<()> {
        let Some(store) = &self.store else { return Ok(()) };
        let (name, message) =
            (name(topic, self.share.index), Bytes::from(serde_json::to_vec(mine)?));
        let put = async {
            while store.put(name, message.clone(), Traffic::Control).await.is_err() {
                sleep(LOOK_EVERY).await;
            }
        };
        timeout(PATIENCE, put).await.context("the store to meet at takes no message")
    }

    /// What every share said on a topic. With no other share, that is `mine`.
    async fn hear<T: DeserializeOwned>(&self, topic: &str, mine: T) -> Result<Vec<T>> {
        let Some(store) = &self.store else { return Ok(vec![mine]) };
        let hear = async |index| loop {
            let message = store.get(name(topic, index), RECORD_BYTES_MAX, Traffic::Control).await;
            if let Ok(Some(bytes)) = message {
                return serde_json::from_slice(&bytes);
            }
            sleep(LOOK_EVERY).await;
        };
        let all = timeout(PATIENCE, try_join_all((0..self.share.count).map(hear))).await;
        Ok(all.with_context(|| format!("no meeting on {topic}"))??)
    }
}

fn name(topic: &str, speaker: usize) -> Name {
    Name::from_digest(blake3::hash(format!("{topic} {speaker}").as_bytes()).as_bytes())
}
