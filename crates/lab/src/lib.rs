//! Cranny's test bench. Each subcommand of `cranny-lab` is one module.

pub mod bench;
pub mod catalogue;
pub mod census;
pub mod check;
pub mod cooperative;
pub mod crack;
pub mod envelope;
mod holds;
pub mod host;
pub mod load;
pub mod phases;
pub mod plot;
pub mod readers;
pub mod record;
pub mod replay;
pub mod served;
pub mod sim;
pub mod store;
pub mod trace;
pub mod up;
