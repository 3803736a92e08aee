//! The `cranny` program as real processes, against stores on loopback.

mod everyday;
mod harness;
mod keys;
mod pairing;
mod relay;
mod revoking;
