//! Cranny's workflows, behind the messages of [`cranny_api`].
//!
//! One process at a time holds a home directory, as its [`Host`]. It serves each client alike, be that
//! in the same process or over the home's socket. Nothing here prints, and no type of a lower crate
//! is public, so a client has no other way to a space.

mod codes;
mod context;
mod cost;
mod describe;
mod events;
mod failure;
mod handover;
mod host;
mod latch;
mod notices;
mod passes;
mod report;
pub mod wire;
mod witnesses;
mod words;
mod workflows;

pub use cranny_device::start_log;

pub use self::{
    handover::RESTART_PATIENCE,
    host::{Host, PageSwitch, Settings},
    latch::lock_marks,
    workflows::open::open_link,
};
