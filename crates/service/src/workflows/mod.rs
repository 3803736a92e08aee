//! One file for each request.

mod check;
mod compact;
mod deletions;
mod devices;
mod events;
mod evict;
mod exposure;
mod follow;
mod get;
mod history;
mod init;
mod lender;
mod limit;
mod lock;
pub mod ls;
mod pair;
mod restore;
mod role;
mod run;
pub mod signpost;
mod undo;
mod upgrade;

use anyhow::Result;
use cranny_api::Request;
use futures::{FutureExt, future::BoxFuture};

use crate::context::Context;

pub fn run(request: Request, cx: &Context) -> BoxFuture<'_, Result<()>> {
    match request {
        Request::Check(args) => check::run(args, cx).boxed(),
        Request::CommandLine(line) => (cx.shared().settings.untyped)(line.args, cx),
        Request::Compact(args) => compact::run(args, cx).boxed(),
        Request::Events(args) => events::run(args, cx).boxed(),
        Request::Evict(args) => evict::run(args, cx).boxed(),
        Request::History(args) => history::run(args, cx).boxed(),
        Request::Init(args) => init::run(args, cx).boxed(),
        Request::Limit(args) => limit::run(args, cx).boxed(),
        Request::Lock => lock::lock(cx).boxed(),
        Request::Ls(args) => ls::run(args, cx).boxed(),
        Request::Get(args) => get::run(args, cx).boxed(),
        Request::Follow(args) => follow::run(args, cx).boxed(),
        Request::Deletions(args) => deletions::run(args, cx).boxed(),
        Request::Restore(args) => restore::run(args, cx).boxed(),
        Request::Undo(args) => undo::run(args, cx).boxed(),
        Request::Exposure(args) => exposure::run(args, cx).boxed(),
        Request::Devices(args) => devices::run(args, cx).boxed(),
        Request::LenderOn(args) => lender::turn_on(args, cx).boxed(),
        Request::LenderOff(args) => lender::turn_off(args, cx).boxed(),
        Request::Pair(args) => pair::run(args, cx).boxed(),
        Request::Run => run::run(cx).boxed(),
        Request::SetRole(args) => role::run(args, cx).boxed(),
        Request::Signpost(args) => signpost::run(args, cx).boxed(),
        Request::Upgrade(args) => upgrade::run(args, cx).boxed(),
        Request::Unlock => lock::unlock(cx).boxed(),
    }
}
