//! The browser's AES-GCM. It has the processor's instructions, which WebAssembly lacks.

use cranny_format::{
    envelope::{Attempt, Cipher},
    keys::Secret,
};
use js_sys::{Array, Uint8Array};
use send_wrapper::SendWrapper;
use wasm_bindgen::{JsCast, JsValue, prelude::wasm_bindgen};
use wasm_bindgen_futures::JsFuture;
use web_sys::{AesGcmParams, CryptoKey, SubtleCrypto};

const ALGORITHM: &str = "AES-GCM";
const NONCE_BYTES: u32 = 12;
const TAG_BYTES: usize = 16;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(thread_local_v2, js_namespace = crypto, js_name = subtle)]
    static SUBTLE: SubtleCrypto;
}

pub struct WebCrypto;

impl Cipher for WebCrypto {
    fn seal<'a>(&self, key: &'a Secret, buffer: &'a mut [u8]) -> Attempt<'a> {
        Box::pin(SendWrapper::new(async { seal(key, buffer).await.is_ok() }))
    }

    fn open<'a>(&self, key: &'a Secret, buffer: &'a mut [u8]) -> Attempt<'a> {
        Box::pin(SendWrapper::new(async { open(key, buffer).await.is_ok() }))
    }
}

async fn seal(key: &Secret, buffer: &mut [u8]) -> Result<(), JsValue> {
    let (key, text) = (import(key, "encrypt").await?, &buffer[..buffer.len() - TAG_BYTES]);
    let sealed = SUBTLE.with(|it| it.encrypt_with_object_and_u8_array(&settings(), &key, text))?;
    Uint8Array::new(&JsFuture::from(sealed).await?).copy_to(buffer);
    Ok(())
}

async fn open(key: &Secret, buffer: &mut [u8]) -> Result<(), JsValue> {
    let (key, length) = (import(key, "decrypt").await?, buffer.len() - TAG_BYTES);
    let plain = SUBTLE.with(|it| it.decrypt_with_object_and_u8_array(&settings(), &key, buffer))?;
    Uint8Array::new(&JsFuture::from(plain).await?).copy_to(&mut buffer[..length]);
    Ok(())
}

/// The browser copies the key before the call returns, and never gives it out again.
async fn import(key: &Secret, usage: &str) -> Result<CryptoKey, JsValue> {
    let (bytes, usages) = (Uint8Array::from(&key.expose()[..]), Array::of1(&usage.into()));
    let key = SUBTLE.with(|it| it.import_key_with_str("raw", &bytes, ALGORITHM, false, &usages));
    bytes.fill(0, 0, bytes.length());
    Ok(JsFuture::from(key?).await?.unchecked_into())
}

fn settings() -> AesGcmParams {
    AesGcmParams::new(ALGORITHM, &Uint8Array::new_with_length(NONCE_BYTES))
}
