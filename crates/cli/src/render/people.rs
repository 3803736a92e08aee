use cranny_api::people::{Cause, Notice, Reply};
use serde_json::json;

use super::Printer;
use crate::words;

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
    }
}

/// A cause, as JSON spells it.
pub fn cause_name(cause: &Cause) -> &'static str {
    match cause {
        Cause::RevokedFrom(_) => "revoked-elsewhere",
        Cause::Recovered => "recovered",
        Cause::LetInBy(_) => "new-device",
    }
}

/// One notice as a sentence.
pub fn notice(Notice { device, cause }: &Notice) -> String {
    let (name, role, when) = (device.name(), device.role, words::entered(device));
    match cause {
        Cause::RevokedFrom(folder) => {
            format!("{name} is revoked from {folder}, and is STILL IN this space.")
        }
        Cause::Recovered => format!("The RECOVERY KIT was used: it let in {name} ({role}) {when}."),
        Cause::LetInBy(sponsor) => format!("New device: {sponsor} let in {name} ({role}) {when}."),
    }
}
