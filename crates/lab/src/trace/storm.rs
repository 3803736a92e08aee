//! The storm: revocations in a large space at its busiest, and harder variants.

use super::{
    Op,
    load::{Builder, Shape},
};

/// The storm at full size.
pub(super) const SHAPE: Shape = Shape {
    devices: 2000,
    stores: 100,
    admins: 3,
    desk_devices: 20,
    documents: 20_000,
    megabytes: 2000,
    writers: 500,
    rate: 50.0,
    seconds: 300.0,
    stale_s: 3.0,
    latency_ms: [40.0, 300.0],
};

/// When each of the five revocations comes, as a share of the trace.
const MOMENTS: [f64; 5] = [0.1, 0.28, 0.46, 0.64, 0.82];

/// Five revocations, among them the busiest writer and an admin.
pub(super) fn five_revocations(b: &mut Builder) {
    let last = b.shape.devices - 1;
    let targets = [b.writer(7), b.writer(0), last - 1, 2, b.writer(3)];
    for (index, (moment, target)) in MOMENTS.into_iter().zip(targets).enumerate() {
        b.steal_and_revoke(b.part(moment), index as u32 % 2, target);
    }
    b.setup.measure = vec![last];
}

/// A home store dies just before the second revocation, and is back after the third.
pub(super) fn home_store_killed(b: &mut Builder) {
    five_revocations(b);
    b.at(b.part(0.25), Op::StoreDown { store: 0 });
    b.at(b.part(0.5), Op::StoreUp { store: 0 });
}

/// All relays die at once: in calm, in mid-rotation, and in calm again.
pub(super) fn relays_killed(b: &mut Builder) {
    five_revocations(b);
    for t in [b.part(0.22), b.part(MOMENTS[2]) + 8.0, b.part(0.76)] {
        b.at(t, Op::KillRelays { seconds: b.part(0.15) });
    }
}

/// The admin that revokes the busiest writer dies a second later, however far it has come.
pub(super) fn admin_killed(b: &mut Builder) {
    five_revocations(b);
    b.at(b.part(MOMENTS[1]) + 1.0, Op::Kill { device: 1 });
    b.at(b.part(0.58), Op::Restart { device: 1 });
}

/// That admin dies among its grants, so another has to rotate.
pub(super) fn admin_killed_midway(b: &mut Builder) {
    five_revocations(b);
    b.at(b.part(MOMENTS[1]), Op::KillRotating { device: 1 });
    b.at(b.part(0.58), Op::Restart { device: 1 });
}

/// Twenty revocations over four fifths of the trace, by two admins in turn.
pub(super) fn twenty_revocations(b: &mut Builder) {
    for index in 0..20 {
        let (t, by, device) =
            (b.part(0.05 + 0.04 * f64::from(index)), index % 2, b.writer(index * 3));
        // Twenty crackers would be a heavier load than the devices.
        match index % 5 {
            0 => b.steal_and_revoke(t, by, device),
            _ => b.at(t, Op::Revoke { by, device }),
        }
    }
}

/// Forty devices revoked in the same moment, an admin among them.
pub(super) fn forty_at_once(b: &mut Builder) {
    let t = b.part(0.3);
    b.steal_and_revoke(t, 0, 2);
    b.steal_and_revoke(t, 0, b.writer(0));
    for index in 1..39 {
        b.at(t, Op::Revoke { by: 0, device: b.writer(index * 2) });
    }
}

/// Forty devices make 100,000 saves, ten times as fast as the storm does.
pub(super) const AGED: Shape = Shape {
    devices: 40,
    stores: 12,
    desk_devices: 2,
    documents: 400,
    megabytes: 4,
    writers: 37,
    rate: 500.0,
    seconds: 200.0,
    ..SHAPE
};

/// The last three minutes have the storm's rate, and a writer is revoked after two of them.
pub(super) fn after_many_saves(b: &mut Builder) {
    let factor = (b.shape.rate / SHAPE.rate).max(1.0);
    b.slow_down(180.0 / factor, factor);
    b.steal_and_revoke((b.shape.seconds - 60.0).max(0.0), 1, b.writer(7));
}
