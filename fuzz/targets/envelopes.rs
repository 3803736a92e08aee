//! Sealed and wrapped objects, as a store could alter them and as a key holder could frame them.

#![no_main]

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use cranny_format::{
    FORMAT_VERSION, FormatError, decode,
    envelope::{Place, unwrap, wrap},
    keys::{DeviceKeys, MemberKey, Secret, WrapKey},
    manifest::LogEntry,
    pickup::SealedTicket,
};

static KEYS: LazyLock<DeviceKeys> = LazyLock::new(|| DeviceKeys::new(Secret::from_bytes([1; 32])));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((kind, bytes)) = input.split_first() else { return };
    let (secret, bytes) = (KEYS.root(), Bytes::copy_from_slice(bytes));
    let place = Place::derive(secret, "fuzz", &());
    match kind {
        0 => assert!(place.open_bytes(bytes).is_err()),
        1 => assert!(unwrap::<()>(&KEYS, place.name, &bytes).is_err()),
        2 => {
            let sealed = encrypt(secret, &place, &bytes);
            let as_bytes = place.open_bytes(sealed.clone());
            assert!(bytes.len() < 5 || as_bytes != Err(FormatError::Forged));
            drop(place.open::<LogEntry>(sealed));
        }
        3 => drop(wrap(&WrapKey(bytes), place.name, &(), &mut rand::rng())),
        4 => {
            let Ok(ticket) = decode::<SealedTicket>(&bytes) else { return };
            assert!(ticket.open_as_admin(KEYS.id(), secret).is_err());
            assert!(ticket.open_as_owner(KEYS.id(), &MemberKey(secret.clone())).is_err());
        }
        _ => {}
    }
});

/// Encrypts any bytes in place of a well-framed payload.
fn encrypt(secret: &Secret, place: &Place, payload: &[u8]) -> Bytes {
    let salt = &[0u8; 16][..];
    let key = secret.derive("read key", &("fuzz", ())).derive("object key", &(place.name, salt));
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.expose()).unwrap());
    let mut payload = payload.to_vec();
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut payload).unwrap();
    [&[FORMAT_VERSION], salt, &payload].concat().into()
}
