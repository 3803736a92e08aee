//! Records how busy a replay keeps its machine.

use std::sync::Arc;

use tokio::{task::block_in_place, time::sleep};

use super::rig::Rig;
use crate::phases::{Gauge, Tenancy};

impl Rig {
    /// What the record calls this machine.
    pub(super) fn machine(&self) -> String {
        format!("share {}", self.options.share.index())
    }

    /// Reads the machine and the replay's processes each second.
    pub(super) async fn record_load(self: Arc<Self>) {
        let (machine, mut gauge) = (self.machine(), Gauge::default());
        loop {
            let hosts = self.processes().into_iter();
            let hosts = hosts.map(|(devices, process)| (Tenancy::Devices(devices[0]), process));
            let stores = (0..).zip(&self.stores);
            let stores = stores.filter_map(|(no, it)| Some((Tenancy::Store(no), it.process()?)));
            let ids = hosts.chain(stores).filter_map(|(tenancy, it)| Some((tenancy, it.id()?)));
            let ids = Vec::from_iter(ids);
            if let Some(read) = block_in_place(|| gauge.read(&machine, &ids)) {
                self.record.add_at(read.t, read.fact);
            }
            sleep(Gauge::until_due()).await;
        }
    }
}
