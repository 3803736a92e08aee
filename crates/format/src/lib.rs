//! Cranny's keys, store names and stored formats.
//!
//! Everything here is a pure function of its arguments: randomness is passed in, and nothing
//! touches a clock, a disk or a network. `docs/design/protocol.md` describes the same formats in prose.

pub mod abridged;
pub mod bundle;
pub mod card;
pub mod chain;
pub mod checkpoint;
pub mod code;
pub mod content_only;
pub mod document;
pub mod enrolment;
pub mod envelope;
pub mod epoch;
pub mod former;
pub mod gate;
pub mod hold;
pub mod keys;
pub mod layout;
pub mod limits;
pub mod link;
pub mod manifest;
pub mod names;
pub mod news;
pub mod parity;
pub mod pickup;
pub mod pin;
pub mod remark;
pub mod snapshot;
pub mod testimony;
pub mod vault;
pub mod warden;

mod arena;
mod bond;
#[cfg_attr(target_family = "wasm", path = "cipher_portable.rs")]
mod cipher;
mod encoding;
mod error;
mod ids;
mod path;
mod signed;

pub use arena::secrets_are_locked;
pub use bond::Bond;
pub use encoding::{decode, encode, encoded_size};
pub use error::FormatError;
pub use gate::Format;
pub use ids::{
    DeviceId, DeviceTag, DocId, Hash, MemberId, Name, SpaceId, StoreId, VaultId, VersionId,
};
pub use path::DocPath;
pub use signed::{Signable, Signed};

/// The first byte of every stored object and of every code that a user types, in every [`Format`].
pub const FORMAT_VERSION: u8 = 1;
