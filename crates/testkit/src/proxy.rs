//! A proxy that speaks SOCKS5 and HTTP, and reaches only loopback.

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

/// A running proxy. Whatever host a client names, it connects to that port on 127.0.0.1.
pub struct Proxy {
    address: SocketAddr,
    targets: Arc<Mutex<Vec<String>>>,
}

impl Proxy {
    /// Starts one on a free port.
    pub fn start() -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let targets = Arc::<Mutex<Vec<String>>>::default();
        let (address, record) = (listener.local_addr()?, Arc::downgrade(&targets));
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Some(record) = record.upgrade() else { return };
                thread::spawn(move || serve(client, record));
            }
        });
        Ok(Self { address, targets })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The `HOST:PORT` that each connection asked for.
    pub fn targets(&self) -> Vec<String> {
        self.targets.lock().expect("no holder panics").clone()
    }
}

fn serve(mut client: TcpStream, targets: Arc<Mutex<Vec<String>>>) -> io::Result<()> {
    client.set_nodelay(true)?;
    let (target, pass_on) = match take(&mut client, 1)?[0] {
        5 => (socks(&mut client)?, Vec::new()),
        first => http(&mut client, first)?,
    };
    let port = target.rsplit(':').next().and_then(|port| port.parse().ok());
    targets.lock().expect("no holder panics").push(target);
    drop(targets);
    let mut server =
        TcpStream::connect((Ipv4Addr::LOCALHOST, port.ok_or(io::ErrorKind::InvalidData)?))?;
    server.set_nodelay(true)?;
    server.write_all(&pass_on)?;
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        let _ = io::copy(&mut from, &mut to);
        to.shutdown(Shutdown::Write)
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(&server, &client));
        copy(&client, &server)
    })
}

fn socks(client: &mut TcpStream) -> io::Result<String> {
    take_counted(client)?;
    client.write_all(&[5, 0])?;
    let host = match take(client, 4)?[3] {
        1 => take(client, 4)?.iter().map(u8::to_string).collect::<Vec<_>>().join("."),
        3 => String::from_utf8_lossy(&take_counted(client)?).into_owned(),
        _ => return Err(io::ErrorKind::Unsupported.into()),
    };
    let port = take(client, 2)?;
    client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    Ok(format!("{host}:{}", u16::from_be_bytes([port[0], port[1]])))
}

/// Reads a request's head. Gives its target, and what the server must be sent first.
fn http(client: &mut TcpStream, first: u8) -> io::Result<(String, Vec<u8>)> {
    let mut head = vec![first];
    while !head.ends_with(b"\r\n\r\n") {
        head.extend(take(client, 1)?);
    }
    let text = String::from_utf8_lossy(&head).into_owned();
    let target = text.split(' ').nth(1).unwrap_or_default();
    if text.starts_with("CONNECT ") {
        client.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        return Ok((target.to_owned(), Vec::new()));
    }
    let url = target.strip_prefix("http://").ok_or(io::ErrorKind::InvalidData)?;
    Ok((url.split('/').next().unwrap_or_default().to_owned(), head))
}

fn take(client: &mut TcpStream, count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; count];
    client.read_exact(&mut bytes).map(|()| bytes)
}

fn take_counted(client: &mut TcpStream) -> io::Result<Vec<u8>> {
    let count = take(client, 1)?[0];
    take(client, count.into())
}
