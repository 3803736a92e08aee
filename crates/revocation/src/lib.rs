//! The steps of a revocation on which `cut off` and `done` rest.
//!
//! Each step is a function over a small trait, which the engine implements, and returns a proof that nothing
//! else can make. The engine needs that proof to record the step. Code that only does the work, such as
//! moving and sweeping, stays outside: if it fails at that, a revocation is late and never false.
//!
//! | module | step | proof |
//! |---|---|---|
//! | [`cut_off`] | destroying a device's pickups | [`cut_off::CutOff`], [`cut_off::Cleared`] |
//! | [`drain`] | reading the old logs for the last time, after the [`waits`] | [`drain::Drained`] |
//! | [`look`] | seeing that no store serves anything under the old keys | [`look::Empty`] |
//! | [`finish`] | deleting the markers, and then making that look | [`finish::Finished`] |
//!
//! The [`ledger`] keeps what those proofs have established, and [`late`] says when a look must be repeated.
//! [`evidence`] draws conclusions from a device's records, and the [`verdict`] says which stage those allow.
//! `docs/design/audit.md` is a guide to reading it all.

pub mod cut_off;
pub mod drain;
pub mod evidence;
pub mod finish;
pub mod late;
pub mod ledger;
pub mod look;
mod tasks;
pub mod verdict;
pub mod waits;
