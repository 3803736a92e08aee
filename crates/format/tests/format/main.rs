//! Tests of the stored formats from outside the crate.

mod hostile;
mod platform_cipher;
mod samples;
mod vectors;
