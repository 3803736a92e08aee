//! A stand-in store, and a server that says exactly what a test tells it to.

use std::{path::PathBuf, sync::Arc};

use cranny_engine::{Connector as _, Store};
use cranny_format::{Name, epoch::StoreSpec};
use cranny_store::{
    Connector,
    server::{Faults, LogLine, Options, Server},
};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

pub const TOKEN: &str = "sesame";
pub const NAME: Name = Name([0xab; 20]);

pub struct StandIn {
    pub server: Server,
    pub options: Options,
    dir: TempDir,
}

impl StandIn {
    pub async fn start(faults: Faults) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let options = Options {
            tokens: vec![TOKEN.into()],
            log: Some(dir.path().join("log")),
            ..Options::local(dir.path().join("objects"))
        };
        Self { server: Server::start(options.clone(), faults).await.unwrap(), options, dir }
    }

    pub fn spec(&self) -> StoreSpec {
        cranny_store::spec(&format!("{}/desk/space", self.server.url()), TOKEN).unwrap()
    }

    pub fn client(&self) -> Arc<dyn Store> {
        Connector::direct().connect(&self.spec())
    }

    pub fn folder(&self) -> PathBuf {
        self.dir.path().join("objects/desk/space")
    }

    pub fn log(&self) -> Vec<LogLine> {
        LogLine::read_all(&self.dir.path().join("log")).unwrap()
    }
}

pub enum Say {
    Reply(String),
    HangUp,
    Nothing,
}

pub fn reply(status: u16, headers: &str, body: &str) -> Say {
    Say::Reply(format!(
        "HTTP/1.1 {status} X\r\n{headers}content-length: {}\r\n\r\n{body}",
        body.len()
    ))
}

pub struct Scripted {
    pub address: std::net::SocketAddr,
    /// Each request's connection, counted from 0, and its head.
    requests: Arc<Mutex<Vec<(usize, String)>>>,
}

impl Scripted {
    /// `script` is given each request's number and head.
    pub async fn start(script: impl Fn(usize, &str) -> Say + Send + Sync + 'static) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let this = Self { address: listener.local_addr().unwrap(), requests: Arc::default() };
        let (requests, script) = (this.requests.clone(), Arc::new(script));
        tokio::spawn(async move {
            for connection in 0.. {
                let mut stream = BufReader::new(listener.accept().await.unwrap().0);
                let (requests, script) = (requests.clone(), script.clone());
                tokio::spawn(async move {
                    while let Some(head) = read_request(&mut stream).await {
                        let number = requests.lock().len();
                        requests.lock().push((connection, head.clone()));
                        match script(number, &head) {
                            Say::Reply(text) => drop(stream.write_all(text.as_bytes()).await),
                            Say::HangUp => return,
                            Say::Nothing => {}
                        }
                    }
                });
            }
        });
        this
    }

    /// A client for `url`, in which `HOST` stands for this server.
    pub fn client(&self, url: &str) -> Arc<dyn Store> {
        let url = url.replace("HOST", &self.address.to_string());
        Connector::direct().connect(&cranny_store::spec(&url, "key:secret").unwrap())
    }

    pub fn requests(&self) -> Vec<(usize, String)> {
        self.requests.lock().clone()
    }
}

async fn read_request(stream: &mut BufReader<TcpStream>) -> Option<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        stream.read_line(&mut head).await.ok().filter(|length| *length > 0)?;
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    stream.read_exact(&mut vec![0; length.map_or(0, |text| text.parse().unwrap())]).await.ok()?;
    Some(head)
}

/// Waits for something that is bound to happen.
pub async fn until(condition: impl AsyncFn() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), wait).await.expect("it never did");
}
