//! The lower crates' values, as [`cranny_api`] gives them to clients.

use std::{fmt::Display, path::Path};

use cranny_api::{self as api, Text, people, revoke, stores, upkeep::HeldGarbage};
use cranny_device::{Cause, Notice};
use cranny_engine::{DeviceInfo, Matter, MoveProgress, Stage, VaultStatus, Witness};
use cranny_format::{DeviceId, enrolment::Role, epoch::StoreSpec};
use cranny_store::probe;
use serde::Serialize;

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
        tag: device.profile.tag.to_string(),
        device: Text::of(&device.profile.device),
        member: Text::of(&device.profile.member),
        person: device.member.to_string(),
        role: role(device.role),
        invited_by: device.sponsor.map(|sponsor| sponsor.to_string()),
        enrolled_at: device.enrolled_at,
        claimed_enrolled_at: device.claimed_enrolled_at,
        active_at: device.active_at,
        claimed_active_at: None,
        is_revoked: device.revoked,
    }
}

/// The same, for a reply that tells when the device was last seen.
pub fn dated_device(entry: &DeviceInfo, space: &cranny_engine::Space) -> people::Device {
    people::Device { claimed_active_at: space.claimed_active_at(entry.id), ..device(entry) }
}

pub fn notice(notice: &Notice, roster: &[DeviceInfo]) -> people::Notice {
    let cause = match &notice.cause {
        Cause::RevokedBefore(witness) => people::Cause::RevokedBefore(name_in(roster, *witness)),
        Cause::RevokedFrom(folder) => people::Cause::RevokedFrom(folder.clone().into()),
        Cause::Unconfirmed => people::Cause::Unconfirmed,
        Cause::Undated(lost) => people::Cause::Undated(name_in(roster, *lost)),
        Cause::Unchecked(what) => people::Cause::Unchecked(Text::of(what)),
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

pub fn stage(stage: Stage) -> api::Stage {
    match stage {
        Stage::Pending => api::Stage::Pending,
        Stage::CutOff => api::Stage::CutOff,
        Stage::Done => api::Stage::Done,
    }
}

pub fn moving(MoveProgress { bytes_left, time_left, helpers }: MoveProgress) -> api::Moving {
    api::Moving { bytes_left, time_left, helpers }
}

pub fn vault(vault: &VaultStatus, roster: &[DeviceInfo]) -> api::upkeep::Vault {
    let names = |ids: &Vec<DeviceId>| ids.iter().map(|id| name_in(roster, *id)).collect();
    api::upkeep::Vault {
        common_bytes: vault.common_bytes,
        vaulted_bytes: vault.vaulted_bytes,
        lenders: names(&vault.lenders),
        after: vault.after,
        needs_kit: vault.needs_kit,
        sweepers: vault.sweepers.as_ref().map(names),
        is_emptying: vault.is_emptying,
        offer: None,
    }
}

/// One of the folder's reasons.
pub fn reason(reason: &(impl Serialize + Display)) -> api::Reason {
    api::Reason { code: code(reason), text: Text::of(reason) }
}

/// The name under which a variant is serialised, in kebab case.
fn code(variant: &impl Serialize) -> String {
    let stored = serde_json::to_value(variant).unwrap_or_default();
    let name = stored.as_object().and_then(|it| it.keys().next()).map(String::as_str);
    let words = name.or(stored.as_str()).unwrap_or_default().chars().enumerate();
    let code = words.flat_map(|(index, letter)| {
        (index > 0 && letter.is_uppercase()).then_some('-').into_iter().chain(letter.to_lowercase())
    });
    code.collect()
}

/// Paths, names or sentences.
pub fn texts(all: impl IntoIterator<Item: Display>) -> Vec<Text> {
    all.into_iter().map(Text::of).collect()
}

pub fn place(folder: &Path, store: &StoreSpec) -> stores::Place {
    stores::Place { folder: folder.into(), url: store.url.clone() }
}

/// What a probe found. It leaves the credential out.
pub fn trial(report: &probe::Report) -> stores::Trial {
    stores::Trial {
        url: Text::of(&report.spec.url),
        staleness: report.spec.staleness,
        staleness_seen: report.staleness_seen,
        round_trip: report.round_trip,
        can_list: report.spec.can_list,
        can_undelete: report.spec.can_undelete,
        lists_openly: report.lists_openly,
        is_temporary: report.is_temporary,
        is_throttled: report.throttled,
        presigns: report.browsers.map(|it| it.presigns),
        cors_links: report.browsers.map(|it| it.reads),
        cors_cards: report.browsers.map(|it| it.writes),
        flaws: report.flaws.iter().map(code).collect(),
        policy: probe::policy(&report.spec.url),
        summary: texts(report.to_string().lines()),
    }
}

pub fn witnesses(absent: &[Witness]) -> Vec<revoke::Witness> {
    let one = |it: &Witness| revoke::Witness {
        name: Text::of(&it.name),
        id: it.id.to_string(),
        matter: match it.matter {
            Matter::Loans => revoke::Matter::Loans,
            Matter::Keys => revoke::Matter::Keys,
            Matter::ErasedSaves | Matter::OwnSaves | Matter::Recovery => {
                revoke::Matter::ErasedSaves
            }
            Matter::Invite => revoke::Matter::Invite,
        },
    };
    absent.iter().map(one).collect()
}
