use anyhow::Result;
use cranny_api::{
    Confirmation,
    travel::{Forget, Reply},
};
use cranny_device::resolve;

use crate::context::Context;

pub async fn run(args: Forget, cx: &Context) -> Result<()> {
    let root = resolve(&cx.path(&args.folder))?;
    let is_leftover = super::travel::leftover_at(&root, cx)?.is_some();
    let had_card = super::card::own::exists(cx)?;
    if !is_leftover || cx.device().slot_of(&root).is_ok() {
        leave(&args, cx).await?;
    }
    cx.device().drop_leftover(&root)?;
    cx.reply(Reply::Forgotten(root.into()));
    super::card::own::tell_of_end(had_card, cx).await
}

async fn leave(args: &Forget, cx: &Context) -> Result<()> {
    let slot = cx.whole_slot(&args.folder)?;
    if slot.is_in_use() && !args.force {
        let session = cx.session(slot.folder()).await?;
        cx.catch_up(&session).await?;
        #[cfg(unix)]
        super::mount::save(&slot, &session, cx).await?;
        super::travel::check_requests(&slot, false, cx)?;
        super::travel::check_can_leave(cx, &session).await?;
        session.space.secure_own_log().await?;
    } else {
        // A device that is out of the space can do nothing about them.
        super::travel::check_requests(&slot, args.force || slot.anchor().is_none(), cx)?;
    }
    let has_requests = cx.device().all_requests()?.iter().any(|it| it.slots.contains(&slot.id));
    if slot.is_in_use() || has_requests {
        cx.confirm(Confirmation::Forget { folder: slot.folder().into(), is_unchecked: args.force })
            .await?;
    }
    if slot.is_in_use() && !args.force {
        super::travel::check_duties(&slot, cx)?;
    }
    #[cfg(unix)]
    let _withdrawal = match slot.is_in_use() && !args.force {
        true => super::mount::withdraw(&slot, false, cx).await?,
        false => None,
    };
    let _departure =
        match cx.device().open_session(slot.id).filter(|_| slot.is_in_use() && !args.force) {
            Some(session) => Some(super::travel::depart(&session, false, cx).await?),
            None => None,
        };
    match cx.retry(|| cx.device().leave(slot.id)).await {
        Err(failure) if args.force => {
            cx.device().abandon(slot.id).await?;
            cx.reply(Reply::KeysStay(failure.0));
        }
        left => super::travel::warn_of(left?, cx),
    }
    Ok(())
}
