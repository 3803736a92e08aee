//! Opens connections: directly or through a proxy, with or without TLS.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use cranny_env::StoreError;
use hyper::Uri;
use hyper_util::{
    client::{
        legacy::connect::proxy::{SocksV5, Tunnel},
        proxy::matcher::{Intercept, Matcher},
    },
    rt::TokioIo,
};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::{Instant, timeout},
};
use tower_service::Service;

use super::{
    connection::{Connection, Forward, Stream},
    explain,
    pool::Tally,
    proxy_settings, timed_out, tls, unreachable,
};

/// How long a connection may take to open. Tor needs several slow round trips.
const DIAL_TIME_MAX: Duration = Duration::from_secs(30);

/// How long one of a host's addresses is tried before the next is tried as well.
const ADDRESS_HEAD_START: Duration = Duration::from_millis(250);

/// Knows which proxy, if any, leads to each origin.
pub(crate) struct Dialer {
    /// A bad setting fails every request: going around a proxy could expose a Tor user.
    proxies: Result<Matcher, StoreError>,
    /// The variables that those come from, by their lower-case names.
    pub settings: BTreeMap<String, String>,
    /// How many connections to open beside an origin's first.
    pub spares: usize,
    /// The address from which to reach stores on this machine's IPv4 loopback.
    pub loopback_source: Option<Ipv4Addr>,
    pub(super) idle: Tally,
}

impl Dialer {
    pub fn from_env() -> Self {
        Self::new(proxy_settings())
    }

    /// Sends everything through `proxy`, or directly if it is empty.
    pub fn through(proxy: &str) -> Self {
        let all = (!proxy.is_empty()).then(|| ("all_proxy".to_owned(), proxy.to_owned()));
        Self::new(all.into_iter().collect())
    }

    fn new(settings: BTreeMap<String, String>) -> Self {
        let read = |name: &str| settings.get(name).cloned().unwrap_or_default();
        let proxies = Matcher::builder()
            .all(read("all_proxy"))
            .http(read("http_proxy"))
            .https(read("https_proxy"))
            .no(read("no_proxy"));
        Self {
            proxies: proxies.build_strict().map_err(|error| explain(&error)),
            settings,
            spares: 0,
            loopback_source: None,
            idle: Tally::default(),
        }
    }

    /// How many spare connections an origin gets. Through a proxy, each would cost too much.
    pub(super) fn spares_for(&self, origin: &Uri) -> usize {
        let is_direct = self.proxies.as_ref().is_ok_and(|all| all.intercept(origin).is_none());
        if is_direct { self.spares } else { 0 }
    }

    #[boxed]
    pub(super) async fn dial(&self, origin: &Uri) -> Result<Box<Connection>, StoreError> {
        let start = Instant::now();
        let mut connection =
            timeout(DIAL_TIME_MAX, self.open(origin)).await.map_err(|_| timed_out())??;
        connection.dial_time = start.elapsed();
        Ok(connection)
    }

    async fn open(&self, origin: &Uri) -> Result<Box<Connection>, StoreError> {
        if is_metadata_host(host(origin)) {
            return Err(metadata_refused());
        }
        let Some(proxy) = self.proxies.as_ref().map_err(Clone::clone)?.intercept(origin) else {
            let stream = connect(origin, self.loopback_source).await?;
            return Connection::new(secure(origin, stream).await?, None).await;
        };
        let blame = |error: StoreError| unreachable(format!("the proxy failed: {error}"));
        let stream = connect(proxy.uri(), None).await.map_err(blame)?;
        let stream = secure(proxy.uri(), stream).await.map_err(blame)?;
        if origin.scheme_str() == Some("http") && is_web(proxy.uri()) {
            let origin = origin.to_string().trim_end_matches('/').to_owned();
            let forward = Forward { origin, authorization: proxy.basic_auth().cloned() };
            return Connection::new(stream, Some(forward)).await;
        }
        let stream = tunnel(&proxy, stream, origin).await.map_err(blame)?;
        Connection::new(secure(origin, stream).await?, None).await
    }
}

async fn connect(
    to: &Uri,
    loopback_source: Option<Ipv4Addr>,
) -> Result<Box<dyn Stream>, StoreError> {
    let port = to.port_u16().unwrap_or(match to.scheme_str() {
        Some("https") => 443,
        Some("http") => 80,
        _ => 1080,
    });
    let addresses = tokio::net::lookup_host((host(to), port)).await;
    let addresses: Vec<_> = addresses.map_err(|error| explain(&error))?.collect();
    if addresses.iter().any(|address| is_metadata_address(address.ip())) {
        return Err(metadata_refused());
    }
    if addresses.is_empty() {
        return Err(unreachable("the host has no address"));
    }
    let attempts = (0..).zip(alternating(addresses)).map(|(place, address)| {
        Box::pin(async move {
            if place > 0 {
                tokio::time::sleep(ADDRESS_HEAD_START * place).await;
            }
            let stream = match loopback_source {
                Some(source) if address.is_ipv4() && address.ip().is_loopback() => {
                    let socket = TcpSocket::new_v4()?;
                    socket.bind((source, 0).into())?;
                    socket.connect(address).await?
                }
                _ => TcpStream::connect(address).await?,
            };
            // Otherwise the kernel goes on sending a put that was given up. After a partition it
            // would land minutes late, when its name has been deleted for the last time.
            stream.set_zero_linger()?;
            stream.set_nodelay(true).map(|()| stream)
        })
    });
    let (stream, _) = futures::future::select_ok(attempts).await.map_err(|e| explain(&e))?;
    Ok(Box::new(stream))
}

/// The system's order, with the two families taking turns. Often all of one family are out of reach.
fn alternating(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut turns = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().map(|(_, address)| address).collect()
}

/// Adds TLS if the URL asks for it.
async fn secure(to: &Uri, stream: Box<dyn Stream>) -> Result<Box<dyn Stream>, StoreError> {
    match to.scheme_str() {
        Some("https") => tls::secure(host(to), stream).await,
        _ => Ok(stream),
    }
}

async fn tunnel(
    proxy: &Intercept,
    stream: Box<dyn Stream>,
    to: &Uri,
) -> Result<Box<dyn Stream>, StoreError> {
    let (address, opened) = (proxy.uri().clone(), Opened::new(stream));
    let stream = match address.scheme_str() {
        Some("http" | "https") => {
            let mut tunnel = Tunnel::new(address, opened);
            if let Some(authorization) = proxy.basic_auth() {
                tunnel = tunnel.with_auth(authorization.clone());
            }
            tunnel.call(to.clone()).await.map_err(|error| explain(&error))?
        }
        // The proxy resolves names under both schemes: a local lookup would expose a Tor user.
        Some("socks5" | "socks5h") => {
            let mut socks = SocksV5::new(address, opened).local_dns(false);
            if let Some((user, password)) = proxy.raw_auth() {
                socks = socks.with_auth(user.to_owned(), password.to_owned());
            }
            socks.call(to.clone()).await.map_err(|error| unreachable(error.to_string()))?
        }
        _ => return Err(unreachable("only HTTP and SOCKS5 proxies are supported")),
    };
    Ok(stream.into_inner())
}

/// Hands an open stream to hyper's proxy handshakes, which expect to open one themselves.
struct Opened(Option<Box<dyn Stream>>);

impl Opened {
    fn new(stream: Box<dyn Stream>) -> Self {
        Self(Some(stream))
    }
}

impl Service<Uri> for Opened {
    type Response = TokioIo<Box<dyn Stream>>;
    type Error = io::Error;
    type Future = std::future::Ready<io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut std::task::Context<'_>) -> std::task::Poll<io::Result<()>> {
        Ok(()).into()
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let stream = self.0.take().map(TokioIo::new);
        std::future::ready(stream.ok_or_else(|| io::ErrorKind::NotConnected.into()))
    }
}

fn host(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}

fn is_web(uri: &Uri) -> bool {
    matches!(uri.scheme_str(), Some("http" | "https"))
}

/// Store URLs arrive in invites, so one could name a cloud machine's credential service.
fn is_metadata_host(host: &str) -> bool {
    let names = ["metadata", "metadata.google.internal", "metadata.goog", "instance-data"];
    names.contains(&host.trim_end_matches('.')) || host.parse().is_ok_and(is_metadata_address)
}

fn is_metadata_address(address: IpAddr) -> bool {
    const ALIBABA: Ipv4Addr = Ipv4Addr::new(100, 100, 100, 200);
    const AZURE: Ipv4Addr = Ipv4Addr::new(168, 63, 129, 16);
    const GOOGLE: Ipv6Addr = Ipv6Addr::new(0xfd20, 0xce, 0, 0, 0, 0, 0, 0x254);
    const AWS_PREFIX: [u16; 2] = [0xfd00, 0xec2];
    match address.to_canonical() {
        IpAddr::V4(address) => address.is_link_local() || [ALIBABA, AZURE].contains(&address),
        IpAddr::V6(address) => address == GOOGLE || address.segments().starts_with(&AWS_PREFIX),
    }
}

fn metadata_refused() -> StoreError {
    unreachable("that is an instance-metadata address, which Cranny never contacts")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This only sorts them.
    #[test]
    fn the_second_address_is_of_the_other_family() {
        let all = ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4", "127.0.0.1:5"];
        let sorted = alternating(all.map(|it| it.parse().unwrap()).into());
        assert_eq!(Vec::from_iter(sorted.iter().map(SocketAddr::port)), [1, 4, 2, 5, 3]);
    }

    /// This only classifies text. No test opens a connection to any of these.
    #[test]
    fn metadata_hosts_are_recognised() {
        for host in ["169.254.169.254", "::ffff:169.254.170.2", "fd00:ec2::254", "metadata.goog."] {
            assert!(is_metadata_host(host), "{host}");
        }
        for host in ["127.0.0.1", "192.168.1.4", "fd00::1", "metadata.example.org"] {
            assert!(!is_metadata_host(host), "{host}");
        }
    }
}
