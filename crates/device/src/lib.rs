//! One Cranny device: its home directory, encrypted databases and running spaces.

mod database;
mod device_file;
mod error;
mod home;
pub mod platform;
mod runtime;

pub use database::Database;
pub use device_file::{DeviceFile, Slot, SlotId, SlotState};
pub use error::{Error, Result};
pub use home::{Home, SlotDisk, database_path};
pub use runtime::SystemRuntime;
