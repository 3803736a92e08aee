//! What may be published, and what may arrive. A folder and a mount both ask here.
//!
//! Each asks when it plans a change, and again in the `confirm` of
//! [`cranny_engine::Space::save_tied`], since an upload may take hours. Nothing here touches a disk
//! or a store: callers hand in the bytes, and [`Folder::rules_for`](crate::Folder::rules_for) the rules.

mod brake;
pub mod databases;
pub(crate) mod noise;
mod ruling;
pub mod vetting;

pub use self::{
    brake::{Brake, OVERWRITE_WINDOW},
    noise::{Parent, destroys},
    ruling::{Rules, Ruling},
};
