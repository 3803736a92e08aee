use cranny_api::spaces::Reply;
use serde_json::json;

use super::Printer;
use crate::{codes, terminal};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Signpost { code, is_owed } => {
            if is_owed {
                out.warn("THE RECOVERY KIT NEEDS THIS SIGNPOST from now on. Keep it with the kit.");
            }
            out.say(json!({"signpost": code}), codes::as_shown(&code, terminal::columns()));
            out.explain("For `cranny recover`, put it in the same file as the kit, after it.");
        }
    }
}
