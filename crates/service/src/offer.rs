//! When a space with no keeper is offered one.

use std::time::Duration;

use cranny_api::upkeep::{KeeperOffer, Occasion};
use cranny_engine::{DeviceInfo, VaultStatus};
use cranny_format::{DeviceId, enrolment::Role};

const LARGE_BYTES: u64 = 10_000_000_000;
const MANY_DEVICES: usize = 16;
/// Admins are seldom on if members have worked for so many seconds since one was heard.
const SILENCE_SECONDS: u64 = 24 * 3600;

/// What `done` takes with little to move, on stores that are up to 3 s stale.
const WAITS: Duration = Duration::from_secs(25);
/// The rate that is assumed for a move. Each byte comes down once and goes up at least one and a half times.
const MOVED_BYTES_A_SECOND: u64 = 25_000_000;

/// The offer for a device with this role. `asleep` is that device, unless it keeps running.
pub fn keeper(
    vault: &VaultStatus,
    roster: &[DeviceInfo],
    role: Role,
    asleep: Option<DeviceId>,
) -> Option<KeeperOffer> {
    let staying = || roster.iter().filter(|it| !it.revoked);
    let admins = staying().filter(|it| it.role == Role::Admin && Some(it.id) != asleep);
    let heard_at = admins.filter_map(|it| it.active_at).max().unwrap_or(0);
    let has_worked_alone = |it: &DeviceInfo| {
        let since = heard_at.max(it.enrolled_at).saturating_add(SILENCE_SECONDS);
        it.role < Role::Admin && it.active_at > Some(since)
    };
    let occasion = match () {
        () if !vault.lenders.is_empty() || vault.needs_kit => return None,
        () if staying().any(has_worked_alone) => Occasion::AdminsSeldomOn,
        () if role < Role::Admin => return None,
        () if vault.common_bytes >= LARGE_BYTES => Occasion::Large,
        () if staying().count() >= MANY_DEVICES => Occasion::ManyDevices,
        () => return None,
    };
    let moving = Duration::from_secs(vault.common_bytes / MOVED_BYTES_A_SECOND);
    Some(KeeperOffer {
        occasion,
        done_now: WAITS + moving,
        done_with_keeper: WAITS,
        bytes_a_second: MOVED_BYTES_A_SECOND,
    })
}

#[cfg(test)]
mod tests {
    use cranny_format::{DeviceTag, enrolment::Profile};

    use super::*;

    const DAY: u64 = 24 * 3600;

    fn device(number: u8, role: Role, active_at: u64) -> DeviceInfo {
        DeviceInfo {
            id: DeviceId([number; 16]),
            profile: Profile { device: "a".into(), member: "b".into(), tag: DeviceTag([0; 8]) },
            member: Default::default(),
            role,
            sponsor: None,
            enrolled_at: 0,
            claimed_enrolled_at: None,
            active_at: Some(active_at),
            sequence: 1,
            revoked: false,
        }
    }

    #[test]
    fn an_admin_is_offered_a_keeper_from_10_gb_or_16_devices_unless_there_is_one() {
        let offer = |common_bytes, devices, role, lenders: &[DeviceId]| {
            let roster = Vec::from_iter((0..devices).map(|it| device(it, Role::Admin, 0)));
            let vault = VaultStatus { common_bytes, lenders: lenders.into(), ..Default::default() };
            keeper(&vault, &roster, role, None).map(|it| (it.occasion, it.done_now.as_secs()))
        };
        assert_eq!(offer(LARGE_BYTES - 1, 15, Role::Admin, &[]), None);
        assert_eq!(offer(LARGE_BYTES, 15, Role::Admin, &[]), Some((Occasion::Large, 425)));
        assert_eq!(offer(0, 16, Role::Admin, &[]), Some((Occasion::ManyDevices, 25)));
        assert_eq!(offer(LARGE_BYTES, 16, Role::Writer, &[]), None);
        assert_eq!(offer(LARGE_BYTES, 16, Role::Admin, &[DeviceId::default()]), None);
    }

    #[test]
    fn anyone_is_offered_one_once_members_have_worked_for_a_day_with_no_admin_on() {
        let is_offered = |admin_at, role, asleep| {
            let roster = [device(0, Role::Admin, admin_at), device(1, Role::Writer, 3 * DAY)];
            keeper(&VaultStatus::default(), &roster, role, asleep).is_some()
        };
        assert!(is_offered(DAY, Role::Writer, None) && !is_offered(2 * DAY, Role::Writer, None));
        assert!(!is_offered(3 * DAY, Role::Admin, None));
        assert!(is_offered(3 * DAY, Role::Admin, Some(DeviceId([0; 16]))));
    }
}
