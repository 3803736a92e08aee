//! Describing a store: its URL, with the credential that goes with it.

use std::env;

use cranny_format::epoch::{StoreSpec, StoreState};

use crate::{
    address::{Address, AddressError, Location, STALENESS_DEFAULT, invalid, split_secret},
    keys::Keys,
};

/// Describes the store at `url`, taking its credential from the URL or else the environment.
pub fn spec_from_env(url: &str) -> Result<StoreSpec, AddressError> {
    spec_from_vars(url, |name| env::var(name).ok())
}

/// Does as [`spec_from_env`], looking variables up with `var`.
pub fn spec_from_vars(
    url: &str,
    var: impl Fn(&str) -> Option<String>,
) -> Result<StoreSpec, AddressError> {
    match split_secret(url)? {
        (url, Some(credential)) => spec(&url, &credential),
        (url, None) => spec(&url, &credential_from_vars(&url, var)?),
    }
}

/// Describes the store at `url`, leaving out any credential that the URL has.
pub fn spec_without_credential(url: &str) -> Result<StoreSpec, AddressError> {
    spec(&split_secret(url)?.0, "")
}

/// Describes the store at `url`, assuming cautious settings until a probe finds better.
///
/// The credential is a token for a plain store, `KEY:SECRET[:SESSION]` for S3, `USER:PASSWORD` for
/// WebDAV, and otherwise empty.
pub fn spec(url: &str, credential: &str) -> Result<StoreSpec, AddressError> {
    let Address { location, can_undelete, .. } = Address::parse(url)?;
    if credential.chars().any(char::is_control) {
        return Err(invalid("the credential holds a line break or another control character"));
    }
    Ok(StoreSpec {
        id: location.id(),
        url: url.to_owned(),
        credential: credential.to_owned(),
        staleness: STALENESS_DEFAULT,
        can_list: matches!(location, Location::File(_) | Location::Rclone(_)),
        can_undelete: can_undelete || matches!(location, Location::Rclone(_)),
        state: StoreState::Active,
        content_only: false,
    })
}

/// The credential that the environment gives for the kind of store at `url`.
fn credential_from_vars(
    url: &str,
    var: impl Fn(&str) -> Option<String>,
) -> Result<String, AddressError> {
    // Pasting leaves spaces around a key, and a file from Windows leaves a carriage return.
    let read = |name| Some(var(name)?.trim().to_owned()).filter(|value| !value.is_empty());
    Ok(match Address::parse(url)?.location {
        Location::Plain(_) => read("CRANNY_STORE_TOKEN").unwrap_or_default(),
        Location::S3 { .. } => {
            let Some((key, secret)) = read("AWS_ACCESS_KEY_ID").zip(read("AWS_SECRET_ACCESS_KEY"))
            else {
                return Err(invalid("S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY set"));
            };
            Keys { key, secret, session: read("AWS_SESSION_TOKEN") }.to_string()
        }
        Location::WebDav(_) => match read("CRANNY_WEBDAV_USER") {
            Some(user) if user.contains(':') => {
                return Err(invalid("a WebDAV login cannot have a colon in its user's name"));
            }
            Some(user) => {
                let password = var("CRANNY_WEBDAV_PASSWORD").unwrap_or_default();
                format!("{user}:{}", password.trim_end_matches(['\r', '\n']))
            }
            None => read("CRANNY_STORE_TOKEN").unwrap_or_default(),
        },
        Location::File(_) | Location::Rclone(_) => String::new(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_around_a_pasted_key_is_dropped() {
        let credential = |url| spec_from_vars(url, |_| Some(" x \r".into())).unwrap().credential;
        assert_eq!(credential("s3://desk"), "x:x:x");
        assert_eq!(credential("webdav+https://dav.test"), "x: x ");
    }

    #[test]
    fn a_server_in_the_buckets_place_is_not_sent_to_amazon() {
        let typed = |url| spec_from_vars(url, |_| Some("x".into()));
        assert!(typed("s3://minio.test:9000/desk").unwrap_err().to_string().contains("endpoint="));
        assert!(typed("s3://desk?endpoint=http://minio.test:9000").is_ok());
    }

    #[test]
    fn a_password_moves_out_of_the_url() {
        let spec = spec_from_env("webdav+https://ana:p%40ss@dav.test/x").unwrap();
        assert_eq!((&*spec.url, &*spec.credential), ("webdav+https://dav.test/x", "ana:p@ss"));
    }
}
