//! Sequences that break a promise in a design that looks right. Each test forces its order, and the
//! checkers watch throughout. A, B and C are the home stores.

mod compaction;
mod delivery;
mod forgotten_revocations;
mod forwarding;
mod known_epochs;
mod late_reports;
pub mod lending;
mod other_admins_grants;
mod revocation;
mod stolen_writer;
mod views;
