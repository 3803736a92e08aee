//! Who sends which requests, and where the time of a revocation goes.
//!
//! A replay's devices and those of `cranny-lab census` are counted and summed by the same code.

mod meter;
mod simulated;
mod steps;
mod summary;

pub(crate) use meter::Meter;
pub use meter::{Count, Counts, Role, Verb};
pub use simulated::{Args, run};
pub use steps::Step;
pub(crate) use steps::StepLayer;
pub use summary::{Census, Revocation};

use crate::record::{Micros, SECOND};

/// How long a device counts as attentive after its user changed a file or ran a command.
const ATTENTION: Micros = 60 * SECOND;

/// Whether a device whose user acted at these rising times counts as attentive at `t`.
pub(crate) fn is_attentive(acts: &[Micros], t: Micros) -> bool {
    acts[..acts.partition_point(|act| *act <= t)].last().is_some_and(|act| t - act <= ATTENTION)
}
