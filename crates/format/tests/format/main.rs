//! Tests of the stored formats from outside the crate.

mod hostile;
mod samples;
mod vectors;
