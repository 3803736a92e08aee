//! One file for each request.

mod browse;
mod card;
mod desktop;
mod devices;
mod edits;
mod errands;
mod events;
mod exposure;
mod forget;
mod glance;
mod history;
mod init;
mod invite;
mod join;
mod lock;
mod ls;
pub mod org;
mod page;
mod pair;
mod passphrase;
mod restore;
mod revoke;
mod role;
mod run;
mod share;
mod signpost;
mod site;
mod status;
mod store;
mod sync;
mod travel;
mod undo;
mod unshare;
mod web;

// What only a device with directories serves.
cfg_if::cfg_if! {
    if #[cfg(unix)] {
        mod attach;
        mod check;
        mod compact;
        mod create;
        mod deletions;
        mod evict;
        mod follow;
        mod get;
        mod lender;
        mod limit;
        mod mount;
        pub mod open;
        mod pause;
        mod recover;
        mod upgrade;
    }
}

use anyhow::Result;
use cranny_api::Request;
use futures::{FutureExt, future::BoxFuture};

use crate::{
    context::Context,
    failure::{Failure, Kind},
};

/// A request is listed here once it gives a true answer with neither a directory nor a mount, and reads no
/// clock but the runtime's. A browser's device serves only these.
pub fn run(request: Request, cx: &Context) -> BoxFuture<'_, Result<()>> {
    match request {
        Request::About => desktop::about(cx).boxed(),
        Request::AddPeople(args) => org::office::add(args, cx).boxed(),
        Request::CancelCard => card::own::cancel(cx).boxed(),
        Request::CancelInvite(args) => invite::cancel(args, cx).boxed(),
        Request::CheckCard(args) => card::using::check(args, cx).boxed(),
        Request::CheckIn => card::own::check_in(cx).boxed(),
        Request::Children(args) => browse::children(args, cx).boxed(),
        Request::Devices(args) => devices::run(args, cx).boxed(),
        Request::Download(args) => edits::download(args, cx).boxed(),
        Request::DropCards(args) => card::holding::drop(args, cx).boxed(),
        Request::Enrol(args) => org::member::enrol(args, cx).boxed(),
        Request::Events(args) => events::run(args, cx).boxed(),
        Request::Exposure(args) => exposure::run(args, cx).boxed(),
        Request::Fleet(args) => org::fleet::run(args, cx).boxed(),
        Request::Forget(args) => forget::run(args, cx).boxed(),
        Request::Glance => glance::run(cx).boxed(),
        Request::History(args) => history::run(args, cx).boxed(),
        Request::HoldCard(args) => card::holding::hold(args, cx).boxed(),
        Request::Init(args) => init::run(args, cx).boxed(),
        Request::Invite(args) => invite::run(args, cx).boxed(),
        Request::Join(args) => join::run(args, cx).boxed(),
        Request::ListCards => card::holding::list(cx).boxed(),
        Request::ListDeleted(args) => browse::deleted(args, cx).boxed(),
        Request::ListInvites(args) => invite::list(args, cx).boxed(),
        Request::ListStores(args) => store::inspect::list(args, cx).boxed(),
        Request::Lock => lock::lock(cx).boxed(),
        Request::Login(args) => store::credentials::login(args, cx).boxed(),
        Request::Ls(args) => ls::run(args, cx).boxed(),
        Request::MakeFolder(args) => edits::make_folder(args, cx).boxed(),
        Request::Membership => org::member::membership(cx).boxed(),
        Request::Move(args) => edits::move_to(args, cx).boxed(),
        Request::NewCard(args) => card::own::new(args, cx).boxed(),
        Request::OrderOut(args) => org::revoke::run(args, cx).boxed(),
        Request::Page(args) => page::run(args, cx).boxed(),
        Request::Pair(args) => pair::run(args, cx).boxed(),
        Request::Passphrase(args) => passphrase::run(args, cx).boxed(),
        Request::Preview(args) => browse::content::preview(args, cx).boxed(),
        Request::Remove(args) => edits::remove(args, cx).boxed(),
        Request::Restore(args) => restore::run(args, cx).boxed(),
        Request::Revoke(args) => revoke::run(args, cx).boxed(),
        Request::Run => run::run(false, cx).boxed(),
        Request::Search(args) => browse::search(args, cx).boxed(),
        Request::SetAttached(args) => org::member::set_attached(args, cx).boxed(),
        Request::SetRole(args) => role::run(args, cx).boxed(),
        Request::Settle(args) => browse::content::settle(args, cx).boxed(),
        Request::Share(args) => share::run(args, cx).boxed(),
        Request::ShareOnWeb(args) => web::run(args, cx).boxed(),
        Request::Signpost(args) => signpost::run(args, cx).boxed(),
        Request::Status(args) => status::run(args, cx).boxed(),
        Request::StatusCheck(args) => status::check(args, cx).boxed(),
        Request::Stay => run::run(true, cx).boxed(),
        Request::SyncOnce(args) => sync::run(args, cx).boxed(),
        Request::Travel(args) => travel::run(args, cx).boxed(),
        Request::Undo(args) => undo::run(args, cx).boxed(),
        Request::Unlock => lock::unlock(cx).boxed(),
        Request::Unshare(args) => unshare::run(args, cx).boxed(),
        Request::Upload(args) => edits::upload(args, cx).boxed(),
        Request::UseCard(args) => card::using::run(args, cx).boxed(),
        #[cfg(unix)]
        request if cx.device().home().has_directories() => run_with_directories(request, cx),
        _ => refuse(),
    }
}

#[cfg(unix)]
fn run_with_directories(request: Request, cx: &Context) -> BoxFuture<'_, Result<()>> {
    match request {
        Request::AccessCancelled(args) => store::credentials::cancelled(args, cx).boxed(),
        Request::AddStore(args) => store::membership::add(args, cx).boxed(),
        Request::Attach(args) => attach::run(args, cx).boxed(),
        Request::Check(args) => check::run(args, cx).boxed(),
        Request::CheckKit(args) => recover::check(args, cx).boxed(),
        Request::CheckStores(args) => store::inspect::check(args, cx).boxed(),
        Request::Compact(args) => compact::run(args, cx).boxed(),
        Request::Create(args) => create::run(args, cx).boxed(),
        Request::CreateOffice(args) => org::office::create(args, cx).boxed(),
        Request::Deletions(args) => deletions::run(args, cx).boxed(),
        Request::Evict(args) => evict::run(args, cx).boxed(),
        Request::Follow(args) => follow::run(args, cx).boxed(),
        Request::Get(args) => get::run(args, cx).boxed(),
        Request::Keeper(args) => lender::join_as_keeper(args, cx).boxed(),
        Request::LenderOff(args) => lender::turn_off(args, cx).boxed(),
        Request::LenderOn(args) => lender::turn_on(args, cx).boxed(),
        Request::Limit(args) => limit::run(args, cx).boxed(),
        Request::Pause(args) => pause::run(args, cx).boxed(),
        Request::Mount(args) => mount::mount(args, cx).boxed(),
        Request::Pin(args) => mount::pin(args, cx).boxed(),
        Request::Salvage(args) => mount::salvage(args, cx).boxed(),
        Request::Unmount(args) => mount::unmount(args, cx).boxed(),
        Request::Recover(args) => recover::run(args, cx).boxed(),
        Request::Rekey(args) => org::office::rekey(args, cx).boxed(),
        Request::RemoveStore(args) => store::membership::remove(args, cx).boxed(),
        Request::ReplaceCredential(args) => store::credentials::replace(args, cx).boxed(),
        Request::Reveal(args) => desktop::reveal(args, cx).boxed(),
        Request::StoreDestroyed(args) => store::membership::destroyed(args, cx).boxed(),
        Request::StoreRestored(args) => store::restored::run(args, cx).boxed(),
        Request::Subfolders(args) => desktop::subfolders(args, cx).boxed(),
        Request::Ui(args) => desktop::ui(args, cx).boxed(),
        Request::Upgrade(args) => upgrade::run(args, cx).boxed(),
        _ => refuse(),
    }
}

fn refuse() -> BoxFuture<'static, Result<()>> {
    let why = "a device that keeps no folders cannot do that";
    let failure = Failure::new(Kind::Usage, why).hint("Use another of your devices.");
    std::future::ready(Err(failure.into())).boxed()
}
