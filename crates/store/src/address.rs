//! Store URLs.

use std::{path::PathBuf, time::Duration};

use cranny_format::{Hash, StoreId};
use percent_encoding::percent_decode_str;
use url::{ParseError, Url};

use crate::keys::Keys;

/// The staleness assumed of a store that nothing is known about.
pub(crate) const STALENESS_DEFAULT: Duration = Duration::from_secs(5);

/// The path under which Nextcloud and ownCloud serve files.
pub(crate) const NEXTCLOUD_PATH: &str = "/remote.php/";

/// Why a store URL or its credential cannot be used. It never repeats a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct AddressError(String);

/// A parsed store URL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub location: Location,
    /// The most requests a second that one device sends.
    pub rate: Option<u32>,
    /// How long a new object may resist deletion. Deletes are repeated after this long.
    pub settle: Option<Duration>,
    /// Whether the user knows of a trash or of snapshots that no probe can see.
    pub can_undelete: bool,
}

/// Where a store is. A base URL or prefix is empty or ends in a slash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Location {
    Plain(Url),
    S3 {
        endpoint: Url,
        region: String,
        bucket: String,
        /// Whether requests name the bucket in the host name, and not in the path.
        is_in_host: bool,
        prefix: String,
    },
    WebDav(Url),
    File(PathBuf),
    /// `REMOTE:PATH`, where the remote is one that this device's user has set up.
    Rclone(String),
}

/// The id of the store at `url`. It is the same however the URL is spelled, and in every space.
pub fn id_of(url: &str) -> Result<StoreId, AddressError> {
    let (url, _) = split_secret(url)?;
    Ok(Address::parse(&url)?.location.id())
}

/// The scheme, host and port of the store at `url`, if it is on a web server.
pub fn origin_of(url: &str) -> Option<String> {
    Some(Address::parse(url).ok()?.location.server()).filter(|server| server.contains("://"))
}

/// Every origin under which that server may serve the store. A bucket can be named in the host too.
pub fn origins_of(url: &str) -> Vec<String> {
    let Some(origin) = origin_of(url) else { return Vec::new() };
    match Address::parse(url).map(|address| address.location) {
        Ok(Location::S3 { bucket, .. }) => {
            vec![origin.replacen("://", &format!("://{}.", bucket.to_lowercase()), 1), origin]
        }
        _ => vec![origin],
    }
}

/// The directory that holds the store at `url`, if it is a `file://` store.
pub fn directory_of(url: &str) -> Option<PathBuf> {
    match Address::parse(url).ok()?.location {
        Location::File(directory) => Some(directory),
        _ => None,
    }
}

/// An option that `typed` gives, and that differs in `known`, which is a URL of the same store.
/// `undelete` is none: a store's description says that by itself.
pub fn changed_option(known: &str, typed: &str) -> Option<&'static str> {
    let (known, typed) = (Address::parse(known).ok()?, Address::parse(typed).ok()?);
    let rate = typed.rate.is_some() && typed.rate != known.rate;
    let settle = typed.settle.is_some() && typed.settle != known.settle;
    let style = typed.location.is_in_host() && !known.location.is_in_host();
    rate.then_some("rate").or(settle.then_some("settle")).or(style.then_some("style"))
}

/// A typed URL without its user and password, and those as a credential if it had any.
pub(crate) fn split_secret(text: &str) -> Result<(String, Option<String>), AddressError> {
    let mut url = parse_url(text)?;
    if may_hide_secret(&url) {
        return Err(slash_in_secret());
    }
    if url.scheme() == "s3"
        && url.port().is_some()
        && !url.query_pairs().any(|(key, _)| key == "endpoint")
    {
        return Err(invalid(
            "name the server apart: s3://BUCKET/PREFIX?endpoint=https://HOST:PORT",
        ));
    }
    let parts = [Some(url.username()), url.password()];
    let parts = parts.into_iter().flatten().filter(|part| !part.is_empty());
    let credential = match (url.scheme(), &Vec::from_iter(parts.map(decode))[..]) {
        (_, []) => None,
        ("s3", [key, secret]) => {
            Some(Keys { key: key.clone(), secret: secret.clone(), session: None }.to_string())
        }
        ("s3", _) => return Err(invalid("a key in an S3 URL reads s3://KEY:SECRET@BUCKET")),
        (_, parts) => Some(parts.join(":")),
    };
    // Where an `@` has to be typed as %40, both spellings must still name one store.
    let mut plain = url.clone();
    plain.set_path(&url.path().replace("%40", "@"));
    if is_webdav(&url) && may_hide_secret(&plain) {
        url = plain;
    } else if credential.is_none() {
        return Ok((text.to_owned(), None));
    }
    let _ = (url.set_username(""), url.set_password(None));
    Ok((url.into(), credential))
}

/// Whether the text before an `@` could be a secret. A `/` or `?` in one ends the host's name early,
/// and the rest would be dialled, sent or shown.
fn may_hide_secret(url: &Url) -> bool {
    if url.query().is_some_and(|query| query.contains('@')) {
        return true;
    }
    url.path().match_indices('@').any(|(at, _)| may_end_secret(url, &url.path()[..at]))
}

/// The same for one `@` in the path, which has `before` before it.
fn may_end_secret(url: &Url, before: &str) -> bool {
    // A WebDAV path often holds a mail address, which passes where no password could end in it.
    let is_only_host = !url.authority().contains([':', '@'])
        && !before.contains(':')
        && url.host_str().is_some_and(|host| host.contains('.'))
        && before.matches('/').count() > 1;
    match url.scheme() {
        "file" | "rclone" => false,
        _ => !(is_webdav(url) && (is_only_host || before.contains(NEXTCLOUD_PATH))),
    }
}

fn is_webdav(url: &Url) -> bool {
    url.scheme().starts_with("webdav+")
}

impl Address {
    pub fn parse(text: &str) -> Result<Self, AddressError> {
        let mut url = parse_url(text)?;
        if has_secret(&url) {
            return Err(invalid("a store's URL is shown to others, so it may not hold a password"));
        }
        let (mut rate, mut settle, mut endpoint, mut region) = (None, None, None, None);
        let (mut can_undelete, mut is_in_host) = (false, false);
        for (key, value) in url.query_pairs() {
            let bad = || AddressError(format!("{value:?} is not a valid value for {key:?}"));
            match (&*key, url.scheme()) {
                ("rate", _) => rate = Some(value.parse().ok().filter(|n| *n > 0).ok_or_else(bad)?),
                ("settle", _) => {
                    let time = humantime::parse_duration(&value).ok();
                    settle = Some(time.filter(|time| time.as_secs() <= 60).ok_or_else(bad)?);
                }
                ("undelete", _) if value == "yes" => can_undelete = true,
                ("endpoint", "s3") => {
                    endpoint = Some(
                        web_base(&value)
                            .map_err(|_| invalid("an endpoint reads http(s)://HOST[:PORT]"))?,
                    )
                }
                ("region", "s3") if is_word(&value) => region = Some(value.into_owned()),
                ("style", "s3") if value == "host" => is_in_host = true,
                ("region" | "style", "s3") | ("undelete", _) => return Err(bad()),
                _ => return Err(AddressError(format!("this store has no option {key:?}"))),
            }
        }
        url.set_query(None);
        let location = match url.scheme() {
            "http" | "https" => Location::Plain(web_base(url.as_str())?),
            "webdav+http" | "webdav+https" => {
                Location::WebDav(web_base(&url.as_str()["webdav+".len()..])?)
            }
            "s3" => s3_location(&url, endpoint, region, is_in_host)?,
            #[cfg(target_family = "wasm")]
            "file" => return Err(invalid("a browser cannot reach a directory")),
            #[cfg(not(target_family = "wasm"))]
            "file" => Location::File(url.to_file_path().map_err(|()| {
                invalid("a directory's URL has three slashes and a full path: file:///DIR")
            })?),
            "rclone" => rclone_location(&decode(url.path()))?,
            _ => return Err(unknown_kind()),
        };
        Ok(Self { location, rate, settle, can_undelete })
    }
}

impl Location {
    pub fn id(&self) -> StoreId {
        let hash = Hash::of(self.identity().as_bytes());
        StoreId(std::array::from_fn(|index| hash.0[index]))
    }

    /// The same text for stores that one failure takes down together.
    pub fn server(&self) -> String {
        match self {
            Self::Plain(url) | Self::WebDav(url) | Self::S3 { endpoint: url, .. } => {
                url.origin().ascii_serialization()
            }
            Self::File(_) => "file".to_owned(),
            Self::Rclone(remote) => remote.split(':').next().unwrap_or_default().to_owned(),
        }
    }

    pub fn is_in_host(&self) -> bool {
        matches!(self, Self::S3 { is_in_host: true, .. })
    }

    /// The same text for every way of writing one store's URL.
    fn identity(&self) -> String {
        match self {
            Self::Plain(base) | Self::WebDav(base) => base.to_string(),
            Self::S3 { endpoint, bucket, prefix, .. } => format!("{endpoint}{bucket}/{prefix}"),
            Self::File(path) => path.components().collect::<PathBuf>().display().to_string(),
            Self::Rclone(remote) => remote.trim_end_matches('/').to_owned(),
        }
    }
}

fn s3_location(
    url: &Url,
    endpoint: Option<Url>,
    region: Option<String>,
    is_in_host: bool,
) -> Result<Location, AddressError> {
    let bucket = url.host_str().filter(|bucket| is_word(bucket));
    let bucket = bucket.ok_or_else(|| invalid("an S3 URL names a bucket: s3://BUCKET/PREFIX"))?;
    let region = region.unwrap_or_else(|| "us-east-1".to_owned());
    let aws = || web_base(&format!("https://s3.{region}.amazonaws.com"));
    let parts = url.path().split('/').filter(|part| !part.is_empty());
    let endpoint = endpoint.map_or_else(aws, Ok)?;
    if is_in_host && endpoint.domain().is_none() {
        return Err(invalid("style=host needs an endpoint with a name, and not an IP address"));
    }
    Ok(Location::S3 {
        // Amazon prefers the bucket in the host name, where a dot would break the certificate.
        is_in_host: is_in_host || is_amazon_s3(&endpoint) && !bucket.contains('.'),
        endpoint,
        bucket: bucket.to_owned(),
        prefix: parts.map(|part| decode(part) + "/").collect(),
        region,
    })
}

/// Whether an endpoint is S3 itself. Servers that Amazon only hosts have names in its domain too.
pub(crate) fn is_amazon_s3(endpoint: &Url) -> bool {
    let labels = endpoint.domain().and_then(|host| host.strip_suffix(".amazonaws.com"));
    labels.is_some_and(|labels| {
        !labels.split('.').any(|label| label == "elb" || label.starts_with("compute"))
            && labels.split('.').any(|label| label == "s3" || label.starts_with("s3-"))
    })
}

/// URLs arrive in invites, and rclone's inline settings can run commands, so only a name will do.
fn rclone_location(remote: &str) -> Result<Location, AddressError> {
    match remote.split_once(':') {
        Some((name, path)) if is_remote_name(name) && !path.split('/').any(|part| part == "..") => {
            Ok(Location::Rclone(remote.to_owned()))
        }
        _ => Err(invalid("name a remote from `rclone config`, as in rclone:REMOTE:FOLDER")),
    }
}

/// Whether rclone allows a remote this name. No such name holds a setting, or passes for an option.
fn is_remote_name(name: &str) -> bool {
    !name.is_empty()
        && !name.starts_with(['-', ' '])
        && !name.ends_with(' ')
        && name.chars().all(|it| it.is_alphanumeric() || "_-.+@ ".contains(it))
}

fn web_base(text: &str) -> Result<Url, AddressError> {
    let url = parse_url(&format!("{}/", text.trim_end_matches('/')))?;
    if !matches!(url.scheme(), "http" | "https") || has_secret(&url) || url.query().is_some() {
        return Err(invalid("a server's address reads http(s)://HOST[:PORT][/PATH]"));
    }
    Ok(url)
}

fn parse_url(text: &str) -> Result<Url, AddressError> {
    if text.chars().any(char::is_control) || text.contains('#') {
        return Err(invalid("a store's URL may not hold `#` or a control character"));
    }
    Url::parse(text).map_err(|error| match error {
        ParseError::InvalidPort if text.contains('@') => slash_in_secret(),
        ParseError::RelativeUrlWithoutBase => unknown_kind(),
        error => AddressError(format!("the store's URL is not valid: {error}")),
    })
}

fn has_secret(url: &Url) -> bool {
    !url.username().is_empty() || url.password().is_some()
}

fn is_word(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

fn decode(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}

fn slash_in_secret() -> AddressError {
    invalid("in a store's URL, write a secret's `/` as %2F and `?` as %3F, and a path's `@` as %40")
}

fn unknown_kind() -> AddressError {
    invalid("a store's URL starts with http(s)://, s3://, webdav+http(s)://, file:/// or rclone:")
}

pub(crate) fn invalid(text: &str) -> AddressError {
    AddressError(text.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn s3_urls_name_endpoint_bucket_and_prefix() {
        let address = Address::parse("s3://desk/a%20b//c?region=eu-west-1&rate=50").unwrap();
        assert_eq!(address.location.identity(), "https://s3.eu-west-1.amazonaws.com/desk/a b/c/");
        assert_eq!(address.rate, Some(50));
    }

    #[test]
    fn spellings_of_one_store_share_an_id() {
        let id = |url| id_of(url).unwrap();
        assert_eq!(id("http://Store.test:80/a"), id("http://store.test/a/?rate=5"));
        assert_eq!(id("file:///a/b/"), id("file:///a//b"));
        assert_eq!(
            id("s3://a?endpoint=http://b.test"),
            id("s3://a?endpoint=http://b.test&style=host")
        );
        assert_ne!(id("http://store.test/a"), id("http://store.test/b"));
    }

    #[test]
    fn a_secret_with_a_slash_is_never_taken_for_a_path() {
        for url in ["s3://key:/hush@b/p", "s3://key:hu/sh@b/p", "https://hu/sh@store.test"] {
            assert!(split_secret(url).unwrap_err().0.contains("%2F"), "{url}");
        }
        assert_eq!(split_secret("s3://key:hu%2Fsh@b/p").unwrap().1.unwrap(), "key:hu/sh");
    }

    #[test]
    fn a_colon_in_a_typed_key_makes_no_session() {
        for (login, key, secret) in [("a%3Ab:c", "a:b", "c"), ("a:b:c", "a", "b:c")] {
            let credential = split_secret(&format!("s3://{login}@b")).unwrap().1.unwrap();
            let keys = Keys { key: key.into(), secret: secret.into(), session: None };
            assert!(Keys::parse(&credential) == Some(keys), "{login}");
        }
    }

    #[test]
    fn no_way_of_breaking_a_url_with_a_secret_shows_it() {
        let secrets =
            ["2027/hush", "/hush", "2027?hush", "?hush=1", "a@b/hush", "1/a/hush", "1#hush"];
        for scheme in ["http", "https", "s3", "webdav+http", "webdav+https"] {
            let logins = secrets.iter().flat_map(|it| [format!("ana:{it}"), format!("a.b:{it}")]);
            for login in logins.chain(["a/hush".into(), "a.b/hush".into(), "a/b/hush".into()]) {
                let error = split_secret(&format!("{scheme}://{login}@store.test/x")).unwrap_err();
                assert!(!error.0.contains("hush"), "{error}");
            }
        }
        assert!(split_secret("s3://b?endpoint=http://key:1/hush@store.test").is_err());
    }

    #[test]
    fn a_mail_address_can_be_part_of_a_webdav_path() {
        for url in [
            "webdav+https://dav.test/files/ana@paper.test",
            "webdav+https://dav.test:8443/remote.php/dav/files/ana@paper.test",
            "webdav+https://dav.test/remote.php/dav/files/ana%40paper.test",
        ] {
            assert_eq!(split_secret(url), Ok((url.to_owned(), None)));
        }
        let (url, _) = split_secret("webdav+https://dav.test:8443/ana%40paper.test").unwrap();
        assert_eq!(url, "webdav+https://dav.test:8443/ana@paper.test");
    }

    #[test]
    fn bad_urls_are_refused() {
        for url in [
            "/a/dir",
            "ftp://store.test",
            "file://dir/a",
            "s3:///prefix",
            "s3://b?endpoint=file:///a",
            "s3://b?region=a/b",
            "s3://b?style=path",
            "s3://b?endpoint=http://127.0.0.1&style=host",
            "http://store.test?rate=0",
            "http://store.test?typo=1",
            "http://store.test/\u{1b}[2J",
            "rclone::local:/a",
            "rclone:drive,scope=all:a",
            "rclone:--config:a",
            "rclone:drive:../a",
        ] {
            assert!(Address::parse(url).is_err(), "{url}");
        }
    }
}
