//! The `cranny` program as real processes, against stores on loopback.

mod demo;
mod everyday;
mod harness;
mod keys;
mod links;
mod pairing;
mod relay;
mod revoking;
