use anyhow::Result;
use cranny_api::upkeep::{Pause, Reply};

use crate::{context::Context, failure::Failure};

pub async fn run(Pause { folder, is_paused }: Pause, cx: &Context) -> Result<()> {
    let slots = cx.slots(folder.as_deref())?;
    if slots.is_empty() {
        cx.reply(cranny_api::status::Reply::NoSpaces);
    }
    let mut outcomes = Vec::new();
    for slot in &slots {
        let set = async {
            cx.open(slot).await?.folder.set_paused(is_paused)?;
            cx.reply(Reply::Paused { folder: slot.folder().into(), is_paused });
            Ok::<_, Failure>(())
        };
        outcomes.push(set.await);
    }
    Ok(Failure::unless_all(outcomes)?)
}
