//! What providers document about themselves, for what a probe cannot see.

use serde_json::json;

use crate::{
    address::{Address, Location, is_amazon_s3},
    keys::user_of,
};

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
            (".r2.cloudflarestorage.com", Self::Cloudflare),
            (".backblazeb2.com", Self::Backblaze),
            ("storage.googleapis.com", Self::Google),
        ];
        match location {
            Location::Plain(_) => Self::Plain,
            Location::S3 { endpoint, .. } if is_amazon_s3(endpoint) => Self::Amazon,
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
                "Every device needs rclone 1.66 or later, with a remote of this name. A consumer \
                 drive suits only large files: see --content-only of `cranny store add`."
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
            let advice =
                format!("Keep versioning off, and give the key only this policy:\n{policy}");
            match Provider::of(&location) {
                Provider::Amazon => advice,
                _ => format!(
                    "{advice}\nOn SeaweedFS, give it only Read:{bucket} and Write:{bucket}/{prefix}*, \
                     with a prefix."
                ),
            }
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
        Provider::WebDav => "Allow only GET, PUT, DELETE and MKCOL, and no index page. In nginx:\n\
             dav_methods PUT DELETE MKCOL; client_max_body_size 0; autoindex off;"
            .to_owned(),
        Provider::Plain => "Serve it with `cranny serve`, which offers nothing more.".to_owned(),
        Provider::Directory | Provider::Rclone => return None,
    })
}

/// What to do at the provider so that `credential` stops working, and with it every key, session and
/// password that a thief could have made with it. It shows no secret.
pub fn cancellation_step(url: &str, credential: &str) -> String {
    let user = match user_of(credential) {
        Some(user) => user.escape_debug().to_string(),
        None => "that the device used".to_owned(),
    };
    match provider_of(url) {
        Provider::Amazon => format!(
            "delete the IAM user that owns the key {user}, and revoke the sessions of every role \
             that it could assume (deleting only the key leaves the sessions and keys made with it)"
        ),
        Provider::Cloudflare => format!(
            "delete the R2 API token {user} in Cloudflare's dashboard, and any token that you do \
             not recognise"
        ),
        Provider::Backblaze => format!(
            "run `b2 key delete {user}`, and the same for any key in `b2 key list` that you do not \
             recognise"
        ),
        Provider::Google => format!(
            "disable the service account that owns the HMAC key {user}, which ends all its keys"
        ),
        // Garage has no users, and begins every key's id so.
        Provider::OtherS3 if user.starts_with("GK") && user.len() == 26 => {
            format!("run `garage key delete {user}`, or else remove the user that owns that key")
        }
        Provider::OtherS3 => format!(
            "remove the user that owns the access key {user}, as with `mc admin user rm` (deleting \
             only the key leaves the keys and sessions made with it; if it is the root user's, \
             change that password and remove every key and user that you do not recognise)"
        ),
        Provider::WebDav => format!(
            "change the password of the login {user}, and then end its sessions, its other app \
             passwords and the shares that you do not recognise (a change of password leaves those \
             working)"
        ),
        Provider::Plain => "remove the token that the device used from the server".to_owned(),
        Provider::Directory => {
            "take away the device's access to the directory, and end its open connections to the \
             file server"
                .to_owned()
        }
        Provider::Rclone => {
            "in the drive's security settings, disconnect rclone, sign out everywhere, and end \
             every shared link and app that you do not recognise (on an SFTP server, disable the \
             account); wait an hour, since tokens that are already issued last that long, or four \
             on Dropbox; and run `rclone config reconnect` on the other devices"
                .to_owned()
        }
    }
}

/// What to make in place of a credential, so that [`cancellation_step`] leaves it working.
pub fn replacement(url: &str) -> &'static str {
    match provider_of(url) {
        Provider::Amazon | Provider::OtherS3 => "a key for a new user",
        Provider::Google => "a key for a new service account",
        _ => "a new credential",
    }
}

fn provider_of(url: &str) -> Provider {
    Address::parse(url).map_or(Provider::Plain, |address| Provider::of(&address.location))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_amazon_only_hosts_is_not_taken_for_s3() {
        for (host, provider) in [
            ("s3.eu-west-1", Provider::Amazon),
            ("s3-fips.dualstack.us-east-1", Provider::Amazon),
            ("ec2-192-0-2-1.compute-1", Provider::OtherS3),
            ("s3-gateway-17.eu-west-1.elb", Provider::OtherS3),
        ] {
            let url = format!("s3://desk?endpoint=https://{host}.amazonaws.com");
            assert_eq!(provider_of(&url), provider, "{host}");
        }
    }

    #[test]
    fn a_cancellation_also_ends_what_the_credential_could_make() {
        for (url, step, new) in [
            ("s3://desk", "delete the IAM user that owns the key ana", "new user"),
            ("s3://desk?endpoint=https://minio.test", "remove the user that owns", "new user"),
            ("s3://desk?endpoint=https://storage.googleapis.com", "service account", "new service"),
            ("webdav+https://dav.test/remote.php/dav", "app passwords", "new credential"),
            ("rclone:onedrive:desk", "sign out everywhere", "new credential"),
        ] {
            let text = cancellation_step(url, "ana:hush");
            assert!(text.contains(step) && !text.contains("hush"), "{text}");
            assert!(replacement(url).contains(new), "{url}");
        }
    }
}
