//! The page's files, which are part of the program and say nothing of its user.

use axum::{
    http::{StatusCode, Uri, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use include_dir::{Dir, include_dir};

static WEB: Dir = include_dir!("$CARGO_MANIFEST_DIR/web");

pub async fn get(uri: Uri) -> Response {
    let path = path_of(&uri);
    match WEB.get_file(path) {
        Some(file) => ([(CONTENT_TYPE, kind_of(path))], file.contents()).into_response(),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}

pub fn path_of(uri: &Uri) -> &str {
    match uri.path() {
        "/" => "index.html",
        path => path.trim_start_matches('/'),
    }
}

pub fn kind_of(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("png") => "image/png",
        Some("svg") => "image/svg+xml",
        Some("wasm") => "application/wasm",
        Some("webmanifest") => "application/manifest+json",
        _ => "application/octet-stream",
    }
}
