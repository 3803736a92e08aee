//! Serving the local page from `cranny run`, and with it the tray icon and notifications.
//!
//! No port is opened until `cranny ui` asks. From then on a file in the home has the page's address, so
//! that it is the same after a restart or a lock.

use std::{
    fs, io,
    net::SocketAddrV4,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
};

use cranny_api::{Call, Reply, Request};
use cranny_page::{Address, Program, Server};
use cranny_platform::{desktop, files, socket};
use cranny_service::{PageSwitch, wire::build};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    task::JoinSet,
};

use crate::unattended;

/// The file that has the address.
fn address_file(home: &Path) -> PathBuf {
    home.join("page")
}

fn address_in(home: &Path) -> io::Result<Address> {
    Ok(serde_json::from_slice(&fs::read(address_file(home))?)?)
}

/// Shows a home's page in the user's browser.
pub fn open_in_browser(home: &Path) -> io::Result<()> {
    desktop::open(address_in(home)?.public_url().as_ref())
}

/// The page of one home. Only the process that holds the home may use it.
pub struct LocalPage {
    home: PathBuf,
    server: Mutex<Option<Serving>>,
}

struct Serving {
    page: Server,
    _desk: JoinSet<()>,
}

impl LocalPage {
    pub fn new(home: &Path) -> Arc<Self> {
        Arc::new(Self { home: home.to_owned(), server: Mutex::default() })
    }

    fn start(&self) -> io::Result<Serving> {
        let path = address_file(&self.home);
        let earlier = address_in(&self.home).ok();
        let server = Server::start(Run { home: self.home.clone() }, earlier.clone())?;
        if earlier.as_ref() != Some(server.address()) {
            let file = files::private_file().truncate(true).open(path)?;
            serde_json::to_writer(file, server.address())?;
        }
        let mut desk = JoinSet::new();
        if std::env::var_os("DBUS_SESSION_BUS_ADDRESS").is_some() {
            desk.spawn(cranny_desk::run(Desk { home: self.home.clone() }));
        }
        Ok(Serving { page: server, _desk: desk })
    }
}

impl PageSwitch for LocalPage {
    fn was_on(&self) -> bool {
        address_file(&self.home).exists()
    }

    fn turn_on(&self) -> io::Result<String> {
        let mut server = self.server.lock().unwrap_or_else(PoisonError::into_inner);
        let running = server.take().map_or_else(|| self.start(), Ok)?;
        Ok(server.insert(running).page.address().url())
    }

    fn turn_off(&self) -> io::Result<()> {
        self.server.lock().unwrap_or_else(PoisonError::into_inner).take();
        if self.was_on() { fs::remove_file(address_file(&self.home)) } else { Ok(()) }
    }
}

struct Run {
    home: PathBuf,
}

impl Program for Run {
    fn build(&self) -> &str {
        build()
    }

    fn call(&self, request: Request) -> Call {
        unattended::call(request)
    }

    async fn connect(&self) -> io::Result<impl AsyncRead + AsyncWrite + Send> {
        socket::connect(&self.home).await
    }

    fn is_users(&self, client: SocketAddrV4, server: SocketAddrV4) -> bool {
        desktop::is_own_connection(client, server).unwrap_or(false)
    }
}

struct Desk {
    home: PathBuf,
}

impl cranny_desk::Program for Desk {
    async fn ask(&self, request: Request, hear: impl FnMut(Reply) + Send) {
        unattended::ask(&self.home, request, hear).await;
    }

    fn open_page(&self) {
        // An icon has nowhere to say that this failed. `cranny ui` does.
        let _ = open_in_browser(&self.home);
    }
}
