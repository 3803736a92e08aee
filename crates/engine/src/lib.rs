//! Cranny's sync and revocation protocol.

mod api;
#[allow(dead_code)]
mod content;
#[allow(dead_code)]
mod env;
mod error;

pub use api::*;
pub use env::*;
pub use error::{Error, Result};
