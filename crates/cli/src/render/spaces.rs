use cranny_api::{people::NAMESAKE, spaces::Reply};
use serde_json::json;

use super::Printer;
use crate::{codes, terminal, words};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Signpost { code, is_owed } => {
            if is_owed {
                out.warn("THE RECOVERY KIT NEEDS THIS SIGNPOST from now on. Keep it with the kit.");
            }
            out.say(json!({"signpost": code}), codes::as_shown(&code, terminal::columns()));
            out.explain("For `cranny recover`, put it in the same file as the kit, after it.");
        }
        Reply::Created(folder) => out.explain(format!("{folder} is now a space.")),
        Reply::Kit(code) => {
            out.explain("This is its recovery kit:\n");
            out.say(json!({"recovery_kit": code}), codes::as_shown(&code, terminal::columns()));
        }
        Reply::KitFile(path) => out
            .say(json!({"kit_file": path.to_string()}), format!("Its recovery kit is in {path}.")),
        Reply::KitHandedOver => out.explain(
            "\nPrint it or write it down, and keep it away from this device. \
             It is not shown again.\nIt restores the space if every device is lost, \
             and whoever holds it can read everything.\n\
             To test your copy, run `cranny recover --check --kit-file -` and type it in.",
        ),
        Reply::NothingSavesYet => out.explain(
            "Next, run `cranny sync` to save the folder, or `cranny run` to keep it in step.",
        ),
        Reply::Joined { folder, role } => out.say(
            json!({"folder": folder.to_string_lossy(), "role": role.to_string()}),
            format!("{folder} has joined the space ({role})."),
        ),
        Reply::Namesake(name) => {
            out.warn(format!("Someone else here is called {name} too. {NAMESAKE}"))
        }
        Reply::NothingFetchesYet => out.explain(
            "Next, run `cranny sync` to fetch its files, or `cranny run` to keep it in step.",
        ),
        Reply::Attached(folder) => out.say(
            json!({"folder": folder.to_string_lossy()}),
            format!("{folder} is in step again."),
        ),
        Reply::EarlierSignpost => out.warn(
            "The stores have no trace of the latest signpost, so the kit starts from an earlier \
             one. If they went back to a backup, later changes may be missing.",
        ),
        Reply::EarlierTryRevoked => out.warn("An earlier recovery on this device was stopped. The entry that it left is being revoked."),
        Reply::OtherAdmins => out.explain(
            "The space has other admins. If its stores went back to a backup, they may have \
             forgotten that one was revoked.",
        ),
        Reply::AdminsNotCutOff(why) => out.warn(format!(
            "They are NOT CUT OFF: {}. Run `cranny revoke` on each.",
            words::safe(why)
        )),
        Reply::Recovered { folder, is_whole } => {
            let how = if is_whole { "restored" } else { "NOT FULLY restored yet" };
            out.say(
                json!({"folder": folder.to_string_lossy(), "role": "admin"}),
                format!("{folder} is {how}, and this device is an admin."),
            );
            out.explain("Any old device that is not revoked is still in it: see `cranny devices`, and revoke those that are lost.");
            out.warn(
                "If a device was stolen, its thief may have erased the last saves of any device, and nothing here \
                 would show that. Keep the old devices' folders until you have compared them with this one.",
            );
        }
        Reply::CarryingOnRevocation => out.explain(
            "This device cannot call every revocation done yet, and carries on with that. You need not wait: \
             `cranny revoke` works meanwhile, and `cranny sync` finishes it.",
        ),
        Reply::KitWorks { folder, needs_login } => {
            let folder = folder.map(|folder| folder.to_string());
            let space = folder.as_deref().unwrap_or("its space");
            match needs_login {
                false => out.say(
                    json!({"kit_works": true, "folder": folder}),
                    format!("The kit works, and would restore {space}."),
                ),
                true => out.say(
                    json!({"kit_works": false, "folder": folder, "needs_login": true}),
                    format!("The kit would restore {space}, but NOT BY ITSELF."),
                ),
            }
        }
    }
}
