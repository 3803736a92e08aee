use cranny_api::{
    Stage,
    people::{Cause, Chore, Device, Listed, Notice, Notices, Reply, Roster},
};
use serde_json::json;

use super::Printer;
use crate::words;

const NEXT_STEP: &str = "Revoke any that should not be in, with `cranny revoke DEVICE --since WHEN`. \
                         If all belong, run `cranny devices --checked`.";

/// What an admin is told while the kit lacks a signpost.
pub const SIGNPOST_OWED: &str = "The RECOVERY KIT may no longer work. Run `cranny signpost FOLDER`, and \
                                 keep what it prints with the kit.";

const KIT_UNCONFIRMED: &str = "You may have NO RECOVERY KIT: its showing was broken off. Test your copy \
                               with `cranny recover --check --kit-file FILE`. With none, make the \
                               space anew.";

const OLD_COPIES: &str = "What is read back from this disk can still open this space without the \
                          passphrase. A sync with every store up ends that, once any earlier entry \
                          of this device in `cranny devices` is revoked. If it does not, \
                          `cranny passphrase` says why.";

const TEMPORARY_KEY: &str = "A store's key is a temporary one, and syncing stops when it expires. Put a \
                             lasting key in the environment, and have an admin run `cranny store \
                             credential FOLDER URL`.";

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::RoleSet { device, role } => out.say(
            json!({"device": device.to_string(), "role": role.to_string()}),
            format!("{device} is now {role}."),
        ),
        Reply::LinksEnded(links) => out.warn(format!(
            "This ends {} whose keys a demoted admin knew. Share again what is still needed.",
            words::count(links, "link")
        )),
        Reply::LinksEnding(links) => out.warn(format!(
            "{} whose keys a demoted admin knew may still open. `cranny sync` on a device of the \
             sharer's or of an admin's ends that, and `cranny status` lists what is left.",
            words::count(links, "link")
        )),
        Reply::Roster(it) => roster(it, out),
        Reply::RosterUnknown(folder, failure) => {
            out.explain(format!("{folder}\n  Unknown: {}.", words::safe(failure)))
        }
    }
}

/// A cause, as JSON spells it.
pub fn cause_name(cause: &Cause) -> &'static str {
    match cause {
        Cause::RevokedBefore(_) => "revoked-before",
        Cause::Unconfirmed => "unconfirmed",
        Cause::Undated(_) => "undated",
        Cause::Unchecked(_) => "unchecked",
        Cause::RevokedFrom(_) => "revoked-elsewhere",
        Cause::Recovered => "recovered",
        Cause::LetInBy(_) => "new-device",
    }
}

/// One notice as a sentence.
pub fn notice(Notice { device, cause }: &Notice) -> String {
    let (name, role, when) = (device.name(), device.role, words::enrolled(device));
    match cause {
        Cause::RevokedBefore(witness) => {
            format!("{witness} knows {name} ({role}) as revoked, and it is STILL IN this space.")
        }
        Cause::Unconfirmed => {
            format!(
                "{name} ({role}) is from before the recovery, and you have not said that it stays."
            )
        }
        Cause::Undated(lost) => {
            format!("{lost} let in {name} ({role}) {when}, by a date that its thief can forge.")
        }
        Cause::Unchecked(what) => format!("The lost {name} {what}."),
        Cause::RevokedFrom(folder) => {
            format!("{name} is revoked from {folder}, and is STILL IN this space.")
        }
        Cause::Recovered => format!("The RECOVERY KIT was used: it let in {name} ({role}) {when}."),
        Cause::LetInBy(sponsor) => format!("New device: {sponsor} let in {name} ({role}) {when}."),
    }
}

/// The notices, and what to do about them.
pub fn notice_lines(notices: &Notices) -> Vec<String> {
    let mut lines = super::few(notices.devices.iter().map(notice));
    lines.extend((!lines.is_empty()).then(|| NEXT_STEP.to_owned()));
    lines.extend(notices.chores.iter().map(chore));
    lines
}

pub fn chore(chore: &Chore) -> String {
    String::from(match chore {
        Chore::Kit => KIT_UNCONFIRMED,
        Chore::Signpost => SIGNPOST_OWED,
        Chore::OldCopies => OLD_COPIES,
        Chore::TemporaryKey => TEMPORARY_KEY,
    })
}

fn roster(Roster { folder, mut devices, notices, .. }: Roster, out: &mut Printer) {
    let name = |it: &Listed| it.device.name().to_string();
    out.explain(folder.to_string());
    devices.sort_by_cached_key(|it| (it.device.is_revoked, name(it)));
    let width = devices.iter().map(|it| name(it).chars().count()).max().unwrap_or(0);
    for it @ Listed { device, .. } in &devices {
        let (state, in_words) = match it.stage {
            None if it.is_yet_to_enter => ("not-entered", "not in"),
            None => ("active", "active"),
            Some(Stage::Pending) => ("pending", "revoking"),
            Some(Stage::CutOff) => ("cut-off", "cut off"),
            Some(Stage::Done) => ("revoked", "revoked"),
        };
        let activity = match device.active_at {
            _ if it.is_this_device => "this device".to_owned(),
            Some(_) => format!("last seen {}", words::last_seen(device)),
            None if it.is_yet_to_enter => {
                format!("let in {}, and has not entered", words::enrolled(device))
            }
            None => format!("joined {}", words::enrolled(device)),
        };
        let (name, Device { id, role, person, .. }) = (name(it), device);
        let remark = if it.has_namesake { format!("; person {person:.4}") } else { String::new() };
        out.say(
            json!({
                "folder": folder.to_string_lossy(),
                "device": device.device,
                "member": device.member,
                "person": person,
                "id": id,
                "role": role.to_string(),
                "state": state,
                "moved": it.is_moved,
                "this_device": it.is_this_device,
                "invited_by": device.invited_by,
                "enrolled_at": device.enrolled_at,
                "claimed_enrolled_at": device.claimed_enrolled_at,
                "last_active": device.active_at,
            }),
            format!("  {name:width$}  {id:.8}  {role:9}  {in_words:8}  {activity}{remark}"),
        );
    }
    if devices.iter().any(|it| it.has_namesake) {
        out.explain(
            "  Some go by one name and count as different people, since they were invited apart.",
        );
    }
    notice_lines(&notices).iter().for_each(|line| out.explain(format!("  {line}")));
}
