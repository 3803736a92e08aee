//! The lower crates' values, as [`cranny_api`] gives them to clients.

use cranny_api::{self as api, Text, people, upkeep::HeldGarbage};
use cranny_device::{Cause, Notice};
use cranny_engine::DeviceInfo;
use cranny_format::{DeviceId, enrolment::Role};

/// `ana/laptop`.
pub fn name(device: &DeviceInfo) -> Text {
    Text(format!("{}/{}", device.profile.member, device.profile.device))
}

/// The name of a device in `roster`, or else its id.
pub fn name_in(roster: &[DeviceInfo], id: DeviceId) -> Text {
    roster.iter().find(|info| info.id == id).map_or_else(|| Text(format!("{id:.8}")), name)
}

/// An entry of the roster.
pub fn device(device: &DeviceInfo) -> people::Device {
    people::Device {
        id: device.id.to_string(),
        device: Text::of(&device.profile.device),
        member: Text::of(&device.profile.member),
        person: device.member.to_string(),
        role: role(device.role),
        invited_by: device.sponsor.map(|sponsor| sponsor.to_string()),
        enrolled_at: device.enrolled_at,
        claimed_enrolled_at: device.claimed_enrolled_at,
        active_at: device.active_at,
        is_revoked: device.revoked,
    }
}

pub fn notice(notice: &Notice, roster: &[DeviceInfo]) -> people::Notice {
    let cause = match &notice.cause {
        Cause::RevokedFrom(folder) => people::Cause::RevokedFrom(folder.clone().into()),
        Cause::Recovered => people::Cause::Recovered,
        Cause::LetInBy(sponsor) => people::Cause::LetInBy(name_in(roster, *sponsor)),
    };
    people::Notice { device: device(&notice.device), cause }
}

pub fn held_garbage(roster: &[DeviceInfo], held: &[(DeviceId, u64)]) -> Vec<HeldGarbage> {
    held.iter().map(|&(id, bytes)| HeldGarbage { device: name_in(roster, id), bytes }).collect()
}

pub fn role(role: Role) -> api::Role {
    match role {
        Role::ReadOnly => api::Role::ReadOnly,
        Role::Writer => api::Role::Writer,
        Role::Admin => api::Role::Admin,
    }
}

/// The reverse of [`role`].
pub fn asked_role(role: api::Role) -> Role {
    match role {
        api::Role::ReadOnly => Role::ReadOnly,
        api::Role::Writer => Role::Writer,
        api::Role::Admin => Role::Admin,
    }
}
