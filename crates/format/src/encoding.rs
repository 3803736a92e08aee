//! The one serialization used for every record.

use serde::{Serialize, de::DeserializeOwned};

use crate::FormatError;

/// Serializes a record.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("records hold only serializable fields")
}

/// Parses a record, refusing trailing bytes.
///
/// The encoding is not canonical, so signatures and hashes always cover the stored bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(FormatError::Malformed),
    }
}
