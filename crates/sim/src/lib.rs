//! A deterministic simulator for Cranny's engine.
//!
//! [`simulate`] makes a [`World`] of stores and machines on virtual time. One seed decides every
//! latency, stale answer, lost write and key, so a run replays exactly.

mod world;

pub use world::*;
