//! The one serialization used for every record.

use std::{fmt, marker::PhantomData};

use postcard::ser_flavors::Size;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, Error, SeqAccess, Visitor},
};

use crate::FormatError;

/// Serializes a record.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Measuring first is cheaper than growing, and leaves no copies of a secret in freed memory.
    let mut bytes = vec![0; encoded_size(value)];
    postcard::to_slice(value, &mut bytes).expect("the record was measured");
    bytes
}

/// The length of what [`encode`] gives.
pub fn encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    let size = postcard::serialize_with_flavor(value, Size::default());
    size.expect("records hold only serializable fields")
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

/// Parses a list, giving up at the first item past `MAX`.
pub(crate) fn at_most<'de, const MAX: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct List<const MAX: usize, T>(PhantomData<T>);

    impl<'de, const MAX: usize, T: Deserialize<'de>> Visitor<'de> for List<MAX, T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {MAX} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::new();
            while let Some(item) = items.next_element()? {
                if list.len() == MAX {
                    return Err(A::Error::invalid_length(MAX + 1, &self));
                }
                list.push(item);
            }
            Ok(list)
        }
    }

    deserializer.deserialize_seq(List::<MAX, T>(PhantomData))
}
