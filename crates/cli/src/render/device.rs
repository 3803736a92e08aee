use cranny_api::device::Reply;
use serde_json::json;

use super::Printer;

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Named { device, member } => {
            let text = format!("This device is {}/{}.", member.as_str(), device.as_str());
            out.say(json!({"device": device, "member": member}), text);
            out.explain("Next, `cranny create` shares a folder, `cranny join` enters one, and `cranny pair` brings yours.");
        }
        Reply::Locked { is_running, has_passphrase } => {
            let text = match is_running {
                true => "Locked. Nothing syncs until `cranny unlock`.",
                false => "`cranny run` is not running, so no key is in memory.",
            };
            if out.is_first("locked") {
                out.say(json!({"locked": true}), text);
                if !has_passphrase {
                    out.explain(
                        "Anyone at this device can unlock it. `cranny passphrase` stops that.",
                    );
                }
            }
        }
        Reply::Unlocked { is_running } => {
            let text = match is_running {
                true => "Unlocked.",
                false => "`cranny run` is not running, so there is nothing to keep unlocked.",
            };
            out.say(json!({"locked": false}), text);
        }
        Reply::Unasked(question) => out.warn(super::question::confirmation(question)),
        Reply::Passphrase { is_set: false } => {
            out.say(json!({"passphrase": false}), "This device has no passphrase now.")
        }
        Reply::Passphrase { is_set: true } => out.say(
            json!({"passphrase": true}),
            "The passphrase is set. If you forget it, this device must start anew and join again.",
        ),
        Reply::OldCopiesOpen(folder) => {
            out.warn(format!("What is read back from this disk can STILL OPEN {folder}."))
        }
    }
}
