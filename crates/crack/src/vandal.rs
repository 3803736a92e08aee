//! A thief who spoils what they can name.

use std::sync::Arc;

use bytes::Bytes;
use cranny_engine::{Connector, Store, Traffic};
use cranny_format::{FORMAT_VERSION, Name};
use futures::{StreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::Serialize;

use crate::{CONCURRENCY, Kind, Loot};

/// What a vandal goes after.
#[derive(Clone, Copy, Debug)]
pub struct Vandalism {
    /// Decides which names are hit, and how.
    pub seed: u64,
    /// The share of names to hit, from 0 to 1.
    pub share: f64,
    /// Whether to hit blobs. Content that no device has a copy of is then lost.
    pub blobs: bool,
    /// Whether to hit pickups and notices. Their devices may then have to join again.
    pub pickups: bool,
}

/// The requests that the stores confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Damage {
    /// Copies deleted.
    pub deleted: u64,
    /// Names filled with garbage, whether or not they were in use yet.
    pub overwritten: u64,
    /// Names filled with an authentic object: one that they held before, or else another name's.
    pub replayed: u64,
}

#[derive(Clone)]
enum Act {
    Delete,
    Overwrite(Bytes),
    Replay(Bytes),
}

/// Deletes, overwrites and replays the names that `loot` yields, on every store that may hold them.
pub async fn vandalise(loot: &Loot, connector: &dyn Connector, plan: Vandalism) -> Damage {
    let mut rng = StdRng::seed_from_u64(plan.seed);
    let clients: Vec<_> = loot.stores.iter().map(|store| connector.connect(store)).collect();
    let captured: Vec<_> = loot.captured.iter().collect();
    let mut targets = loot.control_targets();
    targets.retain(|target| plan.pickups || !matches!(target.kind(), Kind::Share | Kind::Notice));
    if plan.blobs {
        targets.extend(loot.blob_targets(loot.all_blobs()));
        targets.extend(loot.vault_targets());
    }
    let mut blows = Vec::new();
    for target in &targets {
        if rng.random::<f64>() < plan.share {
            let act = choose(target.name(), &captured, &mut rng);
            let stores = loot.stores_for(target).map(|(at, _)| clients[at].clone());
            blows.extend(stores.map(|store| strike(store, target.name(), act.clone())));
        }
    }
    let mut damage = Damage::default();
    let mut outcomes = stream::iter(blows).buffer_unordered(CONCURRENCY);
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Some(Act::Delete) => damage.deleted += 1,
            Some(Act::Overwrite(_)) => damage.overwritten += 1,
            Some(Act::Replay(_)) => damage.replayed += 1,
            None => {}
        }
    }
    damage
}

fn choose(name: Name, captured: &[&(Name, Bytes)], rng: &mut StdRng) -> Act {
    let earlier = captured.binary_search_by_key(&name, |(name, _)| *name).ok();
    let replay = earlier.map(|at| &captured[at]).or(captured.choose(rng));
    match (rng.random_range(0..3), replay) {
        (0, Some((_, bytes))) => Act::Replay(bytes.clone()),
        (1, _) => Act::Delete,
        _ => {
            let mut garbage = vec![FORMAT_VERSION; rng.random_range(1..600)];
            rng.fill(&mut garbage[1..]);
            Act::Overwrite(garbage.into())
        }
    }
}

async fn strike(store: Arc<dyn Store>, name: Name, act: Act) -> Option<Act> {
    let outcome = match &act {
        Act::Delete => store.delete(name, Traffic::Content).await,
        Act::Overwrite(bytes) | Act::Replay(bytes) => {
            store.put(name, bytes.clone(), Traffic::Content).await
        }
    };
    outcome.ok().map(|()| act)
}
