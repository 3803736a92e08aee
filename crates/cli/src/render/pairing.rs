use cranny_api::pairing::{Offer, Reply};
use serde_json::json;

use super::Printer;
use crate::{codes, terminal, words};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Code(code) => {
            if let Some(picture) = terminal::columns().and_then(|columns| codes::qr(&code, columns))
            {
                out.explain(picture);
            }
            out.explain(codes::first_step(&code));
            match code.contains('#') {
                true => out.say(json!({"code": code, "invite": code}), format!("{code}\n")),
                false => out.say(json!({"code": code}), format!("cranny pair {code}\n")),
            }
        }
        Reply::Words { words, is_confirmed_here } => {
            out.say(json!({"words": words}), format!("The words are:\n\n    {words}\n"));
            if !is_confirmed_here {
                out.explain(
                    "Confirm on the other device, only if it shows exactly the same.\n\
                     If it is no longer waiting, this code is spent: press Ctrl-C, and start again there.",
                );
            }
        }
        Reply::Welcomed { device, spaces, role } => out.say(
            json!({"paired": device.to_string(), "spaces": spaces, "role": role.to_string()}),
            format!(
                "Paired with {device}, which joined {} ({role}).",
                words::count(spaces, "space")
            ),
        ),
        Reply::RoleKept { device, folder, role } => {
            out.warn(format!("{device} is still {role} in {folder}. `cranny role` changes that."))
        }
        Reply::NoAdmin(device) => out.explain(format!(
            "It is no admin, which is safer for a device that travels. If {device} is the one that \
             stays behind, make it one with `cranny role`."
        )),
        Reply::Joined { folder, role } => out.say(
            json!({"folder": folder.to_string_lossy(), "role": role.to_string()}),
            format!("Joined {folder} ({role})."),
        ),
        Reply::Paired { device, gives } => {
            let ways = match gives {
                Some(_) => "Later spaces go both ways.",
                None => {
                    "No space goes from here to it. To change that, pair again and answer yes, or add --yes."
                }
            };
            out.say(
                json!({"paired": device.to_string(), "gives": gives.map(|role| role.to_string())}),
                format!("Paired with {device}. {ways}\nRun `cranny sync` or `cranny run` to fetch files."),
            );
        }
    }
}

pub fn offer(Offer { folder, role, kept }: &Offer) -> String {
    match kept {
        Some(kept) => format!("  {folder} (it is in already, and stays {kept})\n"),
        None => format!("  {folder} ({role})\n"),
    }
}
