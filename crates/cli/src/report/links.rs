//! What `status` and `sync` say about links.

use std::collections::BTreeSet;

use cranny_engine::{LinkInfo, LinkStage, Showing, Space};
use cranny_format::DocPath;
use serde_json::{Value, json};

use crate::words::safe;

/// The files that a link may open, each with that link.
pub fn listed(space: &Space) -> Vec<(DocPath, LinkInfo)> {
    space.links().into_iter().filter_map(|link| Some((link.path.clone()?, link))).collect()
}

/// The files that have changed since an open link to them was shared.
pub fn changed(space: &Space) -> BTreeSet<DocPath> {
    let is_behind =
        |link: &LinkInfo| (link.stage, link.showing) == (LinkStage::Open, Showing::Earlier);
    space.links().into_iter().filter(is_behind).filter_map(|link| link.path).collect()
}

/// What is said when a shared file first changes.
pub fn reminder(path: &DocPath) -> String {
    format!(
        "The link to {} keeps its last version. To show the new one, run `cranny share` again.",
        safe(path)
    )
}

pub fn json(path: &DocPath, link: &LinkInfo) -> Value {
    json!({
        "path": path,
        "ending": link.stage == LinkStage::Ending,
        "follows": link.follows,
        "changed": (link.showing != Showing::Unknown).then_some(link.showing == Showing::Earlier),
        "deleted": link.showing == Showing::Nothing,
        "needs_log": link.showing == Showing::LastWhole,
    })
}

pub fn line(path: &DocPath, link: &LinkInfo) -> String {
    let remark = match link.showing {
        _ if link.stage == LinkStage::Ending => " (being ended; it may still open)",
        Showing::Nothing if link.follows => {
            " (no file now; it will show the next that is saved there)"
        }
        Showing::Nothing => " (stopped, since the file is deleted)",
        Showing::Earlier => " (changed since it was shared; `cranny share` updates the link)",
        Showing::LastWhole => " (as it was when its program last closed it)",
        Showing::Present if link.follows => " (shows whatever is saved there)",
        Showing::Present | Showing::Unknown => "",
    };
    format!("Shared by link: {}{remark}", safe(path))
}
