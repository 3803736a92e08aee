//! What could let a thief in or keep the owner out, though all work is saved.

use cranny_api::people::{Chore, Notices};
use cranny_device::Session;
use cranny_format::epoch::{StoreSpec, StoreState};
use cranny_store::probe::has_temporary_credential;

use crate::describe;

/// A database that cannot be read is reported by whatever else uses it.
pub fn of(session: &Session) -> Notices {
    let is_temporary =
        |it: &StoreSpec| it.state == StoreState::Active && has_temporary_credential(it);
    let chores = [
        session.is_kit_unconfirmed().then_some(Chore::Kit),
        session.signpost_owed().ok().flatten().map(|_| Chore::Signpost),
        session.has_old_copies().then_some(Chore::OldCopies),
        session.space.stores().iter().any(is_temporary).then_some(Chore::TemporaryKey),
    ];
    let (devices, roster) = (session.notices().unwrap_or_default(), session.space.devices());
    Notices {
        devices: devices.iter().map(|notice| describe::notice(notice, &roster)).collect(),
        chores: chores.into_iter().flatten().collect(),
    }
}
