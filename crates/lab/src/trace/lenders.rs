//! Traces in which old content lies in a vault.

use rand::RngExt;

use super::{
    DeviceNo, Op,
    builtin::{device_faults, store_faults, take_out},
    load::{Builder, Shape, archived},
    storm,
    upkeep::publish_views,
};

/// How long a thief has to borrow before the theft is noticed.
const HEAD_START_S: f64 = 20.0;

pub(super) const MORNING: Shape = Shape {
    devices: 240,
    stores: 12,
    documents: 4000,
    megabytes: 200,
    writers: 20,
    rate: 5.0,
    seconds: 240.0,
    ..storm::SHAPE
};

/// How long the devices of a morning take to wake, and how many old files each then opens, and how far apart.
const WAKING_S: f64 = 60.0;
const MORNING_READS: u32 = 3;
const READING_S: f64 = 10.0;

/// All but the admins and the writers are off for the first half. Two writers are revoked as the others wake.
pub(super) fn morning(b: &mut Builder) {
    (b.setup.lenders, b.setup.vault_after_s) = (vec![0, 1], Some(20.0));
    let (dawn, shelved) = (b.part(0.5), b.archived_documents());
    for device in b.shape.admins + b.shape.writers..b.shape.devices {
        let mut t = dawn + b.rng.random_range(0.0..WAKING_S);
        b.at(0.0, Op::Offline { device });
        b.at(t, Op::Online { device });
        for _ in (0..MORNING_READS).filter(|_| shelved > 0) {
            t += b.rng.random_range(0.0..READING_S);
            let path = archived(b.rng.random_range(0..shelved));
            b.at(t, Op::Read { device, path });
        }
    }
    b.steal_and_revoke(dawn + 0.1 * WAKING_S, 2, b.writer(0));
    b.at(dawn + 0.7 * WAKING_S, Op::Revoke { by: 0, device: b.writer(1) });
}

/// Two lenders fail in turn while others read old files, and a thief borrows. Then one lender is
/// stolen, and the other opens a new vault.
pub(super) fn lender_faults(b: &mut Builder) {
    b.setup.lenders = vec![0, 1];
    b.setup.vault_after_s = Some(20.0);
    b.setup.late_put_chance = 0.01;
    b.setup.throttle_chance = 0.005;
    add_reads(b, 1.0);
    rob(b, b.part(0.15), 2, b.writer(0));
    for (moment, lender) in [(0.05, 0), (0.17, 1), (0.27, 0), (0.37, 1)] {
        take_out(b, lender, b.part(moment), b.part(0.06));
    }
    for number in 0..10 {
        b.at(b.part(0.02), Op::Delete { device: 0, path: archived(number) });
    }
    publish_views(b, 0.2, 0..b.shape.devices);
    b.at(b.part(0.3), Op::Compact { by: 2 });
    b.at(b.part(0.04), Op::Share { device: 2, path: archived(10) });
    for moment in [0.3, 0.95] {
        b.at(b.part(moment), Op::Open { path: archived(10) });
    }
    b.steal_and_revoke(b.part(0.5), 0, 1);
    b.at(b.part(0.7), Op::Lend { device: 0 });
    rob(b, b.part(0.9), 0, b.writer(1));
    device_faults(b, &[0, 1]);
    store_faults(b);
}

/// The only lender is stolen, and another admin gets the vault back with the kit. Later it turns
/// the vault off, and everything must open with no lender.
pub(super) fn lost_lender(b: &mut Builder) {
    b.setup.lenders = vec![1];
    add_reads(b, 1.0);
    b.steal_and_revoke(b.part(0.1), 0, 1);
    b.at(b.part(0.25), Op::Lend { device: 0 });
    b.at(b.part(0.7), Op::Resign { device: 0 });
    device_faults(b, &[0, 1]);
    store_faults(b);
}

/// Has devices open this many of the archive's documents a second, at random.
pub(super) fn add_reads(b: &mut Builder, rate: f64) {
    let shelved = b.archived_documents();
    for _ in (0..(rate * b.shape.seconds) as u64).filter(|_| shelved > 0) {
        let (t, number) =
            (b.rng.random_range(0.0..b.shape.seconds), b.rng.random_range(0..shelved));
        let device = b.rng.random_range(0..b.shape.devices);
        b.at(t, Op::Read { device, path: archived(number) });
    }
}

fn rob(b: &mut Builder, t: f64, by: DeviceNo, device: DeviceNo) {
    b.at((t - HEAD_START_S).max(0.0), Op::SnapshotDisk { device });
    b.at(t, Op::Revoke { by, device });
}
