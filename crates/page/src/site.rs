//! The built site of the browser's device, which `packaging/app` writes. It lists its own files.

use std::{collections::BTreeMap, fs, io, path::Path, sync::Arc};

use axum::{
    Router,
    body::Bytes,
    http::{StatusCode, Uri, header},
    response::IntoResponse,
    routing::get,
};
use tokio::net::TcpListener;

use crate::files::{kind_of, path_of};

/// Each line has a hash, two spaces and a path.
const LIST: &str = "SHA256SUMS";

/// Every file of a site, by its path.
pub struct Site(pub BTreeMap<String, Bytes>);

impl Site {
    /// Reads the list in `dir`, and the files that it names.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let list = fs::read_to_string(dir.join(LIST))?;
        let paths = list.lines().filter_map(|line| Some(line.split_once("  ")?.1)).chain([LIST]);
        let files = paths.map(|path| Ok((path.to_owned(), fs::read(dir.join(path))?.into())));
        files.collect::<io::Result<_>>().map(Self)
    }

    /// Serves those and nothing else, for ever.
    pub async fn serve(self, listener: TcpListener) -> io::Result<()> {
        let files = Arc::new(self.0);
        let answer = async move |uri: Uri| {
            let path = path_of(&uri);
            let headers =
                [(header::CONTENT_TYPE, kind_of(path)), (header::CACHE_CONTROL, "no-cache")];
            match files.get(path) {
                Some(bytes) => (headers, bytes.clone()).into_response(),
                None => StatusCode::NOT_FOUND.into_response(),
            }
        };
        axum::serve(listener, Router::new().fallback(get(answer))).await
    }
}
