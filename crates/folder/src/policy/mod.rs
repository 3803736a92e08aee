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
    brake::{Brake, OVERWRITE_WINDOW, is_continued_beside},
    noise::{Parent, destroys},
    ruling::{Rules, Ruling},
};

/// The name for a change that is set aside: `plan.txt` becomes `plan.local-1.txt`, shortened to fit any disk.
pub fn aside_name(name: &str, number: u32) -> String {
    let dot = name.rfind('.').filter(|dot| *dot > 0 && name.len() - dot <= 16);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    format!("{}.local-{number}{extension}", &stem[..stem.floor_char_boundary(220)])
}
