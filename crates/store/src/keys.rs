//! An S3 credential as one line of text, which is how a space keeps it.
//!
//! It reads `KEY:SECRET[:SESSION]`. If the key or the secret has a colon of its own, the line begins
//! with a colon, and each part is percent-encoded.

use std::fmt;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};

const ESCAPED: &AsciiSet = &CONTROLS.add(b':').add(b'%');

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Keys {
    pub key: String,
    pub secret: String,
    pub session: Option<String>,
}

impl Keys {
    pub fn parse(credential: &str) -> Option<Self> {
        let escaped = credential.strip_prefix(':');
        let mut parts = escaped.unwrap_or(credential).splitn(3, ':').map(|part| match escaped {
            Some(_) => percent_decode_str(part).decode_utf8_lossy().into_owned(),
            None => part.to_owned(),
        });
        Some(Self { key: parts.next()?, secret: parts.next()?, session: parts.next() })
    }
}

impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = [&self.key, &self.secret].into_iter().chain(&self.session);
        if self.key.is_empty() || self.key.contains(':') || self.secret.contains(':') {
            return parts.try_for_each(|it| write!(f, ":{}", utf8_percent_encode(it, ESCAPED)));
        }
        f.write_str(&Vec::from_iter(parts.map(String::as_str)).join(":"))
    }
}

/// The key's id or the user's name in a credential that has one. It is no secret.
pub(crate) fn user_of(credential: &str) -> Option<String> {
    Keys::parse(credential).map(|keys| keys.key)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(key: &str, secret: &str, session: Option<&str>) -> Keys {
        Keys { key: key.into(), secret: secret.into(), session: session.map(Into::into) }
    }

    #[test]
    fn every_part_comes_back_whatever_it_holds() {
        let parts = ["", "a", ":", "a:b", ":a:", "%3A", "a:%3A%", "é:/+="];
        for (key, secret) in parts.iter().flat_map(|key| parts.map(|secret| (key, secret))) {
            for session in parts.map(Some).into_iter().chain([None]) {
                let keys = keys(key, secret, session);
                assert!(Keys::parse(&keys.to_string()) == Some(keys.clone()), "{keys}");
            }
        }
    }

    #[test]
    fn a_credential_with_no_colon_of_its_own_is_kept_as_every_release_has_kept_it() {
        for (line, keys) in [
            ("ana:50%3A/+", keys("ana", "50%3A/+", None)),
            ("ana:hush:a:b", keys("ana", "hush", Some("a:b"))),
            ("ana::token", keys("ana", "", Some("token"))),
        ] {
            assert!(keys.to_string() == line && Keys::parse(line) == Some(keys), "{line}");
        }
    }
}
