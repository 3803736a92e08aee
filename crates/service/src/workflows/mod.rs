//! One file for each request.

mod check;
mod compact;
mod events;
mod evict;
mod history;
mod init;
mod limit;
mod lock;
pub mod ls;
mod role;
mod run;
pub mod signpost;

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
        Request::Run => run::run(cx).boxed(),
        Request::SetRole(args) => role::run(args, cx).boxed(),
        Request::Signpost(args) => signpost::run(args, cx).boxed(),
        Request::Unlock => lock::unlock(cx).boxed(),
    }
}
