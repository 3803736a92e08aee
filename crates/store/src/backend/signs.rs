//! What a store's answers have shown of it, whichever credential they were given to.

use std::sync::atomic::AtomicBool;

#[derive(Default)]
pub(crate) struct Signs {
    /// It has carried out a deletion for a space.
    pub has_deleted: AtomicBool,
    /// It has marked a deleted object as one whose earlier versions it may keep.
    pub keeps_versions: AtomicBool,
    /// It has named a day on which it will delete an object.
    pub expires_objects: AtomicBool,
    /// How many bytes it has been sent in large objects.
    #[cfg(not(target_family = "wasm"))]
    pub large_put_bytes: std::sync::atomic::AtomicU64,
    /// It has refused a put for a wrong CRC32.
    #[cfg(not(target_family = "wasm"))]
    pub checks_crc: AtomicBool,
}
