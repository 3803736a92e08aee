//! How a device comes to be in a space: by creating it, joining it, or recovering it.

mod create;
mod join;
mod pickup;
mod recover;
mod sponsor;
