//! Traces in which compaction, repair and links have to work while nodes fail.

use std::ops::Range;

use rand::RngExt;

use super::{
    DeviceNo, HOMES, Op,
    builtin::{device_faults, store_faults},
    load::{Builder, archived},
};

/// Compactions by one admin after another, with no change of keys to hold them up until the last.
pub(super) fn compact_faults(b: &mut Builder) {
    b.setup.late_put_chance = 0.01;
    b.setup.throttle_chance = 0.005;
    for round in 0..9 {
        let by = b.rng.random_range(0..b.shape.admins);
        b.at(b.part(0.1 + 0.08 * f64::from(round)), Op::Compact { by });
        b.at(
            b.part(0.05 + 0.08 * f64::from(round)),
            Op::Delete { device: 0, path: archived(10 + round) },
        );
    }
    for moment in [0.15, 0.35, 0.55] {
        publish_views(b, moment, 0..b.shape.devices);
    }
    let stolen = b.writer(0);
    b.steal_and_revoke(b.part(0.85), 0, stolen);
    links(b, 0.3);
    device_faults(b, &[stolen]);
    store_faults(b);
}

/// Each home store in turn comes back with an old or an empty disk, around two revocations. Two
/// busy writers die for good, so what they were told was saved has to stand without them.
pub(super) fn lost_disks(b: &mut Builder) {
    b.setup.late_put_chance = 0.01;
    let first = b.rng.random_range(0..HOMES);
    for turn in 0..HOMES.min(b.shape.stores) {
        let store = (first + turn) % HOMES.min(b.shape.stores);
        let t = b.part(0.25 + 0.22 * f64::from(turn)) + b.rng.random_range(0.0..b.part(0.03));
        let is_backed_up = turn != 1;
        if is_backed_up {
            let before = b.rng.random_range(b.part(0.02)..b.part(0.22));
            b.at(t - before, Op::StoreSnapshot { store });
        }
        b.at(t, Op::StoreDown { store });
        b.at(t, if is_backed_up { Op::StoreRestore { store } } else { Op::StoreWipe { store } });
        b.at(t + b.part(0.01), Op::StoreUp { store });
        b.at(t + b.part(0.06), Op::Repair { by: turn % 2 });
    }
    b.steal_and_revoke(b.part(0.08), 0, b.writer(0));
    b.steal_and_revoke(b.part(0.57), 1, b.writer(1));
    for rank in [2, 3] {
        let t = b.rng.random_range(b.part(0.2)..b.part(0.8));
        b.at(t, Op::Kill { device: b.writer(rank) });
    }
    let restored = b.writer(4);
    b.at(b.part(0.4), Op::SnapshotDisk { device: restored });
    b.at(b.part(0.44), Op::Kill { device: restored });
    b.at(b.part(0.44), Op::RestoreDisk { device: restored });
    b.at(b.part(0.45), Op::Restart { device: restored });
    b.at(b.part(0.9), Op::Compact { by: 0 });
    links(b, 0.8);
}

/// Has each device say what it has seen, which a compaction does first. Nothing is garbage until
/// every device has, and a running one does so by itself only hourly.
pub(super) fn publish_views(b: &mut Builder, moment: f64, devices: Range<DeviceNo>) {
    for by in devices {
        let t = b.part(moment) + b.rng.random_range(0.0..b.part(0.05));
        b.at(t, Op::Compact { by });
    }
}

/// Three links: one is ended by its sharer, one by the busiest writer's revocation, and one stays,
/// with its last edit at `edited`.
fn links(b: &mut Builder, edited: f64) {
    let last = b.shape.devices - 1;
    for (number, device) in [(0, last), (1, b.writer(0)), (2, last)] {
        b.at(b.part(0.01), Op::Share { device, path: archived(number) });
        for moment in [0.2, edited] {
            b.revise(b.part(moment), 0, archived(number));
        }
        for moment in [0.1, 0.4, 0.7] {
            b.at(b.part(moment), Op::Open { path: archived(number) });
        }
    }
    let t = b.rng.random_range(b.part(0.15)..b.part(0.6));
    b.at(t, Op::Unshare { device: last, path: archived(0) });
}
