//! Fixed-size identifiers.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{Format, FormatError, document::Node, encode};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $len]);

        impl $name {
            /// Draws a random value.
            pub fn random(rng: &mut impl CryptoRng) -> Self {
                let mut bytes = [0; $len];
                rng.fill_bytes(&mut bytes);
                Self(bytes)
            }

            /// Takes the leading bytes of a hash.
            pub fn from_digest(digest: &[u8; 32]) -> Self {
                Self(std::array::from_fn(|index| digest[index]))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&HEX.encode(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{self:.8}")
            }
        }

        impl FromStr for $name {
            type Err = FormatError;

            fn from_str(text: &str) -> Result<Self, FormatError> {
                let bytes = HEX.decode(text.as_bytes()).map_err(|_| FormatError::Malformed)?;
                bytes.try_into().map(Self).map_err(|_| FormatError::Malformed)
            }
        }
    };
}

id!(
    /// A shared folder.
    SpaceId, 16
);
id!(
    /// A device within one space: the hash of its public keys there.
    DeviceId, 16
);
id!(
    /// A device across spaces, so that one revocation can find it in each.
    DeviceTag, 8
);
id!(
    /// A person within one space: derived from the key that their devices share.
    MemberId, 8
);
id!(
    /// A store within one space.
    StoreId, 4
);
id!(
    /// A vault within one space.
    VaultId, 8
);
id!(
    /// A document. It survives renames.
    DocId, 12
);
id!(
    /// One version of one document.
    VersionId, 12
);
id!(
    /// A truncated BLAKE3 hash, keyed wherever it covers a user's content.
    Hash, 20
);
id!(
    /// The name of an object in a store. It displays as lower-case hex.
    Name, 20
);

/// How many bytes of a version's id are drawn. The rest are the start of its author's id.
const VERSION_DRAWN_BYTES: usize = 6;

impl VersionId {
    /// Draws an id that names the device which writes the version.
    pub fn drawn_by(author: DeviceId, rng: &mut impl CryptoRng) -> Self {
        let mut id = Self::random(rng);
        id.0[VERSION_DRAWN_BYTES..].iter_mut().zip(author.0).for_each(|(to, from)| *to = from);
        id
    }

    /// Draws one as a space of this format has it.
    pub fn drawn_in(format: Format, author: DeviceId, rng: &mut impl CryptoRng) -> Self {
        Self::drawn_by(author, rng).as_in(format)
    }

    /// The same id, with a hash of the rest of its version in place of the drawn part.
    pub fn bound_to(
        self,
        doc: DocId,
        generation: u32,
        node: &Option<Node>,
        parents: &[Self],
    ) -> Self {
        self.bindings(doc, generation, node, parents).last().unwrap_or(self)
    }

    /// Whether it is [bound to](Self::bound_to) this version. A reader may have added parents at the end.
    pub fn proves(
        self,
        doc: DocId,
        generation: u32,
        node: &Option<Node>,
        parents: &[Self],
    ) -> bool {
        self.bindings(doc, generation, node, parents).any(|it| it == self)
    }

    /// The id that a version would have with none of its parents, with the first, and so on.
    fn bindings(
        mut self,
        doc: DocId,
        generation: u32,
        node: &Option<Node>,
        parents: &[Self],
    ) -> impl Iterator<Item = Self> {
        let author = &self.0[VERSION_DRAWN_BYTES..];
        let start =
            blake3::derive_key("cranny version id", &encode(&(author, doc, generation, node)));
        let mut parents = parents.iter();
        let next =
            move |key: &[u8; 32]| Some(*blake3::keyed_hash(key, &parents.next()?.0).as_bytes());
        std::iter::successors(Some(start), next).map(move |digest| {
            self.0[..VERSION_DRAWN_BYTES].copy_from_slice(&digest[..VERSION_DRAWN_BYTES]);
            self
        })
    }

    /// From format 3 the author's part is inverted, so that the id itself says by which rule it is kept.
    fn as_in(mut self, format: Format) -> Self {
        if format >= Format::Three {
            self.0[VERSION_DRAWN_BYTES..].iter_mut().for_each(|byte| *byte = !*byte);
        }
        self
    }

    /// The format in whose way it names a device, if it does.
    pub fn names(self, device: DeviceId) -> Option<Format> {
        [Format::Two, Format::Three].into_iter().find(|it| self.authors(*it).contains(&device))
    }

    /// The devices that it names in a format's way. Ids from the first release are random, and name none that exists.
    pub fn authors(self, format: Format) -> RangeInclusive<DeviceId> {
        let start = &self.as_in(format).0[VERSION_DRAWN_BYTES..];
        let padded =
            |pad| DeviceId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(pad)));
        padded(u8::MIN)..=padded(u8::MAX)
    }
}

impl Hash {
    /// Hashes bytes without a key.
    pub fn of(bytes: &[u8]) -> Self {
        Self::from_digest(blake3::hash(bytes).as_bytes())
    }
}
