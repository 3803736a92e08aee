//! Finding out whether an S3 key can list or undelete, and destroying old versions.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use cranny_env::StoreErrorKind;
use hyper::header::LAST_MODIFIED;
use percent_encoding::percent_decode_str;
use tokio::time::sleep;
use url::Url;

use super::{
    Parameters, S3,
    answers::{DELETE_MARKER, code_of, failure, interpret, is_clock_trouble, is_throttling},
};
use crate::{
    backend::{Failure, Power, Retry, Trial, Verb, random_key, trial, web},
    cors,
    http::{Reply, Terms, is_page},
    trouble::{timed_out, unreachable},
};

/// The pauses before a change to one name is tried again. Google and R2 take one a second.
const SAME_NAME_PAUSES: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(1), Duration::from_secs(2)];

/// The pauses before a trial's put is tried again, after which the trial does without it.
const PUT_PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];

const GET: Verb = Verb::Get { limit: 0 };

/// Cloud Storage keeps old versions with no [`DELETE_MARKER`]. All its answers have this header.
const GOOGLES_HEADER: &str = "x-guploader-uploadid";

impl S3 {
    pub(super) fn trials_of(&self, power: Power) -> Vec<Trial<'_>> {
        if matches!(power, Power::Undelete | Power::UndeleteOpenly) {
            return vec![trial(move || self.serves_old_versions(power))];
        }
        let (roots, mut trials) = (self.roots(), Vec::new());
        for (level, root) in roots.iter().enumerate() {
            let above = &self.bucket.base_url().path()[root.path().len()..];
            let prefix = percent_decode_str(above).decode_utf8_lossy().into_owned() + &self.prefix;
            trials.extend(listings(&prefix).into_iter().map(|listing| {
                trial(move || {
                    let listing = listing.clone();
                    async move { self.lists(power, level, &listing).await }
                })
            }));
        }
        trials.extend((power == Power::List).then(|| trial(|| self.sets_policy())));
        trials
    }

    /// Where the bucket may begin, from the place that the URL names upwards. An endpoint can lead into
    /// a bucket by its path or by its host name, and what the URL calls the bucket is then a folder.
    fn roots(&self) -> Vec<Url> {
        let named = self.bucket.base_url();
        let may_be_host = named.domain().is_some_and(|host| host.contains('.'));
        let ends = named.path().rmatch_indices('/').map(|(at, _)| at + 1);
        let paths = ends.map(|end| &named.path()[..end]);
        let paths = paths.filter(|path| may_be_host || *path != "/" || *path == named.path());
        Vec::from_iter(paths.map(|path| {
            let mut root = named.clone();
            root.set_path(path);
            root
        }))
    }

    /// The first of those at which the store does not take a listing for the get of an object.
    pub(super) async fn bucket_level(&self) -> Result<usize, Failure> {
        let roots = self.roots();
        for (level, root) in roots[..roots.len() - 1].iter().enumerate() {
            let reply = self.request(root, &GET, &[("max-keys", "1")], Terms::GLANCE).await?;
            let is_out = reply.status.is_server_error() && !web::is_refusal(&reply);
            if is_out || is_throttling(&reply) {
                return Err(failure(&reply));
            }
            if !is_about_object(&reply) {
                return Ok(level);
            }
        }
        Ok(roots.len() - 1)
    }

    /// Whether one form of listing is granted at one of the [`Self::roots`], to the key or to anyone.
    async fn lists(
        &self,
        power: Power,
        level: usize,
        listing: &[(&str, String)],
    ) -> Result<bool, Failure> {
        let roots = self.roots();
        let parameters = Vec::from_iter(listing.iter().map(|(name, it)| (*name, it.as_str())));
        let outcome = async {
            let reply = match power {
                Power::List => {
                    self.request(&roots[level], &GET, &parameters, Terms::GLANCE).await?
                }
                _ => self.ask_openly(&roots[level], &parameters).await?,
            };
            match power {
                _ if is_listing(&reply) => Ok(true),
                _ if is_about_object(&reply) && level + 1 < roots.len() => Ok(false),
                Power::List if is_about_object(&reply) => {
                    Err(Failure::last(unreachable("it takes a listing for the get of an object")))
                }
                Power::List => self.require_refusal(&reply).await.map(|()| false),
                _ => self.require_open_refusal(&reply).await.map(|()| false),
            }
        };
        match outcome.await {
            // Above the bucket, a server may answer anything, or hang up.
            Err(failure)
                if level > 0
                    && failure.error.kind != StoreErrorKind::Throttled
                    && self.bucket_level().await? < level =>
            {
                Ok(false)
            }
            outcome => outcome,
        }
    }

    /// Succeeds if the store itself has refused the key an unusual request, and for what that asks.
    async fn require_refusal(&self, reply: &Reply) -> Result<(), Failure> {
        match code_of(reply) {
            _ if is_beside_the_point(reply) => Err(failure(reply)),
            "" => web::require_refusal(self, reply).await,
            _ if web::is_refusal(reply) => Ok(()),
            _ => Err(failure(reply)),
        }
    }

    /// The same for a request with no signature, which is refused in many words.
    async fn require_open_refusal(&self, reply: &Reply) -> Result<(), Failure> {
        match code_of(reply) {
            _ if is_throttling(reply) => Err(failure(reply)),
            _ if web::turns_stranger_away(reply) => Ok(()),
            "" => web::require_refusal(self, reply).await,
            _ if web::is_refusal(reply) => Ok(()),
            _ => Err(failure(reply)),
        }
    }

    /// Whether the key may set the bucket's policy, and so let itself list. SeaweedFS counts that as
    /// writing. What is sent is no policy, so nothing changes.
    async fn sets_policy(&self) -> Result<bool, Failure> {
        // Anywhere inside the bucket, it would be stored as an object.
        let bucket = &self.roots()[self.bucket_level().await?];
        let reply = self.request(bucket, &Verb::probe(), &[("policy", "")], Terms::GLANCE).await?;
        match code_of(&reply) {
            "MalformedPolicy" | "InvalidPolicyDocument" => Ok(true),
            // A server that knows no policies takes this for the making of a bucket that exists.
            _ if matches!(reply.status.as_u16(), 200 | 204 | 409) => Ok(false),
            _ => self.require_refusal(&reply).await.map(|()| false),
        }
    }

    /// The markers stay, since removing one would bring the object back for a moment.
    pub(super) async fn purge_versions(&self, key: &str) -> Result<bool, Failure> {
        let Some(versions) = self.versions_of(key).await? else { return Ok(false) };
        for version in &versions {
            let only = [("versionId", version.as_str())];
            let reply =
                self.request(&self.url_of(key), &Verb::Delete, &only, Terms::GLANCE).await?;
            self.is_granted(&reply).await?;
        }
        Ok(versions.is_empty() || self.versions_of(key).await? == Some(Vec::new()))
    }

    /// The versions that an object has, other than delete markers, if the store shows them all.
    async fn versions_of(&self, key: &str) -> Result<Option<Vec<String>>, Failure> {
        let key = [&self.prefix, key].concat();
        let listing = [("versions", ""), ("prefix", &key)];
        let reply = self.request(self.bucket.base_url(), &GET, &listing, Terms::GLANCE).await?;
        if !reply.status.is_success() && !web::is_refusal(&reply) {
            return Err(failure(&reply));
        }
        Ok(listed_versions(&String::from_utf8_lossy(&reply.body), &key))
    }

    /// Whether the store has served the key a version of an object, or deleted one for it.
    async fn is_granted(&self, reply: &Reply) -> Result<bool, Failure> {
        match reply.status.as_u16() == 204 || is_version(reply) {
            true => Ok(true),
            false => self.require_refusal(reply).await.map(|()| false),
        }
    }

    /// Puts a trial's object, and gives its version.
    async fn put_sample(&self, url: &Url) -> Result<String, Failure> {
        let put = async || {
            let reply = self.request(url, &Verb::probe(), &[], Terms::GLANCE).await?;
            let version = version_of(&reply).to_owned();
            interpret(&Verb::probe(), reply).map(|_| version)
        };
        for pause in PUT_PAUSES {
            match put().await {
                Err(it) if it.retry != Retry::Never && it.error != timed_out() => {
                    sleep(pause).await
                }
                outcome => return outcome,
            }
        }
        put().await
    }

    /// Whether a deleted object can be read by its version, which any reader was told, or brought back.
    async fn serves_old_versions(&self, power: Power) -> Result<bool, Failure> {
        let url = self.url_of(&random_key());
        let ask = async |verb, version: Option<&str>| {
            let parameters = Vec::from_iter(version.map(|version| ("versionId", version)));
            // Starting again with another name would meet a limit on changes to one name for ever.
            for pause in SAME_NAME_PAUSES {
                let reply = self.request(&url, verb, &parameters, Terms::GLANCE).await?;
                if !is_throttling(&reply) {
                    return Ok(reply);
                }
                sleep(pause).await;
            }
            self.request(&url, verb, &parameters, Terms::GLANCE).await
        };
        let stored = self.put_sample(&url).await;
        let marked = ask(&Verb::Delete, None).await?;
        let (marker, is_google) =
            (version_of(&marked).to_owned(), marked.headers.contains_key(GOOGLES_HEADER));
        let is_hidden =
            cfg!(target_family = "wasm") && !cors::exposes(&marked.headers, &cors::S3_HEADERS);
        interpret(&Verb::Delete, marked)?;
        if is_hidden {
            let why = "its CORS rule hides from a browser whether it keeps deleted objects";
            return Err(Failure::last(unreachable(why)));
        }
        let keeps_versions = || self.signs.keeps_versions.load(Relaxed);
        let version = match stored {
            Ok(version) => version,
            // Nothing can be tried until there is room, so any sign of old versions has to count.
            Err(it) if it.error.kind == StoreErrorKind::Full => return Ok(keeps_versions()),
            // A cut-off must not wait for this put, whatever fails it. It has just deleted objects, and a
            // bucket that keeps versions has marked those. MinIO marks no deletion of a missing one.
            Err(_) if self.signs.has_deleted.load(Relaxed) && !keeps_versions() && !is_google => {
                return Ok(false);
            }
            Err(failure) => return Err(failure),
        };
        // Where versioning is only suspended, this finds a marker, and older objects keep their versions.
        let is_served = self.is_granted(&ask(&GET, Some(&version)).await?).await?;
        // Whoever has a key can also leave it out.
        let is_open =
            keeps_versions() && self.serves_anyone(&url, &[("versionId", &version)]).await?;
        // Whoever may remove the marker brings the object back.
        let is_unmarked =
            keeps_versions() && self.is_granted(&ask(&Verb::Delete, Some(&marker)).await?).await?;
        if is_served || is_unmarked {
            ask(&Verb::Delete, Some(&version)).await?;
        }
        Ok(is_open || power == Power::Undelete && (is_served || is_unmarked))
    }

    /// Whether a version is served with no signature.
    async fn serves_anyone(&self, url: &Url, version: Parameters<'_>) -> Result<bool, Failure> {
        let reply = self.ask_openly(url, version).await?;
        match is_version(&reply) {
            true => Ok(true),
            false => self.require_open_refusal(&reply).await.map(|()| false),
        }
    }
}

/// Every listing that may show the objects under `prefix`. A policy can hang on any of these. A delimiter
/// hides our names under any shorter prefix.
fn listings(prefix: &str) -> Vec<Vec<(&'static str, String)>> {
    let mut scopes = vec![
        vec![("prefix", prefix)],
        vec![("prefix", prefix), ("delimiter", "/")],
        vec![("prefix", prefix.trim_end_matches('/'))],
    ];
    scopes.dedup();
    let above = prefix.trim_end_matches('/').match_indices('/');
    let ends = above.flat_map(|(at, _)| [at + 1, at]).chain((!prefix.is_empty()).then_some(0));
    scopes.extend(ends.map(|end| vec![("prefix", &prefix[..end])]));
    scopes.push(Vec::new());
    let listing = |form: Option<_>, scope: &Vec<_>| {
        let all = scope.iter().copied().chain(form).chain([("max-keys", "1")]);
        Vec::from_iter(all.map(|(name, value): (_, &str)| (name, value.to_owned())))
    };
    let forms = [Some(("list-type", "2")), Some(("versions", "")), None];
    Vec::from_iter(
        forms.into_iter().flat_map(|form| scopes.iter().map(move |it| listing(form, it))),
    )
}

fn is_listing(reply: &Reply) -> bool {
    let text = String::from_utf8_lossy(&reply.body);
    let roots = ["<ListBucket", "<ListVersions", "<ListObjects"];
    reply.status.as_u16() == 200 && roots.iter().any(|root| text.contains(root))
}

/// Whether an answer to a listing is that to the get of an object. Earlier releases may have left one there.
fn is_about_object(reply: &Reply) -> bool {
    let is_stored = reply.status.as_u16() == 200
        && reply.headers.contains_key(LAST_MODIFIED)
        && matches!(&reply.body[..], b"" | b"probe");
    is_stored || code_of(reply) == "NoSuchKey"
}

/// Whether a get has reached an old version, or a delete marker.
fn is_version(reply: &Reply) -> bool {
    match reply.status.as_u16() {
        200 => !reply.body.is_empty() && !is_page(&reply.headers),
        status => status == 405 && reply.headers.contains_key(DELETE_MARKER),
    }
}

/// Whether the store has turned a request away for something other than what it asks.
fn is_beside_the_point(reply: &Reply) -> bool {
    let code = code_of(reply);
    reply.status.as_u16() == 403 && code != "AccessDenied"
        || is_throttling(reply)
        || is_clock_trouble(code, &reply.body)
        || code.starts_with("Authorization")
        || matches!(code, "ExpiredToken" | "InvalidToken" | "NoSuchBucket" | "RequestTimeout")
}

/// The ids of `key`'s versions in a listing, if that is whole. One that has no sign of the key shows
/// nothing: the store may keep it in some other way.
fn listed_versions(listing: &str, key: &str) -> Option<Vec<String>> {
    let text = |xml: &'_ str, name| {
        Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0.to_owned())
    };
    let is_whole = listing.trim_end().ends_with("</ListVersionsResult>")
        && text(listing, "IsTruncated")? == "false"
        && listing.contains(&format!("<Key>{key}</Key>"));
    let id =
        |entry| text(entry, "VersionId").filter(|_| text(entry, "Key").as_deref() == Some(key));
    is_whole.then(|| listing.split("<Version>").skip(1).map(id).collect())?
}

/// An object that was put while its bucket kept no versions has the version `null`.
fn version_of(reply: &Reply) -> &str {
    let names = ["x-amz-version-id", "x-goog-generation"];
    names.iter().find_map(|name| reply.headers.get(*name)?.to_str().ok()).unwrap_or("null")
}
