//! Revocations that no open space is carrying out.

use std::collections::BTreeSet;

use anyhow::Result;
use cranny_device::{Request, Slot};
use serde_json::json;

use crate::{
    context::Context,
    words::{self, safe},
};

/// Tells of revocations that are remembered but not under way.
pub fn warn_of_requests(cx: &Context) -> Result<()> {
    let (device, mut told) = (cx.device(), BTreeSet::new());
    let (slots, waiting) = (device.slots()?, device.requests()?);
    for mut request in device.all_requests()? {
        let is_open =
            |id: &_| device.open_session(*id).is_some_and(|it| it.space.check_running().is_ok());
        if !waiting.contains(&request) && request.slots.iter().all(is_open) {
            continue;
        }
        request.refused = request.refused.take().or_else(|| stranded(&request, &slots));
        let state = if request.refused.is_some() { "refused" } else { "pending" };
        let json = json!({"revoking": request.label, "state": state, "trouble": request.refused});
        let text = request_in_words(&request);
        if told.insert(text.clone()) {
            cx.say(json, text);
        }
    }
    Ok(())
}

/// Why a request cannot go on, if this device is in none of the spaces that it has left to do.
fn stranded(request: &Request, slots: &[Slot]) -> Option<String> {
    let slots = Vec::from_iter(slots.iter().filter(|slot| request.slots.contains(&slot.id)));
    let folders = Vec::from_iter(slots.iter().map(|slot| words::path(slot.folder())));
    let place = if slots.is_empty() { "its space".to_owned() } else { folders.join(" and ") };
    slots.iter().all(|slot| slot.anchor().is_none()).then(|| {
        format!("this device was out of {place} before that was done. Ask an admin, or join again")
    })
}

/// What has become of a revocation that is not under way.
pub fn request_in_words(request: &Request) -> String {
    let name = &request.label;
    safe(match &request.refused {
        Some(why) => format!("{name} was NOT REVOKED: {why}."),
        None => format!("Revoking {name}: pending. It goes on when the stores can be reached."),
    })
}
