//! Encryption of stored objects.
//!
//! A sealed object is `version | salt | AES-256-GCM(payload)`. Its key is derived from the place's
//! read key, the object's name and the salt, so no key meets two messages and a store cannot serve
//! one object in place of another. A wrapped object is `version | HPKE(record)`, bound to its name.

use std::{ops::Range, pin::Pin};

use bytes::Bytes;
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256,
    kem::XWing,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{
    FORMAT_VERSION, FormatError, Name, cipher, decode, encode,
    keys::{DeviceKeys, Secret, WrapKey},
    limits::RECORD_BYTES_MAX,
    names::labelled,
};

const SALT_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
/// Version and salt.
const HEADER_BYTES: usize = 1 + SALT_BYTES;
/// A payload starts with its length and whether it is compressed.
const FRAME_BYTES: usize = 5;
/// Shorter records gain nothing from compression, since they pad to much the same size.
const COMPRESS_FROM_BYTES: usize = 1024;
/// The smallest padded payload.
const PADDED_BYTES_MIN: usize = 256;

/// A platform's own AES-256-GCM, for where that is faster than this crate's. The nonce is twelve zeros, and
/// there is no associated data.
///
/// Both calls work in place, on a text that the tag's 16 bytes follow. One that gives `false` has changed
/// nothing, and this crate's cipher then decides. So a platform's failure is never taken for a forgery.
pub trait Cipher: Send + Sync {
    /// Encrypts the text, and fills in the tag.
    fn seal<'a>(&self, key: &'a Secret, buffer: &'a mut [u8]) -> Attempt<'a>;

    /// Decrypts the text, if the tag is right.
    fn open<'a>(&self, key: &'a Secret, buffer: &'a mut [u8]) -> Attempt<'a>;
}

/// Whether a [`Cipher`] did its work.
pub type Attempt<'a> = Pin<Box<dyn Future<Output = bool> + Send + 'a>>;

/// Where an object is stored, with the key that opens it there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The object's name in every store.
    pub name: Name,
    read_key: Secret,
}

impl Place {
    /// Derives a name and a read key, independent of each other, from one secret.
    pub fn derive(secret: &Secret, label: &'static str, context: &impl Serialize) -> Self {
        Self {
            name: labelled(label, &secret.digest("name", &(label, context))),
            read_key: secret.derive("read key", &(label, context)),
        }
    }

    pub(crate) fn new(name: Name, read_key: Secret) -> Self {
        Self { name, read_key }
    }

    /// The place of a blob's shard: the same name, and a key that binds the shard's rank.
    pub fn shard(&self, rank: usize) -> Self {
        Self { name: self.name, read_key: self.read_key.derive("shard key", &rank) }
    }

    /// Encodes, compresses, pads and encrypts a record.
    pub fn seal(&self, record: &impl Serialize, rng: &mut impl CryptoRng) -> Bytes {
        let plain = Zeroizing::new(encode(record));
        if plain.len() < COMPRESS_FROM_BYTES {
            return self.seal_payload(&plain, false, rng);
        }
        let packed = zstd::bulk::compress(&plain, 1).expect("compressing in memory cannot fail");
        self.seal_payload(&Zeroizing::new(packed), true, rng)
    }

    /// Reverses [`Self::seal`].
    pub fn open<T: DeserializeOwned>(&self, sealed: Bytes) -> Result<T, FormatError> {
        let (buffer, span, compressed) = self.open_payload(sealed)?;
        // Records hold keys.
        let buffer = Zeroizing::new(buffer);
        let payload = &buffer[span];
        if !compressed {
            return decode(payload);
        }
        let size = zstd::zstd_safe::get_frame_content_size(payload);
        let size = size.ok().flatten().ok_or(FormatError::Malformed)?;
        if size > RECORD_BYTES_MAX as u64 {
            return Err(FormatError::TooLarge);
        }
        let plain = zstd::bulk::decompress(payload, size as usize);
        decode(&Zeroizing::new(plain.map_err(|_| FormatError::Malformed)?))
    }

    /// Pads and encrypts bytes as they are.
    pub fn seal_bytes(&self, plain: &[u8], rng: &mut impl CryptoRng) -> Bytes {
        self.seal_payload(plain, false, rng)
    }

    /// Reverses [`Self::seal_bytes`], in place when `sealed` is not shared.
    pub fn open_bytes(&self, sealed: Bytes) -> Result<Bytes, FormatError> {
        as_bytes(self.open_payload(sealed)?)
    }

    /// [`Self::seal_bytes`] with a platform's cipher.
    pub async fn seal_bytes_with(
        &self,
        platform: &dyn Cipher,
        plain: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Bytes {
        let (key, mut buffer) = self.frame(plain, false, rng);
        if !platform.seal(&key, &mut buffer[HEADER_BYTES..]).await {
            encrypt(&key, &mut buffer);
        }
        buffer.into()
    }

    /// [`Self::open_bytes`] with a platform's cipher.
    pub async fn open_bytes_with(
        &self,
        platform: &dyn Cipher,
        sealed: Bytes,
    ) -> Result<Bytes, FormatError> {
        let (key, mut buffer) = (self.key_of(&sealed)?, Vec::from(sealed));
        if !platform.open(&key, &mut buffer[HEADER_BYTES..]).await {
            decrypt(&key, &mut buffer)?;
        }
        as_bytes(unframe(buffer)?)
    }

    fn seal_payload(&self, payload: &[u8], compressed: bool, rng: &mut impl CryptoRng) -> Bytes {
        let (key, mut buffer) = self.frame(payload, compressed, rng);
        encrypt(&key, &mut buffer);
        buffer.into()
    }

    fn open_payload(&self, sealed: Bytes) -> Result<Opened, FormatError> {
        let (key, mut buffer) = (self.key_of(&sealed)?, Vec::from(sealed));
        decrypt(&key, &mut buffer)?;
        unframe(buffer)
    }

    /// A new object that is yet to be encrypted, with its key.
    fn frame(
        &self,
        payload: &[u8],
        compressed: bool,
        rng: &mut impl CryptoRng,
    ) -> (Secret, Vec<u8>) {
        let mut salt = [0; SALT_BYTES];
        rng.fill_bytes(&mut salt);
        let size = sealed_size(payload.len());
        let length = u32::try_from(payload.len()).expect("payloads are far below 4 GiB");
        let mut buffer = Vec::with_capacity(size);
        buffer.push(FORMAT_VERSION);
        buffer.extend_from_slice(&salt);
        buffer.extend_from_slice(&length.to_le_bytes());
        buffer.push(compressed.into());
        buffer.extend_from_slice(payload);
        buffer.resize(size, 0);
        (self.key(&salt), buffer)
    }

    /// The key of an object that is long enough to be one.
    fn key_of(&self, sealed: &[u8]) -> Result<Secret, FormatError> {
        if after_version(sealed)?.len() < SALT_BYTES + FRAME_BYTES + TAG_BYTES {
            return Err(FormatError::Forged);
        }
        Ok(self.key(&sealed[1..HEADER_BYTES]))
    }

    fn key(&self, salt: &[u8]) -> Secret {
        self.read_key.derive("object key", &(self.name, salt))
    }
}

/// A decrypted object, the payload's span in it, and whether that is compressed.
type Opened = (Vec<u8>, Range<usize>, bool);

fn encrypt(key: &Secret, object: &mut [u8]) {
    let (text, tag) = object.split_at_mut(object.len() - TAG_BYTES);
    tag.copy_from_slice(cipher::seal(key, &mut text[HEADER_BYTES..]).as_ref());
}

fn decrypt(key: &Secret, object: &mut [u8]) -> Result<(), FormatError> {
    cipher::open(key, &mut object[HEADER_BYTES..]).map(drop).ok_or(FormatError::Forged)
}

fn unframe(object: Vec<u8>) -> Result<Opened, FormatError> {
    let plain = &object[HEADER_BYTES..object.len() - TAG_BYTES];
    let length = u32::from_le_bytes([plain[0], plain[1], plain[2], plain[3]]) as usize;
    let compressed = plain[4] != 0;
    if length > plain.len() - FRAME_BYTES {
        return Err(FormatError::Malformed);
    }
    let start = HEADER_BYTES + FRAME_BYTES;
    Ok((object, start..start + length, compressed))
}

fn as_bytes((object, span, compressed): Opened) -> Result<Bytes, FormatError> {
    if compressed { Err(FormatError::Malformed) } else { Ok(Bytes::from(object).slice(span)) }
}

/// The stored size of a payload of `size` bytes.
///
/// Padding keeps four significant bits of the size, which wastes at most an eighth.
pub fn sealed_size(size: usize) -> usize {
    let size = size.max(PADDED_BYTES_MIN);
    let step = 1 << (size.ilog2() - 3);
    HEADER_BYTES + FRAME_BYTES + size.next_multiple_of(step) + TAG_BYTES
}

/// Encrypts a record to a device's post-quantum hybrid key, for storing under `name`.
///
/// A wrap does not say who made it, so the record should be signed.
pub fn wrap(
    to: &WrapKey,
    name: Name,
    record: &impl Serialize,
    rng: &mut impl CryptoRng,
) -> Result<Bytes, FormatError> {
    wrap_with::<XWing>(&to.0, &name.0, record, rng)
}

/// Reverses [`wrap`].
pub fn unwrap<T: DeserializeOwned>(
    keys: &DeviceKeys,
    name: Name,
    wrapped: &[u8],
) -> Result<T, FormatError> {
    unwrap_with::<XWing, T>(&keys.unwrap_seed(), &name.0, wrapped)
}

pub(crate) fn wrap_with<K: Kem>(
    to: &[u8],
    context: &[u8],
    record: &impl Serialize,
    rng: &mut impl CryptoRng,
) -> Result<Bytes, FormatError> {
    let to = K::PublicKey::from_bytes(to).map_err(|_| FormatError::Malformed)?;
    let (encapsulated, ciphertext) =
        hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, K>(
            &OpModeS::Base,
            &to,
            context,
            &Zeroizing::new(encode(record)),
            &[FORMAT_VERSION],
            rng,
        )
        .map_err(|_| FormatError::Malformed)?;
    Ok([&[FORMAT_VERSION], &encapsulated.to_bytes()[..], &ciphertext].concat().into())
}

pub(crate) fn unwrap_with<K: Kem, T: DeserializeOwned>(
    seed: &Secret,
    context: &[u8],
    wrapped: &[u8],
) -> Result<T, FormatError> {
    let (encapsulated, ciphertext) = after_version(wrapped)?
        .split_at_checked(K::EncappedKey::size())
        .ok_or(FormatError::Forged)?;
    let plain = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, K>(
        &OpModeR::Base,
        &K::derive_keypair(seed.expose()).0,
        &K::EncappedKey::from_bytes(encapsulated).map_err(|_| FormatError::Forged)?,
        context,
        ciphertext,
        &[FORMAT_VERSION],
    );
    decode(&Zeroizing::new(plain.map_err(|_| FormatError::Forged)?))
}

pub(crate) fn after_version(object: &[u8]) -> Result<&[u8], FormatError> {
    match object {
        [FORMAT_VERSION, rest @ ..] => Ok(rest),
        [other, ..] => Err(FormatError::Version(*other)),
        [] => Err(FormatError::Forged),
    }
}
