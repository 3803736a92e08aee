//! How a device comes to be in a space: by creating it, joining it, or recovering it. And how
//! it leaves one.

mod counterfoils;
mod create;
mod departure;
mod dependants;
mod gate;
mod guideposts;
mod join;
mod leave;
mod logins;
mod parity;
mod pickup;
mod purge;
mod recover;
mod retired;
mod room;
mod shed;
mod sponsor;
mod testimony;
mod tracks;
mod unread;
mod waymarks;

pub use departure::Departure;
pub use dependants::Dependant;
pub use gate::{Elsewhere, Introduction, Joiner, OtherSpaces, RevokedEntry};
pub use leave::{EarlierPickups, Hindrance};
pub use recover::Recovery;
pub(crate) use sponsor::Sponsor;
