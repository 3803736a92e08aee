//! Sets the cracker on a stolen disk at the moments that a revocation's claims are made.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::Result;
use cranny_crack::{Borrower, Loot, Reach, Report, StolenHome};
use cranny_device::SystemRuntime;
use tokio::time::{sleep, timeout};

use super::{hosts::Notes, rig::Rig};
use crate::{
    record::{self, Fact, Haul, Outcome, Stage, Taken, Who},
    trace::DeviceNo,
};

/// How long crackers may go on after the end. In a large space they have millions of names to try, and
/// one that is stopped fails the replay.
const CRACKING_MAX: Duration = Duration::from_mins(30);

/// In a space of up to this many devices the thief keeps reading until `done`, and so can name what
/// was written meanwhile. In a larger one a single reading would be most of the stores' load.
const OVERHEARD_DEVICES_MAX: u32 = 32;

/// The pause between those readings. Old logs outlast it, since they stay through the drain.
const OVERHEAR_PAUSE: Duration = Duration::from_secs(6);

/// The share of its loans that a thief fetches. It forges receipts for the rest.
const FETCHED_SHARE: f64 = 0.5;

/// Takes live keys from the copy at once. Then it tries the bare copy after `cut off`, and the keys
/// after `done` and again at the end, when any late put has landed.
pub(super) async fn attack(rig: Arc<Rig>, device: DeviceNo, home: StolenHome) -> Result<()> {
    let overhears = rig.trace.setup.devices <= OVERHEARD_DEVICES_MAX;
    let go_on = || rig.notes.borrow().ended.is_none_or(|at| at.elapsed() < CRACKING_MAX);
    let crack = async |who: Who, loot: &mut Vec<Loot>, reach| {
        let connector = connector(who);
        let (began, reports) =
            (record::now(), home.crack_while(loot, &connector, reach, &go_on).await);
        let is_judged = overhears
            || matches!(who, Who::Disk(_))
            || rig.notes.borrow().stages.get(&device) == Some(&Stage::Done);
        let objects: BTreeSet<_> = reports.iter().filter(|_| is_judged).flat_map(taken).collect();
        rig.record.add(Fact::Cracked(Box::new(Haul {
            who,
            began,
            finished: reports.iter().all(|report| !report.cut_short),
            pickup_opened: reports.iter().any(|report| report.pickup_opened),
            documents: reports.iter().map(|report| report.documents.len() as u64).sum(),
            objects: objects.into_iter().collect(),
        })));
    };
    let with_disk = async {
        if reached(&rig, device, Stage::CutOff).await? {
            crack(Who::Disk(device), &mut Vec::new(), Reach::Everything).await;
        }
        anyhow::Ok(())
    };
    let with_keys = async {
        let (who, mut keys) = (Who::Keys(device), Vec::new());
        crack(who, &mut keys, Reach::Keys).await;
        let has_lenders = !rig.trace.lenders().is_empty();
        if let Some(loot) = keys.first_mut().filter(|_| has_lenders) {
            tokio::select! {
                () = borrow(who, loot) => {}
                is_reached = reached(&rig, device, Stage::CutOff) => drop(is_reached?),
            }
        }
        while overhears
            && timeout(OVERHEAR_PAUSE, reached(&rig, device, Stage::Done)).await.is_err()
        {
            crack(who, &mut keys, Reach::Keys).await;
        }
        if reached(&rig, device, Stage::Done).await? {
            // The short run comes first, since the long one may not get through its names.
            crack(who, &mut keys, Reach::Keys).await;
            crack(who, &mut keys, Reach::Everything).await;
            let is_over = |notes: &Notes| notes.moved.contains(&device) || notes.ended.is_some();
            if has_lenders {
                rig.notes.subscribe().wait_for(is_over).await?;
                crack(who, &mut keys, Reach::Everything).await;
            }
            rig.notes.subscribe().wait_for(|notes| notes.ended.is_some()).await?;
            crack(who, &mut keys, Reach::Keys).await;
        }
        Ok(())
    };
    tokio::try_join!(with_disk, with_keys).map(drop)
}

/// Keeps asking the lenders for all that it lacks.
async fn borrow(who: Who, loot: &mut Loot) {
    let connector = connector(who);
    let runtime = SystemRuntime::new();
    let mut borrower = Borrower::new(&connector, &runtime, who.device().into());
    loop {
        borrower.round(loot, FETCHED_SHARE).await;
        sleep(Duration::from_millis(100)).await;
    }
}

/// Waits for a stage to be claimed, and gives false if the replay ends first.
async fn reached(rig: &Rig, device: DeviceNo, stage: Stage) -> Result<bool> {
    let mut notes = rig.notes.subscribe();
    let has_come = |notes: &Notes| notes.stages.get(&device) >= Some(&stage);
    Ok(has_come(&*notes.wait_for(|notes| has_come(notes) || notes.ended.is_some()).await?))
}

/// Every object that a store's log can show as served in this run.
fn taken(report: &Report) -> impl Iterator<Item = Taken> {
    let served = report.served.iter().map(|served| {
        let outcome = match (served.opened, served.fresh) {
            (false, _) => Outcome::Sealed,
            (true, false) => Outcome::Known,
            (true, true) => Outcome::New,
        };
        (served.name, served.kind, outcome, Some(served.bytes))
    });
    let lost =
        report.unanswered.iter().map(|&(name, kind)| (name, kind, Outcome::Unanswered, None));
    served.chain(lost).map(|(name, kind, outcome, bytes)| Taken {
        name: record::id(&name.0),
        kind,
        outcome,
        bytes,
    })
}

/// The checker counts against a revocation whatever was served and is not in a haul, so a thief drops no answer.
fn connector(who: Who) -> cranny_store::Connector {
    cranny_store::Connector::new().labelled(who.label()).unhedged()
}
