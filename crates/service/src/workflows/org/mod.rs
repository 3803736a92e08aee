//! An organisation.

pub mod fleet;
pub mod member;
pub mod office;
pub mod revoke;

use anyhow::Result;
use cranny_api::Progress;
use cranny_device::Session;

use crate::{context::Context, failure::Failure};

pub const REKEYING: &str = "`cranny org rekey` has not finished, so admins may obey the old key and miss new \
                            orders; unless it is still going, run it again";

/// This goes before a sweep, which may then wait for an earlier charter's stores.
fn warn_of_rekey(office: &Session, cx: &Context) {
    if office.is_rekeying() {
        cx.reply(cranny_api::travel::Reply::Overridden(Failure::error(REKEYING).0));
    }
}

/// The office that this device is in.
async fn open_office(cx: &Context) -> Result<Session> {
    let slots = cx.slots(None)?;
    let open = slots.iter().filter_map(|slot| cx.device().open_session(slot.id));
    let (mut offices, mut unread) = (Vec::from_iter(open.filter(Session::is_office)), Vec::new());
    if offices.is_empty() {
        (offices, unread) =
            cx.showing(|| Progress::CatchingUp, cx.device().read_spaces(None)).await;
        offices.retain(Session::is_office);
    }
    // Reading may have shown that this device is revoked.
    let slots = cx.slots(None)?;
    match (&offices[..], unread.pop()) {
        ([office], _) => cx.session(office.root()).await,
        ([], Some((_, error))) => Err(error.into()),
        ([], None)
            if slots.iter().any(|it| it.anchor().is_none())
                && slots.iter().all(|it| !it.is_in_use()) =>
        {
            Err(cranny_device::Error::from(cranny_engine::Error::Revoked).into())
        }
        ([], None) => Err(Failure::error("this device is in no organisation's office")
            .hint(
                "Run `cranny org create`, or ask an operator for an invite to the office's folder.",
            )
            .into()),
        _ => Err(Failure::error("this device is in several organisations' offices")
            .hint("Give each a home of its own, with --home.")
            .into()),
    }
}
