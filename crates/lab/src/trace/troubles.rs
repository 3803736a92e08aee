//! Traces in which stores stay up and serve badly, and in which users are hard to serve.

use rand::RngExt;

use super::{
    HOMES, Op,
    builtin::take_out,
    load::{Builder, archived},
};

/// Each silence outlasts the 30 s, and any two of the home stores would do throughout.
pub(super) fn silent_stores(b: &mut Builder) {
    let homes = b.shape.stores.min(HOMES);
    let first = b.rng.random_range(0..homes);
    for (moment, store) in [(0.03, first), (0.5, (first + 1) % homes)] {
        let t = b.part(moment) + b.rng.random_range(0.0..b.part(0.05));
        b.at(t, Op::StoreSilent { store, seconds: b.part(0.35) });
        // It comes back from a restart to a store that says nothing.
        let device = b.shape.devices - 1 - store;
        b.at(t + b.part(0.02), Op::Kill { device });
        b.at(t + b.part(0.05), Op::Restart { device });
    }
    for (rank, moments) in [(0, 0.1..0.2), (1, 0.45..0.65)] {
        let moment = b.rng.random_range(moments);
        b.steal_and_revoke(b.part(moment), 0, b.writer(rank));
    }
}

/// First most stores tell one writer to come back after the revocation that then begins is done.
/// Then one store after another tells everybody to wait, through a second revocation.
pub(super) fn busy_stores(b: &mut Builder) {
    let (t, device) = (b.part(0.05) + b.rng.random_range(0.0..b.part(0.03)), b.writer(1));
    let retry_after_s = b.part(0.3).ceil() as u32;
    let first = b.rng.random_range(0..b.shape.stores.min(HOMES));
    for store in (HOMES..b.shape.stores).chain([first]) {
        b.at(
            t,
            Op::StoreBusy {
                store,
                seconds: 3.0,
                retry_after_s,
                uploads_only: false,
                device: Some(device),
            },
        );
    }
    for number in 0..4 {
        b.write(t + 0.4 * f64::from(number), device, archived(1000 + number));
    }
    b.steal_and_revoke(t + 3.0, 0, b.writer(0));
    for turn in 0..2 {
        let store = (first + turn) % b.shape.stores.min(HOMES);
        let retry_after_s = b.rng.random_range(b.part(0.03)..b.part(0.15)).ceil() as u32;
        let (t, seconds) = (b.part(0.42 + 0.27 * f64::from(turn)), b.part(0.1));
        b.at(t, Op::StoreBusy { store, seconds, retry_after_s, uploads_only: false, device: None });
    }
    let t = b.rng.random_range(b.part(0.4)..b.part(0.7));
    b.steal_and_revoke(t, 0, b.writer(2));
}

/// A store tells a writer to put a blob again later, by when a revocation has moved that blob and
/// deleted its name. The writer then dies for good, and so cleans nothing up. It happens three times.
pub(super) fn retried_puts(b: &mut Builder) {
    for round in 0..3 {
        let (t, device) = (b.part(0.05 + 0.3 * f64::from(round)), b.writer(2 * round + 1));
        let store = b.rng.random_range(0..b.shape.stores.min(HOMES));
        let retry_after_s = b.rng.random_range(23..29);
        b.at(
            t,
            Op::StoreBusy {
                store,
                seconds: 2.0,
                retry_after_s,
                uploads_only: true,
                device: Some(device),
            },
        );
        b.write(t + 0.1, device, b.desk_document(device, 100 + round));
        b.steal_and_revoke(t + 1.0, 0, b.writer(2 * round));
        b.at(t + f64::from(retry_after_s) + 3.0, Op::Kill { device });
    }
}

/// Every store has ten requests a second to give, for nearly the whole trace.
pub(super) fn rationed_store(b: &mut Builder) {
    for store in 0..b.shape.stores {
        b.at(b.part(0.02), Op::StoreRationed { store, seconds: b.part(0.98), rate: 10 });
    }
    let t = b.rng.random_range(b.part(0.5)..b.part(0.7));
    b.steal_and_revoke(t, 0, b.writer(0));
}

/// One home store is full, which stops nothing. Then all stores are, which must not stop a cut-off.
pub(super) fn full_stores(b: &mut Builder) {
    let store = b.rng.random_range(0..b.shape.stores.min(HOMES));
    b.at(b.part(0.05), Op::StoreFull { store, seconds: b.part(0.25) });
    let t = b.rng.random_range(b.part(0.4)..b.part(0.5));
    for store in 0..b.shape.stores {
        b.at(t, Op::StoreFull { store, seconds: b.part(0.3) });
    }
    b.steal_and_revoke(t + b.part(0.04), 0, b.writer(0));
    b.at(t + b.part(0.1), Op::Compact { by: 0 });
}

/// Colleagues replace files that others are fetching or hold open, while a store is out.
pub(super) fn same_files(b: &mut Builder) {
    b.setup.follow.clear();
    for round in 0..12 {
        let (t, path) = (b.part(0.03 + 0.075 * f64::from(round)), archived(round));
        let (size, seed) = (b.rng.random_range(100_000..=1_000_000), b.rng.random::<u32>().into());
        b.at(t, Op::Write { device: 0, path: path.clone(), size, seed });
        for device in 1..b.shape.devices {
            let later = t + b.rng.random_range(1.0..10.0);
            b.write(later, device, path.clone());
        }
    }
    let (device, path) = (b.shape.devices - 1, archived(12));
    b.at(b.part(0.1), Op::HoldOpen { device, path: path.clone(), seconds: b.part(0.4) });
    b.write(b.part(0.12), 0, path);
    let store = b.rng.random_range(0..b.shape.stores);
    b.at(b.part(0.6), Op::StoreSilent { store, seconds: b.part(0.25) });
}

/// Laptops sleep through changes of keys and wake for a short while, relays and movers among them.
pub(super) fn come_and_go(b: &mut Builder) {
    for (rank, moment) in [(0, 0.15), (1, 0.4), (2, 0.65)] {
        b.steal_and_revoke(b.part(moment), 0, b.writer(rank));
    }
    for device in 1..b.shape.devices {
        let mut t = b.rng.random_range(0.0..b.part(0.25));
        while t < b.part(0.85) {
            let away = b.rng.random_range(b.part(0.02)..b.part(0.4)).min(b.part(0.95) - t).ceil();
            take_out(b, device, t, away);
            t += away + b.rng.random_range(b.part(0.02)..b.part(0.3));
        }
    }
}
