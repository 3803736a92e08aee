//! `revoke` settles whom it means and remembers that ([`plan`]), carries it out in each space
//! ([`job`]), and says how far it is ([`watch`]).

mod job;
mod moment;
mod moved;
mod plan;
mod watch;

use std::path::Path;

use anyhow::Result;
use cranny_api::{
    Text, When,
    revoke::{Goal, Pick, Picked, Remembered, Reply, Revoke},
};
use cranny_device::{Request, Target};
use cranny_engine::Stage;
use cranny_format::DeviceId;

use crate::{context::Context, describe, failure::Failure, words};

/// A moment as a space takes it, for which "now" is later than anything that it has seen.
fn as_since(when: When) -> u64 {
    match when {
        When::Now => u64::MAX,
        When::At(moment) | When::Ago(moment) => moment,
    }
}

pub async fn run(args: Revoke, cx: &Context) -> Result<()> {
    let goal = match args.until {
        Goal::CutOff => Stage::CutOff,
        Goal::Done | Goal::Moved => Stage::Done,
    };
    let plan = settle(&args, cx).await?;
    let outcome = match (watch::until(goal, &plan, cx).await, args.until) {
        (Ok(lost), Goal::Moved) => moved::wait(&lost, &plan.who(), cx).await,
        (outcome, _) => outcome.map(drop),
    };
    for session in plan.slots.iter().filter_map(|slot| cx.device().open_session(slot.id)) {
        session.folder.note_finished_revocations()?;
        session.forget_finished_requests()?;
        if session.signpost_owed()?.is_some() {
            cx.reply(Reply::SignpostOwed(session.root().into()));
        }
    }
    for refused in cx.device().dismiss_refusals()? {
        // What became of these names has just been said.
        let is_said = plan.requests.iter().any(|it| it.label == refused.label);
        if !is_said || refused.target == Target::OutOfReach {
            let (who, refusal) = (Text(refused.label), refused.refused.map(Text));
            cx.reply(Reply::Refused(Remembered { who, refusal }));
        }
    }
    outcome
}

/// Revokes devices in one space as the command does, until they are cut off.
pub async fn cut_off(devices: &[DeviceId], folder: &Path, cx: &Context) -> Result<()> {
    let roster = cx.session(folder).await?.space.devices();
    let pick = |id: &DeviceId| Picked {
        name: describe::name_in(&roster, *id),
        pick: Pick::Entry(id.to_string()),
    };
    let picked = devices.iter().map(pick).collect();
    let (until, spaces) = (Goal::CutOff, vec![folder.into()]);
    run(Revoke { picked, until, spaces, ..Revoke::default() }, cx).await
}

/// Makes the plan, and has its requests on the disk. Where the user has said yes already, they are
/// there before anything waits.
async fn settle(args: &Revoke, cx: &Context) -> Result<plan::Plan> {
    let slots = cx.chosen_slots(&args.spaces)?;
    let typed = plan::as_typed(args, &slots, cx)?;
    let _held = cx.device().hold_names(&typed);
    let record = |old: &[Request], new: &[Request]| {
        let who = words::safe(Vec::from_iter(typed.iter().map(|it| &it.label[..])).join(", "));
        let unrecorded = format!("{who} is NOT REVOKED. Mend that, and run this again.");
        cx.device().replace_requests(old, new).map_err(|it| Failure::from(it).hint(unrecorded))
    };
    if cx.has_yes() {
        record(&[], &typed)?;
    }
    let plan = plan::make(args, slots, &typed, cx).await;
    record(&typed, plan.as_ref().map_or(&[], |plan| &plan.requests))?;
    plan
}
