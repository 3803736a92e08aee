use cranny_api::desktop::Reply;
use serde_json::json;

use super::Printer;

pub fn show(reply: Reply, out: &mut Printer) {
    // No command asks for the others.
    let Reply::Page { url } = reply else { return };
    out.say(json!({"url": url}), url.as_deref().unwrap_or("The page is off."));
}
