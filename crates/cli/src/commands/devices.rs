use std::path::PathBuf;

use anyhow::Result;
use cranny_device::Session;
use cranny_engine::Stage;
use futures::future::join_all;
use serde_json::json;

use crate::{context::Context, failure::Failure, report::Notices, words};

/// List who is in a space, with each device's role, state and last activity
#[derive(clap::Args)]
pub struct Args {
    /// The space [default: all of them]
    folder: Option<PathBuf>,
    /// Say that all of these belong, so that `cranny status` stops pointing any out
    #[arg(long)]
    checked: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let slots = cx.slots(args.folder.as_deref())?;
    let opened = join_all(slots.iter().map(|slot| async {
        let session = cx.open(slot).await?;
        // The user's word covers what they were shown, and nothing that arrives now.
        if args.checked {
            session.dismiss(&session.notices()?)?;
        }
        cx.catch_up(&session).await?;
        anyhow::Ok(session)
    }));
    let mut failures = Vec::new();
    for (slot, opened) in slots.iter().zip(opened.await) {
        cx.explain(words::path(slot.folder()));
        match opened.map_err(Failure::from) {
            Ok(session) => list(cx, &session),
            Err(failure) => {
                cx.explain(format!("  Unknown: {}.", words::safe(&failure)));
                failures.push(failure);
            }
        }
    }
    Ok(Failure::worst(failures).map_or(Ok(()), Err)?)
}

fn list(cx: &Context, session: &Session) {
    let mut roster = session.space.devices();
    roster.sort_by_cached_key(|device| (device.revoked, words::device(device)));
    let width =
        roster.iter().map(|device| words::device(device).chars().count()).max().unwrap_or(0);
    let namesakes = cranny_device::namesakes(&roster);
    for device in &roster {
        let revocation = device.revoked.then(|| session.space.revocation(device.id)).flatten();
        let stage = device.revoked.then(|| revocation.as_ref().map(|it| it.stage));
        let (state, in_words) = match stage {
            None => ("active", "active"),
            Some(Some(Stage::Pending)) => ("pending", "revoking"),
            Some(Some(Stage::CutOff)) => ("cut-off", "cut off"),
            Some(Some(Stage::Done) | None) => ("revoked", "revoked"),
        };
        let this_device = device.id == session.space.device();
        let activity = match device.active_at {
            _ if this_device => "this device".to_owned(),
            Some(moment) => format!("last seen {}", words::ago(moment)),
            None => format!("joined {}", words::enrolled(device)),
        };
        let (member, has_namesake) = (device.member, namesakes.contains(&device.member));
        let remark = if has_namesake { format!("; person {member:.4}") } else { String::new() };
        let (name, role) = (words::device(device), words::role(device.role));
        cx.say(
            json!({
                "folder": session.root().to_string_lossy(),
                "device": device.profile.device,
                "member": device.profile.member,
                "person": member.to_string(),
                "id": device.id.to_string(),
                "role": role,
                "state": state,
                "moved": revocation.map(|it| it.is_moved),
                "this_device": this_device,
                "invited_by": device.sponsor.map(|sponsor| sponsor.to_string()),
                "enrolled_at": device.enrolled_at,
                "claimed_enrolled_at": device.claimed_enrolled_at,
                "last_active": device.active_at,
            }),
            format!(
                "  {name:width$}  {:.8}  {role:9}  {in_words:8}  {activity}{remark}",
                device.id
            ),
        );
    }
    if !namesakes.is_empty() {
        cx.explain(
            "  Some go by one name and count as different people, since they were invited apart.",
        );
    }
    Notices::of(session).lines().iter().for_each(|line| cx.explain(format!("  {line}")));
}
