//! The local page: the files in `web`, and a bridge from them to the service.
//!
//! The page is a client of [`cranny_api`], as the command line is. This crate decides who may talk to
//! the service, and passes the messages on unread.

mod address;
mod bridge;
mod door;
mod files;
mod qr;
mod site;

use std::{io, net::SocketAddrV4, sync::Arc};

use cranny_api::{Call, Request};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::watch,
    task::JoinSet,
};

pub use self::{address::Address, site::Site};

/// What the page needs of the program that serves it.
pub trait Program: Send + Sync + 'static {
    /// Tells this program from any other build. A page that another has served loads itself anew.
    fn build(&self) -> &str;

    /// A request as the program's user would make it.
    fn call(&self, request: Request) -> Call;

    /// A new connection to the service.
    fn connect(
        &self,
    ) -> impl Future<Output = io::Result<impl AsyncRead + AsyncWrite + Send>> + Send;

    /// Whether the program's user has made this connection. It may block.
    fn is_users(&self, client: SocketAddrV4, server: SocketAddrV4) -> bool;
}

/// Serves the page. Dropping it also ends the connections that are open.
pub struct Server {
    address: Address,
    _serving: JoinSet<io::Result<()>>,
    _alive: watch::Sender<()>,
}

impl Server {
    /// Serves at an `earlier` address, so that open pages carry on, or else at a new one.
    pub fn start(program: impl Program, earlier: Option<Address>) -> io::Result<Self> {
        let (listener, address) = Address::bind(earlier)?;
        let ((alive, dropped), mut serving) = (watch::channel(()), JoinSet::new());
        let site = Arc::new(door::Site { program, address: address.clone(), dropped });
        serving.spawn(door::serve(listener, site));
        Ok(Self { address, _serving: serving, _alive: alive })
    }

    /// Where it is.
    pub fn address(&self) -> &Address {
        &self.address
    }
}
