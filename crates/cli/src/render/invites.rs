use cranny_api::invites::{Effect, Reply, Unused};
use serde_json::json;

use super::Printer;
use crate::{codes, terminal, words};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Invited {
            code,
            id,
            role,
            expires,
            valid_for,
            is_admin_unasked,
            is_running,
            needs_an_admin,
        } => {
            let is_link = code.contains('#');
            if let Some(picture) = terminal::columns().filter(|_| is_link).and_then(|it| codes::qr(&code, it)) {
                out.explain(picture);
            }
            out.explain(codes::first_step(&code));
            out.say(
                json!({"invite": code, "id": id, "role": role.to_string(), "expires": expires}),
                if is_link { code } else { format!("cranny join {code} FOLDER") },
            );
            let span = words::span(valid_for);
            out.explain(format!(
                "\nIt lets in one device ({role}) within {span}. Send it privately."
            ));
            out.explain(format!("`cranny invite FOLDER --cancel {id}` ends it sooner."));
            if is_admin_unasked {
                out.explain(
                    "Keep admin rights off a device that travels: `cranny pair` makes it a writer.",
                );
            }
            if !is_running {
                out.explain(
                    "The new device waits until `cranny run` or `cranny sync` here lets it in.",
                );
            }
            if needs_an_admin {
                out.explain(
                    "This device is no admin, so an admin's device must also be online, or sync.",
                );
            }
        }
        Reply::HeldUp { by, why } => out.warn(format!(
            "The new device MUST WAIT until this one can read its other space {by}, which may have revoked \
             it: {why}. Mend that, or run `cranny forget --force` on it if it is gone for good."
        )),
        Reply::ShutsBrowsersOut { url, why } => out.warn(format!(
            "A browser CANNOT USE {url}, so it may fail to open or save some files. {}", why.0
        )),
        Reply::Unused { invites, are_only_own } => {
            if invites.is_empty() {
                out.explain("No invite is unused.");
            }
            invites.into_iter().for_each(|invite| unused(invite, out));
            if are_only_own {
                out.warn("These are only this device's. After `cranny upgrade`, devices tell each other of new ones.");
            }
        }
        Reply::Cancelled { id, by, effect } => {
            let text = match effect {
                Effect::Ended => format!("The invite {id} has ended."),
                Effect::EndsAtMakersSync => format!("The invite {id} ends when {by} next syncs."),
                Effect::NotAwaited => format!(
                    "The revocation of {by} no longer waits for the invite {id}. Its thief can STILL ANSWER \
                     that, so tell its holder not to use it."
                ),
            };
            out.say(
                json!({"id": id, "by": by.to_string(), "ended": effect == Effect::Ended}),
                text,
            );
        }
    }
}

fn unused(
    Unused { id, by, role, expires, is_for_paired_device: paired, has_old_credential }: Unused,
    out: &mut Printer,
) {
    let remark =
        if has_old_credential { " (it stops with the old credential that it holds)" } else { "" };
    let purpose = if paired { " for a paired device" } else { "" };
    out.say(
        json!({"id": id, "by": by.to_string(), "role": role.to_string(), "expires": expires, "paired": paired}),
        format!("{id}  {role}, from {by}{purpose}, until {}{remark}", words::moment(expires)),
    );
}
