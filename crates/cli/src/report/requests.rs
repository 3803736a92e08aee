//! Revocations that no space is carrying out.

use anyhow::Result;
use cranny_device::Request;
use serde_json::json;

use crate::{context::Context, words::safe};

/// Tells of revocations that are remembered but not under way.
pub fn warn_of_requests(cx: &Context) -> Result<()> {
    for request in cx.device().requests()? {
        let state = if request.refused.is_some() { "refused" } else { "pending" };
        let json = json!({"revoking": request.label, "state": state, "trouble": request.refused});
        cx.say(json, request_in_words(&request));
    }
    Ok(())
}

/// What has become of a revocation that is not under way.
pub fn request_in_words(request: &Request) -> String {
    let name = &request.label;
    safe(match &request.refused {
        Some(why) => format!("{name} was NOT REVOKED: {why}."),
        None => format!("Revoking {name}: pending. It starts when the stores can be reached."),
    })
}
