use std::collections::BTreeSet;

use cranny_api::{
    Stage, Text,
    people::Device,
    revoke::{Going, Leaver, Milestone, Remembered, Reply, Witness},
};
use serde_json::{Value, json};

use super::{Printer, people::SIGNPOST_OWED};
use crate::words;

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Going(it) => out.explain(going(&it)),
        Reply::AlsoGoing(Leaver { device, folder, let_in_by }) => {
            let why = let_in_by.map(|by| format!(", which {by} let in")).unwrap_or_default();
            let line = format!("  In {folder} this revokes {}{why}.", device.name());
            if out.is_first(&line) {
                out.explain(line);
            }
        }
        Reply::EntryStays(folder, entry) => out.warn(format!(
            "{} has another entry, which STAYS IN {folder}: {:.8}.",
            entry.name(),
            entry.id
        )),
        Reply::SavesStop(folder) => out.warn(format!(
            "Nobody can save in {folder} from now until an admin's device changes the keys. Their \
             changes wait, and none is lost. Ask an admin to run `cranny sync`."
        )),
        Reply::Reached(it) => {
            if out.is_first(state(it.stage)) {
                out.say(milestone(&it), reached(&it) + &exceptions(&it));
            }
        }
        Reply::SpaceReached(folder, stage) => out.explain(format!("  {folder}: {stage}")),
        Reply::Uneven(it) => {
            let stages = Vec::from_iter(it.spaces.iter().map(|space| space.stage));
            if out.is_first(format!("{stages:?}")) {
                out.tell_scripts(milestone(&it));
            }
        }
        Reply::HeldUp { folder, why } => out.warn(format!("Held up in {folder}: {why}.")),
        Reply::Step(step) => out.warn(step.to_string()),
        Reply::NoSuchWitness(name) => {
            out.warn(format!("--without found no device or invite called {name}."))
        }
        Reply::StillAwaited { witness, why } => {
            out.warn(format!("Not done without {witness}: {why}."))
        }
        Reply::Moved { who } => out.say(
            json!({"state": "moved"}),
            format!("moved: {who} can no longer fetch again, or delete, what it had."),
        ),
        Reply::SignpostOwed(folder) => out.warn(format!("{folder}: {SIGNPOST_OWED}")),
        Reply::Refused(it) => out.warn(remembered(&it)),
    }
}

/// A stage, as JSON spells it.
pub fn state(stage: Stage) -> String {
    stage.to_string().replace(' ', "-")
}

pub fn witnesses(absent: &[Witness]) -> Value {
    absent.iter().map(|it| json!({"name": it.name, "id": it.id, "cause": it.matter})).collect()
}

pub fn remembered(Remembered { who, refusal }: &Remembered) -> String {
    match refusal {
        Some(why) => format!("{who} was NOT REVOKED: {why}."),
        None => format!("Revoking {who}: pending. It goes on when the stores can be reached."),
    }
}

pub fn going(Going { leavers, unread, takes_unknown }: &Going) -> String {
    let mut lines = Vec::from_iter(leavers.iter().map(leaver));
    if let Some(names) = unread {
        lines.push(format!("  whoever is called {names} in spaces that cannot be read now"));
    }
    if *takes_unknown {
        lines
            .push("  any device that those have let in, and that this one has not heard of".into());
    }
    if leavers.iter().any(|leaver| leaver.let_in_by.is_some()) {
        lines.push(
            "A later --since, or --since now, keeps those that were let in before it.".into(),
        );
    }
    format!("This cannot be undone. It revokes:\n{}", lines.join("\n"))
}

pub fn lost_since(who: &Text, let_in: &[Device]) -> String {
    let lines = let_in.iter().map(|it| format!("  {}, {}\n", it.name(), words::enrolled(it)));
    format!(
        "{who} let these devices in. Any that came after it went missing may be a thief's:\n\
         {}When did it go missing? (now keeps them all; or 3h, yesterday, 2027-01-31)",
        String::from_iter(BTreeSet::from_iter(lines))
    )
}

fn leaver(Leaver { device, folder, let_in_by }: &Leaver) -> String {
    let why = match let_in_by {
        Some(sponsor) => format!("let in by {sponsor} {}", words::enrolled(device)),
        None => format!("last seen {}", words::last_seen(device)),
    };
    format!("  {} ({}, {why}) in {folder}", device.name(), device.role)
}

fn reached(Milestone { stage, who, spaces, .. }: &Milestone) -> String {
    let (spaces, is_untold) = (&spaces[..], spaces.iter().any(|space| space.is_untold));
    match stage {
        Stage::Pending => {
            format!("pending: {who} may still fetch documents. Keep this device online.")
        }
        Stage::CutOff if is_untold => format!(
            "cut off: {who} can fetch nothing more, and nor can a copy of its disk.\n  \
             The stores did not take the request, so no admin knows yet. Keep this device online."
        ),
        Stage::CutOff => format!(
            "cut off: {who} can fetch nothing more, and nor can a copy of its disk.\n  \
             Someone who took its keys while it was running still could, until this is done."
        ),
        Stage::Done if spaces.iter().any(|space| !space.is_moved) => format!(
            "done: no key that {who} ever held opens anything that it had not fetched already.\n  \
             A keeper now moves the older files that it had fetched. They are still on its disk."
        ),
        Stage::Done => format!(
            "done: no key that {who} ever held opens anything in {}.\n  \
             Files that it had already fetched are still on its disk.",
            match spaces {
                [only] => only.folder.to_string(),
                all => format!("these {} spaces", all.len()),
            }
        ),
    }
}

/// What a stage leaves out.
fn exceptions(it: &Milestone) -> String {
    let all = BTreeSet::from_iter(it.spaces.iter().flat_map(|space| &space.exceptions));
    let invites = (it.stage == Stage::Done).then(|| "Use no invite that it made.".to_owned());
    all.into_iter().map(Text::to_string).chain(invites).map(|line| format!("\n  {line}")).collect()
}

fn milestone(it: &Milestone) -> Value {
    let spaces = it.spaces.iter().map(|space| {
        json!({
            "folder": space.folder.to_string(),
            "stage": state(space.stage),
            "waiting_for": space.waiting_for,
            "exceptions": space.exceptions,
            "absent": witnesses(&space.absent),
        })
    });
    let devices = it.leavers.iter().map(|Leaver { device, folder, let_in_by }| {
        let (name, let_in_by) =
            (device.name().to_string(), let_in_by.as_ref().map(Text::to_string));
        json!({"device": name, "folder": folder.to_string(), "let_in_by": let_in_by})
    });
    let (spaces, devices): (Value, Value) = (spaces.collect(), devices.collect());
    let mut json = json!({"state": state(it.stage), "spaces": spaces, "devices": devices});
    if it.stage == Stage::CutOff {
        json["admins_can_know"] = it.spaces.iter().all(|space| !space.is_untold).into();
    }
    json
}
