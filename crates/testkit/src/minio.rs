//! A MinIO server on loopback, with one empty bucket.

use std::{fs, net::SocketAddr, path::Path, process::Command, time::Duration};

use anyhow::{Context, Result};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use crate::{
    Access,
    process::{Process, free_address},
    servers::s3_access,
};

/// The bucket.
pub const BUCKET: &str = "bench";
/// Its region.
pub const REGION: &str = "us-east-1";
/// The key that can do anything.
pub const ROOT_KEY: &str = "bench-root";
/// That key's secret.
pub const ROOT_SECRET: &str = "bench-root-secret";

/// How long a signed URL lasts: longer than any trial.
pub const SIGNED_FOR: Duration = Duration::from_secs(3600);

/// A running server. It stops when dropped.
pub struct Minio {
    process: Process,
    address: SocketAddr,
}

impl Minio {
    /// Starts a server that keeps its objects in `dir`.
    pub fn start(dir: &Path) -> Result<Self> {
        fs::create_dir(dir)?;
        let address = free_address()?;
        let mut minio = Command::new("minio");
        minio
            .args(["server", "--quiet", "--address", &address.to_string(), "--certs-dir"])
            .args([dir.join("certs"), dir.join("data")])
            .envs([("MINIO_ROOT_USER", ROOT_KEY), ("MINIO_ROOT_PASSWORD", ROOT_SECRET)])
            .envs([("MINIO_SITE_REGION", REGION), ("MINIO_CALLHOME_ENABLE", "off")])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]);
        let mut server = Self { process: Process::start(minio)?, address };

        let (bucket, root) = bucket(&server.endpoint())?;
        let url = bucket.create_bucket(&root).sign(SIGNED_FOR);
        server.process.wait_for(|| agent().put(url.as_str()).send_empty())?;
        Ok(server)
    }

    /// Kills it, keeping its directory.
    pub fn kill(&mut self) {
        self.process.kill();
    }

    /// Starts it again at the same address.
    pub fn restart(&mut self) -> Result<()> {
        self.process.restart()?;
        let ready = format!("{}/minio/health/cluster", self.endpoint());
        self.process.wait_for(|| agent().get(&ready).call()).map(drop)
    }

    /// Makes the bucket keep old versions.
    pub fn keep_versions(&self) -> Result<()> {
        self.set_versioning("Enabled")
    }

    /// Makes it keep no more.
    pub fn suspend_versions(&self) -> Result<()> {
        self.set_versioning("Suspended")
    }

    fn set_versioning(&self, status: &str) -> Result<()> {
        let (bucket, root) = bucket(&self.endpoint())?;
        let mut action = bucket.put_object(Some(&root), "");
        action.query_mut().insert("versioning", "");
        let body =
            format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        agent().put(action.sign(SIGNED_FOR).as_str()).send(body)?;
        Ok(())
    }

    /// A store in the bucket, with the root key.
    pub fn root_access(&self) -> Access {
        s3_access(self.address, ROOT_KEY, ROOT_SECRET)
    }

    /// The same store, with a [`Self::narrow_key`].
    pub fn narrow_access(&self) -> Result<Access> {
        Ok(Access { vars: self.narrow_key()?, ..self.root_access() })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The environment for a key that can put, get and delete, but not list.
    ///
    /// With a key that can list, a revocation would wait for that key to be cancelled.
    pub fn narrow_key(&self) -> Result<Vec<(&'static str, String)>> {
        let policy = serde_json::json!({"Version": "2012-10-17", "Statement": [{
            "Effect": "Allow",
            "Action": ["s3:PutObject", "s3:GetObject", "s3:DeleteObject"],
            "Resource": [format!("arn:aws:s3:::{BUCKET}/*")],
        }]});
        let mut ask = Command::new("curl");
        ask.args(["-s", "--noproxy", "*", "--aws-sigv4", &format!("aws:amz:{REGION}:sts")])
            .args(["--user", &format!("{ROOT_KEY}:{ROOT_SECRET}")])
            .args(["--data", "Action=AssumeRole&Version=2011-06-15"])
            .args(["--data-urlencode", &format!("Policy={policy}"), &self.endpoint()]);
        let mut answer = String::new();
        // It calls itself healthy before it can give keys.
        for _ in 0..600 {
            let output = ask.output().context("cannot run curl; put it on the PATH")?;
            answer = String::from_utf8_lossy(&output.stdout).into_owned();
            if !answer.contains("Server not initialized") {
                break;
            }
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        let field = |tag: &str| {
            let value = answer.split_once(&format!("<{tag}>")).and_then(|it| it.1.split_once('<'));
            value.map(|it| it.0.to_owned()).with_context(|| format!("minio gave no key: {answer}"))
        };
        Ok(vec![
            ("AWS_ACCESS_KEY_ID", field("AccessKeyId")?),
            ("AWS_SECRET_ACCESS_KEY", field("SecretAccessKey")?),
            ("AWS_SESSION_TOKEN", field("SessionToken")?),
        ])
    }

    fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }
}

/// The bucket as seen through `endpoint`, and the root key.
pub fn bucket(endpoint: &str) -> Result<(Bucket, Credentials)> {
    let bucket = Bucket::new(endpoint.parse()?, UrlStyle::Path, BUCKET, REGION)?;
    Ok((bucket, Credentials::new(ROOT_KEY, ROOT_SECRET)))
}

/// An HTTP client that keeps its connection and uses no proxy.
pub fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).build().into()
}
