//! Cranny's test bench. Each subcommand of `cranny-lab` is one module.

pub mod bench;
pub mod load;
pub mod store;
pub mod up;
