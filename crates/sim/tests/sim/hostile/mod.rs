//! Each kind of attack that has broken an encrypted storage service from the server's side.
//!
//! Unless a test says otherwise, all the stores collude. Where encryption alone would stop the
//! attack, the operator is also handed the epoch key, as by a read-only member.

mod keys;
mod manifests;
mod objects;
mod scene;
mod secrecy;
