//! The requests that a device with no directories serves.
//!
//! A request belongs here once it gives a true answer with neither a directory nor a mount, and reads no clock
//! but the runtime's.

use anyhow::Result;
use cranny_api::Request;
use futures::{FutureExt, future::BoxFuture};

use super::{browse, devices, events, history, init, join, ls, run};
use crate::{
    context::Context,
    failure::{Failure, Kind},
};

pub fn serve(request: Request, cx: &Context) -> BoxFuture<'_, Result<()>> {
    match request {
        Request::Children(args) => browse::children(args, cx).boxed(),
        Request::Devices(args) => devices::run(args, cx).boxed(),
        Request::Events(args) => events::run(args, cx).boxed(),
        Request::History(args) => history::run(args, cx).boxed(),
        Request::Init(args) => init::run(args, cx).boxed(),
        Request::Join(args) => join::run(args, cx).boxed(),
        Request::ListDeleted(args) => browse::deleted(args, cx).boxed(),
        Request::Ls(args) => ls::run(args, cx).boxed(),
        Request::Preview(args) => browse::content::preview(args, cx).boxed(),
        Request::Run => run::run(false, cx).boxed(),
        Request::Search(args) => browse::search(args, cx).boxed(),
        Request::Stay => run::run(true, cx).boxed(),
        _ => {
            let why = "a device that keeps no folders cannot do that";
            let failure = Failure::new(Kind::Usage, why).hint("Use another of your devices.");
            std::future::ready(Err(failure.into())).boxed()
        }
    }
}
