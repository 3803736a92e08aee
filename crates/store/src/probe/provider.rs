//! What providers document about themselves, for what a probe cannot see.

use std::time::Duration;

use serde_json::json;

use crate::address::{Address, Location, STALENESS_DEFAULT};

/// Who runs a store, as far as its URL tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Provider {
    Plain,
    Amazon,
    Cloudflare,
    Backblaze,
    Google,
    OtherS3,
    WebDav,
    Directory,
    Rclone,
}

impl Provider {
    pub fn of(location: &Location) -> Self {
        let domains = [
            (".amazonaws.com", Self::Amazon),
            (".r2.cloudflarestorage.com", Self::Cloudflare),
            (".backblazeb2.com", Self::Backblaze),
            ("storage.googleapis.com", Self::Google),
        ];
        match location {
            Location::Plain(_) => Self::Plain,
            Location::S3 { endpoint, .. } => {
                let host = endpoint.domain().unwrap_or_default();
                let known = domains.into_iter().find(|(domain, _)| host.ends_with(domain));
                known.map_or(Self::OtherS3, |(_, provider)| provider)
            }
            Location::WebDav(_) => Self::WebDav,
            Location::File(_) => Self::Directory,
            Location::Rclone(_) => Self::Rclone,
        }
    }

    /// Whether it documents that a read sees every finished put and delete.
    pub fn is_strongly_consistent(self) -> bool {
        matches!(self, Self::Amazon | Self::Cloudflare | Self::Google)
    }

    /// The staleness to assume when the user declares none.
    pub fn staleness(self) -> Duration {
        if self.is_strongly_consistent() { Duration::ZERO } else { STALENESS_DEFAULT }
    }

    /// What a user should know that no probe shows.
    pub fn caveat(self) -> Option<&'static str> {
        Some(match self {
            Self::Cloudflare => {
                "R2 takes one write a second to a name, so news may lag by as much."
            }
            Self::Backblaze => "B2 keeps deleted objects until a lifecycle rule removes them.",
            Self::Google => {
                "Turn off soft delete and object versioning: this probe cannot always see them."
            }
            Self::WebDav => {
                "If the server keeps a trash that this login can open, add ?undelete=yes to its URL."
            }
            Self::Directory => {
                "Every device must mount it at this path. If the file system keeps snapshots that \
                 devices can read, add ?undelete=yes to its URL."
            }
            Self::Rclone => {
                "Every device needs rclone, with a remote of this name. Google Drive can take \
                 minutes to show a new file: declare that with --staleness."
            }
            Self::Plain | Self::Amazon | Self::OtherS3 => return None,
        })
    }
}

/// How to make a credential for the store at `url` that can put, get and delete, and no more.
pub fn policy(url: &str) -> Option<String> {
    let location = Address::parse(url).ok()?.location;
    let (bucket, prefix) = match &location {
        Location::S3 { bucket, prefix, .. } => (bucket.as_str(), prefix.as_str()),
        _ => Default::default(),
    };
    Some(match Provider::of(&location) {
        Provider::Amazon | Provider::OtherS3 => {
            let statement = json!({
                "Effect": "Allow",
                "Action": ["s3:PutObject", "s3:GetObject", "s3:DeleteObject"],
                "Resource": format!("arn:aws:s3:::{bucket}/{prefix}*"),
            });
            let policy = json!({ "Version": "2012-10-17", "Statement": [statement] });
            format!("Keep versioning off, and give the key only this policy:\n{policy}")
        }
        Provider::Cloudflare => format!(
            "R2's API tokens can always list. Temporary credentials for {bucket} that you sign \
             yourself can be limited to the actions PutObject, GetObject and DeleteObject."
        ),
        Provider::Backblaze => format!(
            "Make the key with:\nb2 key create --bucket {bucket} --name-prefix '{prefix}' cranny \
             readFiles,writeFiles,deleteFiles"
        ),
        Provider::Google => format!(
            "Give the HMAC key's account a custom role on {bucket} with only \
             storage.objects.create, storage.objects.get and storage.objects.delete."
        ),
        Provider::WebDav => "Allow only GET, PUT and DELETE, and no index page. In nginx:\n\
             dav_methods PUT DELETE; create_full_put_path on; client_max_body_size 0; autoindex off;"
            .to_owned(),
        Provider::Plain => "Serve it with `cranny serve`, which offers nothing more.".to_owned(),
        Provider::Directory | Provider::Rclone => return None,
    })
}

/// What to do at the provider so that `credential` stops working. It shows no secret.
pub fn cancellation_step(url: &str, credential: &str) -> String {
    let user = match credential.split_once(':') {
        Some((user, _)) => user.escape_debug().to_string(),
        None => "that the device used".to_owned(),
    };
    let provider = Address::parse(url).map(|address| Provider::of(&address.location));
    match provider.unwrap_or(Provider::Plain) {
        Provider::Amazon => format!("run `aws iam delete-access-key --access-key-id {user}`"),
        Provider::Cloudflare => format!("delete the R2 API token {user} in Cloudflare's dashboard"),
        Provider::Backblaze => format!("run `b2 key delete {user}`"),
        Provider::Google => format!("deactivate the HMAC key {user} in Cloud Storage's settings"),
        Provider::OtherS3 => format!("delete the access key {user} on the server"),
        Provider::WebDav => format!("change or delete the password of the login {user}"),
        Provider::Plain => "remove the token that the device used from the server".to_owned(),
        Provider::Directory => "take away the device's access to the directory".to_owned(),
        Provider::Rclone => {
            "disconnect rclone in the drive's security settings, then run `rclone config \
             reconnect` on the other devices"
                .to_owned()
        }
    }
}
