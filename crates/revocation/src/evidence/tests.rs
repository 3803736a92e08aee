use std::time::Duration;

use cranny_format::{keys::Secret, names::EpochKey};

use super::*;

const ME: DeviceId = DeviceId([1; 16]);
const ADMIN: DeviceId = DeviceId([2; 16]);
const HELPER: DeviceId = DeviceId([3; 16]);
const LOST: DeviceId = DeviceId([4; 16]);
const STORE: StoreId = StoreId([1; 4]);

fn epoch(depth: u32) -> EpochId {
    EpochId { depth, ..EpochId::default() }
}

/// Two epochs. The second shuts `LOST` out, and the first is emptied.
struct Fake {
    layouts: [Stratum; 2],
    emptied: BTreeSet<EpochId>,
    revoked: Vec<DeviceId>,
    issuer: DeviceId,
    finishers: BTreeMap<DeviceId, u32>,
    lookers: Vec<DeviceId>,
    reported: Pieces,
    checked: Checked,
    resurfaced: Resurfaced,
    is_destroyed: bool,
}

fn finished_here() -> Fake {
    let layout = |depth, excluded: &[DeviceId]| Stratum {
        id: epoch(depth),
        key: EpochKey(Secret::from_bytes([0; 32])),
        parents: Vec::new(),
        homes: vec![STORE],
        stores: vec![STORE],
        content_only: BTreeSet::new(),
        roles: BTreeMap::new(),
        excluded: excluded.iter().copied().collect(),
        staleness: Duration::ZERO,
        receives_moves: true,
        emptied: false,
    };
    Fake {
        layouts: [layout(0, &[]), layout(1, &[LOST])],
        emptied: [epoch(0)].into(),
        revoked: vec![LOST],
        issuer: ME,
        finishers: [(ME, 1)].into(),
        lookers: vec![ME],
        reported: [7].into(),
        checked: Checked::default(),
        resurfaced: Resurfaced::default(),
        is_destroyed: false,
    }
}

impl Records for Fake {
    fn me(&self) -> DeviceId {
        ME
    }

    fn acts_as_admin(&self) -> bool {
        true
    }

    fn own_requests(&self) -> impl Iterator<Item = DeviceId> {
        [LOST].into_iter()
    }

    fn revokes(&self, device: DeviceId) -> bool {
        self.revoked.contains(&device)
    }

    fn knows_of_a_fork(&self) -> bool {
        false
    }

    fn layout(&self, epoch: EpochId) -> Option<&Stratum> {
        self.layouts.get(epoch.depth as usize)
    }

    fn newest(&self) -> &Stratum {
        &self.layouts[1]
    }

    fn open_epochs(&self) -> impl Iterator<Item = EpochId> {
        [epoch(1)].into_iter()
    }

    fn unemptied_epochs(&self) -> impl Iterator<Item = EpochId> {
        [0, 1].into_iter().map(epoch).filter(|it| !self.emptied.contains(it))
    }

    fn stray_epochs(&self) -> impl Iterator<Item = EpochId> {
        std::iter::empty()
    }

    fn emptied(&self) -> &BTreeSet<EpochId> {
        &self.emptied
    }

    fn ancestors_of(&self, epochs: &BTreeSet<EpochId>) -> BTreeSet<EpochId> {
        epochs.iter().flat_map(|it| 0..it.depth).map(epoch).collect()
    }

    fn is_later(&self, epoch: EpochId, than: EpochId) -> bool {
        epoch > than
    }

    fn last_epoch_held_by(&self, device: DeviceId) -> Option<EpochId> {
        Some(epoch(u32::from(device != LOST)))
    }

    fn issuers(&self) -> impl Iterator<Item = (DeviceId, EpochId)> {
        [(self.issuer, epoch(1))].into_iter()
    }

    fn finished_moves(&self) -> impl Iterator<Item = EpochId> {
        self.emptied.iter().map(|it| epoch(it.depth + 1))
    }

    fn finishers(&self) -> &BTreeMap<DeviceId, u32> {
        &self.finishers
    }

    fn helpers_reports(&self) -> impl Iterator<Item = (EpochId, DeviceId, &Pieces)> {
        [(epoch(0), HELPER, &self.reported)].into_iter()
    }

    fn checked(&self) -> &Checked {
        &self.checked
    }

    fn can_tell_of_looks(&self) -> bool {
        true
    }

    fn told_looks(&self) -> impl Iterator<Item = (DeviceId, BTreeSet<EpochId>)> {
        self.lookers.iter().map(|admin| (*admin, [epoch(0)].into()))
    }

    fn resurfaced(&self) -> &Resurfaced {
        &self.resurfaced
    }

    fn is_declared_destroyed(&self, _: StoreId) -> bool {
        self.is_destroyed
    }
}

#[test]
fn keys_are_useless_only_while_every_epoch_that_they_open_stays_empty() {
    let mut fake = finished_here();
    assert!(fake.keys_of(LOST).are_useless() && !fake.keys_of(HELPER).are_useless());
    fake.resurfaced.doubt(epoch(0), STORE);
    assert!(!fake.keys_of(LOST).are_useless());
    fake.is_destroyed = true;
    assert!(fake.keys_of(LOST).are_useless());
    fake.emptied.clear();
    assert!(!fake.keys_of(LOST).are_useless());
}

#[test]
fn the_admin_that_asked_takes_no_others_look() {
    let awaited = |lookers: &[DeviceId]| {
        let fake = Fake { lookers: lookers.to_vec(), ..finished_here() };
        (fake.awaits_a_full_look(LOST), fake.awaits_own_look(LOST))
    };
    assert_eq!([awaited(&[]), awaited(&[ADMIN])], [(true, false), (false, true)]);
    assert_eq!(awaited(&[ADMIN, ME]), (false, false));
}

#[test]
fn the_loss_of_whoever_had_a_say_in_the_move_puts_it_in_doubt() {
    let losing = |device| Fake { revoked: vec![LOST, device], ..finished_here() };
    assert!(!losing(ADMIN).rests_on_a_lost_word(LOST));
    assert!(losing(HELPER).rests_on_a_lost_word(LOST));
    assert!(Fake { issuer: ADMIN, ..losing(ADMIN) }.rests_on_a_lost_word(LOST));
    let finished_by_it = |depth| Fake { finishers: [(ADMIN, depth)].into(), ..losing(ADMIN) };
    assert!(finished_by_it(1).rests_on_a_lost_word(LOST));
    assert!(!finished_by_it(2).rests_on_a_lost_word(LOST));
}
