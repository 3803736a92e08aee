//! The words with which a traveller checks in. Her device keeps nothing of them.

use cranny_engine::CheckIns;
use cranny_format::{
    Hash, encode,
    keys::{Identity, Secret},
};
use rand::seq::IndexedRandom;

use crate::{Device, Error, Result, device_file::PassphraseKey, pairing::WORD_LIST};

/// Five hold 55 bits, and each guess costs Argon2id and a request.
const WORDS: usize = 5;

/// The key that the words give for one card, however they are spaced or capitalised.
pub(super) fn key_of(words: &str, card: &Identity) -> Result<Secret> {
    let words =
        Vec::from_iter(words.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty()));
    let salt = Hash::of(&encode(card)).0;
    let key =
        PassphraseKey::derive(&words.join(" ").to_lowercase(), std::array::from_fn(|at| salt[at]));
    Ok(key?.secret)
}

impl Device {
    /// Tells the holder who gave out these words that all is well.
    #[boxed]
    pub async fn check_in(&self, words: &str) -> Result<()> {
        let none =
            || Error::Invalid("this device has no card, so nobody waits for its check-in".into());
        let stub = self.wallet().stubs()?.live.ok_or_else(none)?;
        let key = key_of(words, &stub.card)?;
        let check_ins = CheckIns::new(&self.options().outside(), &stub.stores, &stub.tie, &key);
        let wrong = "nobody waits for those words, so you are NOT checked in; type them again, or call \
                     the card's holder";
        let last = check_ins.latest().await?.ok_or_else(|| Error::Invalid(wrong.into()))?;
        Ok(check_ins.add(Some(last)).await.map(drop)?)
    }

    pub(super) fn draw_words(&self) -> String {
        let list = Vec::from_iter(WORD_LIST.lines());
        Vec::from_iter(list.sample(&mut self.rng(), WORDS).copied()).join(" ")
    }
}
