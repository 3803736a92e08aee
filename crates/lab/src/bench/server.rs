//! A MinIO server on loopback, with one empty bucket.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

pub const BUCKET: &str = "bench";
pub const REGION: &str = "us-east-1";
pub const ROOT_KEY: &str = "bench-root";
pub const ROOT_SECRET: &str = "bench-root-secret";

/// How long a signed URL lasts: longer than any trial.
pub const SIGNED_FOR: Duration = Duration::from_secs(3600);

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A running server. It stops when dropped.
pub struct Minio {
    process: Child,
    address: SocketAddr,
}

impl Minio {
    /// Starts a server that keeps its objects in `dir`.
    pub fn start(dir: &Path) -> Result<Self> {
        fs::create_dir(dir)?;
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let process = Command::new("minio")
            .args(["server", "--quiet", "--address", &address.to_string(), "--certs-dir"])
            .args([dir.join("certs"), dir.join("data")])
            .envs([("MINIO_ROOT_USER", ROOT_KEY), ("MINIO_ROOT_PASSWORD", ROOT_SECRET)])
            .envs([("MINIO_SITE_REGION", REGION), ("MINIO_CALLHOME_ENABLE", "off")])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot start minio; put it on the PATH")?;
        let server = Self { process, address };

        let (bucket, root) = bucket(&server.endpoint())?;
        let url = bucket.create_bucket(&root).sign(SIGNED_FOR);
        let start = Instant::now();
        while let Err(error) = agent().put(url.as_str()).send_empty() {
            if start.elapsed() > START_TIMEOUT {
                return Err(error).context("minio did not come up");
            }
            thread::sleep(Duration::from_millis(50));
        }
        Ok(server)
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
        let answer = Command::new("curl")
            .args(["-s", "--noproxy", "*", "--aws-sigv4", &format!("aws:amz:{REGION}:sts")])
            .args(["--user", &format!("{ROOT_KEY}:{ROOT_SECRET}")])
            .args(["--data", "Action=AssumeRole&Version=2011-06-15"])
            .args(["--data-urlencode", &format!("Policy={policy}"), &self.endpoint()])
            .output()
            .context("cannot run curl; put it on the PATH")?;
        let answer = String::from_utf8_lossy(&answer.stdout);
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

impl Drop for Minio {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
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
