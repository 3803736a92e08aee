//! Sets the cracker on a stolen disk at the moments that a revocation's claims are made.

use std::sync::Arc;

use anyhow::Result;
use cranny_crack::{Loot, Reach, Report, StolenHome};

use super::{hosts::Notes, rig::Rig};
use crate::{
    record::{self, Fact, Stage, Who},
    trace::DeviceNo,
};

/// Takes live keys from the copy at once. Then it tries the bare copy after `cut off`, and the keys
/// after `done`. It gives up when the replay ends.
pub(super) async fn attack(rig: Arc<Rig>, device: DeviceNo, home: StolenHome) -> Result<()> {
    let crack = async |who: Who, loot: &mut Vec<Loot>, reach| {
        let connector = cranny_store::Connector::new().labelled(who.label());
        let is_claimed = matches!(who, Who::Disk(_)) || !loot.is_empty();
        let (began, reports) = (record::now(), home.crack(loot, &connector, reach).await);
        let sum = |count: fn(&Report) -> usize| reports.iter().map(count).sum::<usize>() as u64;
        let (gains, documents) = (sum(|one| one.gains().count()), sum(|one| one.documents.len()));
        let served = reports.iter().flat_map(|report| &report.served);
        let fresh = served.filter(|served| served.fresh && is_claimed);
        let kinds = fresh.map(|one| (record::id(&one.name.0), format!("{:?}", one.kind))).collect();
        rig.record.add(Fact::Cracked { who, began, gains, documents, kinds });
    };
    let with_disk = async {
        if reached(&rig, device, Stage::CutOff).await? {
            crack(Who::Disk(device), &mut Vec::new(), Reach::Everything).await;
        }
        anyhow::Ok(())
    };
    let with_keys = async {
        let mut keys = Vec::new();
        crack(Who::Keys(device), &mut keys, Reach::Keys).await;
        if reached(&rig, device, Stage::Done).await? {
            // The short run comes first, since the long one may be stopped before it reports.
            for reach in [Reach::Keys, Reach::Everything] {
                crack(Who::Keys(device), &mut keys, reach).await;
            }
        }
        Ok(())
    };
    tokio::try_join!(with_disk, with_keys).map(drop)
}

async fn reached(rig: &Rig, device: DeviceNo, stage: Stage) -> Result<bool> {
    let mut notes = rig.notes.subscribe();
    let has_come = |notes: &Notes| notes.stages.get(&device) >= Some(&stage);
    Ok(has_come(&*notes.wait_for(|notes| has_come(notes) || notes.ended).await?))
}
