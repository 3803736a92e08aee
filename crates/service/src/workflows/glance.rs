use anyhow::Result;
use cranny_api::status::{Glance, Reply, Report, State};
use cranny_device::Slot;

use crate::{context::Context, cost, report};

pub async fn run(cx: &Context) -> Result<()> {
    let mut glances = Vec::from_iter(cx.device().slots()?.iter().map(|slot| at(slot, cx)));
    if let Some(usage) = cost::fill_in(glances.iter_mut().map(|it| &mut it.report), cx) {
        cx.reply(Reply::Usage(usage));
    }
    glances.into_iter().for_each(|it| cx.reply(Reply::Glanced(it)));
    Ok(())
}

fn at(slot: &Slot, cx: &Context) -> Glance {
    let space = slot.id.to_string();
    let Some(session) = cx.device().open_session(slot.id) else {
        let state = match slot.anchor() {
            _ if slot.is_joining() => State::Joining,
            Some(_) => State::Offline,
            None => State::Revoked,
        };
        let (folder, is_running) = (slot.folder().into(), cx.is_running());
        let report = Report { folder, state, is_running, queued: None, trouble: None, open: None };
        return Glance { space, report, news_age_s: None };
    };
    let mut report = report::of_open(cx, &session, session.folder.status(), None);
    if report::is_late(&session) && !matches!(report.state, State::Queued | State::Stopped) {
        report.state = State::Offline;
    }
    let news_age_s = session.space.status().news_age.map(|age| age.as_secs_f64());
    Glance { space, report, news_age_s }
}
