//! The page's port and token.

use std::{
    io,
    net::{Ipv4Addr, SocketAddrV4},
};

use aws_lc_rs::hmac;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

/// Where the page is, and what lets a browser use it. Only the user may read it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Address {
    port: u16,
    token: String,
}

impl Address {
    /// What to open. A browser sends no fragment to any server.
    pub fn url(&self) -> String {
        format!("http://{}/#token={}", self.socket(), self.token)
    }

    /// What to put on a command line, which every user can read. It leads only this user on to [`Self::url`].
    pub fn public_url(&self) -> String {
        format!("http://{}/open?{}", self.socket(), self.ticket())
    }

    pub(crate) fn ticket(&self) -> String {
        HEXLOWER.encode(hmac::sign(&self.key(), b"ticket").as_ref())
    }

    /// Whoever has taken the earlier port may have learnt the token from a page that was loaded there,
    /// so a new port gets a new one.
    pub(crate) fn bind(earlier: Option<Self>) -> io::Result<(TcpListener, Self)> {
        let listen = |address: Self| {
            let listener = std::net::TcpListener::bind(address.socket())?;
            listener.set_nonblocking(true)?;
            let port = listener.local_addr()?.port();
            Ok((TcpListener::from_std(listener)?, Self { port, ..address }))
        };
        match earlier.map(listen) {
            Some(Ok(bound)) => Ok(bound),
            _ => listen(Self { port: 0, token: random_word() }),
        }
    }

    pub(crate) fn socket(&self) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::LOCALHOST, self.port)
    }

    /// Shows a page that this is the program, without giving the token away.
    pub(crate) fn prove(&self, challenge: &str) -> String {
        HEXLOWER.encode(hmac::sign(&self.key(), format!("program {challenge}").as_bytes()).as_ref())
    }

    /// Whether a page has shown that it has the token.
    pub(crate) fn is_proved(&self, challenge: &str, proof: &str) -> bool {
        let proof = HEXLOWER.decode(proof.as_bytes()).unwrap_or_default();
        hmac::verify(&self.key(), format!("page {challenge}").as_bytes(), &proof).is_ok()
    }

    fn key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, self.token.as_bytes())
    }
}

/// A token, or a challenge.
pub(crate) fn random_word() -> String {
    HEXLOWER.encode(&rand::random::<[u8; 16]>())
}
