//! Where the time of a replay goes: who ends each phase of a revocation when, and what they did meanwhile.
//!
//! Two instruments add to the record each second, one for a machine and one for a device's requests.
//! No promise is judged by them.

mod course;
mod gauge;
mod line;
mod readings;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use gauge::Gauge;
pub use gauge::{Args, Gauged, Tenancy, Threads, run};
pub(crate) use line::Stopwatch;
pub use line::{Carried, InFlight};
pub use table::Table;
