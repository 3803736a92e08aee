//! nginx, SeaweedFS, Garage and rclone as stores.

use std::{
    fs,
    net::{SocketAddr, TcpStream},
    path::Path,
    process::Command,
};

use anyhow::{Result, ensure};
use rusty_s3::S3Action;
use serde_json::json;

use crate::{
    Access,
    minio::{BUCKET, REGION, ROOT_KEY, ROOT_SECRET, SIGNED_FOR, agent, bucket},
    process::{Process, free_address},
};

const USER: &str = "cranny";
const PASSWORD: &str = "cranny-secret";

/// Garage takes a bucket's name from a host name under this one. Only a test's proxy resolves it.
pub const GARAGE_DOMAIN: &str = "garage.invalid";

/// A running server that keeps everything in one directory. It stops when dropped.
pub struct Server {
    process: Process,
    address: SocketAddr,
    /// How a device reaches it.
    pub access: Access,
}

impl Server {
    /// nginx with PUT and DELETE, and no listing.
    pub fn nginx(dir: &Path) -> Result<Self> {
        Self::nginx_with(dir, "http", "; client_max_body_size 0")
    }

    /// The same with the limit on the size of a request that nginx has by default.
    pub fn nginx_limited(dir: &Path) -> Result<Self> {
        Self::nginx_with(dir, "http", "")
    }

    /// The same over TLS, with a certificate for 127.0.0.1 from the authority in `dir/ca.pem`.
    pub fn nginx_tls(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir)?;
        let server = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE \
                      -addext subjectAltName=IP:127.0.0.1";
        for (name, extra) in [("ca", ""), ("server", server)] {
            let arguments = format!(
                "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 \
                 -subj /CN={name} -keyout {name}.key -out {name}.pem {extra}"
            );
            let mut openssl = Command::new("openssl");
            let made = openssl.args(arguments.split_whitespace()).current_dir(dir).output()?;
            ensure!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
        }
        Self::nginx_with(
            dir,
            "https",
            "ssl; ssl_certificate server.pem; ssl_certificate_key server.key; client_max_body_size 0",
        )
    }

    fn nginx_with(dir: &Path, scheme: &str, settings: &str) -> Result<Self> {
        let address = free_address()?;
        fs::create_dir_all(dir.join("data"))?;
        fs::write(dir.join("users"), format!("{USER}:{{PLAIN}}{PASSWORD}\n"))?;
        let scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let scratch = scratch.map(|kind| format!("{kind}_temp_path scratch;")).concat();
        let config = format!(
            "daemon off; master_process off; pid nginx.pid; events {{ worker_connections 1000; }}
             http {{ access_log off; {scratch} server {{
                 listen {address} {settings}; root data; auth_basic store; auth_basic_user_file users;
                 dav_methods PUT DELETE MKCOL;
             }} }}"
        );
        fs::write(dir.join("nginx.conf"), config)?;
        let mut nginx = Command::new("nginx");
        nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(dir);
        Self::start(nginx, address, webdav_access(scheme, address))
    }

    /// `rclone serve webdav`, which can list.
    pub fn rclone_webdav(dir: &Path) -> Result<Self> {
        let address = free_address()?;
        let mut rclone = rclone_serve("webdav", dir, address)?;
        rclone.args(["--user", USER, "--pass", PASSWORD]);
        Self::start(rclone, address, webdav_access("http", address))
    }

    /// `rclone serve sftp`, and a remote that reaches it, with its settings in `dir`.
    pub fn rclone_sftp(dir: &Path) -> Result<Self> {
        let address = free_address()?;
        let mut rclone = rclone_serve("sftp", &dir.join("data"), address)?;
        rclone.args(["--no-auth", "--cache-dir"]).arg(dir.join("keys"));
        let (config, port) = (dir.join("rclone.conf"), address.port());
        let login = "user = cranny\npass = AAAAAAAAAAAAAAAAAAAAAAAA\nshell_type = none";
        fs::write(
            &config,
            format!("[nas]\ntype = sftp\nhost = 127.0.0.1\nport = {port}\n{login}\n"),
        )?;
        let vars = vec![("RCLONE_CONFIG", config.display().to_string())];
        Self::start(rclone, address, Access { url: "rclone:nas:space".into(), vars })
    }

    /// `rclone serve s3`, which can list.
    pub fn rclone_s3(dir: &Path) -> Result<Self> {
        let address = free_address()?;
        fs::create_dir_all(dir.join(BUCKET))?;
        let mut rclone = rclone_serve("s3", dir, address)?;
        rclone.arg(format!("--auth-key={USER},{PASSWORD}"));
        Self::start(rclone, address, s3_access(address, USER, PASSWORD))
    }

    /// SeaweedFS's S3 gateway, with a key that cannot list.
    pub fn seaweed(dir: &Path) -> Result<Self> {
        let address = free_address()?;
        let identity = |key, secret, actions: &[String]| {
            let credentials = [json!({"accessKey": key, "secretKey": secret})];
            json!({"name": key, "credentials": credentials, "actions": actions})
        };
        let identities = [
            identity(ROOT_KEY, ROOT_SECRET, &["Admin".into()]),
            identity(USER, PASSWORD, &[format!("Read:{BUCKET}"), format!("Write:{BUCKET}/desk/*")]),
        ];
        fs::create_dir_all(dir)?;
        fs::write(dir.join("s3.json"), json!({ "identities": identities }).to_string())?;
        let mut weed = Command::new("weed");
        weed.current_dir(dir).args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
        weed.args(["-master.telemetry=false", "-master.volumeSizeLimitMB=128", "-volume.max=32"]);
        weed.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.minFreeSpace=0"]);
        weed.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
        weed.arg(format!("-s3.port={}", address.port()));
        for part in ["master.port", "volume.port", "filer.port"] {
            weed.arg(format!("-{part}={}", free_address()?.port()));
        }
        for part in ["master", "volume", "filer", "s3"] {
            weed.arg(format!("-{part}.port.grpc={}", free_address()?.port()));
        }
        let mut server = Self::start(weed, address, s3_access(address, USER, PASSWORD))?;
        let (bucket, root) = bucket(&format!("http://{address}"))?;
        let create = bucket.create_bucket(&root).sign(SIGNED_FOR);
        server.process.wait_for(|| agent().put(create.as_str()).send_empty())?;
        // Its volumes come up after its gateway.
        let first = bucket.put_object(Some(&root), "first").sign(SIGNED_FOR);
        server.process.wait_for(|| agent().put(first.as_str()).send("first"))?;
        Ok(server)
    }

    /// Garage, with a key that can list, as all of its keys can.
    pub fn garage(dir: &Path) -> Result<Self> {
        let (address, peers) = (free_address()?, free_address()?);
        let (key, secret) = (format!("GK{}", "a".repeat(24)), "b".repeat(64));
        fs::create_dir_all(dir)?;
        let config = format!(
            "metadata_dir = 'meta'\ndata_dir = 'data'\ndb_engine = 'sqlite'\nreplication_factor = 1
             rpc_secret = '{secret}'\nrpc_bind_addr = '{peers}'\nrpc_public_addr = '{peers}'
             [s3_api]
             s3_region = '{REGION}'\napi_bind_addr = '{address}'\nroot_domain = '{GARAGE_DOMAIN}'"
        );
        fs::write(dir.join("garage.toml"), config)?;
        let access = s3_access(address, &key, &secret);
        let mut server = Self::start(garage(dir, "server"), address, access)?;
        let node = server.process.wait_for(|| ask_garage(dir, "node id --quiet"))?;
        let node = node.split('@').next().unwrap_or_default();
        for step in [
            format!("layout assign --zone here --capacity 1G {node}"),
            "layout apply --version 1".to_owned(),
            format!("bucket create {BUCKET}"),
            format!("key import --yes {key} {secret}"),
            format!("bucket allow --read --write {BUCKET} --key {key}"),
        ] {
            server.process.wait_for(|| ask_garage(dir, &step))?;
        }
        Ok(server)
    }

    fn start(command: Command, address: SocketAddr, access: Access) -> Result<Self> {
        let mut process = Process::start(command)?;
        process.wait_for(|| TcpStream::connect(address))?;
        Ok(Self { process, address, access })
    }

    /// Kills it, keeping its directory.
    pub fn kill(&mut self) {
        self.process.kill();
    }

    /// Starts it again at the same address.
    pub fn restart(&mut self) -> Result<()> {
        self.process.restart()?;
        self.process.wait_for(|| TcpStream::connect(self.address)).map(drop)
    }
}

/// Runs a command of the Garage that keeps everything in `dir`, and gives what it prints.
pub fn ask_garage(dir: &Path, words: &str) -> Result<String> {
    let output = garage(dir, words).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn garage(dir: &Path, words: &str) -> Command {
    let mut garage = Command::new("garage");
    garage.current_dir(dir).args(["--config", "garage.toml"]).args(words.split(' '));
    garage
}

fn rclone_serve(protocol: &str, dir: &Path, address: SocketAddr) -> Result<Command> {
    fs::create_dir_all(dir)?;
    let mut rclone = Command::new("rclone");
    rclone.args(["serve", protocol, "--config=", "--addr", &address.to_string()]).arg(dir);
    // Its cache of folder listings can briefly miss a put that ran beside another.
    rclone.arg("--dir-cache-time=0");
    Ok(rclone)
}

fn webdav_access(scheme: &str, address: SocketAddr) -> Access {
    Access {
        url: format!("webdav+{scheme}://{address}/desk/space"),
        vars: vec![
            ("CRANNY_WEBDAV_USER", USER.into()),
            ("CRANNY_WEBDAV_PASSWORD", PASSWORD.into()),
        ],
    }
}

pub(crate) fn s3_access(address: SocketAddr, key: &str, secret: &str) -> Access {
    Access {
        url: format!("s3://{BUCKET}/desk/space?endpoint=http://{address}"),
        vars: vec![("AWS_ACCESS_KEY_ID", key.into()), ("AWS_SECRET_ACCESS_KEY", secret.into())],
    }
}
