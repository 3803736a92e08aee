//! Tests of the stored formats from outside the crate.

// TODO(port) mod hostile;
// TODO(port) mod samples;
// TODO(port) mod vectors;
