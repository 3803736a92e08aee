//! Traces in which the space's stores and admins are replaced under load.

use rand::RngExt;

use super::{
    DeviceNo, HOMES, Op,
    builtin::{device_faults, store_faults},
    load::{Builder, archived},
    upkeep::publish_views,
};

/// One home store burns during a revocation, and a second is removed and switched off. Two spares
/// are added, and a device joins while the data moves.
pub(super) fn change_stores(b: &mut Builder) {
    b.setup.late_put_chance = 0.01;
    let spare = b.setup.stores;
    (b.setup.stores, b.setup.spare_stores) = (spare + 2, 2);
    let homes = HOMES.min(spare);
    let burnt = b.rng.random_range(0..homes);
    let joiner = add_spare_device(b);

    b.at(b.part(0.03), Op::StoreAdd { by: 0, store: spare });
    b.steal_and_revoke(b.part(0.12), 1, b.writer(0));
    let t = b.rng.random_range(b.part(0.12)..b.part(0.22));
    b.at(t, Op::StoreDown { store: burnt });
    b.at(t, Op::StoreWipe { store: burnt });
    b.at(t + b.part(0.05), Op::StoreDestroyed { by: 0, store: burnt });

    // The store stays on for longer than any device is out, as `store remove` asks.
    let (t, seconds) = (b.rng.random_range(b.part(0.4)..b.part(0.45)), b.part(0.16).ceil());
    b.at(t, Op::StoreRemove { by: 1, store: (burnt + 1) % spare, seconds });
    b.at(t, Op::StoreAdd { by: 0, store: spare + 1 });
    b.at(t + b.part(0.02), Op::Join { by: 0, device: joiner });
    b.write(b.part(0.7), joiner, archived(0));
    b.steal_and_revoke(b.part(0.78), 0, b.writer(1));
    b.at(b.part(0.97), Op::Compact { by: 0 });
    device_faults(b, &[0, 1]);
}

/// All admins die for good but one, which is stolen and keeps running. The kit brings in a new
/// admin, which revokes them all, lets a device in, and compacts.
pub(super) fn recovery(b: &mut Builder) {
    b.setup.late_put_chance = 0.01;
    let (heir, joiner) = (add_spare_device(b), add_spare_device(b));
    b.setup.admins.push(heir);
    let admins: Vec<_> = (0..b.shape.admins).collect();

    // The admins die at some point of this revocation, and the heir has to finish it.
    b.steal_and_revoke(b.part(0.05), 0, b.writer(0));
    let t = b.rng.random_range(b.part(0.06)..b.part(0.2));
    let stolen = b.shape.admins - 1;
    (0..stolen).for_each(|device| b.at(t, Op::Kill { device }));
    b.at(t, Op::SnapshotDisk { device: stolen });
    b.at(t + b.part(0.05), Op::Recover { device: heir });
    for &device in &admins {
        b.at(t + b.part(0.05), Op::Revoke { by: heir, device });
    }
    b.at(b.part(0.6), Op::Join { by: heir, device: joiner });
    b.write(b.part(0.6), heir, archived(0));
    b.write(b.part(0.7), joiner, archived(1));
    publish_views(b, 0.75, b.writer(1)..b.setup.devices);
    b.at(b.part(1.0), Op::Compact { by: heir });
    device_faults(b, &admins);
    store_faults(b);
}

/// The devices are upgraded one by one, the first admin during another's revocation. The two that
/// are revoked never are. A device joins afterwards, and stores fail throughout.
pub(super) fn upgrade(b: &mut Builder) {
    b.setup.late_put_chance = 0.01;
    let (stolen, joiner) = ([b.writer(0), b.writer(1)], add_spare_device(b));
    b.steal_and_revoke(b.part(0.1), 0, stolen[0]);
    for device in (0..b.shape.devices).filter(|device| !stolen.contains(device)) {
        let moments = match device {
            0 => 0.25..0.5,
            1 => 0.1..0.25,
            _ if b.setup.is_admin(device) => 0.25..0.6,
            _ => 0.0..0.6,
        };
        let moment = b.rng.random_range(moments);
        b.at(b.part(moment), Op::Upgrade { device });
    }
    b.steal_and_revoke(b.part(0.55), 1, stolen[1]);
    b.at(b.part(0.65), Op::Join { by: 1, device: joiner });
    b.write(b.part(0.8), joiner, archived(0));
    store_faults(b);
}

fn add_spare_device(b: &mut Builder) -> DeviceNo {
    b.setup.spare_devices += 1;
    b.setup.devices += 1;
    b.setup.devices - 1
}
