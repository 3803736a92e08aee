//! A server for the plain store protocol. With [`Faults`] it stands in for real providers.

mod faults;
mod limits;
mod log;
mod objects;
mod service;
mod stale;
mod trouble;

use std::{
    convert::Infallible,
    fs,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cranny_platform::process;
use futures::TryFutureExt;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::oneshot,
    task::{JoinHandle, JoinSet},
};

pub use faults::{Faults, StaleKind};
pub use limits::Limits;
pub use log::{LogLine, Op};
use service::Service;
pub use trouble::{Manner, Trouble};

/// Thousands of devices may reconnect at once. The system caps this further.
const BACKLOG: u32 = 8192;

/// How long a connection may sit without a request. Clients drop theirs sooner.
const IDLE_MAX: Duration = Duration::from_secs(150);

/// How often the token file is read again, which bounds how long a cancelled token works.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(500);

/// Threads that wait on the disk. Concurrent syncs share a journal commit, so this sets the size
/// of a group. They start on demand.
const DISK_THREADS_MAX: usize = 64;

/// Where a server listens and stores, and whom it lets in.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "server")]
pub struct Options {
    /// The address to listen on. Port 0 picks a free one
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// The directory that holds the objects
    #[arg(long)]
    pub dir: PathBuf,
    /// A token to accept; repeats. With no token, only a loopback address may be served
    #[arg(long = "token", value_name = "TOKEN")]
    pub tokens: Vec<String>,
    /// The token to accept if neither --token nor --token-file is given
    #[arg(long, value_name = "TOKEN", env = "CRANNY_STORE_TOKEN", hide_env_values = true)]
    pub default_token: Option<String>,
    /// A file of tokens to accept, one a line. Removing a line cancels that token within a second
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// Append a JSON line to this file for each request. It lists object names: keep it private
    #[arg(long, value_name = "FILE")]
    pub log: Option<PathBuf>,
    /// Leave gets out of the log unless their client is labelled
    #[arg(long, requires = "log")]
    pub log_labelled_gets_only: bool,
    /// Threads that serve connections
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: u16,
    /// Stop when standard input closes, so that the server cannot outlive what started it
    #[arg(long)]
    pub exit_with_stdin: bool,
}

/// A running server. Dropping it stops it.
pub struct Server {
    address: SocketAddr,
    service: Arc<Service>,
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Options {
    /// Serves `dir` on a free loopback port, with no token.
    pub fn local(dir: impl Into<PathBuf>) -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            dir: dir.into(),
            tokens: Vec::new(),
            default_token: None,
            token_file: None,
            log: None,
            log_labelled_gets_only: false,
            threads: 2,
            exit_with_stdin: false,
        }
    }

    /// The tokens that are not from the file.
    fn given(&self) -> impl Iterator<Item = String> {
        // Clients read that variable too, so a shell may hold a token that the file is to cancel.
        let is_unsaid = self.tokens.is_empty() && self.token_file.is_none();
        let default = self.default_token.as_ref().filter(|_| is_unsaid);
        self.tokens.iter().chain(default).filter(|token| !token.is_empty()).cloned()
    }

    /// The tokens to accept now, or `None` to accept every request.
    fn accepted(&self) -> io::Result<Option<Vec<String>>> {
        let mut tokens = Vec::from_iter(self.given());
        if let Some(path) = &self.token_file {
            let bytes = fs::read(path).map_err(|error| about(path, &error))?;
            // A remark may be in any encoding.
            let text = String::from_utf8_lossy(&bytes);
            let lines = text
                .trim_start_matches('\u{feff}')
                .lines()
                .filter_map(|line| line.split_whitespace().next());
            tokens.extend(lines.filter(|word| !word.starts_with('#')).map(str::to_owned));
        }
        Ok((!tokens.is_empty() || self.token_file.is_some()).then_some(tokens))
    }
}

impl Server {
    /// Starts serving on the current tokio runtime.
    #[boxed]
    pub async fn start(options: Options, faults: Faults) -> io::Result<Self> {
        let tokens = options.accepted()?;
        if tokens.is_none() && !options.listen.ip().is_loopback() {
            let advice = "a store that others can reach needs a token: set CRANNY_STORE_TOKEN";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, advice));
        }
        let listener = listen(options.listen).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {}: {error}", options.listen))
        })?;
        let address = listener.local_addr()?;
        let service = Arc::new(Service::new(&options, tokens, faults)?);
        let (stop, stopped) = oneshot::channel();
        let task = tokio::spawn(serve(listener, service.clone(), options, stopped));
        Ok(Self { address, service, stop, task })
    }

    /// The address that it listens on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Its store URL. Any prefix may be appended.
    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Changes the faults, from the next request on.
    pub fn set_faults(&self, faults: Faults) {
        self.service.set_faults(faults);
    }

    /// Accepts only these tokens from now on. A token file, if there is one, overrides them.
    pub fn set_tokens(&self, tokens: Vec<String>) {
        self.service.set_tokens(Some(tokens));
    }

    /// Closes every connection and frees the port.
    #[boxed]
    pub async fn stop(self) {
        drop(self.stop);
        let _ = self.task.await;
    }
}

/// Runs a server as a process's only job: prints its URL, then serves until told to stop.
pub fn run(options: Options, faults: Faults) -> io::Result<()> {
    process::raise_file_limit();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.threads.into())
        .max_blocking_threads(DISK_THREADS_MAX)
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let signalled = process::stop_requested()?;
        let (exits_with_stdin, takes_faults) = (options.exit_with_stdin, faults.faults_on_stdin);
        let server = Server::start(options, faults).await?;
        let (closed, on_close) = oneshot::channel();
        if exits_with_stdin || takes_faults {
            let service = server.service.clone();
            std::thread::spawn(move || {
                follow_stdin(takes_faults.then_some(&service));
                let _ = closed.send(());
            });
        }
        // Its output may be on the full disk that only this server can make room on.
        let _ = writeln!(io::stdout(), "{}", server.url());
        tokio::select! {
            () = signalled => {}
            Ok(()) = on_close, if exits_with_stdin => {}
        }
        server.stop().await;
        Ok(())
    })
}

/// Reads standard input to its end, and gives `service` the faults on each line.
fn follow_stdin(service: Option<&Service>) {
    let Some(service) = service else { return drop(io::copy(&mut io::stdin(), &mut io::sink())) };
    for line in io::stdin().lines().map_while(Result::ok) {
        match serde_json::from_str(&line).map(Faults::from_args) {
            Ok(Ok(faults)) => service.set_faults(faults),
            Ok(Err(error)) => eprintln!("{error}"),
            Err(error) => eprintln!("error: a line of faults must be a JSON list: {error}"),
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn serve(
    listener: TcpListener,
    service: Arc<Service>,
    options: Options,
    stopped: oneshot::Receiver<()>,
) {
    let mut connections = JoinSet::new();
    tokio::select! {
        _ = stopped => {}
        _ = accept(&listener, &service, &mut connections) => {}
        _ = upkeep(&service, &options) => {}
    }
    // A child that is just starting has a copy of the socket, which would go on listening.
    let _ = socket2::SockRef::from(&listener).shutdown(std::net::Shutdown::Both);
    connections.shutdown().await;
}

async fn accept(
    listener: &TcpListener,
    service: &Arc<Service>,
    connections: &mut JoinSet<hyper::Result<()>>,
) -> Infallible {
    let mut http = http1::Builder::new();
    // With `half_close`, a request is carried out and logged even if its client has left.
    http.half_close(true).auto_date_header(false);
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX);
    // Some descriptors must be left for the objects' files.
    let files = process::file_limit();
    let room = usize::try_from(files - files / 8).unwrap_or(usize::MAX);
    let open = Arc::new(());
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= room {
            connections.join_next().await;
            continue;
        }
        let Ok((stream, client)) = listener.accept().await else {
            // Most likely out of descriptors: give other connections time to end.
            tokio::time::sleep(Duration::from_millis(20)).await;
            continue;
        };
        // Each connection holds one count, and this loop another.
        if !service.has_room_beside(Arc::strong_count(&open) - 1) {
            continue;
        }
        let _ = stream.set_nodelay(true);
        let (service, open) = (service.clone(), open.clone());
        let answer = service_fn(move |request| {
            // When room runs short, idle connections must not keep other clients out.
            let is_crowded = Arc::strong_count(&open) > room - room / 8;
            service.clone().answer(client.ip(), request).map_ok(move |mut response| {
                if is_crowded {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                response
            })
        });
        connections.spawn(http.serve_connection(TokioIo::new(stream), answer));
    }
}

async fn upkeep(service: &Service, options: &Options) -> Infallible {
    let mut was_readable = true;
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        service.forget_expired();
        if options.token_file.is_none() {
            continue;
        }
        let accepted = options.accepted();
        if let Some(error) = accepted.as_ref().err().filter(|_| was_readable) {
            let _ = writeln!(io::stderr(), "{error}. Its tokens are refused until it can be read.");
        }
        was_readable = accepted.is_ok();
        // Any of its tokens may have been taken out.
        service.set_tokens(accepted.unwrap_or_else(|_| Some(options.given().collect())));
    }
}

fn about(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
