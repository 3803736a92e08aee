//! A deterministic simulator for Cranny's engine.
//!
//! [`simulate`] makes a [`World`] of stores and machines on virtual time. One seed decides every
//! latency, stale answer, lost write and key, so a run replays exactly. A [`Cluster`] runs real
//! engines in that world while a checker watches each [`Promise`]. Tests script a cluster by hand;
//! [`run_seed`] draws the script too.
//!
//! ```
//! use cranny_format::enrolment::Role;
//! use cranny_sim::{Cluster, Setup, simulate};
//!
//! simulate(1, async |world| {
//!     let cluster = Cluster::create(&world, Setup::default()).await;
//!     let editor = cluster.node(0);
//!     let laptop = cluster.join(&editor, Role::Writer).await;
//!     laptop.write("notes.txt", "the source's name").await.unwrap();
//!     editor.revoke(&laptop).await.unwrap();
//!     cluster.settle().await;
//!     assert_eq!(editor.read("notes.txt").await.unwrap(), b"the source's name");
//! });
//! ```

mod cluster;
pub mod envelope;
pub mod overload;
mod promises;
mod records;
mod scenario;
mod sweep;
mod world;

pub use cluster::{Adapt, Cluster, NOW, Node, Setup, Snapshot};
pub use promises::{Excuse, Promise, Threat};
pub use records::Trick;
pub use scenario::{Naps, Operation, Options, Summary, run_seed};
pub use sweep::{Sweep, Totals, sweep};
pub use world::*;
