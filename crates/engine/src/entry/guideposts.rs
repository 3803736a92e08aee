//! Guideposts: where the recovery kit finds later admins, if a thief has deleted the grants that name them.
//!
//! The founder puts them under names from a one-way chain, and forgets each link that it has used. Only
//! the kit can derive the chain's start.

use std::collections::BTreeSet;

use cranny_format::{
    StoreId,
    keys::{DeviceKeys, Identity},
    names::Guidepost,
};
use serde::{Deserialize, Serialize};

use crate::{
    Result, Space, Traffic,
    reach::{Cover, Need, Reach},
    tables::{self, Key, Table},
    tasks::try_concurrently,
};

/// The chain ends at this many empty names in a row.
const GAP_MAX: usize = 4;
/// The founder's thief can go on with the chain, and must not keep the kit reading.
const GUIDEPOSTS_MAX: usize = 256;
const ADMINS_MAX: usize = 256;

#[derive(Serialize, Deserialize)]
struct Row {
    next: Guidepost,
    posted: BTreeSet<Identity>,
}

fn key() -> Key {
    Table::Precautions.key("guideposts")
}

impl Space {
    /// Hands the founder the start of the chain.
    pub(super) fn begin_guideposts(&self, kit: &DeviceKeys) -> Result<()> {
        self.keep_guidepost(Row { next: kit.first_guidepost(), posted: BTreeSet::new() })
    }

    /// Has the founder tell the kit of the admins, if there is a new one.
    #[boxed]
    pub(crate) async fn put_guidepost(&self) -> Result<()> {
        let _alone = self.sponsor.beginning_counterfoils.lock().await;
        let Some(Row { next, posted }) = tables::get(&*self.db, &key())? else { return Ok(()) };
        let top = self.top();
        let admins =
            BTreeSet::from_iter(top.admins.iter().copied().filter(|it| it.id() != self.me));
        if admins.is_subset(&posted) {
            return Ok(());
        }
        let (place, homes) = (next.place(), &top.stratum.homes);
        let sealed = place.seal(&admins, &mut self.rng());
        self.reach.put_quorum(&Cover::READ_LEASE, homes, place.name, sealed).await?;
        self.keep_guidepost(Row { next: next.next(), posted: &posted | &admins })
    }

    fn keep_guidepost(&self, row: Row) -> Result<()> {
        self.update(|_, update| {
            update.tx.put(key(), &row);
            Ok(())
        })
    }
}

/// The admins that the founder has told a kit of.
#[boxed]
pub(super) async fn read_guideposts(
    reach: &Reach,
    kit: &DeviceKeys,
    homes: &[StoreId],
) -> Result<BTreeSet<Identity>> {
    let links = std::iter::successors(Some(kit.first_guidepost()), |it| Some(it.next()));
    let places = Vec::from_iter(links.take(GUIDEPOSTS_MAX).map(|it| it.place()));
    let mut admins = BTreeSet::new();
    for places in places.chunks(GAP_MAX) {
        let looks = (0..places.len()).map(|at| async move {
            let open = |bytes| places[at].open::<BTreeSet<Identity>>(bytes).ok();
            let found = reach.find(homes, places[at].name, Need::Wary, Traffic::Control, open);
            Ok((at, found.await?.values))
        });
        let mut found = try_concurrently(GAP_MAX, looks).await?;
        if found.iter().all(|(_, values)| values.is_empty()) {
            break;
        }
        found.sort();
        for listed in found.into_iter().flat_map(|(_, values)| values) {
            admins.extend((&listed - &admins).into_iter().take(ADMINS_MAX - admins.len()));
        }
    }
    Ok(admins)
}
