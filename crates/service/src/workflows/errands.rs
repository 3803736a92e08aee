//! Telling of the requests that go when a device gives up its entry in a space.

use std::path::Path;

use cranny_api::travel::{self, Reply};
use cranny_engine::Errand;

use crate::context::Context;

pub fn describe_errand(errand: Errand) -> travel::Errand {
    match errand {
        Errand::Unshare => travel::Errand::Unshare,
        Errand::Role => travel::Errand::Role,
        Errand::Store => travel::Errand::Store,
    }
}

/// Runs what may replace a folder's entry, and names the requests that have gone with that.
pub async fn replacing_entry<T>(
    folder: &Path,
    entering: impl Future<Output = T>,
    cx: &Context,
) -> T {
    let id = || cx.device().slot_of(folder).ok().map(|slot| slot.id);
    let before = id();
    let errands = before.and_then(|slot| cx.device().errands(slot).ok());
    let entered = entering.await;
    for errand in errands.into_iter().flatten().filter(|_| id() != before) {
        cx.reply(Reply::ErrandDropped(folder.into(), describe_errand(errand)));
    }
    entered
}
