use cranny_api::status::{Reply, Report, State};
use serde_json::{Value, json};

use super::{Printer, details, people, revoke};
use crate::words::{self, count};

pub fn show(reply: Reply, out: &mut Printer) {
    match reply {
        Reply::NoSpaces => out.explain("This device has no spaces yet. See `cranny create` and `cranny join`."),
        Reply::Status(report) => out.say(json(&report), in_full(&report)),
        Reply::Synced(report) => {
            if out.is_first(report.folder.to_string()) {
                out.say(json(&report), brief(&report));
            }
        }
        Reply::Offered(folder) => out.say(
            json!({"folder": folder.to_string_lossy(), "state": "joining"}),
            format!("{folder}: NEW, from a paired device. It arrives after that one's next sync."),
        ),
        Reply::Notices(folder, notices) => out.warn(indented(format!("{folder}:"), people::notice_lines(&notices))),
        Reply::LinkOutgrown(path) => out.warn(format!(
            "The link to {path} keeps its last version. To show the new one, run `cranny share` again."
        )),
        Reply::Remembered(it) => {
            let state = if it.refusal.is_some() { "refused" } else { "pending" };
            out.say(json!({"revoking": it.who, "state": state, "trouble": it.refusal}), revoke::remembered(&it));
        }
        Reply::NotRunning => out.explain("`cranny run` is not running, so nothing is saved or fetched until `cranny sync`."),
        Reply::SleepUnguarded { why } => out.explain(super::events::sleep_unguarded(&why)),
        Reply::MaySwap => out.explain("Keys in memory may be swapped to this computer's disk. Encrypt its swap."),
    }
}

fn json(report: &Report) -> Value {
    let mut line = details::json(report.open.as_ref());
    line["folder"] = json!(report.folder.to_string_lossy());
    line["state"] = json!(report.state);
    line["running"] = json!(report.is_running);
    line["queued"] = json!(report.queued);
    line["trouble"] = json!(report.trouble.as_ref().map(|failure| &failure.message));
    if report.queued.is_none() {
        line["saved"] = Value::Null;
    }
    line
}

/// The verdict, and what needs the user.
fn brief(report: &Report) -> String {
    let text = format!("{}: {}", report.folder, verdict(report));
    indented(text, report.open.iter().flat_map(details::problems))
}

/// [`brief`], with the cause of any trouble and the state of the stores.
fn in_full(report: &Report) -> String {
    let trouble = report.trouble.iter().filter(|_| report.state != State::Revoked);
    let trouble = trouble.map(|trouble| words::safe(trouble.in_full()));
    let notices = report.open.iter().flat_map(|open| people::notice_lines(&open.notices));
    let background = report.open.iter().flat_map(details::background);
    indented(brief(report), trouble.chain(notices).chain(background))
}

fn verdict(report: &Report) -> String {
    let work = match report.queued {
        Some(0) => "No change is waiting to be saved.".to_owned(),
        Some(queued) => format!("{} queued, and only on this device.", count(queued, "change")),
        None => "Changes here may not be saved.".to_owned(),
    };
    let saved = match report.open.as_ref().map_or(0, |open| open.unread_bytes) {
        0 => "SAFE. All your work is saved",
        _ => "PARTLY CHECKED. All work that shows is saved",
    };
    match report.state {
        State::InSync => format!("{saved}."),
        State::Fetching if report.is_running => format!("{saved}, and others' is on its way."),
        State::Fetching => format!("{saved}, and others' waits for `cranny sync`."),
        State::Unchecked => {
            "NOT CHECKED. It is large: `cranny status --look` looks for unsaved changes.".to_owned()
        }
        State::Queued => format!("NOT SAVED YET. {work}"),
        State::NeedsAttention => "NEEDS ATTENTION. Everything else is saved.".to_owned(),
        State::Joining => "JOINING. This device has not been let in yet.".to_owned(),
        State::Offline => format!("NOT UP TO DATE. {work}"),
        State::Stopped => format!("STOPPED. {work}"),
        State::Revoked => "REVOKED. Its files stay, and no longer sync.".to_owned(),
    }
}

fn indented(text: String, lines: impl IntoIterator<Item = String>) -> String {
    lines.into_iter().fold(text, |text, line| text + "\n  " + &line)
}
