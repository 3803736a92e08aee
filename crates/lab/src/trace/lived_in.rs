//! A space with a past: two keepers, a large archive, and many single saves before the storm's load.

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

use super::{
    Op,
    load::{Builder, Shape, path},
    storm,
};

/// One machine holds about this many catalogues of that size. The rest of the roster is absent.
pub(super) const SHAPE: Shape = Shape {
    devices: 150,
    documents: 750_000,
    megabytes: 750,
    writers: 140,
    seconds: SETTLING_S + 300.0,
    ..storm::SHAPE
};

pub(super) const SAVES: u32 = 100_000;

/// `done` asks again for what was deleted within 16 minutes and S. After this long, that is a steady amount.
const SETTLING_S: f64 = 17.0 * 60.0;

/// The documents that each device has kept saving, and their size in bytes.
const PAST_DOCUMENTS: u32 = 200;
const PAST_BYTES: std::ops::Range<u64> = 500..1500;

/// A short run has five revocations, and a long one has one in this many seconds.
const REVOCATION_GAP_S: f64 = 180.0;

/// Builds what comes before the clock starts. It is the same for every seed and load, so that its disks can be reused.
pub(super) fn with_past(shape: Shape, seed: u64, saves: u32, rest_s: Option<f64>) -> Builder {
    let mut b = Builder::new(shape, 0);
    b.setup.follow.insert(0, vec!["desk/0/".into()]);
    (b.setup.lenders, b.setup.vault_after_s) = (vec![0, 1], Some(120.0));
    (b.setup.saves_singly, b.setup.rest_s) = (true, rest_s.unwrap_or(SETTLING_S));
    b.setup.history_s = 30.0 * 86_400.0;
    for serial in 0..saves {
        let device = b.writer(serial % (shape.devices - shape.admins));
        let path = path(format!("past/{device}/{}.doc", b.rng.random_range(0..PAST_DOCUMENTS)));
        let (size, seed) = (b.rng.random_range(PAST_BYTES), u64::from(serial) << 32);
        b.at(-0.5, Op::Write { device, path, size, seed });
    }
    b.rng = ChaCha8Rng::seed_from_u64(seed);
    b
}

/// Once the load has settled, writers and the admin that is no keeper are revoked at random moments.
pub(super) fn revocations(b: &mut Builder) {
    let from = SETTLING_S.min(b.part(SETTLING_S / SHAPE.seconds));
    let count = ((b.shape.seconds - from) / REVOCATION_GAP_S).max(5.0) as u32;
    let turn = (b.shape.seconds - from) / f64::from(count);
    for index in 0..count.min(b.shape.devices - b.shape.admins - 1) {
        let (t, by) = (from + turn * (f64::from(index) + b.rng.random::<f64>()), index % 2);
        let device = if index == 3 { 2 } else { b.writer(index) };
        // A cracker tries millions of names, which would slow every later revocation.
        match index + 1 == count {
            true => b.steal_and_revoke(t, by, device),
            false => b.at(t, Op::Revoke { by, device }),
        }
    }
    b.setup.warm_up_s = from;
}
