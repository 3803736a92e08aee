//! For the commands that have no typed request yet.

pub use cranny_service::untyped::{Context, timed_out};
