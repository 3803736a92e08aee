use anyhow::Result;
use cranny_api::events::{Events, Reply};

use crate::context::Context;

pub async fn run(args: Events, cx: &Context) -> Result<()> {
    let log = &cx.shared().events;
    let (mut after, mut is_first) = (args.after.unwrap_or_else(|| log.end()), true);
    loop {
        let events = log.after(after);
        let has_missed = events.is_none();
        if has_missed {
            after = log.end();
        }
        if std::mem::take(&mut is_first) || has_missed {
            cx.reply(Reply::Following { after, has_missed });
        }
        for (cursor, event) in events.into_iter().flatten() {
            cx.reply(Reply::Event(cursor, event));
            after = cursor;
        }
        // A client that stalls falls behind, and costs no memory.
        cx.let_output_drain().await?;
        log.passed(after).await;
    }
}
