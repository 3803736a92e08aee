use std::time::Duration;

use cranny_api::{
    Stage,
    org::{AttachedSpace, Device, HeldOrder, InSpace, Membership, Reply, Space, Summary, Why},
};
use serde_json::{Value, json};

use super::{Printer, shown};
use crate::{
    codes, terminal,
    words::{self, count},
};

const REPORTED: &str = "The operator sees this device's name, its release, whether it runs, saves and has a card or a \
                        passphrase, and who is in its attached spaces. He sees no file, title or folder's name.";

const OUTSIDE: &str = "any space that is not attached";
/// No report tells of invites, and an ordinary one admits whoever holds it.
const INVITES: &str = "any space that it enters later by an unused invite. Admins see those with `cranny invite --list`";

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Founded { org, kit: Some(kit) } => {
            out.explain("It is an organisation's office. This is its recovery kit, which also replaces the operator's key:\n");
            out.say(json!({"org": org, "recovery_kit": kit}), codes::as_shown(&kit, terminal::columns()));
        }
        Reply::Founded { org, kit: None } => out.say(json!({"org": org}), "It is an organisation's office."),
        Reply::Added { person, code } => {
            if out.is_first("codes") {
                out.explain("Send each person her line privately. It is not shown again, and she runs it on each device.\n");
            }
            out.say(json!({"person": person.to_string(), "code": code}), format!("{person}:  cranny org join {code}"));
        }
        Reply::Enrolled { org, person } => {
            out.say(json!({"org": org, "person": person.to_string()}), format!("This device is enrolled as {person}'s."));
            out.explain(REPORTED);
        }
        Reply::Attached { folder, space, is_attached } => out.say(
            json!({"space": space, "attached": is_attached}),
            match is_attached {
                true => format!("{folder} is attached. The operator knows it only as {space}, and can ask its admins to revoke."),
                false => format!("{folder} ({space}) is detached. For 14 days its admins still heed an order that names this device."),
            },
        ),
        Reply::Membership(it) => membership(it, out),
        Reply::InSpace(it) => in_space(it, out),
        Reply::Summary(it) => summary(it, out),
        Reply::CardUsed { device, cut_off, pending } => out.say(
            json!({"card": device.to_string(), "cut_off": cut_off, "pending": pending}),
            format!("The card of {device} has cut it off from {}, and {pending} are pending.", count(cut_off, "space")),
        ),
        Reply::Rekeyed { generation, devices, unreached } => {
            out.say(
                json!({"generation": generation, "devices": devices}),
                format!("The operator's key is replaced, for {}. No admin starts on an order of the old one.", count(devices, "device")),
            );
            for why in unreached {
                out.warn(format!("Devices that still look at an earlier store may MISS THE NEW KEY, and need a new code: {why}"));
            }
        }
        Reply::Devices(all) if all.is_empty() => out.explain("The organisation has nobody yet. See `cranny org add`."),
        Reply::Devices(all) => all.into_iter().for_each(|it| device(it, out)),
        Reply::Spaces(all) if all.is_empty() => out.explain("No space is attached. Its admin runs `cranny org attach FOLDER`."),
        Reply::Spaces(all) => all.into_iter().for_each(|it| space(it, out)),
    }
}

fn membership(Membership { enrolled, office, attached }: Membership, out: &mut Printer) {
    let (org, person) = enrolled.map(|(org, person)| (org, person.to_string())).unzip();
    out.say(
        json!({"org": org, "person": person, "office": office.as_ref().map(|it| it.to_string_lossy())}),
        person.as_ref().map_or("This device is not enrolled.".into(), |it| format!("This device is enrolled as {it}'s. {REPORTED}")),
    );
    office
        .iter()
        .for_each(|it| out.explain(format!("It is an operator's, and the office is {it}.")));
    for it in attached {
        out.say(
            json!({"folder": it.folder.to_string_lossy(), "space": it.space, "held": held_json(&it)}),
            format!("{}  {}", it.space, it.folder),
        );
        held_lines(&it).for_each(|line| out.explain(format!("  {line}")));
    }
}

pub fn held_json(space: &AttachedSpace) -> Value {
    let order = |it: &HeldOrder| json!({"who": it.who.to_string(), "ids": it.ids, "since": it.since, "why": it.why});
    space.held.iter().map(order).collect()
}

pub fn held_lines(space: &AttachedSpace) -> impl Iterator<Item = String> {
    space.held.iter().map(|HeldOrder { who, ids, since, why }| {
        let ids = Vec::from_iter(ids.iter().map(|id| format!("{id:.12}"))).join(" ");
        format!(
            "Your organisation's order to revoke {who} WAITS FOR YOU, because {why}. If you agree, run \
             `cranny revoke {ids} --since {}`.",
            words::quoted(&words::moment(*since))
        )
    })
}

fn in_space(
    InSpace { space, stage, why, has_exceptions, is_left_out, admins }: InSpace,
    out: &mut Printer,
) {
    let (admins, mut text) = (shown(&admins), format!("  {space}  {stage}"));
    let asked = if admins.is_empty() { "an admin".into() } else { admins.join(" or ") };
    text += &match why {
        None => String::new(),
        Some(Why::NoAnswer) => format!(": no answer yet from {asked}"),
        Some(Why::Working) => ": under way".into(),
        Some(Why::NeedsWord) => {
            format!(": `cranny status` on {asked} says what a person must decide")
        }
        Some(Why::NeedsKit) => {
            ": it has no other admin, so someone must recover it with its kit".into()
        }
        Some(Why::Unvouched) => {
            format!(": only a lost device vouches for {asked}, so ask in person")
        }
        Some(Why::Detached) => ": it has left the organisation".into(),
    };
    text += if has_exceptions { " (with exceptions, which its admins see)" } else { "" };
    text += if is_left_out { " (LEFT OUT)" } else { "" };
    let json = json!({
        "space": space, "state": state(stage), "why": why, "admins": admins,
        "exceptions": has_exceptions, "left_out": is_left_out,
    });
    out.say(json, text);
}

fn summary(Summary { stage, spaces, left_out, outside, unnamed }: Summary, out: &mut Printer) {
    let mut text = match spaces + left_out {
        0 => "Done: no attached space is known to have let it in.".to_owned(),
        _ => words::sentence(&format!("{stage} in {}", count(spaces, "attached space"))),
    };
    let gaps = [
        (left_out > 0).then(|| format!("{} that you named", count(left_out, "space"))),
        // It may have joined one since, and one may have been attached.
        Some(outside.map_or(OUTSIDE.to_owned(), |it| {
            format!("{OUTSIDE}: it had {it} when it last reported")
        })),
        (unnamed > 0)
            .then(|| format!("members who have not enrolled, in {}", count(unnamed, "space"))),
        Some(INVITES.to_owned()),
    ];
    for gap in gaps.into_iter().flatten().filter(|_| stage > Stage::Pending) {
        text += &format!("\n  That LEAVES OUT {gap}.");
    }
    let json = json!({
        "state": state(stage), "spaces": spaces, "left_out": left_out, "outside": outside, "unnamed": unnamed,
        "unused_invites": null,
    });
    out.say(json, text);
}

fn state(stage: Stage) -> String {
    stage.to_string().replace(' ', "-")
}

fn device(Device { person, name, tag, is_ordered_out, report }: Device, out: &mut Printer) {
    let it = report.as_ref();
    let json = json!({
        "person": person.to_string(), "device": name.as_ref().map(ToString::to_string), "tag": tag,
        "ordered_out": is_ordered_out, "release": it.map(|it| it.release.to_string()),
        "last_contact": it.map(|it| it.at), "stale": it.map(|it| it.is_stale),
        "outdated": it.map(|it| it.is_outdated), "running": it.map(|it| it.is_running),
        "failing": it.map(|it| it.is_failing), "unsaved_s": it.map(|it| it.unsaved_s),
        "card": it.map(|it| it.has_card), "passphrase": it.map(|it| it.has_passphrase),
    });
    let notes = match it {
        _ if is_ordered_out => "ordered out".to_owned(),
        None if name.is_none() => "NOT ENROLLED".to_owned(),
        None => "NO REPORT".to_owned(),
        Some(it) => {
            let unsaved = format!("UNSAVED for {}", words::span(Duration::from_secs(it.unsaved_s)));
            let notes = [
                (it.is_stale, "STALE"),
                (it.is_failing, "FAILING"),
                (it.unsaved_s > 0, &unsaved),
                (it.is_outdated, "OUTDATED"),
                (!it.is_running, "not running"),
                (!it.has_card, "no card"),
                (!it.has_passphrase, "no passphrase"),
            ];
            let notes = Vec::from_iter(notes.iter().filter(|it| it.0).map(|it| it.1));
            format!("{:<7} {:<16} {}", it.release, words::ago(it.at), notes.join(", "))
        }
    };
    let who = name.map_or(person.to_string(), |name| format!("{person}/{name}"));
    out.say(json, format!("{who:<23} {notes}").trim_end());
}

fn space(Space { space, devices, admins, unnamed, reporters }: Space, out: &mut Printer) {
    let running = reporters.iter().filter(|(_, runs)| *runs).count();
    let names = Vec::from_iter(reporters.iter().map(|(name, _)| name.to_string()));
    let mut text = match devices.zip(admins) {
        None => format!("{space}  NO ADMIN whose word counts has reported"),
        Some((devices, admins)) => {
            let running = if running == 0 { "NONE".into() } else { running.to_string() };
            format!(
                "{space}  {}, {} ({}), {running} running",
                count(devices, "device"),
                count(admins, "admin"),
                names.join(", ")
            )
        }
    };
    if let Some(unnamed) = unnamed.filter(|it| *it > 0) {
        text += &format!(", {} NOT ENROLLED", count(unnamed, "member"));
    }
    let json = json!({
        "space": space, "devices": devices, "admins": admins, "admins_running": running,
        "unnamed": unnamed, "reporters": names,
    });
    out.say(json, text);
}
