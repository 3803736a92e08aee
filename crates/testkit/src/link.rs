//! A relay on loopback that adds a round trip and limits no bandwidth.

use std::{
    io::{self, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

/// The most bytes taken from a socket at once.
const READ_BYTES: usize = 256 << 10;

/// The most reads held in one direction of one connection: more than any client keeps in flight.
const READS_HELD: usize = 512;

/// The way from clients to the server.
pub struct Link {
    address: SocketAddr,
    /// Bytes that clients sent. With no delay there is no relay, and so no count.
    sent: Option<Arc<AtomicU64>>,
}

impl Link {
    /// Starts relaying to `server`, unless `round_trip` is zero.
    pub fn open(server: SocketAddr, round_trip: Duration) -> io::Result<Self> {
        if round_trip.is_zero() {
            return Ok(Self { address: server, sent: None });
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        // `std` would let only 128 connections wait, and the next would stall for a second.
        rustix::net::listen(&listener, 4096)?;
        let sent = Arc::<AtomicU64>::default();
        let (address, counter) = (listener.local_addr()?, Arc::downgrade(&sent));
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Some(counter) = counter.upgrade() else { return };
                thread::spawn(move || relay(client, server, round_trip, &counter));
            }
        });
        Ok(Self { address, sent: Some(sent) })
    }

    /// Where clients connect.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// How much clients have sent so far, if that is counted.
    pub fn bytes_sent(&self) -> Option<u64> {
        self.sent.as_ref().map(|sent| sent.load(Ordering::Relaxed))
    }
}

fn relay(
    client: TcpStream,
    server: SocketAddr,
    round_trip: Duration,
    sent: &AtomicU64,
) -> io::Result<()> {
    // A new connection costs a round trip of its own.
    thread::sleep(round_trip);
    let server = TcpStream::connect(server)?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    thread::scope(|scope| {
        scope.spawn(|| carry(&server, &client, round_trip / 2, &AtomicU64::default()));
        carry(&client, &server, round_trip / 2, sent);
    });
    Ok(())
}

/// Copies one direction, holding each read for `delay`.
fn carry(mut from: &TcpStream, mut to: &TcpStream, delay: Duration, count: &AtomicU64) {
    let (sender, receiver) = mpsc::sync_channel::<(Instant, Vec<u8>)>(READS_HELD);
    thread::scope(|scope| {
        scope.spawn(move || {
            let _ = receiver.iter().try_for_each(|(due, bytes)| {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                to.write_all(&bytes)
            });
            let _ = to.shutdown(Shutdown::Write);
        });
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            count.fetch_add(length as u64, Ordering::Relaxed);
            if sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_err() {
                break;
            }
        }
        drop(sender);
    });
}
