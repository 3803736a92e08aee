//! nginx, SeaweedFS and rclone as stores.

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
    minio::{BUCKET, ROOT_KEY, ROOT_SECRET, SIGNED_FOR, agent, bucket},
    process::{Process, free_address},
};

const USER: &str = "cranny";
const PASSWORD: &str = "cranny-secret";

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
