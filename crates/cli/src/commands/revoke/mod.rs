//! `revoke` settles whom it means and remembers that ([`plan`]), carries it out in each space
//! ([`job`]), and says how far it is ([`watch`]).

mod job;
mod moved;
mod plan;
mod watch;

use std::path::{Path, PathBuf};

use anyhow::Result;
use cranny_device::{Request, Target};
use cranny_engine::Stage;
use cranny_format::DeviceId;

use crate::{
    context::Context,
    failure::Failure,
    report,
    when::{self, When},
    words,
};

/// Take a lost device, or a member, out of every space
///
/// It prints each state as it becomes true. Pending: nothing holds yet. Cut off: the device, and any
/// copy of its disk, can fetch nothing more. Done: nor can someone who took its keys while it was
/// running. In a space with lenders, those keys may still fetch older files that the device had
/// fetched already, until it is moved. If this command is stopped, `cranny run` or `cranny sync`
/// carries on.
#[derive(clap::Args)]
pub struct Args {
    /// A device's name, MEMBER/DEVICE, or an id from `cranny devices`
    #[arg(value_name = "DEVICE", required_unless_present = "members")]
    devices: Vec<String>,
    /// Remove a member with all their devices. Give their name, or the id of one. It can be repeated
    #[arg(long = "member", value_name = "NAME")]
    members: Vec<String>,
    /// When it went missing: now, 3h, yesterday or 2027-01-31. Devices that it let in since then are
    /// revoked with it, and are named first
    #[arg(long, value_name = "WHEN", value_parser = when::moment)]
    since: Option<When>,
    /// The state to wait for
    #[arg(long, value_name = "STATE", default_value = "done")]
    until: Until,
    /// Revoke in this space only. It can be repeated
    #[arg(long = "space", value_name = "FOLDER")]
    spaces: Vec<PathBuf>,
    /// Do not let done wait for this device or invite, which an earlier try has named. A thief may then
    /// get what it stands for. It holds for every admin, and can be repeated
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
    /// Go ahead even if that leaves a space with no admin. Its recovery kit must then finish the job
    #[arg(long)]
    last_admin: bool,
}

impl Args {
    fn since(&self) -> Option<u64> {
        self.since.map(as_since)
    }
}

/// A moment as a space takes it, for which "now" is later than anything that it has seen.
fn as_since(when: When) -> u64 {
    match when {
        When::Now => u64::MAX,
        When::At(moment) | When::Ago(moment) => moment,
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Until {
    CutOff,
    Done,
    Moved,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let goal = match args.until {
        Until::CutOff => Stage::CutOff,
        Until::Done | Until::Moved => Stage::Done,
    };
    let plan = settle(&args, cx).await?;
    let outcome = match (watch::until(goal, &plan, cx).await, args.until) {
        (Ok(lost), Until::Moved) => moved::wait(&lost, &plan.who(), cx).await,
        (outcome, _) => outcome.map(drop),
    };
    for session in plan.slots.iter().filter_map(|slot| cx.device().open_session(slot.id)) {
        session.folder.note_finished_revocations()?;
        session.forget_finished_requests()?;
        if session.signpost_owed()?.is_some() {
            cx.warn(format!("{}: {}", words::path(session.root()), report::SIGNPOST_OWED));
        }
    }
    for refused in cx.device().dismiss_refusals()? {
        // What became of these names has just been said.
        let is_said = plan.requests.iter().any(|it| it.label == refused.label);
        if !is_said || refused.target == Target::OutOfReach {
            cx.warn(report::request_in_words(&refused));
        }
    }
    outcome
}

/// Revokes devices in one space as the command does, until they are cut off.
pub async fn cut_off(devices: &[DeviceId], folder: &Path, cx: &Context) -> Result<()> {
    let ids = devices.iter().map(DeviceId::to_string);
    let line = ["revoke", "--until", "cut-off"].map(String::from).into_iter().chain(ids);
    let command = <Args as clap::Args>::augment_args(clap::Command::new("revoke"));
    let args: Args = clap::FromArgMatches::from_arg_matches(&command.try_get_matches_from(line)?)?;
    run(Args { spaces: vec![folder.to_owned()], ..args }, cx).await
}

/// Makes the plan, and has its requests on the disk. Where the user has said yes already, they are
/// there before anything waits.
async fn settle(args: &Args, cx: &Context) -> Result<plan::Plan> {
    let slots = cx.chosen_slots(&args.spaces)?;
    let typed = plan::as_typed(args, &slots, cx);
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
