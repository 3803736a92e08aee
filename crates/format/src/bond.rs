//! What ties a version of a database to its logs, and how [`Attributes`] store it.
//!
//! It is no [remark](crate::remark), since it decides which files a reader shows, and must go wherever a
//! version's attributes are copied. Attributes without one keep the bytes that they had in format 2.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::document::Attributes;

/// The stored mode has this bit if a bond follows it. Programs of format 2 cannot parse that.
const HAS_BOND: u32 = 1 << u16::BITS;

/// A value that a database and its logs share if they were saved together. In format 2 it takes the
/// place of their modification times, so it is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bond(pub i64);

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mode = u32::from(self.mode);
        match self.bond {
            Some(bond) => (self.modified_ns, mode | HAS_BOND, bond).serialize(serializer),
            None => (self.modified_ns, mode, ()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Attributes", &["modified_ns", "mode", "bond"], Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Attributes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a file's attributes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Attributes, A::Error> {
        let (modified_ns, stored): (_, u32) = (next(&mut fields)?, next(&mut fields)?);
        let mode = (stored & !HAS_BOND).try_into().map_err(A::Error::custom)?;
        let bond = match stored & HAS_BOND {
            0 => next(&mut fields).map(|()| None)?,
            _ => Some(next(&mut fields)?),
        };
        Ok(Attributes { modified_ns, mode, bond })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("the attributes end early"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn only_attributes_with_a_bond_differ_from_those_of_format_2() {
        for mode in [0, 0o644, u16::MAX] {
            let plain = Attributes { modified_ns: -5, mode, bond: None };
            let bonded = Attributes { bond: Some(Bond(7)), ..plain };
            assert_eq!(encode(&plain), encode(&(-5_i64, mode)));
            assert!(postcard::take_from_bytes::<(i64, u16)>(&encode(&bonded)).is_err());
            assert_eq!(decode(&encode(&[bonded, plain, bonded])), Ok([bonded, plain, bonded]));
        }
    }
}
