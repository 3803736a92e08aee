use cranny_api::links::Reply;
use serde_json::json;

use super::Printer;

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::Shared { link, path, follows, credentials_for } => {
            let what = match follows {
                true => format!("whatever is saved as {path}, now and later"),
                false => format!("{path} as it is now. Share it again to show later edits"),
            };
            out.explain(format!("Anyone with this link can read {what}:\n"));
            out.say(
                json!({"link": link, "follows": follows, "credentials_for": credentials_for}),
                link,
            );
            if !credentials_for.is_empty() {
                out.explain(format!(
                    "\nThe link holds this space's own credential for {}. That opens no other file, but its \
                     holder can fill that store, even after the link has ended.",
                    super::shown(&credentials_for).join(", ")
                ));
            }
            out.explain(
                "\nThey open it with `cranny open LINK OUTFILE`. End it with `cranny unshare`.",
            );
        }
        Reply::Updated { sharer } => out.explain(format!(
            "{sharer} made this link earlier, and all who hold it now get this version."
        )),
        Reply::OthersStay => {
            out.explain("Another link to this file stays as it is. `cranny status` lists them.")
        }
        Reply::EarlierReleaseFollows => out.warn(
            "An earlier release goes on showing its own edits through the links that it made, \
             until an admin runs `cranny upgrade`.",
        ),
        Reply::Ending => out.say(json!({"state": "pending"}), "Pending: the link may still open."),
        Reply::Ended(path) => {
            out.say(json!({"state": "done"}), format!("Done: no link opens {path} now."))
        }
        Reply::NoLink { path, was_shared } => {
            let more = if was_shared { " any more" } else { "" };
            out.say(json!({"state": "done"}), format!("Done: {path} has no link{more}."));
        }
        Reply::Opened { outfile, size } => out.say(
            json!({"path": outfile.to_string_lossy(), "size": size}),
            format!("Fetched {outfile}."),
        ),
    }
}
