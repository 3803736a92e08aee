//! Records the requests and the steps of this process's devices.

use std::{mem, sync::Arc, time::Duration};

use super::Host;
use crate::{
    census::{Counts, Step, StepLayer},
    phases::Carried,
    record::{self, COUNTED_EVERY, Fact, SECOND},
};

/// Records each step in the engine's log, which also goes to standard error if it is turned on.
pub(super) fn record_steps(host: Arc<Host>) {
    let steps = StepLayer(move |step: Step| host.record.add(Fact::Stepped(Box::new(step))));
    cranny_device::start_log_with(steps);
}

/// Reads every device's meter each second. All hosts record their sums at the same moments.
pub(super) async fn record_counts(host: Arc<Host>) {
    let mut counts = Counts::default();
    for second in record::now() / SECOND + 1.. {
        let t = second * SECOND;
        tokio::time::sleep(Duration::from_micros((t - record::now()).max(0) as u64)).await;
        let tenants = Vec::from_iter(host.tenants.lock().values().cloned());
        let mut carried = Carried::default();
        tenants.iter().for_each(|tenant| tenant.read_meter(t, &mut counts, &mut carried));
        if !carried.devices.is_empty() {
            host.record.add(Fact::Carried(Box::new(carried)));
        }
        if t % COUNTED_EVERY == 0 {
            host.record.add_at(t, Fact::Counted(Box::new(mem::take(&mut counts))));
        }
    }
}
