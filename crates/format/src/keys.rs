//! Secrets and the public keys made from them.

use std::{fmt, sync::Arc};

use blake3::hazmat::{self, HasherExt};
use bytes::Bytes;
use curve25519_dalek::MontgomeryPoint;
use ed25519_zebra::SigningKey;
use hpke::{Kem, Serializable, kem::XWing};
use rand::CryptoRng;
use serde::{Deserialize, Serialize, Serializer};
use x25519_dalek::StaticSecret;
use zeroize::{Zeroize, Zeroizing};

use crate::{DeviceId, DocId, FORMAT_VERSION, Hash, MemberId, SpaceId, arena::Slot, encode};

/// 32 secret bytes in locked memory. Clones share one copy, which is wiped when the last is dropped.
#[derive(Clone, Deserialize)]
#[serde(from = "[u8; 32]")]
pub struct Secret(Arc<Slot>);

impl Secret {
    /// Draws a fresh secret.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut slot = Slot::new();
        rng.fill_bytes(slot.bytes_mut());
        Self(Arc::new(slot))
    }

    /// Wraps bytes that are already secret.
    pub fn from_bytes(mut bytes: [u8; 32]) -> Self {
        let mut slot = Slot::new();
        *slot.bytes_mut() = bytes;
        bytes.zeroize();
        Self(Arc::new(slot))
    }

    /// The bytes themselves.
    pub fn expose(&self) -> &[u8; 32] {
        self.0.bytes()
    }

    /// Derives an independent secret for a purpose and a context.
    pub fn derive(&self, label: &str, context: &impl Serialize) -> Self {
        Self::from_bytes(self.digest(label, context))
    }

    /// The keyed hash behind every derivation.
    pub(crate) fn digest(&self, label: &str, context: &impl Serialize) -> [u8; 32] {
        let input = encode(&(FORMAT_VERSION, label, context));
        blake3::keyed_hash(self.expose(), &input).into()
    }
}

impl From<[u8; 32]> for Secret {
    fn from(bytes: [u8; 32]) -> Self {
        Self::from_bytes(bytes)
    }
}

impl Serialize for Secret {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.expose().serialize(serializer)
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        // `blake3::Hash` compares in constant time.
        blake3::Hash::from(*self.expose()) == *other.expose()
    }
}

impl Eq for Secret {}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// The key under which a space hashes content. It lasts as long as the space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentKey(pub Secret);

impl ContentKey {
    /// Hashes a chunk or a whole file.
    pub fn hash(&self, bytes: &[u8]) -> Hash {
        self.hasher().update(bytes).finish()
    }

    /// Starts the same hash over bytes that arrive in pieces.
    pub fn hasher(&self) -> ContentHasher {
        ContentHasher(blake3::Hasher::new_keyed(&self.hash_key()))
    }

    /// Hashes the segment at `offset` of a file, so that segments can be hashed in parallel.
    ///
    /// Every segment but the last must have the same size: a power of two, at least 1 KiB.
    pub fn hash_segment(&self, offset: u64, bytes: &[u8]) -> SegmentHash {
        SegmentHash(self.hasher().0.set_input_offset(offset).update(bytes).finalize_non_root())
    }

    /// What [`Self::hash`] gives for a whole file, from its two or more segments in order.
    pub fn join_segments(&self, segments: &[SegmentHash]) -> Hash {
        let key = self.hash_key();
        let mode = hazmat::Mode::KeyedHash(&key);
        let (left, right) = halves(segments, mode);
        Hash::from_digest(hazmat::merge_subtrees_root(&left, &right, mode).as_bytes())
    }

    /// The table that decides where a document is cut into chunks.
    ///
    /// Each document has its own, so what a planted file reveals says nothing about another.
    pub fn cut_table(&self, doc: DocId) -> [u64; 256] {
        let mut stream =
            blake3::Hasher::new_keyed(&self.0.digest("cut table", &doc)).finalize_xof();
        let mut words = [[0; 8]; 256];
        stream.fill(words.as_flattened_mut());
        words.map(u64::from_le_bytes)
    }

    fn hash_key(&self) -> [u8; 32] {
        self.0.digest("content hash", &())
    }
}

/// One segment's share of a file's content hash.
#[derive(Clone, Copy)]
pub struct SegmentHash(hazmat::ChainingValue);

/// The two children of the BLAKE3 tree node over `segments`.
fn halves(segments: &[SegmentHash], mode: hazmat::Mode) -> ([u8; 32], [u8; 32]) {
    let node = |segments: &[SegmentHash]| match segments {
        [only] => only.0,
        _ => {
            let (left, right) = halves(segments, mode);
            hazmat::merge_subtrees_non_root(&left, &right, mode)
        }
    };
    assert!(segments.len() >= 2, "a lone segment is hashed whole");
    let (left, right) = segments.split_at(segments.len().next_power_of_two() / 2);
    (node(left), node(right))
}

/// A content hash in progress.
#[derive(Clone)]
pub struct ContentHasher(blake3::Hasher);

impl ContentHasher {
    /// Adds the next bytes.
    pub fn update(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    /// The hash of the bytes so far.
    pub fn finish(&self) -> Hash {
        Hash::from_digest(self.0.finalize().as_bytes())
    }
}

/// The key that one person's devices share within a space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberKey(pub Secret);

impl MemberKey {
    /// The public name of the person.
    pub fn id(&self) -> MemberId {
        MemberId::from_digest(&self.0.digest("member id", &()))
    }
}

/// A device's public keys for signing and for agreeing on a pair secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    /// The Ed25519 key.
    pub signing: [u8; 32],
    /// The X25519 key.
    pub pairing: [u8; 32],
}

impl Identity {
    /// The id of the device that holds these keys.
    pub fn id(&self) -> DeviceId {
        DeviceId::from_digest(&blake3::derive_key("cranny device id", &encode(self)))
    }

    /// Whether the pairing key is written as [`DeviceKeys`] would. X25519 gives one secret for sixteen
    /// or more spellings of a key, and equal keys must have equal bytes to be found out.
    pub fn has_plain_pairing_key(&self) -> bool {
        let point = MontgomeryPoint(self.pairing).to_edwards(0);
        point.is_some_and(|it| it.is_torsion_free() && it.to_montgomery().0 == self.pairing)
    }

    /// The id of the space whose recovery kit holds these keys.
    pub fn space(&self) -> SpaceId {
        SpaceId::from_digest(&blake3::derive_key("cranny space id", &encode(self)))
    }
}

/// A public X-Wing (ML-KEM-768 with X25519) key, to which grants are wrapped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrapKey(pub Bytes);

/// A device's private keys in one space, all derived from the secret in its pickup.
#[derive(Clone)]
pub struct DeviceKeys {
    root: Secret,
    identity: Identity,
    id: DeviceId,
}

impl DeviceKeys {
    /// Derives the keys.
    pub fn new(root: Secret) -> Self {
        let identity = Identity {
            signing: signing_key(&root).verification_key().into(),
            pairing: x25519_dalek::PublicKey::from(&pairing_key(&root)).to_bytes(),
        };
        Self { root, id: identity.id(), identity }
    }

    /// The secret that the pickup holds.
    pub fn root(&self) -> &Secret {
        &self.root
    }

    /// The public keys.
    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// The device's id.
    pub fn id(&self) -> DeviceId {
        self.id
    }

    /// The public key to which others wrap grants.
    pub fn wrap_key(&self) -> WrapKey {
        let (_, public) = XWing::derive_keypair(self.unwrap_seed().expose());
        WrapKey(Bytes::copy_from_slice(&public.to_bytes()))
    }

    /// The key to the device's local database.
    pub fn database_key(&self) -> Secret {
        self.root.derive("database key", &())
    }

    /// The secret that only this device and `other` can compute.
    pub fn pair(&self, other: &Identity) -> PairSecret {
        let shared = pairing_key(&self.root).diffie_hellman(&other.pairing.into());
        PairSecret(Secret::from_bytes(blake3::derive_key("cranny pair", shared.as_bytes())))
    }

    pub(crate) fn unwrap_seed(&self) -> Secret {
        self.root.derive("unwrap key", &())
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Bytes {
        Bytes::copy_from_slice(&signing_key(&self.root).sign(message).to_bytes())
    }
}

// These keys are derived for each use, since their types would keep them outside locked memory.
fn signing_key(root: &Secret) -> Zeroizing<SigningKey> {
    Zeroizing::new(SigningKey::from_bytes(root.derive("signing key", &()).expose()))
}

fn pairing_key(root: &Secret) -> StaticSecret {
    StaticSecret::from(*root.derive("pairing key", &()).expose())
}

/// A secret between two devices. It names the grants that one issues to the other.
#[derive(Clone, Debug)]
pub struct PairSecret(pub(crate) Secret);

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    #[test]
    fn one_spelling_of_a_pairing_key_is_plain() {
        let [admin, owner] = [1, 2].map(|seed| DeviceKeys::new(Secret::from_bytes([seed; 32])));
        let real = owner.identity();
        let point = MontgomeryPoint(real.pairing).to_edwards(0).unwrap();
        for (torsion, top_bit) in EIGHT_TORSION.iter().flat_map(|it| [(it, 0), (it, 0x80)]) {
            let mut copy = Identity { pairing: (point + torsion).to_montgomery().0, ..real };
            copy.pairing[31] |= top_bit;
            assert_eq!(admin.pair(&copy).0, admin.pair(&real).0);
            assert_eq!(copy.has_plain_pairing_key(), copy == real);
        }
    }
}
