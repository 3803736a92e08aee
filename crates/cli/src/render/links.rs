use cranny_api::links::Reply;
use serde_json::json;

use super::Printer;
use crate::words;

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
        Reply::SharedOnWeb { link, path, files, expires, credential_for } => {
            let what = files
                .map(|count| format!(" ({})", words::count(count, "file")))
                .unwrap_or_default();
            let until = words::moment(expires);
            out.explain(format!(
                "Until {until}, anyone with this link can read {path}{what} as it is now:\n"
            ));
            let lent = Vec::from_iter(&credential_for);
            out.say(
                json!({"link": link, "expires": expires, "files": files, "credentials_for": lent}),
                link,
            );
            if let Some(store) = credential_for {
                out.explain(format!(
                    "\nThe link holds this space's own credential for {store}, so its holder can fill that \
                     store. It expires only once a device of yours or an admin's runs or syncs."
                ));
            }
            out.explain("\nIt opens in any browser, and is not shown again. `cranny unshare` ends it sooner.");
        }
        Reply::Page { folder, url } => out.say(
            json!({"folder": folder.to_string_lossy(), "page": url}),
            match url {
                Some(url) => format!("{folder}: links open on {url}"),
                None => {
                    format!("{folder} names no page. An admin does that with `cranny page URL`.")
                }
            },
        ),
        Reply::PageWritten(file) => out.say(
            json!({"path": file.to_string_lossy()}),
            format!("Wrote {file}. Put it on a host that you trust, and run `cranny page URL`."),
        ),
        Reply::SiteServed(url) => out.say(
            json!({"url": url}),
            format!("Serving the site at {url} until this is stopped. Only this computer reaches it.\nAn admin names it with `cranny page {url}`, and `cranny invite FOLDER --web` then prints a link."),
        ),
        Reply::SiteMatches { url, files } => out.say(
            json!({"url": url, "files": files}),
            format!("{url} has this release's site, in all {files} files. Its host could still show others something else."),
        ),
        Reply::ShareAgain(paths) => out.warn(format!(
            "Links for browsers stop working when the credential that made them is \
             cancelled. Share these again: {}.",
            super::shown(&paths).join(", ")
        )),
        Reply::EndWithStore(paths) => out.warn(format!(
            "The links to these end with that store. Share them again afterwards: {}.",
            super::shown(&paths).join(", ")
        )),
        Reply::Lost { folder, paths } => out.warn(format!(
            "In {folder}, these links END with the revocation or demotion of a device that knew them: {}. \
             Share them again, and send the new links.",
            super::shown(&paths).join(", ")
        )),
        Reply::OneEnded(path) => out.explain(format!("That link to {path} has ended.")),
        Reply::HiddenLeftOut(paths) => out.warn(format!(
            "The link leaves out what is hidden: {}. To send one of those, share it by itself.",
            super::shown(&paths).join(", ")
        )),
        Reply::InnerLinksStay => {
            out.warn("Other links, to what lies in it, stay. `cranny status` lists them.")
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
