use cranny_api::status::{Reply, Report, State, Usage};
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
        Reply::Usage(Usage { requests_a_second, dollars_a_month: Some(dollars), .. }) => out.explain(format!(
            "For all its spaces, this device sends those stores {requests_a_second:.1} requests a second: ${dollars:.2} a month at S3's prices."
        )),
        Reply::Usage(_) | Reply::Glanced(_) => {}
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
    indented(headline(report), report.open.iter().flat_map(details::problems))
}

fn headline(report: &Report) -> String {
    format!("{}: {}", report.folder, verdict(report))
}

/// [`brief`], with the cause of any trouble and the state of the stores.
fn in_full(report: &Report) -> String {
    let trouble = report.trouble.as_ref().filter(|_| report.state != State::Revoked);
    let trouble = trouble.map(|trouble| words::safe(trouble.in_full()));
    let problems = report.open.iter().flat_map(details::problems).collect();
    let notices = report.open.iter().flat_map(|open| people::notice_lines(&open.notices));
    let background = report.open.iter().flat_map(details::background);
    let lines = with_trouble(problems, trouble).into_iter().chain(notices).chain(background);
    indented(headline(report), lines)
}

/// Adds the trouble in place of any warning that is the same without its hint.
fn with_trouble(mut problems: Vec<String>, trouble: Option<String>) -> Vec<String> {
    if let Some(trouble) = trouble {
        problems.retain(|line| !trouble.starts_with(line));
        problems.push(trouble);
    }
    problems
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
    let mut waiting = report.open.iter().flat_map(|open| &open.waiting);
    let needs_keeper = waiting.any(|(_, why)| why.code == "lender");
    match report.state {
        State::InSync => format!("{saved}."),
        State::Fetching if needs_keeper => {
            format!("{saved}, and some of others' waits for a keeper.")
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warning_that_the_trouble_repeats_is_left_out() {
        let problems = ["Queued: a", "Store 1 is out.", "Store 2 is out."].map(String::from);
        let lines = with_trouble(problems.into(), Some("Store 1 is out. Try again.".into()));
        assert_eq!(lines, ["Queued: a", "Store 2 is out.", "Store 1 is out. Try again."]);
    }
}
