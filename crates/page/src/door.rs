//! Who gets in.
//!
//! Any website and any local user can reach the port. A website is kept out by `Host` and `Origin`,
//! another user by the kernel's word on whose connection it is, and both by the token.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{ConnectInfo, Request, State, WebSocketUpgrade, ws::WebSocket},
    http::{HeaderMap, StatusCode, Uri, header},
    middleware::{self, Next},
    response::{IntoResponse, Redirect, Response},
    routing::get,
    serve::ListenerExt,
};
use serde_json::json;
use tokio::{net::TcpListener, sync::watch, task::spawn_blocking, time::timeout};

use crate::{Address, Program, address::random_word, bridge, files};

/// A page proves itself at once.
const GREETING_PATIENCE: Duration = Duration::from_secs(30);

/// The longest that a page sends is a mebibyte of an upload, in Base64.
const MESSAGE_BYTES_MAX: usize = 2 << 20;

pub struct Site<P> {
    pub program: P,
    pub address: Address,
    /// Closes when the server is dropped.
    pub dropped: watch::Receiver<()>,
}

pub async fn serve<P: Program>(listener: TcpListener, site: Arc<Site<P>>) -> io::Result<()> {
    let router = Router::new()
        .route("/service", get(upgrade))
        .route("/open", get(lead_on))
        .fallback(get(files::get))
        .layer(middleware::from_fn_with_state(site.clone(), guard))
        .with_state(site);
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).await
}

/// Refuses a name that merely leads here, and confines whatever is served.
async fn guard<P>(State(site): State<Arc<Site<P>>>, request: Request, next: Next) -> Response {
    let host = site.address.socket().to_string();
    if request.headers().get(header::HOST).is_none_or(|named| *named != host) {
        return (StatusCode::FORBIDDEN, "Open this page with `cranny ui`.").into_response();
    }
    let policy = format!(
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; \
         connect-src 'self' ws://{host}; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
    );
    let headers = [
        ("content-security-policy", &*policy),
        ("cache-control", "no-store"),
        ("cross-origin-opener-policy", "same-origin"),
        ("cross-origin-resource-policy", "same-origin"),
        ("referrer-policy", "no-referrer"),
        ("x-content-type-options", "nosniff"),
    ];
    (headers, next.run(request).await).into_response()
}

async fn lead_on<P: Program>(
    State(site): State<Arc<Site<P>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    uri: Uri,
) -> Response {
    match is_users(site.clone(), client).await && uri.query() == Some(&site.address.ticket()) {
        true => Redirect::to(&site.address.url()).into_response(),
        false => StatusCode::FORBIDDEN.into_response(),
    }
}

async fn upgrade<P: Program>(
    State(site): State<Arc<Site<P>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    upgrade: WebSocketUpgrade,
) -> Response {
    let origin = format!("http://{}", site.address.socket());
    let is_own_page = headers.get(header::ORIGIN).is_some_and(|named| *named == origin);
    if !is_own_page || !is_users(site.clone(), client).await {
        return StatusCode::FORBIDDEN.into_response();
    }
    let upgrade = upgrade.max_message_size(MESSAGE_BYTES_MAX).max_frame_size(MESSAGE_BYTES_MAX);
    upgrade.on_upgrade(async move |mut socket| {
        let mut dropped = site.dropped.clone();
        if let Ok(Some(true)) = timeout(GREETING_PATIENCE, greet(&mut socket, &site)).await {
            tokio::select! {
                biased;
                _ = dropped.changed() => {}
                _ = bridge::carry(socket, site) => {}
            }
        }
    })
}

async fn is_users<P: Program>(site: Arc<Site<P>>, client: SocketAddr) -> bool {
    let SocketAddr::V4(client) = client else { return false };
    let ask = move || site.program.is_users(client, site.address.socket());
    spawn_blocking(ask).await.unwrap_or(false)
}

/// Each side proves that it has the token. The program goes first, so that a page which has outlived it
/// sends no passphrase to whoever has the port next.
async fn greet<P: Program>(socket: &mut WebSocket, site: &Site<P>) -> Option<bool> {
    let proof = site.address.prove(socket.recv().await?.ok()?.to_text().ok()?);
    let challenge = random_word();
    let greeting = json!({"proof": proof, "challenge": challenge, "build": site.program.build()});
    socket.send(greeting.to_string().into()).await.ok()?;
    Some(site.address.is_proved(&challenge, socket.recv().await?.ok()?.to_text().ok()?))
}
